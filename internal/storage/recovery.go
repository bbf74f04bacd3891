package storage

import (
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	// recoveryDelay is how long a prepare waits for its coordinator, and the first period of its queries.
	recoveryDelay = 150 * time.Millisecond
	// maxRecoveryBackoff bounds the growth of that period, which keeps queries from adding to an overload.
	maxRecoveryBackoff = 3
	// Every broadcastPeriod-th query goes to all stores, in case the participant has moved.
	broadcastPeriod = 3
)

// recovery decides a prepared transaction without its coordinator. The transaction is committed
// exactly when every participant has prepared it, so the leader asks each to report its prepare or
// to refuse it for good.
type recovery struct {
	attemptCount int
	timestamps   map[uint64]kv.Timestamp // of the prepares known, by region id
	isResolving  bool
}

func (l *leader) recoverTransaction(t *transaction) {
	n, id := l.node, t.prepare.Id
	t.deadline = n.now + recoveryDelay*time.Duration(min(1+t.recovery.attemptCount/2, maxRecoveryBackoff))
	if t.recovery.isResolving {
		return
	}
	if t.recovery.attemptCount++; t.recovery.attemptCount == 1 {
		t.recovery.timestamps = map[uint64]kv.Timestamp{l.regionID: t.LowerBound + 1}
		n.metrics.recoveryCount.Inc()
	}
	l.resolveIfAllPrepared(t)
	for _, participant := range t.prepare.Participants {
		if t.recovery.timestamps[participant.RegionId] != 0 {
			continue
		}
		query := &wire.Message{Body: &wire.Message_QueryTransaction{QueryTransaction: &wire.QueryTransaction{RegionId: participant.RegionId, Id: id}}}
		n.call(n.getParticipantAddresses(participant, t.recovery.attemptCount), query, func(answer *wire.Message) {
			if !l.isCurrent() || t.phase != phasePrepared {
				return
			}
			switch state := answer.GetTransactionState(); state.GetState() {
			case wire.TransactionState_PREPARED:
				t.recovery.timestamps[participant.RegionId] = state.Timestamp
				l.resolveIfAllPrepared(t)
			case wire.TransactionState_COMMITTED:
				l.proposeResolve(requester{}, &wire.Resolve{Id: id, CommitTimestamp: state.Timestamp})
			// A commit's outcome is kept while this prepare is unresolved, so no record means abort.
			case wire.TransactionState_ABORTED, wire.TransactionState_TOO_OLD:
				l.proposeResolve(requester{}, &wire.Resolve{Id: id})
			}
		})
	}
}

func (l *leader) resolveIfAllPrepared(t *transaction) {
	var commitTimestamp kv.Timestamp
	for _, participant := range t.prepare.Participants {
		timestamp := t.recovery.timestamps[participant.RegionId]
		if timestamp == 0 {
			return
		}
		commitTimestamp = max(commitTimestamp, timestamp)
	}
	l.proposeResolve(requester{}, &wire.Resolve{Id: t.prepare.Id, CommitTimestamp: commitTimestamp})
}

// getParticipantAddresses returns the stores to ask in an attempt, counted from 1.
func (n *Node) getParticipantAddresses(participant *wire.Participant, attemptCount int) []string {
	var addresses []string
	if attemptCount%broadcastPeriod == 0 {
		for _, store := range n.info.Stores {
			if store.State != wire.StoreRecord_REPLACED {
				addresses = append(addresses, store.Address)
			}
		}
		return addresses
	}
	for _, storeID := range participant.StoreIds {
		addresses = append(addresses, n.info.FindStore(storeID).GetAddress())
	}
	return addresses
}

// findAppliedTransaction returns what the local replica of a region has applied of a transaction, or nil.
func (n *Node) findAppliedTransaction(regionID uint64, id *wire.TransactionID) *wire.TransactionState {
	if r := n.replicas.byRegionID[regionID]; r != nil && r.state != nil {
		return r.state.FindTransaction(txn.NewID(id))
	}
	return nil
}

func (n *Node) receiveQueryTransaction(to requester, query *wire.QueryTransaction) {
	if state := n.findAppliedTransaction(query.GetRegionId(), query.GetId()); state != nil {
		n.replyState(to, state)
		return
	}
	l := n.findDataLeader(to, query.GetRegionId())
	if l == nil {
		return
	}
	// A transaction that has its locks is about to be prepared. Refusing it would starve large ones.
	if t := l.findTransaction(txn.NewID(query.Id)); t != nil && t.phase == phaseLocked {
		t.requesters = append(t.requesters, to)
		return
	}
	l.proposeVerdict(to, query.Id, &wire.Command{Body: &wire.Command_Refuse{Refuse: query}})
}

func (n *Node) receiveResolve(to requester, resolve *wire.Resolve) {
	if r := n.replicas.byRegionID[resolve.GetRegionId()]; r != nil && r.leader != nil && resolve.CommitTimestamp != 0 {
		if t := r.leader.findTransaction(txn.NewID(resolve.Id)); t != nil && t.phase == phasePrepared {
			t.commitTimestamp = resolve.CommitTimestamp
		}
	}
	if !n.deferResolve(to, resolve) {
		n.executeResolve(to, resolve)
	}
}

func (n *Node) executeResolve(to requester, resolve *wire.Resolve) {
	if state := n.findAppliedTransaction(resolve.GetRegionId(), resolve.GetId()); state != nil && state.State != wire.TransactionState_PREPARED {
		n.replyState(to, state)
	} else if l := n.findDataLeader(to, resolve.GetRegionId()); l != nil {
		l.proposeResolve(to, resolve)
	}
}

func (l *leader) proposeResolve(to requester, resolve *wire.Resolve) {
	if t := l.findTransaction(txn.NewID(resolve.Id)); t != nil && t.phase >= phaseProposed {
		if t.recovery.isResolving && to.requestID == 0 {
			return
		}
		t.recovery.isResolving = true
	}
	l.proposeVerdict(to, resolve.Id, &wire.Command{Body: &wire.Command_Resolve{Resolve: resolve}})
}

// proposeVerdict proposes a refusal or a resolve, and answers with the state that results.
func (l *leader) proposeVerdict(to requester, wireID *wire.TransactionID, command *wire.Command) {
	id := txn.NewID(wireID)
	if t := l.findTransaction(id); t != nil && t.phase < phaseProposed {
		l.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "the transaction was aborted while it waited in region %d", l.regionID))
	}
	finishProposal := l.node.pacer.recordProposal()
	l.propose(command, func(_ uint64, failure *wire.Failure) {
		finishProposal()
		t := l.findTransaction(id)
		if failure != nil {
			if t != nil {
				t.recovery.isResolving = false
			}
			l.node.replyFailure(to, failure)
			return
		}
		state := l.state.FindTransaction(id)
		if t != nil && t.phase == phasePrepared && state.State != wire.TransactionState_PREPARED {
			l.endTransaction(t)
		}
		l.node.replyState(to, state)
	})
}
