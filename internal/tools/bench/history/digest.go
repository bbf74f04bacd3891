package history

import (
	"encoding/json"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"
)

// Digest is a hash of a JSON value that does not depend on its spelling: white space, the order of
// an object's members, escapes and the notation of numbers.
type Digest uint64

// The digests that no JSON value has.
const (
	NotSampled Digest = iota
	Malformed         // not JSON, or an error where a value was expected
	reservedDigestCount
)

const maxDepth = 64

// ComputeDigest returns the digest of text. It runs on every sampled push, so it makes one pass and
// allocates only for a string with escapes.
func ComputeDigest(text []byte) Digest {
	scanner := scanner{text: text}
	hash := scanner.hashValue(0)
	if scanner.skipSpace(); scanner.hasFailed || scanner.offset != len(text) {
		return Malformed
	}
	return max(Digest(hash), reservedDigestCount)
}

type scanner struct {
	text      []byte
	offset    int
	hasFailed bool
}

// combineHashes is an order-dependent mix with the finalizer of SplitMix64.
func combineHashes(first, second uint64) uint64 {
	hash := first*0x9e3779b97f4a7c15 + second
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

func (s *scanner) skipSpace() {
	for s.offset < len(s.text) && isSpace(s.text[s.offset]) {
		s.offset++
	}
}

func isSpace(character byte) bool {
	return character == ' ' || character == '\n' || character == '\r' || character == '\t'
}

// accept consumes the next token if it is the given character.
func (s *scanner) accept(character byte) bool {
	s.skipSpace()
	if s.offset < len(s.text) && s.text[s.offset] == character {
		s.offset++
		return true
	}
	return false
}

func (s *scanner) expect(character byte) { s.hasFailed = s.hasFailed || !s.accept(character) }

// hasElement consumes the separator before an element, or the closing character.
func (s *scanner) hasElement(closing byte, isFirst bool) bool {
	if s.hasFailed || s.accept(closing) {
		return false
	}
	if !isFirst {
		s.expect(',')
	}
	return true
}

func (s *scanner) hashValue(depth int) (hash uint64) {
	switch {
	case depth > maxDepth:
		s.hasFailed = true
		return 0
	case s.accept('"'):
		return s.hashString()
	case s.accept('{'):
		for isFirst := true; s.hasElement('}', isFirst); isFirst = false {
			s.expect('"')
			name := s.hashString()
			s.expect(':')
			hash += combineHashes(name, s.hashValue(depth+1))
		}
		return combineHashes('{', hash)
	case s.accept('['):
		for isFirst := true; s.hasElement(']', isFirst); isFirst = false {
			hash = combineHashes(hash+1, s.hashValue(depth+1))
		}
		return combineHashes('[', hash)
	default:
		return s.hashLiteral()
	}
}

// hashString starts after the opening quote.
func (s *scanner) hashString() uint64 {
	start, hasEscape := s.offset, false
	for ; s.offset < len(s.text) && s.text[s.offset] != '"'; s.offset++ {
		if s.text[s.offset] == '\\' {
			hasEscape = true
			s.offset++
		}
	}
	if s.hasFailed || s.offset >= len(s.text) {
		s.hasFailed = true
		return 0
	}
	s.offset++
	if !hasEscape {
		return xxh3.Hash(s.text[start : s.offset-1])
	}
	var decoded string
	s.hasFailed = json.Unmarshal(s.text[start-1:s.offset], &decoded) != nil
	return xxh3.HashString(decoded)
}

func (s *scanner) hashLiteral() uint64 {
	start := s.offset
	for ; s.offset < len(s.text); s.offset++ {
		if character := s.text[s.offset]; character == ',' || character == ']' || character == '}' || isSpace(character) {
			break
		}
	}
	switch literal := s.text[min(start, len(s.text)):min(s.offset, len(s.text))]; string(literal) {
	case "null", "true", "false":
		return combineHashes('l', uint64(literal[0]))
	default:
		number, err := strconv.ParseFloat(string(literal), 64)
		s.hasFailed = s.hasFailed || err != nil
		return combineHashes('n', math.Float64bits(number))
	}
}
