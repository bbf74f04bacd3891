package mutation

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// execution is one request of a client. Each attempt is a job of the Executor's pool. No
// task waits for a commit.
type execution struct {
	invocation
	member     member
	first      transaction
	members    [1]*member // of first
	permit     batch.Permit
	startTime  time.Duration
	done       func(Reply, error)
	isAnswered atomic.Bool
	groupTimer host.Timer  // nil unless the member is in a group
	prediction *prediction // that it has published or followed, or nil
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
		needsFreshStamp = e.startTime < time.Duration(class.freshUntil.Load())
	}
	t.metrics.queueSeconds.Observe(waitTime.Seconds())
	e.permit = w.AcquirePermit()
	if needsFreshStamp {
		t.restartMember(&e.member)
		return
	}
	if predicted := e.findPrediction(); predicted != nil {
		e.holdPrediction(predicted)
		if x.waitAsPredicted(predicted) {
			return
		}
		e.releasePrediction()
	}
	// A charge has the time of its snapshot, so an old one would refill the allowance early. A call that waits for keys gets a later one.
	if e.getRateLimit() != nil {
		t.restartMember(&e.member)
		return
	}
	x.runAttempt(w)
}

// lateRunMargin is how long after the deadline a run may still commit its group.
const lateRunMargin = time.Second

// scheduleRun charges a retry to the request's caller. An attempt that other requests depend on is a caller by itself instead,
// since they must not wait for that caller's jobs. It waits for a worker only until the last deadline of the members.
func (e *execution) scheduleRun(x *transaction) {
	isShared := x.isShared()
	needsAdmission := x.plan.needsAdmission && !isShared
	route := e.executor.getRoute(batch.Continuation, &e.request)
	switch {
	case isShared:
		route.Caller = nil
	case needsAdmission:
		route.Class = batch.Mutation
	case e.executor.pool.IsSlow(route.Caller):
		x.transferKeys() // so that no later request waits for it
	}
	// The timer may fire at once and then owns x, so it starts after the last use of x here.
	var isTaken atomic.Bool // by the job, or by the timer
	timer := x.host.AfterFunc(max(x.getLastDeadline()-x.host.Now(), 0), func() {
		if !isTaken.Swap(true) {
			x.receiveOutcome(kv.CommitResult{}, kv.ErrUnavailable)
		}
	})
	job := batch.JobFunc(func(w *batch.Worker) {
		if isTaken.Swap(true) {
			return
		}
		timer.Stop()
		e.runRetry(w, x, needsAdmission)
	})
	e.executor.pool.AddTo(route, job)
}

func (e *execution) runRetry(w *batch.Worker, x *transaction, needsAdmission bool) {
	t := e.executor.transactor
	remaining := x.getLastDeadline() - t.host.Now()
	switch {
	case needsAdmission && w.IsOverdue():
		x.receiveOutcome(kv.CommitResult{}, newOverloadError(w.GetWaitTime()))
		return
	case remaining <= 0:
		x.receiveOutcome(kv.CommitResult{}, kv.ErrUnavailable)
		return
	case needsAdmission:
		e.permit.Release(false)
		e.permit = w.AcquirePermit()
	}
	// Each commit during the wait for a worker would be a conflict, since a reservation does not last that long.
	if recent := t.cache.GetRecentStamp(); recent.Timestamp > x.stamp.Timestamp {
		x.stamp = recent
	}
	x.runAttempt(w)
	t.store.Flush() // before the worker's next job, since a reservation or a queue may wait for this commit
}

// observeFailure releases the permit of a run that was abandoned at a stalled key.
func (e *execution) observeFailure(failure attemptFailure) {
	if _, isStalled := errors.AsType[*cache.StalledError](failure.err); isStalled {
		e.permit.Release(false)
		e.permit = batch.Permit{}
	} else if failure.isConfirmation {
		e.preferFreshStarts()
	}
}

func (e *execution) answerOutcomeUnknown() { e.sendAnswer(Reply{}, kv.ErrOutcomeUnknown) }

// groupAnswerDelay lets a wait that ends at the deadline answer first, since it knows that nothing has committed.
// It also covers the run and the commit of a group that started just before the deadline.
const groupAnswerDelay = 100 * time.Millisecond

// setGrouped answers the caller at the deadline, since a group does not shorten its waits for one member.
func (e *execution) setGrouped(isGrouped bool) {
	if h := e.executor.transactor.host; isGrouped && e.groupTimer == nil {
		e.groupTimer = h.AfterFunc(max(e.member.deadline-h.Now(), 0)+groupAnswerDelay, e.answerOutcomeUnknown)
	} else if !isGrouped && e.groupTimer != nil {
		e.groupTimer.Stop()
		e.groupTimer = nil
	}
}

func (e *execution) handleCommit(timestamp kv.Timestamp) {
	t := e.executor.transactor
	t.Throttle.ObserveLatency(e.startTime, t.host.Now())
	e.finish(e.record.toReply(timestamp))
}

func (e *execution) handleDuplicate(committed kv.CommittedRequest) {
	e.finish(e.decodeDuplicate(committed, e.record.fingerprint))
}

// decodeDuplicate returns the answer to a call with fingerprint whose request has committed before.
func (e *execution) decodeDuplicate(committed kv.CommittedRequest, fingerprint [16]byte) (Reply, error) {
	e.executor.transactor.metrics.duplicates.Inc()
	stored, err := decodeRecord(committed.Reply)
	switch {
	case err != nil:
		return Reply{}, err
	case stored.fingerprint != fingerprint:
		return Reply{}, function.NewError(errorcode.InvalidRequest, "requestId %s was already used with another function or other arguments", e.request.ID)
	}
	return stored.toReply(committed.Timestamp)
}

func (e *execution) handleFailure(err error) { e.finish(Reply{}, err) }

func (e *execution) finish(reply Reply, err error) {
	e.permit.Release(err == nil)
	e.setGrouped(false)
	e.releasePrediction()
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
