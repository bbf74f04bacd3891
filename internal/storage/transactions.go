package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	// maxRegionTransactionCount bounds the transactions that hold or await a region's locks.
	maxRegionTransactionCount = 1024
	// maxPendingTimestampCount bounds the node's transactions that await the oracle.
	maxPendingTimestampCount = 1 << 15
	// lockWaitTimeout ends a wait for locks or for a timestamp. Nothing has been proposed by then.
	lockWaitTimeout = 2 * time.Second
	// maxReservationDuration bounds how long a vanished coordinator's reservation blocks writers.
	maxReservationDuration = 10 * time.Second
	// writesPerSeek is how many recent writes can be validated in memory for the cost of one seek on disk.
	writesPerSeek = 128
)

// phase is how far a transaction has come at one leader. The order is what makes timestamps
// resolvable: locks, then validation, then a timestamp requested after both, then the log.
type phase uint8

const (
	phaseWaiting  phase = iota // for locks
	phaseLocked                // validated; awaits its timestamp
	phaseProposed              // its locks now last until the entry is applied or the term ends
	phasePrepared              // durable, and in doubt until resolved
	phaseReserved              // a reservation whose spans no transaction writes any more
	phaseEnded
)

type transaction struct {
	txn.Lock
	prepare     *wire.Prepare // nil for a reservation
	phase       phase
	requesters  []requester // await the end of the phases before phasePrepared
	arrivalTime time.Duration
	deadline    time.Duration
	holdID      uint64
	recovery    recovery
	// commitTimestamp is set once a resolve has arrived that commits the transaction.
	commitTimestamp kv.Timestamp
}

func (l *leader) findTransaction(id txn.ID) *transaction { return l.transactionsByID[id] }

func (l *leader) addTransaction(t *transaction) {
	l.transactions = append(l.transactions, t)
	if t.prepare != nil {
		l.transactionsByID[txn.NewID(t.prepare.Id)] = t
	}
	l.keepTicking()
}

func (l *leader) receivePrepare(to requester, prepare *wire.Prepare) {
	n, id := l.node, txn.NewID(prepare.Id)
	if state := l.state.FindTransaction(id); state != nil && state.State != wire.TransactionState_TOO_OLD {
		n.replyState(to, state)
		return
	}
	if t := l.findTransaction(id); t != nil {
		t.requesters = append(t.requesters, to)
		return
	}
	// These failures are not final: another copy of the message may have been accepted.
	failure := l.refusals[id]
	if prepare.Term != l.term {
		failure = wire.NewFailure(wire.Failure_NOT_LEADER, "region %d is in term %d, not %d", l.regionID, l.term, prepare.Term)
	} else if failure == nil && id.SnapshotTimestamp < max(n.getTimestampBefore(n.tuning.TransactionRetention), l.state.Floors.GetTransaction()) {
		failure = wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "snapshot %d is older than %v", id.SnapshotTimestamp, n.tuning.TransactionRetention)
	}
	if failure != nil {
		n.replyFailure(to, failure)
		return
	}
	t := &transaction{
		Lock:    txn.Lock{Footprint: txn.NewFootprint(prepare), Priority: prepare.Priority.ToKV()},
		prepare: prepare, requesters: []requester{to}, arrivalTime: n.now, deadline: n.now + lockWaitTimeout,
	}
	l.addTransaction(t)
	if failure := checkLimits(prepare); failure != nil {
		l.refuse(t, failure)
		return
	}
	l.tryLock(t)
}

func checkLimits(prepare *wire.Prepare) *wire.Failure {
	for _, write := range prepare.Writes {
		if len(write.Key) > kv.MaxKeyBytes || len(write.Value) > kv.MaxValueBytes {
			return wire.NewFailure(wire.Failure_INVALID, "a write has a key of %d bytes and a value of %d; the limits are %d and %d",
				len(write.Key), len(write.Value), kv.MaxKeyBytes, kv.MaxValueBytes)
		}
	}
	for _, read := range prepare.Reads {
		if isEmptyRange(read.ToKV()) {
			return wire.NewFailure(wire.Failure_INVALID, "read span %v is empty", read.ToKV())
		}
	}
	if prepare.Record != nil && len(prepare.Record.Hash) != keys.RequestHashLength {
		return wire.NewFailure(wire.Failure_INVALID, "the request hash has %d bytes, not %d", len(prepare.Record.Hash), keys.RequestHashLength)
	}
	return nil
}

