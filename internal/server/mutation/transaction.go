package mutation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// A group takes no further member once it has reached one of these.
const (
	maxGroupCount   = 256
	maxGroupBytes   = 1 << 20
	maxGroupRunTime = 25 * time.Millisecond
)

// groupTimeout bounds each wait of a group for storage. One member may need a region that is down, and the others not.
// It outlasts a failover, and with keyWaitTimeout it is what such a member costs the others.
const groupTimeout = 900 * time.Millisecond

// operation is what a member executes. Exactly one of its handlers is called, which must not block.
type operation interface {
	// awaitAttempt calls x.prepareAttempt where the operation's code may run, and returns its error.
	awaitAttempt(x *transaction) error
	// runBody returns the writes of one run, and the reply to store with them.
	runBody(snapshot function.Snapshot, at kv.Stamp) (writes []kv.Pair, reply []byte, err error)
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
	request  kv.Request
	priority kv.Priority
	deadline time.Duration
	// isAlone keeps it out of groups, and so on the task that runs its transaction.
	isAlone          bool
	isOutcomeUnknown bool // some attempt may have committed it
	failureCount     int
	soloAttempt      *kv.Transaction // with which it joined a queue
	refusedAttempt   *kv.Transaction // see newRefusedAttempt
}

// fail ends the member. Once the outcome of an attempt is unknown, no error may suggest that nothing was written.
func (m *member) fail(err error) {
	if m.isOutcomeUnknown && !errors.Is(err, kv.ErrRequestExpired) {
		err = kv.ErrOutcomeUnknown
	}
	m.handleFailure(err)
}

// transaction makes attempts until it has no members. One task at a time uses it.
type transaction struct {
	*Transactor
	queueState
	members []*member
	// isGroup means that it takes further members from its waiters.
	isGroup bool
	// isFull means that the next attempt takes no further members, each of which could be another duplicate.
	isFull bool
	// isDivided means that it is a part of a group that failed. It owns no keys, and so does not grow.
	isDivided bool
	// isContended means that other servers want its keys, so that each attempt needs a reservation.
	isContended bool
	// isStampFresh means that stamp was issued after the transaction began.
	isStampFresh bool
	// failsIfBlocked means that it ends with a BlockedError instead of waiting for a key.
	failsIfBlocked bool
	// hasWrongAssumption means that a key which an attempt assumed to be absent exists.
	hasWrongAssumption         bool
	hasStalled, needsAdmission bool            // see stall.go
	unconfirmedReads           cache.ReadSet   // of an attempt that was abandoned at a stamp which is not fresh
	stamp                      kv.Stamp        // of the next attempt, or of the commit
	attempt                    *kv.Transaction // the last
	reservation                *kv.Transaction
	reservedReads              kv.SpanSet    // of the attempt before the last reservation
	runTime                    time.Duration // of the last attempt
	commitStartTime            time.Duration
	divisionTime               time.Duration // after which a failure divides the group; 0 before its first
}

func (x *transaction) getTimeout() time.Duration {
	if x.isGroup {
		return groupTimeout
	}
	return x.members[0].deadline - x.host.Now()
}

// runAttempt returns nil if no member is left.
func (x *transaction) runAttempt() error {
	if err := x.members[0].awaitAttempt(x); err != nil || len(x.members) == 0 {
		return err
	}
	var result kv.CommitResult
	var err error
	signal := x.host.NewSignal()
	x.store.StartCommit(x.attempt, x.getTimeout(), func(doneResult kv.CommitResult, doneError error) {
		result, err = doneResult, doneError
		signal.Notify()
	})
	if x.isGroup {
		x.releaseReservation() // on the keys that the attempt has left out
	}
	x.store.Flush()
	signal.Wait(host.Forever)
	return x.recordOutcome(result, err)
}

