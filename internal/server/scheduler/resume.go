package scheduler

import (
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
)

// resumeChunkSize is the number of resumed subscriptions that join their queries at a time.
const resumeChunkSize = 256

// resumeQueue holds the resumed subscriptions that have their first stamp but no query yet. They wait
// here at no cost, whereas refused ones would return and take processor time from the existing
// subscriptions. See journal/admission-control.md. Scheduler.mutex guards it.
type resumeQueue struct {
	entries    fifo[resumeEntry]
	staleCount int  // of the leading entries, which were told that they are stale
	hasJob     bool // joinResumed is queued, running or delayed
}

type resumeEntry struct {
	subscription *Subscription
	program      function.Program
	stamp        kv.Stamp
	arrivalTime  time.Duration
}

func (s *Scheduler) enqueueResumed(u *Subscription, program function.Program, stamp kv.Stamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumes.entries.push(resumeEntry{u, program, stamp, s.host.Now()})
	if !s.resumes.hasJob {
		s.resumes.hasJob = true
		s.submitResumeJob()
	}
}

// submitResumeJob queues joinResumed behind the first runs of the last chunk, so subscriptions join at
// the rate at which workers start those.
func (s *Scheduler) submitResumeJob() { s.pool.submit(&s.admissionCause, jobFunc(s.joinResumed)) }

func (s *Scheduler) joinResumed(*worker) {
	if s.load.Load().findExcess(&maxLoadForResumes) != nil {
		s.host.AfterFunc(monitorPeriod, s.submitResumeJob)
		return
	}
	queue := &s.resumes
	var chunk []resumeEntry
	s.mutex.Lock()
	for queue.entries.getLength() > 0 && len(chunk) < resumeChunkSize {
		if entry := queue.entries.pop(); !entry.subscription.isClosed.Load() {
			chunk = append(chunk, entry)
		}
		queue.staleCount = max(queue.staleCount-1, 0)
	}
	s.mutex.Unlock()
	for _, entry := range chunk {
		s.joinQueryOrEnd(entry.subscription, entry.program, entry.stamp)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.hasJob = queue.entries.getLength() > 0; queue.hasJob {
		s.submitResumeJob()
	}
}

// getResumeDelay returns how long the oldest resumed subscription has waited.
func (s *Scheduler) getResumeDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.resumes.entries.getLength() == 0 {
		return 0
	}
	return s.host.Now() - s.resumes.entries.getElements()[0].arrivalTime
}

// reportLateResumes tells the resumed subscriptions that have waited for staleDelay.
func (s *Scheduler) reportLateResumes(now time.Duration) {
	var late []*Subscription
	s.mutex.Lock()
	for _, entry := range s.resumes.entries.getElements()[s.resumes.staleCount:] {
		if now-entry.arrivalTime < staleDelay {
			break
		}
		late = append(late, entry.subscription)
	}
	s.resumes.staleCount += len(late)
	s.mutex.Unlock()
	for _, u := range late {
		u.deliverStale(nil, 0, "the subscription is waiting to resume")
	}
}
