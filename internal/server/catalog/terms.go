package catalog

import (
	"context"
	"slices"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
)

// A search index with outdated terms gets a new id in the next layout, and so is built again while the old entries serve. Any deploy
// does that. Without one, the servers propose the active release with such a layout.

// evolveLayout gives the search indexes the latest terms that every server computes.
func (c *Catalog) evolveLayout(previous schema.Layout, definition schema.Definition) schema.Layout {
	if c.Store.GetClusterVersion() < clusterversion.SearchTerms {
		return previous.EvolveWithTerms(definition, index.FirstTerms)
	}
	return previous.Evolve(definition)
}

func (r *release) hasLaterTerms() bool {
	return r != nil && slices.ContainsFunc(r.Layout.Tables, func(table schema.TableLayout) bool { return table.TermFormat != index.FirstTerms })
}

func (c *Catalog) planRebuild(active release) release {
	active.ID, active.Layout = 0, c.evolveLayout(active.Layout, active.Layout.GetDefinition())
	return active
}

// needsRebuild requires that stored has no target.
func (c *Catalog) needsRebuild(stored *record) bool {
	return !stored.HasBegunRebuild && c.planRebuild(stored.Active).Layout.LastIndexID != stored.Active.Layout.LastIndexID
}

func (c *Catalog) beginRebuild(ctx context.Context, current *program) error {
	next := *current.record
	next.Target, next.Refusal, next.HasBegunRebuild = new(c.planRebuild(next.Active)), nil, true
	next.Active.Layout.LastIndexID = next.Target.Layout.LastIndexID
	if err := c.checkNewIndexesAvailable(&next, c.Store.GetNewestStamp()); err != nil {
		return err
	}
	_, err := c.publish(ctx, current, next, nil)
	if err == nil {
		c.Logger.Info("rebuilding the search indexes with the terms of this release")
	}
	return err
}
