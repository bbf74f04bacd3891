// Package batch decides which work runs next and when its output leaves, for every tier. journal/run-queue.md has the reasons.
//
//   - Nothing waits for a clock. A worker takes what has queued, and flushes when nothing is left. An idle process thus
//     handles each event at once, and a busy one shares each system call among the events that arrived during the last.
//   - Jobs run in the order in which they are due. A job is due on arrival, unless its Flow has used more than its share.
//     Until then it runs only on processors that are spare.
//     Callers share one half of the processors for that, and the other flows another. A herd that would be late comes first on
//     that half, and also takes idle processors.
//   - New work starts only when no other job is due, and while the admission window has room.
package batch

import (
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/host"
)

const (
	// maxQueueDelay is how long a job waits for the running workers before another starts. Waking one costs
	// about as much as a small job, and its output then shares no system call with theirs.
	maxQueueDelay = 200 * time.Microsecond
	// LongJobTime is how long a job runs before another worker takes over the jobs and the output behind it.
	LongJobTime = 5 * time.Millisecond
	// A worker with a backlog flushes once it has worked workPerFlush times as long as its last flush took.
	workPerFlush = 8
	// maxWorkerCount bounds the jobs in progress, blocked ones included. New work is admitted to half of it.
	maxWorkerCount = 1 << 14
	// maxBlockedCount bounds the blocked jobs of one flow. Only a caller's jobs that are due may exceed it, since they may
	// need another region than the blocked ones.
	maxBlockedCount = 256
	maxIdleCount    = 64
)

// Job is a unit of work.
type Job interface {
	RunJob(w *Worker)
}

// JobFunc makes a function a Job.
type JobFunc func(w *Worker)

// RunJob implements Job.
func (f JobFunc) RunJob(w *Worker) { f(w) }

// Pool runs jobs on as few workers as keep up. It is safe for concurrent use.
type Pool struct {
	host           host.Host
	processorCount int
	flush          func()

	mutex sync.Mutex
	// plain holds the jobs that belong to no flow. It is never charged.
	plain    Flow
	queues   [kindCount]flowHeap
	lateFlow *Flow // nil, or one of queues that was late at the last check
	window   window
	busy     []*Worker
	resuming []*Worker       // of those, the ones that wait in EndBlocking
	idle     []*Worker       // the last is woken first, since its stack is still cached
	counts   [stateCount]int // of busy workers
	// The numbers of jobs that are long or started before they were due.
	systemSpareUsage, callerSpareUsage   int
	isStarting, isCheckPending, isClosed bool
	closed                               host.Signal
}

// NewPool returns a Pool whose workers call flush after a batch of jobs, several of them at a time.
func NewPool(h host.Host, processorCount int, flush func()) *Pool {
	return &Pool{host: h, processorCount: processorCount, flush: flush, closed: h.NewSignal()}
}

// Add queues a job that is due now. It does not block.
func (p *Pool) Add(job Job) { p.AddTo(&p.plain, job) }

// AddTo queues a job behind the others of flow. It does not block.
func (p *Pool) AddTo(flow *Flow, job Job) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addJob(flow, job, now)
}

// AddAdmitted queues a job that continues earlier work of caller, and so is exempt from admission. It is charged to
// caller, but does not wait behind its other jobs. It does not block.
func (p *Pool) AddAdmitted(caller *Flow, job Job) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if caller.admitted == nil {
		caller.admitted = &Flow{IsCaller: true, parent: caller}
	}
	p.addJob(caller.admitted, job, now)
}

func (p *Pool) addJob(flow *Flow, job Job, now time.Duration) {
	if p.isClosed {
		return
	}
	if flow.jobs.Push(queuedJob{job, now}); flow.jobs.GetLength() == 1 {
		p.updateFlow(flow)
	}
	p.startWorkerIfLate(now)
}

// Close drops the queued jobs, and returns when the running ones have ended.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isClosed = true; len(p.idle) > 0; {
		p.startWorker()
	}
	for p.resumeWorkers(p.host.Now()); len(p.busy) > 0; {
		p.mutex.Unlock()
		p.closed.Wait(host.Forever)
		p.mutex.Lock()
	}
}

// getSpareCount returns the number of processors that long jobs and early ones share. While all processors are busy, the
// runtime polls the network only every 10 ms, which would delay each step of everybody else.
func (p *Pool) getSpareCount() int { return max(1, p.processorCount/2) }

// getSpareUsage counts the flows of callers apart from the others, so that no caller's long jobs keep a herd waiting.
func (p *Pool) getSpareUsage(flow *Flow) *int {
	if flow.getKind() == systemKind {
		return &p.systemSpareUsage
	}
	return &p.callerSpareUsage
}

func (p *Pool) hasSpareProcessor(flow *Flow) bool { return *p.getSpareUsage(flow) < p.getSpareCount() }

// canStartEarly goes beyond the spare processors only beside a late flow, and with short jobs, after each of which a job that is
// due comes first. Jobs also become long when other processes take the processors.
func (p *Pool) canStartEarly(flow *Flow, now time.Duration) bool {
	return p.hasSpareProcessor(flow) || flow.getKind() == systemKind && p.counts[runningLong] == 0 && p.isLate(p.lateFlow, now)
}

