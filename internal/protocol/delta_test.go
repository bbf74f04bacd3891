package protocol

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// applyReferenceDelta follows docs/protocol.md with a general JSON parser.
func applyReferenceDelta(t require.TestingT, base, splices []byte) string {
	var fields []any
	require.NoError(t, json.Unmarshal(splices, &fields))
	var value []byte
	for splice := range slices.Chunk(fields, 3) {
		retained, deleted := int(splice[0].(float64)), int(splice[1].(float64))
		require.True(t, utf8.Valid(base[:retained]) && utf8.Valid(base[retained:retained+deleted]), "a splice divides a character")
		value = append(append(value, base[:retained]...), splice[2].(string)...)
		base = base[retained+deleted:]
	}
	return string(value) + string(base)
}

func requireRoundTrip(t require.TestingT, base, target []byte) []byte {
	splices := AppendDelta(nil, base, target)
	require.True(t, utf8.Valid(splices))
	require.Equal(t, string(target), applyReferenceDelta(t, base, splices))
	applied, err := ApplyDelta(nil, base, splices)
	require.NoError(t, err)
	require.Equal(t, string(target), string(applied))
	return splices
}

func TestDeltaReproducesEditedRows(t *testing.T) {
	// These characters share leading or trailing UTF-8 bytes, or need escapes.
	text := rapid.StringOfN(rapid.SampledFrom([]rune("ab{\"\\\néèũ€₭😀😁")), 0, 120, -1)
	row := rapid.MapOfN(rapid.SampledFrom([]string{"id", "name", "note"}), text, 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOfN(row, 0, 60).Draw(t, "rows")
		base, err := json.Marshal(rows)
		require.NoError(t, err)
		for range rapid.IntRange(0, 6).Draw(t, "editCount") {
			start := rapid.IntRange(0, len(rows)).Draw(t, "start")
			end := rapid.IntRange(start, min(start+2, len(rows))).Draw(t, "end")
			rows = slices.Replace(rows, start, end, rapid.SliceOfN(row, 0, 2).Draw(t, "inserted")...)
		}
		target, err := json.Marshal(rows)
		require.NoError(t, err)
		requireRoundTrip(t, base, target)
	})
}

func generateRow(random *rand.Rand) string {
	return fmt.Sprintf(`{"depot":"depot-0007","state":"open","equipment":"dry van","origin":"Chicago, IL","id":"load-%08d",`+
		`"rate":%d,"shipper":{"name":"Shipper %d","rating":%d},"notes":"call ahead, dock %d"}`,
		random.IntN(1e8), random.IntN(5000), random.IntN(1000), random.IntN(5), random.IntN(90))
}

func joinRows(rows []string) []byte { return []byte("[" + strings.Join(rows, ",") + "]") }

type rowEdit struct {
	name        string
	newRowCount int
	apply       func(rows []string, random *rand.Rand) []string
}

var rowEdits = []rowEdit{
	{"field", 1, func(rows []string, random *rand.Rand) []string {
		index := random.IntN(len(rows))
		rows[index] = strings.Replace(rows[index], "open", "claimed", 1)
		return rows
	}},
	{"shift", 1, func(rows []string, random *rand.Rand) []string { return append(rows[1:], generateRow(random)) }},
	{"claim", 1, func(rows []string, random *rand.Rand) []string {
		index := random.IntN(len(rows))
		return append(slices.Delete(rows, index, index+1), generateRow(random))
	}},
	{"post", 1, func(rows []string, random *rand.Rand) []string {
		return slices.Insert(rows[:len(rows)-1], random.IntN(len(rows)), generateRow(random))
	}},
	{"move", 1, func(rows []string, random *rand.Rand) []string {
		return slices.Insert(slices.Clone(rows[1:]), 1+random.IntN(len(rows)-1), rows[0])
	}},
	{"five", 5, func(rows []string, random *rand.Rand) []string {
		for range 5 {
			rows[random.IntN(len(rows))] = generateRow(random)
		}
		return rows
	}},
	{"every field", 2000, func(rows []string, random *rand.Rand) []string {
		for index, row := range rows {
			rows[index] = strings.Replace(row, "ahead", fmt.Sprint(random.IntN(2e5)), 1)
		}
		return rows
	}},
	{"all", 2000, func(rows []string, random *rand.Rand) []string { return generateRows(len(rows), random) }},
}

