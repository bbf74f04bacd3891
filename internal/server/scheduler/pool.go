package scheduler

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	// backlogPerWorker is the queued work at which another worker starts. Its processor has cold caches
	// and must be woken, which makes the same jobs cost more.
	backlogPerWorker = 4 * time.Millisecond
	// A pool for bulk work uses as few workers as finish a job within bulkDeadline of its submission. On
	// every processor, that work would delay the commits and pushes of everyone else. See journal/hot-writes.md.
	bulkDeadline = 600 * time.Millisecond
	// minBulkTime is how long the rest may take once the deadline is nearer than that.
	minBulkTime = 150 * time.Millisecond
	// jobTimeWindow is the number of jobs that pool.jobTime averages.
	jobTimeWindow = 16
	// A sample of pool.jobTime exceeds four times the average by at most maxJobTimeStep: the job may only
	// have been descheduled.
	maxJobTimeStep = 50 * time.Microsecond
	// overrunTime is how long a job may keep its slot.
	overrunTime = 10 * time.Millisecond
	// longOverrunFactor multiplies the limit on overruns for jobs that have lasted expensiveRunTime.
	// Those may loop for seconds, whereas short overruns are mostly a sign of busy processors.
	longOverrunFactor = 16
	// maxBlockedCount bounds the runs that wait for storage without a slot.
	maxBlockedCount = 512
	// maxRetainedJobCount bounds the memory of an empty queue.
	maxRetainedJobCount = 1024
)

type job interface {
	runJob(w *worker)
}

type jobFunc func(w *worker)

func (f jobFunc) runJob(w *worker) { f(w) }

// cause is the queue of the jobs that one event created, such as a commit or a deploy. It is used
// with one pool, whose mutex guards the other fields.
type cause struct {
	// isBackground marks work that the push deadline does not depend on.
	isBackground bool
	isBulk       bool // the re-runs of a large herd or of a deploy, for Scheduler.bulkPool
	jobs         fifo[queuedJob]
	isSuspended  bool
	turnTime     time.Duration // when it began to wait for its next turn
}

type queuedJob struct {
	job
	submitTime time.Duration
}

// pool runs jobs on a fixed number of slots, taking one job from each cause in turn. A commit that
// invalidates 200,000 queries thus delays the next commit's query by one job. A job that blocks or
// overruns gives its slot to another worker.
type pool struct {
	host            host.Host
	cache           *cache.Cache
	maxOverrunCount int
	isBulk          bool
	background      *backgroundLimiter

	mutex                      sync.Mutex
	slotCount                  int          // see slotTuner
	rotation                   fifo[*cause] // those with jobs
	suspended                  []*cause     // have jobs too
	jobCount                   int          // of the causes in rotation
	active                     []*worker    // hold a slot
	idle                       []*worker
	blockedCount, overrunCount int
	jobTime                    time.Duration // a moving average of the jobs that did not block
	overrunTimer               host.Timer    // nil while no worker is active
	isClosed                   bool
}

// worker is a task of a pool, with the memory that its runs reuse.
type worker struct {
	pool       *pool
	signal     host.Signal
	snapshot   *cache.Snapshot
	call       function.Call
	onBlock    func()
	hasBlocked bool                    // during the current run
	profile    atomic.Pointer[profile] // of the function that is running, if any

	// Guarded by pool.mutex.
	hasJob       bool
	jobStartTime time.Duration
	// releasedTo is the counter that the worker is charged to while its job has no slot.
	releasedTo *int
}

func newPool(h host.Host, c *cache.Cache, background *backgroundLimiter, slotCount, maxOverrunCount int) *pool {
	return &pool{host: h, cache: c, background: background, slotCount: slotCount, maxOverrunCount: maxOverrunCount}
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, w := range p.idle {
		w.signal.Notify()
	}
	p.idle = nil
}

