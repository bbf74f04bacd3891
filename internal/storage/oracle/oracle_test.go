package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

func TestTimestampsRiseAcrossTermsWhateverTheClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ceiling, last kv.Timestamp
		sequence := NewSequence(ceiling)
		for range 100 {
			clock := rapid.Uint64Range(0, 10_000_000).Draw(t, "clock")
			if rapid.IntRange(0, 9).Draw(t, "failover") == 0 {
				sequence = NewSequence(ceiling)
			}
			count := rapid.Uint32Range(1, MaxBatchCount).Draw(t, "count")
			first, isIssued := sequence.Issue(count, clock, ceiling)
			if !isIssued {
				next, isNeeded := sequence.GetNextCeiling(clock, ceiling)
				require.True(t, isNeeded)
				ceiling = max(ceiling, next)
				first, isIssued = sequence.Issue(count, clock, ceiling)
			}
			require.True(t, isIssued)
			require.Greater(t, first, last)
			last = first + uint64(count) - 1
			require.LessOrEqual(t, last, ceiling)
		}
	})
}

func TestCallerNeverJoinsASentRequest(t *testing.T) {
	var sent []*wire.Message
	var lastID uint64
	client := NewClient(func(_ string, message *wire.Message) { sent = append(sent, message) }, func() uint64 { lastID++; return lastID })
	client.SetClusterInfo(&wire.ClusterInfo{SystemLeaderAddress: "leader"})
	var stamps []kv.Timestamp
	record := func(stamp kv.Stamp) { stamps = append(stamps, stamp.Timestamp) }
	client.Request(record)
	client.Request(record)
	client.Flush(0)
	client.Request(record)
	client.Flush(0)
	require.Len(t, sent, 1)

	answer := &wire.Message{RequestId: 1, Body: &wire.Message_Timestamps{Timestamps: &wire.Timestamps{First: &wire.Stamp{Timestamp: 10}}}}
	require.True(t, client.Receive("leader", answer))
	client.Flush(0)
	require.False(t, client.Receive("leader", answer))
	require.Equal(t, []kv.Timestamp{10, 11}, stamps)
	require.EqualValues(t, 1, sent[1].GetTimestampsRequest().Count)
}
