package txn

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/history"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/region"
)

const (
	maxPartCount = 1 << 14
	// maxSpanGrowthBytes is what the coordinator may add to a transaction by clipping its read spans to the region's bounds.
	maxSpanGrowthBytes = 2 * kv.MaxKeyBytes
	// writesPerSeek is how many recent writes can be validated in memory for the cost of one seek on disk.
	writesPerSeek = 128
	// maxIntentKeyCount is the number of written keys above which the oracle is told only their span in each bucket.
	maxIntentKeyCount = 64
)

func newStateMessage(state *wire.TransactionState) *wire.Message {
	return &wire.Message{Body: &wire.Message_TransactionState{TransactionState: state}}
}

// ReceivePrepare takes one part of a transaction as far as it can go.
func (m *Manager) ReceivePrepare(to wire.Requester, prepare *wire.Prepare) {
	t := m.byID[prepare.GetId().ToKV()]
	if t == nil || t.phase >= phasePrepared {
		if answer := m.findAnswer(prepare, t); answer != nil {
			m.Leader.Reply(to, &wire.Message{Body: answer.Body})
			return
		}
		t = m.startTransaction(prepare)
	}
	t.addRequester(to)
	if t.phase != phaseLocking {
		return
	}
	if failure := m.checkPart(t, prepare); failure != nil {
		m.refuse(t, failure)
	} else if t.parts[prepare.PartIndex] == nil {
		m.addPart(t, prepare)
	}
}

func (m *Manager) addPart(t *transaction, prepare *wire.Prepare) {
	part := newLock(t, format.NewPrepare(prepare), prepare.Reads)
	part.absentKeys, t.parts[prepare.PartIndex] = prepare.AbsentKeys, part
	t.countPart(part, part.getByteCount())
	switch {
	case t.byteCount > kv.MaxTransactionBytes+maxSpanGrowthBytes:
		m.refuse(t, wire.NewFailure(wire.Failure_INVALID, "a transaction has over %d bytes in region %d, and the limit is %d", t.byteCount, m.State.Region.Id, kv.MaxTransactionBytes))
	case !part.absentKeys.IsValid(part.isWrittenKey): // only the lock of its write keeps a key absent
		m.refuse(t, wire.NewFailure(wire.Failure_INVALID, "each absent key must be a key that the same part writes"))
	default:
		m.advanceLocks(t)
	}
}

func (t *transaction) addRequester(to wire.Requester) {
	if !slices.Contains(t.requesters, to) {
		t.requesters = append(t.requesters, to)
	}
}

// findAnswer returns nil if the transaction is new. t may be nil.
func (m *Manager) findAnswer(prepare *wire.Prepare, t *transaction) *wire.Message {
	id := prepare.GetId().ToKV()
	switch state := m.State.FindTransaction(id); {
	case state != nil && state.State != wire.TransactionState_TOO_OLD:
		return newStateMessage(state)
	case t != nil: // aborted before all its parts were applied
		return newStateMessage(&wire.TransactionState{State: wire.TransactionState_ABORTED})
	// The next two failures are not final: another copy of the message may have been accepted.
	case prepare.GetTerm() != m.Term:
		return wire.NewFailure(wire.Failure_NOT_LEADER, "region %d is in term %d, not %d", m.State.Region.Id, m.Term, prepare.GetTerm()).ToMessage()
	case m.answers[id] == nil && id.SnapshotTimestamp < m.getSnapshotFloor():
		return wire.NewFailure(wire.Failure_SNAPSHOT_TOO_OLD, "snapshot %d is older than %v", id.SnapshotTimestamp, m.Retention).ToMessage()
	}
	return m.answers[id]
}

func (m *Manager) startTransaction(prepare *wire.Prepare) *transaction {
	t := &transaction{
		id: prepare.Id.ToKV(), priority: prepare.Priority.ToKV(), request: prepare,
		parts: make([]*lock, min(prepare.PartCount, maxPartCount)), lowerBound: unbounded,
	}
	m.byID[t.id] = t
	timeout := min(time.Duration(prepare.TimeoutMillis)*time.Millisecond, maxTimeout)
	t.gracePeriod = min(time.Duration(prepare.GraceMillis)*time.Millisecond, maxTimeout-timeout)
	m.addTransaction(t, timeout)
	m.startLease(t, prepare.LeaseMillis)
	return t
}

