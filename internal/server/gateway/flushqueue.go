package gateway

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/memory"
)

const (
	// flushChunkSize is the number of connections that a goroutine takes from the queue at a time.
	flushChunkSize = 32
	// backlogPerWriter is the number of waiting connections, about 3 ms of writes, that justifies a writer.
	backlogPerWriter = 256
	// maxImmediatePushes is the number of subscribers of one change above which the rest are queued.
	maxImmediatePushes = 4096
	// bulkDelay lets the updates that one socket gets from a large fan-out share a write.
	bulkDelay = 20 * time.Millisecond
	// pacedBurstSize replaces it in a paced queue. It is well below the length of a network device's queue.
	pacedBurstSize = 256
	// MinBulkWriteRate lets the heartbeats of 14,000 idle sockets out in time.
	MinBulkWriteRate = 10_000
)

// flushQueue writes for many connections at once, on goroutines that exist while it is not empty.
// Marking a slot is much faster than a write, so a connection that waits here collects all its
// updates of one commit, and needs one write for them. A connection that is already waiting is
// not added again.
type flushQueue struct {
	maxWriterCount     int
	maxImmediatePushes int32
	limiter            *rate.Limiter

	mutex       sync.Mutex
	connections []*connection
	writerCount int
	delayed     []*connection // wait for a timer
}

// newFlushQueue limits the writes per second to writeRate, unless that is 0.
func newFlushQueue(writeRate int) *flushQueue {
	// Repeated writes to a hot row would keep any number of writers busy. The other processors are
	// left to the commits and pushes of everyone else, while the herd's updates coalesce.
	q := &flushQueue{maxWriterCount: max(1, runtime.GOMAXPROCS(0)/2), maxImmediatePushes: maxImmediatePushes, limiter: rate.NewLimiter(rate.Inf, 0)}
	if writeRate > 0 {
		q.maxImmediatePushes, q.limiter = pacedBurstSize, rate.NewLimiter(rate.Limit(writeRate), pacedBurstSize)
	}
	return q
}

// addAfterDelay adds c within delay, together with the others that have come by then.
func (q *flushQueue) addAfterDelay(c *connection, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.delayed = append(q.delayed, c); len(q.delayed) == 1 {
		time.AfterFunc(delay, q.addDelayed)
	}
}

func (q *flushQueue) addDelayed() {
	q.mutex.Lock()
	delayed := q.delayed
	q.delayed = nil
	q.mutex.Unlock()
	q.addConnections(delayed...)
}

func (q *flushQueue) addConnections(connections ...*connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, connections...)
	for q.writerCount*backlogPerWriter < len(q.connections) && q.writerCount < q.maxWriterCount {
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
			memory.Prefetch(&c.mutex)
			memory.Prefetch(&c.output)
		}
		time.Sleep(q.limiter.ReserveN(time.Now(), len(chunk)).Delay())
		for _, c := range chunk {
			c.prefetchOutput()
		}
		for _, c := range chunk {
			c.mutex.Lock()
			c.queuedUrgency = 0
			c.flushAndUnlock()
		}
	}
}
