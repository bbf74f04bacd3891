package batch

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/fifo"
)

// Class is the jobs of any flows that run the same code. It keeps code that is slow for everybody from taking all processors.
// The zero value is ready for use with one Pool.
type Class struct {
	// While a job overruns, those that start are expected to be long too. longCount includes them.
	longCount, overrunCount atomic.Int64
	waiters                 fifo.Queue[classWaiter] // guarded by Pool.mutex
}

type classWaiter struct {
	flow    *Flow
	job     queuedJob
	dueTime time.Duration
	time    time.Duration // when it began to wait here
}

// maxClassWaitTime is when all waiters return to their flows, where new work that is overdue gets refused.
const maxClassWaitTime = MaxWaitTime / 4

// Enter adds the job to class, once. If it reports false, the job must return: the class has too many long jobs, and this
// one will run again when one of them ends.
func (w *Worker) Enter(class *Class) bool {
	if class.overrunCount.Load() == 0 {
		w.class.Store(class)
		return true
	}
	p := w.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFull(class) {
		class.waiters.Push(classWaiter{w.flow, w.job, w.dueTime, p.host.Now()})
		return false
	}
	w.class.Store(class)
	w.setState(runningLong, p.host.Now())
	p.armCheck()
	return true
}

// GetClassDelay returns how long ago the first job that waits for class became due.
func (p *Pool) GetClassDelay(class *Class) time.Duration {
	if class.overrunCount.Load() == 0 {
		return 0
	}
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if class.waiters.GetLength() == 0 {
		return 0
	}
	return max(0, now-class.waiters.GetFirst().dueTime)
}

// isFull allows one job beyond the spare processors, for a flow that has not used its share.
func (p *Pool) isFull(class *Class) bool { return int(class.longCount.Load()) > p.getSpareCount() }

// endLongJob returns one waiter to its flow, or all if no job overruns any more.
func (w *Worker) endLongJob(now time.Duration) {
	p, class := w.pool, w.longClass
	if class.longCount.Add(-1); w.isOverrun {
		class.overrunCount.Add(-1)
	}
	w.longClass, w.isOverrun = nil, false
	returnsAll := class.overrunCount.Load() == 0 || class.waiters.GetLength() > 0 && now-class.waiters.GetFirst().time >= maxClassWaitTime
	for isFirst := true; class.waiters.GetLength() > 0 && (isFirst || returnsAll); isFirst = false {
		waiter := class.waiters.Pop()
		waiter.flow.jobs.Push(waiter.job)
		waiter.flow.requeueTime = now
		p.updateFlow(waiter.flow)
	}
}
