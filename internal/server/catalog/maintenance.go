package catalog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

const (
	maintenanceInterval = time.Second
	deleteBatchSize     = 2000
	// replacedCodeLifetime is how long the code of a deleted version stays loaded. It exceeds the age of any snapshot that can commit.
	replacedCodeLifetime = 30 * time.Second
)

// maintain finishes schema changes whose server died, and deletes what no version uses. It reads
// storage only after the catalog version or the cluster version changed.
func (c *Catalog) maintain(ctx context.Context) {
	var (
		maintainedVersion        uint64
		maintainedClusterVersion clusterversion.Version
		delay                    time.Duration
		unloadTime               time.Time // of the code that maintainedVersion has replaced, or zero
	)
	for sleep(ctx, delay) == nil {
		delay = maintenanceInterval/2 + rand.N(maintenanceInterval)
		at, clusterVersion := c.Store.GetNewestStamp(), c.Store.GetClusterVersion()
		if at.CatalogVersion == 0 || at.CatalogVersion == maintainedVersion && clusterVersion == maintainedClusterVersion {
			if current := c.findProgram(at.CatalogVersion); current != nil {
				current.bundle.reloadAfterReplacement(at)
			}
			if !unloadTime.IsZero() && time.Now().After(unloadTime) {
				unloadTime = time.Time{}
				c.unloadReplacedBundles(nil)
			}
			continue
		}
		current, err := c.getProgram(at)
		isOwner := false
		switch {
		case err != nil:
		case current.record.ExactStartTime == 0 && clusterVersion >= clusterversion.GroupVersions, c.needsVerification(current.record):
			_, err = c.publish(ctx, current, *current.record, nil)
		case current.record.Target != nil || current.record.StaleExpiries.PrimaryIDs != nil:
			_, isOwner, err = c.advanceChange(ctx, current, at)
		case c.needsRebuild(current.record):
			err = c.beginRebuild(ctx, current)
		default:
			if err = c.deleteUnused(ctx, current); err == nil {
				maintainedVersion, maintainedClusterVersion = current.version, clusterVersion
				unloadTime = time.Now().Add(replacedCodeLifetime)
				for _, message := range describeDuplicates(current.record.Duplicates) {
					c.Logger.Error("a unique index is damaged", "problem", message)
				}
			}
		}
		if err != nil && !errors.Is(err, kv.ErrCatalogChanged) && ctx.Err() == nil {
			c.Logger.Warn("catalog maintenance failed and will be retried", "version", at.CatalogVersion, "error", err)
		} else if isOwner {
			delay = 0
		}
	}
}

// deleteUnused deletes older versions, dropped indexes, the markers of backfills and expired announcements. current must have no target. Snapshots
// under the older versions still see them.
func (c *Catalog) deleteUnused(ctx context.Context, current *program) error {
	err := c.deleteOldVersions(current)
	if err != nil {
		return err
	}
	for _, id := range current.record.DroppedIndexIDs {
		err = errors.Join(err, c.deleteSpan(ctx, current, getIndexSpan(id)))
	}
	for _, kind := range current.schema.ListAggregates() {
		err = errors.Join(err, c.deleteSpan(ctx, current, kind.GetMarkerSpan()))
	}
	return errors.Join(err, c.deleteExpiredAnnouncements(current))
}

// deleteSpan runs on every server, and its deletes are blind: nothing writes an unused span again.
func (c *Catalog) deleteSpan(ctx context.Context, current *program, span kv.Span) error {
	for span.Start != nil {
		if err := ctx.Err(); err != nil {
			return err
		}
		if isEmpty, err := c.probeSpan(span); err != nil || isEmpty {
			return err
		}
		batch, err := c.readFresh(span, deleteBatchSize)
		if err == nil && len(batch.Pairs) > 0 {
			err = c.transact(current, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) {
				deletes := make([]kv.Pair, len(batch.Pairs))
				for position, entry := range batch.Pairs {
					deletes[position].Key = entry.Key
				}
				return deletes, nil
			})
		}
		if err != nil {
			return err
		}
		span.Start = batch.ResumeKey
	}
	return nil
}