func (t *transaction) commitsAlone() bool {
	return len(t.request.GetParticipants()) <= 1 && t.request.GetPartCount() == 1
}

func (m *Manager) checkPart(t *transaction, prepare *wire.Prepare) *wire.Failure {
	var previous []byte
	isWriteValid := func(write kv.Pair) bool {
		isValid := bytes.Compare(previous, write.Key) < 0 && len(write.Key) <= kv.MaxKeyBytes && len(write.Value) <= kv.MaxValueBytes
		previous = write.Key
		return isValid
	}
	areVersionsValid := func(versions kv.Pair) bool {
		return kv.AreGroupVersionsValid(versions.Value, uint64(prepare.TimestampCount))
	}
	isRecordInvalid := func(record *wire.RequestRecord) bool {
		return len(record.Hash) != keys.RequestHashLength || record.TimeMillis >= keys.RequestMillisLimit
	}
	isLocal := func(participant *wire.Participant) bool { return participant.RegionId == m.State.Region.Id }
	switch {
	case int(prepare.PartCount) != len(t.parts) || prepare.PartIndex >= prepare.PartCount:
		return wire.NewFailure(wire.Failure_INVALID, "a prepare is part %d of %d; the limit is %d parts", prepare.PartIndex, prepare.PartCount, maxPartCount)
	case !slices.ContainsFunc(prepare.Participants, isLocal):
		return wire.NewFailure(wire.Failure_INVALID, "the participants of a prepare lack region %d", m.State.Region.Id)
	case t.parts[0] == nil && prepare.PartIndex > 0 && len(m.transactions) > maxTransactionCount: // tryLock would not see it
		return m.newOverloadedFailure()
	case !kv.PackedPairs(prepare.Writes).IsValid(isWriteValid):
		return wire.NewFailure(wire.Failure_INVALID, "writes must ascend, with keys of at most %d bytes and values of at most %d", kv.MaxKeyBytes, kv.MaxValueBytes)
	case !kv.PackedPairs(prepare.GroupVersions).IsValid(areVersionsValid):
		return wire.NewFailure(wire.Failure_INVALID, "the versions of a key must ascend within the %d timestamps of their group", prepare.TimestampCount)
	case !isSpanSet(prepare.Reads):
		return wire.NewFailure(wire.Failure_INVALID, "read spans must ascend, and be neither empty nor overlapping")
	case slices.ContainsFunc(prepare.Records, isRecordInvalid):
		return wire.NewFailure(wire.Failure_INVALID, "a request needs a hash of %d bytes and a time below %d ms", keys.RequestHashLength, keys.RequestMillisLimit)
	}
	return nil
}

func (m *Manager) newOverloadedFailure() *wire.Failure {
	return wire.NewFailure(wire.Failure_OVERLOADED, "region %d has its limit of %d transactions in progress", m.State.Region.Id, maxTransactionCount)
}

func isSpanSet(spans kv.PackedSpans) bool {
	var previous kv.Span
	return spans.IsValid(func(span kv.Span) bool {
		isValid := !span.IsEmpty() && bytes.Compare(previous.Start, span.Start) < 0 && !previous.Contains(span.Start)
		previous = span
		return isValid
	})
}

// advanceLocks locks and validates the parts that have arrived, in order, and then asks for the timestamp.
func (m *Manager) advanceLocks(t *transaction) {
	lockedCount := t.lockedCount
	for t.phase == phaseLocking && !t.isWaiting {
		switch {
		case t.lockedCount == len(t.parts):
			m.requestTimestamp(t)
		case t.parts[t.lockedCount] != nil:
			m.tryLock(t, t.parts[t.lockedCount])
		default:
			if t.lockedCount > lockedCount {
				m.acknowledgeParts(t)
			}
			return
		}
	}
}

func (m *Manager) acknowledgeParts(t *transaction) {
	for _, to := range t.requesters {
		m.Leader.Reply(to, newStateMessage(&wire.TransactionState{State: wire.TransactionState_RECEIVING, LockedPartCount: uint32(t.lockedCount)}))
	}
}

