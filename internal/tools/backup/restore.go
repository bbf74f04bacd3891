package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/keyspace"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
)

const (
	// One transaction of a restore ends at the first of these limits.
	batchBytes        = 1 << 20
	batchPairCount    = 4000
	batchRequestCount = 256

	// unfinishedPause outlasts any interruption of a restore. Until it has finished, the cluster has no other use.
	unfinishedPause = 10 * 365 * 24 * time.Hour

	// maxRequestLead is how far ahead the servers that wrote format version 1 let a request be dated.
	maxRequestLead = 24 * time.Hour
	// minPauseVersion is the cluster version from which every server knows keyspace.PausedActionsKey. Older servers can neither obey nor
	// delete that key, and it would stop the actions at their next upgrade.
	minPauseVersion = clusterversion.LifetimeExtensions
)

var errNotEmpty = errors.New("the cluster is not empty: restore into a new cluster, before any server starts")

// restoration is one run of Restore.
type restoration struct {
	Options
	client *kvclient.Client
	// version is the cluster's catalog version during the restore. The final change of version makes
	// storage refuse any delayed write of the restore.
	version uint64
	// overwrites means that the restore writes some keys more than once, so that a delayed write would be wrong even before its end.
	overwrites bool
	isResumed  bool // an earlier run has begun to write
}

// runMask has the bits of restoration.version that count the runs of a restore that overwrites. Each run thus stops those before it.
const (
	runShift = 53
	runMask  = kv.RestoringFlag - 1<<runShift
)

// Restore verifies a backup, and then writes it to an empty cluster of any size, whose timestamps
// continue above the backup's. After an interruption, call it again with the same backup.
func Restore(ctx context.Context, client *kvclient.Client, location Location, options Options) (*Manifest, error) {
	r := &restoration{Options: options, client: client}
	start, err := client.GetFreshStamp(r.getTimeout())
	if err != nil {
		return nil, err
	}
	var begun restoreSource
	if start.CatalogVersion&kv.RestoringFlag != 0 {
		if begun, err = r.readSource(start, r.getTimeout()); err != nil {
			return nil, err
		}
	}
	point, err := options.findRestorePoint(ctx, location, begun.FullTimestamp)
	if err != nil {
		return nil, err
	}
	manifest, source := point.Manifest, r.describeSource(point)
	r.version, r.overwrites, r.isResumed = kv.RestoringFlag|manifest.Timestamp, len(point.segments) > 0, start.CatalogVersion != 0
	if err := r.checkClusterIsEmpty(point, start, begun); err != nil {
		return nil, err
	}
	if r.overwrites || start.CatalogVersion&runMask != 0 {
		r.version |= (start.CatalogVersion + 1<<runShift) & runMask
	}
	if active := client.GetClusterVersion(); active < manifest.MinClusterVersion {
		return nil, fmt.Errorf("the backup needs cluster version %d, and the cluster has version %d; restore it into a new cluster of this release", manifest.MinClusterVersion, active)
	}
	if err := r.chooseRequestFloors(point); err != nil {
		return nil, err
	}
	if err := options.verifyFull(ctx, point); err != nil {
		return nil, err
	}
	if err := client.ActivateCatalog(start.CatalogVersion, r.version, 0, r.getTimeout()); errors.Is(err, kv.ErrCatalogChanged) {
		return nil, errNotEmpty
	} else if err != nil {
		return nil, err
	}
	if err := r.claimCluster(ctx, source); err != nil {
		return nil, err
	}
	if err := r.writeBackup(ctx, point); err != nil {
		return nil, fmt.Errorf("the restore is unfinished; run it again: %w", err)
	}
	return manifest, nil
}

// checkClusterIsEmpty also accepts an unfinished restore of the same state, whose stored source is begun.
func (r *restoration) checkClusterIsEmpty(point *restorePoint, stamp kv.Stamp, begun restoreSource) error {
	errHasData := errNotEmpty
	switch {
	case stamp.CatalogVersion&^runMask == r.version && begun != restoreSource{}:
		return begun.checkEqual(r.describeSource(point))
	case stamp.CatalogVersion&^runMask == r.version && point.archive == nil: // the timestamp of a single backup identifies it
		return nil
	case stamp.CatalogVersion&^runMask == r.version:
		errHasData = errors.New("an earlier release began the restore in this cluster, and did not record its full backup; restore into a new cluster")
	case stamp.CatalogVersion&kv.RestoringFlag != 0:
		return fmt.Errorf("the cluster holds an unfinished restore of another backup, or to another time: timestamp %d", stamp.CatalogVersion%(1<<runShift))
	case stamp.CatalogVersion != 0 && stamp.CatalogVersion == point.CatalogVersion: // the last step of a restore sets it
		return fmt.Errorf("%w; if this backup was being restored into it, that restore has finished", errNotEmpty)
	case stamp.CatalogVersion != 0:
		return errNotEmpty
	}
	for span := kv.KeySpace; span.Start != nil; {
		results, err := r.client.Read(stamp, []kv.ReadRange{{Span: span, Limit: 1, IncludesExpired: true}}, r.getTimeout())
		if err != nil {
			return err
		}
		if len(results[0].Pairs) > 0 && !keyspace.ClusterState.Contains(results[0].Pairs[0].Key) {
			return errHasData
		}
		span.Start = results[0].ResumeKey
	}
	return nil
}

