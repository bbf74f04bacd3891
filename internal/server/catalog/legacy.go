package catalog

import (
	"slices"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// A legacy Go version was deployed by a release up to 9c81c87, which checked less of a value than its Go type demands. So the
// rows of an unchanged app may fail its exact validators although they are readable. The first upgrade from such a version
// therefore keeps opaque validators, and its scan refuses only the rows that it would misread. The next upgrade is exact.

const legacyRefusalAdvice = "; an earlier release did not check rows against their Go types: restore a type that reads this row, " +
	"or pass --allow-unreadable-rows to skip that check, and correct such rows afterwards"

func (c *component) isLegacy() bool { return c.Version != "" && !c.HasExactTypes }

// isCheckingLegacyRows is false if the deploy had DeployOptions.AllowsUnreadableRows.
func (r *record) isCheckingLegacyRows() bool {
	return r.Active.Go.isLegacy() && r.Target != nil && r.Target.GoCheck != nil
}

func hasLegacyCheck(field schema.Field) bool {
	return field.CheckLegacyKey != nil || field.CheckLegacyValue != nil
}

func newLegacyDeclarations(definition schema.Definition, signatures []signature) goDeclarations {
	legacy := goDeclarations{CheckedFields: listFields(definition, hasLegacyCheck)}
	for _, table := range definition.Tables {
		legacy.Definition.Tables = append(legacy.Definition.Tables, table.MakeOpaque())
	}
	for _, described := range signatures {
		described.Arguments = described.Arguments.MakeOpaque().RemoveGoConstraints()
		legacy.ComparedSignatures = append(legacy.ComparedSignatures, described)
	}
	return legacy
}

// selectDeclarations returns the declarations with which m replaces active. Only the tables of a legacy version are not exact.
func (m *goManifest) selectDeclarations(active *component) goDeclarations {
	if !active.isLegacy() {
		return m.goDeclarations
	}
	selected := goDeclarations{CheckedFields: map[string][]string{}, ComparedSignatures: m.Legacy.ComparedSignatures}
	for index, table := range m.Definition.Tables {
		source := &m.goDeclarations
		if slices.Contains(active.Tables, table.Name) {
			source = &m.Legacy
		}
		selected.Definition.Tables = append(selected.Definition.Tables, source.Definition.Tables[index])
		selected.CheckedFields[table.Name] = source.CheckedFields[table.Name]
	}
	return selected
}

// relaxLegacyChecks returns a copy of declared in which each field that may have kept its Go type has the legacy checks.
// stored is the table in the active release.
func (r *record) relaxLegacyChecks(declared schema.TableDefinition, stored *schema.Table) schema.TableDefinition {
	if !r.isCheckingLegacyRows() || !slices.Contains(r.Active.Go.Tables, declared.Name) {
		return declared
	}
	declared.Fields = slices.Clone(declared.Fields)
	for index, field := range declared.Fields {
		column := stored.FindColumn(field.Name)
		if column == nil || !hasLegacyCheck(field) || !r.Active.Go.lacksGoConstraints() && !field.Validator.MakeOpaque().Includes(column.Validator) {
			continue
		}
		declared.Fields[index].CheckGoValue = func(stored value.Value) (err error) {
			if field.CheckLegacyKey != nil {
				err = field.CheckLegacyKey(stored)
			}
			if err == nil && field.CheckLegacyValue != nil {
				err = field.CheckLegacyValue(stored)
			}
			return err
		}
	}
	return declared
}

// lacksGoConstraints reports whether the component was stored in format version 1, in which a string may be a time.Time.
func (c *component) lacksGoConstraints() bool { return c.Version != "" && c.Signatures == nil }
