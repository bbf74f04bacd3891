package gateway

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/membership"
)

// retainedSockets are those of clients that have left a failing server, or that it has refused. A load balancer that picks the
// server with the fewest connections counts a socket until the server closes it, and would otherwise send every next dial of
// those clients back here. Nothing may be written to such a socket, since the client's reset would end it.
// See journal/server-leases.md.
type retainedSockets struct {
	mutex   sync.Mutex
	sockets fifo.Queue[retainedSocket]
}

type retainedSocket struct {
	io.Closer
	startTime time.Duration
}

// isFailing reports whether the server sends its clients elsewhere because it cannot serve them in time.
func (g *Gateway) isFailing() bool {
	return (g.isIsolated.Load() || g.plan.Load().MaxTargetDelay > 0) && !g.isDraining()
}

func (g *Gateway) canRetainSocket() bool {
	return g.isFailing() && g.descriptors.checkPersistentSocket() == nil
}

func (g *Gateway) retainSocket(socket io.Closer) {
	g.retained.mutex.Lock()
	g.retained.sockets.Push(retainedSocket{socket, g.getTime()})
	g.retained.mutex.Unlock()
	if g.isDraining() { // Shutdown may have closed the others
		g.closeRetainedSockets()
	}
}

// closeRetainedSockets closes those that have outlasted the health checks of a load balancer, or all unless the server is failing.
func (g *Gateway) closeRetainedSockets() {
	g.retained.mutex.Lock()
	defer g.retained.mutex.Unlock()
	for sockets := &g.retained.sockets; sockets.GetLength() > 0; {
		if g.isFailing() && g.getTime()-sockets.GetElements()[0].startTime < membership.MaxDelay {
			return
		}
		_ = sockets.Pop().Close() // the client has gone
	}
}

// refuseIsolated answers a handshake with errIsolated. To retain the socket, it does not end the body.
func (g *Gateway) refuseIsolated(writer http.ResponseWriter) {
	if !g.canRetainSocket() {
		WriteError(writer, errIsolated, false)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Accel-Buffering", "no") // nginx would wait for the end
	writer.WriteHeader(statusByCode[errIsolated.Code])
	body := appendBody(nil, &protocol.Response{Error: toClientError(errIsolated, false)})
	if writeWithTimeout(writer, append(body, '\n'), g.timeouts.Write) != nil {
		return
	}
	stream, _, err := http.NewResponseController(writer).Hijack()
	if err == nil {
		g.retainSocket(stream)
	}
}
