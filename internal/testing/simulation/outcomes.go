package simulation

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// outcomeChecker requires that all messages and log entries state the same outcome for a transaction. Clients seldom see a
// contradiction, since a retry of an attempt that was reported as aborted finds the record of its commit.
type outcomeChecker struct {
	world       *world
	outcomes    map[kv.TransactionID]outcome
	byRequestID map[uint64]kv.TransactionID // of a coordinator's prepares and queries
	// proposedAborts count once they are committed, since a deposed leader may propose one for a committed transaction.
	proposedAborts map[leaderTerm][]proposedAbort
}

type outcome struct {
	commitTimestamp kv.Timestamp // 0 for an abort
	sender          string
	// isExpired means that the only participant has dropped its record. A coordinator then aborts without knowing.
	isExpired bool
}

type leaderTerm struct {
	regionID, term uint64
}

type proposedAbort struct {
	index uint64
	id    kv.TransactionID
}

func newOutcomeChecker(w *world) *outcomeChecker {
	return &outcomeChecker{
		world: w, outcomes: map[kv.TransactionID]outcome{}, byRequestID: map[uint64]kv.TransactionID{}, proposedAborts: map[leaderTerm][]proposedAbort{},
	}
}

func (c *outcomeChecker) observePacket(packet network.Packet) network.Verdict {
	if packet.Envelope.Source == "" { // a relayed message has been seen before
		for _, message := range packet.Envelope.Messages {
			c.observeMessage(packet.From, message)
		}
	}
	return network.Verdict{}
}

func (c *outcomeChecker) observeMessage(from string, message *wire.Message) {
	id, isAnswer := c.byRequestID[message.RequestId]
	switch body := message.Body.(type) {
	case *wire.Message_Prepare:
		c.byRequestID[message.RequestId] = body.Prepare.Id.ToKV()
	case *wire.Message_TransactionState:
		if isAnswer {
			c.observeState(from, id, body.TransactionState)
		}
	case *wire.Message_Failure:
		if isAnswer && body.Failure.IsFinal {
			c.recordOutcome(from, id, 0)
		} else if isAnswer && body.Failure.Code == wire.Failure_REQUEST_EXPIRED {
			c.outcomes[id] = outcome{isExpired: true}
		}
	case *wire.Message_RecoveryAnswer:
		c.observeState(from, body.RecoveryAnswer.Query.Id.ToKV(), body.RecoveryAnswer.State)
	case *wire.Message_Resolve:
		c.recordOutcome(from, body.Resolve.Id.ToKV(), body.Resolve.CommitTimestamp)
	case *wire.Message_PeerBatch:
		for _, raftMessage := range body.PeerBatch.RaftMessages {
			c.observeRaftMessage(from, raftMessage)
		}
	}
}

func (c *outcomeChecker) observeState(from string, id kv.TransactionID, state *wire.TransactionState) {
	if state.State == wire.TransactionState_COMMITTED || state.State == wire.TransactionState_ABORTED {
		c.recordOutcome(from, id, state.Timestamp)
	}
}

func (c *outcomeChecker) observeRaftMessage(from string, message *wire.RaftMessage) {
	if messageType := raftpb.MessageType(message.Type); messageType != raftpb.MsgApp && messageType != raftpb.MsgHeartbeat {
		return
	}
	sender := leaderTerm{message.RegionId, message.Term}
	aborts := c.proposedAborts[sender]
	for offset, entry := range message.Entries {
		for _, command := range listCommands(entry) {
			if resolve := command.GetResolve(); resolve.GetCommitTimestamp() != 0 {
				c.recordOutcome(from, resolve.Id.ToKV(), resolve.CommitTimestamp)
			} else if resolve != nil {
				aborts = append(aborts, proposedAbort{message.Index + 1 + uint64(offset), resolve.Id.ToKV()})
			}
		}
	}
	c.proposedAborts[sender] = slices.DeleteFunc(aborts, func(abort proposedAbort) bool {
		if abort.index <= message.Commit {
			c.recordOutcome(from, abort.id, 0)
		}
		return abort.index <= message.Commit
	})
}

func listCommands(entry *wire.LogEntry) []*format.Command {
	var proposal format.Proposal
	if raftpb.EntryType(entry.Type) != raftpb.EntryNormal || proposal.UnmarshalVT(entry.Data) != nil {
		return nil
	}
	return proposal.Commands
}

func (c *outcomeChecker) recordOutcome(from string, id kv.TransactionID, commitTimestamp kv.Timestamp) {
	switch earlier, isKnown := c.outcomes[id]; {
	case !isKnown:
		c.outcomes[id] = outcome{commitTimestamp: commitTimestamp, sender: from}
	case earlier.commitTimestamp != commitTimestamp && !earlier.isExpired:
		c.world.Stop(fmt.Errorf("violation of P6 (one outcome) at %v: transaction %v has commit timestamp %d from %s, and %d from %s; 0 is an abort",
			c.world.PeekTime(), id, earlier.commitTimestamp, earlier.sender, commitTimestamp, from))
	}
}
