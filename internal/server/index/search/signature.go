package search

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// signature is a Bloom filter of the terms of a row, and of their first one and two bytes. With it, the entries of one term exclude
// most rows that lack another term. A longer start needs no bits of its own, since it has few entries.
type signature [2]uint64

const maxStartBytes = 2

func (s *signature) addHash(hash uint64) {
	s[0] |= 1 << (hash % 64)
	s[1] |= 1 << (hash / 64 % 64)
}

// addStart adds what every term that starts with start has.
func (s *signature) addStart(start string) {
	for length := 1; length <= min(len(start), maxStartBytes); length++ {
		s.addHash(xxhash.Sum64String(start[:length]))
	}
}

func (s *signature) addTerm(term string) {
	s.addStart(term)
	s.addHash(xxhash.Sum64String(term) >> 32)
}

// encode returns nothing for a long text, whose filter would exclude little. Its entries then stay when other terms change.
func (s *signature) encode() []byte {
	if bits.OnesCount64(s[0])+bits.OnesCount64(s[1]) > 80 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s[0]), s[1])
}

// mayBeIn reports false only if the row whose signature is encoded lacks something that was added to s.
func (s *signature) mayBeIn(encoded []byte) bool {
	return len(encoded) != 16 || s[0]&^binary.LittleEndian.Uint64(encoded) == 0 && s[1]&^binary.LittleEndian.Uint64(encoded[8:]) == 0
}
