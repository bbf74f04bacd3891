package batch

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/coroutine"
	"github.com/readset/readset/internal/base/host"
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
	// Coroutine is for the jobs' calls of code that may end its goroutine.
	Coroutine coroutine.Runner

	pool      *Pool
	wake      host.Signal
	class     atomic.Pointer[Class]
	job       queuedJob
	dueTime   time.Duration // of job
	isOverdue bool

	// Pool.mutex guards the fields below.
	state       workerState
	flow        *Flow         // nil between jobs
	chargedTime time.Duration // up to which flow has been charged
	isOnSpare   bool          // the job is long, or started before it was due
	longClass   *Class        // that counts the job as long
	isOverrun   bool          // it has been measured to be long, and not only expected to
	hasOutput   bool          // of earlier jobs, which has not been flushed
}

func (w *Worker) run() {
	defer w.Coroutine.Close()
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
			if p.hasQueuedJob() || len(p.resuming) > 0 {
				p.armCheck()
			}
			return
		}
	}
}

func (w *Worker) takeJob(flow *Flow, now time.Duration) {
	p := w.pool
	isEarly := flow.dueTime > now || flow == p.lateFlow
	w.job, w.flow, w.chargedTime = flow.jobs.Pop(), flow, now
	w.dueTime, w.isOverdue = flow.dueTime, !p.isAdmitted(flow, now)
	w.setOnSpare(isEarly && p.hasSpareProcessor(flow))
	used := flow.getShare()
	used.clock = max(used.clock, w.job.time)
	used.runningCount++
	p.updateFlow(flow)
	if p.startWorkerIfLate(now); w.hasOutput {
		p.armCheck()
	}
}

func (w *Worker) endJob(now time.Duration) {
	w.flow.getShare().runningCount--
	w.flow.meanJobTime += (now - w.chargedTime - w.flow.meanJobTime) / meanSampleCount
	w.setState(running, now)
	w.job, w.flow, w.hasOutput = queuedJob{}, nil, true
	w.class.Store(nil)
	w.pool.resumeWorkers(now)
}

func (w *Worker) setOnSpare(isOnSpare bool) {
	usage := w.pool.getSpareUsage(w.flow)
	if w.isOnSpare {
		*usage--
	}
	if w.isOnSpare = isOnSpare; isOnSpare {
		*usage++
	}
}

// setState charges the job's flow for the time since the last call.
func (w *Worker) setState(state workerState, now time.Duration) {
	p, class := w.pool, w.class.Load()
	if state == blocked {
		w.flow.getShare().runningCount--
		w.flow.blockedCount++
	}
	if w.state == blocked {
		w.flow.getShare().runningCount++
		w.flow.blockedCount--
	} else {
		w.flow.getShare().addCharge(max(0, now-w.chargedTime), now)
	}
	p.updateFlow(w.flow)
	w.setOnSpare(state == runningLong)
	p.counts[w.state]--
	p.counts[state]++
	w.state, w.chargedTime = state, now
	if state == runningLong && w.longClass == nil && class != nil {
		w.longClass = class
		class.longCount.Add(1)
	} else if state != runningLong && w.longClass != nil {
		w.endLongJob(now)
	}
}

// markOverrun follows each LongJobTime that the job runs.
func (w *Worker) markOverrun(now time.Duration) {
	if w.setState(runningLong, now); w.longClass != nil && !w.isOverrun {
		w.isOverrun = true
		w.longClass.overrunCount.Add(1)
	}
}

// GetWaitTime returns how long the job was queued.
func (w *Worker) GetWaitTime() time.Duration { return w.pool.host.Now() - w.job.time }

// IsOverdue reports whether the job is new work that has started without admission, because it has been due for MaxWaitTime.
func (w *Worker) IsOverdue() bool { return w.isOverdue }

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
	isEarly, isLong := p.getDueTime(w.flow) > now, class != nil && class.overrunCount.Load() > 0
	if !p.canResume() || !p.isClosed && (isEarly && !p.hasSpareProcessor(w.flow) || isLong && p.isFull(class)) {
		return false
	}
	if isLong {
		w.setState(runningLong, now)
		p.armCheck()
	} else {
		w.setState(running, now)
		w.setOnSpare(isEarly)
	}
	return true
}

// resumeWorkers continues the jobs that wait in EndBlocking, as far as it can. It follows each job, and thousands wait after
// an outage, so it stops once the processors are taken.
func (p *Pool) resumeWorkers(now time.Duration) {
	keptCount, index := 0, 0
	for ; index < len(p.resuming) && p.canResume(); index++ {
		if w := p.resuming[index]; w.tryResume(now) {
			w.wake.Notify()
		} else {
			p.resuming[keptCount], keptCount = w, keptCount+1
		}
	}
	p.resuming = slices.Delete(p.resuming, keptCount, index)
}

func (p *Pool) canResume() bool { return p.isClosed || p.counts[running] <= p.processorCount }

// RunBlocking calls wait between BeginBlocking and EndBlocking.
func (w *Worker) RunBlocking(wait func()) {
	w.BeginBlocking()
	defer w.EndBlocking()
	wait()
}
