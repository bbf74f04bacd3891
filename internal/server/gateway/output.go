package gateway

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxBatchBytes ends a write. Later updates stay in their slots, where they can still coalesce.
	maxBatchBytes = 64 << 10
	// maxQueuedBytes bounds the unsent replies of a connection.
	maxQueuedBytes = 64 << 20
	// maxQueuedQueryBytes leaves part of maxQueuedBytes to refusals and to the small replies of mutations.
	maxQueuedQueryBytes = maxQueuedBytes * 3 / 4
	// maxSmallReplyBytes bounds the result of a mutation whose reply is never withheld, since the error in its place is about as large.
	maxSmallReplyBytes = 256
	// maxHeaderBytes is the longest header of an unmasked WebSocket frame.
	maxHeaderBytes = 10
	// staleChecksPerTimeout bounds how often a connection's dirty subscriptions are visited.
	staleChecksPerTimeout = 4
	// closeTimeout is how long a client has to read the error that closes its connection.
	closeTimeout = time.Second
	// writePollInterval is the time between the writes of startPolledWrites.
	writePollInterval = 10 * time.Millisecond
)

var errRepliesUnread = function.NewError(errorcode.Overloaded,
	"this result and the connection's unsent replies exceed %d bytes or the connection's memory; repeat the query after reading them", maxQueuedQueryBytes)

var errMutationRepliesUnread = function.NewError(errorcode.OutcomeUnknown,
	"this reply and the connection's unsent replies exceed %d bytes or the connection's memory; repeat the request after reading them", maxQueuedQueryBytes)

// output is what a connection has yet to write. connection.mutex guards it.
type output struct {
	partWriter
	flow  *flowControl // nil without a proxy; never reassigned
	lines *[]byte      // responses other than updates, after maxHeaderBytes unused bytes; or nil
	// orderedBytes of lines end with a response that no update may overtake. takenBytes precede lines in its memory.
	orderedBytes, takenBytes int
	controlFrames            []byte
	outputCharge             budget.Charge // for lines, the batch that is being written and the socket's backlog
	backlogBytes             int           // the size of the write that left the backlog
	// The dirty subscriptions are linked in the order of their first unsent update.
	firstDirty, lastDirty *subscription
	flushDeadline         time.Duration // of the dirty subscriptions; see expediteLateFlushes
	lastWriteTime         time.Duration
	lastPingTime          time.Duration
	nextStaleCheckTime    time.Duration // see appendStaleNotices
	drainTime             time.Duration // when a refusing server sent its drain line, or 0

	// blockTime is when the client last accepted bytes of the socket's backlog, or when that began.
	blockTime time.Duration
	// lastAcceptTime is when the client last accepted such bytes.
	lastAcceptTime time.Duration

	isHeartbeatQueued bool // see queueHeartbeatAndUnlock

	queuedUrgency urgency // of the flush that the gateway will make, or 0
	isBlocked     bool    // the socket has a backlog, so nothing more is encoded
	isBehind      bool    // the last write left a backlog or dirty subscriptions
	awaitsWindow  bool    // the last write left updates or a download, because the window of flow was full
	hasRemainder  bool    // there is output that the connection's job must write
	isClosing     bool    // a close frame is queued or written, and nothing may follow it
	isAborted     bool    // the connection's job must release it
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
	lines := c.lines
	*lines = c.appendResponse(*lines, response)
	if response.Type == protocol.TypeAuthenticated || response.IsEnded {
		c.orderedBytes = len(*lines)
	}
}

// canQueueReply accepts a reply of any size unless unsent output precedes it.
func (c *connection) canQueueReply(reply *protocol.Response) bool {
	if c.isClosing { // queueResponse drops the reply, and nothing would release a charge after discardOutput
		return true
	}
	queuedBytes := 0
	if c.lines != nil {
		queuedBytes = len(*c.lines)
	}
	pendingBytes := queuedBytes + getPayloadBytes(reply)
	if queuedBytes > maxBatchBytes && pendingBytes > maxQueuedQueryBytes {
		return false
	}
	return c.backlogBytes+queuedBytes <= maxBatchBytes || reserveOutput(&c.memory, &c.outputCharge, c.backlogBytes, pendingBytes) == nil
}

