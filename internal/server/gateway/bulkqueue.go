package gateway

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// flushChunkSize is the number of connections that a goroutine takes from the queue at a time.
	flushChunkSize = 32
	// backlogPerWriter is the number of waiting connections, about 3 ms of writes, that justifies a writer.
	backlogPerWriter = 256
	// maxImmediatePushes is the number of subscribers of one change above which the rest are bulk.
	maxImmediatePushes = 1024
	// pacedBurstSize replaces it in a paced queue. It is well below the length of a network device's queue.
	pacedBurstSize = 256
	// bulkDelay lets the updates that one socket gets from a large fan-out share a write.
	bulkDelay = 20 * time.Millisecond
	// MinBulkWriteRate lets the heartbeats of 12,000 idle sockets out in time.
	MinBulkWriteRate = 10_000
)

// bulkQueue makes the writes of large fan-outs, label-only updates and heartbeats, so that no other write
// waits behind them. Its goroutines exist while it is not empty.
type bulkQueue struct {
	maxWriterCount     int
	maxImmediatePushes int32
	limiter            *rate.Limiter

	mutex       sync.Mutex
	connections []*connection
	writerCount int
}

// getMaxWriterCount leaves processors to everyone else: repeated writes to a hot row would keep any
// number of writers busy.
func getMaxWriterCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// setWriteRate limits the writes per second to writeRate, unless that is 0. Call it before any other method.
func (q *bulkQueue) setWriteRate(writeRate int) {
	q.maxImmediatePushes, q.limiter = maxImmediatePushes, rate.NewLimiter(rate.Inf, 0)
	if writeRate > 0 {
		q.maxImmediatePushes, q.limiter = pacedBurstSize, rate.NewLimiter(rate.Limit(writeRate), pacedBurstSize)
	}
}

func (q *bulkQueue) addConnections(connections ...*connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, connections...)
	for q.writerCount*backlogPerWriter < len(q.connections) && q.writerCount < q.maxWriterCount {
		q.writerCount++
		go q.flushConnections()
	}
}

func (q *bulkQueue) takeChunk() []*connection {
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

func (q *bulkQueue) flushConnections() {
	for chunk := q.takeChunk(); len(chunk) > 0; chunk = q.takeChunk() {
		time.Sleep(q.limiter.ReserveN(time.Now(), len(chunk)).Delay())
		for index := range chunk {
			flushFirst(chunk[index:])
		}
	}
}
