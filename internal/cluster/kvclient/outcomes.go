package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// FindCommits asks every region that has a leader, and returns the commit timestamps of those of ids that any of them has committed.
// A participant with a partial list cannot find that out while the first participant is unavailable.
func (c *Client) FindCommits(ids []kv.TransactionID, timeout time.Duration) (map[kv.TransactionID]kv.Timestamp, error) {
	converted := make([]*wire.TransactionID, len(ids))
	for index, id := range ids {
		converted[index] = wire.NewTransactionID(id)
	}
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	timestamps, requests := map[kv.TransactionID]kv.Timestamp{}, map[*route]*request{}
	for repeatTime := operation.now; ; {
		isRepetition, isComplete := operation.now >= repeatTime, true
		if isRepetition {
			repeatTime = operation.now + adminRepeatInterval
		}
		for _, segment := range c.table.segments {
			leader := segment.route
			sent := requests[leader]
			if sent != nil && sent.answer.GetFoundCommits() != nil {
				for _, resolve := range sent.answer.GetFoundCommits().Resolves {
					timestamps[resolve.GetId().ToKV()] = resolve.GetCommitTimestamp()
				}
			} else if leader.isUsable() {
				if isComplete = false; sent == nil || isRepetition {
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
func (c *Client) SendCommit(key []byte, id kv.TransactionID, timestamp kv.Timestamp) {
	operation := c.beginOperation(0)
	defer operation.end()
	if leader := c.table.findLeader(key); leader != nil {
		resolve := &wire.Resolve{RegionId: leader.Region.Id, Id: wire.NewTransactionID(id), CommitTimestamp: timestamp}
		c.queueMessage(leader.node.address, &wire.Message{Body: &wire.Message_Resolve{Resolve: resolve}})
	}
}
