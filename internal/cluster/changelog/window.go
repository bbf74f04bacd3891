package changelog

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// versionOverheadBytes is the size of a Version.
const versionOverheadBytes = 56

// ReadSorted finishes the scan, and returns its versions in the order of their timestamps, and then of their keys. It lowers s.To
// as far as necessary to stay near maxBytes, but keeps at least one transaction. onPage follows each page, and its error ends the scan.
func (s *Scan) ReadSorted(maxBytes int, timeout time.Duration, onPage func() error) (versions []Version, _ error) {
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
