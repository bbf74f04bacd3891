package gateway

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

// connection is one WebSocket. It has no goroutine of its own: see RunJob and flushAndUnlock.
type connection struct {
	gateway *Gateway
	stream  net.Conn // socket, or TLS above it
	socket  *socket
	// clientAddress is the host and port of the socket's peer, or of the client for which that peer is a trusted proxy.
	clientAddress string

	memory budget.Account // beside mutex, since each push changes both
	mutex  sync.Mutex
	output
	lease lease
	holds scheduler.HoldSummary
	// Only the connection's job changes principal, so it reads it without the mutex.
	principal     auth.Principal
	subscriptions map[uint64]*subscription
	sequences     *sequences // nil until a mutation has a sequence number
	sentURLs      *[]string  // the Gateway.advertisedURLs that the client has
	sentHomes     *protocol.HomeRules
	// See suspendSubscriptions and markAwaitingStale.
	isSuspended, hasIdentityTimer bool
	hasSentMove                   bool
	clockStepCount                uint32 // of Gateway.clock, when the client was last sent the time

	lastReadTime    atomic.Int64 // a time.Duration of Gateway.getTime
	moveTime        atomic.Int64 // when it was last asked to move, or 0; the highest value after its departure
	longWaitEndTime atomic.Int64 // until when the retry of a refused call is over maxClientWait away
	uploadDeadline  atomic.Int64 // see isUploading
	eventCount      atomic.Int64 // see recordEvent
	account         account
	input
	firstBatchIndex int // socketTable.batchCount when it was added; that table's mutex guards it
}

// isHandshake recognizes the usual mistakes, which the upgrader would report in plain text.
func isHandshake(request *http.Request) bool {
	header := request.Header
	return strings.EqualFold(header.Get("Upgrade"), "websocket") && strings.Contains(strings.ToLower(header.Get("Connection")), "upgrade") &&
		header.Get("Sec-WebSocket-Key") != "" && header.Get("Sec-WebSocket-Version") == "13"
}

func (g *Gateway) serveSync(writer http.ResponseWriter, request *http.Request) {
	principal, err := g.config.Authenticator.AuthenticateRequest(request)
	if err == nil && !isHandshake(request) {
		err = newInvalidRequest("%s requires a WebSocket upgrade, with the headers Upgrade, Connection, Sec-WebSocket-Key and Sec-WebSocket-Version: 13", protocol.SyncPath)
	}
	if err == nil && g.isIsolated.Load() {
		g.refuseIsolated(writer)
		return
	}
	if err != nil {
		WriteError(writer, err, false)
		return
	}
	granted, failure := newLease(request.URL.Query(), g.getTime())
	if failure != nil {
		WriteError(writer, failure, false)
		return
	}
	c := &connection{gateway: g, lease: granted, principal: principal, account: account{key: getIdentityKey(principal)}, subscriptions: map[uint64]*subscription{}}
	c.partWriter, c.flow, c.clientAddress = newPartWriter(request.URL.Query()), newFlowControl(request, g.getTime()), request.RemoteAddr
	if failure := g.admit(&c.account, usage{resourceConnections: 1}); failure != nil {
		WriteError(writer, failure, false)
		return
	}
	stream := g.upgradeRequest(writer, request)
	if stream == nil {
		g.limits.release(&c.account, usage{resourceConnections: 1})
		return
	}
	c.memory.Open(g.config.Memory, getCallerKey(principal, request.RemoteAddr))
	if err := c.open(stream); err != nil {
		c.memory.Close()
		g.config.Logger.Warn("cannot serve a WebSocket", "error", err)
		g.limits.release(&c.account, usage{resourceConnections: 1})
		_ = stream.Close()
	}
}

