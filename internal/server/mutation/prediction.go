package mutation

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// prediction is the run of a request that waits for a key. An equal call would need the same key, so it waits too, without a
// first run that would be discarded. Such runs otherwise take the processors from the one transaction that can commit.
// If the run writes the row at the home of its request, all calls of the function with that home count as equal. After a
// collisionStreak, all calls of the function do.
//
// A prediction ends with the last request that made or followed it, or with a run of such a request that writes none of its keys.
// So a wrong prediction does not last. It costs only time.
type prediction struct {
	key         [16]byte // the fingerprint of the call, or the result of hashCalls
	identity    function.Identity
	claimsRead  []string
	attempt     *kv.Transaction
	computeTime atomic.Int64 // of the last run that made or followed it
	holderCount atomic.Int64 // of the requests that made or follow it
}

// observeWait publishes the last run as the prediction for equal calls.
func (e *execution) observeWait(attempt *kv.Transaction, computeTime time.Duration) {
	if !e.hasRun || e.prediction != nil {
		return
	}
	name, home := e.request.Function, e.request.Home
	commonWrites := e.executor.getClass(name).collisions.observeWait(attempt, computeTime, e.executor.transactor.host.Now())
	switch {
	case hasWrite(attempt.Writes, home):
		e.holdPrediction(predictWrites(hashCalls(name, home), []kv.Pair{{Key: home}}))
	case commonWrites != nil:
		e.holdPrediction(predictWrites(hashCalls(name, nil), commonWrites))
	default:
		e.holdPrediction(&prediction{key: e.record.fingerprint, identity: e.request.Identity, claimsRead: e.claimsRead, attempt: attempt})
	}
	e.prediction.computeTime.Store(int64(computeTime))
	e.executor.predictions.Store(e.prediction.key, e.prediction)
}

// predictWrites returns a prediction of a run that reads and writes only the keys of writes, which are sorted.
func predictWrites(key [16]byte, writes []kv.Pair) *prediction {
	attempt := &kv.Transaction{Writes: writes}
	for _, write := range writes {
		attempt.Reads = append(attempt.Reads, kv.Span{Start: write.Key})
	}
	return &prediction{key: key, attempt: attempt}
}

// hashCalls identifies the calls of a function with a home, or all its calls if home is nil.
func hashCalls(functionName string, home []byte) [16]byte {
	return xxh3.Hash128Seed(home, xxh3.HashString(functionName)).Bytes()
}

func (e *execution) holdPrediction(held *prediction) {
	e.prediction = held
	held.holderCount.Add(1)
}

func (e *execution) releasePrediction() {
	if held := e.prediction; held != nil && held.holderCount.Add(-1) == 0 {
		e.executor.predictions.CompareAndDelete(held.key, held)
	}
	e.prediction = nil
}

// checkPrediction takes a run of the request.
func (e *execution) checkPrediction(writes []kv.Pair, runTime time.Duration) {
	held := e.prediction
	if held == nil {
		return
	}
	held.computeTime.Store(int64(runTime))
	if !slices.ContainsFunc(held.attempt.Writes, func(predicted kv.Pair) bool { return hasWrite(writes, predicted.Key) }) {
		e.executor.predictions.CompareAndDelete(held.key, held)
		e.releasePrediction()
	}
}

func hasWrite(writes []kv.Pair, key []byte) bool {
	return slices.ContainsFunc(writes, func(write kv.Pair) bool { return bytes.Equal(write.Key, key) })
}

// findPrediction returns nil unless a waiting request makes an equal call, and agrees on the claims that it read.
func (e *execution) findPrediction() *prediction {
	stored, isFound := e.executor.predictions.Load(e.record.fingerprint)
	if !isFound && e.request.Home != nil {
		stored, isFound = e.executor.predictions.Load(hashCalls(e.request.Function, e.request.Home))
	}
	if !isFound && e.executor.getClass(e.request.Function).collisions.isActive.Load() {
		stored, isFound = e.executor.predictions.Load(hashCalls(e.request.Function, nil))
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
	written := hashWrittenKeys(predicted.attempt)
	x.queues.mutex.Lock()
	defer x.queues.mutex.Unlock()
	computeTime := time.Duration(predicted.computeTime.Load())
	isQuick := computeTime <= maxGroupRunTime
	if owner := x.findOwner(predicted.attempt, written); owner != nil && isQuick {
		x.joinQueue(owner, predicted.attempt)
		return true
	}
	// A key has no owner between two turns, but a run would conflict all the same.
	if isQuick && !slices.ContainsFunc(written, func(key uint64) bool { return x.queues.lastTurns[key] != nil }) {
		return false
	}
	x.members[0].soloAttempt, x.computeTime, x.retryState = predicted.attempt, computeTime, retryState{isContended: true}
	x.runTime = x.computeTime
	x.host.Go(func() { x.scheduleAttempt(attemptPlan{}) })
	return true
}
