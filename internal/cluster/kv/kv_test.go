package kv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A key with a zero appended is the successor of the shorter one.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	return []byte{rapid.ByteRange(1, 12).Draw(t, "head"), 0, 0}[:rapid.IntRange(1, 3).Draw(t, "length")]
})

var spanGenerator = rapid.Custom(func(t *rapid.T) Span {
	span := Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	if span.IsEmpty() || span.End[0] > span.Start[0]+4 {
		span.End = nil
	}
	return span
})

// getKeyBits has a bit for each key that keyGenerator gives, and for one between each two heads.
func getKeyBits(contains func([]byte) bool) (bits uint64) {
	for index := range 4 * 13 {
		if contains([]byte{byte(index / 4), 0, 0, 0}[:index%4+1]) {
			bits |= 1 << index
		}
	}
	return bits
}

func TestSpansMatchTheirSetsOfKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span, other := spanGenerator.Draw(t, "span"), spanGenerator.Draw(t, "other")
		bits, otherBits := getKeyBits(span.Contains), getKeyBits(other.Contains)
		require.Equal(t, bits&otherBits != 0, span.Overlaps(other))
		asRange := Span{Start: span.Start, End: span.GetEnd()}
		require.Equal(t, bits, getKeyBits(asRange.Contains))
		require.Equal(t, otherBits&^bits == 0, asRange.Covers(other))
		if span.Overlaps(other) {
			require.Equal(t, bits&otherBits, getKeyBits(other.Intersect(asRange).Contains))
		}
	})
}

func TestSpanSetMatchesPairwiseComparison(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spans := rapid.SliceOfN(spanGenerator, 0, 8).Draw(t, "spans")
		set := NewSpanSet(slices.Clone(spans))
		var expectedBits uint64
		for _, span := range spans {
			expectedBits |= getKeyBits(span.Contains)
		}
		require.Equal(t, expectedBits, getKeyBits(set.Contains))
		for index := 1; index < len(set); index++ {
			require.LessOrEqual(t, set[index-1].GetEnd(), set[index].Start)
		}
		for _, span := range rapid.SliceOfN(spanGenerator, 5, 5).Draw(t, "others") {
			require.Equal(t, slices.ContainsFunc(spans, span.Overlaps), set.Overlaps(span))
			require.ElementsMatch(t, slices.DeleteFunc(slices.Clone(set), func(member Span) bool { return !member.Overlaps(span) }), set.FindOverlap(span))
		}
	})
}

func TestKeyBoundsDoNotOverwriteTheirInput(t *testing.T) {
	buffer := []byte{1, 0xff, 0xff, 7}
	require.Equal(t, []byte{1, 0}, GetSuccessor(buffer[:1]))
	require.Equal(t, []byte{2}, GetPrefixEnd(buffer[:3]))
	require.Equal(t, MaxKey, GetPrefixEnd(buffer[1:3]))
	require.Equal(t, []byte{1, 0xff, 0xff, 7}, buffer)
}

func TestPackedListsKeepTheirElementsAndEndAtATruncatedOne(t *testing.T) {
	texts := rapid.Map(rapid.SampledFrom([]int{0, 1, 2, 127, 128}), func(length int) []byte { return bytes.Repeat([]byte{byte(length)}, length) })
	rapid.Check(t, func(t *rapid.T) {
		var pairs []Pair
		var spans PackedSpans
		var intents PackedIntents
		pairEnds, intentEnds := []int{0}, []int{0}
		for index := range rapid.IntRange(0, 4).Draw(t, "count") {
			pair := Pair{texts.Draw(t, "key"), texts.Draw(t, "value")}
			pairs, spans, intents = append(pairs, pair), spans.Append(Span{pair.Key, pair.Value}), intents.Append(1<<(21*index), pair.Key)
			pairEnds, intentEnds = append(pairEnds, len(spans)), append(intentEnds, len(intents))
		}
		packed := PackPairs(pairs)
		require.Equal(t, string(spans), string(packed))
		for length := range len(packed) + 1 {
			nextIndex, _ := slices.BinarySearch(pairEnds, length+1)
			require.Equal(t, pairs[:nextIndex-1], slices.AppendSeq(pairs[:0:0], packed[:length].All()))
			require.Equal(t, slices.Contains(pairEnds, length), spans[:length].IsValid(func(Span) bool { return true }))
		}
		require.Equal(t, len(pairs) == 0, packed.IsValid(func(Pair) bool { return false }))
		for length := range len(intents) + 1 {
			nextIndex, _ := slices.BinarySearch(intentEnds, length+1)
			count := 0
			for timestamp, spans := range intents[:length].All() {
				require.True(t, timestamp == 1<<(21*count) && bytes.Equal(pairs[count].Key, spans))
				count++
			}
			require.Equal(t, nextIndex-1, count)
		}
	})
}

func FuzzPackedLists(f *testing.F) {
	f.Add([]byte{1, 'a', 1, 'b', 1, 'c', 0})
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Add(append(bytes.Repeat([]byte{0xff}, 9), 1, 0))
	f.Add(append([]byte{0}, append(bytes.Repeat([]byte{0xff}, 9), 1)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		original, byteCount := bytes.Clone(data), 0
		for pair := range PackedPairs(data).All() {
			byteCount += len(append(pair.Key, 9)) + len(append(pair.Value, 9))
		}
		require.LessOrEqual(t, byteCount, len(data))
		for _, spans := range PackedIntents(data).All() {
			require.Less(t, len(spans.Append(Span{})), len(data)+1)
		}
		require.Equal(t, original, data, "appending to an element must not overwrite the list")
	})
}