// startWait returns the function that ends the wait.
func (m *Manager) startWait(t *transaction) (resume func()) {
	t.isWaiting = true
	return func() {
		t.isWaiting = false
		m.advanceLocks(t)
	}
}

func (m *Manager) tryLock(t *transaction, part *lock) {
	if !m.updateLookup(t, part) {
		return
	}
	var holder *lock
	mustDie := false
	m.locks.visitConflicts(part, func(other *lock) bool {
		// An equal priority is the transaction's reservation, or an earlier attempt that is about to end.
		if mustDie = other.owner.priority.IsOlder(t.priority); other.isHeld {
			holder = other
		}
		if mustDie {
			m.endGracePeriod(other.owner)
		}
		return !mustDie
	})
	// The records come first: a request that committed must never be told that it did not.
	if duplicates := m.findDuplicates(part); len(duplicates) > 0 {
		m.endWithAnswer(t, newStateMessage(&wire.TransactionState{State: wire.TransactionState_DUPLICATE, Duplicates: duplicates}))
		return
	}
	regionID := m.State.Region.Id
	switch failure := m.State.CheckPrepare(part.prepare); {
	case failure != nil:
		m.refuse(t, failure)
	case m.hasExpiredRequest(t, part):
		m.refuse(t, wire.NewFailure(wire.Failure_REQUEST_EXPIRED, "the time of a request is more than %v ago", m.RequestRetention))
	case !m.Leader.HasLiveQuorum():
		m.refuse(t, wire.NewFailure(wire.Failure_NOT_LEADER, "the leader of region %d has no quorum", regionID))
	case len(m.transactions) > maxTransactionCount:
		m.refuse(t, m.newOverloadedFailure())
	case mustDie:
		m.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "an older transaction has conflicting locks in region %d", regionID))
	case !m.Memory.reserve(t, t.estimateMemoryBytes()):
		m.refuse(t, m.Memory.newFailure(regionID))
	case holder != nil:
		m.locks.put(part, false)
		m.awaitLock(holder, m.startWait(t))
	case m.stayingSpan != nil && !region.IsInside(part.prepare, *m.stayingSpan) && !m.blocksSplit(t):
		m.splitWaiters = append(m.splitWaiters, m.startWait(t))
	default:
		m.locks.put(part, true)
		m.validate(t, part)
	}
}

// hasExpiredRequest requires that the oracle and the coordinator agree, since either clock may be ahead.
func (m *Manager) hasExpiredRequest(t *transaction, part *lock) bool {
	nowMillis := min(t.request.WallClockMillis, m.Leader.GetNewestTimestamp()/1000)
	return slices.ContainsFunc(part.prepare.Records, func(record *format.RequestRecord) bool {
		return record.RestoredTimestamp == 0 && record.TimeMillis+uint64(m.RequestRetention.Milliseconds()) < nowMillis
	})
}

// findDuplicates ignores the records that a restore has expired or is replacing. A server that ran before it may have refused
// a request that the backup has as committed.
func (m *Manager) findDuplicates(part *lock) []*wire.CommittedRequest {
	return slices.DeleteFunc(slices.Clone(part.lookup.Duplicates), func(committed *wire.CommittedRequest) bool {
		return committed.TimeMillis < m.State.Floors.GetRequestMillis()
	})
}

// updateLookup reports whether part.lookup is current. Otherwise t waits for a read of the disk, without the locks of part.
func (m *Manager) updateLookup(t *transaction, part *lock) bool {
	if part.lookup != nil && !part.lookup.IsOutdated {
		return true
	}
	m.endLookup(part)
	part.lookup = m.State.StartLookup(part.prepare.Records, part.absentKeys)
	if part.lookup.NeedsRead() {
		resume := m.startWait(t)
		t.isLookingUp = true
		m.Leader.StartScan(part.lookup.Read, func() {
			t.isLookingUp = false
			resume()
		})
	}
	return !part.lookup.NeedsRead()
}

