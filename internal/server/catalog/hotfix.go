package catalog

import (
	"bytes"
	"context"
	"slices"

	"github.com/readset/readset/internal/server/schema"
)

// A backfill can take hours, and a fix of the code cannot wait for it. A deploy that changes only code therefore takes over the id
// and the layout of the target, and so its progress:
//
//   - With the schema of the target, it replaces the code of the target.
//   - With the active schema, it does so if the target only adds indexes. Its code then ignores them.
//
// If its code needs nothing that the backfill establishes, it is a hotfix: the active release gets that code too, at once.

// continueBackfill gives next the id and the layout of the target of stored, if next changes only code.
func (r *rollout) continueBackfill(stored *record, next *release) (isHotfix bool) {
	active, target := &stored.Active, stored.Target
	if target == nil || target.hasGoChecks() || next.hasGoChecks() || active.Go.isLegacy() || active.Go.lacksGoConstraints() ||
		stored.listEarlyExtensions() != nil {
		return false
	}
	added, addsOnlyIndexes := listAddedIndexes(active.Layout, target.Layout)
	switch {
	case len(added) > 0 && hasSameTables(next.Layout, target.Layout) && hasSameTables(next.Layout, active.Layout): // the target only rebuilds search indexes
		isHotfix = !next.hasSameCode(active)
	case hasSameTables(next.Layout, target.Layout):
		isHotfix = addsOnlyIndexes && r.mayReadIndex != nil && !slices.ContainsFunc(added, func(index schema.IndexDefinition) bool {
			return index.IsUnique || r.mayReadIndex(index.Name)
		})
	case hasSameTables(next.Layout, active.Layout) && addsOnlyIndexes && !next.hasSameCode(active) &&
		!slices.ContainsFunc(added, func(index schema.IndexDefinition) bool { return index.IsUnique }): // which would constrain its writes
		isHotfix = true
	default:
		return false
	}
	next.ID, next.Layout, next.GoCheck = target.ID, target.Layout, target.GoCheck
	return isHotfix
}

// hasGoChecks reports whether the check of the rows depends on the Go code of r.
func (r *release) hasGoChecks() bool { return r.GoCheck != nil && len(r.GoCheck.Fields) > 0 }

func hasSameTables(first, second schema.Layout) bool {
	others := second.GetDefinition()
	return len(first.Tables) == len(second.Tables) && !slices.ContainsFunc(first.Tables, func(table schema.TableLayout) bool {
		return !bytes.Equal(encodeJSON(table.Definition), encodeJSON(others.FindTable(table.Definition.Name)))
	})
}

// listAddedIndexes returns the new indexes of the tables of next, and whether there are some and nothing else differs.
func listAddedIndexes(previous, next schema.Layout) (added []schema.IndexDefinition, addsOnlyIndexes bool) {
	previousIDs, reduced := previous.ListIndexIDs(), schema.Layout{Tables: slices.Clone(next.Tables)}
	for tableIndex, table := range next.Tables {
		kept := &reduced.Tables[tableIndex].Definition.Indexes
		*kept = nil
		for position, index := range table.Definition.Indexes {
			if slices.Contains(previousIDs, table.IndexIDs[position]) {
				*kept = append(*kept, index)
			} else {
				added = append(added, index)
			}
		}
	}
	return added, len(added) > 0 && hasSameTables(previous, reduced)
}

// activateHotfix gives the active release of current the code of its target.
func (c *Catalog) activateHotfix(ctx context.Context, current *program) error {
	next := *current.record
	next.Active, next.IsHotfix = *next.Target, false
	next.Active.ID, next.Active.Layout, next.Active.GoCheck = current.record.Active.ID, current.record.Active.Layout, nil
	_, err := c.publish(ctx, current, next, nil)
	return err
}

// listPendingIndexes returns each index that is being built, as "table.index".
func listPendingIndexes(compiled *schema.Schema) (names []string) {
	for _, changed := range listChangedTables(compiled) {
		for _, index := range changed.Change.NewIndexes {
			names = append(names, changed.Name+"."+index.Name)
		}
	}
	return names
}
