package changelog

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// versionOverheadBytes is the size of a Version.
const versionOverheadBytes = 56

// parallelRegionCount is the number of regions that one page of ReadSorted reads at once. Each may reply with about 1 MiB.
const parallelRegionCount = 16

// regionLister is a Store whose reads end with their regions.
type regionLister interface {
	ListRegionSpans() []kv.Span
}

// divideByRegions spares a new scan one round trip for each region. The spans only set the parallelism, so they may be outdated.
func (s *Scan) divideByRegions(regionSpans []kv.Span) {
	var divided []kv.ReadRange
	for _, readRange := range s.remaining {
		index := sort.Search(len(regionSpans), func(index int) bool { return bytes.Compare(regionSpans[index].Start, readRange.Span.Start) > 0 })
		for ; index < len(regionSpans) && readRange.Span.Contains(regionSpans[index].Start); index++ {
			first := readRange
			first.Span.End, readRange.Span.Start = regionSpans[index].Start, regionSpans[index].Start
			divided = append(divided, first)
		}
		divided = append(divided, readRange)
	}
	s.remaining, s.maxRangeCount = divided, max(s.maxRangeCount, parallelRegionCount)
}

// ReadSorted runs a new scan, and returns its versions in the order of their timestamps, and then of their keys. It lowers s.To
// as far as necessary to stay near maxBytes, but keeps at least one transaction. onPage follows each page, and its error ends the scan.
func (s *Scan) ReadSorted(maxBytes int, timeout time.Duration, onPage func() error) (versions []Version, _ error) {
	if lister, hasRegions := s.store.(regionLister); hasRegions {
		s.divideByRegions(lister.ListRegionSpans())
	}
	for byteCount := 0; !s.IsDone(); {
		page, err := s.ReadPage(timeout)
		if err == nil {
			err = onPage()
		}
		if err != nil {
			return nil, err
		}
		for _, version := range page {
			versions, byteCount = append(versions, version), byteCount+version.getByteCount()
		}
		if byteCount > maxBytes {
			versions, byteCount = keepOldest(versions, maxBytes/2)
			s.To, maxBytes = versions[len(versions)-1].Timestamp, max(maxBytes, 2*byteCount)
		}
	}
	slices.SortFunc(versions, compareVersions)
	return versions, nil
}

func (v *Version) getByteCount() int { return versionOverheadBytes + len(v.Key) + len(v.Value) }

func compareVersions(a, b Version) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), bytes.Compare(a.Key, b.Key))
}

// keepOldest returns copies of the versions up to the timestamp at which they reach minBytes. The originals share their memory
// with the versions that are dropped.
func keepOldest(versions []Version, minBytes int) (kept []Version, byteCount int) {
	slices.SortFunc(versions, compareVersions)
	for index, version := range versions {
		if index > 0 && byteCount >= minBytes && version.Timestamp != versions[index-1].Timestamp {
			break
		}
		version.Key, version.Value = bytes.Clone(version.Key), bytes.Clone(version.Value)
		kept, byteCount = append(kept, version), byteCount+version.getByteCount()
	}
	return kept, byteCount
}
