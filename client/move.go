package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/protocol"
)

const (
	// A client that is not on its first server probes it after a delay in this range, and returns once it has
	// room. A restarted server would otherwise stay idle, and the next failure would move most clients.
	minFailbackDelay, maxFailbackDelay = 10 * time.Second, 70 * time.Second
	// maxRoomDelay is the highest delay of a server that has room. A delay includes the round trip of most of its clients.
	maxRoomDelay = 500 * time.Millisecond
	// moveDrainTimeout bounds the wait for the replies of a working server, during which new requests wait too.
	// Requests that are still unanswered are sent again on the new connection.
	moveDrainTimeout = 250 * time.Millisecond
)

// ErrFailback is the cause that Options.OnConnectionChange gets when the Client leaves a working server for
// the one that it prefers.
var ErrFailback = errors.New("the client is returning to its preferred server")

// ErrMoved is that cause when a server is late or has too many clients, and the Client has found a better one.
var ErrMoved = errors.New("the client is moving to a better server, as its own has asked")

func hasRoom(hello *protocol.Response) bool {
	return !hello.IsAvoided && hello.DelayMillis <= maxRoomDelay.Milliseconds()
}

// scheduleFailback does nothing on the first server, or if a failback is scheduled.
func (c *connection) scheduleFailback() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause != nil || c.failbackTimer != nil || c.server.name == c.client.servers.getFirst().name {
		return
	}
	c.failbackTimer = time.AfterFunc(minFailbackDelay+rand.N(maxFailbackDelay-minFailbackDelay), func() {
		if first := c.client.servers.getFirst(); first.name != c.server.name {
			c.tryMove([]server{first}, hasRoom, ErrFailback, moveDrainTimeout)
		}
		c.client.mutex.Lock()
		c.failbackTimer = nil
		c.client.mutex.Unlock()
		c.scheduleFailback()
	})
}

// startProbe tells the server the delay of a random other one. It does nothing while an earlier probe is in progress.
func (c *connection) startProbe() {
	if c.isProbing.Swap(true) {
		return
	}
	go func() {
		defer c.isProbing.Store(false)
		probe, err := c.client.dialServer(c.client.lifetime, c.client.servers.listAlternatives(c.server, rand.Int())[0])
		if probe.discard(); err == nil {
			c.client.mutex.Lock()
			defer c.client.mutex.Unlock()
			c.send(&protocol.Request{Type: protocol.TypeProbed, DelayMillis: uint64(max(0, probe.hello.DelayMillis))})
		}
	}()
}

// startMove tries one other server, for a delay of at most maxDelayMillis, or for room if that is 0. It does nothing while an
// earlier move is in progress.
func (c *connection) startMove(maxDelayMillis int64) {
	if c.isMoving.Swap(true) {
		return
	}
	isBetter, drainTimeout := hasRoom, moveDrainTimeout
	if maxDelayMillis > 0 {
		isBetter, drainTimeout = func(hello *protocol.Response) bool { return hello.DelayMillis <= maxDelayMillis }, 0
	}
	go func() {
		if !c.tryMove(c.client.servers.listAlternatives(c.server, int(c.skipCount.Load())), isBetter, ErrMoved, drainTimeout) {
			c.skipCount.Add(1)
			c.isMoving.Store(false)
		}
	}()
}

func (c *connection) probeNextServer() (*dialedSocket, error) {
	candidates := c.client.servers.listAlternatives(c.server, 0)
	return c.client.dialFirstAvailable(candidates, probeHedgeDelay, func(int) bool { return c.watchdog.isProbing.Load() })
}

// tryMove ends the connection once it has another, to the first of candidates to answer, if its hello satisfies isBetter.
func (c *connection) tryMove(candidates []server, isBetter func(*protocol.Response) bool, cause error, drainTimeout time.Duration) bool {
	if _, err := c.client.fetchToken(); err != nil {
		return false // without a token, the client would lose a working connection
	}
	// All clients of a server may move at once, which makes the others slow. Early hedges would multiply that load.
	probe, err := c.client.dialFirstAvailable(candidates, dialHedgeDelay, func(int) bool { return true })
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if err != nil || !isBetter(&probe.hello) || c.closeCause != nil || c.successor != nil {
		probe.discard()
		return false
	}
	if c.successor, c.drainCause = probe, cause; drainTimeout == 0 || !c.client.hasRequestInFlight() {
		c.close(cause)
		return true
	}
	time.AfterFunc(drainTimeout, func() {
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.close(cause)
	})
	return true
}
