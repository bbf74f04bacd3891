package batch

import "sync"

// Lane passes jobs to a Pool a few at a time, so that they cannot occupy all its workers however long they take. It is safe
// for concurrent use.
type Lane struct {
	pool            *Pool
	maxRunningCount int

	mutex        sync.Mutex
	queue        []Job
	runningCount int
}

// NewLane returns a Lane that has at most maxRunningCount jobs in pool.
func NewLane(pool *Pool, maxRunningCount int) *Lane {
	return &Lane{pool: pool, maxRunningCount: maxRunningCount}
}

// Add queues a job. It does not block.
func (l *Lane) Add(job Job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue, job)
	if l.runningCount < l.maxRunningCount {
		l.runningCount++
		l.pool.Add(l)
	}
}

// GetLength returns the number of jobs that have not started.
func (l *Lane) GetLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue)
}

// RunJob implements Job. It runs one job, and then queues behind the other lanes.
func (l *Lane) RunJob() {
	l.mutex.Lock()
	if len(l.queue) > 0 {
		job := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		l.mutex.Unlock()
		job.RunJob()
		l.mutex.Lock()
	}
	if len(l.queue) > 0 {
		l.pool.Add(l)
	} else {
		l.runningCount--
	}
	l.mutex.Unlock()
}
