// Package batch decides when work is done and when its output leaves, for every tier. There is one rule:
// nothing waits for a clock. A worker takes what has queued, and flushes when nothing is left. An idle
// process thus handles each event at once, and a busy one shares each system call among the events that
// arrived during the last.
package batch

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/host"
)

const (
	// maxQueueDelay is how long a job waits for the running workers before another starts. Waking one costs
	// about as much as a small job, and its output then shares no system call with theirs.
	maxQueueDelay = 200 * time.Microsecond
	checkDelay    = 5 * time.Millisecond
	// A worker with a backlog flushes once it has worked workPerFlush times as long as its last flush took,
	// and at the latest after maxFlushDelay.
	workPerFlush  = 8
	maxFlushDelay = 5 * time.Millisecond
)

// Job is a unit of work. It blocks only inside Pool.RunBlocking.
type Job interface {
	RunJob()
}

// JobFunc makes a function a Job.
type JobFunc func()

// RunJob implements Job.
func (f JobFunc) RunJob() { f() }

// Pool runs jobs in the order of their arrival, on as few workers as keep up. It is safe for concurrent use.
type Pool struct {
	host           host.Host
	maxWorkerCount int
	flush          func()

	mutex          sync.Mutex
	queue          []queuedJob // from head on
	head           int
	activeCount    int
	blockedCount   int           // of the active workers
	isStarting     bool          // a worker has been woken, and has not taken a job yet
	idleWorkers    []host.Signal // the last is woken first, since its stack is still cached
	isCheckPending bool
	isClosed       bool
	closed         host.Signal
}

type queuedJob struct {
	Job
	time time.Duration
}

// NewPool returns a Pool whose workers call flush after a batch of jobs, several of them at a time.
func NewPool(h host.Host, maxWorkerCount int, flush func()) *Pool {
	return &Pool{host: h, maxWorkerCount: maxWorkerCount, flush: flush, closed: h.NewSignal()}
}

// Add queues a job. It does not block.
func (p *Pool) Add(job Job) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	if p.head > 0 && len(p.queue) == cap(p.queue) && p.head >= len(p.queue)/2 {
		count := copy(p.queue, p.queue[p.head:])
		clear(p.queue[count:])
		p.queue, p.head = p.queue[:count], 0
	}
	p.queue = append(p.queue, queuedJob{job, now})
	p.startWorkerIfLate(now)
}

// RunBlocking lets the current job wait without delaying the others, or the output of the earlier ones.
func (p *Pool) RunBlocking(wait func()) {
	p.BeginBlocking()
	defer p.EndBlocking()
	wait()
}

// BeginBlocking starts what RunBlocking encloses. The same job must call EndBlocking.
func (p *Pool) BeginBlocking() {
	p.flush()
	p.addBlocked(1)
}

// EndBlocking follows BeginBlocking.
func (p *Pool) EndBlocking() { p.addBlocked(-1) }

func (p *Pool) checkQueue() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isCheckPending = false
	p.startWorkerIfLate(p.host.Now())
}

func (p *Pool) addBlocked(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blockedCount += count
	p.startWorkerIfLate(p.host.Now())
}

// Close drops the queued jobs, and returns when the running ones have ended.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed, p.queue, p.head = true, nil, 0
	for _, idle := range p.idleWorkers {
		p.activeCount++
		idle.Notify()
	}
	for p.idleWorkers = nil; p.activeCount > 0; p.mutex.Lock() {
		p.mutex.Unlock()
		p.closed.Wait(host.Forever)
	}
	p.mutex.Unlock()
}

func (p *Pool) startWorkerIfLate(now time.Duration) {
	runningCount := p.activeCount - p.blockedCount
	if p.head == len(p.queue) || p.isStarting || runningCount >= p.maxWorkerCount {
		return
	}
	if runningCount > 0 && now-p.queue[p.head].time < maxQueueDelay {
		if !p.isCheckPending { // in case the running jobs take long, and no further one arrives
			p.isCheckPending = true
			p.host.AfterFunc(checkDelay, p.checkQueue)
		}
		return
	}
	p.activeCount++
	p.isStarting = true
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last].Notify()
		p.idleWorkers = p.idleWorkers[:last]
	} else {
		p.host.Go(p.runWorker)
	}
}

func (p *Pool) runWorker() {
	wake := p.host.NewSignal()
	p.mutex.Lock()
	for {
		p.isStarting = false
		p.runJobs()
		if p.activeCount--; p.isClosed {
			p.closed.Notify()
			p.mutex.Unlock()
			return
		}
		p.idleWorkers = append(p.idleWorkers, wake)
		p.mutex.Unlock()
		wake.Wait(host.Forever)
		p.mutex.Lock()
	}
}

// runJobs requires p.mutex, which it releases while it works. It returns with an empty queue.
func (p *Pool) runJobs() {
	now := p.host.Now()
	for flushTime := now + maxQueueDelay; p.head < len(p.queue); {
		job := p.queue[p.head].Job
		p.queue[p.head] = queuedJob{}
		if p.head++; p.head == len(p.queue) {
			p.queue, p.head = p.queue[:0], 0
		}
		p.startWorkerIfLate(now)
		p.mutex.Unlock()
		job.RunJob()
		now = p.host.Now()
		p.mutex.Lock()
		if p.head == len(p.queue) || now >= flushTime {
			p.mutex.Unlock()
			p.flush()
			startTime := now
			now = p.host.Now()
			flushTime = now + min(workPerFlush*(now-startTime), maxFlushDelay)
			p.mutex.Lock()
		}
	}
}