// probeSpan fails without waiting if the first pair of span may be in a stalled region or locked in doubt.
func (c *Catalog) probeSpan(span kv.Span) (isEmpty bool, err error) {
	errScanned := errors.New("scanned")
	_, err = c.Transactor.TryTransact(storageTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		isEmpty = true
		return nil, cmp.Or(snapshot.Scan(span, false, 1, func(_, _ []byte) bool {
			isEmpty = false
			return false
		}), errScanned)
	})
	if errors.Is(err, errScanned) {
		return isEmpty, nil
	}
	return false, err
}

// deleteOldVersions keeps the records above current, which a deploy may be about to activate.
func (c *Catalog) deleteOldVersions(current *program) error {
	return c.transact(current, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		var (
			deletes      []kv.Pair
			unused, used []component
			decodeErr    error
		)
		currentKey := getRecordKey(current.version)
		old := kv.Span{Start: getRecordKey(0), End: currentKey}
		err := snapshot.Scan(kv.Span{Start: old.Start, End: kv.GetPrefixEnd(currentKey[:2])}, false, 0, func(key, encoded []byte) bool {
			bundles := &used
			if old.Contains(key) {
				deletes, bundles = append(deletes, kv.Pair{Key: key}), &unused
			}
			if len(key) == len(currentKey) {
				var stored *record
				if stored, decodeErr = decodeRecord(encoded); decodeErr != nil {
					return false
				}
				if *bundles = append(*bundles, stored.Active.TypeScript); stored.Target != nil {
					*bundles = append(*bundles, stored.Target.TypeScript)
				}
			}
			return true
		})
		for _, bundle := range unused {
			if slices.ContainsFunc(used, func(other component) bool { return other.Version == bundle.Version }) {
				continue
			}
			used = append(used, bundle) // a transaction writes each key once
			for chunkIndex := range bundle.ChunkCount {
				deletes = append(deletes, kv.Pair{Key: getChunkKey(bundle.Version, chunkIndex)})
			}
		}
		return deletes, errors.Join(err, decodeErr)
	})
}

// listDroppedIndexes returns the indexes that next stops using, and those that previous listed and
// that are not known to be empty.
func (c *Catalog) listDroppedIndexes(previous, next *record) []uint64 {
	usedIDs := next.listIndexIDs()
	dropped := slices.DeleteFunc(previous.listIndexIDs(), func(id uint64) bool { return slices.Contains(usedIDs, id) })
	for _, id := range previous.DroppedIndexIDs {
		if isEmpty, err := c.probeSpan(getIndexSpan(id)); err != nil || !isEmpty {
			dropped = append(dropped, id)
		}
	}
	slices.Sort(dropped)
	return slices.Compact(dropped)
}

func (r *record) listIndexIDs() []uint64 {
	if r.Target == nil {
		return r.Active.Layout.ListIndexIDs()
	}
	ids := append(r.Active.Layout.ListIndexIDs(), r.Target.Layout.ListIndexIDs()...)
	if r.Target.GoCheck != nil {
		ids = append(ids, r.Target.GoCheck.QueueID)
	}
	return ids
}

func getIndexSpan(id uint64) kv.Span {
	prefix := schema.GetIndexPrefix(id)
	return kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
}

// readFresh reads the start of span past the cache.
func (c *Catalog) readFresh(span kv.Span, limit int) (kv.ReadResult, error) {
	at, err := c.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return kv.ReadResult{}, err
	}
	return readFirstPairs(c.Store, at, kv.ReadRange{Span: span, Limit: limit})
}

// readFirstPairs returns no pairs only if the range has none.
func readFirstPairs(store kv.Store, at kv.Stamp, request kv.ReadRange) (kv.ReadResult, error) {
	for {
		results, err := store.Read(at, []kv.ReadRange{request}, storageTimeout)
		if err != nil {
			return kv.ReadResult{}, err
		}
		if result := results[0]; len(result.Pairs) > 0 || result.ResumeKey == nil {
			return result, nil
		}
		if request.Reverse { // past an empty region
			request.Span.End = results[0].ResumeKey
		} else {
			request.Span.Start = results[0].ResumeKey
		}
	}
}
