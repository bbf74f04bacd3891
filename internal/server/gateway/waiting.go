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

// findWaitingConnections returns some of the clients that wait for over maxClientWait. A first result counts only while new work
// waits for admission, since any other cause would follow the client.
func (g *Gateway) findWaitingConnections(now time.Duration, delays Delays) (waiting []*connection) {
	hasRefused, hasBacklog := now < time.Duration(g.longWaitEndTime.Load()), delays.Admission >= membership.LateDelay
	if !hasRefused && !hasBacklog {
		return nil
	}
	for index, c := range g.registry.listConnections() {
		if now < time.Duration(c.longWaitEndTime.Load()) || hasBacklog && index < maxSampledCount && c.awaitsFirstResult(now) {
			waiting = append(waiting, c)
		}
	}
	return waiting
}

// pickWaitingForMove returns up to count of waiting that were not asked within departureTimeout.
func pickWaitingForMove(waiting []*connection, count int, now time.Duration) (picked []*connection) {
	for _, c := range waiting {
		if len(picked) < count && c.markPicked(now, departureTimeout) {
			picked = append(picked, c)
		}
	}
	return picked
}
