package gateway

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/membership"
)

const (
	// checksPerTick sets the precision of heartbeats. One that is sent early is often an extra write, and those of one check are a burst
	// of packets, behind which the server's other packets wait.
	checksPerTick = 8
	// sweepsPerTick is the rate of the work of monitorLiveness that is not spread over the checks.
	sweepsPerTick = 2
	// maxUncheckedTicks bounds the time between two checks of a connection, whatever the heartbeat interval.
	maxUncheckedTicks = 10
	// drainTicks is how long a connection stays open after a refusing server has sent its drain line.
	drainTicks = 5
	// livenessPrefetchDistance is the number of checks that one cache miss lasts.
	livenessPrefetchDistance = 4
)

// registry is the set of open connections.
type registry struct {
	mutex       sync.Mutex
	connections map[*connection]struct{}
	// pingTimes excludes the clients whose lease outlasts every delay that a server measures. A ping would only wake their radio.
	pingTimes   map[*connection]time.Duration
	unscheduled []*connection // added since the last takeUnscheduled
}

func (r *registry) addConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections[c] = struct{}{}
	if c.lease.maxStaleness <= membership.MaxDelay {
		r.pingTimes[c] = 0
	}
	r.unscheduled = append(r.unscheduled, c)
}

func (r *registry) removeConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, c)
	delete(r.pingTimes, c)
}

func (r *registry) listConnections() []*connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.connections))
}

func (r *registry) countConnections() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.connections)
}

// pickForMove returns up to count random connections that were not picked within moveInterval, and have not left. It prefers those
// that were not picked within departureTimeout, since the others may have their move line on its way.
func (r *registry) pickForMove(count int, now time.Duration) (picked []*connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, minAge := range []time.Duration{departureTimeout, moveInterval} {
		for c := range r.connections {
			if len(picked) >= count {
				return picked
			}
			if c.markPicked(now, minAge) {
				picked = append(picked, c)
			}
		}
	}
	return picked
}

// markPicked fails if the client has left, or was picked for a move within minAge.
func (c *connection) markPicked(now, minAge time.Duration) bool {
	moveTime := c.moveTime.Load()
	return (moveTime == 0 || now-time.Duration(moveTime) >= minAge) && c.moveTime.CompareAndSwap(moveTime, int64(now))
}

// pickForPing returns the first of a random order that was not picked within protocol.DefaultMaxStaleness, or nil.
func (r *registry) pickForPing(now time.Duration) *connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pingTimes) < minPingedCount {
		return nil
	}
	for c, pingTime := range r.pingTimes {
		if pingTime == 0 || now-pingTime >= protocol.DefaultMaxStaleness {
			r.pingTimes[c] = now
			return c
		}
	}
	return nil
}

func (r *registry) takeUnscheduled() (connections []*connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	connections, r.unscheduled = r.unscheduled, nil
	return connections
}

// monitorLiveness checks each connection when its next heartbeat may be due, with one timer for all.
func (g *Gateway) monitorLiveness() {
	period := g.timeouts.Tick / checksPerTick
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	// The wheel holds each open connection once, at the index of the period in which it is due.
	var wheel [maxUncheckedTicks*checksPerTick + 1][]*connection
	var due []*connection
	var sweepTime time.Duration
	for startTime, position := g.getTime(), 0; ; {
		select {
		case <-ticker.C:
		case <-g.closed:
			return
		}
		now, wallClock := g.getTime(), time.Now()
		g.clock.detectStep(now)
		due = append(due[:0], g.registry.takeUnscheduled()...)
		for ; position < int((now-startTime+period/2)/period); position++ {
			slot := &wheel[(position+1)%len(wheel)]
			due = append(due, *slot...)
			clear(*slot)
			*slot = (*slot)[:0]
		}
		for index, c := range due {
			memory.Prefetch(due[min(index+livenessPrefetchDistance, len(due)-1)])
			if remaining, isOpen := c.checkLiveness(now, period, wallClock); isOpen {
				slot := &wheel[(position+min(max(int(remaining/period), 1), len(wheel)-1))%len(wheel)]
				*slot = append(*slot, c)
			}
		}
		clear(due)
		if now+period/2 >= sweepTime {
			sweepTime = now + g.timeouts.Tick/sweepsPerTick
			g.sweepConnections(now)
		}
	}
}

