package gateway

import (
	"encoding/binary"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
)

const (
	// flowPingBytes is the output after which the next ping is due.
	flowPingBytes = 32 << 10
	// minFlowWindowBytes lets a second batch follow the first, so that a slow link does not idle. Both take a second at 1 Mbit/s.
	minFlowWindowBytes = maxBatchBytes + flowPingBytes
	// flowStartBytesPerSecond of the round trip are added to that minimum. On a long path, the measured rate trails TCP's slow start.
	flowStartBytesPerSecond = 250_000
	// flowQueueTime is how long output may wait in a proxy, besides a round trip that lets the window grow.
	flowQueueTime = 200 * time.Millisecond
	// flowUploadBytes of input without a pong show an upload, behind which the pong may wait.
	flowUploadBytes = 8 << 10
)

// flowControl bounds the updates that are on their way to a client behind a proxy, whose buffers accept megabytes at once. Replies
// could not overtake those, and no value would be skipped. WebSocket pings follow the output, and their pongs acknowledge it from
// end to end. connection.mutex guards it. See journal/bugs/proxy-buffers-delay-replies.md.
type flowControl struct {
	acknowledged flowPosition // by the last pong, or the end of a later idle time
	pingedCount  int64        // of the bytes before the last ping
	batchedCount int64        // of the bytes up to the last batch that no ping has followed
	windowBytes  int64
	minRoundTrip time.Duration // 0 until the first pong
	hasPinged    bool
	// waitTime is when the wait for the next pong began, and inputBytes is the input since then.
	waitTime   time.Duration
	inputBytes atomic.Int64
}

// flowPosition is a count of written bytes at a time of Gateway.getTime.
type flowPosition struct {
	ByteCount int64
	Time      time.Duration
}

// flowPing is the payload of a ping, so the server keeps no list of them. A client that forges it changes only its own window.
type flowPing struct{ Sent, Acknowledged flowPosition }

// newFlowControl returns nil without a proxy, since the socket itself then shows a slow reader.
func newFlowControl(request *http.Request, now time.Duration) *flowControl {
	if request.Header.Get("X-Forwarded-For") == "" {
		return nil
	}
	return &flowControl{acknowledged: flowPosition{Time: now}, windowBytes: minFlowWindowBytes}
}

// recordBatch reports whether a ping is due after the batch that ends at writtenCount.
func (f *flowControl) recordBatch(writtenCount int64) (isPingDue bool) {
	if isPingDue = writtenCount-f.pingedCount >= flowPingBytes; !isPingDue {
		f.batchedCount = writtenCount
	}
	return isPingDue
}

func (f *flowControl) newPing(sent flowPosition) ws.Frame {
	if f.pingedCount == f.acknowledged.ByteCount {
		// The rate of delivery omits the idle time, and so must omit the earlier batches, which were delivered in it.
		f.acknowledged = flowPosition{max(f.pingedCount, f.batchedCount), sent.Time}
		f.restartWait(sent.Time)
	}
	f.pingedCount, f.hasPinged = sent.ByteCount, true
	payload, _ := binary.Append(nil, binary.BigEndian, flowPing{sent, f.acknowledged}) // its size is fixed
	return ws.NewPingFrame(payload)
}

func (f *flowControl) restartWait(now time.Duration) {
	f.waitTime = now
	f.inputBytes.Store(0)
}

// recordPong sets the window from the rate of delivery since its ping was sent. Only a ping that has waited too long may shrink it:
// any other may measure how little there was to send.
func (f *flowControl) recordPong(payload []byte, now time.Duration) {
	var ping flowPing
	_, err := binary.Decode(payload, binary.BigEndian, &ping)
	if err != nil || ping.Sent.ByteCount < f.acknowledged.ByteCount || ping.Sent.ByteCount > f.pingedCount {
		return
	}
	roundTrip := max(1, now-ping.Sent.Time)
	if f.minRoundTrip == 0 || roundTrip < f.minRoundTrip {
		f.minRoundTrip = roundTrip
	}
	maxRoundTrip := 2*f.minRoundTrip + flowQueueTime
	if roundTrip > maxRoundTrip {
		f.windowBytes = 0
	}
	bytesPerSecond := float64(ping.Sent.ByteCount-ping.Acknowledged.ByteCount) / max(1, now-ping.Acknowledged.Time).Seconds()
	minBytes := minFlowWindowBytes + flowStartBytesPerSecond*f.minRoundTrip.Seconds()
	f.windowBytes = max(f.windowBytes, int64(min(maxQueuedBytes, max(minBytes, bytesPerSecond*maxRoundTrip.Seconds()))))
	f.acknowledged = flowPosition{ping.Sent.ByteCount, now}
	f.restartWait(now)
}

// isWindowFull reports whether updates and downloads wait for a pong. After the write timeout they do not, as for a client that
// answers no ping, and the socket's own limits apply.
func (c *connection) isWindowFull() bool {
	f := c.flow
	return f != nil && f.pingedCount-f.acknowledged.ByteCount >= f.windowBytes &&
		f.inputBytes.Load() < flowUploadBytes && c.gateway.getTime()-f.waitTime < c.gateway.timeouts.Write
}

// pingBeforeMessage measures the round trip before a connection's first large output delays it.
func (c *connection) pingBeforeMessage(messageBytes int) {
	if c.flow == nil || c.flow.hasPinged || c.isClosing {
		return
	}
	if writtenCount := c.socket.countWrittenBytes(); writtenCount+int64(messageBytes) >= flowPingBytes {
		_, _ = c.stream.Write(ws.MustCompileFrame(c.flow.newPing(flowPosition{writtenCount, c.gateway.getTime()}))) // the message's write fails too
	}
}

// pingAfterBatch leaves a ping that is due to the connection's job.
func (c *connection) pingAfterBatch() {
	if c.flow == nil || c.isClosing {
		return
	}
	if writtenCount := c.socket.countWrittenBytes(); c.flow.recordBatch(writtenCount) {
		c.queueControlFrame(c.flow.newPing(flowPosition{writtenCount, c.gateway.getTime()}))
		c.hasRemainder = true
	}
}

// HandlePong implements protocol.LineHandler.
func (c *connection) HandlePong(payload []byte) {
	if c.flow != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.flow.recordPong(payload, c.gateway.getTime())
	}
}
