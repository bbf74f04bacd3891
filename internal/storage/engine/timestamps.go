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

// pointMapper maps a key, and a deletion of that key, to an interval.
type pointMapper func(key []byte) sstable.BlockInterval

func (m pointMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	return m(key.UserKey), nil
}

func (pointMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newIntervalFilters(propertyName string, interval sstable.BlockInterval) []pebble.BlockPropertyFilter {
	return []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(propertyName, interval.Lower, interval.Upper, nil)}
}

// getTimestamps returns the interval of the timestamp of a version, which is empty for any other key.
func getTimestamps(key []byte) sstable.BlockInterval {
	const timestampBytes = 8
	if length := len(key); length > timestampBytes && key[0] == 'd' {
		timestamp := ^binary.BigEndian.Uint64(key[length-timestampBytes:])
		return sstable.BlockInterval{Lower: timestamp, Upper: timestamp + 1}
	}
	return sstable.BlockInterval{}
}

func newTimestampCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timestampPropertyName, pointMapper(getTimestamps), nil)
}

// RestrictTimestamps implements TimestampFilter.
func (r pebbleReader) RestrictTimestamps(from, to kv.Timestamp) Reader {
	r.filters = newIntervalFilters(timestampPropertyName, sstable.BlockInterval{Lower: from + 1, Upper: to + 1})
	return r
}
