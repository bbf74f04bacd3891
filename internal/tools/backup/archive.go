package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
)

// An archive is the location of a continuous backup. Its files are:
//
//	archive.json            the id of the cluster
//	full-TIMESTAMP-*        the files of an ordinary backup
//	log-FROM-TO.segment     every write in (FROM, TO], over the whole key space
//	log-FROM-TO-*.chunk     the earlier parts of a large segment, and request records
//	log-0-TO.skip           timestamps did not follow the clocks at some time before TO
//
// A time can be restored if a full backup precedes it, and segments cover the time in between. Each file states a fact about the cluster,
// so writers need no lock: two of them only produce segments that overlap. A restore does not need the marker.
const archiveMarkerName = "archive.json"

var archiveNamePattern = regexp.MustCompile(`^(?:full|log-(\d{16}))-(\d{16})([-.].*)$`)

const segmentSuffix, skipSuffix = ".segment", ".skip"

// segmentRange names a segment.
type segmentRange struct {
	from, to kv.Timestamp
}

func (r segmentRange) getPrefix() string { return fmt.Sprintf("log-%016d-%016d", r.from, r.to) }
func (r segmentRange) getName() string   { return r.getPrefix() + segmentSuffix }

func getFullPrefix(timestamp kv.Timestamp) string { return fmt.Sprintf("full-%016d-", timestamp) }

// getFullLocation returns the location of the full backup at timestamp.
func getFullLocation(location Location, timestamp kv.Timestamp) Location {
	return prefixedLocation{location, getFullPrefix(timestamp)}
}

// archive is one listing of the files of an archive.
type archive struct {
	fullTimestamps []kv.Timestamp // ascending; only of finished backups
	segments       []segmentRange // ascending by from
	skippedTo      kv.Timestamp   // the highest of the files with skipSuffix
	// lastTimestamps has, for every file but the marker, the timestamp of its full backup or the end of its segment.
	lastTimestamps map[string]kv.Timestamp
	hasMarker      bool
}

func listArchive(ctx context.Context, location Location) (*archive, error) {
	names, err := location.listFiles(ctx)
	if err != nil {
		return nil, fmt.Errorf("list %v: %w", location, err)
	}
	a := &archive{lastTimestamps: map[string]kv.Timestamp{}}
	for _, name := range names {
		a.hasMarker = a.hasMarker || name == archiveMarkerName
		match := archiveNamePattern.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		from, _ := strconv.ParseUint(match[1], 10, 64) // 0 for a full backup
		to, _ := strconv.ParseUint(match[2], 10, 64)
		a.lastTimestamps[name] = to
		switch isFull := strings.HasPrefix(name, "full"); {
		case isFull && match[3] == "-"+manifestName:
			a.fullTimestamps = append(a.fullTimestamps, to)
		case !isFull && match[3] == segmentSuffix:
			a.segments = append(a.segments, segmentRange{from, to})
		case !isFull && match[3] == skipSuffix:
			a.skippedTo = max(a.skippedTo, to)
		}
	}
	slices.Sort(a.fullTimestamps)
	slices.SortFunc(a.segments, func(x, y segmentRange) int { return cmp.Or(cmp.Compare(x.from, y.from), cmp.Compare(x.to, y.to)) })
	return a, nil
}

// listGrowingArchive is listArchive for a reader beside a running backup. A listing is no snapshot: of two segments that are created
// during it, it can have only the later. So a gap counts only if a second listing, which begins after that segment exists, has it too.
func listGrowingArchive(ctx context.Context, location Location) (*archive, error) {
	files, err := listArchive(ctx, location)
	if err != nil || len(files.segments) == 0 {
		return files, err
	}
	last := files.findLastSegment().to
	if _, end, _ := files.findChain(min(files.segments[0].from, cmp.Or(files.findFull(last), last)), last); end == last {
		return files, nil
	}
	later, err := listArchive(ctx, location)
	if err != nil {
		return nil, err
	}
	files.segments = slices.DeleteFunc(later.segments, func(segment segmentRange) bool { return segment.to > last })
	return files, nil
}

func (a *archive) isEmpty() bool { return !a.hasMarker && len(a.lastTimestamps) == 0 }

// getNewestTime returns the end of the last segment or full backup, or 0.
func (a *archive) getNewestTime() kv.Timestamp {
	return max(a.findLastSegment().to, a.findFull(math.MaxInt64))
}

// findFull returns the timestamp of the newest full backup at or below timestamp, or 0.
func (a *archive) findFull(timestamp kv.Timestamp) kv.Timestamp {
	count, _ := slices.BinarySearch(a.fullTimestamps, timestamp+1)
	if count == 0 {
		return 0
	}
	return a.fullTimestamps[count-1]
}

// findLastSegment returns the segment that ends last, or the zero value.
func (a *archive) findLastSegment() segmentRange {
	if len(a.segments) == 0 {
		return segmentRange{}
	}
	return slices.MaxFunc(a.segments, func(x, y segmentRange) int { return cmp.Compare(x.to, y.to) })
}

// findChain returns segments that cover (from, end] with ascending ends. end is at least to, unless the log has a gap there. Then next
// is the first segment after the gap, if any.
func (a *archive) findChain(from, to kv.Timestamp) (chain []segmentRange, end kv.Timestamp, next segmentRange) {
	end = from
	for _, segment := range a.segments {
		switch {
		case end >= to:
			return chain, end, segmentRange{}
		case segment.from > end:
			return chain, end, segment
		case segment.to > end:
			chain, end = append(chain, segment), segment.to
		}
	}
	return chain, end, segmentRange{}
}

// listExpiredFiles returns the files that no restore to a time from oldestTime on needs.
func (a *archive) listExpiredFiles(oldestTime kv.Timestamp) []string {
	firstFull := a.findFull(oldestTime)
	return a.listForRemoval(func(name string) bool { return a.lastTimestamps[name] < firstFull })
}

// listForRemoval returns the files that isSelected accepts. Manifests come first, so that an interrupted removal leaves no backup
// with missing files.
func (a *archive) listForRemoval(isSelected func(name string) bool) (names []string) {
	for name := range a.lastTimestamps {
		if isSelected(name) {
			names = append(names, name)
		}
	}
	getRank := func(name string) int { return -strings.Count(name, manifestName) }
	slices.SortFunc(names, func(x, y string) int { return cmp.Or(getRank(x)-getRank(y), cmp.Compare(x, y)) })
	return names
}
