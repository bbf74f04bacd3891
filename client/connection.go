package client

import (
	"bufio"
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
	dialTimeout      = 3 * time.Second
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

// dialedSocket is a WebSocket on which no line has been sent or read.
type dialedSocket struct {
	urlIndex int
	socket   net.Conn
	buffered *bufio.Reader // the bytes that followed the handshake, or nil
}

// discard closes d, unless it is nil. It does not block.
func (d *dialedSocket) discard() {
	if d != nil {
		go closeSocket(d.socket, ws.StatusNormalClosure)
	}
}

// connection is one WebSocket. The Client's goroutine reads it. A second goroutine exists only
// while there is something to write.
type connection struct {
	client    *Client
	socket    net.Conn
	serverURL string
	watchdog  watchdog
	// failbackProbe is set only before the connection closes.
	failbackProbe atomic.Pointer[dialedSocket]

	// Client.mutex guards these fields.
	frames        []ws.Frame // not yet written
	isWriting     bool
	drainCause    error // nil unless draining; only the Client's goroutine sets it
	identity      identity
	closeCause    error
	refreshTimer  *time.Timer
	failbackTimer *time.Timer
}

func (c *Client) maintainConnection() {
	failureCount := 0
	// Each client has its own order, so the clients of a failed server spread over all the others.
	order := rand.Perm(len(c.syncURLs))
	var probe *dialedSocket
	for attempt := 0; c.lifetime.Err() == nil; attempt++ {
		if probe != nil {
			attempt = slices.Index(order, probe.urlIndex)
		}
		urlIndex := order[attempt%len(order)]
		startTime := time.Now()
		var err error
		probe, err = c.runConnection(probe, urlIndex, order[(attempt+1)%len(order)], order[0])
		if c.lifetime.Err() != nil {
			break
		}
		c.mutex.Lock()
		c.connectionError = err
		c.mutex.Unlock()
		c.reportConnectionChange(c.options.URLs[urlIndex], err)
		if time.Since(startTime) >= stableConnectionAge {
			failureCount = 0
		}
		if probe == nil {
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

// runConnection serves one connection, on dialed unless that is nil. It returns the cause of its end,
// and the open probe of the server to move to, if there is one.
func (c *Client) runConnection(dialed *dialedSocket, urlIndex, nextURLIndex, preferredURLIndex int) (*dialedSocket, error) {
	token, err := c.fetchToken()
	if err == nil && dialed == nil {
		dialed, err = c.dialServer(c.lifetime, urlIndex)
	}
	if err != nil {
		dialed.discard()
		return nil, err
	}
	current := &connection{client: c, socket: dialed.socket, serverURL: c.options.URLs[urlIndex]}
	current.watchdog = watchdog{socket: dialed.socket, sendPing: current.sendPing, probeNextServer: func(ctx context.Context) (*dialedSocket, error) {
		return c.dialServer(ctx, nextURLIndex)
	}}
	var source io.Reader = &current.watchdog
	if buffered := dialed.buffered; buffered != nil {
		source = io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), source)
	}
	c.attachConnection(current, token)
	if urlIndex != preferredURLIndex {
		current.scheduleFailback(preferredURLIndex)
	}
	err = protocol.ReadLines(source, ws.StateClientSide, maxResponseBytes, current)
	err = c.detachConnection(current, err)
	if probe := current.failbackProbe.Load(); probe != nil {
		current.watchdog.probe.discard()
		return probe, err
	}
	return current.watchdog.probe, err
}

func (c *Client) dialServer(ctx context.Context, urlIndex int) (*dialedSocket, error) {
	dialer := ws.Dialer{Timeout: dialTimeout, TLSConfig: c.options.TLSConfig, NetDial: c.options.Dial}
	socket, buffered, _, err := dialer.Dial(ctx, c.syncURLs[urlIndex])
	if err != nil {
		return nil, err
	}
	return &dialedSocket{urlIndex, socket, buffered}, nil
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
	c.send(&protocol.Request{Type: protocol.TypePing})
}

// send queues a line. The caller holds Client.mutex.
func (c *connection) send(line *protocol.Request) {
	encoded, err := json.Marshal(line)
	if err != nil {
		panic(fmt.Sprintf("encode %s request: %v", line.Type, err))
	}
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
	case response.ID != 0:
		return c.routeResponse(&response)
	case response.Type == protocol.TypeError:
		return response.Error
	case response.Type == protocol.TypeHello:
		c.watchdog.heartbeatInterval = time.Duration(response.HeartbeatIntervalMillis) * time.Millisecond
		c.client.reportConnectionChange(c.serverURL, nil)
	case response.Type == protocol.TypeAuthenticated && response.ExpiresInMillis > 0:
		remaining := time.Duration(response.ExpiresInMillis) * time.Millisecond
		c.scheduleTokenRefresh(max(remaining-min(remaining/2, time.Minute), minBackoff))
	case response.Type == protocol.TypeDrain:
		return c.startDraining(errDraining)
	case response.Type == protocol.TypeHeartbeat && c.failbackProbe.Load() != nil:
		return c.startDraining(ErrFailback)
	}
	return nil
}

func (c *connection) startDraining(cause error) error {
	c.client.mutex.Lock()
	c.drainCause = cmp.Or(c.drainCause, cause)
	c.client.mutex.Unlock()
	return c.checkDrained()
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
	if c.drainCause == nil {
		return nil
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	for _, pending := range c.client.requests {
		if pending.isInFlight {
			return nil
		}
	}
	return c.drainCause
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
