package mutation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"

	"github.com/readset/readset/internal/base/batch"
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

// timedBlocker is a cache.Blocker that measures the waits of a run.
type timedBlocker struct {
	worker      *batch.Worker
	inner       cache.Blocker   // worker, or the watchdog of its run
	snapshot    *cache.Snapshot // of the run
	host        host.Host
	blockedTime time.Duration
}

func (b *timedBlocker) BeginBlocking() {
	b.blockedTime -= b.host.Now()
	b.inner.BeginBlocking()
}

func (b *timedBlocker) EndBlocking() {
	b.inner.EndBlocking()
	b.blockedTime += b.host.Now()
}

// buildAttempt runs the members, and sets x.attempt. Members may leave a group meanwhile. worker may be nil.
func (x *transaction) buildAttempt(worker *batch.Worker) error {
	startTime := x.host.Now()
	snapshot := x.takeSnapshot()
	defer x.returnSnapshot(snapshot)
	options := cache.Options{At: x.stamp, Timeout: x.getTimeout(), CanAssumeAbsence: !x.hasWrongAssumption, IsStalled: x.newStallCheck(startTime)}
	x.blocker = timedBlocker{worker: worker, inner: worker, snapshot: snapshot, host: x.host}
	if worker != nil {
		options.Blocker, options.ReadsGaps, options.ShedsLoad = &x.blocker, true, true
	}
	snapshot.Begin(options)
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
	if stalled, isStalled := errors.AsType[*cache.StalledError](err); isStalled {
		return x.abandonRun(stalled, snapshot)
	}
	if refusal := findRefusal(err); refusal != nil && !x.isGroup() {
		attempt, err = x.buildRefusal(refusal, err, snapshot)
	} else {
		x.isConfirmation = err == nil && !x.isGroup() && !x.needsRecord()
	}
	if err != nil || len(x.members) == 0 {
		return err
	}
	if err := x.retainMemory(attempt, snapshot); err != nil {
		return err
	}
	if x.isConfirmation {
		x.unconfirmedReads = slices.Clone(snapshot.GetReadSet())
	}
	x.attempt, x.hasDroppedValues, x.commitStartTime = attempt, false, x.host.Now()
	x.runTime = x.commitStartTime - startTime
	x.computeTime = x.runTime - x.blocker.blockedTime
	x.metrics.runSeconds.Observe(x.runTime.Seconds())
	return nil
}

// runMembers builds a new attempt, since storage may still hold the slices of the last.
func (x *transaction) runMembers(snapshot *cache.Snapshot, startTime time.Duration) (*kv.Transaction, error) {
	attempt := &kv.Transaction{Snapshot: x.stamp, Priority: x.members[0].priority}
	var err error
	if x.isGroup() {
		x.runGroup(attempt, snapshot, startTime)
	} else {
		attempt.Writes, err = x.members[0].appendRun(x.store, attempt, snapshot, &x.blocker)
	}
	if err == nil {
		attempt.AbsentKeys = snapshot.TakeAssumptions(attempt.Writes)
	}
	if err = cmp.Or(snapshot.CheckAssumptions(), err); err != nil {
		return nil, err
	}
	attempt.Reads, attempt.ValidUntil = collectReads(snapshot), snapshot.GetClock().ValidUntil
	if attempt.ValidUntil != 0 && x.store.GetClusterVersion() < clusterversion.Expiry {
		return nil, function.NewError(errorcode.Unavailable, "a mutation that depends on time needs cluster version %d; finish the upgrade of the cluster", clusterversion.Expiry)
	}
	if byteCount := attempt.GetByteCount(); byteCount > kv.MaxTransactionBytes {
		return nil, function.NewError(errorcode.LimitExceeded, "the writes and the keys read total %d bytes; the limit of a transaction is %d bytes", byteCount, kv.MaxTransactionBytes)
	}
	return attempt, nil
}

func collectReads(snapshot *cache.Snapshot) kv.SpanSet {
	return kv.NewSpanSet(slices.Collect(slices.Clone(snapshot.GetReadSet()).Spans()))
}

// appendRun runs the member, adds its request to attempt, and returns its sorted writes.
func (m *member) appendRun(store kv.Store, attempt *kv.Transaction, snapshot function.Snapshot, blocker *timedBlocker) ([]kv.Pair, error) {
	writes, reply, err := m.runBody(snapshot, attempt.Snapshot, blocker)
	err = cmp.Or(kv.CheckValidity(store, snapshot.GetClock().ValidUntil), err)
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
		return !x.plan.isFull && len(x.members) < maxGroupCount && x.host.Now()-startTime < maxGroupRunTime &&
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
		writes, err := next.appendRun(x.store, attempt, view, &x.blocker)
		switch {
		case snapshot.Err() != nil:
			return
		case err != nil: // which may be due to writes that never commit
			next.isBatchingDisabled = true
			x.members = slices.Delete(x.members, index, index+1)
			x.restartMember(next)
		default:
			view.addWrites(writes, len(next.request.Reply))
			index++
		}
	}
	if attempt.Writes = view.writes.Items(); x.store.GetClusterVersion() >= clusterversion.GroupVersions {
		attempt.GroupVersions = view.listGroupVersions(attempt.Writes)
	}
}
