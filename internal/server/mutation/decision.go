package mutation

import (
	"cmp"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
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

// classifyRetry returns "" for an error that another attempt would not avoid. That includes overload, which
// is left to the client's backoff.
func classifyRetry(err error) string {
	_, isStalled := errors.AsType[*cache.StalledError](err)
	_, isLocked := errors.AsType[*kv.LockedError](err)
	switch {
	case errors.Is(err, kv.ErrConflict):
		return retryConflict
	case errors.Is(err, kv.ErrKeyExists):
		return retryKeyExists
	case errors.Is(err, errDuplicate):
		return retryDuplicate
	case errors.Is(err, kv.ErrCatalogChanged), errors.Is(err, kv.ErrSnapshotTooOld), errors.Is(err, kv.ErrTooLate), errors.Is(err, errUnconfirmed):
		return retryStale
	case errors.Is(err, kv.ErrUnavailable), isStalled, isLocked:
		return retryUnavailable
	case errors.Is(err, kv.ErrOutcomeUnknown):
		return retryUnknown
	}
	return ""
}

// mode is how a transaction shares keys with the other transactions of its server.
type mode uint8

const (
	// modeSolo has one member, which joins the queue of another transaction that writes its keys.
	modeSolo mode = iota
	// modeGroup takes further members from its waiters.
	modeGroup
	// modeGroupPart and modeSoloPart are parts of a group that failed. They own no keys, and so do not grow.
	modeGroupPart
	modeSoloPart
)

func (m mode) isGroup() bool { return m == modeGroup || m == modeGroupPart }
func (m mode) isPart() bool  { return m == modeGroupPart || m == modeSoloPart }

// retryState is what a transaction has learned from its failures. Only decideRetry changes it.
type retryState struct {
	mode
	// isContended means that other servers write its keys, so that each attempt needs a reservation.
	isContended bool
	// hasWrongAssumption means that a key which an attempt assumed to be absent exists.
	hasWrongAssumption bool
	hasStalled         bool          // see newStallCheck
	divisionTime       time.Duration // after which a failure divides the group; 0 before its first failure
}

// attemptFailure is the input of decideRetry.
type attemptFailure struct {
	err error
	now time.Duration
	// canQueue means that the only member would not delay a group.
	canQueue bool
	// isConfirmation means that the attempt only had to confirm an error of its member; see refusal.go.
	isConfirmation bool
	// isInternal means that the only member is a call of Transact, which has no client to back off.
	isInternal bool
}

// memberAction is what becomes of the members of a failed attempt.
type memberAction uint8

const (
	retryMembers       memberAction = iota // in this transaction; those past their deadline fail
	divideMembers                          // likewise, but in smaller transactions
	failMembers                            // with the attempt's error
	separateMembers                        // each retries alone, so that only the member that caused the error fails
	separateOldMembers                     // likewise, but only the members with the oldest request ids
)

// snapshotRule chooses the snapshot of an attempt, relative to the previous snapshot.
type snapshotRule uint8

const (
	sameOrLaterSnapshot snapshotRule = iota
	laterSnapshot
	freshSnapshot
)

// backoff bounds the random delay before an attempt. The zero value has no delay.
type backoff struct {
	undelayedFailureCount int
	maxDelay              time.Duration
}

var (
	// The lock that caused a conflict ends within one commit.
	conflictBackoff = backoff{undelayedFailureCount: 2, maxDelay: 8 * time.Millisecond}
	outageBackoff   = backoff{undelayedFailureCount: 1, maxDelay: 100 * time.Millisecond}
)

// attemptPlan says how an attempt other than a request's first begins.
type attemptPlan struct {
	backoff  backoff
	snapshot snapshotRule
	// isFull means that the attempt takes no further members, each of which could be another duplicate.
	isFull bool
	// needsAdmission counts the attempt as new work, since all that waited for a key are ready at once when it is free.
	needsAdmission bool
}

// restartPlan assumes nothing about earlier attempts.
var restartPlan = attemptPlan{backoff: outageBackoff, snapshot: freshSnapshot}

// retryDecision is the output of decideRetry. The transaction acts on the fields in their order.
type retryDecision struct {
	state  retryState
	reason string // "" unless the retry is counted
	// keepsReservation keeps the transaction's position in storage's queue. If it left and returned, its age would abort the
	// transaction that had got the keys meanwhile, which would do the same to the next.
	keepsReservation bool
	// stalled or locked, if not nil, names a key for which the only member waits, without the transaction's keys.
	stalled *cache.StalledError
	locked  *kv.LockedError
	// isOutcomeUnknown means that the attempt may have committed.
	isOutcomeUnknown bool
	members          memberAction
	// transfersKeys lets the waiters proceed, since they may not need the region that is down.
	transfersKeys bool
	plan          attemptPlan
}

// decideRetry returns what a transaction does after a failed attempt. It has no side effects.
func decideRetry(state retryState, failure attemptFailure) retryDecision {
	decision := retryDecision{state: state, reason: classifyRetry(failure.err), plan: restartPlan}
	stalled, isStalled := errors.AsType[*cache.StalledError](failure.err)
	locked, isLocked := errors.AsType[*kv.LockedError](failure.err)
	decision.isOutcomeUnknown = decision.reason == retryUnknown
	switch {
	case failure.isInternal && errors.Is(failure.err, kv.ErrOverloaded):
		return decision
	case decision.reason == "":
		return decideFinalError(state, failure.err)
	case failure.isConfirmation: // a run at a fresh snapshot needs no validation, and so no reservation
		decision.state = retryState{}
		return decision
	case isStalled && !state.isGroup():
		decision.stalled, decision.state.hasStalled, decision.plan.needsAdmission = stalled, true, true
		return decision
	case isLocked && !state.isGroup():
		// All that waited for the key start anew, so that they form groups instead of reserving it one by one.
		decision.state = retryState{hasWrongAssumption: state.hasWrongAssumption, hasStalled: state.hasStalled}
		decision.locked, decision.plan.needsAdmission = locked, true
		return decision
	}
	switch decision.reason {
	case retryConflict:
		decision.state.isContended, decision.plan = true, attemptPlan{backoff: conflictBackoff, snapshot: laterSnapshot}
		decision.keepsReservation = state.isContended
		if state.mode == modeSolo && failure.canQueue {
			decision.state.mode = modeGroup
		}
	case retryKeyExists: // the key may be newer than the snapshot
		decision.state.hasWrongAssumption, decision.plan = true, attemptPlan{snapshot: freshSnapshot}
	case retryDuplicate:
		decision.plan = attemptPlan{isFull: true}
	case retryUnavailable, retryUnknown:
		decision.transfersKeys = true
	}
	// The cause may be a region or a lock that only some members need.
	decision.state.divisionTime = cmp.Or(state.divisionTime, failure.now+keyWaitTimeout)
	if state.isGroup() && (decision.transfersKeys || failure.now >= decision.state.divisionTime) {
		decision.members, decision.keepsReservation = divideMembers, false
	}
	return decision
}

// decideFinalError is decideRetry for an error that the same members would get again.
func decideFinalError(state retryState, err error) retryDecision {
	switch {
	case !state.isGroup() || errors.Is(err, kv.ErrOverloaded):
		return retryDecision{state: state, members: failMembers}
	case errors.Is(err, kv.ErrRequestExpired): // which may answer a second copy of an attempt that committed
		return retryDecision{state: state, isOutcomeUnknown: true, members: separateOldMembers, plan: attemptPlan{isFull: true}}
	default:
		return retryDecision{state: state, members: separateMembers}
	}
}
