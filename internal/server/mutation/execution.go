package mutation

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// execution is one request of a client. Each attempt is a job of the Executor's pool. No
// task waits for the commit of the first.
type execution struct {
	invocation
	member     member
	first      transaction
	members    [1]*member // of first
	permit     batch.Permit
	startTime  time.Duration
	done       func(Reply, error)
	isAnswered atomic.Bool
	groupTimer host.Timer // nil unless the member is in a group
}

// RunJob implements batch.Job.
func (e *execution) RunJob(w *batch.Worker) {
	t, x := e.executor.transactor, &e.first
	waitTime := t.host.Now() - e.startTime
	if waitTime >= batch.MaxWaitTime {
		e.finish(Reply{}, newOverloadError(waitTime))
		return
	}
	var err error
	if e.member.request, err = identifyRequest(&e.request, t.host.WallClock()); err != nil {
		e.finish(Reply{}, err)
		return
	}
	for offset := 0; offset < len(e.seed); offset += 8 {
		binary.LittleEndian.PutUint64(e.seed[offset:], t.host.Uint64())
	}
	e.member.operation, e.member.priority, e.members[0] = e, t.newPriority(), &e.member
	x.Transactor, x.members, x.stamp = t, e.members[:], t.cache.GetRecentStamp()
	// The newest stamp may precede a deploy that the caller has seen, so only a fresh one can refuse.
	isResolved := t.cache.IsReady() && e.resolveFunction(x.stamp) == nil
	needsFreshStamp := !isResolved
	if isResolved {
		class := e.executor.getClass(e.request.Function)
		if !w.Enter(&class.Class) {
			return
		}
		needsFreshStamp = e.startTime < time.Duration(class.freshUntil.Load())
	}
	t.metrics.queueSeconds.Observe(waitTime.Seconds())
	if e.permit = w.AcquirePermit(); needsFreshStamp {
		t.restartMember(&e.member)
		return
	}
	if err = e.prepareAttempt(w, x); err != nil {
		t.host.Go(func() { x.retryUntilDone(err) })
	} else if len(x.members) > 0 {
		t.store.StartCommit(x.attempt, x.getTimeout(), e.receiveOutcome)
	}
}

// awaitAttempt charges a retry to the request's caller. An attempt that other requests depend on is a flow of its own instead,
// since they must not wait for that caller's jobs. It waits for a worker only until the last deadline of the members.
func (e *execution) awaitAttempt(x *transaction) error {
	var err error
	var isClaimed atomic.Bool // by the job, or by the timeout
	var class *functionClass
	if e.callee != nil {
		class = e.executor.getClass(e.request.Function)
	}
	done, isShared := x.host.NewSignal(), x.isShared()
	job := batch.JobFunc(func(w *batch.Worker) {
		if isClaimed.Load() || class != nil && !w.Enter(&class.Class) || isClaimed.Swap(true) {
			return
		}
		defer done.Notify()
		if x.needsAdmission && !isShared {
			err = e.readmit(w, x)
		}
		if err == nil && x.getTimeout() <= 0 {
			err = kv.ErrUnavailable
		}
		// Each commit during the wait for a worker would be a conflict, since a reservation does not last that long.
		if recent := x.cache.GetRecentStamp(); recent.Timestamp > x.stamp.Timestamp {
			x.stamp = recent
		}
		if err == nil {
			err = e.prepareAttempt(w, x)
		}
	})
	deadline := slices.MaxFunc(x.members, func(a, b *member) int { return cmp.Compare(a.deadline, b.deadline) }).deadline
	// A first run is awaited however long it takes, or else no retry would get its final error either.
	canAnswerEarly := e.hasRun
	switch pool := e.executor.pool; {
	case isShared:
		pool.AddTo(&batch.Flow{IsCaller: true}, job)
	case x.needsAdmission:
		pool.AddTo(e.request.Flow, job)
	default:
		if pool.GetDebt(e.request.Flow) > 0 {
			x.transferKeys() // so that no later request waits for it
		}
		pool.AddAdmitted(e.request.Flow, job)
	}
	isDoneBy := func(endTime time.Duration) bool {
		timeout := endTime - x.host.Now()
		return timeout > 0 && done.Wait(timeout)
	}
	switch {
	case isDoneBy(deadline):
		return err
	case !isClaimed.Swap(true):
		return kv.ErrUnavailable
	case isDoneBy(deadline + minRefusalTimeout): // for the final error of a run that ends about now
		return err
	case canAnswerEarly:
		e.sendAnswer(Reply{}, kv.ErrOutcomeUnknown)
	}
	done.Wait(host.Forever)
	return cmp.Or(err, kv.ErrUnavailable)
}

// groupAnswerDelay lets a wait that ends at the deadline answer first, since it knows that nothing has committed.
// It also covers the run and the commit of a group that started just before the deadline.
const groupAnswerDelay = 100 * time.Millisecond

// setGrouped answers the caller at the deadline, since a group does not shorten its waits for one member.
func (e *execution) setGrouped(isGrouped bool) {
	if h := e.executor.transactor.host; isGrouped && e.groupTimer == nil {
		e.groupTimer = h.AfterFunc(max(e.member.deadline-h.Now(), 0)+groupAnswerDelay, func() { e.sendAnswer(Reply{}, kv.ErrOutcomeUnknown) })
	} else if !isGrouped && e.groupTimer != nil {
		e.groupTimer.Stop()
		e.groupTimer = nil
	}
}

func (e *execution) receiveOutcome(result kv.CommitResult, err error) {
	x := &e.first
	if err = x.recordOutcome(result, err); err != nil {
		x.host.Go(func() { x.retryUntilDone(err) })
	} else {
		x.transferKeys()
	}
}

func (e *execution) handleCommit(timestamp kv.Timestamp) {
	e.finish(Reply{e.record.value, e.record.failure, timestamp}, nil)
}

func (e *execution) handleDuplicate(committed kv.CommittedRequest) {
	e.executor.transactor.metrics.duplicates.Inc()
	stored, err := decodeRecord(committed.Reply)
	if err == nil && stored.fingerprint != e.record.fingerprint {
		err = function.NewError(errorcode.InvalidRequest, "requestId %s was already used with another function or other arguments", e.request.ID)
	} else if stored.isRefusal {
		err = stored.failure
	}
	e.finish(Reply{stored.value, stored.failure, committed.Timestamp}, err)
}

func (e *execution) handleFailure(err error) {
	if refusal := findRefusal(err); refusal != nil {
		e.executor.transactor.host.Go(func() { e.commitRefusal(refusal) })
	} else {
		e.finish(Reply{}, err)
	}
}

func (e *execution) finish(reply Reply, err error) {
	e.permit.Release(err == nil)
	e.setGrouped(false)
	e.sendAnswer(reply, err)
}

// sendAnswer does nothing after its first call.
func (e *execution) sendAnswer(reply Reply, err error) {
	t := e.executor.transactor
	if e.isAnswered.Swap(true) {
		return
	}
	if err != nil {
		e.done(Reply{}, t.recordFailure(err))
		return
	}
	t.metrics.latency.Observe((t.host.Now() - e.startTime).Seconds())
	e.done(reply, nil)
}
