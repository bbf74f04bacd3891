package mutation

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/workqueue"
)

// execution is one request. Its first attempt runs as a job of the Executor's queue, and no
// task waits for that attempt's commit. It takes a task only to block or to try again.
type execution struct {
	invocation
	transaction
	startTime time.Duration
	done      func(Reply, error)
}

func (x *execution) handleAdmission(refusal error) {
	if refusal != nil {
		x.done(Reply{}, x.executor.transactor.recordFailure(refusal))
	} else {
		x.executor.queue.Add(x)
	}
}

// RunJob implements workqueue.Job.
func (x *execution) RunJob(w *workqueue.Worker) {
	if err := x.beginTransaction(w); err != nil {
		x.finish(Reply{}, err)
		return
	}
	x.ticket.onBlock = w.Release
	attempt, err := x.prepareAttempt()
	x.ticket.onBlock = nil
	if err != nil {
		w.Release()
		x.continueAfterAttempt(kv.CommitResult{}, err)
		return
	}
	x.store.StartCommit(attempt, x.deadline-x.commitStartTime, x.receiveOutcome)
}

func (x *execution) beginTransaction(w *workqueue.Worker) error {
	t := x.executor.transactor
	identified, err := identifyRequest(&x.request, t.host.WallClock())
	if err != nil {
		return err
	}
	// The newest stamp may precede a deploy that the caller has seen, so only a fresh one can refuse.
	stamp := t.chooseRecentStamp()
	if !t.cache.IsReady() || x.resolveFunction(t.store.GetNewestStamp()) != nil {
		w.Release()
		if stamp, err = t.store.GetFreshStamp(x.deadline - t.host.Now()); err != nil {
			return err
		}
	}
	x.transaction = t.newTransaction(identified, stamp, x.deadline, x.runFunction)
	return nil
}

// receiveOutcome does not block.
func (x *execution) receiveOutcome(result kv.CommitResult, err error) {
	x.recordAttempt(result, err)
	if err == nil {
		x.continueAfterAttempt(result, nil)
	} else {
		x.host.Go(func() { x.continueAfterAttempt(result, err) })
	}
}

// continueAfterAttempt blocks only if the first attempt ended in an error.
func (x *execution) continueAfterAttempt(result kv.CommitResult, err error) {
	result, err = x.retryUntilDone(result, err)
	if refusal, ok := errors.AsType[*function.Error](err); ok && !refusal.Code.IsRetryable() {
		x.finish(x.executor.findEarlierReply(&x.request, x.Request, refusal, max(x.getTimeout(), minLookupTimeout)))
	} else if err != nil {
		x.finish(Reply{}, err)
	} else {
		x.finish(x.makeReply(result))
	}
}

func (x *execution) makeReply(result kv.CommitResult) (Reply, error) {
	if result.IsDuplicate {
		x.metrics.duplicates.Inc()
		stored, err := decodeRecord(result.Reply)
		if err != nil {
			return Reply{}, err
		}
		if stored.fingerprint != x.record.fingerprint {
			return Reply{}, function.NewError(function.CodeInvalidRequest, "requestId %s was already used with another function or other arguments", x.request.ID)
		}
		x.record = stored
	}
	return Reply{x.record.value, x.record.thrown, result.Timestamp, result.SuggestedHome}, nil
}

func (x *execution) finish(reply Reply, err error) {
	t := x.executor.transactor
	t.limiter.release()
	if err != nil {
		x.done(Reply{}, t.recordFailure(err))
		return
	}
	t.metrics.latency.Observe((t.host.Now() - x.startTime).Seconds())
	x.done(reply, nil)
}
