package txn

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

const (
	// A prepare waits for its coordinator recoveryDelayFactor times as long as is usual, within these bounds. The
	// period of its queries grows between them too. Both keep queries from adding to an overload.
	minRecoveryDelay    = 150 * time.Millisecond
	maxRecoveryDelay    = 450 * time.Millisecond
	recoveryDelayFactor = 4
	// minRecoveryProgress is the number of answers in one period after which the next has no queries.
	minRecoveryProgress = 16
)

// recovery decides a prepared transaction without its coordinator. The transaction is committed
// exactly when every participant has prepared it, so the leader asks each to report its prepare or
// to refuse it for good. One that has wire.UnlistedRegionID among its participants polls the first for the outcome.
type recovery struct {
	attemptCount int
	knownCount   int // of transaction.prepareTimestamps, at the last attempt
}

func (m *Manager) getRecoveryDelay() time.Duration {
	return min(max(recoveryDelayFactor*m.meanResolveDelay, minRecoveryDelay), maxRecoveryDelay)
}

// ReceiveResolve takes the outcome of a transaction from its coordinator.
func (m *Manager) ReceiveResolve(resolve *wire.Resolve) {
	id, timestamp := resolve.GetId().ToKV(), resolve.GetCommitTimestamp()
	aborted := newStateMessage(&wire.TransactionState{State: wire.TransactionState_ABORTED})
	switch t := m.byID[id]; {
	case t == nil && timestamp == 0 && m.answers[id] == nil: // it may have overtaken the prepare
		m.answers[id] = aborted
	case t == nil || t.phase == phaseResolving || t.phase == phaseProposed && t.commitsAlone():
	case t.isLookingUp && timestamp != 0:
	case t.phase < phaseProposed:
		m.endWithAnswer(t, aborted)
	case timestamp == 0:
		m.abort(t, true)
	case timestamp <= t.lowerBound: // malformed; recovery will decide
	case t.phase == phaseProposed: // a follower has applied the prepare first, and reported it
		t.commitTimestamp = timestamp
	default:
		m.meanResolveDelay += (m.Leader.Now() - t.phaseTime - m.meanResolveDelay) / 8
		m.commit(t, timestamp)
	}
}

// commit writes the rows and ends the locks at once, since the outcome is a fact. Only the log waits for the resolve.
func (m *Manager) commit(t *transaction, timestamp kv.Timestamp) {
	m.startPhase(t, phaseResolving, m.Metrics.ResolveSeconds)
	m.countCommit(t)
	t.commitTimestamp = timestamp
	m.commitParts(t)
}

func (m *Manager) commitParts(t *transaction) {
	prepared := m.State.Prepares[t.id]
	for ; t.loggedCount < min(len(t.parts), t.appliedCount+partWindow); t.loggedCount++ {
		part := prepared.Parts[t.loggedCount-t.appliedCount]
		m.State.WritePart(prepared, part, t.commitTimestamp)
		m.releaseLock(t.parts[t.loggedCount])
		resolve := &format.Resolve{Id: part.Id, CommitTimestamp: t.commitTimestamp, PartIndex: part.PartIndex}
		m.Leader.Propose(&format.Command{Body: &format.Command_Resolve{Resolve: resolve}}, len(t.parts) > 1 || t.recovery != nil, func(*wire.Failure) {
			if t.appliedCount++; t.appliedCount == len(t.parts) {
				m.endTransaction(t)
			} else {
				m.commitParts(t)
			}
		})
	}
}

// abort ends the locks at once if isCertain, and otherwise when the log has the abort.
func (m *Manager) abort(t *transaction, isCertain bool) {
	m.startPhase(t, phaseResolving, m.Metrics.ResolveSeconds)
	if isCertain {
		m.answer(t, newStateMessage(&wire.TransactionState{State: wire.TransactionState_ABORTED}))
		for _, part := range t.parts {
			m.releaseLock(part)
		}
	}
	resolve := &format.Resolve{Id: format.NewTransactionID(t.id)}
	m.Leader.Propose(&format.Command{Body: &format.Command_Resolve{Resolve: resolve}}, t.recovery != nil, func(*wire.Failure) { m.endTransaction(t) })
}

