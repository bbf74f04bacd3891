package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// Timestamps follow the clocks, so a clone of a cluster, or the cluster on older copies of its disks, has the same id and passes the same
// timestamps with other commits. Each file of an archive therefore ends at a mark: a commit of keyspace.HistoryMarkKey. Only a cluster
// that has the version of that commit has the history that the file describes.

var errOtherHistory = errors.New("it may run on older copies of its disks, or be a clone; choose a new location")

// commitMark returns the stamp of a new mark.
func (b *continuousBackup) commitMark(ctx context.Context) (mark kv.Stamp, _ error) {
	err := b.retryRequest(ctx, func(timeout time.Duration) error {
		stamp, err := b.client.GetFreshStamp(timeout)
		if err != nil {
			return err
		}
		if stamp.CatalogVersion&kv.RestoringFlag != 0 {
			return errRestoring
		}
		result, err := b.client.Commit(&kv.Transaction{
			Snapshot: stamp, Priority: kv.Priority{Timestamp: stamp.Timestamp, Nonce: rand.Uint64()},
			Writes: []kv.Pair{{Key: keyspace.HistoryMarkKey, Value: []byte{1}}},
		}, timeout)
		if errors.Is(err, kv.ErrCatalogChanged) {
			return kv.ErrConflict // which is retried
		}
		mark = kv.Stamp{Timestamp: result.Timestamp, CatalogVersion: stamp.CatalogVersion}
		return err
	})
	return mark, err
}

// checkMark returns errOtherHistory unless the cluster has committed the mark, and kv.ErrSnapshotTooOld if it can no longer tell.
// mark must not exceed an issued timestamp.
func (b *continuousBackup) checkMark(ctx context.Context, mark kv.Timestamp) error {
	return b.retryRequest(ctx, func(timeout time.Duration) error {
		versions := kv.ReadRange{Span: kv.Span{Start: keyspace.HistoryMarkKey}, ChangesAfter: mark - 1}
		results, err := b.client.Read(kv.Stamp{Timestamp: mark}, []kv.ReadRange{versions}, timeout)
		if err == nil && len(results[0].Pairs) == 0 {
			return fmt.Errorf("the cluster lacks commits that the backup has read up to %s: %w", kv.FormatTime(mark), errOtherHistory)
		}
		return err
	})
}

// extendHistory records that the archive is about to get a file that ends at mark. It must follow the reads of that file. It fails
// unless they, and the earlier files, are all of the cluster's present history.
func (b *continuousBackup) extendHistory(ctx context.Context, mark kv.Timestamp) error {
	if err := errors.Join(b.checkLastMark(ctx), b.checkMark(ctx, mark)); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastMark = max(b.lastMark, mark)
	return nil
}

// checkLastMark accepts a mark that storage has collected. No log continues from such a mark, so no restore joins two histories.
func (b *continuousBackup) checkLastMark(ctx context.Context) error {
	b.mutex.Lock()
	mark := b.lastMark
	b.mutex.Unlock()
	if mark == 0 {
		return nil
	}
	stamp, err := b.client.GetFreshStamp(b.getTimeout())
	switch {
	case err != nil:
	case stamp.Timestamp < mark:
		err = fmt.Errorf("the backup ends at %d, and the cluster is only at %d: %w", mark, stamp.Timestamp, errOtherHistory)
	default:
		err = b.checkMark(ctx, mark)
	}
	if errors.Is(err, errOtherHistory) {
		b.isRestorable.Store(false)
	}
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		return nil
	}
	return err
}
