package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kvclient"
	"github.com/readset/readset/internal/wire"
)

// creation is one run of Create.
type creation struct {
	Options
	client   *kvclient.Client
	location Location
	stamp    kv.Stamp
	id       uint64 // in the names of the chunks
}

// Create writes a backup of a running cluster to a location that holds none. It contains every
// commit that was acknowledged before the call, and takes no locks.
func Create(ctx context.Context, client *kvclient.Client, location Location, options Options) (*Manifest, error) {
	c := &creation{Options: options, client: client, location: location, id: rand.Uint64()}
	if err := c.checkLocationIsFree(ctx); err != nil {
		return nil, err
	}
	var err error
	if c.stamp, err = client.GetFreshStamp(c.getTimeout()); err != nil {
		return nil, err
	}
	if c.stamp.CatalogVersion&kv.RestoringFlag != 0 {
		return nil, errors.New("the cluster holds an unfinished restore")
	}
	release, err := client.HoldSnapshot(c.stamp.Timestamp, c.getTimeout())
	if err != nil {
		return nil, err
	}
	defer release()

	manifest := &Manifest{Timestamp: c.stamp.Timestamp, CatalogVersion: c.stamp.CatalogVersion}
	if manifest.RegionStarts, err = c.listRegionStarts(); err != nil {
		return nil, err
	}
	boundaries := append(slices.Clone(manifest.RegionStarts), kv.MaxKey)
	chunks := make([][]Chunk, len(manifest.RegionStarts))
	if err := c.runPhase(ctx, "copying regions", len(chunks), func(ctx context.Context, index int, addBytes func(int64)) (err error) {
		chunks[index], err = c.copySpan(ctx, index, kv.Span{Start: boundaries[index], End: boundaries[index+1]}, addBytes)
		return err
	}); err != nil {
		return nil, err
	}
	manifest.Chunks = slices.Concat(chunks...)
	contents, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err := c.checkLocationIsFree(ctx); err != nil { // another backup may have finished meanwhile
		return nil, err
	}
	return manifest, location.writeFile(ctx, manifestName, contents)
}

func (c *creation) checkLocationIsFree(ctx context.Context) error {
	file, err := c.location.openFile(ctx, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%v: %w", c.location, err)
	}
	return errors.Join(fmt.Errorf("%v already holds a backup; choose a new location", c.location), file.Close())
}

// listRegionStarts returns ascending keys, the first of which starts the key space. They only
// divide the work: the backup is complete even if the status is stale or misses regions.
func (c *creation) listRegionStarts() ([][]byte, error) {
	status, err := c.client.GetStatus(c.getTimeout())
	if err != nil {
		return nil, err
	}
	starts := [][]byte{kvclient.KeySpace.Start}
	for _, report := range status.Regions {
		if start := report.Region.Start; slices.Compare(start, starts[len(starts)-1]) > 0 {
			starts = append(starts, start)
		}
	}
	return starts, nil
}

func (c *creation) copySpan(ctx context.Context, spanIndex int, span kv.Span, addBytes func(int64)) (chunks []Chunk, err error) {
	var pairs []*wire.Pair
	for byteCount := 0; span.Start != nil; {
		var results []kv.ReadResult
		if err := c.retryRequest(ctx, func(timeout time.Duration) (err error) {
			results, err = c.client.Read(c.stamp, []kv.ReadRange{{Span: span}}, timeout)
			return err
		}); err != nil {
			return nil, fmt.Errorf("read at timestamp %d: %w", c.stamp.Timestamp, err)
		}
		for _, pair := range results[0].Pairs {
			pairs, byteCount = append(pairs, &wire.Pair{Key: pair.Key, Value: pair.Value}), byteCount+len(pair.Key)+len(pair.Value)
		}
		if span.Start = results[0].ResumeKey; byteCount >= targetChunkBytes || span.Start == nil && len(pairs) > 0 {
			chunk, err := writeChunk(ctx, c.location, fmt.Sprintf("%016x-%06d-%04d.chunk", c.id, spanIndex, len(chunks)), pairs)
			if err != nil {
				return nil, err
			}
			addBytes(chunk.DataBytes)
			chunks, pairs, byteCount = append(chunks, chunk), nil, 0
		}
	}
	return chunks, nil
}
