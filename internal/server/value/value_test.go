package value

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	// The small alphabet makes shared prefixes and escaped bytes common.
	textGenerator = rapid.OneOf(
		rapid.StringOfN(rapid.RuneFrom([]rune{0, 1, 2, 'a', '"', '\\', 0x7f, 'é', 0x10ffff}), 0, 4, -1),
		rapid.StringMatching(`[ -~]{0,20}`), rapid.StringMatching(`[a-z]{220,226}`), rapid.String())
	numberGenerator = rapid.OneOf(
		rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64),
		rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 1, -1, MaxSafeInteger, MaxSafeInteger + 1, -MaxSafeInteger, 1e21}))
	scalarGenerator = rapid.OneOf(
		rapid.SampledFrom([]Value{{}, {Kind: Null}, NewBoolean(false), NewBoolean(true)}),
		rapid.Map(numberGenerator, NewNumber), rapid.Map(textGenerator, NewString))
)

func compareValues(a, b Value) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number), strings.Compare(a.Text, b.Text))
}

func encodeKey(components []Value) (key []byte) {
	for _, component := range components {
		key = component.AppendKey(key)
	}
	return key
}

func TestKeysSortLikeTheirValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := rapid.SliceOfN(scalarGenerator, 0, 2).Draw(t, "shared")
		tuples := rapid.SliceOfN(rapid.SliceOfN(scalarGenerator, 0, 3), 2, 20).Draw(t, "tuples")
		for _, a := range tuples {
			for _, b := range tuples {
				a, b := slices.Concat(shared, a), slices.Concat(shared, b)
				require.Equal(t, slices.CompareFunc(a, b, compareValues), bytes.Compare(encodeKey(a), encodeKey(b)))
				isPrefix := len(a) <= len(b) && slices.CompareFunc(a, b[:len(a)], compareValues) == 0
				require.Equal(t, isPrefix, bytes.HasPrefix(encodeKey(b), encodeKey(a)))
			}
		}
	})
}

func TestRowRoundTrip(t *testing.T) {
	labels := []string{`"a":`, `"b":`, `"c":`, `"d":`, `"e":`}
	fieldGenerator := rapid.OneOf(scalarGenerator, rapid.Just(Value{Kind: Composite, Text: `[1,{"x":null}]`}))
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOfN(fieldGenerator, len(labels), len(labels)).Draw(t, "fields")
		row := AppendRow(nil, fields)
		decoded := slices.Repeat([]Value{NewString("stale")}, len(fields))
		require.NoError(t, row.Decode(decoded))
		require.True(t, slices.Equal(fields, decoded))

		expected := map[string]any{}
		for id, field := range fields {
			single, err := row.Get(id)
			require.NoError(t, err)
			require.Zero(t, compareValues(field, single))
			if field.Kind != Absent {
				expected[labels[id][1:2]] = []any{
					Null: nil, Boolean: field.Number == 1, Number: field.Number, String: field.Text, Composite: json.RawMessage(field.Text),
				}[field.Kind]
			}
		}
		expectedJSON, err := json.Marshal(expected)
		require.NoError(t, err)
		actualJSON, err := row.AppendJSON(nil, labels)
		require.NoError(t, err)
		require.JSONEq(t, string(expectedJSON), string(actualJSON))
	})
}

func TestRowOfNewerFormatIsRefused(t *testing.T) {
	_, err := Row{2, tagNull}.Get(0)
	require.ErrorContains(t, err, "format version 02")
}

func TestParseTreeNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{"a":1,"a":2}`:            "duplicate",
		`{"a":"\ud800"}`:           `in "/a"`,
		`{"a":[1e999]}`:            `"/a/0" is outside the range`,
		`{"a":[9007199254740993]}`: `"/a/0" has more digits`,
		`{"a":`:                    "invalid JSON at byte 5",
		strings.Repeat("[", 65) + strings.Repeat("]", 65): "limit of 64",
	} {
		_, err := ParseTree([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzAppendString(f *testing.F) {
	for position := range 18 {
		for _, special := range []string{`"`, `\`, "\x1f", "\x7f", "\xff", "é"} {
			f.Add(strings.Repeat("a", position) + special + strings.Repeat("b", 17-position))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, _ := jsontext.AppendQuote(nil, text)
		require.Equal(t, string(expected), string(AppendString(nil, text)))
	})
}

func FuzzParseTree(f *testing.F) {
	f.Add([]byte(`{"b":[1.50,-0,1e21,100000000000000000000,"\u0041"], "a":{"":null}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		tree, err := ParseTree(text)
		if err != nil {
			return
		}
		canonical := AppendTree(nil, tree)
		reparsed, err := ParseTree(canonical)
		require.NoError(t, err)
		require.Equal(t, tree, reparsed)
		require.Equal(t, canonical, AppendTree(nil, reparsed))
	})
}

func FuzzRow(f *testing.F) {
	f.Add([]byte(AppendRow(nil, []Value{NewString("é"), NewNumber(1.5), NewNumber(-7), NewString("plain")})))
	f.Fuzz(func(t *testing.T, stored []byte) {
		fields := make([]Value, 4)
		decodeErr := Row(stored).Decode(fields)
		_, encodeErr := Row(stored).AppendJSON(nil, make([]string, len(fields)))
		require.Equal(t, decodeErr, encodeErr)
		last, err := Row(stored).Get(len(fields) - 1)
		if decodeErr == nil {
			require.NoError(t, err)
			require.Zero(t, compareValues(fields[len(fields)-1], last))
		}
	})
}
