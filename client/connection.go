package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

const (
	closeTimeout     = 100 * time.Millisecond
	maxResponseBytes = 1 << 30
	// maxBatchBytes bounds a message that holds several lines.
	maxBatchBytes = 256 << 10
)

var errDraining = errors.New("the server asked its clients to move to another")

// connection is one WebSocket. The Client's goroutine reads it. A second goroutine exists only
// while there is something to write.
type connection struct {
	client               *Client
	socket               net.Conn
	server               server
	activity             context.Context // of the Client, until Pause or Close
	lifetime             context.Context
	cancel               context.CancelFunc
	actionLifetime       context.Context // ends at a silence of the server; the actions' HTTP requests then have a timeout
	cancelActions        context.CancelFunc
	unread               []byte          // of dialedSocket.received; only the reader uses it
	hello                *parsedLine     // of unread, until it is handled; only the reader uses it
	lastPingTime         time.Time       // only the reader uses it
	moveRace             context.Context // ends when the next move may start a race; only the reader uses it
	maxTargetDelayMillis atomic.Int64    // of the last move line
	isRefreshing         atomic.Bool

	// Client.mutex guards these fields.
	output        []outputItem // not yet written
	urgentIndex   int          // no item overtakes those before this index of output
	isWriting     bool
	drainCause    error         // nil unless draining
	successor     *dialedSocket // the next connection
	targetURLs    []string      // that the drain line has named
	closeCause    error
	token         string   // the last that was sent
	identity      identity // of token
	refreshTimer  *time.Timer
	refreshDelay  time.Duration // for the last token that the server has answered
	failbackTimer *time.Timer
	serverClock   serverClock
	lease         lease
	leaseTimer    *time.Timer
	uplink        uplinkCheck
	actionCount   int  // of the HTTP requests that await their answer
	isLapsed      bool // as the subscriptions were last told
}

type parsedLine struct {
	text     []byte
	response protocol.Response
}

// outputItem is an encoded line, or the payload of a pong frame.
type outputItem struct {
	payload []byte
	isPong  bool
	request *request // if set, the line is dropped once that has ended
}

// close records the first cause. The caller holds Client.mutex.
func (c *connection) close(cause error) {
	if c.closeCause != nil {
		return
	}
	c.closeCause = cause
	c.cancel()
	for _, timer := range []*time.Timer{c.refreshTimer, c.failbackTimer, c.leaseTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if errors.Is(cause, errSilent) {
		c.abandonActions()
	} else if c.actionCount > 0 {
		go c.watchFormerServer()
	}
	status, isFrameError := protocol.GetCloseStatus(cause)
	switch {
	case isFrameError:
	case errors.Is(cause, ErrProtocolViolation):
		status = ws.StatusProtocolError
	case errors.Is(cause, ErrClosed) || errors.Is(cause, ErrPaused):
		status = ws.StatusNormalClosure
	default:
		status = ws.StatusGoingAway
	}
	go closeSocket(c.socket, status)
}

// wasReset reports whether the socket of a closed connection has ended without a close frame or a drain line. That is no evidence
// against its server: a proxy may have restarted, and a killed server refuses a dial at once. See journal/overload.md.
func (c *connection) wasReset() bool {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	_, isSocketError := errors.AsType[*net.OpError](c.closeCause)
	return c.drainCause == nil && (isSocketError || errors.Is(c.closeCause, io.EOF) || errors.Is(c.closeCause, io.ErrUnexpectedEOF))
}

// closeSocket sends a close frame if the socket accepts it soon. It does not wait for the answer.
func closeSocket(socket net.Conn, status ws.StatusCode) {
	_ = socket.SetWriteDeadline(time.Now().Add(closeTimeout))
	_, _ = socket.Write(ws.MustCompileFrame(ws.MaskFrameInPlace(protocol.NewCloseFrame(status, "")))) // the server may have gone
	_ = socket.Close()
}

func (c *connection) hasLapsed() bool {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return c.isLapsed
}

func encodeLine(line *protocol.Request) []byte {
	encoded, err := json.Marshal(line)
	if err != nil {
		panic(fmt.Sprintf("encode %s request: %v", line.Type, err))
	}
	return encoded
}

// send queues a line behind all others. The caller holds Client.mutex.
func (c *connection) send(line *protocol.Request) {
	c.enqueue(len(c.output), outputItem{payload: encodeLine(line)})
}

// sendUrgent queues item ahead of the calls and subscriptions that may be overtaken. The caller holds Client.mutex.
func (c *connection) sendUrgent(item outputItem) {
	c.enqueue(c.urgentIndex, item)
	c.urgentIndex++
}

func (c *connection) enqueue(index int, item outputItem) {
	c.output = slices.Insert(c.output, index, item)
	if !c.isWriting {
		c.isWriting = true
		go c.writeFrames()
	}
}

// takeFrame removes a pong or the lines of one message from the output. The frame is empty if all that remained were abandoned
// requests. The caller holds Client.mutex.
func (c *connection) takeFrame() ws.Frame {
	frame, count := ws.NewTextFrame(nil), 0
	if first := c.output[0]; first.isPong {
		frame, count = ws.NewPongFrame(first.payload), 1
	}
	for ; frame.Header.OpCode == ws.OpText && count < len(c.output) && !c.output[count].isPong; count++ {
		item := c.output[count]
		if item.request != nil && c.client.requests[item.request.line.ID] != item.request {
			continue
		}
		if frame.Payload == nil {
			frame = ws.NewTextFrame(item.payload)
		} else if len(frame.Payload)+len(item.payload) < maxBatchBytes {
			frame = ws.NewTextFrame(append(append(frame.Payload, '\n'), item.payload...))
		} else {
			break
		}
	}
	c.output, c.urgentIndex = slices.Delete(c.output, 0, count), max(0, c.urgentIndex-count)
	return frame
}

func (c *connection) writeFrames() {
	mutex := &c.client.mutex
	mutex.Lock()
	defer mutex.Unlock()
	for len(c.output) > 0 && c.closeCause == nil {
		frame := c.takeFrame()
		if frame.Header.OpCode == ws.OpText && frame.Payload == nil {
			continue
		}
		mutex.Unlock()
		_, err := c.socket.Write(ws.MustCompileFrame(ws.MaskFrameInPlace(frame)))
		mutex.Lock()
		if err != nil {
			// The reader finds the failure too, after any error line that explains it.
			return
		}
	}
	c.isWriting = false
}

// HandlePing implements protocol.LineHandler.
func (c *connection) HandlePing(payload []byte) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.sendUrgent(outputItem{payload: slices.Clone(payload), isPong: true})
}

