// Package txn is the concurrency control of a region's leader, during one term: locks, validation, timestamps,
// resolves and their recovery. wire/transaction.proto specifies the protocol.
//
// The order of a transaction's phases is what makes reads exact: locks, then validation, then a timestamp that is
// requested after both, then the log. Conflicts follow wait-die: only older transactions wait, so no cycle can form
// across regions.
package txn

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

const (
	// maxTransactionCount bounds the transactions and reservations in progress in a region.
	maxTransactionCount = 1 << 14
	// maxTimeout bounds how long the locks or the reservation of a vanished coordinator block others.
	maxTimeout = 10 * time.Second
	// partWindow is how many parts of a transaction await the log at a time. Other transactions pass between them.
	partWindow = 3
	// maxSplitDoubtTime is how long a transaction may be prepared before a split stops waiting for its outcome.
	maxSplitDoubtTime = time.Second
	// unbounded is the lower bound of a transaction that has yet to ask for its timestamp.
	unbounded = kv.Timestamp(math.MaxUint64)
)

// Leader is what a Manager needs of its region's leader. No function is called back after Manager.Stop, or during
// the call that passed it.
type Leader interface {
	Now() time.Duration
	// WakeBy leads to a call of Manager.Tick at about that time, or earlier.
	WakeBy(time.Duration)
	// GetNewestTimestamp returns a timestamp that is below every one requested from now on.
	GetNewestTimestamp() kv.Timestamp
	// GetUnconfirmedTime is kv.Store.GetUnconfirmedTime.
	GetUnconfirmedTime() kv.Timestamp
	HasLiveQuorum() bool
	Reply(wire.Requester, *wire.Message)
	// Propose appends a command to the log, in the order of the calls. One that is not urgent may wait for another.
	Propose(command *format.Command, isUrgent bool, onApplied func(*wire.Failure))
	RequestGrant(request *wire.GrantRequest, onGranted func(kv.Stamp))
	CancelGrant(kv.TransactionID)
	// AskParticipant sends a recovery query to the stores of participant, or else to all.
	AskParticipant(participant *format.Participant, query *wire.QueryTransaction, isBroadcast bool)
	// SendPrepareNotice sends a message to a store, and expects no answer.
	SendPrepareNotice(storeID uint64, notice *wire.Message)
	// StartScan calls scan beside the region's other work, with an engine that has all the region's writes so far.
	StartScan(scan func(engine.Reader) error, onDone func())
}

// Metrics are shared by the regions of a node.
type Metrics struct {
	CommitCount, RecoveryCount prometheus.Counter
	RefusalCount               *prometheus.CounterVec // by code
	// The stages of a transaction.
	LockSeconds, TimestampSeconds, ReplicateSeconds, ResolveSeconds prometheus.Observer
}

// Config holds the dependencies of a Manager.
type Config struct {
	Leader  Leader
	State   *region.State
	Term    uint64
	Metrics *Metrics
	Memory  *Memory // of the node
	// Retention is the greatest age of a transaction's snapshot.
	Retention time.Duration
	// RequestRetention is the greatest age of a request that may still run.
	RequestRetention time.Duration
}

// Manager is not safe for concurrent use.
type Manager struct {
	Config
	locks        lockTable
	transactions []*transaction // and reservations
	byID         map[kv.TransactionID]*transaction
	reservations map[kv.Priority]*transaction
	// answers are those of ended transactions that left nothing in the state. A refusal needs no log entry, because
	// a prepare is valid in one term only.
	answers map[kv.TransactionID]*wire.Message
	// ready are the waiters of locks that have changed.
	ready []func()
	// hasGrant ends the marking of requests that raises the oracle's fence.
	hasGrant   bool
	mergeCount int // in this term
	// fenceRequestID is set while RaiseFence awaits its grant.
	fenceRequestID *kv.TransactionID
	// stayingSpan is set while a split keeps new transactions from the other keys.
	stayingSpan  *kv.Span
	splitWaiters []func()
	// meanResolveDelay is how long prepares have recently waited for their coordinators.
	meanResolveDelay time.Duration
}

type phase uint8

const (
	phaseLocking   phase = iota // awaits its parts, their locks or their validation
	phaseLocked                 // awaits its timestamp
	phaseProposed               // its locks now last until its outcome is known, or the term ends
	phasePrepared               // durable, and in doubt
	phaseResolving              // awaits the log entries of its outcome
	phaseReserved               // a reservation that has been granted
	phaseEnded
)

