package mutation

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// prediction is the run of a request that waits for a key. An equal call would need the same key, so it waits too, without a
// first run that would be discarded. Such runs otherwise take the processors from the one transaction that can commit.
//
// A prediction ends with its request, and only a real run makes one, so a wrong prediction does not last. It costs only time.
type prediction struct {
	fingerprint [16]byte
	identity    function.Identity
	claimsRead  []string
	attempt     *kv.Transaction
	runTime     time.Duration
}

// observeWait publishes the last run as the prediction for equal calls.
func (e *execution) observeWait(attempt *kv.Transaction, runTime time.Duration) {
	if e.hasRun && e.prediction == nil {
		e.prediction = &prediction{e.record.fingerprint, e.request.Identity, e.claimsRead, attempt, runTime}
		e.executor.predictions.Store(e.record.fingerprint, e.prediction)
	}
}

func (e *execution) withdrawPrediction() {
	if e.prediction != nil {
		e.executor.predictions.CompareAndDelete(e.prediction.fingerprint, e.prediction)
	}
}

// findPrediction returns nil unless a waiting request has the same function and arguments, and agrees on the claims that it read.
func (e *execution) findPrediction() *prediction {
	stored, isFound := e.executor.predictions.Load(e.record.fingerprint)
	if !isFound {
		return nil
	}
	found := stored.(*prediction)
	for _, name := range found.claimsRead {
		if found.identity[name] != e.request.Identity[name] {
			return nil
		}
	}
	return found
}

// waitAsPredicted reports whether the only member, which has not run, has joined a queue or waits for a turn.
func (x *transaction) waitAsPredicted(predicted *prediction) bool {
	if predicted.runTime > maxGroupRunTime {
		x.members[0].soloAttempt, x.runTime, x.retryState = predicted.attempt, predicted.runTime, retryState{isContended: true}
		x.host.Go(func() { x.scheduleAttempt(attemptPlan{}) })
		return true
	}
	written := hashWrittenKeys(predicted.attempt)
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	owner := x.findOwner(predicted.attempt, written)
	if owner != nil {
		x.joinQueue(owner, predicted.attempt)
	}
	return owner != nil
}