func (m *Manager) endLookup(part *lock) {
	if part.lookup != nil {
		m.State.EndLookup(part.lookup)
		part.lookup = nil
	}
}

// validate checks a part that has its locks. Recent commits usually decide that; a scan may take long, so it runs
// beside the region's other work.
func (m *Manager) validate(t *transaction, part *lock) {
	snapshotTimestamp, isStale, isKnown := t.id.SnapshotTimestamp, false, true
	if len(part.reads) > 0 {
		isStale, isKnown = m.State.History.FindWriteAfter(snapshotTimestamp, part.reads, writesPerSeek*len(part.reads))
	}
	hasKey := part.lookup.HasValue
	m.endLookup(part)
	finish := func() {
		switch {
		case t.phase != phaseLocking:
		case isStale:
			m.refuse(t, wire.NewFailure(wire.Failure_CONFLICT, "a key read in region %d changed after snapshot %d", m.State.Region.Id, snapshotTimestamp))
		case hasKey:
			m.refuse(t, wire.NewFailure(wire.Failure_KEY_EXISTS, "a key in region %d has a value", m.State.Region.Id))
		default:
			t.lockedCount++
		}
	}
	if isKnown || hasKey {
		finish()
		return
	}
	// A range may hold any number of tombstones, while the history is bounded.
	var recent *history.History
	if m.State.History.IsComplete(snapshotTimestamp) && slices.ContainsFunc(part.reads, func(span kv.Span) bool { return !span.IsPoint() }) {
		recent = m.State.History.CloneAbove(snapshotTimestamp)
	}
	resume := m.startWait(t)
	m.Leader.StartScan(func(reader engine.Reader) (err error) {
		if recent != nil {
			isStale, _ = recent.FindWriteAfter(snapshotTimestamp, part.reads, math.MaxInt)
			return nil
		}
		isStale, err = mvcc.HasVersionAfter(reader, part.reads, snapshotTimestamp)
		return err
	}, func() {
		if finish(); t.phase == phaseLocking && t.lockedCount < len(t.parts) {
			m.acknowledgeParts(t)
		}
		resume()
	})
}

func (m *Manager) requestTimestamp(t *transaction) {
	m.startPhase(t, phaseLocked, m.Metrics.LockSeconds)
	t.lowerBound, t.mergeCount = m.Leader.GetNewestTimestamp(), m.mergeCount
	if reservation := m.reservations[t.priority]; reservation != nil {
		m.endTransaction(reservation)
	}
	var spans kv.PackedSpans
	for _, part := range t.parts {
		switch keys := part.writes; {
		case len(keys) > maxIntentKeyCount || len(keys) > 1 && len(t.parts) > 1:
			spans = m.State.AppendCoveringSpans(spans, keys)
		default:
			for _, key := range keys {
				spans = spans.Append(kv.Span{Start: key})
			}
		}
	}
	m.Leader.RequestGrant(&wire.GrantRequest{
		Id: t.request.Id, RegionId: m.State.Region.Id, ParticipantCount: cmp.Or(t.request.ParticipantCount, uint32(len(t.request.Participants))),
		TimestampCount: t.request.TimestampCount, WrittenSpans: spans, IsNewLeader: !m.hasGrant,
	}, func(stamp kv.Stamp) { m.receiveGrant(t, stamp) })
}

func (m *Manager) receiveGrant(t *transaction, stamp kv.Stamp) {
	m.observeGrant(t.mergeCount)
	if t.phase != phaseLocked {
		return
	}
	if stamp.CatalogVersion != t.request.CatalogVersion {
		m.refuse(t, wire.NewFailure(wire.Failure_CATALOG_CHANGED, "catalog version is %d, not %d", stamp.CatalogVersion, t.request.CatalogVersion))
		return
	}
	latestTime := max(stamp.Timestamp, m.Leader.GetUnconfirmedTime())
	if validUntil := t.request.ValidUntil; validUntil != 0 && latestTime >= validUntil {
		m.refuse(t, wire.NewFailure(wire.Failure_TOO_LATE, "the time %d is not below %d, until which the transaction is valid", latestTime, validUntil))
		return
	}
	// Only a copy of a transaction that has ended can be granted a timestamp from before its locks.
	if stamp.Timestamp <= t.lowerBound {
		m.refuse(t, wire.NewFailure(wire.Failure_UNAVAILABLE, "timestamp %d is not above %d, at which region %d locked", stamp.Timestamp, t.lowerBound, m.State.Region.Id))
		return
	}
	m.startPhase(t, phaseProposed, m.Metrics.TimestampSeconds)
	t.lowerBound, t.gracePeriod = stamp.Timestamp-1, 0
	for _, part := range t.parts {
		if part.prepare.Timestamp = stamp.Timestamp; t.commitsAlone() {
			part.prepare.Reads = nil // no later leader needs its locks
		}
		m.wakeWaiters(part)
	}
	m.proposeParts(t)
}

