package service

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/gobwas/ws"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	heartbeatCheckInterval = 100 * time.Millisecond
	// writeTimeout is how long a client that does not read can delay the writes behind its own.
	writeTimeout = 5 * time.Second
	// flushChunkSize is the number of sockets that one goroutine writes in a fan-out.
	flushChunkSize = 256
)

// connection is one WebSocket. A protocol error closes it.
type connection struct {
	service           *service
	socket            net.Conn
	startTime         time.Time
	heartbeatInterval time.Duration

	// Only the reading goroutine uses these fields.
	principal     auth.Principal
	subscriptions map[uint64]*query

	mutex                      sync.Mutex
	lines                      []byte // queued, not yet written
	isWriting                  bool
	lastWriteTime, renewalTime time.Time
}

func (s *service) acceptConnection(writer http.ResponseWriter, request *http.Request) {
	if err := s.waitForEarlierCommits(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	maxStaleness, err := protocol.ParseMaxStaleness(request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	socket, _, _, err := ws.UpgradeHTTP(request, writer)
	if err != nil {
		s.Logger.Warn("WebSocket upgrade failed", "error", err)
		return
	}
	go (&connection{
		service: s, socket: socket, subscriptions: map[uint64]*query{}, startTime: time.Now(),
		heartbeatInterval: protocol.GetHeartbeatInterval(cmp.Or(maxStaleness, protocol.DefaultMaxStaleness)),
	}).serve()
}

func (c *connection) serve() {
	c.send(&protocol.Response{
		Type: protocol.TypeHello, Version: protocol.Version, HeartbeatIntervalMillis: c.heartbeatInterval.Milliseconds(),
	})
	c.service.connections.Store(c, nil)
	defer c.service.connections.Delete(c)
	_ = protocol.ReadLines(c.socket, ws.StateServerSide, protocol.MaxRequestBytes, c)
	for id := range c.subscriptions {
		c.unsubscribe(id)
	}
	_ = c.socket.Close()
}

// HandlePing implements protocol.LineHandler. The load generator sends no WebSocket pings.
func (c *connection) HandlePing([]byte) {}

// HandlePong implements protocol.LineHandler.
func (c *connection) HandlePong([]byte) {}

// HandleLine implements protocol.LineHandler.
func (c *connection) HandleLine(line []byte) error {
	var request protocol.Request
	err := json.Unmarshal(line, &request)
	if err == nil {
		err = c.handleRequest(&request)
	}
	if err != nil {
		c.service.Logger.Warn("closing a connection", "error", err)
	}
	return err
}

func (c *connection) handleRequest(request *protocol.Request) (err error) {
	switch {
	case request.Type == protocol.TypeAuthenticate:
		c.principal, err = c.service.Authenticator.Authenticate(request.Token)
	case request.Type == protocol.TypePing:
		c.send(new(protocol.NewPong(request.ID, time.Since(c.startTime))))
	case !c.principal.IsAdmin && (len(c.principal.Identity) == 0 || request.Function == app.InsertRows):
		err = fmt.Errorf("the caller may not send %s %s", request.Type, request.Function)
	case request.Type == protocol.TypeMutation:
		c.service.submitCall(&call{Mutation: app.Mutation{Function: request.Function, Arguments: request.Arguments}, connection: c, id: request.ID})
	case request.Type == protocol.TypeSubscribe:
		err = c.subscribe(request)
	case request.Type == protocol.TypeUnsubscribe:
		c.unsubscribe(request.ID)
	default:
		err = fmt.Errorf("the request type %q is not supported", request.Type)
	}
	return err
}

// getClaim returns a claim of the caller's token, or "" unless it is a string.
func (c *connection) getClaim(name string) (value string) {
	_ = json.Unmarshal([]byte(c.principal.Identity[name]), &value)
	return value
}

func (c *connection) subscribe(request *protocol.Request) error {
	kind, isKnown := app.QueryKinds[request.Function]
	if !isKnown || c.subscriptions[request.ID] != nil {
		return fmt.Errorf("the query %q is unknown, or the id %d is in use", request.Function, request.ID)
	}
	var arguments struct{ Truck, Depot, Team, Driver string }
	if err := json.Unmarshal(request.Arguments, &arguments, json.MatchCaseInsensitiveNames(true)); err != nil && len(request.Arguments) > 0 {
		return fmt.Errorf("arguments of %s: %w", request.Function, err)
	}
	topic := app.Topic{Kind: kind, ID: cmp.Or(arguments.Truck, arguments.Depot, arguments.Team)}
	if kind == app.DriverOffers {
		if arguments.Driver != "" && c.getClaim("role") != workload.DispatcherRole {
			return fmt.Errorf("the argument driver requires the role %q", workload.DispatcherRole)
		}
		topic.ID = cmp.Or(arguments.Driver, c.getClaim("sub"))
	}
	c.subscriptions[request.ID] = c.service.queries.subscribe(topic, subscriber{c, request.ID})
	c.service.subscriptionCount.Inc()
	c.flush()
	return nil
}

func (c *connection) unsubscribe(id uint64) {
	if q := c.subscriptions[id]; q != nil {
		delete(c.subscriptions, id)
		c.service.subscriptionCount.Dec()
		c.service.queries.unsubscribe(q, subscriber{c, id})
	}
}

func (c *connection) queue(response *protocol.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lines = protocol.AppendResponse(c.lines, response)
}

func (c *connection) send(response *protocol.Response) {
	c.queue(response)
	c.flush()
}

var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// flush writes the queued lines as one frame, unless another goroutine is writing and will do so.
func (c *connection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isWriting && len(c.lines) > 0 {
		now := time.Now()
		if now.Sub(c.renewalTime) >= c.heartbeatInterval/2 {
			c.queueRenewal(now)
		}
		frame := frameBuffers.Get().(*bytes.Buffer)
		frame.Reset()
		_ = ws.WriteFrame(frame, ws.NewTextFrame(c.lines)) // a bytes.Buffer does not fail
		c.lines, c.isWriting, c.lastWriteTime = c.lines[:0], true, now
		c.mutex.Unlock()
		_ = c.socket.SetWriteDeadline(now.Add(writeTimeout)) // Write reports a closed socket
		if _, err := c.socket.Write(frame.Bytes()); err != nil {
			_ = c.socket.Close()
		}
		frameBuffers.Put(frame)
		c.mutex.Lock()
		c.isWriting = false
	}
}

func flushConnections(connections []*connection) {
	flushChunk := func(chunk []*connection) {
		for _, c := range chunk {
			c.flush()
		}
	}
	if len(connections) <= flushChunkSize {
		flushChunk(connections)
		return
	}
	var writers sync.WaitGroup
	for chunk := range slices.Chunk(connections, flushChunkSize) {
		writers.Go(func() { flushChunk(chunk) })
	}
	writers.Wait()
}

// queueRenewal renews the client's lease. The service does not track how far each query lags, and so pays nothing for that: it
// reports the start of its last query round. The caller holds the mutex.
func (c *connection) queueRenewal(now time.Time) {
	renewal := protocol.NewRenewal(now.Sub(c.startTime), c.service.roundTime.Load().Sub(c.startTime))
	c.lines, c.renewalTime = protocol.AppendResponse(c.lines, &renewal), now
}

func (s *service) sendHeartbeats() error {
	now := time.Now()
	for key := range s.connections.Range {
		c := key.(*connection)
		c.mutex.Lock()
		isIdle := now.Sub(c.lastWriteTime) > c.heartbeatInterval-heartbeatCheckInterval
		if isIdle {
			c.queueRenewal(time.Now())
		}
		c.mutex.Unlock()
		if isIdle {
			c.flush()
		}
	}
	return nil
}