func isEmptyRange(span kv.Span) bool {
	return !span.IsPoint() && bytes.Compare(span.Start, span.End) >= 0
}

// tryLock takes a waiting transaction as far as it can go.
func (l *leader) tryLock(t *transaction) {
	if t.prepare == nil {
		l.tryReserve(t)
		return
	}
	decision := txn.Proceed
	for _, other := range l.transactions {
		if other != t && !other.precedes(t) {
			decision = max(decision, t.Decide(&other.Lock))
		}
	}
	// The record comes first: a request that committed must never be told that it did not.
	if stored := l.state.FindRequest(t.prepare.Record); stored != nil {
		l.answer(t, &wire.TransactionState{State: wire.TransactionState_DUPLICATE, Timestamp: stored.CommitTimestamp, Reply: stored.Reply})
		l.endTransaction(t)
		return
	}
	switch failure := l.state.CheckPrepare(t.prepare); {
	case failure != nil:
		l.refuse(t, failure)
	case len(l.transactions) > maxRegionTransactionCount || l.node.oracle.GetPendingCount() > maxPendingTimestampCount:
		l.refuse(t, wire.NewFailure(wire.Failure_OVERLOADED, "region %d has too many transactions in progress", l.regionID))
	case decision == txn.Die:
		l.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "an older transaction has conflicting locks in region %d", l.regionID))
	case decision == txn.Wait || l.split.excludes(t.prepare):
	case l.hasStaleRead(t):
		l.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "a key read in region %d changed after snapshot %d", l.regionID, t.prepare.Id.GetSnapshotTimestamp()))
	default:
		t.phase, t.Mode, t.LowerBound = phaseLocked, txn.Held, l.node.newest.Timestamp
		l.endReservation(t.Priority)
		l.node.recordLock(txn.NewID(t.prepare.Id))
		l.node.oracle.Request(func(stamp kv.Stamp) {
			l.node.observeStamp(stamp)
			if l.isCurrent() && t.phase == phaseLocked {
				l.proposePrepare(t, stamp)
			}
		})
	}
}

// precedes reports whether t is known to be committed at or below the snapshot of later. That one has
// then read t's writes, and gets a higher timestamp, so it need not wait until t's resolve is applied. An
// attempt of the same request must, to find t's record.
func (t *transaction) precedes(later *transaction) bool {
	return t.commitTimestamp != 0 && t.commitTimestamp <= later.prepare.Id.GetSnapshotTimestamp() &&
		(len(t.RequestHash) == 0 || !bytes.Equal(t.RequestHash, later.RequestHash))
}

func (l *leader) hasStaleRead(t *transaction) bool {
	snapshotTimestamp := t.prepare.Id.GetSnapshotTimestamp()
	if len(t.Reads) == 0 || l.state.Applied.MaxCommitTimestamp <= snapshotTimestamp {
		return false
	}
	isRead := func(key []byte) bool { return len(t.Reads.FindOverlap(kv.Span{Start: key})) > 0 }
	if isStale, isKnown := l.history.FindWriteAfter(snapshotTimestamp, writesPerSeek*len(t.Reads), isRead); isKnown {
		return isStale
	}
	isStale, err := mvcc.HasVersionAfter(l.node.disk.Flush(), t.Reads, snapshotTimestamp)
	disk.Check(err)
	return isStale
}

func (l *leader) proposePrepare(t *transaction, stamp kv.Stamp) {
	if stamp.CatalogVersion != t.prepare.CatalogVersion {
		l.refuse(t, wire.NewFailure(wire.Failure_CATALOG_CHANGED, "catalog version is %d, not %d", stamp.CatalogVersion, t.prepare.CatalogVersion))
		return
	}
	t.phase, t.LowerBound = phaseProposed, stamp.Timestamp-1
	command := &wire.Command{Body: &wire.Command_Prepare{Prepare: &wire.PreparedTransaction{Prepare: t.prepare, Timestamp: stamp.Timestamp}}}
	finishProposal := l.node.pacer.recordProposal()
	l.propose(command, func(_ uint64, failure *wire.Failure) {
		finishProposal()
		l.node.transfer.rate.recordCommit(l.node.now-t.arrivalTime, l.node.tuning.BatchInterval)
		switch {
		case !l.isCurrent():
		case failure != nil:
			l.refuse(t, failure)
		case len(t.prepare.Participants) == 0:
			l.answer(t, &wire.TransactionState{State: wire.TransactionState_COMMITTED, Timestamp: stamp.Timestamp})
			l.endTransaction(t)
		default:
			t.phase, t.deadline = phasePrepared, l.node.now+recoveryDelay
			l.publishPrepare(t.prepare, stamp)
			l.answer(t, l.state.FindTransaction(txn.NewID(t.prepare.Id)))
		}
	})
}