func (p *pool) submit(reason *cause, added job) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if reason.jobs.getLength() == 0 {
		p.rotateCause(reason, now)
	}
	reason.jobs.push(queuedJob{added, now})
	if !reason.isSuspended {
		p.jobCount++
		p.startWorker(now)
	}
}

func (p *pool) rotateCause(reason *cause, now time.Duration) {
	reason.turnTime = now
	p.rotation.push(reason)
}

// chooseCause removes the next cause from the rotation, or returns nil.
func (p *pool) chooseCause(now time.Duration) *cause {
	isSuspending := p.blockedCount >= p.background.getLimit()
	if !isSuspending && len(p.suspended) > 0 {
		for _, reason := range p.suspended {
			reason.isSuspended = false
			p.jobCount += reason.jobs.getLength()
			p.rotateCause(reason, now)
		}
		p.suspended = nil
	}
	for p.rotation.getLength() > 0 {
		reason := p.rotation.pop()
		if !isSuspending || !reason.isBackground {
			return reason
		}
		reason.isSuspended = true
		p.jobCount -= reason.jobs.getLength()
		p.suspended = append(p.suspended, reason)
	}
	return nil
}

// startWorker gives a free slot to a worker if the backlog justifies it.
func (p *pool) startWorker(now time.Duration) {
	if p.needsMoreThan(len(p.active), now) {
		p.addWorker(now)
	}
}

// needsMoreThan reports whether the backlog is too long for workerCount workers.
func (p *pool) needsMoreThan(workerCount int, now time.Duration) bool {
	allowedTime := backlogPerWorker
	if p.isBulk {
		// Any cause will do: each is at the head of the rotation in turn.
		if allowedTime = bulkDeadline; p.rotation.getLength() > 0 {
			allowedTime = max(bulkDeadline-p.rotation.getElements()[0].getAge(now), minBulkTime)
		}
	}
	// Without overruns, nothing would take the slot of a long job.
	return p.maxOverrunCount == 0 || time.Duration(p.jobCount)*p.jobTime >= time.Duration(workerCount)*allowedTime
}

// addWorker gives a free slot to a worker if there is any backlog.
func (p *pool) addWorker(now time.Duration) {
	if p.jobCount == 0 || len(p.active) >= p.slotCount || p.isClosed {
		return
	}
	var w *worker
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
		w.signal.Notify()
	} else {
		w = &worker{pool: p, signal: p.host.NewSignal(), snapshot: p.cache.NewSnapshot()}
		w.onBlock = w.releaseBlocked
		p.host.Go(w.runJobs)
	}
	w.jobStartTime = now
	p.active = append(p.active, w)
}

func (w *worker) runJobs() {
	for {
		next, isClosed := w.pool.takeJob(w)
		switch {
		case isClosed:
			return
		case next == nil:
			w.signal.Wait(host.Forever)
		default:
			next.runJob(w)
		}
	}
}

// takeJob returns nil if it made w idle.
func (p *pool) takeJob(w *worker) (next job, isClosed bool) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasSlot := w.releasedTo == nil
	if hasSlot && w.hasJob {
		p.jobTime += (min(now-w.jobStartTime, 4*p.jobTime+maxJobTimeStep) - p.jobTime) / jobTimeWindow
	}
	if w.hasJob = false; !hasSlot {
		*w.releasedTo--
		w.releasedTo = nil
		if hasSlot = len(p.active) < p.slotCount; hasSlot {
			p.active = append(p.active, w)
		}
	}
	if p.isClosed {
		return nil, true
	}
	var reason *cause
	// A worker of bulk work stops once half of them would do.
	if hasSlot && (!p.isBulk || len(p.active) <= p.slotCount && p.needsMoreThan(len(p.active)/2, now)) {
		reason = p.chooseCause(now)
	}
	if reason == nil {
		p.removeActive(w)
		p.idle = append(p.idle, w)
		if len(p.active) == 0 && p.overrunTimer != nil && p.overrunTimer.Stop() {
			p.overrunTimer = nil
		}
		return nil, false
	}
	next = reason.jobs.pop().job
	if reason.jobs.getLength() > 0 {
		p.rotateCause(reason, now)
	}
	p.jobCount--
	p.startWorker(now)
	w.hasJob, w.jobStartTime = true, now
	p.watchOverruns()
	return next, false
}

