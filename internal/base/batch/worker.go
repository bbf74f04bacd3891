package batch

import (
	"time"

	"github.com/readset/readset/internal/base/coroutine"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/process"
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
	job       queuedJob
	isOverdue bool

	// Pool.mutex guards the fields below.
	state      workerState
	leaf       *queue        // nil between jobs
	startTime  time.Duration // when the job began, or last stopped being blocked
	isResuming bool          // the job waits in EndBlocking
	hasOutput  bool          // of earlier jobs, which has not been flushed
}

// resumption is the queue entry of a job that waits in EndBlocking.
type resumption struct {
	Job    // nil
	worker *Worker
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
	if len(p.busy) == 1 { // otherwise this worker may have taken over a processor that has not been idle
		p.yieldTime = now
	}
	for flushTime := now + maxQueueDelay; ; {
		var leaf *queue
		if p.mayStartJob(w, now) {
			leaf = p.chooseJob(now)
		}
		switch {
		case w.hasOutput && (leaf == nil || now >= flushTime):
			w.hasOutput = false
			p.mutex.Unlock()
			p.flush()
			startTime := now
			now = p.host.Now()
			flushTime = now + min(workPerFlush*(now-startTime), LongJobTime)
			p.mutex.Lock()
		case leaf != nil && p.needsYield(now):
			p.yieldTime = host.Forever // so that only this worker yields
			p.mutex.Unlock()
			process.Yield()
			startTime := now
			now = p.host.Now()
			p.mutex.Lock()
			// Behind a burst of goroutines, such as handshakes, a short turn would leave the jobs almost nothing.
			p.yieldTime = now + min(max(0, now-startTime-yieldInterval), maxYieldDelay)
		case leaf != nil:
			if p.tryResume(leaf, now) {
				continue
			}
			w.beginJob(leaf, leaf.popJob(), now)
			p.mutex.Unlock()
			w.job.RunJob(w)
			now = p.host.Now()
			p.mutex.Lock()
			w.endJob(now)
		default:
			if p.root.queuedCount > 0 {
				p.armCheck()
			}
			return
		}
	}
}

// tryResume starts the first job of leaf if that waits in EndBlocking, and so has a worker.
func (p *Pool) tryResume(leaf *queue, now time.Duration) bool {
	resumed, isResumption := leaf.jobs.GetFirst().Job.(resumption)
	if isResumption {
		leaf.popJob()
		p.releaseLeaf(resumed.worker.leaf, now)
		resumed.worker.leaf = leaf
		resumed.worker.resume(now)
	}
	return isResumption
}

func (p *Pool) needsYield(now time.Duration) bool {
	return p.ownsProcessors && now-p.yieldTime >= yieldInterval &&
		(p.counts[running]+p.counts[runningLong] >= p.getProcessorCount() || process.IsCollecting())
}

func (w *Worker) beginJob(leaf *queue, job queuedJob, now time.Duration) {
	w.leaf, w.job, w.isOverdue = leaf, job, leaf.class == overdue
	w.startRunning(now)
	w.pool.startWorkerIfLate(now)
	if w.hasOutput {
		w.pool.armCheck()
	}
}

func (w *Worker) endJob(now time.Duration) {
	w.stopRunning(now)
	w.setState(running)
	w.pool.releaseLeaf(w.leaf, now)
	w.job, w.leaf, w.hasOutput = queuedJob{}, nil, true
}

func (w *Worker) setState(state workerState) {
	w.pool.counts[w.state]--
	w.pool.counts[state]++
	w.state = state
}

// listFlows yields the flows that count the job.
func (w *Worker) listFlows(yield func(*Flow) bool) {
	for q := w.leaf; q != nil; q = q.parent {
		if q.flow != nil && q.flow != &w.pool.otherCauses && !yield(q.flow) {
			return
		}
	}
}

