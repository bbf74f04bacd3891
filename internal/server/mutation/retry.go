package mutation

import (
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
	// maxConflictDelay is short because the lock that caused a conflict ends within one commit.
	maxConflictDelay = 8 * time.Millisecond
	maxRetryDelay    = 100 * time.Millisecond
	// divisionCount is the number of parts of a group that fails. Two divisions leave each member alone.
	divisionCount = 16
)

// The reasons for a retry, which label its counter.
const (
	retryQueued      = "queued"
	retryConflict    = "conflict"
	retryKeyExists   = "key_exists"
	retryDuplicate   = "duplicate_in_group"
	retryStale       = "stale_snapshot"
	retryUnavailable = "unavailable"
	retryUnknown     = "outcome_unknown"
)

// classifyRetry returns "" for an error that another attempt would not avoid. Overload is one: it
// is left to the client, which backs off.
func classifyRetry(err error) string {
	switch {
	case errors.Is(err, kv.ErrConflict):
		return retryConflict
	case errors.Is(err, kv.ErrKeyExists):
		return retryKeyExists
	case errors.Is(err, errDuplicate):
		return retryDuplicate
	case errors.Is(err, kv.ErrCatalogChanged), errors.Is(err, kv.ErrSnapshotTooOld):
		return retryStale
	case errors.Is(err, kv.ErrUnavailable):
		return retryUnavailable
	case errors.Is(err, kv.ErrOutcomeUnknown):
		return retryUnknown
	}
	return ""
}

// retryUntilDone takes the error of an attempt, and ends the transaction. It blocks unless no member is left.
func (x *transaction) retryUntilDone(err error) {
	for len(x.members) > 0 {
		x.releaseReservation()
		if reason := x.applyFailure(x.awaitBlockedKey(err)); len(x.members) > 0 {
			if err = x.prepareRetry(reason); err == nil {
				err = x.runAttempt()
			}
		}
	}
	x.releaseReservation()
	x.transferKeys()
}

// applyFailure removes the members that do not take part in the next attempt, and returns the reason for it.
func (x *transaction) applyFailure(err error) string {
	reason, now := classifyRetry(err), x.host.Now()
	if x.isGroup && errors.Is(err, kv.ErrRequestExpired) {
		x.removeOldMembers()
		return retryDuplicate
	}
	isOutage := reason == retryUnavailable || reason == retryUnknown
	x.members = slices.DeleteFunc(x.members, func(m *member) bool {
		m.isOutcomeUnknown = m.isOutcomeUnknown || reason == retryUnknown
		m.failureCount++
		switch {
		case reason == "" && x.isGroup && !errors.Is(err, kv.ErrOverloaded):
			m.isAlone = true
			x.restartMember(m)
		case reason == "" || now >= m.deadline:
			m.fail(err)
		default:
			return false
		}
		return true
	})
	if reason != "" {
		x.metrics.retries.WithLabelValues(reason).Inc()
	}
	// The cause may be a region or a lock that only some members need, and that the waiters do not.
	if x.divisionTime = cmp.Or(x.divisionTime, now+keyWaitTimeout); x.isGroup && (isOutage || now >= x.divisionTime) {
		x.divideGroup()
	}
	if isOutage {
		x.transferKeys()
	}
	return reason
}

// removeOldMembers restarts the members that are at least half as old as the oldest, since a wrong clock expires many at once.
func (x *transaction) removeOldMembers() {
	oldest := slices.MinFunc(x.members, func(a, b *member) int { return cmp.Compare(a.request.TimeMillis, b.request.TimeMillis) })
	maxMillis := max(oldest.request.TimeMillis, (oldest.request.TimeMillis+x.stamp.Timestamp/1000)/2)
	x.members = slices.DeleteFunc(x.members, func(m *member) bool {
		m.isOutcomeUnknown = true // the error may answer a second copy of an attempt that committed
		if m.request.TimeMillis > maxMillis {
			return false
		}
		m.isAlone = true
		x.restartMember(m)
		return true
	})
}

// divideGroup moves the members to smaller groups. Running each alone at once would flood a hot key after a failover.
func (x *transaction) divideGroup() {
	for members := range slices.Chunk(x.members, getPartSize(len(x.members), divisionCount)) {
		part := &transaction{Transactor: x.Transactor, members: members, isGroup: len(members) > 1, isDivided: true, divisionTime: x.divisionTime}
		members[0].isAlone = !part.isGroup
		x.host.Go(func() { part.runAfter("") })
	}
	x.members = nil
}

func getPartSize(count, partCount int) int { return max(1, (count+partCount-1)/partCount) }

// restartMember retries m in a transaction of its own.
func (t *Transactor) restartMember(m *member) {
	x := &transaction{Transactor: t, members: []*member{m}}
	t.host.Go(func() { x.runAfter("") })
}

// runAfter starts a transaction whose members have run before, and ends it.
func (x *transaction) runAfter(reason string) {
	err := x.prepareRetry(reason)
	if err == nil {
		err = x.runAttempt()
	}
	x.retryUntilDone(err)
}

// prepareRetry waits until another attempt is likely to succeed, and chooses its snapshot.
func (x *transaction) prepareRetry(reason string) error {
	first := x.members[0]
	lowest := x.stamp.Timestamp
	switch x.isFull = reason == retryDuplicate; reason {
	case retryQueued, retryDuplicate:
	case retryKeyExists:
		x.hasWrongAssumption = true
		lowest = math.MaxUint64 // the key may be newer than the snapshot
	case retryConflict:
		x.isContended, x.isGroup = true, x.isGroup || x.canQueue()
		x.sleepBeforeRetry(first.failureCount-1, maxConflictDelay)
		lowest++
	default:
		x.sleepBeforeRetry(first.failureCount, maxRetryDelay)
		lowest = math.MaxUint64
	}
	for _, m := range x.members {
		m.setGrouped(x.isGroup)
	}
	if last := cmp.Or(x.attempt, first.soloAttempt); x.isContended && last != nil {
		x.reservation = new(*last)
		x.reservation.Priority, x.reservation.Reads = first.priority, predictReads(x.swapReservedReads(last.Reads), last.Reads)
		committed, err := x.store.Reserve(x.reservation, 2*max(x.runTime, maxGroupRunTime)+reserveMargin, max(0, x.getTimeout()))
		if _, isLocked := errors.AsType[*kv.LockedError](err); isLocked || errors.Is(err, kv.ErrConflict) && x.mergeIntoOwner(last) {
			return err // any other error only leaves the next attempt unprotected
		}
		lowest = max(lowest, committed)
	}
	if newest := x.store.GetNewestStamp(); newest.Timestamp >= lowest {
		x.stamp = newest
		return nil
	}
	stamp, err := x.store.GetFreshStamp(max(0, x.getTimeout()))
	if err == nil {
		x.stamp, x.isStampFresh = stamp, true
	}
	return err
}

// sleepBeforeRetry does not delay the first retry.
func (x *transaction) sleepBeforeRetry(failureCount int, maxDelay time.Duration) {
	if failureCount > 1 {
		limit := min(maxDelay, minRetryDelay<<min(failureCount-2, 16))
		host.Sleep(x.host, min(time.Duration(x.host.Uint64()%uint64(limit)), max(0, x.getTimeout())))
	}
}

// releaseReservation does not block.
func (x *transaction) releaseReservation() {
	if x.reservation != nil {
		_, _ = x.store.Reserve(x.reservation, 0, 0) // or else it expires
		x.reservation = nil
	}
}
