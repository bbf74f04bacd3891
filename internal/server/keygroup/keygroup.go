// Package keygroup hashes the prefixes of keys, so that a hash table can tell that no range contains a key, or that a range
// contains none of many keys. A server gets the keys of all commits of the cluster, and reads few of them. See journal/unread-commits.md.
//
// A group is the keys with one prefix. A key is in the group of its index, and in that of its index and first component.
// Nearly every range that a function reads lies within one group.
package keygroup

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/value"
)

// Level is the length of a group's prefix.
type Level int

// The levels, from the widest.
const (
	IndexLevel Level = iota
	ComponentLevel
	LevelCount
)

// Hashes has the hash of each group of a key. If the key ends before a level, that has the hash of a group without ranges.
type Hashes [LevelCount]uint64

// measurePrefixes returns 0 for the levels before which key ends.
func measurePrefixes(key []byte) (lengths [LevelCount]int) {
	if len(key) < 2 {
		return lengths
	}
	if _, byteCount := binary.Uvarint(key[1:]); byteCount > 0 {
		lengths[IndexLevel] = 1 + byteCount
		if length := value.MeasureKeyComponent(key[1+byteCount:]); length > 0 {
			lengths[ComponentLevel] = 1 + byteCount + length
		}
	}
	return lengths
}

// HashKey returns the hashes of the groups of key.
func HashKey(key []byte) Hashes {
	lengths := measurePrefixes(key)
	return Hashes{xxh3.Hash(key[:lengths[IndexLevel]]), xxh3.Hash(key[:lengths[ComponentLevel]])}
}

// FindGroup returns the narrowest group that covers the range span, if there is a group. HashKey(key)[level] is hash for each key of span.
func FindGroup(span kv.Span) (level Level, hash uint64, isFound bool) {
	lengths := measurePrefixes(span.Start)
	level = findLevel(span, lengths)
	if level == LevelCount {
		return 0, 0, false
	}
	return level, xxh3.Hash(span.Start[:lengths[level]]), true
}

// findLevel returns the level of the narrowest group that covers span, or LevelCount. lengths is measurePrefixes(span.Start).
func findLevel(span kv.Span, lengths [LevelCount]int) Level {
	for level := LevelCount - 1; level >= 0; level-- {
		if prefix := span.Start[:lengths[level]]; len(prefix) > 0 && (bytes.HasPrefix(span.End, prefix) || isPrefixEnd(span.End, prefix)) {
			return level
		}
	}
	return LevelCount
}

// isPrefixEnd reports whether end is kv.GetPrefixEnd(prefix), without allocating that.
func isPrefixEnd(end, prefix []byte) bool {
	last := len(prefix) - 1
	for last >= 0 && prefix[last] == 0xff {
		last--
	}
	return last >= 0 && len(end) == last+1 && end[last] == prefix[last]+1 && bytes.Equal(end[:last], prefix[:last])
}
