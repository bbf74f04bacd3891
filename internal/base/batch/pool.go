// Package batch decides which work runs next and when its output leaves, for every tier. journal/fair-queue.md has the reasons.
//
//   - Nothing waits for a clock. A worker takes what has queued, and flushes when nothing is left. An idle process thus
//     handles each event at once, and a busy one shares each system call among the events that arrived during the last.
//   - Jobs wait in one fair queue. Classes of work take turns by measured time, as do the causes within a class and the
//     callers within a cause. A processor stays idle only if the waiting jobs may be long, or are not admitted.
//   - New work is admitted while the admission window of its class has capacity, and a mutation only while updates are not delayed.
package batch

import (
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/process"
)

const (
	// maxQueueDelay is how long a job waits for the running workers before another starts. Waking one costs
	// about as much as a small job, and its output then shares no system call with theirs.
	maxQueueDelay = 200 * time.Microsecond
	// LongJobTime is how long a job runs before another worker takes over the jobs and the output behind it.
	LongJobTime = 5 * time.Millisecond
	// A worker with a backlog flushes once it has worked workPerFlush times as long as its last flush took.
	workPerFlush = 8
	// yieldInterval is how long workers that occupy all processors keep the goroutines that read sockets waiting.
	yieldInterval = time.Millisecond
	// maxYieldDelay bounds what a long yield adds to the next yieldInterval. The runtime preempts a worker after as long.
	maxYieldDelay = 10 * time.Millisecond
	// maxWorkerCount bounds the jobs in progress, blocked ones included. New work is admitted to half of it.
	maxWorkerCount = 1 << 14
	maxIdleCount   = 64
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
	host            host.Host
	processorCount  int
	ownsProcessors  bool // see OwnProcessors
	expectsLongJobs bool // see ExpectLongJobs
	flush           func()

	unusedQueues sync.Pool // of *queue

	mutex   sync.Mutex
	root    queue
	classes [classCount]queue
	// otherCauses stands for a nil Route.Cause. Its jobs have nothing in common, so it counts none of them and is never slow.
	otherCauses Flow
	jobCount    uint64                  // ever queued
	expiring    fifo.Queue[expiringJob] // oldest first
	windows     [newWorkClassCount]window
	yieldTime   time.Duration // when the current yieldInterval begins
	busy        []*Worker
	idle        []*Worker       // the last is woken first, since its stack is still cached
	counts      [stateCount]int // of busy workers

	diskWaitCount int // see BeginDiskWait

	guest            guest
	spareGuestWorker *Worker
	guestInterval    time.Duration // the mean time between two guests
	lastGuestTime    time.Duration
	checkTimer       host.Timer

	isStarting, isCheckPending, isClosed bool
	closed                               host.Signal
}

// NewPool returns a Pool whose workers call flush after a batch of jobs, several of them at a time.
func NewPool(h host.Host, processorCount int, flush func()) *Pool {
	p := &Pool{host: h, processorCount: processorCount, flush: flush, closed: h.NewSignal()}
	p.getWindow(Mutation).target.wallClockOffset = time.Duration(h.WallClock().UnixNano()) - h.Now()
	// Nothing else keeps first runs from delaying updates.
	p.getWindow(FirstRun).hasLowestTarget, p.getWindow(Resume).hasLowestTarget = true, true
	// The steady load gets longer turns than a herd, which takes all that it is offered.
	for class := range classCount {
		q := &p.classes[class]
		*q = queue{parent: &p.root, class: class, turnTime: turnTime}
		if class == Heartbeat {
			q.turnTime = 4 * turnTime
		} else if class <= Update || class == Mutation {
			q.turnTime = 2 * turnTime
		}
	}
	return p
}

// OwnProcessors declares that the jobs are most of the computation of the process. The pool then uses only as many workers as
// the process has processors at the time, and lets the other goroutines run. Call it before the first job.
func (p *Pool) OwnProcessors() { p.ownsProcessors = true }

