package gateway

import (
	"errors"
	"sync"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

const (
	readBufferBytes = 16 << 10
	// maxJobBytes is how much of a connection's input one job handles.
	maxJobBytes = 16 << 10
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// input is the state of a connection's reading. Only its job uses it.
type input struct {
	worker      *batch.Worker // the one that runs the job
	reader      protocol.LineReader
	inputCharge budget.Charge // for the buffers of reader, and deferredLines
	// deferredLines arrived after the token had expired during an upload. Each ends with a line feed.
	deferredLines []byte
	// isDiscarding follows a failure. Closing with unread input would reset the connection, which may
	// destroy the error line.
	isDiscarding bool
	hasCalled    bool // the client has sent a subscription, query or mutation
}

// recordEvent reports whether the caller must add the connection's job to the pool. The job is
// queued or running while eventCount is above 0, so it never runs twice at a time.
func (c *connection) recordEvent() bool { return c.eventCount.Add(1) == 1 }

// requestJob makes the connection's job run, although the socket may have no event.
func (c *connection) requestJob() {
	if c.recordEvent() {
		c.queueJob()
	}
}

// queueJob requires that the job is neither queued nor running elsewhere.
func (c *connection) queueJob() {
	if c.hasCalled {
		c.gateway.config.Pool.AddTo(batch.Route{Class: batch.Input, Caller: c.memory.GetFlow()}, c)
	} else {
		c.gateway.config.Pool.AddTo(batch.Route{Class: batch.Opening}, c)
	}
}

// RunJob implements batch.Job. It reads up to maxJobBytes, and writes what a flush
// has left.
func (c *connection) RunJob(w *batch.Worker) {
	eventCount := c.eventCount.Load()
	c.worker, c.socket.isDrained = w, false
	err := c.readInput()
	c.mutex.Lock()
	hasMore := err == nil
	if failure, status := describeInputFailure(err); failure != nil {
		c.isDiscarding, hasMore = true, true
		c.queueFailure(failure, status)
		c.flushAndUnlock()
		c.closeSubscriptions()
		c.mutex.Lock()
	} else if errors.Is(err, protocol.ErrClosedByPeer) && !c.isClosing && !c.isBlocked && c.gateway.canRetainSocket() {
		c.markClosing("closed")
		c.isBlocked = true // a flush that is already queued writes nothing
		c.mutex.Unlock()
		c.release(true)
		return
	} else if c.isAborted || err != nil && !errors.Is(err, errWouldBlock) {
		if errors.Is(err, protocol.ErrClosedByPeer) {
			c.queueClose("closed", status)
		}
		c.markClosing("closed") // a peer that left without a close frame gets none
		c.flushAndUnlock()
		if !errors.Is(err, protocol.ErrClosedByPeer) {
			c.detachSubscriptions()
		}
		c.release(false) // eventCount stays above 0, so the job never runs again
		return
	}
	c.writeRemainderAndUnlock()
	if hasMore {
		c.gateway.config.Pool.AddTo(batch.Route{Class: batch.Continuation, Caller: c.memory.GetFlow()}, c)
	} else if c.eventCount.Add(-eventCount) > 0 {
		c.queueJob()
	}
}

// readInput returns nil if it reaches maxJobBytes before the input ends.
func (c *connection) readInput() (err error) {
	buffer := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buffer)
	readBytes := 0
	for readBytes < maxJobBytes && err == nil {
		var count int
		if c.isDiscarding {
			count, err = c.stream.Read(buffer[:])
		} else {
			previousBytes := c.reader.GetBufferedBytes()
			count, err = c.reader.ReadOnce(c.stream, buffer[:], c)
			c.updateUploadDeadline(previousBytes)
		}
		readBytes += count
		if failure := reserveInput(&c.memory, &c.inputCharge, c.reader.GetBufferedBytes()+len(c.deferredLines)); failure != nil {
			c.reader, c.deferredLines, err = protocol.LineReader{}, nil, failure
			c.memory.Release(&c.inputCharge)
		}
	}
	if readBytes > 0 {
		c.lastReadTime.Store(int64(c.gateway.getTime()))
	}
	if c.flow != nil {
		c.flow.inputBytes.Add(int64(readBytes))
	}
	return err
}

// describeInputFailure returns the error line that answers err, or nil if there is none, and the code of
// the close frame.
func describeInputFailure(err error) (*function.Error, ws.StatusCode) {
	if err == nil || errors.Is(err, errWouldBlock) {
		return nil, 0
	}
	failure, _ := errors.AsType[*function.Error](err)
	status, isFrameError := protocol.GetCloseStatus(err)
	switch {
	case errors.Is(err, protocol.ErrClosedByPeer):
	case errors.Is(err, protocol.ErrMessageTooLarge):
		failure = function.NewError(errorcode.LimitExceeded, "the message exceeds the limit of %d bytes", protocol.MaxRequestBytes)
	case isFrameError && failure == nil:
		failure = newInvalidRequest("the WebSocket frame is invalid: %v", err)
	case isFrameError || failure == nil:
	case failure.Code == errorcode.Unavailable:
		status = ws.StatusGoingAway
	default:
		status = ws.StatusPolicyViolation
	}
	return failure, status
}
