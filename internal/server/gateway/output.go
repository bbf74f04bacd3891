package gateway

import (
	"encoding/binary"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxBatchBytes ends a write. Later updates stay in their slots, where they can still coalesce.
	maxBatchBytes = 64 << 10
	// maxQueuedBytes bounds the unsent replies of a connection.
	maxQueuedBytes = 64 << 20
	// maxHeaderBytes is the longest header of an unmasked WebSocket frame.
	maxHeaderBytes = 10
	// closeTimeout is how long a client has to read the error that closes its connection.
	closeTimeout = time.Second
)

// output is what a connection has yet to write. connection.mutex guards it.
type output struct {
	lines         *[]byte // responses other than updates, after maxHeaderBytes unused bytes; or nil
	controlFrames []byte
	dirty         []*subscription // in the order of their first unsent update
	lastWriteTime time.Duration
	lastPingTime  time.Duration
	drainTime     time.Duration // when a refusing server sent its drain line, or 0

	queuedUrgency urgency // of the flush that the gateway will make, or 0
	isWriting     bool    // some goroutine has the right to write, and will see hasUrgent
	hasUrgent     bool
	isClosing     bool // a close frame is queued or written, and nothing may follow it
}

func (c *connection) sendResponse(response *protocol.Response) {
	c.mutex.Lock()
	c.queueResponse(response)
	c.flushAndUnlock()
}

func (c *connection) queueResponse(response *protocol.Response) {
	if c.isClosing {
		return
	}
	if c.lines == nil {
		c.lines = newMessageBuffer()
	}
	if len(*c.lines) > maxQueuedBytes {
		c.abort("slow_reader")
		return
	}
	*c.lines = protocol.AppendResponse(*c.lines, response)
}

func newMessageBuffer() *[]byte {
	buffer := getBuffer()
	*buffer = append(*buffer, make([]byte, maxHeaderBytes)...)
	return buffer
}

func (c *connection) queueControlFrame(frame ws.Frame) {
	if len(c.controlFrames) > maxBatchBytes {
		c.abort("slow_reader")
	}
	if !c.isClosing {
		c.controlFrames = append(c.controlFrames, ws.MustCompileFrame(frame)...)
	}
}

func (c *connection) notify(s *subscription, when urgency) {
	if !s.isDirty {
		s.isDirty = true
		c.dirty = append(c.dirty, s)
	}
	if when == viaFlushQueue && s.latest.pushCount.Load() < c.gateway.flushQueue.maxImmediatePushes {
		s.latest.pushCount.Add(1)
		when = immediately
	}
	// A lone subscription has no other update to share a write with.
	if when == immediately || when == viaFlushQueue && len(c.subscriptions) == 1 && c.gateway.config.BulkWriteRate == 0 {
		c.flushAndUnlock()
		return
	}
	c.queueFlushAndUnlock(when)
}

// queueFlushAndUnlock leaves the write to the gateway.
func (c *connection) queueFlushAndUnlock(when urgency) {
	isQueued := c.queuedUrgency >= when
	c.queuedUrgency = max(c.queuedUrgency, when)
	c.mutex.Unlock()
	switch {
	case isQueued:
	case when == viaFlushQueue:
		c.gateway.flushQueue.addConnections(c)
	default:
		c.gateway.deferFlush(c)
	}
}

// flushAndUnlock writes what is pending, and never blocks. The calling goroutine makes one write
// itself, which is all that a client that keeps up needs. Anything more is left to a goroutine that
// exists until the connection has caught up.
func (c *connection) flushAndUnlock() {
	c.hasUrgent = true
	if !c.isWriting {
		c.isWriting = true
		c.writeBatch()
		if c.hasUrgent || c.socket.hasBacklog() {
			go c.writeRemainder()
		} else {
			c.isWriting = false
		}
	}
	c.mutex.Unlock()
}

func (c *connection) writeRemainder() {
	for {
		err := c.socket.writeBacklog(c.gateway.timeouts.Write)
		c.mutex.Lock()
		if err != nil {
			// isWriting stays set, so nothing more is encoded.
			c.abort("slow_reader")
			c.mutex.Unlock()
			return
		}
		if !c.hasUrgent {
			c.isWriting = false
			c.mutex.Unlock()
			return
		}
		c.writeBatch()
		c.mutex.Unlock()
	}
}

