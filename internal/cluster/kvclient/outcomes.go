package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// FindCommits asks every region that has a leader, and returns the commit timestamps of those of ids that any of them has committed.
// A participant with a partial list cannot find that out while the first participant is unavailable.
func (a *admin) FindCommits(ids []kv.TransactionID, timeout time.Duration) (map[kv.TransactionID]kv.Timestamp, error) {
	converted := make([]*wire.TransactionID, len(ids))
	for index, id := range ids {
		converted[index] = wire.NewTransactionID(id)
	}
	operation := a.beginOperation(timeout)
	defer operation.end()
	a.router.requireRoutes()
	timestamps, requests := map[kv.TransactionID]kv.Timestamp{}, map[*route]*request{}
	for repeatTime := operation.now; ; {
		isRepetition, isComplete := operation.now >= repeatTime, true
		if isRepetition {
			repeatTime = operation.now + adminRepeatInterval
		}
		for _, segment := range a.router.table.segments {
			leader := segment.route
			sent := requests[leader]
			if sent != nil && sent.answer.GetFoundCommits() != nil {
				for _, resolve := range sent.answer.GetFoundCommits().Resolves {
					timestamps[resolve.GetId().ToKV()] = resolve.GetCommitTimestamp()
				}
			} else if leader.isUsable() {
				isComplete = false
				if sent == nil || isRepetition {
					query := &wire.FindCommits{RegionId: leader.Region.Id, Ids: converted}
					requests[leader] = operation.newRequest(&wire.Message{Body: &wire.Message_FindCommits{FindCommits: query}})
					requests[leader].sendToLeader(leader)
				}
			}
		}
		if isComplete {
			return timestamps, nil
		}
		if !operation.waitUntil(repeatTime) {
			return nil, operation.newTimeoutError("a region with a leader did not report its commits")
		}
	}
}

// SendCommit tells the region of key a result of FindCommits. The message may be lost.
func (a *admin) SendCommit(key []byte, id kv.TransactionID, timestamp kv.Timestamp) {
	operation := a.beginOperation(0)
	defer operation.end()
	if leader := a.router.table.findLeader(key); leader != nil {
		resolve := &wire.Resolve{RegionId: leader.Region.Id, Id: wire.NewTransactionID(id), CommitTimestamp: timestamp}
		a.queueMessage(leader.node.address, &wire.Message{Body: &wire.Message_Resolve{Resolve: resolve}})
	}
}
