package engine

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// RequestTimeFilter is a Reader that knows the range of the times of the request records in each block of its tables.
type RequestTimeFilter interface {
	// RestrictRequestTimes returns a Reader whose iterators are exact for the records with a time of at least minMillis. They may
	// omit any other key, or return one that has been deleted.
	RestrictRequestTimes(minMillis uint64) Reader
}

// requestTimePropertyName is stored in tables, with the range of getRequestTimes in each block. Tables without the property are searched.
const requestTimePropertyName = "readset.request_times"

// getRequestTimes returns the interval of the time in the key of a request record, which is empty for any other key. Stored properties
// depend on this function, so a change needs a new requestTimePropertyName.
func getRequestTimes(key []byte) sstable.BlockInterval {
	const suffixBytes = 8 + 16 // the time and the hash
	if len(key) <= suffixBytes || key[0] != 'q' {
		return sstable.BlockInterval{}
	}
	timeMillis := min(binary.BigEndian.Uint64(key[len(key)-suffixBytes:]), math.MaxUint64-1)
	return sstable.BlockInterval{Lower: timeMillis, Upper: timeMillis + 1}
}

func newRequestTimeCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(requestTimePropertyName, pointMapper(getRequestTimes), nil)
}

// getRequest is Get for a key whose getRequestTimes is times. Every commit looks up a request that is newer than nearly all stored
// records. This skips their tables without reading a block, where Pebble's Get reads the filter of each, and rows of the last level.
func (r pebbleReader) getRequest(key []byte, times sstable.BlockInterval) ([]byte, error) {
	r.filters = newIntervalFilters(requestTimePropertyName, times)
	iterator, err := r.NewIterator(nil, nil)
	if err != nil {
		return nil, err
	}
	var value []byte
	if iterator.SeekPrefixGE(key) { // the prefix is the whole key
		value = copyValue(iterator.Value())
	}
	return value, iterator.Close()
}

// RestrictRequestTimes implements RequestTimeFilter.
func (r pebbleReader) RestrictRequestTimes(minMillis uint64) Reader {
	r.filters = newIntervalFilters(requestTimePropertyName, sstable.BlockInterval{Lower: minMillis, Upper: math.MaxUint64})
	return r
}