func (g *Gateway) sweepConnections(now time.Duration) {
	g.lowPriorityFlushes.expediteLateFlushes(now)
	g.heartbeatFlushes.expediteLateFlushes(now)
	g.closeRetainedSockets()
	if g.isEvicting() {
		g.evictConnections(now)
	}
	if g.isRefusing.Load() || g.isIsolated.Load() {
		g.endEventStreams(g.CountConnections())
	}
	if g.refusesHTTPCalls() {
		signalReceivers(g.callEvictions, int(g.httpCallCount.Load()))
	}
}

// isEvicting waits while clients follow their move lines, since a drain would make them abandon their dials and start again.
func (g *Gateway) isEvicting() bool { return g.isIsolated.Load() && !g.plan.Load().IsShedding }

// evictConnections drains all connections of an isolated server at once. It ends those with a request
// in flight, whose clients would otherwise stay for a reply that this server cannot give.
func (g *Gateway) evictConnections(now time.Duration) {
	for _, c := range g.registry.listConnections() {
		isWaiting := g.limits.getUsage(&c.account)[resourceRequests] > 0
		c.mutex.Lock()
		if isWaiting {
			c.queueClose("unavailable", ws.StatusGoingAway)
		} else {
			c.queueDrain(now)
		}
		c.queueFlushAndUnlock(promptly) // several writers share the work
	}
}

// queueDrain asks the client to move, or closes the connection of one that was asked drainTicks ago.
func (c *connection) queueDrain(now time.Duration) {
	if c.drainTime == 0 {
		c.drainTime = now
		c.queueResponse(c.gateway.newDrainLine())
	} else if now-c.drainTime >= drainTicks*c.gateway.timeouts.Tick {
		c.queueClose("unavailable", ws.StatusGoingAway)
	}
}

// checkLiveness sends a heartbeat if one is due within period, and returns the time until the next.
func (c *connection) checkLiveness(now, period time.Duration, wallClock time.Time) (remaining time.Duration, isOpen bool) {
	timeouts := &c.gateway.timeouts
	readSilence := now - time.Duration(c.lastReadTime.Load())
	isRefusing := c.gateway.isRefusing.Load() || c.gateway.isEvicting()
	c.mutex.Lock()
	interval, maxSilence := c.gateway.getHeartbeatInterval(&c.lease), max(timeouts.Silence, c.lease.scaleTimeout(timeouts.Silence))
	if min(readSilence, now-c.lastAcceptTime) >= maxSilence { // a ping waits behind the backlog
		c.queueClose("silent", ws.StatusPolicyViolation)
	}
	c.checkWriteTimeout(now)
	remaining, isOpen = c.lease.getHeartbeatTime(c.lastWriteTime, interval)-now, !c.isClosing
	isHeartbeatDue := remaining < period && !c.isBlocked
	if isHeartbeatDue {
		remaining, c.lease.isRenewalDue = interval, true
		c.gateway.metrics.heartbeats.Inc()
	}
	if c.lease.isRequested() {
		remaining = min(remaining, c.lease.getDuration()/8) // any renewal may bring the next heartbeat forward
	} else if isHeartbeatDue {
		c.queueResponse(&protocol.Response{Type: protocol.TypeHeartbeat})
	}
	if isRefusing {
		c.queueDrain(now)
	} else {
		c.drainTime = 0
	}
	urls := c.takeServerURLs()
	if urls != nil {
		c.queueResponse(&protocol.Response{Type: protocol.TypeServers, ServerURLs: urls})
	}
	hasClockStepped := c.clockStepCount != c.gateway.clock.stepCount.Load()
	if hasClockStepped {
		c.queueResponse(&protocol.Response{Type: protocol.TypeClock, WallClockMillis: c.takeWallClockMillis()})
	}
	isPingDue := min(readSilence, now-c.lastPingTime) >= maxSilence/2
	if isPingDue {
		c.lastPingTime = now
		c.queueControlFrame(ws.NewPingFrame(nil))
	}
	switch {
	case isRefusing || !isOpen || hasExpiredAt(c.principal, wallClock):
		c.flushAndUnlock()
	case isHeartbeatDue || isPingDue && interval > maxSilence/4 || urls != nil || hasClockStepped: // otherwise the ping shares the next write
		c.queueHeartbeatAndUnlock()
	default:
		c.mutex.Unlock()
	}
	return remaining, isOpen
}