// restorePrepare rebuilds the locks of a transaction that an earlier term prepared.
func (l *leader) restorePrepare(prepared *wire.PreparedTransaction) {
	l.addTransaction(&transaction{
		Lock: txn.Lock{
			Footprint: txn.NewFootprint(prepared.Prepare), Priority: prepared.Prepare.Priority.ToKV(),
			Mode: txn.Held, LowerBound: prepared.Timestamp - 1,
		},
		prepare: prepared.Prepare, phase: phasePrepared, deadline: l.node.now,
	})
}

func (l *leader) answer(t *transaction, state *wire.TransactionState) {
	for _, to := range t.requesters {
		l.node.replyState(to, state)
	}
	t.requesters = nil
}

// refuse ends a transaction that has no live entry in the log.
func (l *leader) refuse(t *transaction, failure *wire.Failure) {
	if t.prepare != nil {
		// A copy of a transaction that committed alone leaves only its record, which may have expired or
		// moved with a split.
		record := t.prepare.Record
		isRecordLost := record != nil && (!l.state.Region.GetSpan().Contains(record.Anchor) || record.TimeMillis < l.state.Floors.GetRequestMillis())
		failure.IsFinal = len(t.prepare.Participants) > 0 || !isRecordLost
		l.refusals[txn.NewID(t.prepare.Id)] = failure
		l.node.metrics.refusalCount.WithLabelValues(failure.Code.String()).Inc()
	}
	for _, to := range t.requesters {
		l.node.replyFailure(to, failure)
	}
	l.endTransaction(t)
}

func (l *leader) endTransaction(t *transaction) {
	t.phase, l.transactions = phaseEnded, removeElement(l.transactions, t)
	if t.prepare != nil {
		delete(l.transactionsByID, txn.NewID(t.prepare.Id))
	}
	l.node.releaseHold(&t.holdID)
	l.hasNewRoom = true
	l.markChanged()
}

func (l *leader) tickTransactions() {
	for _, t := range slices.Clone(l.transactions) {
		switch {
		case l.node.now < t.deadline:
		case t.phase == phasePrepared:
			l.recoverTransaction(t)
		case t.phase == phaseLocked:
			l.refuse(t, wire.NewFailure(wire.Failure_UNAVAILABLE, "the oracle gave no timestamp within %v", lockWaitTimeout))
		case t.phase == phaseWaiting || t.phase == phaseReserved:
			l.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "locks in region %d were not released in time", l.regionID))
		}
	}
}

func (l *leader) receiveReserve(to requester, reserve *wire.Reserve) {
	if len(l.transactions) >= maxRegionTransactionCount {
		l.node.replyFailure(to, wire.NewFailure(wire.Failure_OVERLOADED, "region %d has too many transactions in progress", l.regionID))
		return
	}
	var spans []kv.Span
	for _, span := range reserve.Spans {
		if !isEmptyRange(span.ToKV()) {
			spans = append(spans, span.ToKV())
		}
	}
	l.endReservation(reserve.Priority.ToKV())
	t := &transaction{
		Lock:       txn.Lock{Footprint: txn.Footprint{Reads: txn.NewSpanSet(spans)}, Priority: reserve.Priority.ToKV()},
		requesters: []requester{to},
		deadline:   l.node.now + min(time.Duration(reserve.DurationMillis)*time.Millisecond, maxReservationDuration),
	}
	l.addTransaction(t)
	l.tryReserve(t)
}

// tryReserve answers once the writers in progress have ended, so that a snapshot taken afterwards
// stays valid.
func (l *leader) tryReserve(t *transaction) {
	isWriting := func(other *transaction) bool { return other.Mode == txn.Held && t.ConflictsWith(&other.Footprint) }
	if !slices.ContainsFunc(l.transactions, isWriting) {
		l.node.replyDone(t.requesters[0], 0, nil)
		t.phase, t.requesters = phaseReserved, nil
	}
}

func (l *leader) endReservation(priority kv.Priority) {
	if index := slices.IndexFunc(l.transactions, func(t *transaction) bool { return t.prepare == nil && t.Priority == priority }); index >= 0 {
		l.endTransaction(l.transactions[index])
	}
}
