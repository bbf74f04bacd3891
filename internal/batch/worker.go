package batch

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/fifo"
	"github.com/readset/readset/internal/host"
)

type workerState uint8

const (
	running workerState = iota // or between jobs
	runningLong
	blocked
	stateCount
)

// Worker is a task of a Pool. Only the job that it runs may call its methods.
type Worker struct {
	// Scratch belongs to the jobs, for memory that they reuse.
	Scratch any

	pool  *Pool
	wake  host.Signal
	class atomic.Pointer[Class]
	job   queuedJob

	// Pool.mutex guards the fields below.
	state       workerState
	flow        *Flow         // nil between jobs
	chargedTime time.Duration // up to which flow has been charged
	isEarly     bool
	longClass   *Class // that counts the job as long
	hasOutput   bool   // of earlier jobs, which has not been flushed
}

func (w *Worker) run() {
	p := w.pool
	for {
		p.mutex.Lock()
		p.isStarting = false
		w.runJobs()
		isIdle := p.stopWorker(w)
		if p.mutex.Unlock(); !isIdle {
			return
		}
		w.wake.Wait(host.Forever)
	}
}

// runJobs requires Pool.mutex, which it releases while it works.
func (w *Worker) runJobs() {
	p := w.pool
	now := p.host.Now()
	for flushTime := now + maxQueueDelay; ; {
		var flow *Flow
		if p.counts[running] <= p.processorCount {
			flow = p.chooseFlow(now)
		}
		switch {
		case w.hasOutput && (flow == nil || now >= flushTime):
			w.hasOutput = false
			p.mutex.Unlock()
			p.flush()
			startTime := now
			now = p.host.Now()
			flushTime = now + min(workPerFlush*(now-startTime), LongJobTime)
			p.mutex.Lock()
		case flow != nil:
			w.takeJob(flow, now)
			p.mutex.Unlock()
			w.job.RunJob(w)
			now = p.host.Now()
			p.mutex.Lock()
			w.endJob(now)
		default:
			if len(p.ongoing)+len(p.newWork)+len(p.resuming) > 0 {
				p.armCheck()
			}
			return
		}
	}
}

func (w *Worker) takeJob(flow *Flow, now time.Duration) {
	p := w.pool
	w.job, w.flow, w.chargedTime = flow.jobs.Pop(), flow, now
	w.setEarly(flow.dueTime > now)
	flow.clock = max(flow.clock, w.job.time)
	flow.runningCount++
	p.updateFlow(flow)
	if p.startWorkerIfLate(now); w.hasOutput {
		p.armCheck()
	}
}

func (w *Worker) endJob(now time.Duration) {
	w.flow.runningCount--
	w.setState(running, now)
	w.job, w.flow, w.hasOutput = queuedJob{}, nil, true
	w.class.Store(nil)
	w.pool.resumeWorkers(now)
}

func (w *Worker) setEarly(isEarly bool) {
	if w.isEarly {
		w.pool.earlyCount--
	}
	if w.isEarly = isEarly; isEarly {
		w.pool.earlyCount++
	}
}

// setState charges the job's flow for the time since the last call.
func (w *Worker) setState(state workerState, now time.Duration) {
	p, class := w.pool, w.class.Load()
	if state == blocked {
		w.flow.runningCount--
	}
	if w.state == blocked {
		w.flow.runningCount++
	} else {
		w.flow.clock = min(w.flow.clock+shareDivisor*max(0, now-w.chargedTime), now+maxDebt)
	}
	p.updateFlow(w.flow)
	w.setEarly(false)
	p.counts[w.state]--
	p.counts[state]++
	w.state, w.chargedTime = state, now
	if state == runningLong && w.longClass == nil && class != nil {
		w.longClass = class
		class.longCount.Add(1)
	} else if state != runningLong && w.longClass != nil {
		p.endLongJob(w.longClass)
		w.longClass = nil
	}
}

// GetWaitTime returns how long the job was queued.
func (w *Worker) GetWaitTime() time.Duration { return w.pool.host.Now() - w.job.time }

// IsOverdue reports whether the job is new work that admission has held for MaxWaitTime.
func (w *Worker) IsOverdue() bool { return w.flow.IsNewWork && w.GetWaitTime() >= MaxWaitTime }

// BeginBlocking lets the job wait at no cost, and without delaying the other jobs or their output.
func (w *Worker) BeginBlocking() {
	p := w.pool
	p.flush()
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.setState(blocked, now)
	p.resumeWorkers(now)
	p.startWorkerIfLate(now)
}

// EndBlocking follows BeginBlocking. It waits until the job would be allowed to start, since many jobs can block on one
// processor, and then all need their own.
func (w *Worker) EndBlocking() {
	p := w.pool
	now := p.host.Now()
	p.mutex.Lock()
	if w.tryResume(now) {
		p.mutex.Unlock()
		return
	}
	p.resuming = append(p.resuming, w)
	p.armCheck()
	p.mutex.Unlock()
	w.wake.Wait(host.Forever)
}

func (w *Worker) tryResume(now time.Duration) bool {
	p, class := w.pool, w.class.Load()
	isEarly, isLong := p.getDueTime(w.flow) > now, class != nil && class.longCount.Load() > 0
	if !p.isClosed && (p.counts[running] > p.processorCount || isEarly && !p.hasSpareProcessor() || isLong && p.isFull(class)) {
		return false
	}
	if isLong {
		w.setState(runningLong, now)
	} else {
		w.setState(running, now)
		w.setEarly(isEarly)
	}
	return true
}

// resumeWorkers continues the jobs that wait in EndBlocking, as far as it can.
func (p *Pool) resumeWorkers(now time.Duration) {
	p.resuming = slices.DeleteFunc(p.resuming, func(w *Worker) bool {
		isResumed := w.tryResume(now)
		if isResumed {
			w.wake.Notify()
		}
		return isResumed
	})
}

// RunBlocking calls wait between BeginBlocking and EndBlocking.
func (w *Worker) RunBlocking(wait func()) {
	w.BeginBlocking()
	defer w.EndBlocking()
	wait()
}

// Class is the jobs of any flows that run the same code. It keeps code that is slow for everybody from taking all processors.
// The zero value is ready for use with one Pool.
type Class struct {
	longCount atomic.Int64
	waiters   fifo.Queue[classWaiter] // guarded by Pool.mutex
}

type classWaiter struct {
	flow *Flow
	job  queuedJob
}

// Enter adds the job to class, once. If it reports false, the job must return: the class has too many long jobs, and this
// one will run again when one of them ends.
func (w *Worker) Enter(class *Class) bool {
	if class.longCount.Load() == 0 {
		w.class.Store(class)
		return true
	}
	p := w.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFull(class) {
		class.waiters.Push(classWaiter{w.flow, w.job})
		return false
	}
	w.class.Store(class)
	w.setState(runningLong, p.host.Now())
	return true
}

// isFull allows one job beyond the spare processors, for a flow that has not used its share.
func (p *Pool) isFull(class *Class) bool { return int(class.longCount.Load()) > p.getSpareCount() }

// endLongJob returns one waiter to its flow, or all after the last long job.
func (p *Pool) endLongJob(class *Class) {
	isLast := class.longCount.Add(-1) == 0
	for isFirst := true; class.waiters.GetLength() > 0 && (isFirst || isLast); isFirst = false {
		waiter := class.waiters.Pop()
		waiter.flow.jobs.Push(waiter.job)
		p.updateFlow(waiter.flow)
	}
}