func (m *Manager) recoverTransaction(t *transaction) {
	regionID := m.State.Region.Id
	if t.recovery == nil {
		t.recovery = &recovery{}
		m.Metrics.RecoveryCount.Inc()
	}
	t.recovery.attemptCount++
	m.setTimeout(t, min(minRecoveryDelay*time.Duration(1+(t.recovery.attemptCount-1)/2), maxRecoveryDelay))
	// The doubt lasts as long as another participant is down. Waiters that have timed out do not register again.
	for _, part := range t.parts {
		m.wakeWaiters(part)
	}
	// While answers arrive, repeated queries would only delay the rest.
	hasProgress := t.recovery.attemptCount > 1 && len(t.prepareTimestamps) >= t.recovery.knownCount+minRecoveryProgress
	if t.recovery.knownCount = len(t.prepareTimestamps); hasProgress {
		return
	}
	participants := t.parts[0].prepare.Participants
	isPolling := participants[len(participants)-1].RegionId == wire.UnlistedRegionID
	if isPolling {
		participants = participants[:1]
	}
	var awaitedRegionIDs []uint64
	for _, participant := range participants {
		if isPolling || !m.isKnownToBePrepared(t, participant) {
			query := &wire.QueryTransaction{RegionId: participant.RegionId, Id: wire.NewTransactionID(t.id), AskingRegionId: regionID}
			m.Leader.AskParticipant(participant, query, t.recovery.attemptCount > 1)
			awaitedRegionIDs = append(awaitedRegionIDs, participant.RegionId)
		}
	}
	if t.isRecoveryStalled() {
		m.Memory.setAwaitedRegions(t, awaitedRegionIDs)
	}
	m.commitIfAllPrepared(t)
}

// ReceiveRecoveryAnswer takes what another participant has recorded. A notice may precede the local prepare.
func (m *Manager) ReceiveRecoveryAnswer(answer *wire.RecoveryAnswer) {
	t, state := m.byID[answer.GetQuery().GetId().ToKV()], answer.GetState()
	if t != nil && state.GetState() == wire.TransactionState_PREPARED {
		t.recordPrepare(answer.Query.RegionId, state.Timestamp)
	}
	if t == nil || t.phase != phasePrepared {
		return
	}
	switch state.GetState() {
	case wire.TransactionState_PREPARED:
		m.commitIfAllPrepared(t)
	case wire.TransactionState_COMMITTED:
		if state.Timestamp > t.lowerBound {
			m.commit(t, state.Timestamp)
		}
	case wire.TransactionState_ABORTED:
		m.abort(t, true)
	// A commit's outcome is kept until this region's log has its resolve, so no record means abort. But this leader
	// may be deposed, and its successor may have logged that resolve.
	case wire.TransactionState_TOO_OLD:
		m.abort(t, false)
	}
}

// NewQueryAnswer returns the message that reports state to the sender of query.
func NewQueryAnswer(query *wire.QueryTransaction, state *wire.TransactionState) *wire.Message {
	if query.AskingRegionId == 0 {
		return newStateMessage(state)
	}
	return &wire.Message{Body: &wire.Message_RecoveryAnswer{RecoveryAnswer: &wire.RecoveryAnswer{Query: query, State: state}}}
}

// ReceiveQuery handles a query about a transaction of which the state has no record.
func (m *Manager) ReceiveQuery(to wire.Requester, query *wire.QueryTransaction) {
	id := query.GetId().ToKV()
	switch t := m.byID[id]; {
	// The participant has its grant and no longer asks for one, so after a failover of the oracle none comes here.
	case t != nil && t.phase == phaseLocked && query.AskingRegionId != 0:
		m.refuse(t, wire.NewFailure(wire.Failure_UNAVAILABLE, "region %d lacks the timestamp that region %d has", m.State.Region.Id, query.AskingRegionId))
		fallthrough
	case t == nil:
		m.proposeRefusal(id, func() { m.Leader.Reply(to, NewQueryAnswer(query, m.State.FindTransaction(id))) })
	// One in progress is about to be prepared, or to time out. Refusing it would starve large ones. A participant asks again.
	case query.AskingRegionId == 0:
		t.addRequester(to)
	}
}

// proposeRefusal calls onApplied, which may be nil, once the state has a record of the transaction.
func (m *Manager) proposeRefusal(id kv.TransactionID, onApplied func()) {
	if m.answers[id] == nil {
		m.answers[id] = wire.NewFailure(wire.Failure_UNAVAILABLE, "region %d is refusing the transaction", m.State.Region.Id).ToMessage()
	}
	m.Leader.Propose(&format.Command{Body: &format.Command_Refuse{Refuse: format.NewTransactionID(id)}}, true, func(failure *wire.Failure) {
		if onApplied != nil && failure == nil { // a frozen region records nothing, and is asked again
			onApplied()
		}
	})
}
