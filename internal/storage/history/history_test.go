package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
)

var (
	timestampGenerator = rapid.Uint64Range(1, 20)
	keyGenerator       = rapid.ByteRange(1, 8)
	spanGenerator      = rapid.Custom(func(t *rapid.T) kv.Span {
		start := keyGenerator.Draw(t, "start")
		if length := rapid.ByteRange(0, 5).Draw(t, "length"); length > 0 {
			return kv.Span{Start: []byte{start}, End: []byte{start + length}}
		}
		return kv.Span{Start: []byte{start}}
	})
)

// drawHistory returns commits in any order, and a history that has them all.
func drawHistory(t *rapid.T) (history *History, all []Commit) {
	history = New(0)
	for index := range rapid.IntRange(0, 12).Draw(t, "commitCount") {
		keys := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(keyGenerator, 1, 3, rapid.ID).Draw(t, "keys")))
		commit := Commit{Stamp: kv.Stamp{Timestamp: timestampGenerator.Draw(t, "timestamp"), CatalogVersion: 7}, FirstKey: keys[:1], LastKey: keys[len(keys)-1:]}
		for _, key := range keys {
			commit.Writes = commit.Writes.Append(kv.Pair{Key: []byte{key}, Value: []byte{byte(index)}})
		}
		all = append(all, commit)
		history.Add(commit)
	}
	return history, all
}

func listWrites(commits []Commit, span kv.Span, from, to kv.Timestamp) (writes []string) {
	for _, commit := range commits {
		for write := range commit.Writes.All() {
			if span.Contains(write.Key) && from < commit.Stamp.Timestamp && commit.Stamp.Timestamp <= to {
				writes = append(writes, fmt.Sprint(commit.Stamp, write))
			}
		}
	}
	return writes
}

func TestFindWriteAfterIsRightWheneverItIsKnown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, all := drawHistory(t)
		trimmed, snapshot, maxWriteCount := timestampGenerator.Draw(t, "trimmed"), timestampGenerator.Draw(t, "snapshot"), rapid.IntRange(0, 40).Draw(t, "maxWriteCount")
		spans := rapid.SliceOfN(spanGenerator, 1, 2).Draw(t, "spans")
		expected := slices.ContainsFunc(spans, func(span kv.Span) bool { return len(listWrites(all, span, snapshot, 100)) > 0 })
		history.Trim(trimmed, 1<<20)

		isFound, isKnown := history.FindWriteAfter(snapshot, kv.NewSpanSet(spans), maxWriteCount)
		if snapshot >= trimmed && maxWriteCount >= len(listWrites(all, kv.KeySpace, 0, 100)) {
			require.True(t, isKnown)
		}
		if isKnown {
			require.Equal(t, expected, isFound)
		}
	})
}

func TestFindReturnsEveryWriteWheneverTheHistoryIsComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, all := drawHistory(t)
		maxBytes, trimmed := rapid.IntRange(0, 1500).Draw(t, "maxBytes"), timestampGenerator.Draw(t, "trimmed")
		isWithinBytes := history.GetByteCount() <= maxBytes
		history.Trim(trimmed, maxBytes)
		require.LessOrEqual(t, history.GetByteCount(), maxBytes)
		span, from, to := spanGenerator.Draw(t, "span"), timestampGenerator.Draw(t, "from"), timestampGenerator.Draw(t, "to")
		require.True(t, history.IsComplete(from) || from+1 < trimmed || !isWithinBytes)
		if rapid.Bool().Draw(t, "isSplit") {
			history = history.Restrict(kv.Span{Start: span.Start, End: kv.MaxKey})
		}

		found, isWithinLimit := history.Find(span, from, to, 1<<20)
		require.True(t, isWithinLimit)
		expected, actual := listWrites(all, span, from, to), listWrites(found, kv.KeySpace, 0, 100)
		if require.Subset(t, expected, actual); history.IsComplete(from) {
			require.ElementsMatch(t, expected, actual)
		}
		byteCount := 0
		for index, commit := range found {
			require.True(t, index == 0 || found[index-1].Stamp.Timestamp <= commit.Stamp.Timestamp)
			byteCount += len(commit.Writes)
		}
		if found, isWithinLimit = history.Find(span, from, to, byteCount-1); byteCount > 0 {
			require.True(t, found == nil && !isWithinLimit)
		}
		history.Trim(100, maxBytes)
		require.Zero(t, history.GetByteCount())
	})
}

func TestHistoryLacksTheCommitsOfItsReplicasFirstState(t *testing.T) {
	history := New(5).Restrict(kv.KeySpace)
	require.True(t, history.IsComplete(5))
	require.False(t, history.IsComplete(4))
}
