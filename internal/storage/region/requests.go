package region

import (
	"encoding/binary"
	"slices"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
)

// findMaxRequestMillis returns the latest time of the region's request records, with one seek per anchor.
// Stores of format version 1 exist with and without AppliedState.MaxRequestMillis, so the stored value
// alone does not bound the records, and FindRequest would skip some.
func (s *State) findMaxRequestMillis() (maxMillis uint64) {
	span := keys.GetRequestSpan(s.Region.GetSpan())
	iterator, err := s.disk.Flush().NewIterator(span.Start, span.End)
	disk.Check(err)
	for prefix := span.End; iterator.SeekLT(prefix); {
		prefix = slices.Clone(keys.GetRequestPrefix(iterator.Key()))
		maxMillis = max(maxMillis, binary.BigEndian.Uint64(iterator.Key()[len(prefix):]))
	}
	disk.Check(iterator.Close())
	return maxMillis
}
