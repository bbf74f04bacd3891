package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// Each row is stored with its expiry, and is live at least until then. So only an active schema may determine it: a deploy that changes
// a lifetime writes no expiry until its activation, after which a rewrite gives each row the new lifetime. Meanwhile the cache and exports
// apply schema.Table.ComputeExtendedExpiry, and storage keeps the expired rows, since each catalog version of the rewrite retains its
// first extension time. A backfill waits for the end of a rewrite, and so sees every row that the active schema has.

// staleExpiries lists the tables in which some rows are stored with another expiry than the active schema gives, or whose unique
// indexes have yet to be verified.
type staleExpiries struct {
	PrimaryIDs []uint64 `json:"primaryIds"`
	// StartVersion is the catalog version from which the rewrite of these tables counts. Deploys that leave the list alone keep it.
	StartVersion uint64 `json:"startVersion"`
	// ExtensionTimes has table.Rewrite.ExtensionTime by primary id.
	ExtensionTimes map[uint64]kv.Timestamp `json:"extensionTimes,omitempty"`
}

// getProgressKey returns a key above the records of all versions, which deleteOldVersions keeps.
func (s *staleExpiries) getProgressKey() []byte {
	return binary.BigEndian.AppendUint64(getProgressKey(math.MaxUint64), s.StartVersion)
}

// findStaleExpiries returns the StaleExpiries of next, which is the catalog version that succeeds previous.
func findStaleExpiries(previous, next *record, version uint64) staleExpiries {
	stale, hasNewWork := staleExpiries{StartVersion: version, ExtensionTimes: map[uint64]kv.Timestamp{}}, false
	lifetimes, earlyIDs, remaining := previous.Active.mapLifetimes(), previous.listEarlyExtensions(), previous.StaleExpiries
	if next.endsRewrite {
		remaining = staleExpiries{}
	}
	for _, layout := range next.Active.Layout.Tables {
		id, lifetime := layout.PrimaryID, layout.Definition.Lifetime
		previousLifetime, existed := lifetimes[id]
		isExtended := lifetime.MayOutlast(previousLifetime)
		needsVerification := next.HasIndexVerification && !previous.HasIndexVerification && hasUniqueIndex(layout)
		isNew := existed && (isExtended || previousLifetime.MayOutlast(lifetime) || needsVerification || slices.Contains(earlyIDs, id))
		if !isNew && !slices.Contains(remaining.PrimaryIDs, id) {
			continue
		}
		stale.PrimaryIDs, hasNewWork = append(stale.PrimaryIDs, id), hasNewWork || isNew
		if extensionTime := remaining.ExtensionTimes[id]; extensionTime != 0 {
			stale.ExtensionTimes[id] = extensionTime
		} else if isExtended {
			stale.ExtensionTimes[id] = version
		}
	}
	switch {
	case stale.PrimaryIDs == nil:
		return staleExpiries{}
	case !hasNewWork && slices.Equal(stale.PrimaryIDs, remaining.PrimaryIDs):
		return remaining
	}
	return stale
}

// startsExtension reports whether the catalog version of next becomes an extension time.
func startsExtension(previous, next *record) bool {
	const version = math.MaxUint64
	return slices.Contains(slices.Collect(maps.Values(findStaleExpiries(previous, next, version).ExtensionTimes)), version)
}

// checkNoSecondExtension refuses a longer lifetime for a table whose rewrite is extending rows. That rewrite could not tell
// which of them had expired under the lifetime in between.
func (r *record) checkNoSecondExtension(next *release) error {
	lifetimes := r.Active.mapLifetimes()
	for _, layout := range next.Layout.Tables {
		if r.StaleExpiries.ExtensionTimes[layout.PrimaryID] != 0 && layout.Definition.Lifetime.MayOutlast(lifetimes[layout.PrimaryID]) {
			return newRefusal("nothing was deployed: the rows of table %q are still getting the longer lifetime of an earlier deploy; "+
				"repeat that deploy to wait for them, and then deploy again", layout.Definition.Name)
		}
	}
	return nil
}

// getFirstExtensionTime returns the lowest of ExtensionTimes, or 0.
func (s *staleExpiries) getFirstExtensionTime() kv.Timestamp {
	if len(s.ExtensionTimes) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(s.ExtensionTimes)))
}