func (m *Manager) proposeParts(t *transaction) {
	for ; t.loggedCount < min(len(t.parts), t.appliedCount+partWindow); t.loggedCount++ {
		command := &format.Command{Body: &format.Command_Prepare{Prepare: t.parts[t.loggedCount].prepare}}
		m.Leader.Propose(command, true, func(failure *wire.Failure) { m.finishPart(t, failure) })
	}
}

func (m *Manager) finishPart(t *transaction, failure *wire.Failure) {
	if t.phase != phaseProposed {
		return
	}
	timestamp := t.lowerBound + 1
	switch t.appliedCount++; {
	case failure != nil:
		m.refuse(t, failure)
	case t.appliedCount < len(t.parts):
		m.proposeParts(t)
	case t.commitsAlone():
		m.Metrics.ReplicateSeconds.Observe((m.Leader.Now() - t.phaseTime).Seconds())
		m.countCommit(t)
		committed := newStateMessage(&wire.TransactionState{State: wire.TransactionState_COMMITTED, Timestamp: timestamp})
		if len(t.request.Records) == 0 { // otherwise its record answers a copy
			m.answers[t.id] = committed
		}
		m.answer(t, committed)
		m.endTransaction(t)
	default:
		m.startPhase(t, phasePrepared, m.Metrics.ReplicateSeconds)
		m.answer(t, newStateMessage(&wire.TransactionState{State: wire.TransactionState_PREPARED, Timestamp: timestamp}))
		m.sendPrepareNotices(t)
		m.setTimeout(t, m.getRecoveryDelay())
		if t.commitTimestamp != 0 {
			m.commit(t, t.commitTimestamp)
		} else if t.prepareTimestamps != nil {
			m.commitIfAllPrepared(t)
		}
	}
}

func (m *Manager) countCommit(t *transaction) {
	if slices.ContainsFunc(t.parts, func(part *lock) bool { return len(part.writes) > 0 }) {
		m.Metrics.CommitCount.Inc()
	}
}

func (m *Manager) answer(t *transaction, answer *wire.Message) {
	for _, to := range t.requesters {
		m.Leader.Reply(to, &wire.Message{Body: answer.Body})
	}
	t.requesters = nil
}

func (m *Manager) endWithAnswer(t *transaction, answer *wire.Message) {
	if t.request != nil {
		m.answers[t.id] = answer
	}
	m.answer(t, answer)
	m.endTransaction(t)
}

// refuse ends a transaction that can no longer be prepared.
func (m *Manager) refuse(t *transaction, failure *wire.Failure) {
	if t.request != nil {
		// A copy of a transaction that committed alone leaves only its records, which may have expired, have moved with
		// a split, or be unread.
		isLost := func(record *wire.RequestRecord) bool {
			return t.isLookingUp || !m.State.Region.GetSpan().Contains(record.RoutingKey) || record.TimeMillis < m.State.Floors.GetRequestMillis()
		}
		failure.IsFinal = !t.commitsAlone() || !slices.ContainsFunc(t.request.Records, isLost)
		m.Metrics.RefusalCount.WithLabelValues(failure.Code.String()).Inc()
		// After another failure, the coordinator needs that failure and not the ABORTED of a participant with a notice.
		if failure.IsFinal && failure.Code == wire.Failure_CONFLICT {
			m.sendAbortNotices(t)
		}
	}
	m.endWithAnswer(t, failure.ToMessage())
}