// isLate reports whether the spare processors would not run the jobs of flow within its MaxDelay.
func (p *Pool) isLate(flow *Flow, now time.Duration) bool {
	return flow != nil && flow.MaxDelay > 0 && p.estimateDelay(flow, now) > flow.MaxDelay
}

// findLateFlow returns the late flow with the oldest job, or nil.
func (p *Pool) findLateFlow(now time.Duration) (found *Flow) {
	for _, flow := range p.queues[systemKind] {
		if p.isLate(flow, now) && (found == nil || flow.jobs.GetFirst().time < found.jobs.GetFirst().time) {
			found = flow
		}
	}
	return found
}

// estimateDelay returns the time from the arrival of the first job of flow until the spare processors would have run the last.
func (p *Pool) estimateDelay(flow *Flow, now time.Duration) time.Duration {
	return now - flow.jobs.GetFirst().time + flow.meanJobTime*time.Duration(flow.jobs.GetLength()/p.getSpareCount())
}

func (p *Pool) hasQueuedJob() bool {
	return len(p.queues[systemKind])+len(p.queues[callerKind])+len(p.queues[newWorkKind]) > 0
}

// isAdmitted reports whether admission lets a job of flow start.
func (p *Pool) isAdmitted(flow *Flow, now time.Duration) bool {
	return !flow.IsNewWork || !p.queues[systemKind].hasDueJob(now) && !p.queues[callerKind].hasDueJob(now) &&
		len(p.busy) < maxWorkerCount/2 && p.window.hasRoom(now)
}

// chooseFlow returns the flow whose first job may start now, or nil.
func (p *Pool) chooseFlow(now time.Duration) (chosen *Flow) {
	if p.isClosed {
		return nil
	}
	// Each commit and caller has a share, so their jobs that are due can take all processors for good. They keep half, rounded up.
	if p.isLate(p.lateFlow, now) && p.systemSpareUsage < p.processorCount/2 {
		return p.lateFlow
	}
	chosenTime := host.Forever
	for _, flows := range &p.queues {
		if len(flows) == 0 {
			continue
		}
		flow := flows[0]
		dueTime, canStartEarly := flow.dueTime, p.canStartEarly(flow, now) && flow.blockedCount < maxBlockedCount
		if !p.isAdmitted(flow, now) {
			dueTime, canStartEarly = dueTime+MaxWaitTime, false
		}
		// The two flows of one caller are often due at the same time.
		isFirst := dueTime < chosenTime || dueTime == chosenTime && flow.jobs.GetFirst().time < chosen.jobs.GetFirst().time
		if isFirst && (dueTime <= now || canStartEarly) {
			chosen, chosenTime = flow, dueTime
		}
	}
	return chosen
}

func (p *Pool) startWorkerIfLate(now time.Duration) {
	if !p.hasQueuedJob() || p.isClosed {
		return
	}
	runningCount := p.counts[running]
	if flow := p.chooseFlow(now); flow != nil && !p.isStarting && runningCount < p.processorCount && len(p.busy) < maxWorkerCount &&
		(runningCount == 0 || now-flow.jobs.GetFirst().time >= maxQueueDelay) {
		p.startWorker()
	} else {
		p.armCheck()
	}
}

func (p *Pool) armCheck() {
	if !p.isCheckPending && !p.isClosed {
		p.isCheckPending = true
		p.host.AfterFunc(LongJobTime, p.checkWorkers)
	}
}

func (p *Pool) startWorker() {
	var w *Worker
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
		w.wake.Notify()
	} else {
		w = &Worker{pool: p, wake: p.host.NewSignal()}
		p.host.Go(w.run)
	}
	p.busy, p.isStarting = append(p.busy, w), true
	p.counts[running]++
}

// checkWorkers finds the long jobs and a late flow. It repeats while jobs wait or are long, or one may be holding back the
// output of others.
func (p *Pool) checkWorkers() {
	now, needsFlush := p.host.Now(), false
	p.mutex.Lock()
	for _, w := range p.busy {
		if w.flow != nil && w.state != blocked && now-w.chargedTime >= LongJobTime {
			w.markOverrun(now)
		}
		needsFlush = needsFlush || w.hasOutput
		w.hasOutput = false
	}
	p.isCheckPending, p.lateFlow = false, p.findLateFlow(now)
	if p.resumeWorkers(now); len(p.resuming)+p.counts[runningLong] > 0 {
		p.armCheck()
	}
	p.startWorkerIfLate(now)
	p.mutex.Unlock()
	if needsFlush {
		p.flush()
	}
}

// stopWorker requires that w is running and has no job. It reports whether w is to wait for another.
func (p *Pool) stopWorker(w *Worker) (isIdle bool) {
	index := slices.Index(p.busy, w)
	p.busy = slices.Delete(p.busy, index, index+1)
	if p.counts[running]--; len(p.resuming) > 0 {
		p.resumeWorkers(p.host.Now())
	}
	if p.isClosed {
		p.closed.Notify()
	} else if isIdle = len(p.idle) < maxIdleCount; isIdle {
		p.idle = append(p.idle, w)
	}
	return isIdle
}