// prepareAttempt runs the members and sets x.attempt, unless it moves its only member to a queue. blocker may be nil.
func (x *transaction) prepareAttempt(blocker cache.Blocker) (err error) {
	startTime := x.host.Now()
	snapshot := x.takeSnapshot()
	defer func() {
		if findRefusal(err) != nil && !x.isGroup {
			x.members[0].refusedAttempt = x.newRefusedAttempt(snapshot)
		}
		if _, isStalled := errors.AsType[*cache.StalledError](err); isStalled && !x.isStampFresh {
			x.unconfirmedReads = slices.Clone(snapshot.GetReadSet())
		}
		x.returnSnapshot(snapshot)
	}()
	snapshot.Begin(cache.Options{At: x.stamp, Timeout: x.getTimeout(), Blocker: blocker, CanAssumeAbsence: !x.hasWrongAssumption, IsStalled: x.newStallCheck(startTime)})
	if x.hasWrongAssumption && x.attempt != nil {
		// A correct run may stop at the first key that exists, so an error or a limit of this read must not void it.
		_ = snapshot.Prefetch(x.attempt.AbsentKeys)
		snapshot.RestartWithoutAssumptions()
	}
	attempt, err := x.runMembers(snapshot, startTime)
	if errors.Is(err, cache.ErrWrongAssumption) && len(x.members) > 0 {
		snapshot.RestartWithoutAssumptions()
		attempt, err = x.runMembers(snapshot, startTime)
	}
	if err != nil || len(x.members) == 0 {
		return err
	}
	x.attempt, x.commitStartTime = attempt, x.host.Now()
	x.runTime = x.commitStartTime - startTime
	x.metrics.runSeconds.Observe(x.runTime.Seconds())
	if byteCount := attempt.GetByteCount(); byteCount > kv.MaxTransactionBytes {
		return function.NewError(errorcode.LimitExceeded, "the writes and the keys read total %d bytes; the limit of a transaction is %d bytes", byteCount, kv.MaxTransactionBytes)
	}
	if x.getTimeout() <= 0 {
		return kv.ErrUnavailable
	}
	if x.failsIfBlocked {
		return x.checkWrittenKeys(attempt.Writes)
	}
	x.acquireKeysOrWait()
	return nil
}

// runMembers builds a new attempt, since storage may still hold the slices of the last.
func (x *transaction) runMembers(snapshot *cache.Snapshot, startTime time.Duration) (*kv.Transaction, error) {
	attempt := &kv.Transaction{Snapshot: x.stamp, Priority: x.members[0].priority}
	var err error
	if x.isGroup {
		x.runGroup(attempt, snapshot, startTime)
	} else {
		attempt.Writes, err = x.members[0].appendRun(attempt, snapshot)
	}
	if err == nil {
		attempt.AbsentKeys = snapshot.TakeAssumptions(attempt.Writes)
	}
	if err = cmp.Or(snapshot.CheckAssumptions(), err); err != nil {
		return nil, err
	}
	attempt.Reads = collectReads(snapshot)
	return attempt, nil
}

func collectReads(snapshot *cache.Snapshot) kv.SpanSet {
	return kv.NewSpanSet(slices.Collect(slices.Clone(snapshot.GetReadSet()).Spans()))
}

// appendRun runs the member, adds its request to attempt, and returns its sorted writes.
func (m *member) appendRun(attempt *kv.Transaction, snapshot function.Snapshot) ([]kv.Pair, error) {
	writes, reply, err := m.runBody(snapshot, attempt.Snapshot)
	if err != nil {
		return nil, err
	}
	m.request.Reply = reply
	attempt.Requests = append(attempt.Requests, m.request)
	return sortWrites(writes), nil
}

// sortWrites keeps the last write of each key.
func sortWrites(writes []kv.Pair) []kv.Pair {
	compareKeys := func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) }
	for index := 1; index < len(writes); index++ {
		if compareKeys(writes[index-1], writes[index]) >= 0 {
			writes = slices.Clone(writes)
			slices.Reverse(writes)
			slices.SortStableFunc(writes, compareKeys)
			return slices.CompactFunc(writes, func(a, b kv.Pair) bool { return compareKeys(a, b) == 0 })
		}
	}
	return writes
}

// runGroup lets each member see the writes of those before it.
func (x *transaction) runGroup(attempt *kv.Transaction, snapshot *cache.Snapshot, startTime time.Duration) {
	view := newOverlay(snapshot)
	canGrow := func() bool {
		return !x.isFull && len(x.members) < maxGroupCount && x.host.Now()-startTime < maxGroupRunTime &&
			view.byteCount+len(snapshot.GetReadSet()) < maxGroupBytes
	}
	for index := 0; index < len(x.members) || canGrow() && x.takeWaiter(); {
		next := x.members[index]
		if startTime >= next.deadline { // nothing else bounds the queue of a key that is overloaded
			x.members = slices.Delete(x.members, index, index+1)
			next.fail(kv.ErrConflict)
			continue
		}
		next.setGrouped(true)
		writes, err := next.appendRun(attempt, view)
		switch {
		case snapshot.Err() != nil:
			return
		case err != nil: // which may be due to writes that never commit
			next.isAlone = true
			x.members = slices.Delete(x.members, index, index+1)
			x.restartMember(next)
		default:
			view.addWrites(writes, len(next.request.Reply))
			index++
		}
	}
	attempt.Writes = view.writes.Items()
}

// errDuplicate means that an attempt did not commit because some of its members had.
var errDuplicate = errors.New("another request of the group has committed before")

// recordOutcome ends the members that have committed, and returns nil if those are all. It does not block.
func (x *transaction) recordOutcome(result kv.CommitResult, err error) error {
	if err != nil {
		return err
	}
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
