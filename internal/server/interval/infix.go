package interval

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	leafHeadBytes  = 4
	innerHeadBytes = 8
	maxInfixBytes  = 7
)

// infix is a run of bytes that the keys of a node share after the first bytes in which they differ,
// such as the end of one component of a key and the type tag of the next. Heads omit it, and so reach
// the bytes that order the keys with an equal first component.
//
// The bytes are in the upper 56 bits, left-aligned. The next 4 bits are their offset from the end of
// the node's prefix, and the last 4 their length. The zero value omits nothing.
type infix uint64

func (i infix) getOffset() int { return int(i >> 4 & 7) }

func (i infix) getLength() int { return int(i & 7) }

// loadBytes returns the bytes of the infix and those that key has in their position.
func (i infix) loadBytes(key []byte, prefixLength int) (expected, actual uint64) {
	mask := ^(uint64(math.MaxUint64) >> (8 * i.getLength()))
	return uint64(i) & mask, loadPadded(key, prefixLength+i.getOffset()) & mask
}

func (i infix) isIn(key []byte, prefixLength int) bool {
	expected, actual := i.loadBytes(key, prefixLength)
	return expected == actual
}

// getHead returns the head of a key that has the node's prefix. If key has other bytes than the
// infix, the rest of the head is the least or the greatest possible.
func (i infix) getHead(key []byte, prefixLength int) uint64 {
	head := loadPadded(key, prefixLength)
	if i == 0 {
		return head
	}
	rest := loadPadded(key, prefixLength+i.getOffset()+i.getLength())
	if expected, actual := i.loadBytes(key, prefixLength); actual != expected {
		rest = math.MaxUint64 * uint64(toInteger(actual > expected))
	}
	shift := 8 * i.getOffset()
	return head&^(math.MaxUint64>>shift) | rest>>shift
}

// loadPadded returns the 8 bytes of key from offset on, padded with zeros, as a big-endian integer.
func loadPadded(key []byte, offset int) uint64 {
	if len(key) < 8 {
		var padded [8]byte
		copy(padded[:], key)
		key = padded[:]
	}
	start := min(offset, len(key)-8)
	return binary.BigEndian.Uint64(key[start:]) << (8 * uint(offset-start))
}

// infixFinder finds the longest infix of a set of keys that share prefixLength bytes.
type infixFinder struct {
	prefixLength int
	keyCount     int
	// The 16 bytes after the prefix in the first key, and the bits in which another key differs there.
	first, differences [2]uint64
}

func (f *infixFinder) addKey(key []byte) {
	words := [2]uint64{loadPadded(key, f.prefixLength), loadPadded(key, f.prefixLength+8)}
	if f.keyCount++; f.keyCount == 1 {
		f.first = words
	}
	f.differences[0] |= words[0] ^ f.first[0]
	f.differences[1] |= words[1] ^ f.first[1]
}

// findInfix considers the infixes that start within a head of headBytes.
func (f *infixFinder) findInfix(headBytes int) (longest infix) {
	for offset := 1; offset < headBytes; offset++ {
		load := func(words [2]uint64) uint64 { return words[0]<<(8*offset) | words[1]>>(64-8*offset) }
		if length := min(bits.LeadingZeros64(load(f.differences))/8, maxInfixBytes); length > longest.getLength() {
			longest = infix(load(f.first)&^0xff) | infix(offset<<4|length)
		}
	}
	return longest
}
