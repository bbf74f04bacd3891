// Package kv defines the vocabulary shared by storage nodes and subscription servers: keys,
// spans, timestamps and the transactional store that joins the two tiers.
package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"
)

// Timestamp is a value issued by the oracle, close to microseconds since the Unix epoch.
type Timestamp = uint64

// SubtractDuration returns the timestamp that was current duration before timestamp, or 0 if there was none.
func SubtractDuration(timestamp Timestamp, duration time.Duration) Timestamp {
	return timestamp - min(timestamp, Timestamp(duration.Microseconds()))
}

// Stamp is a timestamp together with the catalog version in force at it. Only the oracle creates
// stamps, so holding one proves that its timestamp has been issued.
type Stamp struct {
	Timestamp      Timestamp
	CatalogVersion uint64 // opaque to storage; 0 until the first deploy
}

// RestoringFlag is set in the catalog version of a cluster that holds an unfinished restore. Nothing
// may be served from such a cluster.
const RestoringFlag = 1 << 62

// The first byte of a key selects its owner.
const (
	// RequestPrefix starts the routing keys of request records. No row is stored under it.
	RequestPrefix = 0x01
	// CatalogPrefix starts schemas, function bundles and other server metadata.
	CatalogPrefix = 0x02
	// TablePrefix starts rows and index entries.
	TablePrefix = 0x03
)

// Limits that storage nodes enforce on every transaction.
const (
	MaxKeyBytes         = 8 << 10
	MaxValueBytes       = 4 << 20
	MaxTransactionBytes = 32 << 20
)

// MaxKey is the exclusive upper bound of the key space.
var MaxKey = []byte{0xff}

// KeySpace holds every valid key.
var KeySpace = Span{Start: []byte{0}, End: MaxKey}

// Span is the key range [Start, End), or the single key Start if End is empty.
type Span struct {
	Start, End []byte
}

// IsPoint reports whether the span is a single key.
func (s Span) IsPoint() bool { return len(s.End) == 0 }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	if s.IsPoint() {
		return bytes.Equal(s.Start, key)
	}
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Covers reports whether every key of other is in the span, which must be a range.
func (s Span) Covers(other Span) bool {
	return s.Contains(other.Start) && (other.IsPoint() || bytes.Compare(other.End, s.End) <= 0)
}

// Overlaps reports whether the two spans share a key. Neither may be an empty range.
func (s Span) Overlaps(other Span) bool {
	return s.Contains(other.Start) || other.Contains(s.Start)
}

// IsEmpty reports whether the span is a range without keys.
func (s Span) IsEmpty() bool { return !s.IsPoint() && bytes.Compare(s.Start, s.End) >= 0 }

// GetEnd returns the exclusive upper bound of a point or a range.
func (s Span) GetEnd() []byte {
	if s.IsPoint() {
		return GetSuccessor(s.Start)
	}
	return s.End
}

// Intersect returns the part of the span inside bounds, a range. A point is returned as it is.
func (s Span) Intersect(bounds Span) Span {
	if s.IsPoint() {
		return s
	}
	if bytes.Compare(s.Start, bounds.Start) < 0 {
		s.Start = bounds.Start
	}
	if bytes.Compare(s.End, bounds.End) > 0 {
		s.End = bounds.End
	}
	return s
}

func (s Span) String() string {
	if s.IsPoint() {
		return fmt.Sprintf("%q", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}

// GetSuccessor returns the smallest key greater than key.
func GetSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// GetKeyHead returns the first 8 bytes of key, padded with zeros. Keys with different heads are in the
// order of their heads.
func GetKeyHead(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// GetPrefixEnd returns the smallest key greater than every key that starts with prefix.
func GetPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(prefix[:index:index], prefix[index]+1)
		}
	}
	return MaxKey
}

// Pair is a key and its value. Stored values are never empty: in a write or an event, an empty
// Value is a delete.
type Pair struct {
	Key, Value []byte
}