func generateRows(rowCount int, random *rand.Rand) []string {
	rows := make([]string, rowCount)
	for index := range rows {
		rows[index] = generateRow(random)
	}
	return rows
}

func TestDeltaCostsAboutTheChangedRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rowCount := range []int{25, 2000} {
		for _, edit := range rowEdits {
			for range 20 {
				rows := generateRows(rowCount, random)
				base, rowBytes := joinRows(rows), len(rows[0])
				splices := requireRoundTrip(t, base, joinRows(edit.apply(rows, random)))
				require.LessOrEqual(t, len(splices), 2*edit.newRowCount*rowBytes, "%s of %d rows: %.1000s", edit.name, rowCount, splices)
			}
		}
	}
}

func TestDeltaOfRowsThatJoinTheSameRowCostsAboutTheChangedRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, joinedBytes := range []int{100, 400, 3000} {
		joined := []byte(`{"terms":"`)
		for len(joined) < joinedBytes {
			joined = append(joined, byte('a'+random.IntN(26)))
		}
		addJoin := func(rows []string) []byte {
			return []byte(strings.ReplaceAll(string(joinRows(rows)), `"depot-0007"`, string(joined)+`"}`))
		}
		for _, edit := range rowEdits {
			const rowCount, trialCount = 200, 20
			totalBytes := 0
			for range trialCount {
				rows := generateRows(rowCount, random)
				base := addJoin(rows)
				splices := requireRoundTrip(t, base, addJoin(edit.apply(rows, random)))
				totalBytes += len(splices)
				assert.LessOrEqual(t, len(splices), 2*edit.newRowCount*len(base)/rowCount, "%s, joinedBytes %d", edit.name, joinedBytes)
			}
			t.Logf("%s, joinedBytes %d: %d bytes on average", edit.name, joinedBytes, totalBytes/trialCount)
		}
	}
}

func TestApplyDeltaRejectsMalformedSplices(t *testing.T) {
	for _, splices := range []string{``, `[`, `{}`, `[1]`, `[1,1]`, `[1,1,2]`, `[1,1,"a`, `[1,1,"a"`, `[-1,0,""]`, `[4,0,""]`, `[2,2,""]`, `[0,0,"\x"]`} {
		_, err := ApplyDelta(nil, []byte("abc"), []byte(splices))
		require.ErrorIs(t, err, ErrMalformedDelta, splices)
	}
}

func TestApplyDeltaDecodesEveryJSONEscape(t *testing.T) {
	value, err := ApplyDelta(nil, []byte("abc"), []byte(`[1,1,"\"\u00e9\/"]`))
	require.NoError(t, err)
	require.Equal(t, `a"é/c`, string(value))
}

func FuzzDeltaRoundTrip(f *testing.F) {
	f.Add(strings.Repeat("é{a", 40), strings.Repeat("è{a", 20)+strings.Repeat("é{a", 30))
	f.Fuzz(func(t *testing.T, base, target string) {
		encodedBase, err := json.Marshal(base)
		require.NoError(t, err)
		encodedTarget, err := json.Marshal(target)
		require.NoError(t, err)
		requireRoundTrip(t, encodedBase, encodedTarget)
	})
}

func FuzzApplyDelta(f *testing.F) {
	f.Add([]byte(`[1,2,3]`), []byte(`[1,1,"\"x\"",2,0,"\u00e9"]`))
	f.Fuzz(func(t *testing.T, base, splices []byte) {
		if value, err := ApplyDelta(nil, base, splices); err == nil {
			require.LessOrEqual(t, len(value), len(base)+3*len(splices))
		}
	})
}

func BenchmarkAppendDelta(b *testing.B) {
	for _, rowCount := range []int{25, 2000} {
		for _, edit := range rowEdits {
			b.Run(fmt.Sprintf("%s/rows=%d", edit.name, rowCount), func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 2))
				var pairs [16][2][]byte
				for index := range pairs {
					rows := generateRows(rowCount, random)
					pairs[index][0] = joinRows(rows)
					pairs[index][1] = joinRows(edit.apply(rows, random))
				}
				var splices []byte
				byteCount := 0
				for index := 0; b.Loop(); index++ {
					splices = AppendDelta(splices[:0], pairs[index%len(pairs)][0], pairs[index%len(pairs)][1])
					byteCount += len(splices)
				}
				b.ReportMetric(float64(byteCount)/float64(b.N), "bytes/delta")
			})
		}
	}
}
