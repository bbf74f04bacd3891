// Package gateway serves the client protocol of docs/protocol.md: it turns WebSocket lines and HTTP
// requests into calls of the scheduler and the mutation executor, and pushes results back.
//
// The scheduler only overwrites a subscription's slot. A flush later encodes the connection's dirty
// slots into a pooled buffer, and makes one non-blocking write. No WebSocket has a goroutine: its reads and
// writes are jobs of the server's pool.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/poller"
	"github.com/readset/readset/internal/base/stage"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/membership"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/scheduler"
)

// Config holds a Gateway's dependencies. Only Proxies, Registerer, TLSConfig, AdvertisedURL, HeartbeatInterval, and MeasureDelays
// together with GetView, may be zero.
type Config struct {
	// Host is the clock of Scheduler.
	Host          host.Host
	Pool          *batch.Pool
	Scheduler     *scheduler.Scheduler
	Executor      *mutation.Executor
	Authenticator *auth.Authenticator
	OriginPolicy  *auth.OriginPolicy
	Proxies       auth.TrustedProxies
	Memory        *budget.Budget
	// CheckReadiness returns why the server cannot answer queries, or nil.
	CheckReadiness func() error
	// MeasureDelays and GetView let the Gateway move clients to other servers while this one is late.
	MeasureDelays func() Delays
	GetView       func() *membership.View
	AdvertisedURL string
	// HeartbeatInterval is the longest silence toward a client that has asked for no lease.
	HeartbeatInterval time.Duration
	TLSConfig         *tls.Config
	Registerer        prometheus.Registerer
	Logger            *slog.Logger
}

// timeouts are a struct so that tests can shorten them. A client's lease scales Heartbeat and Silence.
type timeouts struct {
	Request    time.Duration // of one query, or one attempt of a mutation
	Tick       time.Duration // the longest delay of a label-only update
	Heartbeat  time.Duration // the longest silence toward a client
	Silence    time.Duration // after which a client that answers no ping is dropped
	Write      time.Duration // after which a client that accepts no byte is dropped
	Identity   time.Duration // after a change of identity, until the subscriptions without a new result are stale
	Unsent     time.Duration // after which a subscription whose update waits behind other output is stale
	DrainGrace time.Duration // for the last drained client to leave
}

var defaultTimeouts = timeouts{
	Request:    10 * time.Second,
	Tick:       200 * time.Millisecond,
	Heartbeat:  protocol.GetHeartbeatInterval(protocol.DefaultMaxStaleness),
	Silence:    40 * time.Second,
	Write:      20 * time.Second,
	Identity:   400 * time.Millisecond,
	Unsent:     400 * time.Millisecond,
	DrainGrace: 2 * time.Second,
}

var (
	errDraining     = function.NewError(errorcode.Unavailable, "the server is shutting down")
	errIsolated     = function.NewError(errorcode.Unavailable, "this server cannot reach storage")
	errShedding     = function.NewError(errorcode.Unavailable, "this server is late, and is moving its clients to other servers")
	errNotAccepting = function.NewError(errorcode.Unavailable, "this server cannot run the cluster's current functions")
)

// Gateway is the HTTP server of a subscription server.
type Gateway struct {
	config      Config
	timeouts    timeouts
	limits      *limiter
	descriptors descriptorQuota
	idleSockets idleSockets
	retained    retainedSockets
	metrics     *metrics
	routes      *http.ServeMux

	routeHandler http.Handler // of HTTP actions; nil unless HandleActions was called

	headerMemory, adminMemory *uploadMemory

	files         http.Handler // nil unless HandleFiles was called
	thrownLog     function.ThrownLog
	httpServer    *http.Server
	httpCallCount atomic.Int64  // see countHTTPCall
	draining      chan struct{} // closed when Shutdown starts
	closed        chan struct{} // closed when Shutdown ends
	streamMoves   chan struct{} // each send ends one idle event stream
	callEvictions chan struct{} // each send answers one HTTP query or mutation that is in progress

	isStopping                          atomic.Bool              // see AnnounceShutdown
	isRefusing                          atomic.Bool              // see SetAccepting
	isIsolated                          atomic.Bool              // see SetIsolated
	longWaitEndTime                     atomic.Int64             // the highest of the connections
	isAcceptDeferred                    atomic.Bool              // see socketListener
	advertisedURLs                      atomic.Pointer[[]string] // see setServerURLs
	balancer                            membership.Balancer
	plan                                atomic.Pointer[membership.Plan] // the last one of balancer
	clock                               clockMonitor
	registry                            registry
	subscriptionRetries, requestRetries retryPacer
	sockets                             socketTable
	promptFlushes, lowPriorityFlushes   flushQueue
	heartbeatFlushes                    flushQueue
	labelFlushes                        delayedFlushes
}

