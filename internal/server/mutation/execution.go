package mutation

import (
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/batch"
	"github.com/readset/readset/internal/errorcode"
	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
)

// execution is one request of a client. Each attempt is a job of the Executor's pool. No
// task waits for the commit of the first.
type execution struct {
	invocation
	member    member
	first     transaction
	members   [1]*member // of first
	permit    batch.Permit
	startTime time.Duration
	done      func(Reply, error)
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
// since they must not wait for that caller's jobs.
func (e *execution) awaitAttempt(x *transaction) (err error) {
	done := x.host.NewSignal()
	job := batch.JobFunc(func(w *batch.Worker) {
		switch {
		case x.getTimeout() <= 0:
			err = kv.ErrUnavailable
		case e.callee != nil && !w.Enter(&e.executor.getClass(e.request.Function).Class):
			return
		default:
			err = e.prepareAttempt(w, x)
		}
		done.Notify()
	})
	switch pool := e.executor.pool; {
	case x.isShared():
		pool.AddTo(&batch.Flow{IsCaller: true}, job)
	case x.needsAdmission:
		pool.AddTo(e.request.Flow, batch.JobFunc(func(w *batch.Worker) {
			if err = e.readmit(w, x); err != nil {
				done.Notify()
			} else {
				job(w)
			}
		}))
	default:
		if pool.GetDebt(e.request.Flow) > 0 {
			x.transferKeys() // so that no later request waits for it
		}
		pool.AddAdmitted(e.request.Flow, job)
	}
	done.Wait(host.Forever)
	return err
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
	t := e.executor.transactor
	e.permit.Release(err == nil)
	if err != nil {
		e.done(Reply{}, t.recordFailure(err))
		return
	}
	t.metrics.latency.Observe((t.host.Now() - e.startTime).Seconds())
	e.done(reply, nil)
}
