package job

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// computation runs the function of one transaction in the fair queue, so that scheduled mutations take turns with the work of
// clients. They have one cause, whose cap leaves processors to clients, and each function is a caller.
type computation struct {
	*Runner
	ctx    context.Context // ends with the timeout of the transaction
	worker *batch.Worker
	// busyTime is the duration of the last run, with its waits for a processor but without its waits for storage.
	busyTime       time.Duration
	blockStartTime time.Time
}

// blockingSnapshot is the snapshot of a transaction.
type blockingSnapshot interface{ SetBlocker(cache.Blocker) }

func (r *Runner) getFlow(functionName string) *batch.Flow {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.flows[functionName] == nil {
		r.flows[functionName] = &batch.Flow{}
	}
	return r.flows[functionName]
}

// runFunction sets the clock of call once it has a processor, and runs callee. It gives up the wait when c.ctx ends.
func (c *computation) runFunction(name string, callee function.Function, call *function.Call) (outcome function.Outcome, err error) {
	c.busyTime = 0
	defer func(startTime time.Time) { c.busyTime += time.Since(startTime) }(time.Now())
	var isTaken atomic.Bool
	done, snapshot := make(chan struct{}), call.Snapshot.(blockingSnapshot)
	c.Pool.AddTo(batch.Route{Class: batch.Background, Cause: &c.flow, Caller: c.getFlow(name)}, batch.JobFunc(func(w *batch.Worker) {
		if isTaken.Swap(true) {
			return
		}
		defer close(done)
		c.worker, call.Coroutine = w, &w.Coroutine
		call.WallClock = c.GetTime()
		snapshot.SetBlocker(c)
		defer snapshot.SetBlocker(nil)
		startTime := time.Now()
		outcome, err = callee.Run(call)
		c.Monitor.GetMeter(name, callee.Kind()).Record(call, &outcome, err, time.Since(startTime))
	}))
	select {
	case <-done:
	case <-c.ctx.Done():
		if !isTaken.Swap(true) {
			return function.Outcome{}, fmt.Errorf("wait for a CPU: %w", c.ctx.Err())
		}
		<-done
	}
	return outcome, err
}

// BeginBlocking implements cache.Blocker.
func (c *computation) BeginBlocking() {
	c.worker.BeginBlocking()
	c.blockStartTime = time.Now()
}

// EndBlocking implements cache.Blocker.
func (c *computation) EndBlocking() {
	c.busyTime -= time.Since(c.blockStartTime)
	c.worker.EndBlocking()
}
