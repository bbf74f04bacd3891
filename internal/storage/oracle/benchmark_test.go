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
	const batchLength = 32
	for participantCount := uint32(1); participantCount <= 2; participantCount++ {
		b.Run(fmt.Sprint("participants=", participantCount), func(b *testing.B) {
			i := &issuer{Settings: Settings{Ceiling: math.MaxInt64}, sequence: NewSequence(0), intents: intentLog{maxBytes: defaultMaxIntentBytes}}
			spans, requests := kv.PackedSpans{}.Append(kv.Span{Start: make([]byte, 40)}), []*wire.GrantRequest{}
			for range batchLength {
				id := &wire.TransactionID{}
				for index := range participantCount {
					requests = append(requests, &wire.GrantRequest{Id: id, RegionId: uint64(index), ParticipantCount: participantCount})
				}
				requests[len(requests)-1].WrittenSpans = spans
			}
			for now, count := time.Second, 1; b.Loop(); now, count = now+2*time.Microsecond, count+1 {
				id := requests[count%batchLength*int(participantCount)].Id
				id.SnapshotTimestamp, id.Nonce = uint64(now.Microseconds())-rand.Uint64N(20_000), rand.Uint64()
				if count%batchLength == 0 {
					i.grants.rotate(now)
					i.receiveGrantRequests("store", requests, now)
				}
			}
		})
	}
}
