package mutation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// groupTimeout bounds each wait of a group for storage. One member may need a region that is down, and the others not.
// It outlasts a failover, and with keyWaitTimeout it is what such a member costs the others.
const groupTimeout = 900 * time.Millisecond

// operation is what a member executes. Exactly one of its handlers is called, which must not block.
type operation interface {
	// scheduleRun has x.runAttempt called where the operation's code may run, or else x.receiveOutcome with an error. It does not block.
	scheduleRun(x *transaction)
	// runBody returns the writes of one run, and the reply to store with them. blocker.worker is the argument of runAttempt.
	runBody(snapshot function.Snapshot, at kv.Stamp, blocker *timedBlocker) (writes []kv.Pair, reply []byte, err error)
	// encodeRefusal makes refusal the outcome of the last run, and returns the reply to store. If it returns nil, the refusal
	// goes to handleFailure unconfirmed.
	encodeRefusal(refusal *function.Error) (reply []byte)
	// skipFunction makes each later run end with failure, at once and after any charge of a rate limit. An operation that
	// runs no function of the app ignores it.
	skipFunction(failure *function.Error)
	// hasUnstoredCharge reports whether the last run charged a rate limit, which the commit of a refusal would not store.
	hasUnstoredCharge() bool
	// needsRecord returns false if the last run failed, and no client will retry the request.
	needsRecord() bool
	// observeFailure precedes the wait for another attempt of a transaction whose first member this is.
	observeFailure(failure attemptFailure)
	// observeWait reports that the member waits for another writer of a key of its attempt.
	observeWait(attempt *kv.Transaction, runTime time.Duration)
	// setGrouped reports whether the next waits of the member are those of a group, which ignore its deadline.
	setGrouped(isGrouped bool)
	// handleCommit reports that the last run has committed.
	handleCommit(timestamp kv.Timestamp)
	// handleDuplicate reports that an earlier run has.
	handleDuplicate(record kv.CommittedRequest)
	handleFailure(err error)
}

// member is one request, as it passes through transactions until one commits it.
type member struct {
	operation
	functionName string // "" for a call of Transact
	request      kv.Request
	priority     kv.Priority
	deadline     time.Duration
	timeout      time.Duration // of the whole call
	retryKey     string        // see Call.RetryKey
	// isBatchingDisabled keeps it out of queues and groups.
	isBatchingDisabled bool
	// failsIfBlocked means that it ends with a BlockedError instead of waiting for a key.
	failsIfBlocked   bool
	observeTurnWait  func(isWaiting bool) // see Call.ObserveTurnWait
	isOutcomeUnknown bool                 // some attempt may have committed it
	failureCount     int
	lastFailureTime  time.Duration
	soloAttempt      *kv.Transaction // with which it joined a queue
	lateness
}

// fail ends the member. Once the outcome of an attempt is unknown, no error may suggest that nothing was written.
func (m *member) fail(err error) {
	if m.isOutcomeUnknown && !errors.Is(err, kv.ErrRequestExpired) {
		err = kv.ErrOutcomeUnknown
	}
	m.handleFailure(err)
}

// transaction makes attempts until it has no members. It is a state machine, each of whose steps starts the next, perhaps on
// another task, and must not use the transaction afterwards:
//
//	runAttempt       runs the members and starts their commit, or moves the only member to a queue
//	receiveOutcome   ends the members that have committed, without blocking
//	retryAfter       acts on decideRetry, on a task of its own
//	scheduleAttempt  backs off, reserves the keys and chooses the snapshot of the next runAttempt
type transaction struct {
	*Transactor
	queueState
	retryState
	members []*member
	turn    *turn // nil until it needs a reservation outside a group

	// Of the next or current attempt:
	plan  attemptPlan
	stamp kv.Stamp // after the commit, of the commit
	// isStampFresh means that stamp was issued after the transaction began.
	isStampFresh   bool
	isConfirmation bool // see attemptFailure
	reservation    *kv.Transaction
	reservedReads  kv.SpanSet // of the attempt before the last reservation

	// Of the last run:
	attempt          *kv.Transaction
	unconfirmedReads cache.ReadSet // if it failed, or was abandoned at a stamp which is not fresh
	runTime          time.Duration
	computeTime      time.Duration // runTime without the waits for storage, which the next run does not repeat
	blocker          timedBlocker
	commitStartTime  time.Duration
	// See memory.go.
	releaseReservedMemory func() // or nil
	hasDroppedValues      bool   // of attempt, which is too large for a group
}

