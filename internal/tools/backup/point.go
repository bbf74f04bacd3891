package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// restorePoint is what a restore writes: a full backup, and then the versions of some segments.
type restorePoint struct {
	// Manifest has the chunks of the full backup. Its other fields describe the state after the segments.
	*Manifest
	full           Location
	fullTimestamp  kv.Timestamp
	verifiedChunks []verifiedChunk // those of Manifest.Chunks, once verifyFull has read them

	archive  Location
	segments []*segmentHeader
	// maxRequestMillis is the latest time of a request that has committed in segments without a record in them.
	maxRequestMillis uint64
}

// findArchive returns the files of a continuous backup, or nil if location holds none. A single backup is not listed, so its
// restore needs no permission for that.
func findArchive(ctx context.Context, location Location) (*archive, error) {
	switch _, err := location.readFile(ctx, manifestName, maxManifestBytes); {
	case err == nil:
		return nil, nil //nolint:nilnil // as specified
	case !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("read %s from %v: %w", manifestName, location, err)
	}
	files, err := listGrowingArchive(ctx, location)
	if err != nil || files.isEmpty() {
		return nil, err
	}
	return files, nil
}

// findRestorePoint returns the state at o.Time, or else the newest state. It verifies the segments, but not the full backup.
// In an archive, it starts from the full backup at preferredFull if that can reach the time.
func (o Options) findRestorePoint(ctx context.Context, location Location, preferredFull kv.Timestamp) (*restorePoint, error) {
	var timestamp kv.Timestamp
	files, err := findArchive(ctx, location)
	if err == nil && o.Time != "" {
		timestamp, err = kv.ParseTime(o.Time, kv.Timestamp(host.GetWallClock().UnixMicro()))
	}
	if err != nil {
		return nil, err
	}
	if files == nil {
		return readSinglePoint(ctx, location, timestamp)
	}
	if len(files.fullTimestamps) == 0 {
		return nil, fmt.Errorf("%v has no finished full backup, so no time can be restored", location)
	}
	timestamp = cmp.Or(timestamp, files.getNewestTime())
	full := files.findFull(timestamp)
	if full == 0 {
		return nil, fmt.Errorf("%s precedes the oldest full backup; the first time that can be restored is %s", kv.FormatTime(timestamp), kv.FormatTime(files.fullTimestamps[0]))
	}
	if preferredFull < full && slices.Contains(files.fullTimestamps, preferredFull) {
		full = preferredFull
	}
	point, err := o.followLog(ctx, location, files, full, timestamp)
	if err == nil && o.Time != "" && !kv.IsTimestamp(o.Time) {
		err = cmp.Or(checkTimeOfDay(point.segments, timestamp), checkSkip(files.skippedTo, timestamp))
	}
	if err != nil {
		return nil, err
	}
	return point, nil
}

// checkTimeOfDay refuses a time of day, converted to timestamp, if segments may have commits from after it.
func checkTimeOfDay(segments []*segmentHeader, timestamp kv.Timestamp) error {
	for _, segment := range segments {
		lag := time.Duration(segment.ClockLagMillis) * time.Millisecond
		if lag > 0 && segment.To+kv.Timestamp(lag.Microseconds()) > timestamp {
			return fmt.Errorf("the database's time was then %v behind the clocks, so later commits have lower timestamps; "+
				"pass a timestamp instead, which for that time is about %d", lag.Round(time.Second), max(segment.From, kv.SubtractDuration(timestamp, lag)))
		}
	}
	return nil
}

// checkSkip refuses a time of day, converted to timestamp, below skippedTo. Nothing records since when the clocks had been wrong.
func checkSkip(skippedTo, timestamp kv.Timestamp) error {
	if timestamp >= skippedTo {
		return nil
	}
	return fmt.Errorf("the database's time did not follow the clocks before %s, so the timestamps of commits may differ from their time of day; "+
		"pass a timestamp instead, such as that of a mutation's reply or of `readset changes`, or %d if the time precedes that outage or step of the clocks",
		kv.FormatTime(skippedTo), timestamp)
}

// readSinglePoint takes a timestamp of 0 for that of the backup.
func readSinglePoint(ctx context.Context, location Location, timestamp kv.Timestamp) (*restorePoint, error) {
	manifest, err := readManifest(ctx, location)
	if err != nil {
		return nil, err
	}
	if timestamp != 0 && timestamp != manifest.Timestamp {
		return nil, fmt.Errorf("%v is not a continuous backup, and holds only the state at %s", location, kv.FormatTime(manifest.Timestamp))
	}
	return &restorePoint{Manifest: manifest, full: location, fullTimestamp: manifest.Timestamp}, nil
}

