package job

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/watchdog"
)

// errAbandoned ends the transaction of a run whose attempt has continued without it.
var errAbandoned = errors.New("the run was abandoned")

// errResumedTooLate voids a run that gets a processor back only after the timeout of its transaction, and so could not commit.
var errResumedTooLate = fmt.Errorf("wait for a CPU after a read: %w", kv.ErrUnavailable)

// computation runs the function of one transaction in the fair queue, so that scheduled mutations take turns with the work of
// clients. They have one cause, whose cap leaves processors to clients, and each function is a caller.
type computation struct {
	*Runner
	ctx         context.Context       // ends with the timeout of the transaction
	abandon     func(*function.Error) // see attempt.abandon
	handleYield func()                // is called when the watchdog frees the processor of the run
	// busyTime is the duration of the last run, with its waits for a processor but without its waits for storage.
	busyTime       time.Duration
	blockStartTime time.Time
	snapshot       blockingSnapshot // of the last run
	pausedTime     time.Duration    // of the last run once it had started: its waits for storage, and then for a processor
	blocker        cache.Blocker    // of the last run: its worker, or its watchdog
}

// blockingSnapshot is the snapshot of a transaction.
type blockingSnapshot interface {
	SetBlocker(cache.Blocker)
	Abort(error)
}

// functionState is what the runs of one function share.
type functionState struct {
	admissionState
	flow      batch.Flow
	runCounts watchdog.RunCounts
}

func (r *Runner) getFunctionState(functionName string) *functionState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.functions[functionName] == nil {
		r.functions[functionName] = &functionState{}
	}
	return r.functions[functionName]
}

// runFunction sets the clock of call once it has a processor, and runs callee. It gives up the wait when c.ctx ends.
func (c *computation) runFunction(name string, callee function.Function, call *function.Call) (outcome function.Outcome, err error) {
	c.busyTime, c.pausedTime = 0, 0
	state := c.getFunctionState(name)
	queueTime := time.Now()
	defer func() { c.busyTime += time.Since(queueTime) }()
	var isTaken atomic.Bool
	done, snapshot := make(chan struct{}), call.Snapshot.(blockingSnapshot)
	abandoned := make(chan *function.Error, 1)
	c.Pool.AddTo(batch.Route{Class: batch.Background, Cause: &c.flow, Caller: &state.flow}, batch.JobFunc(func(w *batch.Worker) {
		if isTaken.Swap(true) {
			return
		}
		defer close(done)
		if time.Since(queueTime) >= kv.MaxSnapshotAge { // the run could not commit
			err = fmt.Errorf("wait for a CPU: %w", kv.ErrSnapshotTooOld)
			return
		}
		c.blocker = w
		if native, isNative := callee.(function.Native); isNative {
			watcher := &watchdog.Watchdog{Monitor: watchdog.ProcessMonitor{}, Owner: nativeRun{c, state, native.GetTimeLimit(), abandoned}}
			watcher.BeginRun(w, native, &state.runCounts)
			defer watcher.EndRun()
			c.blocker, call.RunTimeObserver = watcher, watcher
		}
		call.Coroutine = &w.Coroutine
		call.WallClock, call.EstimatedTime = c.GetTime(), c.Store.EstimateTime()
		c.snapshot = snapshot
		snapshot.SetBlocker(c)
		defer snapshot.SetBlocker(nil)
		startTime := time.Now()
		outcome, err = callee.Run(call)
		runTime := time.Since(startTime)
		c.Monitor.GetMeter(name, callee.Kind()).Record(call, &outcome, err, runTime)
		if !errors.Is(err, errResumedTooLate) {
			c.recordComputeTime(state, runTime-c.pausedTime)
		}
	}))
	for expired := c.ctx.Done(); ; {
		select {
		case <-done:
			return outcome, err
		case <-expired:
			if !isTaken.Swap(true) {
				return function.Outcome{}, fmt.Errorf("wait for a CPU: %w", c.ctx.Err())
			}
			expired = nil
		case failure := <-abandoned:
			c.abandon(failure)
			<-done // the run still uses the snapshot
			return function.Outcome{}, errAbandoned
		}
	}
}

// nativeRun is the watchdog.Owner of one run.
type nativeRun struct {
	*computation
	state     *functionState
	timeLimit time.Duration
	abandoned chan<- *function.Error
}

// AbandonRun implements watchdog.Owner.
func (r nativeRun) AbandonRun(failure *function.Error) {
	r.recordComputeTime(r.state, r.timeLimit)
	r.abandoned <- failure
}

// PrepareYield implements watchdog.Owner.
func (r nativeRun) PrepareYield() bool {
	r.handleYield()
	return true
}

// BeginBlocking implements cache.Blocker.
func (c *computation) BeginBlocking() {
	c.blocker.BeginBlocking()
	c.blockStartTime = time.Now()
}

// EndBlocking implements cache.Blocker.
func (c *computation) EndBlocking() {
	c.busyTime -= time.Since(c.blockStartTime)
	c.blocker.EndBlocking()
	c.pausedTime += time.Since(c.blockStartTime)
	if errors.Is(c.ctx.Err(), context.DeadlineExceeded) {
		c.snapshot.Abort(errResumedTooLate)
	}
}
