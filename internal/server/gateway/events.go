package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

// retryEvent ends a stream that is moved.
const retryEvent = "retry: 250\n\n"

// maxReconnectDelay bounds the random delay that each stream sets for its own loss. By default an EventSource would wait 3 s.
const maxReconnectDelay = time.Second

const (
	eventsPath      = "/v1/subscribe"
	eventStreamType = "text/event-stream"
)

// eventStream is one subscription served as server-sent events, by the request's own goroutine.
type eventStream struct {
	gateway   *Gateway
	principal auth.Principal
	changed   chan struct{}
	hasDeltas bool
	lease     lease // only the request's goroutine uses it
	memory    budget.Account
	charge    budget.Charge // for the events that are being written

	mutex        sync.Mutex
	subscription *subscription
	finalFailure *function.Error
}

func (e *eventStream) lock()   { e.mutex.Lock() }
func (e *eventStream) unlock() { e.mutex.Unlock() }

func (e *eventStream) notify(*subscription, urgency) {
	e.mutex.Unlock()
	select {
	case e.changed <- struct{}{}:
	default:
	}
}

func (e *eventStream) end(s *subscription, failure *function.Error) {
	e.finalFailure = failure
	handle := s.unbind()
	s.releaseMemory()
	e.notify(s, promptly)
	closeHandles(handle)
}

func (g *Gateway) serveEvents(writer http.ResponseWriter, request *http.Request, principal auth.Principal) {
	if request.Method == http.MethodHead { // net/http would discard the events, so no write would ever fail
		writeMethodError(writer, request, http.MethodGet)
		return
	}
	s, hasDeltas, failure := parseEventsRequest(request)
	if failure != nil {
		writeRefusal(writer, request, failure, principal.IsAdmin)
		return
	}
	granted, failure := newLease(request.URL.Query(), g.getTime())
	if failure != nil {
		writeRefusal(writer, request, failure, principal.IsAdmin)
		return
	}
	s.completeTime = granted.startTime
	holder, amount := account{key: getIdentityKey(principal)}, s.getUsage()
	amount[resourceConnections] = 1
	if failure := g.admit(&holder, amount); failure != nil {
		writeRefusal(writer, request, failure, principal.IsAdmin)
		return
	}
	defer g.limits.release(&holder, amount)
	stream := &eventStream{gateway: g, principal: principal, changed: make(chan struct{}, 1), hasDeltas: hasDeltas, lease: granted, subscription: s}
	stream.memory.Open(g.config.Memory, getCallerKey(principal, request.RemoteAddr))
	defer stream.memory.Close()
	defer stream.memory.Release(&stream.charge)
	var headerCharge budget.Charge // net/http retains request until the stream ends
	if failure := stream.memory.Resize(&headerCharge, countHeaderBytes(request), budget.ForSubscription); failure != nil {
		writeRefusal(writer, request, failure, principal.IsAdmin)
		return
	}
	defer stream.memory.Release(&headerCharge)
	if failure := s.chargeCalls(&stream.memory); failure != nil {
		writeRefusal(writer, request, failure, principal.IsAdmin)
		return
	}
	s.rebind(stream, principal)
	s.binding.start(g.config.Scheduler, principal)
	defer func() {
		stream.lock()
		stream.end(s, nil)
	}()
	stream.writeEvents(writer, request)
}

// writeRefusal sends a retryable failure to an EventSource as an event, since any status but 200 closes that permanently.
func writeRefusal(writer http.ResponseWriter, request *http.Request, failure *function.Error, isAdmin bool) {
	if !failure.Code.IsRetryable() || request.URL.Path != eventsPath || request.Header.Get("Accept") != eventStreamType {
		WriteError(writer, failure, isAdmin)
		return
	}
	writer.Header().Set("Content-Type", eventStreamType)
	events := fmt.Appendf(nil, "retry: %d\n", (minRetryDelay + rand.N(minRetryDelay)).Milliseconds())
	_ = writeWithTimeout(writer, appendFinalEvent(events, failure, isAdmin), defaultTimeouts.Write) // the client has gone
}

func parseEventsRequest(request *http.Request) (s *subscription, hasDeltas bool, failure *function.Error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, false, newInvalidRequest("the query string is malformed: %.100v", err)
	}
	for name := range parameters {
		if !slices.Contains([]string{"function", "args", "deltas", protocol.MaxStalenessParameter, protocol.MinIntervalParameter}, name) {
			return nil, false, newInvalidRequest("the request has an unknown parameter %.40q", name)
		}
	}
	if hasDeltas = parameters.Has("deltas"); hasDeltas && parameters.Get("deltas") != "true" {
		return nil, false, newInvalidRequest(`deltas must be "true" or absent, got %.40q`, parameters.Get("deltas"))
	}
	call := protocol.Call{Function: parameters.Get("function")}
	if arguments := parameters.Get("args"); arguments != "" {
		var compact bytes.Buffer
		if err := json.Compact(&compact, []byte(arguments)); err != nil {
			return nil, false, newInvalidRequest("args is not valid JSON: %v", err)
		}
		call.Arguments = compact.Bytes()
	}
	if failure := normalizeCall(&call); failure != nil {
		return nil, false, failure
	}
	subscribe := protocol.Request{Call: call, Resume: parseResumeToken(request.Header.Get("Last-Event-ID"), call)}
	if parameters.Has(protocol.MinIntervalParameter) {
		subscribe.MinIntervalMillis, err = strconv.ParseUint(parameters.Get(protocol.MinIntervalParameter), 10, 64)
		if err != nil {
			return nil, false, newMinIntervalError(parameters.Get(protocol.MinIntervalParameter))
		}
	}
	s, failure = newSubscription(&subscribe)
	return s, hasDeltas, failure
}