func (c *connection) open(stream net.Conn) error {
	g := c.gateway
	c.stream = stream
	c.reader = protocol.LineReader{Side: ws.StateServerSide, MaxMessageBytes: protocol.MaxRequestBytes}
	c.socket = getSocket(stream)
	if err := c.socket.detach(); err != nil {
		return err
	}
	c.lastReadTime.Store(int64(g.getTime()))
	c.recordEvent() // holds the job back until the connection is complete
	if err := g.sockets.addConnection(c); err != nil {
		return err
	}
	plan := g.plan.Load()
	// Registering before the hello is written means that a client which has it is told of a drain once.
	c.mutex.Lock()
	c.queueResponse(&protocol.Response{
		Type: protocol.TypeHello, Version: protocol.Version, HeartbeatIntervalMillis: g.getHeartbeatInterval(&c.lease).Milliseconds(),
		Homes: c.takeHomeRules(), WallClockMillis: c.takeWallClockMillis(),
		DelayMillis: plan.GetReportedDelay().Milliseconds(), IsAvoided: plan.IsAvoided, ServerURLs: c.takeServerURLs(),
	})
	c.mutex.Unlock()
	g.registry.addConnection(c)
	c.mutex.Lock()
	if g.isDraining() {
		// The drain began after admission, and may have listed the connections without this one.
		c.queueResponse(g.newDrainLine())
	}
	c.flushAndUnlock()
	c.queueJob()
	return nil
}

// release frees everything that a closing connection holds, but with retainsSocket not yet its socket.
func (c *connection) release(retainsSocket bool) {
	g := c.gateway
	c.closeSubscriptions()
	c.reader, c.deferredLines = protocol.LineReader{}, nil
	c.memory.Release(&c.inputCharge)
	g.sockets.removeConnection(c)
	if retainsSocket {
		g.retainSocket(c.socket)
	} else {
		_ = c.stream.Close()
	}
	c.mutex.Lock()
	c.discardOutput()
	c.mutex.Unlock()
	c.memory.Close()
	g.registry.removeConnection(c)
	g.recordDeparture(c)
	g.limits.release(&c.account, usage{resourceConnections: 1})
}

// HandlePing implements protocol.LineHandler.
func (c *connection) HandlePing(payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueControlFrame(ws.NewPongFrame(payload))
	c.hasRemainder = true // one write at the end of the job answers all its pings
}

// HandleLine implements protocol.LineHandler. An error closes the connection.
func (c *connection) HandleLine(line []byte) error {
	request, failure := decodeRequest(&c.memory, &c.inputCharge, line)
	isCall := request.Type == protocol.TypeSubscribe || request.Type == protocol.TypeQuery || request.Type == protocol.TypeMutation
	hasID := request.ID != 0 && request.ID <= protocol.MaxInteger
	switch {
	case failure != nil && (!isCall || !hasID) && !utf8.Valid(line):
		return errors.Join(failure, ws.ErrProtocolInvalidUTF8)
	case failure != nil && (!isCall || !hasID):
		return failure
	case request.Type == protocol.TypeAuthenticate:
		return c.handleToken(request.Token)
	case request.Type == protocol.TypePing:
		c.answerPing(request)
	case !isCall && request.Type != protocol.TypeUnsubscribe && request.Type != protocol.TypeAdvance:
		return newInvalidRequest("type must be authenticate, subscribe, unsubscribe, advance, query, mutation or ping, got %.40q", request.Type)
	case !hasID:
		return newInvalidRequest("id must be an integer from 1 to %d", protocol.MaxInteger)
	case hasExpired(c.principal) && c.isUploading():
		return c.deferLine(line)
	case c.deferredLines != nil: // the line must not overtake them
		return errTokenExpired
	case request.Type == protocol.TypeUnsubscribe:
		c.unsubscribe(request.ID)
	case request.Type == protocol.TypeAdvance:
		c.advance(request.ID, request.Timestamp)
	default:
		c.hasCalled = true
		return c.handleCall(request, failure)
	}
	return nil
}

