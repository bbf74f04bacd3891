package mutation

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// reserveMargin is what a reservation allows beyond the time of two runs.
	reserveMargin = 50 * time.Millisecond
	minRetryDelay = time.Millisecond
	// divisionCount is the number of parts of a group that fails. Two divisions leave each member alone.
	divisionCount = 16
)

// retryAfter carries out what decideRetry returns for the error of an attempt. It blocks.
func (x *transaction) retryAfter(err error) {
	x.dropLargeValues()
	x.releaseMemory()
	_, isInternal := x.members[0].operation.(*transactCall)
	failure := attemptFailure{err: err, now: x.host.Now(), canQueue: x.canQueue(), isConfirmation: x.isConfirmation, isInternal: isInternal}
	decision := decideRetry(x.retryState, failure)
	if !decision.keepsReservation || !x.hasExactReservation() {
		x.releaseReservation()
	}
	x.retryState, x.isConfirmation = decision.state, false
	x.members[0].observeFailure(failure)
	if decision.reason != "" && !isInternal {
		x.metrics.retries.WithLabelValues(decision.reason).Inc()
	}
	if decision.stalled != nil {
		err = x.awaitStalledKey(decision.stalled)
	} else if decision.locked != nil {
		err = x.awaitLockedKey(decision.locked)
	}
	for _, m := range x.members {
		m.isOutcomeUnknown = m.isOutcomeUnknown || decision.isOutcomeUnknown
		m.failureCount++
	}
	if len(x.members) == 1 && errors.Is(failure.err, kv.ErrTooLate) {
		// A short timeout has to hold minLateCount attempts too.
		decision.plan.backoff.maxDelay = min(decision.plan.backoff.maxDelay, x.members[0].timeout/lateTimeDivisor/minLateCount)
		if isLast := x.recordLateAttempt(x.members[0], failure.now); isLast {
			decision.plan.backoff = backoff{}
		}
	}
	for _, m := range x.members {
		m.lastFailureTime = failure.now
	}
	x.applyMemberAction(decision.members, err)
	if decision.transfersKeys {
		x.transferKeys()
	}
	if len(x.members) == 0 {
		x.end()
	} else {
		x.scheduleAttempt(decision.plan)
	}
}

// applyMemberAction removes the members that do not take part in the next attempt.
func (x *transaction) applyMemberAction(action memberAction, err error) {
	switch action {
	case retryMembers:
		x.failMembers(x.host.Now(), err)
	case divideMembers:
		x.failMembers(x.host.Now(), err)
		x.divideGroup()
	case failMembers:
		x.failMembers(host.Forever, err)
	case separateMembers:
		x.separateMembers(math.MaxUint64)
	case separateOldMembers: // those at least half as old as the oldest, since a wrong clock expires many at once
		oldest := slices.MinFunc(x.members, func(a, b *member) int { return cmp.Compare(a.request.TimeMillis, b.request.TimeMillis) })
		x.separateMembers(max(oldest.request.TimeMillis, (oldest.request.TimeMillis+x.stamp.Timestamp/1000)/2))
	}
}

// failMembers ends the members with a deadline of at most maxDeadline.
func (x *transaction) failMembers(maxDeadline time.Duration, err error) {
	x.members = slices.DeleteFunc(x.members, func(m *member) bool {
		if m.deadline > maxDeadline {
			return false
		}
		x.retainLateness(m)
		m.fail(err)
		return true
	})
}

// separateMembers restarts the members whose request ids have a time of at most maxTimeMillis, and keeps them out of groups.
func (x *transaction) separateMembers(maxTimeMillis uint64) {
	x.members = slices.DeleteFunc(x.members, func(m *member) bool {
		if m.request.TimeMillis > maxTimeMillis {
			return false
		}
		m.isBatchingDisabled = true
		x.restartMember(m)
		return true
	})
}

// divideGroup moves the members to smaller groups. Running each alone at once would flood a hot key after a failover.
func (x *transaction) divideGroup() {
	for members := range slices.Chunk(x.members, getPartSize(len(x.members), divisionCount)) {
		part := &transaction{Transactor: x.Transactor, members: members, retryState: retryState{mode: modeGroupPart, divisionTime: x.divisionTime}}
		if len(members) == 1 {
			part.mode = modeSoloPart
		}
		x.host.Go(func() { part.scheduleAttempt(restartPlan) })
	}
	x.members = nil
}

func getPartSize(count, partCount int) int { return max(1, (count+partCount-1)/partCount) }

