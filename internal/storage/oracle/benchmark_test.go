package oracle

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// BenchmarkGrant measures the work under the Server's mutex for one commit, with the tables of 500,000 commits a second.
func BenchmarkGrant(b *testing.B) {
	for participantCount := uint32(1); participantCount <= 2; participantCount++ {
		b.Run(fmt.Sprint("participants=", participantCount), func(b *testing.B) {
			i := &issuer{Settings: Settings{Ceiling: math.MaxInt64}, sequence: NewSequence(0), intents: intentLog{maxBytes: defaultMaxIntentBytes}}
			id, requests := &wire.TransactionID{}, make([]*wire.GrantRequest, participantCount)
			for index := range requests {
				requests[index] = &wire.GrantRequest{Id: id, RegionId: uint64(index), ParticipantCount: participantCount}
			}
			requests[0].WrittenSpans = kv.PackedSpans{}.Append(kv.Span{Start: make([]byte, 40)})
			for now := time.Second; b.Loop(); now += 2 * time.Microsecond {
				i.grants.rotate(now)
				id.SnapshotTimestamp, id.Nonce = uint64(now.Microseconds())-rand.Uint64N(20_000), rand.Uint64()
				for _, request := range requests {
					i.receiveGrantRequest("store", request, now)
				}
				if now%(64*time.Microsecond) == 0 {
					i.takePushes("store")
				}
			}
		})
	}
}