type transaction struct {
	id       kv.TransactionID
	priority kv.Priority
	index    int // in Manager.transactions
	phase    phase
	// request is the first part that arrived; it is nil for a reservation, and for a prepare of an earlier term.
	request    *wire.Prepare
	requesters []wire.Requester // await the end of the phases before phasePrepared
	parts      []*lock          // nil for those that have not arrived
	// The sizes of the arrivedCount parts that have, and the charge in Config.Memory.
	arrivedCount, byteCount, itemCount, reservedBytes int
	// lockedCount parts are held. loggedCount have been proposed in this phase, and appliedCount applied.
	lockedCount, loggedCount, appliedCount int
	isWaiting                              bool // for a lock, a split or a scan
	// isLookingUp is set while its request records are read. It may then be a copy of a transaction that has committed.
	isLookingUp bool
	// lowerBound is below the commit timestamp.
	lowerBound          kv.Timestamp
	commitTimestamp     kv.Timestamp // once it is known
	phaseTime, deadline time.Duration
	prepareTimestamps   map[uint64]kv.Timestamp // that the other participants have reported, by region id
	recovery            *recovery
	awaitedRegionIDs    []uint64 // whose silence has stalled its recovery, for Config.Memory
	lease               lease
	gracePeriod         time.Duration // follows deadline before phaseProposed, while its locks have hindered no other request
	mergeCount          int           // of the Manager, when the timestamp was requested
}

// NewManager starts a term, whose leader has applied every entry of the earlier ones. Their prepares get their locks
// back, and are recovered at once.
func NewManager(config Config) *Manager {
	m := &Manager{
		Config: config, locks: newLockTable(), byID: map[kv.TransactionID]*transaction{},
		reservations: map[kv.Priority]*transaction{}, answers: map[kv.TransactionID]*wire.Message{},
	}
	for _, prepared := range m.State.ListPrepares() {
		if !prepared.IsComplete() { // its other parts were valid in an earlier term only
			m.proposeRefusal(prepared.ID, nil)
			continue
		}
		t := &transaction{id: prepared.ID, priority: prepared.Parts[0].Priority.ToKV(), phase: phasePrepared, lowerBound: prepared.Timestamp - 1}
		for _, part := range prepared.Parts {
			held := newLock(t, part.Prepare, part.Reads)
			m.locks.put(held, true)
			t.parts = append(t.parts, held)
			t.countPart(held, held.getByteCount())
		}
		m.Memory.reserve(t, t.estimateMemoryBytes()) // a prepare that is durable cannot be refused
		m.byID[t.id] = t
		m.addTransaction(t, 0)
		if state := m.State.FindTransaction(t.id); state.State == wire.TransactionState_COMMITTED { // some of its parts
			m.commit(t, state.Timestamp)
		}
	}
	return m
}

func (m *Manager) addTransaction(t *transaction, timeout time.Duration) {
	t.index, t.phaseTime, m.transactions = len(m.transactions), m.Leader.Now(), append(m.transactions, t)
	m.setTimeout(t, timeout)
}

func (m *Manager) setTimeout(t *transaction, timeout time.Duration) {
	t.deadline = m.Leader.Now() + timeout
	m.Leader.WakeBy(t.deadline)
}

// startPhase reports the duration of the previous phase to stage.
func (m *Manager) startPhase(t *transaction, next phase, stage prometheus.Observer) {
	stage.Observe((m.Leader.Now() - t.phaseTime).Seconds())
	t.phase, t.phaseTime, t.loggedCount, t.appliedCount = next, m.Leader.Now(), 0, 0
}

func (m *Manager) awaitLock(l *lock, resume func()) {
	m.endGracePeriod(l.owner)
	l.waiters = append(l.waiters, resume)
}

func (m *Manager) wakeWaiters(l *lock) {
	m.ready, l.waiters = append(m.ready, l.waiters...), nil
}

func (m *Manager) releaseLock(l *lock) {
	if l != nil {
		m.endLookup(l)
		m.locks.remove(l)
		m.wakeWaiters(l)
	}
}

func (m *Manager) endTransaction(t *transaction) {
	if t.phase == phaseLocked {
		m.Leader.CancelGrant(t.id)
	}
	for _, part := range t.parts {
		m.releaseLock(part)
	}
	m.Memory.release(t)
	last := m.transactions[len(m.transactions)-1]
	m.transactions[t.index], last.index = last, t.index
	m.transactions[len(m.transactions)-1], m.transactions, t.phase = nil, m.transactions[:len(m.transactions)-1], phaseEnded
	if m.byID[t.id] == t {
		delete(m.byID, t.id)
	} else {
		delete(m.reservations, t.priority)
	}
}

// ResumeWaiters continues whatever waited for the locks that have changed, and reports whether there was any.
func (m *Manager) ResumeWaiters() bool {
	ready := m.ready
	m.ready = nil
	for _, resume := range ready {
		resume()
	}
	return len(ready) > 0
}

// Tick ends the waits that have timed out, and recovers the prepares that are due.
func (m *Manager) Tick() {
	now := m.Leader.Now()
	for index := len(m.transactions) - 1; index >= 0; index-- {
		switch t := m.transactions[index]; {
		case t.phase == phaseProposed || t.phase == phaseResolving:
		case now < t.deadline+t.gracePeriod:
			m.Leader.WakeBy(t.deadline + t.gracePeriod)
		case t.phase == phasePrepared:
			m.recoverTransaction(t)
		case t.phase == phaseLocked:
			m.refuse(t, wire.NewFailure(wire.Failure_UNAVAILABLE, "region %d got no timestamp in time, for lack of the oracle or of another participant", m.State.Region.Id))
		default:
			m.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "locks in region %d were not released in time", m.State.Region.Id))
		}
	}
}