func (c *connection) answerPing(ping *protocol.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pong := protocol.NewPong(ping.ID, c.gateway.getTime()-c.lease.startTime)
	if !c.lease.isRequested() {
		pong.TimeMillis = 0
	}
	if ping.DelayMillis != 0 {
		c.lease.delay = time.Duration(min(ping.DelayMillis, uint64(c.lease.maxStaleness.Milliseconds()))) * time.Millisecond
	}
	c.queueResponse(&pong)
	c.hasRemainder, c.lease.isRenewalDue = true, true
}

// handleCall starts a subscription, query or mutation, or refuses it alone.
func (c *connection) handleCall(request *protocol.Request, failure *function.Error) error {
	c.mutex.Lock()
	isClosing, isDuplicate := c.isClosing, c.subscriptions[request.ID] != nil
	c.mutex.Unlock()
	switch {
	case isClosing:
		return net.ErrClosed
	case isDuplicate:
		return newInvalidRequest("id %d is that of an open subscription", request.ID)
	case hasExpired(c.principal):
		return errTokenExpired
	}
	if err := c.gateway.config.Authenticator.CheckCaller(c.principal); err != nil {
		failure = function.ToError(err)
	}
	if request.Sequence != nil {
		if request.Type == protocol.TypeMutation && *request.Sequence != 0 && *request.Sequence <= protocol.MaxInteger {
			return c.enqueueMutation(request, failure)
		}
		failure = newInvalidRequest("sequence must be an integer from 1 to %d, and only a mutation may have one", protocol.MaxInteger)
	}
	isSubscription := request.Type == protocol.TypeSubscribe
	if failure == nil && isSubscription {
		failure = c.subscribe(request)
	} else if failure == nil {
		failure = c.startRequest(request)
	}
	if failure != nil {
		c.mutex.Lock()
		c.queueRefusal(request.Type, request.ID, failure)
		c.hasRemainder = true // one write at the end of the job has all its refusals
		c.mutex.Unlock()
	}
	return nil
}

// queueRefusal answers a call that did not run, or ends a subscription. The caller holds the mutex.
func (c *connection) queueRefusal(requestType string, id uint64, failure *function.Error) {
	response := protocol.Response{Type: protocol.TypeError, ID: id, IsEnded: requestType == protocol.TypeSubscribe, Error: toClientError(failure, c.principal.IsAdmin)}
	c.gateway.recordOutcome(requestType, response.Error)
	c.recordRetryDelay(response.Error)
	c.queueResponse(&response)
}

func (c *connection) startRequest(request *protocol.Request) *function.Error {
	charge, failure := c.admitRequest(request)
	if failure == nil {
		c.runRequest(request, c.principal, charge)
	}
	return failure
}

// admitRequest acquires what a query or mutation holds until releaseRequest.
func (c *connection) admitRequest(request *protocol.Request) (budget.Charge, *function.Error) {
	return c.gateway.acquireRequest(&c.account, &c.memory, request.Call)
}

func (c *connection) releaseRequest(charge budget.Charge) {
	c.gateway.releaseRequest(&c.account, &c.memory, charge)
}

// runRequest does not block. The caller does not hold the mutex.
func (c *connection) runRequest(request *protocol.Request, principal auth.Principal, charge budget.Charge) {
	c.gateway.startRequest(request, principal, &c.memory, func(response protocol.Response) {
		// This may be the goroutine that receives from a storage node, which must not wait for a large flush.
		if c.mutex.TryLock() {
			c.replyAndUnlock(request, response, charge)
			return
		}
		go func() {
			c.mutex.Lock()
			c.replyAndUnlock(request, response, charge)
		}()
	})
}

// takeHomeRules returns nil if the client has the current rules. The caller holds the mutex.
func (c *connection) takeHomeRules() protocol.HomeRules {
	current := c.gateway.config.Executor.GetHomeRules()
	if current == c.sentHomes {
		return nil
	}
	c.sentHomes = current
	return *current
}

