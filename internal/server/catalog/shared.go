package catalog

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/server/schema"
)

func isSameDeclaration(first, second schema.TableDefinition) bool {
	return bytes.Equal(encodeJSON(first.RemoveGoConstraints()), encodeJSON(second.RemoveGoConstraints()))
}

// adoptSharedTables lets a bundle use a table of the Go app, but not change it. It returns
// definition with the Go app's declaration of each such table.
func (c *Catalog) adoptSharedTables(definition, active schema.Definition, goCode component) (schema.Definition, error) {
	definition.Tables = slices.Clone(definition.Tables)
	for _, name := range goCode.Tables {
		shared, owned := definition.FindTable(name), active.FindTable(name)
		if shared == nil {
			continue
		}
		// After a hotfix, the active table has an index that the Go app does not declare.
		isAsInGoApp := c.goVersion == goCode.Version && isSameDeclaration(*shared, *c.GoApp.GetDefinition().FindTable(name))
		if !isAsInGoApp && !isSameDeclaration(*shared, *owned) {
			return definition, newRefusal("table %q belongs to the Go app, which declares it differently", name)
		}
		*shared = *owned
	}
	return definition, nil
}

// compareSharedTables checks what next changes in the tables of the bundle that it keeps. bundle is the part that loaded.
func (l *changeList) compareSharedTables(active, next *release, bundle Code) error {
	activeTables, nextTables := active.Layout.GetDefinition(), next.Layout.GetDefinition()
	for _, name := range next.Go.Tables {
		declared, proposed := activeTables.FindTable(name), nextTables.FindTable(name)
		if !slices.Contains(active.TypeScript.Tables, name) || isSameDeclaration(*declared, *proposed) {
			continue
		}
		if bundle != nil && bundle.GetDefinition().FindTable(name) != nil {
			declared = bundle.GetDefinition().FindTable(name) // an earlier upgrade may have changed the table
		}
		if err := l.compareSharedTable(*declared, *proposed); err != nil {
			return err
		}
	}
	return nil
}

// compareSharedTable refuses what would change the answers of the bundle's queries with no error. A new index is harmless.
func (l *changeList) compareSharedTable(declared, proposed schema.TableDefinition) error {
	if !slices.Equal(declared.PrimaryKey, proposed.PrimaryKey) {
		return newRefusal("the deployed TypeScript bundle declares table %q with another primary key; "+
			"deploy a bundle without the table first", declared.Name)
	}
	var keptIndexes []schema.IndexDefinition
	for _, index := range declared.Indexes {
		position := slices.IndexFunc(proposed.Indexes, func(other schema.IndexDefinition) bool { return other.Name == index.Name })
		if position < 0 {
			continue
		}
		if !index.Equal(proposed.Indexes[position]) {
			return newRefusal("the deployed TypeScript bundle declares index %s.%s on other fields or with other options; "+
				"give the new index another name", declared.Name, index.Name)
		}
		keptIndexes = append(keptIndexes, index)
	}
	if proposed.Indexes = keptIndexes; !isSameDeclaration(declared, proposed) {
		l.addChanged("table "+declared.Name, "differs from its declaration in the deployed TypeScript bundle", true)
	}
	return nil
}