// formatResumeToken returns "timestamp.hash.checksum". The checksum also covers call, so it detects
// both a damaged token and that of another query. A forged token misleads only its forger.
func formatResumeToken(resume protocol.Resume, call protocol.Call) string {
	fields := fmt.Sprintf("%d.%s", resume.Timestamp, resume.Hash)
	return fmt.Sprintf("%s.%08x", fields, crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %s %s", fields, call.Function, []byte(call.Arguments))))
}

// parseResumeToken returns nil unless token was made for call.
func parseResumeToken(token string, call protocol.Call) *protocol.Resume {
	timestampText, rest, _ := strings.Cut(token, ".")
	hash, _, _ := strings.Cut(rest, ".")
	timestamp, err := strconv.ParseUint(timestampText, 10, 64)
	resume := protocol.Resume{Timestamp: timestamp, Hash: hash}
	if err != nil || formatResumeToken(resume, call) != token {
		return nil
	}
	return &resume
}

// writeEvents delays the response's header until the first event or heartbeat, so that a refused
// subscription gets an error status.
func (e *eventStream) writeEvents(writer http.ResponseWriter, request *http.Request) {
	timeouts := &e.gateway.timeouts
	interval := e.gateway.getHeartbeatInterval(&e.lease)
	heartbeat := time.NewTimer(interval)
	defer heartbeat.Stop()
	var expired, drained <-chan time.Time
	var moved <-chan struct{} // nil until the header is written
	if !e.principal.ExpiresAt.IsZero() {
		expired = time.After(time.Until(e.principal.ExpiresAt))
	}
	draining, hasStarted := e.gateway.draining, false
	for {
		var events []byte
		select {
		case <-e.changed:
		case <-expired:
		case <-heartbeat.C:
			events, e.lease.isRenewalDue = []byte(": heartbeat\n\n"), true
		case <-moved:
			// The next server may be the same, or refuse the stream too.
			events = append(appendEvent(nil, &protocol.Response{Type: protocol.TypeStale}), retryEvent...)
			_ = writeWithTimeout(writer, events, timeouts.Write) // the stream ends in any case
			return
		case <-draining:
			draining, drained = nil, time.After(rand.N(timeouts.DrainGrace/2))
		case <-drained:
			if !hasStarted {
				writeRefusal(writer, request, errDraining, false)
			}
			return
		case <-request.Context().Done():
			return
		}
		events, failure := e.appendUpdates(events)
		if failure != nil && !hasStarted {
			writeRefusal(writer, request, failure, e.principal.IsAdmin)
			return
		}
		if failure != nil {
			events = appendFinalEvent(events, failure, e.principal.IsAdmin)
		}
		if len(events) == 0 {
			continue
		}
		if !hasStarted {
			hasStarted, moved = true, e.gateway.streamMoves
			reconnectDelay := minRetryDelay + rand.N(maxReconnectDelay-minRetryDelay)
			events = slices.Insert(events, 0, fmt.Appendf(nil, "retry: %d\n\n", reconnectDelay.Milliseconds())...)
			writer.Header().Set("Content-Type", eventStreamType)
			writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold events back
		}
		if writeWithTimeout(writer, events, timeouts.Write) != nil || failure != nil {
			return
		}
		e.memory.Release(&e.charge)
		now := e.gateway.getTime()
		heartbeat.Reset(e.lease.getHeartbeatTime(now, interval) - now)
	}
}

// appendUpdates also returns the error that ends the stream, if there is one.
func (e *eventStream) appendUpdates(events []byte) ([]byte, *function.Error) {
	if hasExpired(e.principal) {
		return events, errTokenExpired
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.subscription
	defer s.dropUnusedValues()
	var response protocol.Response
	emit := func(event protocol.Response) {
		events = appendEvent(events, &event)
		e.gateway.metrics.countUpdate(event.Type)
	}
	for e.finalFailure == nil && s.takeUpdate(&response, e.hasDeltas, e.principal.IsAdmin) {
		if failure := reserveOutput(&e.memory, &e.charge, 0, len(events)+getPayloadBytes(&response)); failure != nil {
			return events, failure
		}
		e.lease.admitUpdate(e.gateway, s, &response, emit)
		if response.Type != protocol.TypeStale && s.sentLabel != 0 {
			resume := protocol.Resume{Timestamp: s.sentLabel}
			if s.sent != nil {
				resume.Hash = s.sent.getHash()
			}
			events = fmt.Appendf(events, "id: %s\n", formatResumeToken(resume, s.calls[0]))
		}
		emit(response)
	}
	now := e.gateway.getTime()
	if e.finalFailure == nil && len(events) > 0 && e.lease.needsRenewal(now) {
		e.lease.renew(now, e.gateway.config.Scheduler.GetProgress(), map[uint64]*subscription{s.id: s}, emit)
	}
	return events, e.finalFailure
}

func appendFinalEvent(events []byte, failure *function.Error, isAdmin bool) []byte {
	return appendEvent(events, &protocol.Response{Type: protocol.TypeError, IsEnded: true, Error: toClientError(failure, isAdmin)})
}

func appendEvent(events []byte, response *protocol.Response) []byte {
	return append(appendBody(fmt.Appendf(events, "event: %s\ndata: ", response.Type), response), "\n\n"...)
}
