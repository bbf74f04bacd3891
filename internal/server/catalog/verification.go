package catalog

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// indexVerification is the state of one rewrite of each table with a unique index. Below clusterversion.LifetimeExtensions, a backfill
// could overwrite the entry of a row that was about to expire. The rewrite restores a missing entry, but cannot choose between
// duplicates.
type indexVerification struct {
	// HasIndexVerification means that the rewrite has begun, or that the cluster never needed it.
	HasIndexVerification bool `json:"hasIndexVerification,omitzero"`
	// Duplicates has one example for each active index that has some.
	Duplicates []table.Duplicate `json:"duplicates,omitempty"`
}

func hasUniqueIndex(layout schema.TableLayout) bool {
	return slices.ContainsFunc(layout.Definition.Indexes, func(index schema.IndexDefinition) bool { return index.IsUnique })
}

// needsVerification reports whether a successor of stored would start the verification of some index.
func (c *Catalog) needsVerification(stored *record) bool {
	return !stored.HasIndexVerification && c.canStartVerification(stored) && slices.ContainsFunc(stored.Active.Layout.Tables, hasUniqueIndex)
}

// canStartVerification is false while stored has a target, whose indexes an earlier release may have begun to build.
func (c *Catalog) canStartVerification(stored *record) bool {
	return stored.Target == nil && c.Store.GetClusterVersion() >= clusterversion.LifetimeExtensions
}

// advanceVerification returns the indexVerification of next, which succeeds previous.
func (c *Catalog) advanceVerification(previous, next *record) indexVerification {
	activeIDs := next.Active.Layout.ListIndexIDs()
	duplicates := slices.DeleteFunc(addDuplicates(slices.Clone(previous.Duplicates), next.Duplicates), func(duplicate table.Duplicate) bool {
		return !slices.ContainsFunc(activeIDs, func(id uint64) bool { return bytes.Equal(schema.GetIndexPrefix(id), duplicate.IndexPrefix) })
	})
	return indexVerification{previous.HasIndexVerification || c.canStartVerification(next), duplicates}
}

// addDuplicates appends to known the first of found for each index that known lacks.
func addDuplicates(known, found []table.Duplicate) []table.Duplicate {
	for _, duplicate := range found {
		if !slices.ContainsFunc(known, func(other table.Duplicate) bool { return bytes.Equal(other.IndexPrefix, duplicate.IndexPrefix) }) {
			known = append(known, duplicate)
		}
	}
	return known
}

// describeDuplicates returns a message to the admin for each of duplicates.
func describeDuplicates(duplicates []table.Duplicate) (messages []string) {
	for _, duplicate := range duplicates {
		messages = append(messages, duplicate.Text+"; change or delete one of the rows, deploy without the index, and then deploy with it")
	}
	return messages
}