// New returns a Gateway that is not yet serving.
func New(config Config) *Gateway {
	g := &Gateway{
		config:             config,
		timeouts:           defaultTimeouts,
		limits:             &limiter{quotas: defaultQuotas, identities: map[identityKey]*usage{}},
		descriptors:        newDescriptorQuota(getOpenFileLimit()),
		promptFlushes:      flushQueue{pool: config.Pool, waitSeconds: stage.NewObserver(config.Registerer, "write")},
		lowPriorityFlushes: flushQueue{pool: config.Pool, route: batch.Route{Class: batch.Background, Cause: &batch.Flow{}}, waitSeconds: stage.NewObserver(config.Registerer, "low_priority_write")},
		heartbeatFlushes:   flushQueue{pool: config.Pool, route: batch.Route{Class: batch.Heartbeat}, waitSeconds: stage.NewObserver(config.Registerer, "heartbeat")},
		routes:             http.NewServeMux(),
		draining:           make(chan struct{}),
		closed:             make(chan struct{}),
		streamMoves:        make(chan struct{}),
		callEvictions:      make(chan struct{}),
	}
	g.lowPriorityFlushes.rampInterval, g.lowPriorityFlushes.getTime = lowPriorityRampInterval, g.getTime
	g.labelFlushes.target = &g.lowPriorityFlushes
	g.sockets.waitForEvents = (*poller.Poller).Wait
	g.clock.getWallClock, g.clock.origin = host.GetWallClock, host.GetWallClock().Add(-g.getTime())
	g.balancer.URL = config.AdvertisedURL
	g.plan.Store(&membership.Plan{})
	g.metrics = newMetrics(config.Registerer, g.limits, config.Memory)
	g.registry.connections, g.registry.pingTimes = map[*connection]struct{}{}, map[*connection]time.Duration{}
	g.headerMemory, g.adminMemory = newUploadMemory(config.Memory.GetLimitBytes()), newUploadMemory(config.Memory.GetLimitBytes())
	g.httpServer = &http.Server{
		Handler:           g.newHandler(),
		ConnState:         g.observeConnectionState,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return g
}

// Serve accepts TCP connections from listener until Shutdown.
func (g *Gateway) Serve(listener net.Listener) error {
	if err := g.sockets.start(); err != nil {
		return errors.Join(err, listener.Close())
	}
	go g.monitorLiveness()
	if g.config.MeasureDelays != nil {
		go g.monitorDelays()
	}
	listener = &socketListener{Listener: listener, semaphore: g.descriptors.semaphore, idle: &g.idleSockets, isDeferred: &g.isAcceptDeferred, closed: make(chan struct{})}
	if g.config.TLSConfig != nil {
		listener = tls.NewListener(listener, g.config.TLSConfig)
	}
	if err := g.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// AnnounceShutdown makes /readyz fail, and waits for delay. Callers are served as before,
// since a load balancer sends them here until it has noticed.
func (g *Gateway) AnnounceShutdown(delay time.Duration) {
	g.isStopping.Store(true)
	g.httpServer.SetKeepAlivesEnabled(false)
	time.Sleep(delay)
}

// Shutdown refuses new subscribers, asks the connected ones to move to other servers over at most
// drainDuration, and then closes everything. Call it once.
func (g *Gateway) Shutdown(ctx context.Context, drainDuration time.Duration) {
	close(g.draining)
	g.httpServer.SetKeepAlivesEnabled(false)
	drainDeadline := time.Now().Add(drainDuration)
	g.drainConnections(ctx, drainDuration)
	// A request leaves the server's usage before its HTTP response is written.
	writeContext, cancel := context.WithTimeout(ctx, min(drainDuration, closeTimeout))
	defer cancel()
	_ = g.httpServer.Shutdown(writeContext) // Close ends what remains
	g.awaitHTTPCalls(ctx, drainDeadline)
	_ = g.httpServer.Close() // fails only if the listener is already closed
	for _, c := range g.registry.listConnections() {
		c.mutex.Lock()
		c.finishAndUnlock("shutdown", ws.StatusGoingAway)
		c.closeSubscriptions()
	}
	g.closeRetainedSockets()
	g.sockets.stop()
	close(g.closed)
}

// SetAccepting with false makes the Gateway refuse all callers as unavailable, and ask connected
// clients to move to another server.
func (g *Gateway) SetAccepting(isAccepting bool) { g.isRefusing.Store(!isAccepting) }

// SetIsolated with true makes the Gateway refuse WebSockets, and ask their clients to move to another
// server; it closes those that await a reply, and ends and refuses event streams. See refusesHTTPCalls for other callers.
func (g *Gateway) SetIsolated(isIsolated bool) {
	g.isIsolated.Store(isIsolated)
	if g.isEvicting() {
		g.evictConnections(g.getTime())
	}
}

// refusesHTTPCalls reports whether the server is isolated, and last knew of another to which a proxy or the caller can send a retry.
// The callers of a single server wait for storage to return.
func (g *Gateway) refusesHTTPCalls() bool {
	return g.isIsolated.Load() && g.config.GetView != nil && len(g.config.GetView().ListTimely()) > 0
}

func (g *Gateway) isDraining() bool {
	select {
	case <-g.draining:
		return true
	default:
		return false
	}
}

// admit acquires the resources of a new long-lived connection.
func (g *Gateway) admit(holder *account, amount usage) *function.Error {
	if g.isDraining() {
		return errDraining
	}
	if g.isRefusing.Load() {
		return errNotAccepting
	}
	if g.isIsolated.Load() {
		return errIsolated
	}
	if failure := g.descriptors.checkPersistentSocket(); failure != nil {
		return failure
	}
	return g.limits.acquire(holder, amount)
}

func (g *Gateway) getTime() time.Duration { return g.config.Host.Now() }
