package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// maxCountTime bounds the scan for the number of rows that a deploy would remove from one table.
const maxCountTime = 10 * time.Second

// mapLifetimes returns the lifetime of each table, which may be nil, by its primary id. r may be nil.
func (r *release) mapLifetimes() map[uint64]*schema.Lifetime {
	lifetimes := map[uint64]*schema.Lifetime{}
	for index := 0; r != nil && index < len(r.Layout.Tables); index++ {
		lifetimes[r.Layout.Tables[index].PrimaryID] = r.Layout.Tables[index].Definition.Lifetime
	}
	return lifetimes
}

func (r *release) hasLifetime() bool {
	return r != nil && slices.ContainsFunc(r.Layout.Tables, func(table schema.TableLayout) bool { return table.Definition.Lifetime != nil })
}

// clockGuard is a kv.Store whose timestamps follow the time of day.
type clockGuard interface {
	GuardClock(timeout time.Duration) error
}

// guardClock precedes the first catalog version under which a step of the clocks would remove rows.
func (c *Catalog) guardClock(previous, next *record) error {
	if guard, isGuard := c.Store.(clockGuard); isGuard && next.Active.hasLifetime() && !previous.Active.hasLifetime() {
		return guard.GuardClock(storageTimeout)
	}
	return nil
}

// listExtendedTables returns the tables of next in which some rows may expire later than in active.
func listExtendedTables(active, next *release) (extended []schema.TableLayout) {
	lifetimes := active.mapLifetimes()
	for _, layout := range next.Layout.Tables {
		if layout.Definition.Lifetime.MayOutlast(lifetimes[layout.PrimaryID]) {
			extended = append(extended, layout)
		}
	}
	return extended
}

// planExtensions sets next.DefersExtensions if next has a longer lifetime than active, or refuses next.
func (c *Catalog) planExtensions(active, next *release) error {
	for _, layout := range listExtendedTables(active, next) {
		name := layout.Definition.Name
		if slices.ContainsFunc(layout.Definition.Indexes, func(added schema.IndexDefinition) bool { return added.Type == index.Aggregate }) {
			return newRefusal("nothing was deployed: the rows of table %q expire until the deploy is live, so its aggregate index cannot "+
				"count them; remove the lifetime in one deploy, and add the index in the next", name)
		}
		if err := c.checkClusterVersion(clusterversion.LifetimeExtensions, "a longer lifetime of table "+name); err != nil {
			return err
		}
		next.DefersExtensions = true
	}
	return nil
}

// listEarlyExtensions returns the primary ids of the tables whose rows a server below clusterversion.LifetimeExtensions may have
// extended for the target of r.
func (r *record) listEarlyExtensions() (primaryIDs []uint64) {
	if r.Target == nil || r.Target.DefersExtensions {
		return nil
	}
	for _, layout := range listExtendedTables(&r.Active, r.Target) {
		primaryIDs = append(primaryIDs, layout.PrimaryID)
	}
	return primaryIDs
}

// abandonEarlyExtension gives up the target of current, so that a rewrite restores the active lifetime.
func (c *Catalog) abandonEarlyExtension(ctx context.Context, current *program) error {
	const reason = "a server of an earlier release began this deploy of a longer lifetime; finish the upgrade of the cluster, and deploy again"
	return c.abandonTarget(ctx, current, reason)
}

// compareLifetimes lists a change of the lifetime of a table that keeps its rows.
func (l *changeList) compareLifetimes(subject string, previous, next *schema.Lifetime) {
	switch {
	case !previous.MayOutlast(next) && !next.MayOutlast(previous):
	case next == nil:
		l.addChanged(subject, "rows no longer expire", false)
	default:
		l.addChanged(subject, describeLifetime(next), previous.MayOutlast(next))
	}
}

func describeLifetime(lifetime *schema.Lifetime) string { return "rows expire " + lifetime.String() }

// countRemovedRows adds to r.changes how many rows each shorter lifetime of next would remove now, and sets r.awaitsRewrite.
// It applies r.KeepsRows.
func (r *rollout) countRemovedRows(active, next *release, at kv.Stamp) error {
	if !next.hasLifetime() {
		return nil
	}
	lifetimes := active.mapLifetimes()
	for index, table := range schema.Compile(next.Layout, nil).Tables {
		previous, exists := lifetimes[next.Layout.Tables[index].PrimaryID]
		if !exists || !previous.MayOutlast(table.Lifetime) {
			continue
		}
		summary, mayRemoveRows, err := describeExpiredRows(r.Store, at, table)
		if err != nil {
			return fmt.Errorf("count the expired rows of table %q: %w", table.Name, err)
		}
		changeIndex := slices.Index(r.changes, Change{changed, "table " + table.Name, describeLifetime(table.Lifetime), true})
		r.changes[changeIndex].Detail += ", which removes " + summary
		if mayRemoveRows && r.KeepsRows {
			return newRefusal("nothing was deployed; pass --allow-breaking to remove rows for good:\n%v", r.changes[changeIndex])
		}
		r.awaitsRewrite = true
	}
	return nil
}

// describeExpiredRows counts the stored rows that have expired under the lifetime of table.
func describeExpiredRows(store kv.Store, at kv.Stamp, table *schema.Table) (summary string, mayRemoveRows bool, _ error) {
	var rowCount, expiredCount int
	columnID := table.FindColumn(table.Lifetime.Field).ID
	fields, span := make([]value.Value, columnID+1), table.Primary.GetSpan()
	for deadline := time.Now().Add(maxCountTime); span.Start != nil; {
		if time.Now().After(deadline) {
			return fmt.Sprintf("%s now, of the first %s; the rest were not counted", english.Plural(expiredCount, "row", ""), humanize.Comma(int64(rowCount))), true, nil
		}
		page, err := readFirstPairs(store, at, kv.ReadRange{Span: span})
		if err != nil {
			return "", false, err
		}
		for _, pair := range page.Pairs {
			row, _ := kv.SplitExpiry(pair.Key, pair.Value)
			if fields[columnID], err = value.Row(row).Get(columnID); err != nil {
				return "", false, err
			}
			if expiry := table.ComputeExpiry(fields); expiry != 0 && expiry <= at.Timestamp {
				expiredCount++
			}
		}
		rowCount, span.Start = rowCount+len(page.Pairs), page.ResumeKey
	}
	return fmt.Sprintf("%s now, of %s", english.Plural(expiredCount, "row", ""), humanize.Comma(int64(rowCount))), expiredCount > 0, nil
}
