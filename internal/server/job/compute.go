package job

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/cpuclock"
	"github.com/readset/readset/internal/server/function"
)

const (
	// watchInterval is how often a native run in progress is checked.
	watchInterval = 100 * time.Millisecond
	// abandonMargin is the time beyond its limit in which a native run can still fail at a read.
	abandonMargin = time.Second
	// maxYieldedCount bounds the workers of the pool that the abandoned runs of one function keep without a processor.
	maxYieldedCount = 1024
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
	handleYield func()                // is called when checkRun frees the processor of the run
	// busyTime is the duration of the last run, with its waits for a processor but without its waits for storage.
	busyTime       time.Duration
	blockStartTime time.Time
	snapshot       blockingSnapshot // of the last run
	pausedTime     time.Duration    // of the last run once it had started: its waits for storage, and then for a processor

	// workerMutex guards the fields below for checkRun.
	workerMutex sync.Mutex
	worker      *batch.Worker // nil unless a run is in progress
	isReading   bool          // the run waits for storage
	hasYielded  bool          // checkRun has given the run's processor to other work
}

// blockingSnapshot is the snapshot of a transaction.
type blockingSnapshot interface {
	SetBlocker(cache.Blocker)
	Abort(error)
}

// functionState is what the runs of one function share.
type functionState struct {
	admissionState
	flow           batch.Flow
	abandonedCount atomic.Int64 // of runs in progress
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
	defer func(startTime time.Time) { c.busyTime += time.Since(startTime) }(time.Now())
	var isTaken atomic.Bool
	done, snapshot := make(chan struct{}), call.Snapshot.(blockingSnapshot)
	abandoned := make(chan *function.Error, 1)
	c.Pool.AddTo(batch.Route{Class: batch.Background, Cause: &c.flow, Caller: &state.flow}, batch.JobFunc(func(w *batch.Worker) {
		if isTaken.Swap(true) {
			return
		}
		defer close(done)
		c.setWorker(w)
		defer c.setWorker(nil)
		if native, isNative := callee.(function.Native); isNative {
			defer time.AfterFunc(watchInterval, func() { c.watchNativeRun(state, native.GetTimeLimit(), done, abandoned) }).Stop()
		}
		call.Coroutine = &w.Coroutine
		call.WallClock = c.GetTime()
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

// watchNativeRun sends the failure of a run once that is past its timeLimit without a read. It returns
// when done is closed.
func (c *computation) watchNativeRun(state *functionState, timeLimit time.Duration, done <-chan struct{}, abandoned chan<- *function.Error) {
	var stopwatch cpuclock.Stopwatch
	for runTime := time.Duration(0); runTime < timeLimit+abandonMargin; {
		lap := min(stopwatch.TakeLap(), 2*watchInterval) // the process may have been paused
		if c.checkRun(state) {
			runTime += lap
		}
		if !waitForNextCheck(done, watchInterval) {
			return
		}
	}
	c.recordComputeTime(state, timeLimit)
	state.abandonedCount.Add(1)
	defer state.abandonedCount.Add(-1)
	abandoned <- function.NewError(errorcode.FunctionTimeout, "the function ran longer than the limit of %v without a table call, and cannot be stopped", timeLimit)
	for delay := watchInterval; waitForNextCheck(done, delay); delay = min(2*delay, maxSleep) {
		c.checkRun(state)
	}
}

// waitForNextCheck reports false if done is closed first. Its jitter keeps two watchers from seeing each other as competitors.
func waitForNextCheck(done <-chan struct{}, delay time.Duration) bool {
	select {
	case <-done:
		return false
	case <-time.After(delay/2 + rand.N(delay)):
		return true
	}
}

// checkRun reports whether the run is in the code of its function. If that function has an abandoned run, it frees the processor of a
// run that is certainly blocked, since no goroutine computes. A run that loops keeps its processor, so the pool's caps bound such runs.
func (c *computation) checkRun(state *functionState) (isInFunction bool) {
	abandonedCount := state.abandonedCount.Load()
	c.workerMutex.Lock()
	defer c.workerMutex.Unlock()
	if c.worker == nil || c.isReading {
		return false
	}
	if !c.hasYielded && abandonedCount > 0 && abandonedCount < maxYieldedCount && cpuclock.CountCompetitors() <= 0 {
		c.hasYielded = true
		c.worker.BeginBlocking()
		c.handleYield()
	}
	return true
}

// setWorker takes nil at the end of a run.
func (c *computation) setWorker(worker *batch.Worker) {
	c.workerMutex.Lock()
	previous, hasYielded := c.worker, c.hasYielded
	c.worker, c.hasYielded = worker, false
	c.workerMutex.Unlock()
	if hasYielded {
		previous.EndBlocking()
	}
}

// BeginBlocking implements cache.Blocker.
func (c *computation) BeginBlocking() {
	c.workerMutex.Lock()
	defer c.workerMutex.Unlock()
	if !c.hasYielded {
		c.worker.BeginBlocking()
	}
	c.isReading, c.hasYielded, c.blockStartTime = true, false, time.Now()
}

// EndBlocking implements cache.Blocker.
func (c *computation) EndBlocking() {
	c.busyTime -= time.Since(c.blockStartTime)
	c.worker.EndBlocking()
	c.pausedTime += time.Since(c.blockStartTime)
	if errors.Is(c.ctx.Err(), context.DeadlineExceeded) {
		c.snapshot.Abort(errResumedTooLate)
	}
	c.workerMutex.Lock()
	defer c.workerMutex.Unlock()
	c.isReading = false
}