// followLog returns the state at timestamp, starting from the full backup at full. If the log does not reach it, the error says why,
// and the point, unless it is nil, is the last state before it.
func (o Options) followLog(ctx context.Context, location Location, files *archive, full, timestamp kv.Timestamp) (*restorePoint, error) {
	point := &restorePoint{full: getFullLocation(location, full), fullTimestamp: full, archive: location}
	var err error
	if point.Manifest, err = readManifest(ctx, point.full); err != nil {
		return nil, fmt.Errorf("%v: %w", point.full, err)
	}
	chain, end, next := files.findChain(full, timestamp)
	problem, err := o.verifySegments(ctx, point, chain, timestamp)
	if err != nil {
		return nil, err
	}
	if problem == nil && end < timestamp {
		problem = describeGap(ctx, location, next)
	}
	if problem == nil {
		point.advanceManifest(timestamp)
		return point, nil
	}
	if end = full; len(point.segments) > 0 {
		end = point.segments[len(point.segments)-1].To
	}
	point.advanceManifest(end)
	return point, fmt.Errorf("%w; the last time before %s that can be restored is %s", problem, kv.FormatTime(timestamp), kv.FormatTime(end))
}

// errLogInterrupted is the error of a time that the log has never covered.
var errLogInterrupted = errors.New("the log is interrupted")

// describeGap explains why the log does not reach next, which is the zero value at the end of the log.
func describeGap(ctx context.Context, location Location, next segmentRange) error {
	if next.to == 0 {
		return fmt.Errorf("%w, and ends earlier", errLogInterrupted)
	}
	header, _, err := readSegment(ctx, location, next)
	switch {
	case err != nil:
		return fmt.Errorf("%w: the segment before %s is missing", ErrDamaged, next.getName())
	case header.PreviousName == "":
		return fmt.Errorf("%w: the backup was interrupted for too long, and a new log starts with %s", errLogInterrupted, next.getName())
	}
	return fmt.Errorf("%w: %s is missing", ErrDamaged, header.PreviousName)
}

// verifySegments sets point.segments to those of chain that precede the first problem on the way to timestamp.
func (o Options) verifySegments(ctx context.Context, point *restorePoint, chain []segmentRange, timestamp kv.Timestamp) (problem, _ error) {
	point.segments = make([]*segmentHeader, len(chain))
	problems := make([]error, len(chain))
	if err := o.runPhase(ctx, "verifying the log", len(chain), func(ctx context.Context, index int, addBytes func(int64)) error {
		header, pairs, err := readSegment(ctx, point.archive, chain[index])
		restoreTime := findRestoreTime(pairs)
		for chunkIndex := 0; err == nil && chunkIndex < len(header.Chunks); chunkIndex++ {
			pairs, err = readChunk(ctx, point.archive, header.Chunks[chunkIndex])
			restoreTime = max(restoreTime, findRestoreTime(pairs))
			addBytes(header.Chunks[chunkIndex].DataBytes)
		}
		for chunkIndex := 0; err == nil && chunkIndex < len(header.RequestChunks); chunkIndex++ {
			_, err = readChunk(ctx, point.archive, header.RequestChunks[chunkIndex])
		}
		if errors.Is(err, ErrDamaged) {
			problems[index] = err
			return nil
		}
		if err != nil {
			return err
		}
		if restoreTime > timestamp {
			problems[index] = fmt.Errorf("%w: the cluster was itself being restored until %s", errLogInterrupted, kv.FormatTime(restoreTime))
		}
		// The restored rows are those of earlier requests, which the cluster has not counted.
		if header.MaxRequestMillis = max(header.MaxRequestMillis, restoreTime/1000); header.RequestFloorMillis != 0 {
			header.RequestFloorMillis = max(header.RequestFloorMillis, restoreTime/1000+1)
		}
		point.segments[index] = header
		addBytes(header.Tail.DataBytes)
		return nil
	}); err != nil {
		return nil, err
	}
	for index, problem := range problems {
		if problem != nil {
			point.segments = point.segments[:index]
			return problem, nil
		}
	}
	return nil, nil
}

// findRestoreTime returns the end of a restore whose writes are among the versions of a segment, or 0. No segment ends during a restore.
func findRestoreTime(versions []kv.Pair) kv.Timestamp {
	index := slices.IndexFunc(versions, func(pair kv.Pair) bool { return keyspace.LastRestore.Contains(pair.Key) })
	if index < 0 {
		return 0
	}
	return decodeVersion(versions[index]).Timestamp
}

// advanceManifest makes p.Manifest describe the state at timestamp.
func (p *restorePoint) advanceManifest(timestamp kv.Timestamp) {
	p.Timestamp, p.LogSegmentCount = timestamp, len(p.segments)
	for _, segment := range p.segments {
		for _, activated := range segment.Activations {
			if activated.Timestamp <= timestamp {
				p.CatalogVersion = max(p.CatalogVersion, activated.CatalogVersion)
			}
		}
		if segment.VariablesTimestamp != 0 && segment.VariablesTimestamp <= timestamp {
			p.Variables = segment.Variables
		}
		p.MinClusterVersion, p.HasLifetimes = max(p.MinClusterVersion, segment.ClusterVersion), p.HasLifetimes || segment.HasLifetimes
		p.maxRequestMillis = max(p.maxRequestMillis, segment.getMaxUnrecordedMillis())
	}
}
