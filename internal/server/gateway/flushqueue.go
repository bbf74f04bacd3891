package gateway

import (
	"runtime"
	"sync"
)

// flushChunkSize is the number of connections that a goroutine takes from the queue at a time.
const flushChunkSize = 32

// flushQueue writes for many connections at once, on goroutines that exist while it is not empty.
// Marking a slot is much faster than a write, so a connection that waits here collects all its
// updates of one commit, and needs one write for them. A connection that is already waiting is
// not added again.
type flushQueue struct {
	maxWriterCount int

	mutex       sync.Mutex
	connections []*connection
	writerCount int
}

func newFlushQueue() *flushQueue {
	// Repeated writes to a hot row would keep any number of writers busy. The other processors are
	// left to the commits and pushes of everyone else, while the herd's updates coalesce.
	return &flushQueue{maxWriterCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

func (q *flushQueue) addConnections(connections ...*connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, connections...)
	for q.writerCount*flushChunkSize < len(q.connections) && q.writerCount < q.maxWriterCount {
		q.writerCount++
		go q.flushConnections()
	}
}

func (q *flushQueue) takeChunk() []*connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.connections), flushChunkSize)
	chunk := q.connections[:count]
	if q.connections = q.connections[count:]; count == 0 {
		q.connections = nil
		q.writerCount--
	}
	return chunk
}

func (q *flushQueue) flushConnections() {
	for chunk := q.takeChunk(); len(chunk) > 0; chunk = q.takeChunk() {
		for _, c := range chunk {
			c.mutex.Lock()
			c.queuedUrgency = 0
			c.flushAndUnlock()
		}
		runtime.Gosched()
	}
}
