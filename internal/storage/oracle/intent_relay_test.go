package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// The oracle's frames reach the relay late, repeatedly and out of order, and both logs are trimmed.
func TestRelayedFramesEqualTheOraclesLog(t *testing.T) {
	servedCount, referredCount := 0, 0
	rapid.Check(t, func(t *rapid.T) {
		source := &intentLog{maxBytes: rapid.SampledFrom([]int{20, 1 << 20}).Draw(t, "sourceBytes")}
		intents, versions := []kv.PackedIntents{nil}, []uint64{0} // by timestamp
		var requests, answers []*wire.Message
		var lastRequestID uint64
		relay := &IntentRelay{
			MaxIntentBytes:   rapid.SampledFrom([]int{20, 0}).Draw(t, "relayBytes"),
			GetOracleAddress: func() string { return "oracle" },
			NewRequestID:     func() uint64 { lastRequestID++; return lastRequestID },
			Send: func(address string, message *wire.Message) {
				switch frame := message.GetIntentFrame(); {
				case address == "oracle":
					requests = append(requests, message)
				case frame.To == nil:
					referredCount++
				default:
					servedCount++
					require.Equal(t, message.RequestId, frame.From, "a relay reports no gap")
					require.GreaterOrEqual(t, frame.To.Fence, frame.To.Timestamp)
					var expected []byte
					for timestamp := frame.From + 1; timestamp <= frame.To.Timestamp; timestamp++ {
						expected = append(expected, intents[timestamp]...)
						require.Equal(t, versions[timestamp], frame.To.CatalogVersion)
					}
					require.Equal(t, string(expected), string(frame.Intents))
				}
			},
		}
		t.Repeat(map[string]func(*rapid.T){
			"issue": func(t *rapid.T) {
				timestamp, version := uint64(len(intents)), versions[len(versions)-1]+rapid.Uint64Range(0, 5).Draw(t, "deploy")/5
				source.advance(timestamp, version)
				var added kv.PackedIntents
				for participant := range rapid.IntRange(0, 3).Draw(t, "participantCount") {
					spans := kv.PackedSpans{}.Append(kv.Span{Start: []byte{'k', byte(participant)}})
					source.append(spans)
					added = added.Append(timestamp, spans)
				}
				intents, versions = append(intents, added), append(versions, version)
			},
			"follow": func(t *rapid.T) {
				from := rapid.Uint64Range(0, source.last.Timestamp).Draw(t, "from")
				relay.ReceiveFollow(wire.Requester{Address: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "server"), RequestID: from}, &wire.FollowIntents{From: from}, 0)
			},
			"answer": func(*rapid.T) {
				for _, request := range requests {
					source.addFollower(newFollower(wire.Requester{RequestID: request.RequestId}, request.GetFollowIntents()))
				}
				requests = nil
				source.sendFrames(source.last.Timestamp, func(_ string, answer *wire.Message) { answers = append(answers, answer) })
			},
			"deliver": func(t *rapid.T) {
				if len(answers) > 0 {
					answer := answers[len(answers)-rapid.IntRange(1, len(answers)).Draw(t, "age")]
					relay.ReceiveFrame(answer.RequestId, answer.GetIntentFrame(), 0)
				}
			},
			"expire": func(*rapid.T) { relay.Tick(relayTimeout) },
			"":       func(*rapid.T) { relay.Flush() },
		})
	})
	require.Positive(t, min(servedCount, referredCount))
}
