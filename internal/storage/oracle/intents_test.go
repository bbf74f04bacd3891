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
		frame := log.newFrame(position, 0)
		require.Less(t, len(frame.Intents), maxChunkBytes+2*len(spans))
		for timestamp := range kv.PackedIntents(frame.Intents).All() {
			position++
			require.Equal(t, position, timestamp)
		}
		require.Equal(t, position, frame.To.Timestamp)
	}
	require.Equal(t, 3, frameCount)
}