// ReadExtensionTime returns 0 unless a rewrite is extending rows at the stamp. A stored value whose expiry is above the result may then
// belong to a live row.
func ReadExtensionTime(store kv.Store, at kv.Stamp) (kv.Timestamp, error) {
	stored, err := readRecord(store, at)
	if err != nil {
		return 0, err
	}
	return stored.StaleExpiries.getFirstExtensionTime(), nil
}

// markStaleTables applies r.StaleExpiries to the schema of r.
func (r *record) markStaleTables(compiled *schema.Schema) *schema.Schema {
	staleIDs := slices.Concat(r.StaleExpiries.PrimaryIDs, r.listEarlyExtensions())
	for index, marked := range compiled.Tables {
		id := r.Active.Layout.Tables[index].PrimaryID
		marked.HasStaleExpiries, marked.ExtensionTime = slices.Contains(staleIDs, id), r.StaleExpiries.ExtensionTimes[id]
		if marked.ExtensionTime != 0 {
			compiled.ExtendedIndexes = append(append(compiled.ExtendedIndexes, marked.Primary), marked.Indexes...)
		}
	}
	return compiled
}

// advanceRewrite takes one step toward the end of the StaleExpiries of current, unless another server is doing so. It requires
// c.changeMutex.
func (c *Catalog) advanceRewrite(ctx context.Context, current *program) (_ Progress, isOwner bool, err error) {
	stale := &current.record.StaleExpiries
	step := backfillStep{
		Catalog: c, current: current, progressKey: stale.getProgressKey(),
		tables: slices.DeleteFunc(slices.Clone(current.schema.Tables), func(table *schema.Table) bool { return !table.HasStaleExpiries }),
	}
	err = step.run()
	switch {
	case err == nil || errors.Is(err, errMustWait):
		progress := step.describeProgress()
		progress.IsRewrite = true
		return progress, err == nil, nil
	case errors.Is(err, errBackfillEnded):
		next := *current.record
		next.endsRewrite, next.Duplicates = true, step.progress.Duplicates
		_, err = c.publish(ctx, current, next, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) { return []kv.Pair{{Key: step.progressKey}}, nil })
	}
	return Progress{}, err == nil, err
}

// awaitRewrite is the step of a rollout after the activation of another lifetime.
func (r *rollout) awaitRewrite(ctx context.Context) (time.Duration, error) {
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return 0, err
	}
	current, err := r.getProgram(at)
	if err != nil {
		return 0, err
	}
	r.duplicates = current.record.Duplicates
	if current.record.StaleExpiries.PrimaryIDs == nil {
		r.isDone = true
		return 0, nil
	}
	return r.reportStep(r.advanceChange(ctx, current, at))
}

// rewriteRows is run for a rewrite. A mutation gives the rows that it writes the right expiry, so no row causes a second conflict.
func (b *rowBatch) rewriteRows() (err error) {
	for rowCount := backfillRowCount; rowCount > 0; rowCount /= 4 {
		err = attemptPastCache(b.Store, b.current.version, func(snapshot *directSnapshot) ([]kv.Pair, error) {
			return b.listRewrites(snapshot, rowCount)
		})
		if !errors.Is(err, kv.ErrConflict) {
			break
		}
	}
	return err
}

// listRewrites lists the rows outside the read set of snapshot, and adds only the keys on which the writes depend.
func (b *rowBatch) listRewrites(snapshot *directSnapshot, maxRowCount int) ([]kv.Pair, error) {
	rewrite := table.Rewrite{Table: b.table, Timestamp: snapshot.at.Timestamp, ExtensionTime: b.table.ExtensionTime}
	listed, err := readFirstPairs(b.Store, snapshot.at, kv.ReadRange{Span: b.span, Limit: maxRowCount, IncludesExpired: rewrite.ExtensionTime != 0, IsBackground: true})
	if err != nil {
		return nil, err
	}
	b.resumeKey, b.rowCount = listed.ResumeKey, 0
	for _, row := range listed.Pairs {
		if rewrite.ByteCount >= backfillBytes {
			b.resumeKey = row.Key
			break
		}
		if err := rewrite.AddRow(row); err != nil {
			return nil, err
		}
		b.rowCount++
	}
	if err := snapshot.Prefetch(rewrite.ListExclusiveKeys()); err != nil {
		return nil, err
	}
	rewrite.Finish(snapshot.values)
	for _, key := range rewrite.Reads {
		snapshot.reads = append(snapshot.reads, kv.Span{Start: key})
	}
	b.duplicates = rewrite.Duplicates
	return rewrite.Writes, nil
}
