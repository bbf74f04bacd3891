package job

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/table"
)

// maxTimeoutCount is how often a job may exceed its time limit on one server before it fails. A
// single timeout may be due to a busy machine.
const maxTimeoutCount = 3

// outcome labels the result of one attempt.
type outcome string

const (
	outcomeCommitted outcome = "committed"
	outcomeFailed    outcome = "failed"  // the job is removed without its writes
	outcomeLost      outcome = "lost"    // to another server or a cancellation
	outcomeRetried   outcome = "retried" // it could not be decided
)

var errJobGone = errors.New("the job has run or was canceled")

func (r *Runner) runJob(key []byte) outcome {
	attempt := attempt{catalog: r.Catalog, key: key}
	_, err := r.Transactor.Transact(storageTimeout, attempt.run)
	if failure, ok := errors.AsType[*function.Error](err); ok && r.isPermanent(key, failure) {
		attempt.failure, attempt.isAbandoned = failure, true
		_, err = r.Transactor.Transact(storageTimeout, attempt.run)
	}
	switch {
	case errors.Is(err, errJobGone):
		return outcomeLost
	case err != nil:
		r.Logger.Warn("a scheduled mutation will be retried", "function", attempt.job.Function, "id", attempt.job.ID, "error", err)
		return outcomeRetried
	case attempt.failure != nil:
		r.Logger.Error("a scheduled mutation failed", "function", attempt.job.Function, "id", attempt.job.ID,
			"error", attempt.failure, "detail", attempt.failure.Detail)
		return outcomeFailed
	}
	return outcomeCommitted
}

// isPermanent reports whether no further attempt should follow failure.
func (r *Runner) isPermanent(key []byte, failure *function.Error) bool {
	if failure.Code != function.CodeFunctionTimeout {
		return !failure.Code.IsRetryable() && failure.Code != function.CodeInternal
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timeoutCounts[string(key)]++
	return r.timeoutCounts[string(key)] >= maxTimeoutCount
}

// attempt is the transaction of one job.
type attempt struct {
	catalog     function.Catalog
	key         []byte
	isAbandoned bool // only remove the job

	job     table.Job
	failure *function.Error
}

func (a *attempt) run(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
	stored, err := snapshot.Get(a.key)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, errJobGone
	}
	removal := kv.Pair{Key: a.key}
	if a.job, err = table.DecodeJob(kv.Pair{Key: a.key, Value: stored}); err != nil || a.isAbandoned {
		return []kv.Pair{removal}, err
	}
	program, err := a.catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	// A deploy since the job was scheduled may have changed the function or its arguments.
	callee, err := function.FindCallable(program, a.job.Function, function.Mutation, true)
	if err != nil {
		return nil, err
	}
	call := function.Call{Snapshot: snapshot, WallClock: time.Now()}
	if call.Arguments, err = callee.CanonicalizeArguments(a.job.Arguments); err != nil {
		return nil, err
	}
	rand.Read(call.Seed[:])
	result, err := callee.Run(&call)
	a.failure = result.Thrown
	// The job may have canceled itself, and a transaction writes each key once.
	writes := slices.DeleteFunc(result.Writes, func(write kv.Pair) bool { return bytes.Equal(write.Key, a.key) })
	return append(writes, removal), err
}