func (p *pool) watchOverruns() {
	if p.overrunTimer == nil && p.maxOverrunCount > 0 {
		p.overrunTimer = p.host.AfterFunc(overrunTime, p.releaseOverruns)
	}
}

func (p *pool) removeActive(w *worker) {
	if index := slices.Index(p.active, w); index >= 0 {
		p.active = slices.Delete(p.active, index, index+1)
	}
}

func (p *pool) releaseSlot(w *worker, counter *int) {
	*counter++
	w.releasedTo = counter
	p.removeActive(w)
	p.startWorker(p.host.Now())
}

func (w *worker) releaseBlocked() {
	w.hasBlocked = true
	w.profile.Store(nil)
	p := w.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if w.releasedTo == nil && p.blockedCount < maxBlockedCount {
		p.releaseSlot(w, &p.blockedCount)
	}
}

func (p *pool) releaseOverruns() {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range slices.Clone(p.active) {
		if now-w.jobStartTime < overrunTime {
			continue
		}
		if p.overrunCount < p.maxOverrunCount || now-w.jobStartTime >= expensiveRunTime && p.overrunCount < longOverrunFactor*p.maxOverrunCount {
			p.releaseSlot(w, &p.overrunCount)
		} else {
			p.addWorker(now)
		}
		// Divert the function's new queries before they use up the overruns.
		if running := w.profile.Load(); running != nil && 2*p.overrunCount >= p.maxOverrunCount {
			running.isExpensive.Store(true)
		}
	}
	if p.overrunTimer = nil; len(p.active) > 0 && !p.isClosed {
		p.watchOverruns()
	}
}

// measureDelays returns how long a cause has waited for its turn, and the age of the oldest job that the
// push deadline depends on.
func (p *pool) measureDelays() (turnDelay, pushDelay time.Duration) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, waiting := range p.rotation.getElements() {
		turnDelay = max(turnDelay, now-waiting.turnTime)
		if !waiting.isBackground {
			pushDelay = max(pushDelay, waiting.getAge(now))
		}
	}
	return turnDelay, pushDelay
}

// getAge returns how long the oldest job of reason has waited.
func (p *pool) getAge(reason *cause) time.Duration {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return reason.getAge(now)
}

func (c *cause) getAge(now time.Duration) time.Duration {
	if c.jobs.getLength() == 0 {
		return 0
	}
	return now - c.jobs.getElements()[0].submitTime
}

// runFunction leaves the read set in w.snapshot.
func (w *worker) runFunction(callee function.Function, arguments []byte, identity function.Identity, options cache.Options) (function.Outcome, error) {
	options.Timeout, options.OnBlock = readTimeout, w.onBlock
	w.hasBlocked = false
	w.snapshot.Begin(options)
	w.call = function.Call{Arguments: arguments, Identity: identity, Snapshot: w.snapshot}
	outcome, err := callee.Run(&w.call)
	w.snapshot.End()
	return outcome, cmp.Or(w.snapshot.Err(), err)
}

// fifo is a queue that reuses its memory.
type fifo[T any] struct {
	elements []T
	head     int
}

func (f *fifo[T]) getElements() []T { return f.elements[f.head:] }
func (f *fifo[T]) getLength() int   { return len(f.elements) - f.head }
func (f *fifo[T]) push(element T)   { f.elements = append(f.elements, element) }

func (f *fifo[T]) pop() T {
	element := f.elements[f.head]
	clear(f.elements[f.head : f.head+1])
	if f.head++; f.getLength() == 0 && cap(f.elements) > maxRetainedJobCount {
		*f = fifo[T]{}
	} else if f.head >= f.getLength() {
		f.elements, f.head = slices.Delete(f.elements, 0, f.head), 0
	}
	return element
}
