package batch

import "time"

// Flow is something that jobs are charged to: a caller, or a cause such as a function. The zero value is ready for use with
// one Pool, whose mutex guards it.
type Flow struct {
	// Parent, if not nil, is a caller whose turns this caller shares with others, as connections share an address.
	// Set it before the first job. A parent is never a Route.Caller itself.
	Parent *Flow

	queues []*queue // that have jobs
	// The numbers of jobs that run and are not blocked, and of the long jobs among them.
	runningCount, longCount int32
	// slowUntil is as far after the end of a long job as that job ran.
	slowUntil time.Duration
}

// isSlow reports whether the next job of f, which may be nil, is expected to be long.
func (f *Flow) isSlow(now time.Duration) bool {
	return f != nil && (f.longCount > 0 || now < f.slowUntil)
}

// Route is the position of a job in the fair queue. The jobs of one route start in order, unless they are overdue. The zero
// Route is the route of Pool.Add.
type Route struct {
	Class Class
	// Cause takes turns with the other causes of the class. It is usually the function that the job runs, and may be nil.
	Cause *Flow
	// Caller takes turns with the other callers of the cause. If it is nil, the job is a caller by itself.
	Caller *Flow
}

// IsSlow reports whether flow has a long job, or has just had one. Its next jobs may then wait for such jobs to end.
func (p *Pool) IsSlow(flow *Flow) bool {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return flow.isSlow(now)
}

// GetProcessorShare returns the number of processors that the long jobs of one caller get for one cause.
func (p *Pool) GetProcessorShare() int { return max(1, p.getProcessorCount()/2) }

// GetLength returns the number of jobs of flow that wait.
func (p *Pool) GetLength(flow *Flow) (jobCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, q := range flow.queues {
		jobCount += int(q.queuedCount)
	}
	return jobCount
}
