package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

const (
	tokenTimeout     = 10 * time.Second
	closeTimeout     = 100 * time.Millisecond
	minBackoff       = 50 * time.Millisecond
	maxBackoff       = 3 * time.Second
	maxResponseBytes = 1 << 30
	// maxBatchBytes bounds a message that holds several lines.
	maxBatchBytes = 256 << 10
	// stableConnectionAge is the age from which a lost connection restarts the backoff.
	stableConnectionAge = 5 * time.Second
)

var errDraining = errors.New("the server asked its clients to move to another")

func getMaxBackoff(failureCount int) time.Duration {
	return min(minBackoff<<min(failureCount, 10), maxBackoff)
}

// getBackoff returns a random delay whose bound doubles with failureCount.
func getBackoff(failureCount int) time.Duration { return rand.N(getMaxBackoff(failureCount)) }

// connection is one WebSocket. The Client's goroutine reads it. A second goroutine exists only
// while there is something to write.
type connection struct {
	client              *Client
	socket              net.Conn
	server              server
	watchdog            watchdog
	skipCount           atomic.Uint32 // of the successors that were down or no better
	isProbing, isMoving atomic.Bool

	// Client.mutex guards these fields.
	frames        []ws.Frame // not yet written
	isWriting     bool
	drainCause    error         // nil unless draining
	successor     *dialedSocket // the next connection, set by tryMove
	identity      identity
	closeCause    error
	refreshTimer  *time.Timer
	failbackTimer *time.Timer
}

func (c *Client) maintainConnection() {
	failureCount := 0
	var probe *dialedSocket
	for target := c.servers.getFirst(); c.lifetime.Err() == nil; {
		startTime := time.Now()
		dialed, token, err := c.prepareConnection(probe, target)
		if probe = nil; err == nil {
			target = dialed.server
			probe, err = c.runConnection(dialed, token)
		}
		if c.lifetime.Err() != nil {
			break
		}
		c.mutex.Lock()
		c.connectionError = err
		c.mutex.Unlock()
		c.reportConnectionChange(target.url, err)
		if time.Since(startTime) >= stableConnectionAge {
			failureCount = 0
		}
		if probe != nil {
			target = probe.server
		} else {
			target = c.servers.getSuccessor(target, 0)
			select {
			case <-time.After(getBackoff(failureCount)):
			case <-c.lifetime.Done():
			}
		}
		failureCount++
	}
	probe.discard()
	c.mutex.Lock()
	requests, subscriptions := slices.Collect(maps.Values(c.requests)), slices.Collect(maps.Values(c.subscriptions))
	c.mutex.Unlock()
	for _, pending := range requests {
		c.abandonRequest(pending, ErrClosed)
	}
	for _, subscription := range subscriptions {
		subscription.Close()
	}
}

func (c *Client) reportConnectionChange(serverURL string, err error) {
	if c.options.OnConnectionChange != nil {
		c.options.OnConnectionChange(serverURL, err)
	}
}

// prepareConnection dials, unless probe is open already.
func (c *Client) prepareConnection(probe *dialedSocket, target server) (dialed *dialedSocket, token string, err error) {
	if token, err = c.fetchToken(); err != nil {
		probe.discard()
		return nil, "", err
	}
	if probe != nil {
		return probe, token, nil
	}
	dialed, err = c.dialBestServer(target)
	return dialed, token, err
}

// runConnection serves one connection. It returns the cause of its end, and the open probe of the server to move to, if
// there is one.
func (c *Client) runConnection(dialed *dialedSocket, token string) (*dialedSocket, error) {
	current := &connection{client: c, socket: dialed.socket, server: dialed.server}
	current.watchdog = watchdog{
		socket: dialed.socket, path: &c.path, sendPing: current.sendPing,
		heartbeatInterval: time.Duration(dialed.hello.HeartbeatIntervalMillis) * time.Millisecond,
		probeNextServer:   current.probeNextServer,
	}
	c.attachConnection(current, token)
	err := protocol.ReadLines(io.MultiReader(bytes.NewReader(dialed.received), &current.watchdog), ws.StateClientSide, maxResponseBytes, current)
	err = c.detachConnection(current, err)
	if current.successor != nil { // it no longer changes, since the connection is closed
		current.watchdog.probe.discard()
		return current.successor, err
	}
	return current.watchdog.probe, err
}

// fetchToken isolates the Client from a GetToken that panics or ignores its context.
func (c *Client) fetchToken() (string, error) {
	if c.options.GetToken == nil {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, tokenTimeout)
	defer cancel()
	var token string
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				done <- fmt.Errorf("panic: %v", cause)
			}
		}()
		var err error
		token, err = c.options.GetToken(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return "", fmt.Errorf("GetToken: %w", err)
		}
		return token, nil
	case <-ctx.Done():
		return "", fmt.Errorf("GetToken: %w", ctx.Err())
	}
}

func (c *Client) attachConnection(current *connection, token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		current.close(ErrClosed)
		return
	}
	c.connection, c.connectionError = current, nil
	if token != "" {
		current.authenticate(token)
	}
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		c.subscriptions[id].sendSubscribe()
	}
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		c.sendRequest(c.requests[id])
	}
}

func (c *Client) detachConnection(current *connection, cause error) error {
	c.mutex.Lock()
	c.connection = nil
	current.close(cause)
	for _, pending := range c.requests {
		pending.isInDoubt = pending.isInDoubt || pending.isInFlight
		pending.isInFlight = false
	}
	subscriptions := slices.Collect(maps.Values(c.subscriptions))
	for _, subscription := range subscriptions {
		subscription.isSent = false
	}
	c.mutex.Unlock()
	if c.lifetime.Err() == nil {
		for _, subscription := range subscriptions {
			subscription.markStale()
		}
	}
	return current.closeCause
}

