package engine

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/readset/readset/internal/cluster/kv"
)

// TimestampFilter is a Reader that knows the range of timestamps in each block of its tables.
type TimestampFilter interface {
	// RestrictTimestamps returns a Reader whose iterators are exact for the versions of package mvcc in (from, to]. They may
	// omit any other key, or return one that has been deleted.
	RestrictTimestamps(from, to kv.Timestamp) Reader
}

// timestampPropertyName is stored in tables. Tables without the property are read in full.
const timestampPropertyName = "readset.timestamps"

// timestampMapper maps a version, and a deletion of that version, to its timestamp.
type timestampMapper struct{}

func (timestampMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	const timestampBytes = 8
	if length := len(key.UserKey); length > timestampBytes && key.UserKey[0] == 'd' {
		timestamp := ^binary.BigEndian.Uint64(key.UserKey[length-timestampBytes:])
		return sstable.BlockInterval{Lower: timestamp, Upper: timestamp + 1}, nil
	}
	return sstable.BlockInterval{}, nil
}

func (timestampMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newTimestampCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timestampPropertyName, timestampMapper{}, nil)
}

// RestrictTimestamps implements TimestampFilter.
func (r pebbleReader) RestrictTimestamps(from, to kv.Timestamp) Reader {
	r.filters = []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(timestampPropertyName, from+1, to+1, nil)}
	return r
}