// ExpectLongJobs declares that a job usually runs for longer than maxQueueDelay. A job then starts another worker at once, instead of
// waiting for a running job. Call it before the first job.
func (p *Pool) ExpectLongJobs() { p.expectsLongJobs = true }

func (p *Pool) getProcessorCount() int {
	if p.ownsProcessors {
		return process.LimitProcessorCount(p.processorCount)
	}
	return p.processorCount
}

// Add queues a short job that is charged to no flow. Such jobs start in order. It does not block.
func (p *Pool) Add(job Job) { p.AddTo(Route{}, job) }

// AddTo queues a job behind the others of route. It does not block.
func (p *Pool) AddTo(route Route, job Job) { p.AddAll([]RoutedJob{{route, job}}) }

// RoutedJob holds the arguments of Pool.AddTo.
type RoutedJob struct {
	Route Route
	Job   Job
}

// AddAll is AddTo for each of jobs, and takes the pool's mutex once. A task that feeds many workers would otherwise wait behind
// them for each job, and then for a processor.
func (p *Pool) AddAll(jobs []RoutedJob) {
	if len(jobs) == 0 {
		return
	}
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	for _, added := range jobs {
		leaf := &p.classes[prompt]
		if added.Route.Class != prompt {
			leaf = p.findOrAddLeaf(added.Route)
		}
		p.pushJob(leaf, added.Job, now)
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
	for _, w := range p.busy {
		if w.isResuming {
			w.resume(p.host.Now())
		}
	}
	for len(p.busy) > 0 {
		p.mutex.Unlock()
		p.closed.Wait(host.Forever)
		p.mutex.Lock()
	}
}

func (p *Pool) startWorkerIfLate(now time.Duration) {
	if p.root.queuedCount == 0 || p.isClosed {
		return
	}
	if runningCount := p.counts[running] - p.getSubstituteCount(); !p.isStarting && runningCount < p.getProcessorCount() && len(p.busy) < maxWorkerCount {
		leaf := p.chooseJob(now)
		if leaf != nil && (runningCount <= 0 || p.expectsLongJobs || leaf.getJobDelay(now) >= maxQueueDelay && !p.hasEarlyGuest(now)) {
			p.startWorker()
			return
		}
	}
	p.armCheck()
}

func (p *Pool) armCheck() {
	if !p.isCheckPending && !p.isClosed {
		p.isCheckPending = true
		p.checkTimer = p.host.AfterFunc(LongJobTime, p.checkWorkers)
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

// checkWorkers finds the long jobs. It repeats while jobs wait, or a job may be holding back the output of others.
func (p *Pool) checkWorkers() {
	now := p.host.Now()
	p.mutex.Lock()
	for _, w := range p.busy {
		if w.leaf != nil && w.state == running && now-w.startTime >= LongJobTime {
			w.markLong()
		}
	}
	needsFlush := p.takeOutput()
	p.isCheckPending = false
	p.checkGuest(now)
	p.startWorkerIfLate(now)
	p.mutex.Unlock()
	if needsFlush {
		p.flush()
	}
}

// takeOutput reports whether a worker has output, which the caller must then flush.
func (p *Pool) takeOutput() (hasOutput bool) {
	for _, w := range p.busy {
		hasOutput, w.hasOutput = hasOutput || w.hasOutput, false
	}
	return hasOutput
}

// stopWorker requires that w is running and has no job. It reports whether w is to wait for another.
func (p *Pool) stopWorker(w *Worker) (isIdle bool) {
	p.removeWorker(w)
	if isIdle = !p.isClosed && len(p.idle) < maxIdleCount; isIdle {
		p.idle = append(p.idle, w)
	}
	return isIdle
}

func (p *Pool) removeWorker(w *Worker) {
	index := slices.Index(p.busy, w)
	p.busy = slices.Delete(p.busy, index, index+1)
	if p.counts[running]--; p.isClosed {
		p.closed.Notify()
	}
}
