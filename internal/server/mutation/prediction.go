package mutation

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// prediction is the run of a request that waits for a key. An equal call would need the same key, so it waits too, without a
// first run that would be discarded. Such runs otherwise take the processors from the one transaction that can commit.
// If the run writes the row at the home of its request, all calls of the function with that home count as equal.
//
// A prediction ends with its request, and only a real run makes one, so a wrong prediction does not last. It costs only time.
type prediction struct {
	key         [16]byte // the fingerprint of the call, or hashHome
	identity    function.Identity
	claimsRead  []string
	attempt     *kv.Transaction
	computeTime time.Duration
}

// observeWait publishes the last run as the prediction for equal calls.
func (e *execution) observeWait(attempt *kv.Transaction, computeTime time.Duration) {
	if !e.hasRun || e.prediction != nil {
		return
	}
	if home := e.request.Home; slices.ContainsFunc(attempt.Writes, func(write kv.Pair) bool { return bytes.Equal(write.Key, home) }) {
		e.prediction = &prediction{key: e.request.hashHome(), attempt: &kv.Transaction{Reads: kv.SpanSet{{Start: home}}, Writes: []kv.Pair{{Key: home}}}, computeTime: computeTime}
	} else {
		e.prediction = &prediction{e.record.fingerprint, e.request.Identity, e.claimsRead, attempt, computeTime}
	}
	e.executor.predictions.Store(e.prediction.key, e.prediction)
}

func (r *Request) hashHome() [16]byte {
	return xxh3.Hash128Seed(r.Home, xxh3.HashString(r.Function)).Bytes()
}

func (e *execution) withdrawPrediction() {
	if e.prediction != nil {
		e.executor.predictions.CompareAndDelete(e.prediction.key, e.prediction)
	}
}

// findPrediction returns nil unless a waiting request makes an equal call, and agrees on the claims that it read.
func (e *execution) findPrediction() *prediction {
	stored, isFound := e.executor.predictions.Load(e.record.fingerprint)
	if !isFound && e.request.Home != nil {
		stored, isFound = e.executor.predictions.Load(e.request.hashHome())
	}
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
	if predicted.computeTime > maxGroupRunTime {
		x.members[0].soloAttempt, x.computeTime, x.retryState = predicted.attempt, predicted.computeTime, retryState{isContended: true}
		x.runTime = x.computeTime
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