// Stop ends the term. Its locks end with it, which is safe because the leader serves no more reads, and the next one
// finds every surviving proposal in its log.
func (m *Manager) Stop(failure *wire.Failure) {
	if m.fenceRequestID != nil {
		m.Leader.CancelGrant(*m.fenceRequestID)
	}
	for len(m.transactions) > 0 {
		if t := m.transactions[len(m.transactions)-1]; t.phase < phaseProposed {
			m.refuse(t, failure.CloneVT())
		} else {
			m.answer(t, failure.ToMessage())
			m.endTransaction(t)
		}
	}
}

// getSnapshotFloor returns the snapshot timestamp below which transactions are refused.
func (m *Manager) getSnapshotFloor() kv.Timestamp {
	return max(kv.SubtractDuration(m.Leader.GetNewestTimestamp(), m.Retention), m.State.Floors.GetTransaction())
}

// ForgetAnswers drops those of the transactions that are too old to be accepted, and reports whether any is left.
func (m *Manager) ForgetAnswers() bool {
	floor := m.getSnapshotFloor()
	for id := range m.answers {
		if id.SnapshotTimestamp < floor {
			delete(m.answers, id)
		}
	}
	return len(m.answers) > 0
}

// GetTransactionCount returns the number of transactions and reservations in progress.
func (m *Manager) GetTransactionCount() int { return len(m.transactions) }

// GetOldest returns the transaction with the lowest bound of its commit timestamp, among those whose resolve is not in
// the log. The bound is math.MaxUint64 if there is none.
func (m *Manager) GetOldest() (id kv.TransactionID, lowerBound kv.Timestamp, isInDoubt bool) {
	return m.findOldest(0)
}

// GetRecentLowerBound returns the bound of GetOldest for the transactions with a snapshot at or above minSnapshot, which
// excludes just those that have outlasted Retention. minSnapshot is 0 if none has.
func (m *Manager) GetRecentLowerBound() (minSnapshot, lowerBound kv.Timestamp) {
	floor := m.getSnapshotFloor()
	for _, t := range m.transactions {
		if t.lowerBound != unbounded && t.id.SnapshotTimestamp < floor {
			minSnapshot = max(minSnapshot, t.id.SnapshotTimestamp+1)
		}
	}
	_, lowerBound, _ = m.findOldest(minSnapshot)
	return minSnapshot, lowerBound
}

func (m *Manager) findOldest(minSnapshot kv.Timestamp) (id kv.TransactionID, lowerBound kv.Timestamp, isInDoubt bool) {
	lowerBound = unbounded
	for _, t := range m.transactions {
		if t.id.SnapshotTimestamp >= minSnapshot && t.lowerBound < lowerBound {
			id, lowerBound, isInDoubt = t.id, t.lowerBound, t.phase < phaseResolving
		}
	}
	return id, lowerBound, isInDoubt
}

// BeginSplit makes new transactions wait that have keys outside stayingSpan, until EndSplit.
func (m *Manager) BeginSplit(stayingSpan kv.Span) {
	m.stayingSpan = &stayingSpan
}

// IsReadyForSplit reports whether no transaction has had a lock outside the span of BeginSplit, except those that the split divides.
// The locks of these keep their keys here until the outcome, which is harmless: no request for a key that has left is accepted.
func (m *Manager) IsReadyForSplit() bool {
	return !slices.ContainsFunc(m.transactions, func(t *transaction) bool { return m.blocksSplit(t) && !m.isLongInDoubt(t) })
}

// HasLeavingLocks reports whether some transaction has had a lock outside the span of BeginSplit.
func (m *Manager) HasLeavingLocks() bool { return slices.ContainsFunc(m.transactions, m.blocksSplit) }

func (m *Manager) isLongInDoubt(t *transaction) bool {
	return t.phase == phasePrepared && m.Leader.Now()-t.phaseTime >= maxSplitDoubtTime
}

func (m *Manager) blocksSplit(t *transaction) bool {
	return slices.ContainsFunc(t.parts, func(part *lock) bool {
		return part != nil && (part.isHeld || t.phase == phaseResolving) && !region.IsInside(part.prepare, *m.stayingSpan)
	})
}

// IsSplitStalled reports whether the split waits for a transaction that awaits a lock, whose holder may await the split.
func (m *Manager) IsSplitStalled() bool {
	return slices.ContainsFunc(m.transactions, func(t *transaction) bool {
		isQueued := slices.ContainsFunc(t.parts, func(part *lock) bool { return part != nil && part.serial != 0 && !part.isHeld })
		return isQueued && m.blocksSplit(t)
	})
}

// EndSplit ends the effect of BeginSplit.
func (m *Manager) EndSplit() {
	m.ready, m.splitWaiters, m.stayingSpan = append(m.ready, m.splitWaiters...), nil, nil
}
