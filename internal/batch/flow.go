package batch

import (
	"container/heap"
	"time"

	"github.com/readset/readset/internal/fifo"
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
	// IsNewWork subjects the jobs to admission. Set it before the first.
	IsNewWork bool

	jobs fifo.Queue[queuedJob]
	// clock is when the flow would have finished its jobs so far, had it run on its share alone.
	clock        time.Duration
	dueTime      time.Duration // of the first job
	runningCount int           // not blocked
	position     int           // 1 plus its index in a flowHeap, or 0
}

type queuedJob struct {
	Job
	time time.Duration
}

// updateFlow follows each change of a flow's first job, clock or running jobs.
func (p *Pool) updateFlow(flow *Flow) {
	flows := &p.ongoing
	if flow.IsNewWork {
		flows = &p.newWork
	}
	if flow.jobs.GetLength() == 0 {
		if flow.position > 0 {
			heap.Remove(flows, flow.position-1)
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
	return flow.clock - burstTime + time.Duration(flow.runningCount)*shareDivisor*LongJobTime
}

// GetDebt returns how long flow has to rest before its jobs are due on arrival again.
func (p *Pool) GetDebt(flow *Flow) time.Duration {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, flow.clock-burstTime-now)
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
	return p.ongoing.getDelay(now)
}

// flowHeap holds the flows that have jobs, by dueTime.
type flowHeap []*Flow

func (h flowHeap) getFirst() *Flow {
	if len(h) == 0 {
		return nil
	}
	return h[0]
}

func (h flowHeap) getDelay(now time.Duration) time.Duration {
	if len(h) == 0 {
		return 0
	}
	return max(0, now-h[0].dueTime)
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
