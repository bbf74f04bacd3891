// Package workqueue runs short jobs one after the other on a single task, for as long as that keeps
// up. A burst of jobs then finds its code and data in one processor's cache, and wakes one thread
// instead of one per job. More tasks start only when jobs wait. See journal/rounds.md.
package workqueue

import (
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/host"
)

// checkInterval is how long jobs wait before more workers start.
const checkInterval = 3 * time.Millisecond

// Job is a unit of work. One that is about to block should call Worker.Release. If it does not, or
// runs for long, it delays the jobs behind it by at most twice checkInterval.
type Job interface {
	RunJob(w *Worker)
}

// Queue starts jobs in the order in which they were added. Its callers bound their number. It is
// safe for concurrent use.
type Queue struct {
	host           host.Host
	maxActiveCount int

	mutex sync.Mutex
	jobs  []Job
	head  int // the index of the next job
	// active workers are expected to take another job soon. There is one whenever a job waits.
	active []*Worker
	timer  host.Timer // nil unless a check is pending
}

// Worker is a task of a Queue.
type Worker struct {
	queue *Queue

	// Guarded by queue.mutex.
	isActive      bool
	hasProgressed bool // it took a job since the last check
}

// New returns a Queue that runs at most maxActiveCount jobs at a time, apart from those that block or
// run for long.
func New(h host.Host, maxActiveCount int) *Queue {
	return &Queue{host: h, maxActiveCount: maxActiveCount}
}

// Add does not block.
func (q *Queue) Add(jobs ...Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = append(q.jobs, jobs...)
	q.ensureProgress()
}

// Release leaves the waiting jobs to another worker. Only the job that w is running may call it.
func (w *Worker) Release() {
	q := w.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deactivateWorker(w)
	q.ensureProgress()
}

func (q *Queue) getWaitingCount() int { return len(q.jobs) - q.head }

func (q *Queue) ensureProgress() {
	switch {
	case q.getWaitingCount() == 0:
	case len(q.active) == 0:
		q.startWorker()
	case q.timer == nil:
		q.timer = q.host.AfterFunc(checkInterval, q.checkProgress)
	}
}

// checkProgress doubles the active workers, and replaces those that are stuck in one job.
func (q *Queue) checkProgress() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer = nil
	targetCount := min(2*len(q.active), q.maxActiveCount)
	q.active = slices.DeleteFunc(q.active, func(w *Worker) bool {
		w.isActive, w.hasProgressed = w.hasProgressed, false
		return !w.isActive
	})
	for range min(targetCount-len(q.active), q.getWaitingCount()) {
		q.startWorker()
	}
	q.ensureProgress()
}

func (q *Queue) startWorker() {
	// A worker that waits for a processor is not stuck.
	w := &Worker{queue: q, isActive: true, hasProgressed: true}
	q.active = append(q.active, w)
	q.host.Go(w.runJobs)
}

func (q *Queue) deactivateWorker(w *Worker) {
	if w.isActive {
		index := slices.Index(q.active, w)
		w.isActive, q.active = false, slices.Delete(q.active, index, index+1)
	}
}

// runJobs ends when no job waits, or when w has been replaced.
func (w *Worker) runJobs() {
	growStack(0)
	q := w.queue
	q.mutex.Lock()
	for q.getWaitingCount() > 0 && (w.isActive || len(q.active) < q.maxActiveCount) {
		if !w.isActive {
			w.isActive, q.active = true, append(q.active, w)
		}
		w.hasProgressed = true
		next := q.takeJob()
		q.ensureProgress()
		q.mutex.Unlock()
		next.RunJob(w)
		q.mutex.Lock()
	}
	q.deactivateWorker(w)
	q.mutex.Unlock()
}

// growStack gives a new task a stack that fits a typical job. Growing it later would walk and copy all
// frames, several times.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (q *Queue) takeJob() Job {
	next := q.jobs[q.head]
	if q.head++; q.head >= q.getWaitingCount() {
		q.jobs, q.head = slices.Delete(q.jobs, 0, q.head), 0
	}
	// A timer that has fired is forgotten by its check.
	if q.getWaitingCount() == 0 && q.timer != nil && q.timer.Stop() {
		q.timer = nil
	}
	return next
}
