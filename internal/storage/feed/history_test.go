package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/wire"
)

func TestFindWriteAfterIsRightWheneverItIsKnown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamps, keys := rapid.Uint64Range(1, 20), rapid.ByteRange(1, 4)
		history := NewHistory(0)
		var all []*wire.Commit
		for range rapid.IntRange(0, 12).Draw(t, "commitCount") {
			commit := &wire.Commit{Stamp: &wire.Stamp{Timestamp: timestamps.Draw(t, "timestamp")}, Writes: []*wire.Pair{{Key: []byte{keys.Draw(t, "key")}}}}
			all = append(all, commit)
			history.Append(commit)
		}
		trimmed, snapshot, key := timestamps.Draw(t, "trimmed"), timestamps.Draw(t, "snapshot"), keys.Draw(t, "readKey")
		maxWriteCount := rapid.IntRange(0, 20).Draw(t, "maxWriteCount")
		history.Trim(trimmed, 1<<20)

		isFound, isKnown := history.FindWriteAfter(snapshot, maxWriteCount, func(written []byte) bool { return written[0] == key })
		if snapshot >= trimmed && maxWriteCount >= len(all) {
			require.True(t, isKnown)
		}
		if isKnown {
			expected := slices.ContainsFunc(all, func(commit *wire.Commit) bool {
				return commit.Stamp.Timestamp > snapshot && commit.Writes[0].Key[0] == key
			})
			require.Equal(t, expected, isFound)
		}
	})
}

func TestResetCarriesNoCommits(t *testing.T) {
	history, commit := NewHistory(5), &wire.Commit{Stamp: &wire.Stamp{Timestamp: 6}}
	history.Append(commit)
	require.Equal(t, &wire.CatchUpReply{Commits: []*wire.Commit{commit}}, history.CatchUp(5))
	require.Equal(t, &wire.CatchUpReply{IsReset: true}, history.CatchUp(4))
}
