// Package redact removes the values of variables from logs and errors.
//
// The values belong to the process, not to a run: an action may pass a secret to a mutation, which then logs it.
// So they are in no read set, and no function may see redacted text: redact only what leaves the server.
package redact

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// Placeholder replaces each value.
	Placeholder = "[redacted]"
	// MinValueBytes exempts values such as "1" and "false", which are no secrets and occur in unrelated text.
	MinValueBytes = 6
	// maxValueCount bounds the values, of which the oldest are forgotten. It is several times the limit of variables.
	maxValueCount = 4096
)

// valueSet is immutable.
type valueSet struct {
	ordinals   map[string]uint64 // the order in which the values were added
	getMatcher func() *matcher
}

var (
	current     atomic.Pointer[valueSet] // nil without values
	mutex       sync.Mutex               // serializes the writers of current
	lastOrdinal uint64
)

func isKnown(value string) bool {
	known := current.Load()
	return known != nil && known.ordinals[value] != 0
}

// AddValue makes later calls remove value. It is cheap for a value that was added before.
func AddValue(value string) {
	if len(value) < MinValueBytes || isKnown(value) {
		return
	}
	mutex.Lock()
	defer mutex.Unlock()
	ordinals := map[string]uint64{}
	if known := current.Load(); known != nil {
		maps.Copy(ordinals, known.ordinals)
	}
	lastOrdinal++
	ordinals[value] = lastOrdinal
	maps.DeleteFunc(ordinals, func(_ string, ordinal uint64) bool { return ordinal+maxValueCount <= lastOrdinal })
	current.Store(&valueSet{ordinals, sync.OnceValue(func() *matcher { return newMatcher(maps.Keys(ordinals)) })})
}

// Text returns text without the values, also where they are escaped for a URL, for JSON or for a quoted Go string.
func Text(text string) string { return redactRange(text, 0, len(text)) }

// Abbreviate is Text for the first headBytes and the last tailBytes of text, with "..." in place of the rest. It also removes a
// value that is partly in the rest, and its cost does not grow with len(text).
func Abbreviate(text string, headBytes, tailBytes int) string {
	if len(text) <= headBytes+tailBytes {
		return Text(text)
	}
	return strings.ToValidUTF8(redactRange(text, 0, headBytes)+"..."+redactRange(text, len(text)-tailBytes, len(text)), "")
}

// redactRange returns text[start:end] without the values that overlap it.
func redactRange(text string, start, end int) string {
	known := current.Load()
	if known == nil || start == end {
		return text[start:end]
	}
	values := known.getMatcher()
	offset := max(start-values.maxMatchBytes, 0)
	text, start, end = text[offset:min(end+values.maxMatchBytes, len(text))], start-offset, end-offset
	spans := slices.DeleteFunc(values.findSpans(text, maxDecodingCount), func(match span) bool { return match.end <= start || match.start >= end })
	if len(spans) == 0 {
		return text[start:end]
	}
	slices.SortFunc(spans, func(a, b span) int { return a.start - b.start })
	var result strings.Builder
	for index, match := range spans {
		if index == 0 || match.start >= start {
			result.WriteString(text[start:max(start, match.start)] + Placeholder)
		}
		start = max(start, match.end)
	}
	return result.String() + text[min(start, end):end]
}

// JSON returns valid JSON text without the values. A number that contains a value becomes a string.
func JSON(text []byte) []byte {
	if current.Load() == nil {
		return text
	}
	var result []byte
	copiedBytes := 0
	decoder := jsontext.NewDecoder(bytes.NewReader(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for {
		start := int(decoder.InputOffset())
		token, err := decoder.ReadToken()
		if err != nil { // the end of text
			return append(result, text[copiedBytes:]...)
		}
		content := token.String()
		if redacted := Text(content); redacted != content {
			start += bytes.IndexAny(text[start:], `"-0123456789`) // after separators
			result, _ = jsontext.AppendQuote(append(result, text[copiedBytes:start]...), redacted)
			copiedBytes = int(decoder.InputOffset())
		}
	}
}