// checkRetriesAreDetectable refuses a backup without request records until the id of every request in it is dated in the past.
// Before that time, the retry of such a request looks like a new request.
func (r *restoration) checkRetriesAreDetectable(point *restorePoint) error {
	safeTime := point.getMaxRequestTime()
	if r.AllowsRepeatedRequests || host.GetWallClock().After(safeTime) {
		return nil
	}
	return fmt.Errorf("this backup of format version 1 has no request records, so a retry from a client whose clock is ahead could run its mutation twice; "+
		"restore it after %s, restore a backup of a later release, or pass --allow-repeated-requests to accept that risk",
		safeTime.Add(time.Second).UTC().Format(time.RFC3339))
}

func (m *Manifest) hasRequestRecords() bool { return m.RequestFloorMillis != 0 }

// getMaxRequestTime returns the latest time in the id of a request whose writes a backup without request records may contain.
func (m *Manifest) getMaxRequestTime() time.Time {
	return time.UnixMicro(int64(m.Timestamp)).Add(maxRequestLead)
}

func (r *restoration) writeBackup(ctx context.Context, point *restorePoint) error {
	location, manifest := point.full, point.Manifest
	status, err := r.client.GetStatus(r.getTimeout())
	if err != nil {
		return err
	}
	r.scaleConcurrency(status, restoreRangesPerStore)
	if err := r.client.SkipToTimestamp(manifest.Timestamp, r.getTimeout()); err != nil {
		return err
	}
	if err := r.protectState(point, unfinishedPause); err != nil {
		return err
	}
	// The backup has no records below its floor, so a retry of such a request could commit a second time. In format version 1 it
	// has none at all, and a request may have been dated up to maxRequestLead ahead.
	floors := kvclient.RequestFloors{ExpiredMillis: manifest.RequestFloorMillis, UnrecordedMillis: manifest.UnrecordedRequestMillis}
	if !manifest.hasRequestRecords() {
		floors.UnrecordedMillis = uint64(manifest.getMaxRequestTime().UnixMilli())
		floors.ExpiredMillis = min(floors.UnrecordedMillis, uint64(host.GetWallClock().UnixMilli())) // a later floor would refuse new requests
	}
	if err := r.client.ExpireRequests(floors, r.getTimeout()); err != nil {
		return err
	}
	if err := r.writeChunks(ctx, point); err != nil {
		return err
	}
	variables, err := manifest.Variables.decrypt(r.VariablesKey)
	if err == nil {
		err = r.writePairs(ctx, variables)
	}
	if err != nil {
		return err
	}
	for _, chunk := range manifest.RequestChunks {
		if err := r.writeRequests(ctx, location, chunk, floors.ExpiredMillis, point.Timestamp); err != nil {
			return err
		}
	}
	if err := r.writeLoggedRequests(ctx, point); err != nil {
		return err
	}
	if err := r.replayLog(ctx, point); err != nil {
		return err
	}
	return r.finish(ctx, point)
}

// finish records the restore, pauses scheduled actions, keeps the restored state readable, and lets servers use the cluster.
func (r *restoration) finish(ctx context.Context, point *restorePoint) error {
	manifest := point.Manifest
	end, err := r.client.GetFreshStamp(r.getTimeout())
	if err != nil {
		return err
	}
	var extensionTime kv.Timestamp // that of the manifest precedes the log
	if manifest.HasLifetimes {
		if err := r.client.GuardClock(r.getTimeout()); err != nil {
			return err
		}
		if extensionTime, err = catalog.ReadExtensionTime(r.client, kv.Stamp{Timestamp: end.Timestamp, CatalogVersion: manifest.CatalogVersion}); err != nil {
			return err
		}
	}
	if err := r.protectState(point, cmp.Or(r.RemovalPause, DefaultRemovalPause)); err != nil {
		return err
	}
	record := keyspace.RestoreRecord{BackupTimestamp: manifest.Timestamp, EndTimestamp: end.Timestamp}
	pairs := []kv.Pair{record.ToPair()}
	if manifest.AreActionsPaused = r.client.GetClusterVersion() >= minPauseVersion; manifest.AreActionsPaused {
		pairs = slices.Insert(pairs, 0, kv.Pair{Key: keyspace.PausedActionsKey, Value: []byte{1}})
	}
	if err := r.writePairs(ctx, pairs); err != nil {
		return err
	}
	return r.client.ActivateCatalog(r.version, manifest.CatalogVersion, extensionTime, r.getTimeout())
}