// appendResponse closes the connection instead, if it has no memory for response. The client then
// resumes and retries on another server.
func (c *connection) appendResponse(buffer []byte, response *protocol.Response) []byte {
	if reserveOutput(&c.memory, &c.outputCharge, c.backlogBytes, len(buffer)+getPayloadBytes(response)) != nil {
		c.queueClose(string(errorcode.Overloaded), ws.StatusPolicyViolation)
		return buffer
	}
	return protocol.AppendResponse(buffer, response)
}

// trimOutputCharge follows each write.
func (c *connection) trimOutputCharge() {
	if !c.isBlocked {
		c.backlogBytes = 0
	}
	if c.download != nil {
		c.backlogBytes = max(c.backlogBytes, c.downloadBytes)
	}
	byteCount := c.backlogBytes
	if c.lines != nil {
		byteCount += outputCopyCount * len(*c.lines)
	}
	c.memory.Shrink(&c.outputCharge, byteCount)
}

// discardOutput requires that the socket is closed.
func (c *connection) discardOutput() {
	for c.firstDirty != nil {
		c.takeDirty()
	}
	c.lines, c.controlFrames, c.download = nil, nil, nil
	c.memory.Release(&c.outputCharge)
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

func (c *connection) markDirty(s *subscription) {
	if !s.isDirty {
		s.isDirty, s.staleTime = true, c.gateway.getTime()+c.gateway.timeouts.Unsent
		if c.lastDirty == nil {
			c.firstDirty, c.flushDeadline = s, host.Forever
		} else {
			c.lastDirty.nextDirty = s
		}
		c.lastDirty = s
	}
}

// markDirtyWithDeadline has the update of s, or else a stale notice, written after timeLeft at the latest.
func (c *connection) markDirtyWithDeadline(s *subscription, timeLeft time.Duration) {
	c.markDirty(s)
	deadline := c.gateway.getTime() + timeLeft
	s.staleTime, c.flushDeadline = min(s.staleTime, deadline), min(c.flushDeadline, deadline)
}

func (c *connection) notify(s *subscription, when urgency) {
	c.markDirty(s)
	if when == atLowPriority && !s.latest.isLowPriority && s.latest.pushCount.Load() < maxPromptPushCount {
		s.latest.pushCount.Add(1)
		when = promptly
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
	case when == promptly:
		c.gateway.promptFlushes.addConnection(c)
	case when == atLowPriority:
		c.gateway.lowPriorityFlushes.addConnection(c)
	default:
		c.gateway.labelFlushes.addConnection(c, c.gateway.timeouts.Tick)
	}
}

// queueAnswersAndUnlock has the queued answers written. If all are refusals, the connection's job writes them, so that the
// refused caller pays for the write, and no push waits behind it.
func (c *connection) queueAnswersAndUnlock(areRefusals bool) {
	if !areRefusals {
		c.queueFlushAndUnlock(promptly)
		return
	}
	c.hasRemainder = true
	c.mutex.Unlock()
	c.requestJob()
}

// queueHeartbeatAndUnlock queues a flush in the class of heartbeats, even if another flush is queued. That flush may wait for
// seconds on a busy server, and the client would leave for the silence.
func (c *connection) queueHeartbeatAndUnlock() {
	wasQueued := c.isHeartbeatQueued
	c.isHeartbeatQueued = true
	c.mutex.Unlock()
	if !wasQueued {
		c.gateway.heartbeatFlushes.addConnection(c)
	}
}

// flushAndUnlock writes what is pending, and never blocks. The calling goroutine makes one write, which
// is all that a client that keeps up needs. Anything more is left to the connection's job, which an
// event of the socket starts if that is full.
func (c *connection) flushAndUnlock() {
	if c.hasRemainder = true; !c.isBlocked {
		c.writeBatch()
	}
	needsJob := c.hasRemainder && !c.isBlocked
	c.mutex.Unlock()
	if needsJob {
		c.requestJob()
	}
}

func (c *connection) writeBacklog() {
	count, err := c.socket.writeBacklog()
	if err != nil {
		c.abort("closed")
	}
	if c.isBlocked = c.socket.hasBacklog(); count > 0 {
		c.blockTime = c.gateway.getTime()
		c.lastAcceptTime = c.blockTime
	}
	c.trimOutputCharge()
}

// writeRemainderAndUnlock writes what flushes have left to the connection's job.
func (c *connection) writeRemainderAndUnlock() {
	if c.isBlocked {
		c.writeBacklog()
	}
	if c.hasRemainder || c.awaitsWindow && !c.isWindowFull() {
		c.flushAndUnlock()
	} else {
		c.mutex.Unlock()
	}
}

// startPolledWrites writes in place of the connection's job, while that is blocked.
func (c *connection) startPolledWrites() (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(writePollInterval, func() {
		for ticks := time.Tick(writePollInterval); ; {
			c.mutex.Lock()
			c.writeRemainderAndUnlock()
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}

// checkWriteTimeout drops a client that accepts no bytes.
func (c *connection) checkWriteTimeout(now time.Duration) {
	if c.isBlocked && now-c.blockTime >= c.gateway.timeouts.Write {
		c.abort("slow_reader")
	}
}

func (c *connection) writeBatch() {
	if hasExpired(c.principal) {
		c.enforceExpiry()
	}
	c.awaitsWindow = (c.firstDirty != nil || c.download != nil) && c.isWindowFull()
	if c.download == nil {
		c.writeMessage()
	} else {
		err := c.continueDownload()
		c.hasRemainder, c.lastWriteTime = !c.isClosing && !c.awaitsWindow, c.gateway.getTime()
		c.finishWrite(err, maxBatchBytes)
	}
	c.pingAfterBatch()
	c.isBehind = c.isBlocked || c.firstDirty != nil
	c.trimOutputCharge()
	if c.isClosing && !c.isBlocked {
		c.socket.endOutput() // RFC 6455 has the server close TCP first, and a browser waits for that
	}
}

// finishWrite follows a write of up to byteCount bytes.
func (c *connection) finishWrite(err error, byteCount int) {
	if err != nil {
		c.abort("closed")
	}
	if c.isBlocked = c.socket.hasBacklog(); c.isBlocked {
		c.blockTime, c.backlogBytes = c.gateway.getTime(), byteCount
	}
	c.gateway.metrics.writes.Inc()
}

func (c *connection) writeMessage() {
	buffer := c.takeLines()
	linesEnd := len(*buffer)
	c.hasRemainder = false
	if !c.isClosing {
		*buffer = c.appendUpdates(*buffer)
	}
	c.pingBeforeMessage(len(*buffer))
	buffer = c.splitDownload(buffer, linesEnd)
	defer putBuffer(buffer)
	messageBytes := len(*buffer)
	*buffer = append(*buffer, c.controlFrames...)
	c.controlFrames = nil
	lastPart, err := c.writeLeadingParts((*buffer)[:messageBytes])
	start := maxHeaderBytes
	if len(lastPart) > maxHeaderBytes {
		start = putHeader(lastPart, ws.OpText)
		c.lastWriteTime = c.gateway.getTime()
	}
	if byteCount := len(*buffer) - start; byteCount > 0 {
		lastFrames := (*buffer)[messageBytes-len(lastPart)+start:]
		if err == nil {
			_, err = c.stream.Write(lastFrames)
		}
		c.finishWrite(err, byteCount)
		c.gateway.metrics.writtenBytes.Add(float64(len(lastFrames)))
	}
}

// takeLines returns the first of the queued responses, up to the line that reaches maxBatchBytes. Updates thus alternate
// with a backlog of replies.
func (c *connection) takeLines() *[]byte {
	lines := c.lines
	if lines == nil {
		return newMessageBuffer()
	}
	end := min(max(c.orderedBytes, maxBatchBytes), len(*lines)) - 1
	end += bytes.IndexByte((*lines)[end:], '\n') + 1
	if c.orderedBytes = 0; end == len(*lines) || c.isClosing {
		c.lines, c.takenBytes = nil, 0
		return lines
	}
	buffer := getBuffer()
	*buffer, *lines = append(*buffer, (*lines)[:end]...), (*lines)[end-maxHeaderBytes:]
	if c.takenBytes += end; c.takenBytes > len(*lines) { // the charge covers twice the remaining bytes
		*lines, c.takenBytes = bytes.Clone(*lines), 0
	}
	return buffer
}

func (c *connection) appendUpdates(buffer []byte) []byte {
	var response protocol.Response
	g, maxBytes := c.gateway, len(buffer)+maxBatchBytes
	emit := func(line protocol.Response) {
		buffer = c.appendResponse(buffer, &line)
		g.metrics.countUpdate(line.Type)
	}
	if c.isBehind {
		if withNotices := c.appendStaleNotices(buffer); len(withNotices) > len(buffer) {
			buffer, maxBytes = withNotices, 0 // a browser would read them only with the end of the message
		}
	}
	for c.firstDirty != nil && len(buffer) < maxBytes && !c.isClosing && !c.awaitsWindow {
		s := c.takeDirty()
		for s.binding != nil && !c.isClosing && s.takeUpdate(&response, true, c.principal.IsAdmin) {
			response.ID = s.id
			c.lease.admitUpdate(g, s, &response, emit)
			emit(response)
		}
		s.dropUnusedValues()
	}
	now := g.getTime()
	if !c.isClosing && c.lease.needsRenewal(now) && (len(buffer) > maxHeaderBytes || c.lease.isRenewalDue) {
		progress := g.config.Scheduler.GetProgress()
		if completeTime := c.holds.GetCompleteTime(progress); c.firstDirty == nil && c.lease.canExtend(now, progress, completeTime) {
			emit(c.lease.extend(now, completeTime))
		} else {
			c.lease.renew(now, progress, c.subscriptions, emit)
		}
	}
	if c.hasRemainder = (c.firstDirty != nil && !c.awaitsWindow || c.lines != nil) && !c.isClosing; c.isClosing {
		c.lines = nil // nothing may follow the close frame
	}
	return buffer
}

// appendStaleNotices reports the subscriptions whose updates are unsent at their staleTime. Their client hears no silence,
// and the scheduler counts them as delivered.
func (c *connection) appendStaleNotices(buffer []byte) []byte {
	now, timeout := c.gateway.getTime(), c.gateway.timeouts.Unsent
	if now < c.nextStaleCheckTime {
		return buffer
	}
	c.nextStaleCheckTime = now + timeout/staleChecksPerTimeout
	for s := c.firstDirty; s != nil && !c.isClosing; s = s.nextDirty {
		if now >= s.staleTime && s.binding != nil && s.takeStaleNotice() {
			s.isLeased = false
			buffer = c.appendResponse(buffer, &protocol.Response{Type: protocol.TypeStale, ID: s.id})
			c.gateway.metrics.countUpdate(protocol.TypeStale)
		}
	}
	return buffer
}

func (c *connection) takeDirty() *subscription {
	s := c.firstDirty
	if c.firstDirty, s.nextDirty, s.isDirty = s.nextDirty, nil, false; c.firstDirty == nil {
		c.lastDirty = nil
	}
	if s.binding == nil {
		s.releaseMemory()
	}
	return s
}

// putHeader writes the header of a frame before the payload at maxHeaderBytes, and returns
// the header's offset. ws.WriteHeader would allocate.
func putHeader(buffer []byte, opCode ws.OpCode) (start int) {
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
	buffer[start] = 0x80 | byte(opCode) // the final fragment
	return start
}

func (c *connection) finishAndUnlock(reason string, status ws.StatusCode) {
	c.queueClose(reason, status)
	c.flushAndUnlock()
}

func (c *connection) queueFailure(failure *function.Error, status ws.StatusCode) {
	if !c.isClosing {
		c.queueResponse(&protocol.Response{Type: protocol.TypeError, Error: toClientError(failure, false)})
		c.queueClose(string(failure.Code), status)
	}
}

// queueClose starts the closing handshake. The connection ends within closeTimeout.
func (c *connection) queueClose(reason string, status ws.StatusCode) {
	c.queueControlFrame(protocol.NewCloseFrame(status, reason))
	if c.markClosing(reason) {
		time.AfterFunc(closeTimeout, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.abort(reason)
		})
	}
}

// abort ends the connection without a handshake.
func (c *connection) abort(reason string) {
	c.markClosing(reason)
	c.lines, c.controlFrames, c.isAborted = nil, nil, true
	c.requestJob()
}

func (c *connection) markClosing(reason string) (isFirst bool) {
	if c.isClosing {
		return false
	}
	c.isClosing = true
	c.gateway.metrics.disconnections.WithLabelValues(reason).Inc()
	return true
}
