package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
)

// shardCount spreads heartbeats over time: each tick checks the connections of one shard.
const shardCount = 5

// shard is a set of open connections.
type shard struct {
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

func (g *Gateway) registerConnection(c *connection) *shard {
	s := &g.shards[g.connectionSerial.Add(1)%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[c] = struct{}{}
	return s
}

func (s *shard) remove(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

func (s *shard) appendConnections(connections []*connection) []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(connections, maps.Keys(s.connections))
}

func (g *Gateway) listConnections() (connections []*connection) {
	for index := range g.shards {
		connections = g.shards[index].appendConnections(connections)
	}
	return connections
}

func (g *Gateway) deferFlush(c *connection) {
	g.deferredMutex.Lock()
	defer g.deferredMutex.Unlock()
	g.deferred = append(g.deferred, c)
}

// maintainConnections does all periodic work with one timer, instead of several per connection.
func (g *Gateway) maintainConnections() {
	ticker := time.NewTicker(g.timeouts.Tick)
	defer ticker.Stop()
	var connections []*connection
	for tickCount := 0; ; tickCount++ {
		select {
		case <-ticker.C:
		case <-g.closed:
			return
		}
		g.deferredMutex.Lock()
		deferred := g.deferred
		g.deferred = nil
		g.deferredMutex.Unlock()
		g.flushQueue.addConnections(deferred...)
		connections = g.shards[tickCount%shardCount].appendConnections(connections[:0])
		now := g.getTime()
		for _, c := range connections {
			c.checkLiveness(now)
		}
		clear(connections)
		if g.isIsolated.Load() {
			g.closeWaitingConnections()
		}
	}
}

// closeWaitingConnections ends those with a request in flight, whose clients would otherwise stay
// after a drain for a reply that an isolated server cannot give.
func (g *Gateway) closeWaitingConnections() {
	for _, c := range g.listConnections() {
		if g.limits.getUsage(&c.account)[resourceRequests] > 0 {
			c.mutex.Lock()
			c.finishAndUnlock("unavailable", ws.StatusGoingAway)
		}
	}
}

func (c *connection) checkLiveness(now time.Duration) {
	timeouts := &c.gateway.timeouts
	readSilence := now - time.Duration(c.lastReadTime.Load())
	isRefusing := c.gateway.isRefusing.Load() || c.gateway.isIsolated.Load()
	c.mutex.Lock()
	// A heartbeat is due if the next check would be late, by more than the timer's jitter.
	isHeartbeatDue := now+shardCount*timeouts.Tick-c.lastWriteTime > timeouts.Heartbeat+timeouts.Tick/2 && !c.isWriting
	isPingDue := min(readSilence, now-c.lastPingTime) >= timeouts.Silence/2
	if readSilence >= timeouts.Silence {
		c.abort("silent")
	}
	if isHeartbeatDue {
		c.queueResponse(&protocol.Response{Type: protocol.TypeHeartbeat})
	}
	if isRefusing && c.wasRefusing {
		c.queueClose("unavailable", ws.StatusGoingAway) // the client still waits for a reply
	} else if isRefusing {
		c.queueResponse(&protocol.Response{Type: protocol.TypeDrain})
	}
	c.wasRefusing = isRefusing
	if isPingDue {
		c.lastPingTime = now
		c.queueControlFrame(ws.NewPingFrame(nil))
	}
	switch {
	case isRefusing || hasExpired(c.principal):
		c.flushAndUnlock()
	case isHeartbeatDue || isPingDue:
		c.queueFlushAndUnlock(viaFlushQueue)
	default:
		c.mutex.Unlock()
	}
}

// drainConnections tells the clients to reconnect elsewhere, evenly over duration, so that the
// other servers do not get them all at once. It returns when all have left or ctx ends.
func (g *Gateway) drainConnections(ctx context.Context, duration time.Duration) {
	if duration == 0 {
		return
	}
	connections := g.listConnections()
	// A few clients are no herd, and need not delay the shutdown.
	interval := min(duration/time.Duration(len(connections)+1), time.Millisecond)
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	startTime, drainedCount := time.Now(), 0
	for g.limits.getServerUsage() != (usage{}) && ctx.Err() == nil {
		for ; drainedCount < len(connections) && time.Duration(drainedCount)*interval <= time.Since(startTime); drainedCount++ {
			connections[drainedCount].sendResponse(&protocol.Response{Type: protocol.TypeDrain})
		}
		if time.Since(startTime) > time.Duration(len(connections))*interval+g.timeouts.DrainGrace {
			return
		}
		<-ticker.C
	}
}