// HandlePong implements protocol.LineHandler.
func (*connection) HandlePong([]byte) {}

// parseLine reuses the hello that the dial has parsed, which is the costliest line of a reconnect.
func (c *connection) parseLine(line []byte) (protocol.Response, error) {
	if hello := c.hello; hello != nil && bytes.Equal(line, hello.text) {
		c.hello = nil
		return hello.response, nil
	}
	return protocol.ParseResponse(line)
}

// HandleLine implements protocol.LineHandler.
func (c *connection) HandleLine(line []byte) error {
	response, err := c.parseLine(line)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrProtocolViolation, err)
	case (response.Type == protocol.TypeError || response.IsEnded) && response.Error == nil:
		return fmt.Errorf("%w: %s response has no error field", ErrProtocolViolation, response.Type)
	case response.Type == protocol.TypeHeartbeat:
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.recordHeartbeat(&response)
	case response.ID != 0:
		return c.routeResponse(&response)
	case response.Type == protocol.TypeError:
		return response.Error
	case response.Type == protocol.TypeHello || response.Type == protocol.TypeServers:
		c.client.servers.adoptURLs(c.server, response.ServerURLs)
		if c.scheduleFailback(); response.Type == protocol.TypeHello {
			c.client.reportConnectionChange(c.server.url, nil)
		}
	case response.Type == protocol.TypeClock:
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.serverClock = serverClock{dialTime: time.Now(), helloMillis: response.WallClockMillis}
	case response.Type == protocol.TypeHomes:
		c.client.setHomeRules(response.Homes)
	case response.Type == protocol.TypeAuthenticated:
		c.recordTokenLifetime(time.Duration(response.ExpiresInMillis) * time.Millisecond)
	case response.Type == protocol.TypeDrain:
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.drainCause, c.targetURLs = cmp.Or(c.drainCause, errDraining), response.ServerURLs
		return c.checkDrained()
	case response.Type == protocol.TypeMove:
		c.startMove(response.ServerURLs, response.MaxDelayMillis)
	}
	return nil
}

func (c *connection) routeResponse(response *protocol.Response) error {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if subscription := c.client.subscriptions[response.ID]; subscription != nil {
		return subscription.handleResponse(response)
	}
	if pending := c.client.requests[response.ID]; pending != nil {
		c.client.handleReply(pending, response)
	}
	return c.checkDrained()
}

// checkDrained ends a draining connection once no reply would be lost with it. The caller holds Client.mutex.
func (c *connection) checkDrained() error {
	if c.drainCause == nil || c.client.hasRequestInFlight() {
		return nil
	}
	return c.drainCause
}

// hasRequestInFlight requires the mutex.
func (c *Client) hasRequestInFlight() bool {
	for _, pending := range c.requests {
		if pending.isInFlight {
			return true
		}
	}
	return false
}
