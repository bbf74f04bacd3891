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
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/variablestore"
)

// creation is one run of Create.
type creation struct {
	Options
	client        *kvclient.Client
	location      Location
	stamp         kv.Stamp
	id            uint64       // in the names of the chunks
	plan          *plan        // nil until the key space is divided
	isResumable   bool         // so a failure keeps its versions for a while
	extensionTime kv.Timestamp // see Manifest
	// These are set only for the full backup of an archive. checkHistory precedes its manifest.
	identity     archiveIdentity
	checkHistory func() error
}

// Create writes a backup of a running cluster to a location that holds none. It contains every
// commit that was acknowledged before the call, or with Options.ShouldResume before the interrupted call, and takes no locks.
func Create(ctx context.Context, client *kvclient.Client, location Location, options Options) (*Manifest, error) {
	c := &creation{Options: options, client: client, location: location, id: rand.Uint64(), isResumable: true}
	if err := cmp.Or(checkVariablesKey(options.VariablesKey), c.checkLocationIsFree(ctx)); err != nil {
		return nil, err
	}
	var err error
	if options.ShouldResume {
		err = c.loadPlan(ctx)
	} else {
		c.stamp, err = client.GetFreshStamp(c.getTimeout())
	}
	if err != nil {
		return nil, err
	}
	manifest, err := c.copyDatabase(ctx)
	if options.ShouldResume && errors.Is(err, kv.ErrSnapshotTooOld) {
		err = fmt.Errorf("storage no longer keeps the versions of the interrupted backup; omit --resume to start again: %w", err)
	}
	return manifest, err
}

var errRestoring = errors.New("the cluster holds an unfinished restore")

