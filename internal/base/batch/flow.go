package batch

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/readset/readset/internal/base/fifo"
)

const (
	// A flow's share is one processor divided by shareDivisor.
	shareDivisor = 4
	// burstTime is how far a flow's clock may be ahead while its jobs are still due.
	burstTime = 10 * time.Millisecond
	// maxDebt is how long a flow pays for what it has used of spare processors.
	maxDebt = 2 * time.Second
)

// Flow is a queue of jobs that are charged together, such as those of one caller or one commit. The zero value is ready for
// use with one Pool, whose mutex guards it.
type Flow struct {
	// IsCaller means that one caller can cause any number of the jobs. IsNewWork implies it, and subjects them to admission.
	// Set both before the first job.
	IsCaller, IsNewWork bool
	// MaxDelay, unless 0, makes the flow late while the spare processors would not finish its jobs that long after the first
	// was queued. Those then run it before jobs that are due, and the flows that are no caller's also use idle ones.
	// Set it before the first job, and not for a caller. It does not apply to MaxLevel, where one caller can have any amount of work.
	MaxDelay time.Duration
	// Backlog is that of the caller whose flow this is.
	Backlog Backlog

	// admitted is the second flow of a caller, for Pool.AddAdmitted. It has this one as its parent, and uses its share.
	admitted, parent *Flow
	share            share
	nextLevel        *Flow // see Pool.AddToLevel

	jobs         fifo.Queue[queuedJob]
	dueTime      time.Duration // of the first job
	requeueTime  time.Duration // when a job last came back from a Class, where its wait delayed no other flow
	meanJobTime  time.Duration // of recent jobs, since they last blocked or overran
	blockedCount int
	position     int // 1 plus its index in a flowHeap, or 0
}

// share is a flow's use of the processors.
type share struct {
	// clock is when the flow would have finished its jobs so far, had it run on its share alone.
	clock        time.Duration
	runningCount int // not blocked
}

type queuedJob struct {
	Job
	time time.Duration
}

// flowKind selects one of Pool.queues.
type flowKind int

const (
	systemKind flowKind = iota
	callerKind
	newWorkKind
	kindCount
)

func (f *Flow) getKind() flowKind {
	switch {
	case f.IsNewWork:
		return newWorkKind
	case f.IsCaller:
		return callerKind
	}
	return systemKind
}

func (f *Flow) getShare() *share { return &cmp.Or(f.parent, f).share }

func (s *share) addCharge(cost, now time.Duration) {
	s.clock = max(s.clock, min(s.clock+shareDivisor*cost, now+maxDebt))
}

// updateFlow follows each change of a flow's first job, clock or running jobs.
func (p *Pool) updateFlow(flow *Flow) {
	p.updatePosition(flow)
	if other := cmp.Or(flow.parent, flow.admitted); other != nil {
		p.updatePosition(other)
	}
}

func (p *Pool) updatePosition(flow *Flow) {
	flows := &p.queues[flow.getKind()]
	if flow.jobs.GetLength() == 0 || flow.blockedCount >= maxBlockedCount && flow.getKind() == systemKind && flow != &p.plain {
		if flow.position > 0 {
			heap.Remove(flows, flow.position-1)
		}
		if flow == p.lateFlow {
			p.lateFlow = nil
		}
		return
	}
	flow.dueTime = max(flow.jobs.GetFirst().time, p.getDueTime(flow))
	if flow.position > 0 {
		heap.Fix(flows, flow.position-1)
	} else {
		heap.Push(flows, flow)
	}
}

// getDueTime returns when flow may use another processor. A job that is still running may turn out to be long.
func (p *Pool) getDueTime(flow *Flow) time.Duration {
	if flow == &p.plain {
		return 0
	}
	used := flow.getShare()
	return used.clock - burstTime + time.Duration(used.runningCount)*shareDivisor*LongJobTime
}

// GetDebt returns how long flow has to be idle before its jobs are due on arrival again, summed over its levels.
func (p *Pool) GetDebt(flow *Flow) (debt time.Duration) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; flow != nil; flow = flow.nextLevel {
		debt += max(0, flow.getShare().clock-burstTime-now)
	}
	return debt
}

// GetLength returns the number of jobs that wait in flow.
func (p *Pool) GetLength(flow *Flow) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return flow.jobs.GetLength()
}

// GetDelay returns how long ago the first job that is not new work became due.
func (p *Pool) GetDelay() time.Duration {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.queues[systemKind].getDelay(now), p.queues[callerKind].getDelay(now))
}

// flowHeap holds the flows that have jobs to start, by dueTime.
type flowHeap []*Flow

func (h flowHeap) hasDueJob(now time.Duration) bool { return len(h) > 0 && h[0].dueTime <= now }

func (h flowHeap) getDelay(now time.Duration) time.Duration {
	if len(h) == 0 {
		return 0
	}
	return max(0, now-max(h[0].dueTime, h[0].requeueTime))
}

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].dueTime < h[j].dueTime }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *flowHeap) Push(flow any) {
	*h = append(*h, flow.(*Flow))
	flow.(*Flow).position = len(*h)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	flow := (*h)[last]
	(*h)[last], *h, flow.position = nil, (*h)[:last], 0
	return flow
}