func (x *transaction) getTimeout() time.Duration {
	if x.isGroup() {
		return groupTimeout
	}
	return x.members[0].deadline - x.host.Now()
}

func (x *transaction) getLastDeadline() time.Duration {
	return slices.MaxFunc(x.members, func(a, b *member) int { return cmp.Compare(a.deadline, b.deadline) }).deadline
}

// runAttempt is the only path to a commit. worker is nil outside a batch.Pool. The caller flushes the store.
func (x *transaction) runAttempt(worker *batch.Worker) {
	err := x.buildAttempt(worker)
	if err == nil && len(x.members) > 0 {
		err = x.admitAttempt()
	}
	switch {
	case len(x.members) == 0:
		x.end()
	case err != nil:
		x.receiveOutcome(kv.CommitResult{}, err)
	case x.isConfirmation && !x.needsRecord():
		x.host.Go(func() { x.receiveOutcome(x.validateAttempt()) })
	default:
		x.startCommit()
	}
}

// admitAttempt returns an error unless x.attempt may commit now. It may move the only member to a queue instead.
func (x *transaction) admitAttempt() error {
	switch {
	case x.isConfirmation: // which writes no key
		x.releaseReservation()
		x.transferKeys()
	case x.getTimeout() <= 0 || x.commitStartTime >= x.getLastDeadline()+lateRunMargin:
		return kv.ErrUnavailable
	case x.members[0].failsIfBlocked:
		return x.checkWrittenKeys(x.attempt.Writes)
	default:
		x.acquireKeysOrWait()
	}
	return nil
}

func (x *transaction) startCommit() {
	t, timeout := x.Transactor, x.getTimeout()
	if x.isConfirmation {
		timeout = max(timeout, minConfirmationTimeout)
	}
	var groupReservation *kv.Transaction
	if x.isGroup() && !x.hasExactReservation() {
		groupReservation, x.reservation = x.reservation, nil
	}
	t.store.StartCommit(x.attempt, timeout, x.receiveOutcome)
	t.endReservation(groupReservation) // on the keys that the attempt has left out
}

// receiveOutcome does not block.
func (x *transaction) receiveOutcome(result kv.CommitResult, err error) {
	if err == nil {
		err = x.endCommittedMembers(result)
	}
	if err == nil {
		x.end()
	} else {
		failure := err // so that only this path allocates it
		x.host.Go(func() { x.retryAfter(failure) })
	}
}

// end requires that no member is left. It does not block.
func (x *transaction) end() {
	x.releaseMemory()
	x.releaseReservation()
	if x.turn != nil {
		x.queues.endTurn(x.turn)
	}
	x.transferKeys()
}

// errDuplicate means that an attempt did not commit because some of its members had.
var errDuplicate = errors.New("another request of the group has committed before")

// endCommittedMembers returns nil if no member is left.
func (x *transaction) endCommittedMembers(result kv.CommitResult) error {
	if len(result.Duplicates) > 0 {
		return x.removeDuplicates(result.Duplicates)
	}
	now, members := x.host.Now(), x.members
	x.metrics.commitSeconds.Observe((now - x.commitStartTime).Seconds())
	x.members, x.stamp.Timestamp = nil, result.Timestamp
	for index, committed := range members {
		committed.handleCommit(result.Timestamp - kv.Timestamp(len(members)-1-index))
	}
	return nil
}

func (x *transaction) removeDuplicates(records []kv.CommittedRequest) error {
	for _, record := range records {
		if index := slices.IndexFunc(x.members, func(m *member) bool { return m.request.Hash == record.Hash }); index >= 0 {
			x.members[index].handleDuplicate(record)
			x.members = slices.Delete(x.members, index, index+1)
		}
	}
	if len(x.members) > 0 {
		return errDuplicate
	}
	return nil
}
