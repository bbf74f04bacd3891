package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestFollowerThatIsBehindGetsLargeFrames(t *testing.T) {
	const intentCount = 3000
	log, spans := intentLog{maxBytes: defaultMaxIntentBytes}, kv.PackedSpans(nil).Append(kv.Span{Start: make([]byte, 1000)})
	for timestamp := range kv.Timestamp(intentCount) {
		log.advance(timestamp+1, 1)
		log.append(spans)
	}
	position, frameCount := kv.Timestamp(10), 0
	for ; position < intentCount; frameCount++ {
		frame := log.newFrame(follower{from: position}, 0)
		require.Less(t, len(frame.Intents), maxChunkBytes+2*len(spans))
		for timestamp := range kv.PackedIntents(frame.Intents).All() {
			position++
			require.Equal(t, position, timestamp)
		}
		require.Equal(t, position, frame.To.Timestamp)
	}
	require.Equal(t, 3, frameCount)
}

func TestFrameOmitsOnlyTheSpansWithinUnreadIndexes(t *testing.T) {
	newKey := func(slot byte) []byte { return []byte{kv.TablePrefix, slot, 7} }
	unreadKey, unreadRange := kv.Span{Start: newKey(1)}, kv.Span{Start: newKey(2), End: kv.GetSuccessor(newKey(2))}
	readKey, catalogKey, wideRange := kv.Span{Start: newKey(4)}, kv.Span{Start: []byte{kv.CatalogPrefix, 1}}, kv.Span{Start: newKey(3), End: newKey(4)}
	log := &intentLog{maxBytes: defaultMaxIntentBytes}
	for index, spans := range [][]kv.Span{{catalogKey, unreadKey, readKey}, {unreadRange}, {wideRange}} {
		var packed kv.PackedSpans
		for _, span := range spans {
			packed = packed.Append(span)
		}
		log.advance(kv.Timestamp(index+1), 0)
		log.append(packed)
	}
	var unread, expectedOmitted kv.IndexSet
	for _, slot := range []byte{1, 2} {
		expectedOmitted.Add(slot)
	}
	unread = expectedOmitted
	unread.Add(3)

	frame := log.newFrame(follower{unread: unread}, 0)
	expected := kv.PackedIntents(nil).Append(1, kv.PackedSpans(nil).Append(catalogKey).Append(readKey)).Append(3, kv.PackedSpans(nil).Append(wideRange))
	require.Equal(t, []byte(expected), frame.Intents)
	require.Equal(t, expectedOmitted.Encode(), frame.OmittedIndexes)
	require.EqualValues(t, 3, frame.To.Timestamp)

	log.advance(4, 0)
	log.append(kv.PackedSpans(nil).Append(unreadKey).Append(readKey))
	expected = kv.PackedIntents(nil).Append(4, kv.PackedSpans(nil).Append(readKey))
	require.Equal(t, []byte(expected), log.newFrame(follower{from: 3, unread: unread}, 0).Intents)
	for viewCount := 1; viewCount <= maxViewCount; viewCount++ {
		unread.Add(byte(10 + viewCount))
		frame = log.newFrame(follower{from: 3, unread: unread}, 0)
		require.Equal(t, viewCount < maxViewCount, len(frame.Intents) == len(expected))
		require.Equal(t, viewCount < maxViewCount, frame.OmittedIndexes != nil)
	}
}
