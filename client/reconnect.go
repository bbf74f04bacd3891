package client

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 3 * time.Second
	// stableConnectionAge is the age from which a lost connection restarts the backoff.
	stableConnectionAge = 5 * time.Second
)

func getMaxBackoff(failureCount int) time.Duration {
	return min(minBackoff<<min(failureCount, 10), maxBackoff)
}

// getBackoff returns a random delay whose bound doubles with failureCount.
func getBackoff(failureCount int) time.Duration { return rand.N(getMaxBackoff(failureCount)) }

func (c *Client) maintainConnection() {
	failureCount, isFailback := 0, false
	var probe *dialedSocket
	for target := c.servers.getFirst(); c.lifetime.Err() == nil; {
		startTime := time.Now()
		dialed, token, err := c.prepareConnection(probe, target, isFailback)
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
		isStable := time.Since(startTime) >= stableConnectionAge
		if isStable {
			failureCount = 0
		}
		// The servers that rank before target may have recovered, and then have the fewest clients.
		isFailback = isStable && dialed != nil && target.name != c.servers.getFirst().name
		if probe != nil {
			target = probe.server
		} else {
			if !isFailback {
				target = c.servers.getSuccessor(target)
			}
			select {
			case <-time.After(getBackoff(failureCount)):
			case <-c.lifetime.Done():
			}
		}
		failureCount++
	}
	probe.discard()
	c.mutex.Lock()
	requests := slices.Collect(maps.Values(c.requests))
	c.mutex.Unlock()
	for _, pending := range requests {
		c.abandonRequest(pending, ErrClosed)
	}
}

func (c *Client) reportConnectionChange(serverURL string, err error) {
	if c.options.OnConnectionChange != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueCallback(callback{run: func() { c.options.OnConnectionChange(serverURL, err) }})
	}
}

// prepareConnection dials, unless probe is open already.
func (c *Client) prepareConnection(probe *dialedSocket, target server, isFailback bool) (dialed *dialedSocket, token string, err error) {
	if token, err = c.fetchToken(); err != nil {
		probe.discard()
		return nil, "", err
	}
	c.mutex.Lock()
	c.setIdentity(token)
	c.mutex.Unlock()
	if probe != nil {
		return probe, token, nil
	}
	dialed, err = c.dialBestServer(target, isFailback)
	return dialed, token, err
}

// runConnection serves one connection. It returns the cause of its end, and the open probe of the server to move to, if
// there is one.
func (c *Client) runConnection(dialed *dialedSocket, token string) (*dialedSocket, error) {
	current := &connection{client: c, socket: dialed.socket, server: dialed.server, isLapsed: true, lease: lease{maxStaleness: c.options.MaxStaleness.Milliseconds()}}
	current.watchdog = watchdog{
		socket: dialed.socket, path: &c.path, sendPing: current.sendPing, hasLapsed: current.hasLapsed, lastKeepaliveTime: time.Now(),
		heartbeatInterval: time.Duration(dialed.hello.HeartbeatIntervalMillis) * time.Millisecond,
		probeNextServer:   current.probeNextServer,
	}
	c.setHomeRules(dialed.hello.Homes)
	c.attachConnection(current, token)
	err := protocol.ReadLines(io.MultiReader(bytes.NewReader(dialed.received), &current.watchdog), ws.StateClientSide, maxResponseBytes, current)
	err = c.detachConnection(current, err)
	if current.successor != nil { // it no longer changes, since the connection is closed
		current.watchdog.probe.discard()
		return current.successor, err
	}
	return current.watchdog.probe, err
}

func (c *Client) attachConnection(current *connection, token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		current.close(ErrClosed)
		return
	}
	c.connection, c.connectionError = current, nil
	current.sendUrgent(outputItem{payload: encodeLine(current.lease.newPing(c.clock.readMillis(), 0))})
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
	defer c.mutex.Unlock()
	c.connection = nil
	current.close(cause)
	for _, pending := range c.requests {
		pending.isInDoubt = pending.isInDoubt || pending.isInFlight
		pending.isInFlight = false
	}
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		c.subscriptions[id].isSent = false
		c.subscriptions[id].markStale()
	}
	return current.closeCause
}
