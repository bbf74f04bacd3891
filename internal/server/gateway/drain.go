package gateway

import (
	"context"
	"net/http"
	"time"
)

const drainPollInterval = 10 * time.Millisecond

// drainConnections tells the clients to reconnect elsewhere, evenly over duration, so that the
// other servers do not get them all at once. It returns when all have left or ctx ends.
func (g *Gateway) drainConnections(ctx context.Context, duration time.Duration) {
	if duration == 0 {
		return
	}
	connections := g.registry.listConnections()
	// A few clients are no herd, and need not delay the shutdown.
	interval := min(duration/time.Duration(len(connections)+1), time.Millisecond)
	ticker := time.NewTicker(drainPollInterval)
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

// countHTTPCall makes a shutdown wait for handler, which runs a function and flushes its response. Streams are not counted, since they have no end.
func (g *Gateway) countHTTPCall(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		g.httpCallCount.Add(1)
		defer g.httpCallCount.Add(-1)
		handler(writer, request)
	}
}

// awaitHTTPCalls returns when no handler of countHTTPCall is running, at deadline, or when ctx ends.
func (g *Gateway) awaitHTTPCalls(ctx context.Context, deadline time.Time) {
	for g.httpCallCount.Load() > 0 && ctx.Err() == nil && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}