// writeBatch makes one write. The caller has set isWriting and holds the mutex, which is released
// during the write.
func (c *connection) writeBatch() {
	if hasExpired(c.principal) {
		c.queueFailure(errTokenExpired)
	}
	buffer := c.lines
	if buffer == nil {
		buffer = newMessageBuffer()
	}
	c.lines, c.hasUrgent = nil, false
	if !c.isClosing {
		*buffer = c.appendUpdates(*buffer)
	}
	start := maxHeaderBytes
	if len(*buffer) > maxHeaderBytes {
		start = putTextHeader(*buffer)
		c.lastWriteTime = c.gateway.getTime()
	}
	*buffer = append(*buffer, c.controlFrames...)
	c.controlFrames = nil
	if frames := (*buffer)[start:]; len(frames) > 0 {
		c.mutex.Unlock()
		_, err := c.stream.Write(frames)
		c.gateway.metrics.writes.Inc()
		c.gateway.metrics.writtenBytes.Add(float64(len(frames)))
		c.mutex.Lock()
		if err != nil {
			c.abort("closed")
		}
	}
	putBuffer(buffer)
}

func (c *connection) appendUpdates(buffer []byte) []byte {
	var response protocol.Response
	count := 0
	for ; count < len(c.dirty) && len(buffer) < maxBatchBytes; count++ {
		s := c.dirty[count]
		s.isDirty = false
		for s.binding != nil && s.takeUpdate(&response, true, c.principal.IsAdmin) {
			response.ID = s.id
			buffer = protocol.AppendResponse(buffer, &response)
			c.gateway.metrics.countUpdate(response.Type)
		}
	}
	clear(c.dirty[:count])
	if c.hasUrgent = count < len(c.dirty); c.hasUrgent {
		c.dirty = c.dirty[count:]
	} else {
		c.dirty = c.dirty[:0]
	}
	return buffer
}

// putTextHeader writes the header of a text frame before the payload at maxHeaderBytes, and returns
// the header's offset. ws.WriteHeader would allocate.
func putTextHeader(buffer []byte) (start int) {
	switch length := len(buffer) - maxHeaderBytes; {
	case length < 126:
		start = maxHeaderBytes - 2
		buffer[start+1] = byte(length)
	case length < 1<<16:
		start = maxHeaderBytes - 4
		buffer[start+1] = 126
		binary.BigEndian.PutUint16(buffer[start+2:], uint16(length))
	default:
		buffer[1] = 127
		binary.BigEndian.PutUint64(buffer[2:], uint64(length))
	}
	buffer[start] = 0x80 | byte(ws.OpText) // the final fragment
	return start
}

func (c *connection) failAndUnlock(failure *function.Error) {
	c.queueFailure(failure)
	c.flushAndUnlock()
}

func (c *connection) finishAndUnlock(reason string, status ws.StatusCode) {
	c.queueClose(reason, status)
	c.flushAndUnlock()
}

func (c *connection) queueFailure(failure *function.Error) {
	if !c.isClosing {
		c.queueResponse(&protocol.Response{Type: protocol.TypeError, Error: toClientError(failure, false)})
		c.queueClose(string(failure.Code), ws.StatusPolicyViolation)
	}
}

// queueClose starts the closing handshake. The reading goroutine ends within closeTimeout.
func (c *connection) queueClose(reason string, status ws.StatusCode) {
	c.queueControlFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason)))
	if c.markClosing(reason) {
		_ = c.socket.SetReadDeadline(time.Now().Add(closeTimeout)) // fails only on a closed socket
	}
}

// abort ends the connection without a handshake. Unlike Close, a deadline does not wait for the
// goroutines that use the socket.
func (c *connection) abort(reason string) {
	c.markClosing(reason)
	c.lines, c.controlFrames = nil, nil
	_ = c.socket.SetDeadline(time.Now()) // fails only on a closed socket
}

func (c *connection) markClosing(reason string) (isFirst bool) {
	if c.isClosing {
		return false
	}
	c.isClosing = true
	c.gateway.metrics.disconnections.WithLabelValues(reason).Inc()
	return true
}
