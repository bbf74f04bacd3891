package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kvclient"
	"github.com/readset/readset/internal/wire"
)

const (
	// One transaction of a restore ends at the first of these limits.
	batchBytes     = 1 << 20
	batchPairCount = 4000
)

var errNotEmpty = errors.New("the cluster is not empty: restore into a new cluster, before any server starts")

// Verify reads a whole backup, and returns an error unless it is complete and unchanged.
func Verify(ctx context.Context, location Location, options Options) (*Manifest, error) {
	manifest, err := readManifest(ctx, location)
	if err != nil {
		return nil, err
	}
	return manifest, options.visitChunks(ctx, "verifying chunks", location, manifest, func(context.Context, []*wire.Pair) error { return nil })
}

func (o Options) visitChunks(
	ctx context.Context, phase string, location Location, manifest *Manifest, visit func(context.Context, []*wire.Pair) error,
) error {
	return o.runPhase(ctx, phase, len(manifest.Chunks), func(ctx context.Context, index int, addBytes func(int64)) error {
		pairs, err := readChunk(ctx, location, manifest.Chunks[index])
		if err != nil {
			return err
		}
		defer addBytes(manifest.Chunks[index].DataBytes)
		return visit(ctx, pairs)
	})
}

// restoration is one run of Restore.
type restoration struct {
	Options
	client *kvclient.Client
	// version is the cluster's catalog version during the restore. The final change of version makes
	// storage refuse any delayed write of the restore.
	version uint64
}

// Restore verifies a backup, and then writes it to an empty cluster of any size, whose timestamps
// continue above the backup's. After an interruption, call it again with the same backup.
func Restore(ctx context.Context, client *kvclient.Client, location Location, options Options) (*Manifest, error) {
	manifest, err := readManifest(ctx, location)
	if err != nil {
		return nil, err
	}
	r := &restoration{Options: options, client: client, version: kv.RestoringFlag | manifest.Timestamp}
	if err := r.checkClusterIsEmpty(); err != nil {
		return nil, err
	}
	if _, err := Verify(ctx, location, options); err != nil {
		return nil, err
	}
	if err := client.ActivateCatalog(0, r.version, r.getTimeout()); errors.Is(err, kv.ErrCatalogChanged) {
		return nil, errNotEmpty
	} else if err != nil {
		return nil, err
	}
	if err := r.writeBackup(ctx, location, manifest); err != nil {
		return nil, fmt.Errorf("the restore is unfinished; run it again: %w", err)
	}
	return manifest, nil
}

// checkClusterIsEmpty also accepts an unfinished restore of the same backup.
func (r *restoration) checkClusterIsEmpty() error {
	stamp, err := r.client.GetFreshStamp(r.getTimeout())
	switch {
	case err != nil || stamp.CatalogVersion == r.version:
		return err
	case stamp.CatalogVersion&kv.RestoringFlag != 0:
		return errors.New("the cluster holds an unfinished restore of another backup")
	case stamp.CatalogVersion != 0:
		return errNotEmpty
	}
	for span := kvclient.KeySpace; span.Start != nil; {
		results, err := r.client.Read(stamp, []kv.ReadRange{{Span: span, Limit: 1}}, r.getTimeout())
		if err != nil {
			return err
		}
		if len(results[0].Pairs) > 0 {
			return errNotEmpty
		}
		span.Start = results[0].ResumeKey
	}
	return nil
}

func (r *restoration) writeBackup(ctx context.Context, location Location, manifest *Manifest) error {
	if err := r.client.SkipToTimestamp(manifest.Timestamp, r.getTimeout()); err != nil {
		return err
	}
	// The backup has no request records, so a retry of an earlier request could commit a second time.
	// Timestamps may be ahead of the clock, but requests from now on must be accepted.
	if err := r.client.ExpireRequests(min(manifest.Timestamp/1000+1, uint64(host.GetWallClock().UnixMilli())), r.getTimeout()); err != nil {
		return err
	}
	if err := r.retryRequest(ctx, func(timeout time.Duration) error { return r.client.SplitRegions(manifest.RegionStarts, timeout) }); err != nil {
		return err
	}
	if err := r.visitChunks(ctx, "writing chunks", location, manifest, r.writePairs); err != nil {
		return err
	}
	return r.client.ActivateCatalog(r.version, manifest.CatalogVersion, r.getTimeout())
}

func (r *restoration) writePairs(ctx context.Context, pairs []*wire.Pair) error {
	var writes []kv.Pair
	byteCount := 0
	for index, pair := range pairs {
		writes, byteCount = append(writes, pair.ToKV()), byteCount+len(pair.Key)+len(pair.Value)
		if byteCount < batchBytes && len(writes) < batchPairCount && index+1 < len(pairs) {
			continue
		}
		// The writes depend on no read, so repeating them after an unknown outcome is harmless.
		if err := r.retryRequest(ctx, func(timeout time.Duration) error { return r.commitWrites(writes, timeout) }); err != nil {
			return err
		}
		writes, byteCount = nil, 0
	}
	return nil
}

func (r *restoration) commitWrites(writes []kv.Pair, timeout time.Duration) error {
	stamp, err := r.client.GetFreshStamp(timeout)
	if err != nil {
		return err
	}
	if stamp.CatalogVersion != r.version {
		return errors.New("another restore has finished meanwhile")
	}
	priority := kv.Priority{Timestamp: stamp.Timestamp, Nonce: rand.Uint64()}
	_, err = r.client.Commit(&kv.Transaction{Snapshot: stamp, Priority: priority, Writes: writes}, timeout)
	return err
}
