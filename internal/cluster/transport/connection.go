package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// maxQueueBytes is the backlog of one connection above which frames are dropped.
	maxQueueBytes = 64 << 20
	// maxSmallFrameBytes is the largest frame that a process without free memory adds to a backlog above maxRetainedBytes.
	maxSmallFrameBytes = 64 << 10
	// maxRetainedBytes is the largest write buffer that a connection keeps for reuse.
	maxRetainedBytes = 1 << 20
	// writeChunkBytes is how much a blocking write must transfer to count as progress. Smaller
	// writes also succeed on a dead connection, until the socket buffer is full.
	writeChunkBytes = 256 << 10
)

// connection is one socket and its queue of frames.
//
// A sender that finds the connection idle writes to the socket itself, without blocking, which
// saves waking a goroutine. Frames that arrive meanwhile, or that the socket does not take, go to a
// goroutine that writes them together.
type connection struct {
	progressTime atomic.Pointer[time.Time] // of the latest read or large write; coarse
	reception    reception
	roundTrips   roundTripMeter
	maxVersion   atomic.Uint32 // the highest cluster version that the peer supports, or 0 before its first frame

	mutex  sync.Mutex
	socket *socket // nil while dialing
	// backlog has the frames before those of queue, oldest first. One growing buffer would take three times their memory.
	backlog      [][]byte
	backlogBytes int
	queue        []byte // not empty unless backlog is
	spare        []byte
	isWriting    bool // one goroutine at a time writes; true until the hellos are exchanged
	isClosed     bool
}

// reception follows the goroutine that reads a connection.
type reception struct {
	frameCount atomic.Uint64 // that the handler has finished with
	readSteps  atomic.Uint64 // odd while it waits for the socket
	// The values at the last call of isContinuing:
	seenFrameCount, seenReadSteps atomic.Uint64
}

// isContinuing reports whether, since the last call, no frame was completed although the goroutine
// has received bytes or is at work.
func (r *reception) isContinuing() bool {
	frameCount, readSteps := r.frameCount.Load(), r.readSteps.Load()
	isSameFrame, hasRead := r.seenFrameCount.Swap(frameCount) == frameCount, r.seenReadSteps.Swap(readSteps) != readSteps
	return isSameFrame && readSteps > 1 && (hasRead || readSteps%2 == 0)
}

// newConnection returns a connection that queues frames until drainQueue first runs.
func newConnection(observeRoundTrip func(seconds float64)) *connection {
	return &connection{isWriting: true, roundTrips: roundTripMeter{observeRoundTrip: observeRoundTrip}}
}

// attachSocket reports false if the connection was closed before.
func (c *connection) attachSocket(socket *socket) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	c.socket = socket
	return true
}

// send reports false if it dropped the envelope, whose marshaled size is size.
func (c *connection) send(envelope *wire.Envelope, size int) bool {
	// Marshaling a large frame takes long enough for the pings that wait for the mutex to time out.
	var largeFrame []byte
	if size > maxRetainedBytes {
		largeFrame = appendFrame(nil, envelope, size)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queuedBytes := c.backlogBytes + len(c.queue)
	if c.isClosed || queuedBytes > maxQueueBytes || size > maxSmallFrameBytes && queuedBytes > maxRetainedBytes && process.IsMemoryFull() {
		return false
	}
	if len(c.queue) > 0 && len(c.queue)+size > maxRetainedBytes {
		c.backlog, c.backlogBytes, c.queue = append(c.backlog, c.queue), queuedBytes, nil
	}
	if largeFrame == nil {
		c.queue = appendFrame(c.queue, envelope, size)
	} else {
		c.queue = largeFrame
	}
	if c.isWriting {
		return true
	}
	c.isWriting = true
	buffer := c.takeQueueAndUnlock()
	unwritten := buffer[c.socket.raw.writeWithoutBlocking(buffer):]
	c.mutex.Lock()
	if len(unwritten) == 0 {
		c.recycleBuffer(buffer)
	}
	if c.isWriting = len(unwritten) > 0 || len(c.queue) > 0; c.isWriting {
		go c.drainQueue(unwritten)
	}
	return true
}

// drainQueue writes buffer, which is encrypted already, then the queue until it is empty. Its caller has set isWriting.
func (c *connection) drainQueue(buffer []byte) {
	for {
		if err := c.writeAll(buffer); err != nil {
			c.close()
			return
		}
		c.mutex.Lock()
		c.recycleBuffer(buffer)
		if len(c.queue) == 0 {
			c.isWriting = false
			c.mutex.Unlock()
			return
		}
		buffer = c.takeQueueAndUnlock()
	}
}

func (c *connection) writeAll(buffer []byte) error {
	for len(buffer) > 0 {
		count, err := c.socket.raw.Write(buffer[:min(len(buffer), writeChunkBytes)])
		if err != nil {
			return err
		}
		if count == writeChunkBytes {
			c.recordProgress()
		}
		buffer = buffer[count:]
	}
	return nil
}

// takeQueueAndUnlock returns the next bytes to write to the raw socket.
func (c *connection) takeQueueAndUnlock() []byte {
	buffer := c.queue
	if len(c.backlog) == 0 {
		c.queue, c.spare = c.spare, nil
	} else {
		buffer, c.backlog[0] = c.backlog[0], nil
		c.backlog, c.backlogBytes = c.backlog[1:], c.backlogBytes-len(buffer)
	}
	c.mutex.Unlock()
	c.roundTrips.recordWrite(buffer, time.Since(clockEpoch))
	return c.socket.encrypt(buffer)
}

func (c *connection) recycleBuffer(buffer []byte) {
	if len(buffer) > 0 && cap(buffer) <= maxRetainedBytes {
		c.spare = buffer[:0]
	}
}

// Read reads from the attached socket.
func (c *connection) Read(buffer []byte) (int, error) {
	c.reception.readSteps.Add(1)
	count, err := c.socket.Read(buffer)
	c.reception.readSteps.Add(1)
	c.recordProgress()
	return count, err
}

func (c *connection) recordProgress() {
	if last := c.progressTime.Load(); last == nil || time.Since(*last) > stallTimeout/10 {
		c.progressTime.Store(new(time.Now()))
	}
}

// isStalled reports whether an established connection has made no progress for stallTimeout.
func (c *connection) isStalled(now time.Time) bool {
	last := c.progressTime.Load()
	return last != nil && now.Sub(*last) > stallTimeout
}

// close discards the queue and ends reads and writes. It does not block.
func (c *connection) close() {
	c.mutex.Lock()
	socket := c.socket
	c.isClosed, c.backlog, c.backlogBytes, c.queue = true, nil, 0, nil
	c.mutex.Unlock()
	if socket != nil {
		_ = socket.raw.Close() // closing the TLS layer would wait to write an alert
	}
}
