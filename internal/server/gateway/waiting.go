package gateway

import (
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/membership"
)

const (
	// maxClientWait is the wait for a retry or a first result from which another server may serve a client sooner.
	maxClientWait = protocol.DefaultMaxStaleness
	// A sample looks for missing first results in a random part of this size of the connections, and of their subscriptions.
	maxSampledCount = 64
)

// recordRetryDelay follows the refusal of a call, which its client repeats after the delay in failure. That of a rate limit would
// follow the client.
func (c *connection) recordRetryDelay(failure *protocol.Error) {
	if delay := time.Duration(failure.RetryAfterMillis) * time.Millisecond; delay > maxClientWait && failure.Code == errorcode.Overloaded {
		endTime := int64(c.gateway.getTime() + delay - maxClientWait)
		c.longWaitEndTime.Store(max(endTime, c.longWaitEndTime.Load()))
		c.gateway.longWaitEndTime.Store(max(endTime, c.gateway.longWaitEndTime.Load())) // a lost update ends the search early
	}
}

func (c *connection) awaitsFirstResult(now time.Duration) bool {
	if !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	visitedCount := 0
	for _, s := range c.subscriptions {
		if !s.binding.hasResult && now-s.completeTime > maxClientWait {
			return true
		}
		if visitedCount++; visitedCount == maxSampledCount {
			break
		}
	}
	return false
}

// findWaitingConnections returns up to maxCount of the clients that wait for over maxClientWait, for which isAccepted holds. A first result
// counts only while new work waits for admission, since any other cause would follow the client. Each sample of an overloaded server
// calls it, so it visits no more connections than it needs.
func (g *Gateway) findWaitingConnections(now time.Duration, delays Delays, maxCount int, isAccepted func(*connection) bool) (waiting []*connection) {
	hasRefused, hasBacklog := now < time.Duration(g.longWaitEndTime.Load()), delays.Admission >= membership.LateDelay
	g.registry.mutex.Lock()
	defer g.registry.mutex.Unlock()
	visitedCount := 0
	for c := range g.registry.connections {
		isSampled := hasBacklog && visitedCount < maxSampledCount
		if visitedCount++; len(waiting) >= maxCount || !hasRefused && !isSampled {
			break
		}
		if (now < time.Duration(c.longWaitEndTime.Load()) || isSampled && c.awaitsFirstResult(now)) && isAccepted(c) {
			waiting = append(waiting, c)
		}
	}
	return waiting
}

func (g *Gateway) hasWaitingClients(now time.Duration, delays Delays) bool {
	return len(g.findWaitingConnections(now, delays, 1, func(*connection) bool { return true })) > 0
}

// pickWaitingForMove returns up to count waiting clients that were not asked within departureTimeout.
func (g *Gateway) pickWaitingForMove(now time.Duration, delays Delays, count int) []*connection {
	return g.findWaitingConnections(now, delays, count, func(c *connection) bool { return c.markPicked(now, departureTimeout) })
}
