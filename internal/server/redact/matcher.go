package redact

import (
	"encoding/hex"
	"iter"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDecodingCount is the depth of nested escapes at which a value is found, as in a URL in JSON in a quoted attribute.
const maxDecodingCount = 3

// maxEncodingRatio bounds the length of an encoded value, per byte of the value. Three nested encoders reach 12, with a value
// of quotes in JSON in JSON in a URL.
const maxEncodingRatio = 16

var urlWhitespaceRemover = strings.NewReplacer("\t", "", "\r", "", "\n", "")

// span is the range of a match in a text, in bytes.
type span struct{ start, end int }

// matcher finds values in a text and in its decoded forms. Each encoder escapes another set of characters, so a list of encoded
// values would never be complete. A "+" equals a space, as in a query string.
type matcher struct {
	isFirstByte      [256]bool
	patternsByPrefix map[string][]string // by their first MinValueBytes
	maxMatchBytes    int
}

func newMatcher(values iter.Seq[string]) *matcher {
	m := &matcher{patternsByPrefix: map[string][]string{}}
	for value := range values {
		m.maxMatchBytes = max(m.maxMatchBytes, maxEncodingRatio*len(value))
		m.addPattern(value)
		// A URL parser leaves a "%" of the value as it is, which the decoder then takes for an escape.
		m.addPattern(decodeEscapes(value, '%', nil))
		// It also removes tabs and line breaks, and an app may trim a value.
		m.addPattern(urlWhitespaceRemover.Replace(value))
		m.addPattern(strings.TrimSpace(value))
		// After a "%" or a backslash of the text, the decoder may take the start of a value for the rest of an escape.
		inJSON, _ := jsontext.AppendQuote(nil, value) // it replaces invalid UTF-8
		inGo, inQuery := strconv.Quote(value), url.QueryEscape(value)
		m.addPattern(string(inJSON[1 : len(inJSON)-1]))
		m.addPattern(inGo[1 : len(inGo)-1])
		m.addPattern(inQuery)
		m.addPattern(strings.ReplaceAll(inQuery, "+", "%20"))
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
		decoded := decodeEscapes(text, escape, nil)
		if len(decoded) == len(text) {
			continue
		}
		matches := m.findSpans(decoded, decodingCount-1)
		if len(matches) == 0 {
			continue
		}
		offsets := make([]int32, 0, len(decoded)+1)
		decodeEscapes(text, escape, &offsets)
		offsets = append(offsets, int32(len(text)))
		for _, match := range matches {
			spans = append(spans, span{int(offsets[match.start]), int(offsets[match.end])})
		}
	}
	return spans
}

// decodeEscapes replaces the sequences that start with escape: "%" for a URL, or a backslash for JSON and Go. If there is any,
// and offsets is not nil, it appends to offsets the offset in text of each byte of the result.
func decodeEscapes(text string, escape byte, offsets *[]int32) string {
	if strings.IndexByte(text, escape) < 0 {
		return text
	}
	result := make([]byte, 0, len(text))
	for offset := 0; offset < len(text); {
		readBytes := 1
		if text[offset] == escape {
			result, readBytes = appendDecodedEscape(result, text[offset:])
		} else {
			result = append(result, text[offset])
		}
		for offsets != nil && len(*offsets) < len(result) {
			*offsets = append(*offsets, int32(offset))
		}
		offset += readBytes
	}
	return string(result)
}

// appendDecodedEscape decodes the escape sequence at the start of text, or copies one byte if it is malformed.
func appendDecodedEscape(result []byte, text string) (_ []byte, readBytes int) {
	const unitBytes = len(`\ud83d`)
	if text[0] == '%' {
		code, isValid := parseHexEscape(text, "%", 1)
		if !isValid {
			return append(result, '%'), 1
		}
		return append(result, byte(code)), len("%00")
	}
	if strings.HasPrefix(text, `\/`) {
		return append(result, '/'), 2
	}
	character, isMultibyte, tail, err := strconv.UnquoteChar(text, '"')
	if err == nil && isMultibyte {
		return utf8.AppendRune(result, character), len(text) - len(tail)
	}
	if err == nil {
		return append(result, byte(character)), len(text) - len(tail)
	}
	high, isValid := parseHexEscape(text, `\u`, 2)
	if !isValid {
		return append(result, '\\'), 1
	}
	low, _ := parseHexEscape(text[unitBytes:], `\u`, 2)
	character = utf16.DecodeRune(high, low)
	if character == utf8.RuneError {
		return utf8.AppendRune(result, character), unitBytes
	}
	return utf8.AppendRune(result, character), 2 * unitBytes
}

// parseHexEscape parses prefix and then a number of byteCount bytes, at most 2. Unlike strconv, it allocates no error.
func parseHexEscape(text, prefix string, byteCount int) (code rune, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix || len(digits) < 2*byteCount {
		return 0, false
	}
	var number [2]byte
	_, err := hex.Decode(number[2-byteCount:], []byte(digits[:2*byteCount]))
	return rune(number[0])<<8 | rune(number[1]), err == nil
}
