package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/budget"
)

// pickPurpose is what a random connection is asked for.
type pickPurpose uint8

const (
	forPing pickPurpose = iota
	forProbe
	forMove
	purposeCount
)

// pickIntervals bound how often one connection is asked.
var pickIntervals = [purposeCount]time.Duration{forPing: 2 * time.Second, forProbe: time.Second, forMove: 200 * time.Millisecond}

// minPingedCount is the number of connections below which their delay says more about the clients than about the server.
const minPingedCount = 16

// monitorDelays measures how late this server is, and moves its clients while another is better.
func (g *Gateway) monitorDelays() {
	ticker := time.NewTicker(shedInterval)
	defer ticker.Stop()
	for pings := new(pingLog); ; {
		now, delays, clientCount, wasImpaired := g.getTime(), g.config.MeasureDelays(), g.registry.countConnections(), g.IsImpaired()
		delays.Link = pings.measureDelay(now, g.config.Memory.CountCallers())
		pings.add(g.pingClient(now, clientCount))
		streamCount := max(0, g.CountConnections()-clientCount)
		delay, moveCount := g.shedder.addSample(now, delays, clientCount+streamCount)
		g.metrics.delay.Set(g.shedder.getReportedDelay().Seconds())
		if delay >= lateDelay {
			g.requestProbe(now, delay)
		}
		if moveCount > 0 && !wasImpaired {
			g.config.Logger.Warn("moving clients to servers that are less late", "local_delay", delays.getLocalTotal(), "shared_delay", delays.Shared)
		}
		if moveCount > 0 {
			getShare := func(count int) int {
				return (moveCount*count + clientCount + streamCount - 1) / (clientCount + streamCount)
			}
			g.requestMoves(getShare(clientCount), delay/betterFactor, "late")
			g.moveEventStreams(getShare(streamCount))
		}
		select {
		case <-ticker.C:
		case <-g.closed:
			return
		}
	}
}

func (g *Gateway) pingClient(now time.Duration, clientCount int) sentPing {
	if clientCount < minPingedCount {
		return sentPing{time: now}
	}
	for _, c := range g.registry.pickConnections(forPing, 1, now) {
		c.mutex.Lock()
		c.queueControlFrame(ws.NewPingFrame(nil))
		caller := getCallerKey(c.principal, c.socket.RemoteAddr().String())
		c.flushAndUnlock()
		return sentPing{c, caller, now}
	}
	return sentPing{time: now}
}

// pingLog measures the delay of the link to the clients, by one ping per shedInterval. The pings wait behind the pushes,
// in the kernel and in the network.
type pingLog struct {
	pings fifo.Queue[sentPing]
}

type sentPing struct {
	connection *connection // nil if it has answered, or none was pinged
	caller     budget.CallerKey
	time       time.Duration
}

func (l *pingLog) add(ping sentPing) {
	if l.pings.Push(ping); l.pings.GetLength() > int(maxDelay/shedInterval) {
		l.pings.Pop()
	}
}

// measureDelay returns the age of the oldest unanswered ping from which on two thirds are unanswered. A minority of slow
// clients thus does not count. Neither does one caller with many sockets beside other callers: the unanswered pings must also
// be those of as many callers as two thirds of the pings, or of the server's callerCount if that is less.
func (l *pingLog) measureDelay(now time.Duration, callerCount int) (delay time.Duration) {
	pings, unansweredCount, lateCallers := l.pings.GetElements(), 0, map[budget.CallerKey]bool{}
	for index, ping := range slices.Backward(pings) {
		if ping.connection == nil || time.Duration(ping.connection.lastPongTime.Load()) >= ping.time {
			pings[index].connection = nil
			continue
		}
		unansweredCount, lateCallers[ping.caller] = unansweredCount+1, true
		if pingCount := len(pings) - index; 3*unansweredCount >= 2*pingCount && 3*len(lateCallers) >= 2*min(pingCount, callerCount) {
			delay = now - ping.time
		}
	}
	return delay
}

// requestProbe asks one client for the delay of another server. Like requestMoves it writes on the calling goroutine, since
// the pool may be what is late.
func (g *Gateway) requestProbe(now, delay time.Duration) {
	for _, c := range g.registry.pickConnections(forProbe, 1, now) {
		c.mutex.Lock()
		c.probeDelay = min(cmp.Or(c.probeDelay, delay), delay)
		c.queueResponse(&protocol.Response{Type: protocol.TypeProbe})
		c.flushAndUnlock()
	}
}

// handleProbeResult compares with this server's delay from before the probe, since in an outage all delays grow. It ignores
// a result that was not asked for.
func (c *connection) handleProbeResult(otherDelayMillis uint64) {
	c.mutex.Lock()
	delay := c.probeDelay
	c.probeDelay = 0
	c.mutex.Unlock()
	if delay != 0 {
		c.gateway.shedder.addVerdict(c.gateway.getTime(), otherDelayMillis <= uint64(delay.Milliseconds()/betterFactor))
	}
}

// requestMoves asks count clients to move to a server with at most maxOtherDelay, or if that is 0 to one that has room.
func (g *Gateway) requestMoves(count int, maxOtherDelay time.Duration, reason string) {
	for _, c := range g.registry.pickConnections(forMove, count, g.getTime()) {
		c.sendResponse(&protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: maxOtherDelay.Milliseconds()})
		g.metrics.moveRequests.WithLabelValues(reason).Inc()
	}
}

// moveEventStreams ends up to count streams. Their clients cannot choose a server, but a load balancer may give them another.
func (g *Gateway) moveEventStreams(count int) {
	for range count {
		select {
		case g.streamMoves <- struct{}{}:
			g.metrics.moveRequests.WithLabelValues("late").Inc()
		default:
			return
		}
	}
}

// LimitLoad sets whether new clients should prefer other servers, and asks moveCount clients to move to one that has room.
func (g *Gateway) LimitLoad(isFull bool, moveCount int) {
	g.shedder.setFull(isFull)
	g.requestMoves(moveCount, 0, "load")
}

// CountConnections includes event streams.
func (g *Gateway) CountConnections() int { return g.limits.getServerUsage()[resourceConnections] }

// IsImpaired reports whether the server refuses clients, or has lately moved some because it was late.
func (g *Gateway) IsImpaired() bool {
	return g.isStopping.Load() || g.isRefusing.Load() || g.isIsolated.Load() || g.shedder.isImpaired(g.getTime())
}

// SetServerURLs tells new clients the advertised URLs of the cluster, and the connected ones within a heartbeat interval.
// One goroutine calls it.
func (g *Gateway) SetServerURLs(urls []string) {
	if previous := g.advertisedURLs.Load(); previous == nil || !slices.Equal(*previous, urls) {
		g.advertisedURLs.Store(&urls)
	}
}

// takeServerURLs returns nil unless the client has yet to get the current list. The caller holds the mutex.
func (c *connection) takeServerURLs() []string {
	current := c.gateway.advertisedURLs.Load()
	if current == c.sentURLs {
		return nil
	}
	c.sentURLs = current
	return *current
}
