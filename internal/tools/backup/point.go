package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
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
	// maxRequestMillis is the latest time of a request that has committed in segments, which keep no records.
	maxRequestMillis uint64
}

// findRestorePoint returns the state at o.Time, or else the newest state. It verifies the segments, but not the full backup.
func (o Options) findRestorePoint(ctx context.Context, location Location) (*restorePoint, error) {
	var timestamp kv.Timestamp
	_, err := location.readFile(ctx, archiveMarkerName, maxManifestBytes)
	isArchive := err == nil
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s from %v: %w", archiveMarkerName, location, err)
	}
	if o.Time != "" {
		if timestamp, err = kv.ParseTime(o.Time, kv.Timestamp(host.GetWallClock().UnixMicro())); err != nil {
			return nil, err
		}
	}
	if isArchive {
		return o.findPointInArchive(ctx, location, timestamp)
	}
	manifest, err := readManifest(ctx, location)
	if err == nil && timestamp != 0 && timestamp != manifest.Timestamp {
		err = fmt.Errorf("%v is not a continuous backup, and holds only the state at %s", location, kv.FormatTime(manifest.Timestamp))
	}
	return &restorePoint{Manifest: manifest, full: location}, err
}

// findPointInArchive takes a timestamp of 0 for the newest.
func (o Options) findPointInArchive(ctx context.Context, location Location, timestamp kv.Timestamp) (*restorePoint, error) {
	files, err := listArchive(ctx, location)
	if err != nil {
		return nil, err
	}
	if len(files.fullTimestamps) == 0 {
		return nil, fmt.Errorf("%v has no finished full backup, so no time can be restored", location)
	}
	timestamp = cmp.Or(timestamp, max(files.findLastSegment().to, slices.Max(files.fullTimestamps)))
	point := &restorePoint{fullTimestamp: files.findFull(timestamp), archive: location}
	if point.fullTimestamp == 0 {
		return nil, fmt.Errorf("%s precedes the oldest full backup; the first time that can be restored is %s", kv.FormatTime(timestamp), kv.FormatTime(files.fullTimestamps[0]))
	}
	point.full = getFullLocation(location, point.fullTimestamp)
	if point.Manifest, err = readManifest(ctx, point.full); err != nil {
		return nil, fmt.Errorf("%v: %w", point.full, err)
	}
	chain, end, next := files.findChain(point.fullTimestamp, timestamp)
	if err := o.verifySegments(ctx, point, chain); err != nil {
		return nil, err
	}
	if end < timestamp {
		return nil, fmt.Errorf("%w; the last time before %s that can be restored is %s", describeGap(ctx, location, next), kv.FormatTime(timestamp), kv.FormatTime(end))
	}
	point.advanceManifest(timestamp)
	return point, nil
}

// describeGap explains why the log does not reach next, which is the zero value at the end of the log.
func describeGap(ctx context.Context, location Location, next segmentRange) error {
	if next.to == 0 {
		return errors.New("the log ends earlier")
	}
	header, _, err := readSegment(ctx, location, next)
	switch {
	case err != nil:
		return fmt.Errorf("%w: the segment before %s is missing", ErrDamaged, next.getName())
	case header.PreviousName == "":
		return fmt.Errorf("the backup was interrupted for too long, and a new log starts with %s", next.getName())
	}
	return fmt.Errorf("%w: %s is missing", ErrDamaged, header.PreviousName)
}

// verifySegments sets point.segments. Of several damaged segments, it reports the first.
func (o Options) verifySegments(ctx context.Context, point *restorePoint, chain []segmentRange) error {
	point.segments = make([]*segmentHeader, len(chain))
	damages := make([]error, len(chain))
	if err := o.runPhase(ctx, "verifying the log", len(chain), func(ctx context.Context, index int, addBytes func(int64)) error {
		header, _, err := readSegment(ctx, point.archive, chain[index])
		for chunkIndex := 0; err == nil && chunkIndex < len(header.Chunks); chunkIndex++ {
			_, err = readChunk(ctx, point.archive, header.Chunks[chunkIndex])
			addBytes(header.Chunks[chunkIndex].DataBytes)
		}
		if errors.Is(err, ErrDamaged) {
			damages[index] = err
			return nil
		}
		if point.segments[index] = header; err == nil {
			addBytes(header.Tail.DataBytes)
		}
		return err
	}); err != nil {
		return err
	}
	end := point.fullTimestamp
	for index, damage := range damages {
		if damage != nil {
			return fmt.Errorf("%w; the last time before it that can be restored is %s", damage, kv.FormatTime(end))
		}
		end = chain[index].to
	}
	return nil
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
		p.maxRequestMillis = max(p.maxRequestMillis, segment.MaxRequestMillis)
	}
	if p.maxRequestMillis != 0 { // a floor in the future would refuse new requests
		p.RequestFloorMillis = max(p.RequestFloorMillis, min(p.maxRequestMillis+1, uint64(host.GetWallClock().UnixMilli())))
		p.UnrecordedRequestMillis = max(p.UnrecordedRequestMillis, p.maxRequestMillis)
	}
}