// protectState keeps the restored rows, also the expired ones, for duration from now. It replaces the protection of any earlier call or run.
func (r *restoration) protectState(point *restorePoint, duration time.Duration) error {
	now, err := r.client.GetFreshStamp(r.getTimeout())
	if err != nil {
		return err
	}
	// A longer lifetime may yet extend any row that was live in the full backup.
	oldest := cmp.Or(point.ExtensionTime, point.fullTimestamp)
	protection := &wire.SnapshotProtection{Id: point.Timestamp, Timestamp: oldest, Expiry: now.Timestamp + kv.Timestamp(duration.Microseconds())}
	return r.client.SetSnapshotProtection(protection, r.getTimeout())
}

// splitBatches iterates over runs of pairs that each end at the first of the limits.
func splitBatches(pairs []kv.Pair, maxBytes, maxPairCount int) iter.Seq[[]kv.Pair] {
	return func(yield func([]kv.Pair) bool) {
		start, byteCount := 0, 0
		for index, pair := range pairs {
			if byteCount += len(pair.Key) + len(pair.Value); byteCount >= maxBytes || index+1-start == maxPairCount || index+1 == len(pairs) {
				if !yield(pairs[start : index+1]) {
					return
				}
				start, byteCount = index+1, 0
			}
		}
	}
}

func (r *restoration) writePairs(ctx context.Context, pairs []kv.Pair) error {
	for writes := range splitBatches(pairs, batchBytes, batchPairCount) {
		// The writes depend on no read, so repeating them after an unknown outcome is harmless.
		transaction := &kv.Transaction{Writes: writes}
		if r.overwrites { // a delayed attempt conflicts with its repetition
			transaction.Reads = kv.SpanSet{{Start: writes[0].Key}}
		}
		if err := r.retryRequest(ctx, func(timeout time.Duration) error { return r.commit(transaction, timeout) }); err != nil {
			return err
		}
	}
	return nil
}

// writeRequests omits the records below floorMillis, and those that committed after timestamp.
func (r *restoration) writeRequests(ctx context.Context, location Location, chunk Chunk, floorMillis uint64, timestamp kv.Timestamp) error {
	pairs, err := readChunk(ctx, location, chunk)
	if err != nil {
		return err
	}
	for batch := range splitBatches(pairs, batchBytes, batchRequestCount) {
		transaction := &kv.Transaction{Requests: make([]kv.Request, len(batch))}
		for index, pair := range batch {
			if transaction.Requests[index], err = decodeRequest(pair); err != nil {
				return err
			}
		}
		transaction.Requests = slices.DeleteFunc(transaction.Requests, func(request kv.Request) bool {
			return r.overwrites && (request.TimeMillis < floorMillis || request.RestoredTimestamp > timestamp)
		})
		if len(transaction.Requests) == 0 {
			continue
		}
		if err := r.retryRequest(ctx, func(timeout time.Duration) error { return r.commit(transaction, timeout) }); err != nil {
			return err
		}
	}
	return nil
}

// getOwnStamp returns a fresh stamp under which this run may write.
func (r *restoration) getOwnStamp(timeout time.Duration) (kv.Stamp, error) {
	stamp, err := r.client.GetFreshStamp(timeout)
	if err == nil && stamp.CatalogVersion != r.version {
		err = errors.New("another restore has started or finished meanwhile")
	}
	return stamp, err
}

// commit is safe to repeat: a restored record replaces any other of its request.
func (r *restoration) commit(contents *kv.Transaction, timeout time.Duration) error {
	stamp, err := r.getOwnStamp(timeout)
	if err != nil {
		return err
	}
	transaction := *contents
	transaction.Snapshot, transaction.Priority = stamp, kv.Priority{Timestamp: stamp.Timestamp, Nonce: rand.Uint64()}
	_, err = r.client.Commit(&transaction, timeout)
	return err
}
