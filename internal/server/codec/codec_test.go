package codec

import (
	"encoding/json"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

type Embedded struct {
	Inner string `json:"inner,omitempty"`
	Small int8   `json:"small,omitzero"`
}

type nested struct {
	Flag  bool    `json:"flag,omitempty"`
	Count *uint16 `json:"count"`
}

type sample struct {
	Text   string `json:"text"`
	Hidden string `json:"-"`
	Embedded
	Untagged int32
	Ratio    float32           `json:"ratio"`
	Optional *string           `json:"optional,omitempty"`
	Nested   nested            `json:"nested,omitzero"`
	List     []nested          `json:"list,omitempty"`
	Pair     [2]bool           `json:"pair"`
	Labels   map[string]uint32 `json:"labels,omitempty"`
	Names    []string          `json:"names,omitempty"`
	Bytes    []byte            `json:"bytes,omitempty"`
}

func requireLikeStandardLibrary[T any](t require.TestingT, source T) {
	expected, err := json.Marshal(&source)
	require.NoError(t, err)
	actual, err := For[T]().AppendJSON(nil, &source)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}

func TestCodecMatchesStandardLibraryAndRoundTripsRows(t *testing.T) {
	fields, err := For[sample]().BuildRowFields()
	require.NoError(t, err)
	definition := schema.Definition{Tables: []schema.TableDefinition{{Name: "t", Fields: fields, PrimaryKey: []string{"text"}}}}
	table := schema.Compile(schema.Layout{}.Evolve(definition), nil).Tables[0]
	rows, err := For[sample]().BindTable(table)
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		source := rapid.Make[sample]().Draw(t, "source")
		requireLikeStandardLibrary(t, source)

		stored := make([]value.Value, len(table.Columns))
		require.NoError(t, rows.Encode(&source, stored))
		require.NoError(t, table.CheckFields(stored))
		var decoded sample
		require.NoError(t, rows.Decode(value.AppendRow(nil, stored), &decoded))
		expected, _ := json.Marshal(source)
		actual, _ := json.Marshal(decoded)
		require.JSONEq(t, string(expected), string(actual))
	})
}

func TestTypesLeftToTheLibrary(t *testing.T) {
	type tree struct{ Children []*tree }
	requireLikeStandardLibrary(t, struct {
		*Embedded
		Inner  int
		Quoted int `json:"quoted,string"`
	}{Embedded: &Embedded{Small: 1}})
	requireLikeStandardLibrary(t, struct {
		Time     time.Time
		Address  netip.Addr
		Raw      json.RawMessage
		Number   json.Number
		Any      any
		Duration time.Duration
		Tree     tree
	}{Raw: []byte(`{"a": 1}`), Number: "1.5", Any: []any{1, "a"}, Tree: tree{[]*tree{nil}}})
	_, err := For[float64]().AppendJSON(nil, new(math.NaN()))
	require.ErrorContains(t, err, "NaN")
	type stop struct {
		Rate  float64 `json:"rate"`
		Extra any     `json:"extra"`
	}
	_, err = For[[]stop]().AppendJSON(nil, &[]stop{{}, {Rate: math.Inf(1)}})
	require.ErrorContains(t, err, `field "[1].rate"`)
	_, err = For[stop]().AppendJSON(nil, &stop{Extra: map[string]float32{"toll": float32(math.NaN())}})
	require.Regexp(t, `field "extra".*/toll.*NaN`, err)
}

func FuzzDecodeArgumentsMatchesLibrary(f *testing.F) {
	f.Add(`{"Untagged":-3,"inner":"a","optional":"b","ratio":0.1,"small":7,"text":""}`)
	f.Add(`{"bytes":"AQI=","small":300}`)
	f.Add(`{"nested":{"flag":true},"text":"\u00e9"}`)
	f.Fuzz(func(t *testing.T, text string) {
		tree, err := value.ParseTree([]byte(text))
		if err != nil {
			return
		}
		var expected, actual sample
		canonical := value.AppendTree(nil, tree)
		require.Equal(t, Unmarshal(canonical, &expected), For[sample]().DecodeArguments(canonical, &actual))
		require.Equal(t, expected, actual)
	})
}

func FuzzStorePlainStringsMatchesLibrary(f *testing.F) {
	for _, text := range []string{`["a","b,c",""]`, `[]`, `["a\"b"]`, `["a",1]`, `["a"]]`, `{"a":"b"}`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual []string
		if storePlainStrings(text, &actual) {
			require.NoError(t, json.Unmarshal([]byte(text), &expected))
			require.Equal(t, expected, actual)
		}
	})
}

func TestEncodingStopsAtTheSizeLimit(t *testing.T) {
	terabyte := slices.Repeat([]string{strings.Repeat("x", 1<<20)}, 1<<20)
	_, err := For[[]string]().AppendJSON(nil, &terabyte)
	require.ErrorIs(t, err, ErrTooLarge)
}
