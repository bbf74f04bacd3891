package gateway

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/memory"
	"github.com/readset/readset/internal/server/workqueue"
)

// delayedFlushes collects connections, and releases them together. Marking a slot is much faster than
// a write, so a connection that waits here gathers its updates into one.
type delayedFlushes struct {
	release func(...*connection)

	mutex       sync.Mutex
	connections []*connection
}

// addConnection releases c within delay.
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
	d.release(connections...)
}

// flushJob flushes its first connection. The others are those of the following jobs.
type flushJob []*connection

// RunJob implements workqueue.Job.
func (j *flushJob) RunJob(*workqueue.Worker) { flushFirst(*j) }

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
	c.queuedUrgency = 0
	c.flushAndUnlock()
}
