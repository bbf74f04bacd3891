package gateway

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/poller"
	"github.com/readset/readset/internal/server/workqueue"
)

const (
	// roundLead is how long before a batch its mutations are read. They run in the order of their
	// arrival, so any that miss the batch are those that have waited least.
	roundLead = 3 * time.Millisecond
	// flushDelay covers the time from the replies of a batch to most of its updates.
	flushDelay = 4 * time.Millisecond
	// A request is sporadic if its connection was silent for sporadicSilence before. Rounds need
	// minSporadicCount of them in each sporadicWindow.
	sporadicSilence  = 100 * time.Millisecond
	sporadicWindow   = 500 * time.Millisecond
	minSporadicCount = 50
)

// rounds decides when WebSockets are read and written.
//
// While storage commits in batches, a mutation gains nothing by arriving early. The gateway then reads
// all sockets once, before each batch, and writes them flushDelay after the first output. A reply and
// the updates of its commit share a write, and a round wakes a few threads instead of one per message.
//
// Otherwise each message is handled as it comes. That is also so if the requests come from callers
// that each wait for a reply and then send again: a round would limit them to one request per batch.
// See journal/rounds.md.
type rounds struct {
	getBatchDelay func() time.Duration // see Config.GetBatchDelay
	eventQueue    *workqueue.Queue     // runs connection.RunJob
	writeQueue    *workqueue.Queue     // runs flushJob
	flushes       delayedFlushes

	mutex       sync.Mutex
	poller      *poller.Poller // nil before start
	connections []*connection  // by descriptor
	openCount   int
	isStopping  bool

	sporadicCount atomic.Int64 // since windowStart
	// Only run uses these two fields.
	windowStart        time.Time
	hasSporadicCallers bool

	isBatching atomic.Bool
}

func newRounds(getBatchDelay func() time.Duration) *rounds {
	system := host.NewSystem()
	r := &rounds{
		getBatchDelay: getBatchDelay,
		eventQueue:    workqueue.New(system, runtime.GOMAXPROCS(0)),
		writeQueue:    workqueue.New(system, getMaxWriterCount()),
	}
	r.flushes.release = r.startFlushes
	return r
}

// start handles the events of sockets until stop has been called and all are closed.
func (r *rounds) start() error {
	sockets, err := poller.New()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.poller = sockets
	r.interruptIfFinished()
	go r.run(sockets)
	return nil
}

func (r *rounds) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopping = true
	r.interruptIfFinished()
}

func (r *rounds) isFinished() bool { return r.isStopping && r.openCount == 0 }

func (r *rounds) interruptIfFinished() {
	if r.isFinished() && r.poller != nil {
		r.poller.Interrupt()
	}
}

func (r *rounds) addConnection(c *connection) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopping {
		return net.ErrClosed
	}
	descriptor := c.socket.descriptor
	if err := r.poller.Add(descriptor); err != nil {
		return err
	}
	if missingCount := descriptor + 1 - len(r.connections); missingCount > 0 {
		r.connections = append(r.connections, make([]*connection, missingCount)...)
	}
	r.connections[descriptor] = c
	r.openCount++
	return nil
}

// removeConnection must precede the closing of the socket. An event that was collected before then may
// reach the descriptor's next connection, which only makes a needless read.
func (r *rounds) removeConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections[c.socket.descriptor] = nil
	r.openCount--
	r.interruptIfFinished()
}

func (r *rounds) run(sockets *poller.Poller) {
	var events []poller.Event
	var jobs []workqueue.Job
	for isFinished := false; !isFinished; {
		var err error
		delay := r.chooseDelay()
		batchTime := time.Now().Add(delay)
		if r.isBatching.Store(delay > 0); delay > 0 {
			time.Sleep(delay - roundLead)
			events, err = sockets.Poll(events[:0])
		} else {
			events, err = sockets.Wait(events[:0])
		}
		if err != nil {
			panic(err) // the poller's descriptors are private, and its calls need no resources
		}
		jobs, isFinished = r.appendJobs(jobs[:0], events)
		r.eventQueue.Add(jobs...)
		clear(jobs)
		time.Sleep(time.Until(batchTime))
	}
	_ = sockets.Close() // it holds no data
}

// chooseDelay returns the time until the next batch, or 0 if there should be no round for it.
func (r *rounds) chooseDelay() time.Duration {
	if elapsed := time.Since(r.windowStart); elapsed >= sporadicWindow {
		r.hasSporadicCallers = r.sporadicCount.Swap(0) >= minSporadicCount*int64(elapsed/sporadicWindow)
		r.windowStart = time.Now()
	}
	if !r.hasSporadicCallers {
		return 0
	}
	return r.getBatchDelay()
}

func (r *rounds) appendJobs(jobs []workqueue.Job, events []poller.Event) (_ []workqueue.Job, isFinished bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		c := r.connections[event.Descriptor]
		if c == nil {
			continue
		}
		if event.IsHungUp {
			c.socket.isHungUp.Store(true)
		}
		if c.recordEvent() {
			jobs = append(jobs, c)
		}
	}
	return jobs, r.isFinished()
}

// recordRequest notes a request that ends a silence of its connection.
func (r *rounds) recordRequest(silence time.Duration) {
	if silence >= sporadicSilence {
		r.sporadicCount.Add(1)
	}
}

// requestFlush has c written within flushDelay.
func (r *rounds) requestFlush(c *connection) {
	if r.isBatching.Load() {
		r.flushes.addConnection(c, flushDelay)
	} else {
		r.startFlushes(c)
	}
}

// startFlushes makes a job of each connection, so that one with a large update delays no other.
func (r *rounds) startFlushes(connections ...*connection) {
	flushes, jobs := make([]flushJob, len(connections)), make([]workqueue.Job, len(connections))
	for index := range connections {
		flushes[index], jobs[index] = connections[index:], &flushes[index]
	}
	r.writeQueue.Add(jobs...)
}
