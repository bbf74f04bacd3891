package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/server/variablestore"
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
	if err := cmp.Or(checkVariablesKey(options.VariablesKey), c.checkLocationIsFree(ctx)); err != nil {
		return nil, err
	}
	var err error
	if c.stamp, err = client.GetFreshStamp(c.getTimeout()); err != nil {
		return nil, err
	}
	return c.copyDatabase(ctx)
}

var errRestoring = errors.New("the cluster holds an unfinished restore")

// copyDatabase writes the backup at c.stamp.
func (c *creation) copyDatabase(ctx context.Context) (*Manifest, error) {
	client, location := c.client, c.location
	if c.stamp.CatalogVersion&kv.RestoringFlag != 0 {
		return nil, errRestoring
	}
	release, err := client.ProtectSnapshot(c.stamp.Timestamp, c.getTimeout())
	if err != nil {
		return nil, err
	}
	defer release()

	manifest := &Manifest{Timestamp: c.stamp.Timestamp, CatalogVersion: c.stamp.CatalogVersion}
	// Timestamps may be ahead of the clock, but a restored cluster must accept the requests that follow.
	manifest.RequestFloorMillis = min(c.stamp.Timestamp/1000, uint64(host.GetWallClock().UnixMilli()))
	status, err := client.GetStatus(c.getTimeout())
	if err != nil {
		return nil, err
	}
	manifest.RegionStarts, manifest.HasLifetimes = listRegionStarts(status), status.Info.GetIsClockGuarded()
	boundaries := append(slices.Clone(manifest.RegionStarts), kv.MaxKey)
	chunks := make([][]Chunk, len(manifest.RegionStarts))
	requests := make([]kvclient.RequestRecords, len(chunks))
	if err := c.runPhase(ctx, "copying regions", len(chunks), func(ctx context.Context, index int, addBytes func(int64)) (err error) {
		// The first regions hold the records. They are read early, since a scan also visits those written after the stamp.
		span := kv.Span{Start: boundaries[index], End: boundaries[index+1]}
		if requests[index], err = client.ReadRequests(span, c.stamp.Timestamp, manifest.RequestFloorMillis, c.getTimeout()); err != nil {
			return fmt.Errorf("read the request records: %w", err)
		}
		chunks[index], err = c.copySpan(ctx, index, span, addBytes)
		return err
	}); err != nil {
		return nil, err
	}
	manifest.Chunks = slices.Concat(chunks...)
	if manifest.HasLifetimes {
		manifest.MinClusterVersion = max(manifest.MinClusterVersion, clusterversion.Expiry)
	}
	if err := c.writeRequests(ctx, manifest, requests); err != nil {
		return nil, err
	}
	if err := c.addVariables(ctx, manifest); err != nil {
		return nil, err
	}
	contents, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err = location.createFile(ctx, manifestName, contents); errors.Is(err, fs.ErrExist) { // another backup has finished meanwhile
		return nil, c.newOccupiedError()
	}
	return manifest, err
}

func (c *creation) newOccupiedError() error {
	return fmt.Errorf("%v already holds a backup; choose a new location", c.location)
}

func (c *creation) checkLocationIsFree(ctx context.Context) error {
	for _, name := range []string{manifestName, archiveMarkerName} {
		_, err := c.location.readFile(ctx, name, maxManifestBytes)
		if err == nil {
			return c.newOccupiedError()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%v: %w", c.location, err)
		}
	}
	return nil
}

// listRegionStarts returns ascending keys, the first of which starts the key space. They only
// divide the work: the backup is complete even if the status is stale or misses regions.
func listRegionStarts(status *wire.Status) [][]byte {
	starts := [][]byte{kv.KeySpace.Start}
	for _, report := range status.Regions {
		if start := report.Region.Start; slices.Compare(start, starts[len(starts)-1]) > 0 {
			starts = append(starts, start)
		}
	}
	return starts
}

func (c *creation) copySpan(ctx context.Context, spanIndex int, span kv.Span, addBytes func(int64)) ([]Chunk, error) {
	writer := chunkWriter{location: c.location, namePrefix: fmt.Sprintf("%016x-%06d", c.id, spanIndex), addBytes: addBytes}
	for span.Start != nil {
		var results []kv.ReadResult
		if err := c.retryRequest(ctx, func(timeout time.Duration) (err error) {
			results, err = c.client.Read(c.stamp, []kv.ReadRange{{Span: span}}, timeout)
			return err
		}); err != nil {
			return nil, fmt.Errorf("read at timestamp %d: %w", c.stamp.Timestamp, err)
		}
		for _, pair := range results[0].Pairs {
			if variablestore.Span.Contains(pair.Key) {
				continue // see addVariables
			}
			if err := writer.addPair(ctx, pair); err != nil {
				return nil, err
			}
		}
		span.Start = results[0].ResumeKey
	}
	err := writer.closeChunk(ctx)
	return writer.chunks, err
}

func (c *creation) writeRequests(ctx context.Context, manifest *Manifest, spans []kvclient.RequestRecords) error {
	var requests []kv.CommittedRequest
	for _, span := range spans {
		requests = append(requests, span.Records...)
		manifest.RequestFloorMillis = max(manifest.RequestFloorMillis, span.ExpiredMillis) // this machine's clock may be far behind
		manifest.UnrecordedRequestMillis = max(manifest.UnrecordedRequestMillis, span.UnrecordedMillis)
	}
	writer := chunkWriter{location: c.location, namePrefix: fmt.Sprintf("%016x-requests", c.id), addBytes: func(int64) {}}
	for _, request := range keepFirstRecords(requests) {
		if len(request.Home) > 0 {
			manifest.MinClusterVersion = max(manifest.MinClusterVersion, clusterversion.RequestHomes)
		}
		if err := writer.addPair(ctx, encodeRequest(request)); err != nil {
			return err
		}
	}
	err := writer.closeChunk(ctx)
	manifest.RequestChunks = writer.chunks
	return err
}

// keepFirstRecords leaves one record of each request. Format version 1 recorded an id once in each region that a client
// named, and a restore takes any duplicate as proof that its whole batch is written.
func keepFirstRecords(records []kv.CommittedRequest) []kv.CommittedRequest {
	slices.SortFunc(records, func(a, b kv.CommittedRequest) int {
		return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), bytes.Compare(a.Home, b.Home), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	return slices.CompactFunc(records, func(a, b kv.CommittedRequest) bool { return a.Hash == b.Hash && bytes.Equal(a.Home, b.Home) })
}
