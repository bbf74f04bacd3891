package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/membership"
)

const (
	// moveInterval bounds how often one client is asked to move. It covers the first step of that client's race.
	moveInterval = 8 * membership.SampleInterval
	// departureTimeout is the time after a move line within which a client's disconnection counts as its result.
	departureTimeout = protocol.DefaultMaxStaleness
)

// Delays says how far behind a server is.
type Delays struct {
	// Feed is the age of the change feed, and Pool the wait for a worker that follows it.
	Feed, Pool time.Duration
	// Load, Admission and Queueing are the LoadDelay, AdmissionDelay and QueueingDelay of membership.Sample.
	Load, Admission, Queueing time.Duration
	// IsInMinority is membership.Sample.IsInMinority.
	IsInMinority bool
}

// monitorDelays measures how late this server is, and carries out the plans of its balancer.
func (g *Gateway) monitorDelays() {
	ticker := time.NewTicker(membership.SampleInterval)
	defer ticker.Stop()
	for pings := new(pingLog); ; {
		now, delays, view, socketCount := g.getTime(), g.config.MeasureDelays(), g.config.GetView(), g.registry.countConnections()
		sample := membership.Sample{
			Delay: delays.Feed + delays.Pool, LoadDelay: delays.Load, AdmissionDelay: delays.Admission, QueueingDelay: delays.Queueing,
			ConnectionCount: g.CountConnections(), HasWaitingClients: g.hasWaitingClients(now, delays), IsInMinority: delays.IsInMinority,
		}
		// A shorter delay may be the round trip of phones, which says nothing about spare capacity.
		if linkDelay := pings.measureDelay(now, g.config.Memory.CountCallers()); linkDelay >= membership.LateDelay {
			sample.Delay = max(sample.Delay, linkDelay)
		}
		pings.add(g.pingClient(now))
		plan := g.balancer.Plan(now, sample, view)
		g.plan.Store(&plan)
		g.isAcceptDeferred.Store(plan.IsShedding && delays.Pool >= membership.LateDelay/2)
		g.metrics.delay.Set(plan.Delay.Seconds())
		g.sendMoveLines(g.pickWaitingForMove(now, delays, plan.WaitingMoveCount), plan.WaitingTargetURLs, 0)
		g.requestMoves(plan)
		g.moveEventStreams(int(math.Ceil(plan.StreamShare * float64(sample.ConnectionCount-socketCount))))
		if g.balancer.URL != "" {
			g.setServerURLs(membership.ListURLs(append([]membership.Lease{{URL: g.balancer.URL}}, view.Leases...)))
		}
		ticker.Reset(membership.SampleInterval) // a sample right after a late one would find no departures yet
		select {
		case <-ticker.C:
		case <-g.closed:
			return
		}
	}
}

func (g *Gateway) requestMoves(plan membership.Plan) {
	g.sendMoveLines(g.registry.pickForMove(plan.MoveCount, g.getTime()), plan.TargetURLs, plan.MaxTargetDelay)
}

// sendMoveLines shares its writes with the pool. Alone it would get a small part of a CPU quota, and the pool alone may be stalled.
func (g *Gateway) sendMoveLines(picked []*connection, targetURLs []string, maxTargetDelay time.Duration) {
	reason := "late"
	if maxTargetDelay == 0 {
		reason = "load"
	}
	line := &protocol.Response{Type: protocol.TypeMove, ServerURLs: targetURLs, MaxDelayMillis: maxTargetDelay.Milliseconds()}
	picked = slices.DeleteFunc(picked, func(c *connection) bool { return !c.queueMove(line) })
	for _, c := range picked {
		g.heartbeatFlushes.addConnection(c) // a prompt flush that is already queued may be far behind
		g.metrics.moveRequests.WithLabelValues(reason).Inc()
	}
	for _, c := range slices.Backward(picked) {
		c.mutex.Lock()
		c.flushAndUnlock()
	}
}

// queueMove repeats no move line while the client has yet to acknowledge earlier output. It would only add to a congested link.
func (c *connection) queueMove(line *protocol.Response) (isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasSentMove {
		if acknowledgedCount, writtenCount := c.socket.countBytes(); acknowledgedCount < writtenCount {
			return false
		}
	}
	c.hasSentMove = true
	c.queueResponse(line)
	return true
}

// recordDeparture follows the end of the input of c, and may be repeated. A late server would learn of that too late from the job of c.
func (g *Gateway) recordDeparture(c *connection) {
	now, moveTime := g.getTime(), time.Duration(c.moveTime.Swap(math.MaxInt64))
	if moveTime == 0 || moveTime == math.MaxInt64 || now-moveTime > departureTimeout {
		return
	}
	wasImpaired := g.balancer.IsImpaired(now)
	g.balancer.RecordDeparture(now)
	if !wasImpaired && g.balancer.IsImpaired(now) {
		g.config.Logger.Warn("moving clients to servers that are less late", "delay", g.plan.Load().Delay)
	}
}

// moveEventStreams ends up to count streams. Their clients cannot choose a server, but a load balancer may give them another.
func (g *Gateway) moveEventStreams(count int) {
	if endedCount := g.endEventStreams(count); endedCount > 0 {
		g.metrics.moveRequests.WithLabelValues("late").Add(float64(endedCount))
	}
}

// endEventStreams ends up to maxCount streams, and skips those that are writing.
func (g *Gateway) endEventStreams(maxCount int) (endedCount int) {
	return signalReceivers(g.streamMoves, maxCount)
}

// signalReceivers sends to up to maxCount goroutines that are waiting on signals.
func signalReceivers(signals chan<- struct{}, maxCount int) (sentCount int) {
	for ; sentCount < maxCount; sentCount++ {
		select {
		case signals <- struct{}{}:
		default:
			return sentCount
		}
	}
	return sentCount
}

// newDrainLine names the servers that have room.
func (g *Gateway) newDrainLine() *protocol.Response {
	line := &protocol.Response{Type: protocol.TypeDrain}
	if g.config.GetView != nil {
		line.ServerURLs = membership.ListURLs(g.config.GetView().ListTimely())
	}
	return line
}

// CountConnections includes event streams.
func (g *Gateway) CountConnections() int { return g.limits.getServerUsage()[resourceConnections] }

func (g *Gateway) isUnavailable() bool {
	return g.isStopping.Load() || g.isRefusing.Load() || g.isIsolated.Load()
}

// IsImpaired reports whether the server refuses clients, or has lately moved some because it was late or slower than the others.
func (g *Gateway) IsImpaired() bool { return g.isUnavailable() || g.balancer.IsImpaired(g.getTime()) }

// DescribeServer returns the content of the next lease.
func (g *Gateway) DescribeServer() membership.Lease {
	lease := g.balancer.DescribeServer(g.getTime())
	lease.ConnectionCount, lease.IsUnavailable, lease.IsImpaired = g.CountConnections(), g.isUnavailable(), g.IsImpaired()
	return lease
}

// setServerURLs tells new clients the advertised URLs of the cluster, and the connected ones within a heartbeat interval.
func (g *Gateway) setServerURLs(urls []string) {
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
