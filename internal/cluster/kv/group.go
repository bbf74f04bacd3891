package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// The requests of a transaction have consecutive timestamps, and storage keeps the writes of each at its own. A read of the past
// therefore has exactly the requests that were acknowledged up to its timestamp.

// GroupVersion is what one request of a transaction writes to a key.
type GroupVersion struct {
	Offset uint64 // how far the request's timestamp is below the transaction's
	Value  []byte
}

// PackGroupVersions returns a value of Transaction.GroupVersions. versions are those of one key, oldest first. Each becomes its offset as a
// uvarint, and then its value as a byte string. The last value is omitted, since Transaction.Writes has it.
func PackGroupVersions(versions []GroupVersion) (packed []byte) {
	for index, version := range versions {
		if packed = binary.AppendUvarint(packed, version.Offset); index < len(versions)-1 {
			packed = appendString(packed, version.Value)
		}
	}
	return packed
}

// visitGroupVersions reports whether it has visited all of packed.
func visitGroupVersions(packed, lastValue []byte, visit func(GroupVersion) bool) bool {
	for {
		offset, length := binary.Uvarint(packed)
		if length <= 0 {
			return false
		} else if length == len(packed) {
			return visit(GroupVersion{offset, lastValue})
		}
		value, rest, isValid := cutString(packed[length:])
		if packed = rest; !isValid || !visit(GroupVersion{offset, value}) {
			return false
		}
	}
}

// AreGroupVersionsValid reports whether packed is well formed, and its offsets descend from below requestCount.
func AreGroupVersionsValid(packed []byte, requestCount uint64) bool {
	return visitGroupVersions(packed, nil, func(version GroupVersion) bool {
		isValid := version.Offset < requestCount && len(version.Value) <= MaxValueBytes
		requestCount = version.Offset
		return isValid
	})
}

// GetMaxGroupOffset returns the highest GroupVersion.Offset in groupVersions, or 0.
func GetMaxGroupOffset(groupVersions PackedPairs) (maxOffset uint64) {
	for pair := range groupVersions.All() {
		offset, _ := binary.Uvarint(pair.Value)
		maxOffset = max(maxOffset, offset)
	}
	return maxOffset
}

// ListVersions iterates over the versions that a commit at timestamp stores, in key order and then oldest first. groupVersions may also
// have keys that writes lacks.
func ListVersions(writes, groupVersions PackedPairs, timestamp Timestamp) iter.Seq2[Pair, Timestamp] {
	return func(yield func(Pair, Timestamp) bool) {
		remaining := []byte(groupVersions)
		var groupKey, packed []byte
		for write := range writes.All() {
			for len(remaining) > 0 && bytes.Compare(groupKey, write.Key) < 0 {
				groupKey, remaining, _ = cutString(remaining)
				packed, remaining, _ = cutString(remaining)
			}
			if !bytes.Equal(groupKey, write.Key) {
				if !yield(write, timestamp) {
					return
				}
			} else if !visitGroupVersions(packed, write.Value, func(version GroupVersion) bool {
				return yield(Pair{write.Key, version.Value}, timestamp-version.Offset)
			}) {
				return
			}
		}
	}
}