// restartMember retries m in a transaction of its own.
func (t *Transactor) restartMember(m *member) {
	x := &transaction{Transactor: t, members: []*member{m}}
	t.host.Go(func() { x.scheduleAttempt(restartPlan) })
}

// scheduleAttempt blocks until another attempt is likely to succeed, chooses its snapshot, and has it run.
func (x *transaction) scheduleAttempt(plan attemptPlan) {
	x.plan = plan
	x.sleepBeforeRetry(plan.backoff)
	for _, m := range x.members {
		m.setGrouped(x.isGroup())
	}
	committed, err := x.reserveKeys()
	if err == nil && len(x.members) > 0 {
		err = x.chooseSnapshot(plan.snapshot, committed)
	}
	switch {
	case len(x.members) == 0:
		x.end()
	case err != nil:
		x.receiveOutcome(kv.CommitResult{}, err)
	default:
		x.members[0].scheduleRun(x)
	}
}

func (x *transaction) sleepBeforeRetry(limits backoff) {
	if delayedCount := x.members[0].failureCount - limits.undelayedFailureCount; delayedCount > 0 && limits.maxDelay > 0 {
		limit := min(limits.maxDelay, minRetryDelay<<min(delayedCount-1, 16))
		host.Sleep(x.host, min(time.Duration(x.host.Uint64()%uint64(limit)), max(0, x.getTimeout())))
	}
}

// reserveKeys reserves the keys of the last attempt of a contended transaction, and returns a timestamp at or above the commits
// that it waited for. If storage refuses, it may move the members to another transaction.
func (x *transaction) reserveKeys() (kv.Timestamp, error) {
	first := x.members[0]
	last := cmp.Or(x.attempt, first.soloAttempt)
	if !x.isContended || last == nil {
		return 0, nil
	}
	if err := x.awaitTurn(last); err != nil || len(x.members) == 0 {
		return 0, err
	}
	if x.reservation != nil && x.reservation.Priority != first.priority {
		x.releaseReservation() // its member has left the group
	}
	x.reservation = new(*last)
	x.reservation.Priority, x.reservation.Reads = first.priority, predictReads(x.swapReservedReads(last.Reads), last.Reads)
	committed, err := x.store.Reserve(x.reservation, x.getReservationTime(), max(0, x.getTimeout()))
	switch locked, isLocked := errors.AsType[*kv.LockedError](err); {
	case isLocked && first.failsIfBlocked:
		return 0, newLockedCause(locked)
	case isLocked, errors.Is(err, kv.ErrConflict) && x.mergeIntoOwner(last):
		return 0, err
	case errors.Is(err, kv.ErrConflict) && x.turn != nil && x.computeTime > maxGroupRunTime:
		return 0, err // an unprotected run would only take a processor from the transaction that has the keys
	default: // any other error only leaves the next attempt unprotected
		return committed, nil
	}
}

func (x *transaction) getReservationTime() time.Duration {
	return 2*max(x.runTime, maxGroupRunTime) + reserveMargin
}

// chooseSnapshot sets x.stamp to a stamp that satisfies rule, at or above minTimestamp.
func (x *transaction) chooseSnapshot(rule snapshotRule, minTimestamp kv.Timestamp) error {
	minTimestamp = max(minTimestamp, x.stamp.Timestamp)
	if rule == laterSnapshot {
		minTimestamp = max(minTimestamp, x.stamp.Timestamp+1)
	}
	if newest := x.store.GetNewestStamp(); rule != freshSnapshot && newest.Timestamp >= minTimestamp {
		x.stamp = newest
		return nil
	}
	stamp, err := x.store.GetFreshStamp(max(0, x.getTimeout()))
	if err == nil {
		x.stamp, x.isStampFresh = stamp, true
	}
	return err
}

// hasExactReservation reports whether x has reserved the keys of its last attempt, and no others. Its next reservation then
// replaces the current reservation in every region.
func (x *transaction) hasExactReservation() bool {
	return x.reservation != nil && x.attempt != nil && x.reservation.Priority == x.members[0].priority &&
		slices.EqualFunc(x.reservation.Writes, x.attempt.Writes, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) }) &&
		slices.EqualFunc(x.reservation.Reads, x.attempt.Reads, func(a, b kv.Span) bool { return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) })
}

// releaseReservation does not block.
func (x *transaction) releaseReservation() {
	x.endReservation(x.reservation)
	x.reservation = nil
}

// endReservation accepts nil, and does not block.
func (t *Transactor) endReservation(reservation *kv.Transaction) {
	if reservation != nil {
		_, _ = t.store.Reserve(reservation, 0, 0) // or else it expires
	}
}
