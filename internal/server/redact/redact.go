// Package redact removes the values of variables from logs and errors.
//
// The values belong to the process, not to a run: an action may pass a secret to a mutation, which then logs it.
package redact

import (
	"bytes"
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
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
	ordinals    map[string]uint64 // the order in which the values were added
	getReplacer func() *strings.Replacer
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
	current.Store(&valueSet{ordinals, sync.OnceValue(func() *strings.Replacer { return newReplacer(ordinals) })})
}

// newReplacer also matches each value as it appears in JSON, in a quoted Go string and in a URL.
func newReplacer(values map[string]uint64) *strings.Replacer {
	var forms []string
	for value := range values {
		inJSON, _ := jsontext.AppendQuote(nil, value) // it replaces invalid UTF-8
		inGo := strconv.Quote(value)
		inQuery := url.QueryEscape(value)
		forms = append(forms, value, string(inJSON[1:len(inJSON)-1]), inGo[1:len(inGo)-1], inQuery, strings.ReplaceAll(inQuery, "+", "%20"))
	}
	// The replacer prefers earlier pairs, and one value may start with another.
	slices.SortFunc(forms, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(a, b)) })
	var pairs []string
	for _, form := range slices.Compact(forms) {
		pairs = append(pairs, form, Placeholder)
	}
	return strings.NewReplacer(pairs...)
}

// Text returns text without the values.
func Text(text string) string {
	if known := current.Load(); known != nil {
		return known.getReplacer().Replace(text)
	}
	return text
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
