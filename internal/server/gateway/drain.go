package gateway

import (
	"context"
	"time"
)

// drainConnections tells the clients to reconnect elsewhere, evenly over duration, so that the
// other servers do not get them all at once. It returns when all have left or ctx ends.
func (g *Gateway) drainConnections(ctx context.Context, duration time.Duration) {
	if duration == 0 {
		return
	}
	connections := g.registry.listConnections()
	// A few clients are no herd, and need not delay the shutdown.
	interval := min(duration/time.Duration(len(connections)+1), time.Millisecond)
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	startTime, drainedCount := time.Now(), 0
	for g.limits.getServerUsage() != (usage{}) && ctx.Err() == nil {
		for ; drainedCount < len(connections) && time.Duration(drainedCount)*interval <= time.Since(startTime); drainedCount++ {
			connections[drainedCount].sendResponse(g.newDrainLine())
		}
		if time.Since(startTime) > time.Duration(len(connections))*interval+g.timeouts.DrainGrace {
			return
		}
		<-ticker.C
	}
}
