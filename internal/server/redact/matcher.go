package redact

import (
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxDecodingCount is the depth of nested escapes at which a value is found, as in a URL in JSON in a quoted attribute.
const maxDecodingCount = 3

// span is the range of a match in a text, in bytes.
type span struct{ start, end int }

// matcher finds values in a text and in its decoded forms. Each encoder escapes another set of characters, so a list of encoded
// values would never be complete. A "+" equals a space, as in a query string.
type matcher struct {
	isFirstByte      [256]bool
	patternsByPrefix map[string][]string // by their first MinValueBytes
}

func newMatcher(values iter.Seq[string]) *matcher {
	m := &matcher{patternsByPrefix: map[string][]string{}}
	for value := range values {
		// A URL parser leaves a "%" of the value as it is, which the decoder then takes for an escape.
		decoded, _ := decodeEscapes(value, '%')
		m.addPattern(value)
		m.addPattern(decoded)
	}
	return m
}

func (m *matcher) addPattern(pattern string) {
	if len(pattern) < MinValueBytes {
		return
	}
	pattern = strings.ReplaceAll(pattern, "+", " ")
	prefix := pattern[:MinValueBytes]
	if !slices.Contains(m.patternsByPrefix[prefix], pattern) {
		m.isFirstByte[prefix[0]], m.patternsByPrefix[prefix] = true, append(m.patternsByPrefix[prefix], pattern)
	}
}

// findSpans returns the matches in text after up to decodingCount decodings. They are unordered, and may overlap.
func (m *matcher) findSpans(text string, decodingCount int) (spans []span) {
	text = strings.ReplaceAll(text, "+", " ")
	for start := 0; start+MinValueBytes <= len(text); start++ {
		if !m.isFirstByte[text[start]] {
			continue
		}
		for _, pattern := range m.patternsByPrefix[text[start:start+MinValueBytes]] {
			if strings.HasPrefix(text[start:], pattern) {
				spans = append(spans, span{start, start + len(pattern)})
			}
		}
	}
	if decodingCount == 0 {
		return spans
	}
	for _, escape := range []byte{'%', '\\'} {
		decoded, offsets := decodeEscapes(text, escape)
		if len(decoded) == len(text) {
			continue
		}
		for _, match := range m.findSpans(decoded, decodingCount-1) {
			spans = append(spans, span{int(offsets[match.start]), int(offsets[match.end])})
		}
	}
	return spans
}

// decodeEscapes replaces the sequences that start with escape: "%" for a URL, or a backslash for JSON and Go. If there is any,
// offsets has the offset in text of each byte of decoded, and then len(text).
func decodeEscapes(text string, escape byte) (decoded string, offsets []int32) {
	if strings.IndexByte(text, escape) < 0 {
		return text, nil
	}
	result, offsets := make([]byte, 0, len(text)), make([]int32, 0, len(text)+1)
	for offset := 0; offset < len(text); {
		var readBytes int
		result, readBytes = appendDecodedCharacter(result, text[offset:], escape)
		for len(offsets) < len(result) {
			offsets = append(offsets, int32(offset))
		}
		offset += readBytes
	}
	return string(result), append(offsets, int32(len(text)))
}

// appendDecodedCharacter decodes the escape sequence at the start of text, or else copies one byte.
func appendDecodedCharacter(result []byte, text string, escape byte) (_ []byte, readBytes int) {
	const surrogatePairBytes = len(`\ud83d\ude00`)
	switch {
	case text[0] != escape:
	case escape == '%' && len(text) >= 3:
		if code, err := strconv.ParseUint(text[1:3], 16, 8); err == nil {
			return append(result, byte(code)), 3
		}
	case strings.HasPrefix(text, `\/`):
		return append(result, '/'), 2
	case escape == '\\':
		character, isMultibyte, tail, err := strconv.UnquoteChar(text, '"')
		if err == nil && isMultibyte {
			return utf8.AppendRune(result, character), len(text) - len(tail)
		}
		if err == nil {
			return append(result, byte(character)), len(text) - len(tail)
		}
		var pair string
		if len(text) >= surrogatePairBytes && text[1] == 'u' && json.Unmarshal([]byte(`"`+text[:surrogatePairBytes]+`"`), &pair) == nil {
			return append(result, pair...), surrogatePairBytes
		}
	}
	return append(result, text[0]), 1
}
