package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

const (
	minBackoff = 50 * time.Millisecond
	// A connection that outlasts maxBackoff restarts the backoff.
	maxBackoff = 3 * time.Second
)

func getMaxBackoff(failureCount int) time.Duration {
	return min(minBackoff<<min(failureCount, 10), maxBackoff)
}

// getBackoff returns a random delay whose bound doubles with failureCount.
func getBackoff(failureCount int) time.Duration { return rand.N(getMaxBackoff(failureCount)) }

func (c *Client) maintainConnection() {
	var last server // of the last connection, which races dial last; none after a reset
	var successor *dialedSocket
	var targetURLs []string
	for failureCount := 0; c.lifetime.Err() == nil; failureCount++ {
		ctx := c.waitForActivity()
		race := dialRace{
			listCandidates: func() []server { return c.servers.listCandidates(last, targetURLs, max(0, failureCount-1)) },
			isAcceptable: func(dialed *dialedSocket) bool {
				return !c.servers.adoptURLs(dialed.server, dialed.hello.ServerURLs) && !dialed.hello.IsAvoided
			},
			acceptsAny:    true,
			backoff:       &c.backoff,
			mayBeBalanced: c.servers.hasSingleURL() && failureCount <= 1, // later attempts would only add to an outage
		}
		backoffStartTime := time.Now() // the time of a lost race counts towards the backoff
		dialed, token, err := c.prepareConnection(ctx, successor, race)
		successor = nil
		reported := race.listCandidates()[0]
		if err == nil {
			startTime := time.Now()
			closed := c.runConnection(ctx, dialed, token)
			last, reported, targetURLs, err = dialed.server, dialed.server, closed.targetURLs, closed.closeCause
			successor, backoffStartTime = closed.successor, time.Now()
			if time.Since(startTime) >= maxBackoff {
				failureCount = 0
				if closed.wasReset() {
					last = server{}
				}
			}
		}
		if ctx.Err() != nil {
			err = ErrPaused
		}
		if c.lifetime.Err() == nil {
			c.mutex.Lock()
			c.connectionError = err
			c.mutex.Unlock()
			c.reportConnectionChange(reported.url, err)
		}
		if successor == nil {
			select {
			case <-startTimer(getBackoff(failureCount) - time.Since(backoffStartTime)):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil { // the next attempt is like the first
			successor.discard()
			last, successor, targetURLs, failureCount = server{}, nil, nil, -1
			c.backoff.setStepCount(0)
		}
	}
	successor.discard()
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

// prepareConnection dials, unless successor is open already.
func (c *Client) prepareConnection(ctx context.Context, successor *dialedSocket, race dialRace) (dialed *dialedSocket, token string, err error) {
	if err = ctx.Err(); err == nil {
		token, err = c.fetchToken()
	}
	if err != nil {
		successor.discard()
		return nil, "", err
	}
	c.mutex.Lock()
	c.setIdentity(token)
	c.mutex.Unlock()
	if successor != nil {
		return successor, token, nil
	}
	dialed, err = c.runRace(ctx, race)
	return dialed, token, err
}

// runConnection serves one connection, and returns it once it is closed.
func (c *Client) runConnection(ctx context.Context, dialed *dialedSocket, token string) *connection {
	current := &connection{
		client: c, activity: ctx, socket: dialed.socket, server: dialed.server, unread: dialed.received, lastPingTime: time.Now(),
		isLapsed: true, lease: lease{maxStaleness: c.options.MaxStaleness.Milliseconds()},
		hello:       &parsedLine{dialed.helloText, dialed.hello},
		serverClock: serverClock{dialTime: dialed.dialTime, helloMillis: dialed.hello.WallClockMillis},
	}
	current.lifetime, current.cancel = context.WithCancel(ctx)
	current.actionLifetime, current.cancelActions = context.WithCancel(context.Background())
	c.setHomeRules(dialed.hello.Homes)
	c.attachConnection(current, token)
	err := protocol.ReadLines(current, ws.StateClientSide, maxResponseBytes, current)
	c.detachConnection(current, err)
	return current
}

func (c *Client) attachConnection(current *connection, token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.lifetime.Err() != nil { // by Close or Pause
		current.close(ErrClosed)
		return
	}
	c.connection, c.connectionError = current, nil
	current.sendUrgent(outputItem{payload: encodeLine(current.lease.newPing(c.clock.readMillis(), 0))})
	if token != "" {
		current.authenticate(token)
	}
	for _, id := range slices.Sorted(maps.Keys(c.requests)) { // a caller waits for each, so they go first
		c.sendRequest(c.requests[id])
	}
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		c.subscriptions[id].sendSubscribe()
	}
}

func (c *Client) detachConnection(current *connection, cause error) {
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
}
