package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/base/memory"
)

const (
	// flushChunkSize is the number of connections that one job writes, in about 200 µs.
	flushChunkSize = 16
	// maxPromptPushCount is the number of subscribers of one change above which the rest have low priority.
	maxPromptPushCount = 1024
	// lowPriorityRampInterval is the flushQueue.rampInterval of the writes of a herd. On all processors at once, they would keep
	// the other work of the machine waiting, and gain nothing that a client notices.
	lowPriorityRampInterval = 40 * time.Millisecond
)

// flushQueue holds connections that have output. The updates that one gets while it waits here share a write.
type flushQueue struct {
	pool        *batch.Pool
	route       batch.Route // zero for prompt writes
	waitSeconds prometheus.Observer
	// Unless rampInterval is 0, one job runs at a time, and one more for each rampInterval since the queue was last empty.
	rampInterval time.Duration
	getTime      func() time.Duration

	mutex        sync.Mutex
	connections  fifo.Queue[*connection]
	jobCount     int // that have not started
	runningCount int
	startTime    time.Duration // when the queue was last empty
}

func (q *flushQueue) addConnection(c *connection) {
	q.mutex.Lock()
	if q.rampInterval != 0 && q.connections.GetLength() == 0 {
		q.startTime = q.getTime()
	}
	q.connections.Push(c)
	q.scheduleAndUnlock()
}

// scheduleAndUnlock keeps a job queued for each chunk, within the ramp. Running jobs do not count for a chunk, since one flush
// may take long.
func (q *flushQueue) scheduleAndUnlock() {
	needsJob := q.jobCount*flushChunkSize < q.connections.GetLength() &&
		(q.rampInterval == 0 || time.Duration(q.jobCount+q.runningCount)*q.rampInterval <= q.getTime()-q.startTime)
	if needsJob {
		q.jobCount++
	}
	q.mutex.Unlock()
	if needsJob {
		q.pool.AddTo(q.route, q)
	}
}

// RunJob implements batch.Job.
func (q *flushQueue) RunJob(w *batch.Worker) {
	defer func() {
		q.mutex.Lock()
		q.runningCount--
		q.scheduleAndUnlock()
	}()
	for index := range flushChunkSize {
		q.mutex.Lock()
		if index == 0 {
			q.jobCount, q.runningCount = max(0, q.jobCount-1), q.runningCount+1
		}
		var next [3]*connection
		count := copy(next[:], q.connections.GetElements())
		if count == 0 {
			q.mutex.Unlock()
			return
		}
		q.connections.Pop()
		if q.scheduleAndUnlock(); index == 0 {
			q.waitSeconds.Observe(w.GetWaitTime().Seconds())
		}
		flushFirst(next[:count])
	}
}

// expediteLateFlushes queues a prompt flush for each connection of q that has reached its flushDeadline.
func (q *flushQueue) expediteLateFlushes(now time.Duration) {
	q.mutex.Lock()
	connections := slices.Clone(q.connections.GetElements())
	q.scheduleAndUnlock() // the only running job may be in a long flush
	for _, c := range connections {
		if c.mutex.Lock(); c.firstDirty != nil && now >= c.flushDeadline {
			c.queueFlushAndUnlock(promptly)
		} else {
			c.mutex.Unlock()
		}
	}
}

// delayedFlushes holds the connections that have only a label to send, which nobody waits for. A later update usually takes
// it along.
type delayedFlushes struct {
	target *flushQueue

	mutex       sync.Mutex
	connections []*connection
}

// addConnection passes c to the target within delay.
func (d *delayedFlushes) addConnection(c *connection, delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connections = append(d.connections, c); len(d.connections) == 1 {
		time.AfterFunc(delay, d.releaseConnections)
	}
}

func (d *delayedFlushes) releaseConnections() {
	d.mutex.Lock()
	connections := d.connections
	d.connections = nil
	d.mutex.Unlock()
	for _, c := range connections {
		d.target.addConnection(c)
	}
}

// flushFirst makes the queued flush of connections[0]. A socket is written only a few times a second, so
// nothing of it is in the cache: the next two connections are loaded during the system call.
func flushFirst(connections []*connection) {
	if len(connections) > 2 {
		memory.Prefetch(&connections[2].mutex)
		memory.Prefetch(&connections[2].output)
	}
	if len(connections) > 1 && connections[1].mutex.TryLock() {
		memory.Prefetch(connections[1].socket)
		memory.Prefetch(connections[1].firstDirty)
		connections[1].mutex.Unlock()
	}
	c := connections[0]
	c.mutex.Lock()
	c.queuedUrgency, c.isHeartbeatQueued = 0, false
	c.flushAndUnlock()
}