func (c *connection) replyAndUnlock(request *protocol.Request, response protocol.Response, charge budget.Charge) {
	c.releaseRequest(charge)
	if rules := c.takeHomeRules(); rules != nil {
		c.queueResponse(&protocol.Response{Type: protocol.TypeHomes, Homes: rules})
	}
	isRefusal := response.Error != nil && response.Timestamp == 0
	if isRefusal {
		c.recordRetryDelay(response.Error)
	}
	switch { // after a dropped connection, the client would repeat all its requests
	case isRefusal || request.Type == protocol.TypeMutation && getPayloadBytes(&response) <= maxSmallReplyBytes || c.canQueueReply(&response):
		c.queueResponse(&response)
	case request.Type == protocol.TypeMutation:
		c.queueRefusal(request.Type, request.ID, errMutationRepliesUnread)
		isRefusal = true // the client resends the rest of the sequence, as after any error without a timestamp
	default:
		c.queueRefusal(request.Type, request.ID, errRepliesUnread)
	}
	if request.Sequence == nil {
		c.queueAnswersAndUnlock(isRefusal)
		return
	}
	c.hasLargeOrderedReply = c.hasLargeOrderedReply || getPayloadBytes(&response) > maxPartBytes
	c.sequences.removeFirst(*request.Sequence, isRefusal)
	c.advanceSequenceAndUnlock(*request.Sequence, !isRefusal)
}

func (c *connection) subscribe(request *protocol.Request) *function.Error {
	s, failure := newSubscription(request)
	if failure == nil {
		failure = s.chargeCalls(&c.memory)
	}
	if failure != nil {
		return failure
	}
	if failure := c.gateway.limits.acquire(&c.account, s.getUsage()); failure != nil {
		s.releaseMemory()
		return failure
	}
	c.mutex.Lock()
	c.subscriptions[s.id], s.completeTime = s, c.gateway.getTime()
	s.rebind(c, c.principal)
	current, isSuspended := s.binding, c.isSuspended
	c.mutex.Unlock()
	if !isSuspended {
		current.start(c.gateway.config.Scheduler, c.principal)
	}
	return nil
}

func (c *connection) unsubscribe(id uint64) {
	c.mutex.Lock()
	handle := c.removeSubscription(c.subscriptions[id])
	c.mutex.Unlock()
	closeHandles(handle)
}

// removeSubscription returns the handle to close. The caller holds the mutex.
func (c *connection) removeSubscription(s *subscription) schedulerHandle {
	if s == nil {
		return nil
	}
	delete(c.subscriptions, s.id)
	c.gateway.limits.release(&c.account, s.getUsage())
	handle := s.unbind()
	s.releaseMemory()
	return handle
}

func (c *connection) closeSubscriptions() { closeHandles(c.removeSubscriptions()...) }

// detachSubscriptions is closeSubscriptions for a socket that has ended without a close frame. Its client resumes on this server.
func (c *connection) detachSubscriptions() {
	for _, handle := range c.removeSubscriptions() {
		if handle != nil {
			handle.Detach()
		}
	}
}

func (c *connection) removeSubscriptions() (handles []schedulerHandle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.subscriptions {
		handles = append(handles, c.removeSubscription(s))
	}
	return handles
}

func (c *connection) advance(id, label uint64) {
	c.mutex.Lock()
	s := c.subscriptions[id]
	if s == nil {
		c.mutex.Unlock()
		return
	}
	s.awaitLabel(label)
	handle, isBehind := s.binding.handle, s.latestLabel < label
	c.notify(s, promptly)
	if isBehind && handle != nil { // a binding that is still starting gets a fresh label
		handle.Advance()
	}
}

func (c *connection) lock()   { c.mutex.Lock() }
func (c *connection) unlock() { c.mutex.Unlock() }

func (c *connection) end(s *subscription, failure *function.Error) {
	handle := c.removeSubscription(s)
	c.queueRefusal(protocol.TypeSubscribe, s.id, failure)
	c.queueFlushAndUnlock(promptly)
	closeHandles(handle)
}
