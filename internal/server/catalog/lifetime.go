package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Each row is stored with its expiry, so a change of a lifetime writes every row again. No row may expire before the active schema
// says so, not even if the deploy is refused. A longer lifetime is therefore backfilled before its activation, like an index. A
// shorter lifetime is activated first, and a rewrite of the rows follows.

const (
	// expiryMargin is how far the clock of a backfill is ahead. A batch would never commit if it had to precede the expiry of the oldest
	// row. It skips the rows that expire within the margin instead, and the backfill ends after they have expired.
	expiryMargin = 2 * time.Second
	// maxCountTime bounds the scan for the number of rows that a deploy would remove from one table.
	maxCountTime = 10 * time.Second
)

// staleExpiries lists the tables in which some rows are stored with a later expiry than the active schema gives.
type staleExpiries struct {
	PrimaryIDs []uint64 `json:"primaryIds"`
	// StartVersion is the catalog version from which the rewrite of these tables counts. Deploys that leave the list alone keep it.
	StartVersion uint64 `json:"startVersion"`
}

// getProgressKey returns a key above the records of all versions, which deleteOldVersions keeps.
func (s *staleExpiries) getProgressKey() []byte {
	return binary.BigEndian.AppendUint64(getProgressKey(math.MaxUint64), s.StartVersion)
}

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

// findStaleExpiries returns the StaleExpiries of next, which is the catalog version that succeeds previous.
func findStaleExpiries(previous, next *record, version uint64) staleExpiries {
	written := []map[uint64]*schema.Lifetime{previous.Active.mapLifetimes(), previous.Target.mapLifetimes()}
	stale, hasNewWork := staleExpiries{StartVersion: version}, false
	for _, table := range next.Active.Layout.Tables {
		id, lifetime := table.PrimaryID, table.Definition.Lifetime
		_, existed := written[0][id]
		isNew := existed && slices.ContainsFunc(written, func(lifetimes map[uint64]*schema.Lifetime) bool {
			other, hasTable := lifetimes[id]
			return hasTable && other.MayOutlast(lifetime)
		})
		if isNew || lifetime != nil && !next.endsRewrite && slices.Contains(previous.StaleExpiries.PrimaryIDs, id) {
			stale.PrimaryIDs, hasNewWork = append(stale.PrimaryIDs, id), hasNewWork || isNew
		}
	}
	switch {
	case stale.PrimaryIDs == nil:
		return staleExpiries{}
	case !hasNewWork && slices.Equal(stale.PrimaryIDs, previous.StaleExpiries.PrimaryIDs):
		return previous.StaleExpiries
	}
	return stale
}

// markStaleTables applies r.StaleExpiries to the schema of r.
func (r *record) markStaleTables(compiled *schema.Schema) *schema.Schema {
	for index, table := range compiled.Tables {
		table.HasStaleExpiries = table.HasStaleExpiries || slices.Contains(r.StaleExpiries.PrimaryIDs, r.Active.Layout.Tables[index].PrimaryID)
	}
	return compiled
}

// advanceRewrite takes one step toward the end of the StaleExpiries of current, which must have no target, unless another server
// is doing so.
func (c *Catalog) advanceRewrite(ctx context.Context, current *program) (_ Progress, isOwner bool, err error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	step := backfillStep{
		Catalog: c, current: current, progressKey: current.record.StaleExpiries.getProgressKey(),
		tables: slices.DeleteFunc(slices.Clone(current.schema.Tables), func(table *schema.Table) bool { return !table.HasStaleExpiries }),
	}
	switch err = step.run(); {
	case err == nil || errors.Is(err, errMustWait):
		progress := step.describeProgress()
		progress.IsRewrite = true
		return progress, err == nil, nil
	case errors.Is(err, errBackfillEnded):
		next := *current.record
		next.endsRewrite = true
		_, err = c.publish(ctx, current, next, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) { return []kv.Pair{{Key: step.progressKey}}, nil })
	}
	return Progress{}, err == nil, err
}

// awaitRewrite is the step of a rollout after the activation of a shorter lifetime.
func (r *rollout) awaitRewrite(ctx context.Context) (time.Duration, error) {
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return 0, err
	}
	current, err := r.getProgram(at)
	if err != nil {
		return 0, err
	}
	r.isDone = current.record.StaleExpiries.PrimaryIDs == nil
	if r.isDone || current.record.Target != nil {
		return retryDelay, nil
	}
	return r.reportStep(r.advanceRewrite(ctx, current))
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

// countRemovedRows adds to r.changes how many rows each shorter lifetime of next would remove now, and sets r.shortensLifetime.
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
		summary, err := describeExpiredRows(r.Store, at, table)
		if err != nil {
			return fmt.Errorf("count the expired rows of table %q: %w", table.Name, err)
		}
		changeIndex := slices.Index(r.changes, Change{changed, "table " + table.Name, describeLifetime(table.Lifetime), true})
		r.changes[changeIndex].Detail += ", which removes " + summary
		r.shortensLifetime = true
	}
	return nil
}

// describeExpiredRows counts the stored rows that have expired under the lifetime of table.
func describeExpiredRows(store kv.Store, at kv.Stamp, table *schema.Table) (string, error) {
	var rowCount, expiredCount int
	columnID := table.FindColumn(table.Lifetime.Field).ID
	fields, span := make([]value.Value, columnID+1), table.Primary.GetSpan()
	for deadline := time.Now().Add(maxCountTime); span.Start != nil; {
		if time.Now().After(deadline) {
			return fmt.Sprintf("%s now, of the first %s; the rest were not counted", english.Plural(expiredCount, "row", ""), humanize.Comma(int64(rowCount))), nil
		}
		page, err := readFirstPairs(store, at, kv.ReadRange{Span: span})
		if err != nil {
			return "", err
		}
		for _, pair := range page.Pairs {
			row, _ := kv.SplitExpiry(pair.Key, pair.Value)
			if fields[columnID], err = value.Row(row).Get(columnID); err != nil {
				return "", err
			}
			if expiry := table.ComputeExpiry(fields); expiry != 0 && expiry <= at.Timestamp {
				expiredCount++
			}
		}
		rowCount, span.Start = rowCount+len(page.Pairs), page.ResumeKey
	}
	return fmt.Sprintf("%s now, of %s", english.Plural(expiredCount, "row", ""), humanize.Comma(int64(rowCount))), nil
}
