package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// Ingest makes one attempt to store those of pairs that are in the region of the first, and returns their number. The pairs ascend, and have keys
// of tables. at is a fresh stamp with kv.RestoringFlag; see wire.Ingest. It requires clusterversion.BulkJobs. After kv.ErrConflict or
// kv.ErrUnavailable, the pairs may or may not be stored, and the caller repeats them with another stamp.
func (a *admin) Ingest(at kv.Stamp, pairs []kv.Pair, timeout time.Duration) (pairCount int, _ error) {
	deadline := a.host.Now() + timeout
	leader, err := a.awaitLeader(pairs[0].Key, timeout)
	if err != nil {
		return 0, err
	}
	pairCount, _ = slices.BinarySearchFunc(pairs, leader.Region.End, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
	body := &wire.Ingest{RegionId: leader.Region.Id, Stamp: wire.NewStamp(at), CompressedPairs: s2.Encode(nil, kv.PackPairs(pairs[:pairCount]))}

	operation := a.beginOperation(deadline - a.host.Now())
	defer operation.end()
	call := operation.newRequest(&wire.Message{Body: &wire.Message_Ingest{Ingest: body}})
	for call.sendToLeader(leader); call.answer == nil; {
		if call.isProbablyLost() || !operation.waitUntil(host.Forever) {
			return 0, fmt.Errorf("%w: region %d did not answer an ingestion", kv.ErrUnavailable, body.RegionId)
		}
	}
	switch failure := call.answer.GetFailure(); {
	case failure == nil:
		return pairCount, nil
	case isTransient(failure):
		return 0, fmt.Errorf("%w: %s", kv.ErrUnavailable, failure.Message)
	default:
		return 0, convertFailure(failure)
	}
}

func (a *admin) awaitLeader(key []byte, timeout time.Duration) (*route, error) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	for a.router.requireRoutes(); ; {
		if leader := a.router.table.findLeader(key); leader != nil {
			return leader, nil
		}
		if !operation.waitUntil(host.Forever) {
			return nil, operation.newTimeoutError(fmt.Sprintf("the region of key %q has no leader", key))
		}
	}
}