// copyDatabase writes the backup at c.stamp.
func (c *creation) copyDatabase(ctx context.Context) (_ *Manifest, err error) {
	client, location := c.client, c.location
	if c.stamp.CatalogVersion&kv.RestoringFlag != 0 {
		return nil, errRestoring
	}
	status, err := client.GetStatus(c.getTimeout())
	if err != nil {
		return nil, err
	}
	if c.plan != nil && c.plan.ClusterID != status.Info.ClusterId {
		return nil, fmt.Errorf("the interrupted backup in %v is that of another cluster; choose a new location", location)
	}
	if status.Info.GetIsClockGuarded() {
		if err := c.retryRequest(ctx, func(time.Duration) (err error) {
			c.extensionTime, err = catalog.ReadExtensionTime(client, c.stamp)
			return err
		}); err != nil {
			return nil, err
		}
	}
	stopProtection, err := client.StartProtection(cmp.Or(c.extensionTime, c.stamp.Timestamp), c.getTimeout())
	if err != nil {
		return nil, err
	}
	defer func() { stopProtection(c.isResumable && c.plan != nil && err != nil) }()

	manifest := &Manifest{Timestamp: c.stamp.Timestamp, CatalogVersion: c.stamp.CatalogVersion, ExtensionTime: c.extensionTime, archiveIdentity: c.identity}
	// Timestamps may be ahead of the clock, but a restored cluster must accept the requests that follow.
	manifest.RequestFloorMillis = min(c.stamp.Timestamp/1000, uint64(host.GetWallClock().UnixMilli()))
	c.scaleConcurrency(status, backupRangesPerStore)
	manifest.RegionStarts, manifest.HasLifetimes = listRegionStarts(status), status.Info.GetIsClockGuarded()
	boundaries := append(slices.Clone(manifest.RegionStarts), kv.MaxKey)
	requests := make([]kvclient.RequestRecords, len(manifest.RegionStarts))
	// The records are read first, since a scan also visits those written after the stamp.
	if err := c.runSilently(ctx, len(requests), func(_ context.Context, index int) (err error) {
		requests[index], err = client.ReadRequests(kv.Span{Start: boundaries[index], End: boundaries[index+1]}, c.stamp.Timestamp, manifest.RequestFloorMillis, c.getTimeout())
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the request records: %w", err)
	}
	if c.plan == nil {
		if err := c.createPlan(ctx, status.Info.ClusterId); err != nil {
			return nil, err
		}
	}
	if manifest.Chunks, err = c.copyParts(ctx); err != nil {
		return nil, err
	}
	if manifest.HasLifetimes {
		manifest.MinClusterVersion = max(manifest.MinClusterVersion, clusterversion.Expiry)
	}
	// The catalog and the servers' records may have any format that the cluster version allowed at the stamp.
	if version := status.Info.GetClusterVersion(); c.stamp.CatalogVersion != 0 && version > clusterversion.Initial {
		manifest.MinClusterVersion = max(manifest.MinClusterVersion, version)
	}
	if err := manifest.addRequests(ctx, c.location, fmt.Sprintf("%016x", c.id), requests); err != nil {
		return nil, err
	}
	if err := c.addVariables(ctx, manifest); err != nil {
		return nil, err
	}
	if c.checkHistory != nil {
		if err := c.checkHistory(); err != nil {
			return nil, err
		}
	}
	contents, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err = location.createFile(ctx, manifestName, contents); errors.Is(err, fs.ErrExist) { // another backup has finished meanwhile
		return nil, c.newOccupiedError()
	} else if err == nil {
		c.removePlan(ctx)
	}
	return manifest, err
}

func (c *creation) newOccupiedError() error {
	return fmt.Errorf("%v already holds a backup; choose a new location", c.location)
}

func (c *creation) checkLocationIsFree(ctx context.Context) error {
	switch _, err := c.location.readFile(ctx, manifestName, maxManifestBytes); {
	case err == nil:
		return c.newOccupiedError()
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%v: %w", c.location, err)
	}
	files, err := listArchive(ctx, c.location)
	if err != nil {
		return err
	}
	if !files.isEmpty() {
		return c.newOccupiedError()
	}
	return c.location.removeEmptyFile(manifestName)
}

// listRegionStarts returns ascending keys, the first of which starts the key space. They only
// divide the request records: the backup is complete even if the status is stale or misses regions.
func listRegionStarts(status *wire.Status) [][]byte {
	starts := [][]byte{kv.KeySpace.Start}
	for _, report := range status.Regions {
		if start := report.Region.Start; slices.Compare(start, starts[len(starts)-1]) > 0 {
			starts = append(starts, start)
		}
	}
	return starts
}

// copyParts returns the chunks of all parts. It takes the parts in random order, so that those in progress have different leaders.
func (c *creation) copyParts(ctx context.Context) ([]Chunk, error) {
	parts := c.plan.Parts
	chunks, isCopied := make([][]Chunk, len(parts)), make([]bool, len(parts))
	if c.ShouldResume {
		if err := c.runSilently(ctx, len(parts), func(ctx context.Context, index int) (err error) {
			isCopied[index], err = c.readRecord(ctx, c.plan.getPartName(index), &chunks[index])
			return err
		}); err != nil {
			return nil, err
		}
	}
	indexes, progress := slices.DeleteFunc(rand.Perm(len(parts)), func(index int) bool { return isCopied[index] }), c.startPhase("copying")
	for _, index := range indexes {
		progress.addWork(1 + parts[index].ByteCount)
	}
	err := c.runSilently(ctx, len(indexes), func(ctx context.Context, position int) (err error) {
		index := indexes[position]
		if chunks[index], err = c.copySpan(ctx, index, parts[index].Span, func(dataBytes int64) { progress.finishWork(0, dataBytes) }); err != nil {
			return err
		}
		defer progress.finishWork(1+parts[index].ByteCount, 0)
		if len(chunks[index]) == 0 { // it is as quick to read again
			return nil
		}
		return c.writeRecord(ctx, c.plan.getPartName(index), chunks[index])
	})
	return slices.Concat(chunks...), err
}

func (c *creation) copySpan(ctx context.Context, spanIndex int, span kv.Span, addBytes func(int64)) ([]Chunk, error) {
	writer := chunkWriter{location: c.location, namePrefix: fmt.Sprintf("%016x-%06d", c.id, spanIndex), addBytes: addBytes}
	for span.Start != nil {
		var results []kv.ReadResult
		if err := c.retryRequest(ctx, func(timeout time.Duration) (err error) {
			results, err = c.client.Read(c.stamp, []kv.ReadRange{{Span: span, IsBackground: true, IncludesExpired: c.extensionTime != 0}}, timeout)
			return err
		}); err != nil {
			return nil, fmt.Errorf("read at timestamp %d: %w", c.stamp.Timestamp, err)
		}
		for _, pair := range results[0].Pairs {
			if variablestore.Span.Contains(pair.Key) || keyspace.ClusterState.Contains(pair.Key) {
				continue // addVariables copies the former
			}
			if kv.IsExpired(pair.Key, pair.Value, c.extensionTime) {
				continue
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

// addRequests writes the records of spans to chunks whose names start with namePrefix.
func (m *Manifest) addRequests(ctx context.Context, location Location, namePrefix string, spans []kvclient.RequestRecords) error {
	var requests []kv.CommittedRequest
	for _, span := range spans {
		requests = append(requests, span.Records...)
		m.RequestFloorMillis = max(m.RequestFloorMillis, span.ExpiredMillis) // this machine's clock may be far behind
		m.UnrecordedRequestMillis = max(m.UnrecordedRequestMillis, span.UnrecordedMillis)
	}
	writer := chunkWriter{location: location, namePrefix: namePrefix + "-requests", addBytes: func(int64) {}}
	for _, request := range keepFirstRecords(requests) {
		if len(request.Home) > 0 {
			m.MinClusterVersion = max(m.MinClusterVersion, clusterversion.RequestHomes)
		}
		if err := writer.addPair(ctx, encodeRequest(request)); err != nil {
			return err
		}
	}
	err := writer.closeChunk(ctx)
	m.RequestChunks = writer.chunks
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