func (w *Worker) startRunning(now time.Duration) {
	w.setState(running)
	w.startTime = now
	for q := w.leaf; q != nil; q = q.parent {
		q.runningCount++
	}
	for flow := range w.listFlows {
		flow.runningCount++
	}
}

// markLong lets another worker take the turns, while the job continues beside the workers.
func (w *Worker) markLong() {
	w.setState(runningLong)
	for flow := range w.listFlows {
		flow.longCount++
	}
}

// stopRunning charges the time since startRunning. A class or a cause pays only for the time that kept other jobs waiting, so
// that the long jobs of one caller do not use up the turns of the other callers.
func (w *Worker) stopRunning(now time.Duration) {
	runTime := max(0, now-w.startTime)
	for q := w.leaf; q != nil; q = q.parent {
		q.runningCount--
		if q.isCaller {
			q.credit -= runTime
		} else {
			q.credit -= min(runTime, LongJobTime)
		}
	}
	for flow := range w.listFlows {
		flow.runningCount--
		if w.state == runningLong {
			flow.longCount, flow.slowUntil = flow.longCount-1, max(flow.slowUntil, now+runTime)
		}
		for _, q := range flow.queues {
			if q.queuedCount > 0 {
				q.link(now)
			}
		}
	}
}

// GetWaitTime returns how long the job was queued.
func (w *Worker) GetWaitTime() time.Duration { return w.pool.host.Now() - w.job.time }

// GetContinuationRoute returns the route of a job that continues this job.
func (w *Worker) GetContinuationRoute() Route { return Route{Continuation, w.leaf.cause, w.leaf.flow} }

// IsOverdue reports whether the job is a Mutation that has waited for MaxWaitTime. It was not admitted, and must only
// refuse its request.
func (w *Worker) IsOverdue() bool { return w.isOverdue }

// BeginBlocking lets the job wait at no cost, and without delaying the other jobs or their output.
func (w *Worker) BeginBlocking() {
	p := w.pool
	p.flush()
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.stopRunning(now)
	w.setState(blocked)
	if w == p.guest.worker {
		p.replaceGuest()
	}
	p.handOverProcessor(now)
	p.startWorkerIfLate(now)
}

// handOverProcessor gives the next job the processor of a job that is about to wait. The runtime then runs that job on the same
// thread. Workers otherwise start one at a time, each on a thread that has to wake, and many short waits leave processors idle.
func (p *Pool) handOverProcessor(now time.Duration) {
	if p.counts[running] >= p.getProcessorCount() {
		return
	}
	leaf := p.chooseJob(now)
	if leaf == nil || p.tryResume(leaf, now) {
		return
	}
	if len(p.busy) < maxWorkerCount {
		p.startWorker()
	}
}

// EndBlocking follows BeginBlocking. Many jobs can block on one processor, and then all need their own, so the job waits in
// the class Continuation if no processor is free or it is capped.
func (w *Worker) EndBlocking() {
	p := w.pool
	now := p.host.Now()
	p.mutex.Lock()
	if p.isClosed || w.canResume(now) {
		w.startRunning(now)
		p.mutex.Unlock()
		return
	}
	w.isResuming = true
	p.pushJob(p.findOrAddLeaf(w.GetContinuationRoute()), resumption{worker: w}, now)
	p.startWorkerIfLate(now)
	p.mutex.Unlock()
	w.wake.Wait(host.Forever)
}

func (w *Worker) canResume(now time.Duration) bool {
	p := w.pool
	for q := w.leaf; q != nil; q = q.parent {
		if p.isCapped(q, now) {
			return false
		}
	}
	return p.counts[running] <= p.getProcessorCount()
}

func (w *Worker) resume(now time.Duration) {
	w.isResuming = false
	w.startRunning(now)
	w.wake.Notify()
}

// RunBlocking calls wait between BeginBlocking and EndBlocking.
func (w *Worker) RunBlocking(wait func()) {
	w.BeginBlocking()
	defer w.EndBlocking()
	wait()
}