// close records the first cause. The caller holds Client.mutex.
func (c *connection) close(cause error) {
	if c.closeCause != nil {
		return
	}
	c.closeCause = cause
	for _, timer := range []*time.Timer{c.refreshTimer, c.failbackTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	status, isFrameError := protocol.GetCloseStatus(cause)
	switch {
	case isFrameError:
	case errors.Is(cause, ErrProtocolViolation):
		status = ws.StatusProtocolError
	case errors.Is(cause, ErrClosed):
		status = ws.StatusNormalClosure
	default:
		status = ws.StatusGoingAway
	}
	go closeSocket(c.socket, status)
}

// closeSocket sends a close frame if the socket accepts it soon. It does not wait for the answer.
func closeSocket(socket net.Conn, status ws.StatusCode) {
	_ = socket.SetWriteDeadline(time.Now().Add(closeTimeout))
	_, _ = socket.Write(ws.MustCompileFrame(ws.MaskFrameInPlace(protocol.NewCloseFrame(status, "")))) // the server may have gone
	_ = socket.Close()
}

func (c *connection) sendPing() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.send(c.client.path.newPing())
}

func encodeLine(line *protocol.Request) []byte {
	encoded, err := json.Marshal(line)
	if err != nil {
		panic(fmt.Sprintf("encode %s request: %v", line.Type, err))
	}
	return encoded
}

// send queues a line. The caller holds Client.mutex.
func (c *connection) send(line *protocol.Request) {
	encoded := encodeLine(line)
	if last := len(c.frames) - 1; last >= 0 && c.frames[last].Header.OpCode == ws.OpText && len(c.frames[last].Payload)+len(encoded) < maxBatchBytes {
		c.frames[last] = ws.NewTextFrame(append(append(c.frames[last].Payload, '\n'), encoded...))
		return
	}
	c.sendFrame(ws.NewTextFrame(encoded))
}

func (c *connection) sendFrame(frame ws.Frame) {
	c.frames = append(c.frames, frame)
	if !c.isWriting {
		c.isWriting = true
		go c.writeFrames()
	}
}

func (c *connection) writeFrames() {
	mutex := &c.client.mutex
	mutex.Lock()
	defer mutex.Unlock()
	for len(c.frames) > 0 && c.closeCause == nil {
		frame := c.frames[0]
		c.frames = slices.Delete(c.frames, 0, 1)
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
	c.sendFrame(ws.NewPongFrame(slices.Clone(payload)))
}

// HandlePong implements protocol.LineHandler.
func (*connection) HandlePong() {}

// HandleLine implements protocol.LineHandler.
func (c *connection) HandleLine(line []byte) error {
	response, err := protocol.ParseResponse(line)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrProtocolViolation, err)
	case (response.Type == protocol.TypeError || response.IsEnded) && response.Error == nil:
		return fmt.Errorf("%w: %s response has no error field", ErrProtocolViolation, response.Type)
	case response.Type == protocol.TypeHeartbeat && response.ID != 0:
		c.client.path.recordPong(response.ID)
	case response.ID != 0:
		return c.routeResponse(&response)
	case response.Type == protocol.TypeError:
		return response.Error
	case response.Type == protocol.TypeHello || response.Type == protocol.TypeServers:
		c.client.servers.adoptURLs(c.server, response.ServerURLs)
		if c.scheduleFailback(); response.Type == protocol.TypeHello {
			c.client.reportConnectionChange(c.server.url, nil)
		}
	case response.Type == protocol.TypeAuthenticated && response.ExpiresInMillis > 0:
		remaining := time.Duration(response.ExpiresInMillis) * time.Millisecond
		c.scheduleTokenRefresh(max(remaining-min(remaining/2, time.Minute), minBackoff))
	case response.Type == protocol.TypeDrain:
		c.client.mutex.Lock()
		c.drainCause = cmp.Or(c.drainCause, errDraining)
		c.client.mutex.Unlock()
		return c.checkDrained()
	case response.Type == protocol.TypeProbe:
		c.startProbe()
	case response.Type == protocol.TypeMove:
		c.startMove(response.MaxDelayMillis)
	}
	return nil
}

func (c *connection) routeResponse(response *protocol.Response) error {
	c.client.mutex.Lock()
	subscription, pending := c.client.subscriptions[response.ID], c.client.requests[response.ID]
	c.client.mutex.Unlock()
	if subscription != nil {
		return subscription.handleResponse(response)
	}
	if pending != nil {
		c.client.handleReply(pending, response)
	}
	return c.checkDrained()
}

// checkDrained ends a draining connection once no reply would be lost with it.
func (c *connection) checkDrained() error {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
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

func (c *connection) scheduleTokenRefresh(delay time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause == nil {
		c.refreshTimer = time.AfterFunc(delay, c.refreshToken)
	}
}

func (c *connection) refreshToken() {
	token, err := c.client.fetchToken()
	if err != nil {
		c.scheduleTokenRefresh(time.Second)
		return
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.authenticate(token)
}

// authenticate makes later lines those of the token's caller. The caller holds Client.mutex.
func (c *connection) authenticate(token string) {
	c.identity = parseIdentity(token)
	c.send(&protocol.Request{Type: protocol.TypeAuthenticate, Token: token})
}
