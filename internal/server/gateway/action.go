package gateway

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/action"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

// maxRouteBodyBytes bounds the request body of an HTTP action.
const maxRouteBodyBytes = 4 << 20

// errRouteFailed is all that the sender learns of an error that the handler of a route has thrown.
var errRouteFailed = function.NewError(errorcode.FunctionError, "the function failed")

// HandleActions adds the routes of actions and of HTTP actions. An action continues if its client disconnects.
func (g *Gateway) HandleActions(runner *action.Runner) {
	g.HandleCaller(http.MethodPost, protocol.ActionPath, func(plainWriter http.ResponseWriter, request *http.Request, principal auth.Principal) {
		writer := &heartbeatWriter{ResponseWriter: plainWriter}
		var memory budget.Account
		memory.Open(g.config.Memory, getCallerKey(principal, request.RemoteAddr))
		defer memory.Close()
		response := g.serveAction(runner, writer, request, principal, &memory)
		replyBytes := len(response.Value) // which is written without a copy
		if response.Error != nil {
			replyBytes = outputCopyCount * getPayloadBytes(&response)
		}
		var replyCharge budget.Charge
		defer memory.Release(&replyCharge)
		if failure := reserveActionReply(&memory, &replyCharge, replyBytes); failure != nil {
			response = protocol.Response{Error: toClientError(failure, false)}
		}
		g.recordOutcome(function.Action.String(), response.Error)
		if response.Error != nil && response.Error.Code == errorcode.OutcomeUnknown {
			response.Error.IsRetryable = false // unlike a mutation, the action would run again
		}
		if response.Error != nil {
			writeResponse(writer, &response)
		} else {
			writeBytes(writer, http.StatusOK, []byte(`{"value":`), response.Value, []byte("}\n"))
		}
	})
	g.routeHandler = g.countHTTPCall(func(writer http.ResponseWriter, request *http.Request) {
		var failure *protocol.Error
		if status, err := g.serveHTTPAction(runner, writer, request); err != nil {
			failure = toClientError(err, false)
			failure.IsRetryable = failure.IsRetryable && failure.Code != errorcode.OutcomeUnknown
			if status == 0 {
				writeResponse(writer, &protocol.Response{Error: failure})
			} else {
				writeBody(writer, status, &protocol.Response{Error: failure})
			}
		}
		g.metrics.countRequest(function.HTTPAction.String(), failure)
	})
	g.routes.Handle(function.RoutePrefix+"/", g.routeHandler)
}

// reserveActionReply charges a reply until it is written. The action has run, so the error invites no retry.
func reserveActionReply(memory *budget.Account, charge *budget.Charge, byteCount int) *function.Error {
	if byteCount <= freeBufferBytes {
		return nil
	}
	if failure := memory.Resize(charge, byteCount, budget.ForUpdate); failure != nil {
		return function.NewError(errorcode.OutcomeUnknown, "the action has run, but its reply cannot be sent, because %s", failure.Message)
	}
	return nil
}

func (g *Gateway) serveAction(runner *action.Runner, writer *heartbeatWriter, request *http.Request, principal auth.Principal, memory *budget.Account) protocol.Response {
	refuse := func(err error) protocol.Response {
		return protocol.Response{Error: DescribeError(err, principal.IsAdmin)}
	}
	var body protocol.ActionCall
	if err := readJSONBody(writer.ResponseWriter, request, memory, &body); err != nil {
		return refuse(err)
	}
	if failure := normalizeCall(&body.Call); failure != nil {
		return refuse(failure)
	}
	holder := account{key: getIdentityKey(principal)}
	charge, failure := g.acquireRequest(&holder, memory, body.Call)
	if failure != nil {
		return refuse(failure)
	}
	defer g.releaseRequest(&holder, memory, charge)
	if request.URL.Query().Get(protocol.ActionHeartbeatsParameter) == "true" {
		defer writer.startHeartbeats(protocol.ActionHeartbeatInterval)()
	}
	outcome, err := runner.Call(action.Request{
		Function: body.Function, Arguments: body.Arguments, ID: body.RequestID, Principal: principal, Caller: memory.GetCaller(), Flow: memory.GetFlow(),
	})
	switch {
	case err != nil:
		return refuse(err)
	case outcome.Thrown != nil:
		return refuse(outcome.Thrown.Redact())
	}
	return protocol.Response{Value: normalizeValue(outcome.Value)}
}

// serveHTTPAction writes the response of the action, or else returns an error. A status other than 0 replaces that of its code.
func (g *Gateway) serveHTTPAction(runner *action.Runner, writer http.ResponseWriter, request *http.Request) (status int, _ *function.Error) {
	if g.isRefusing.Load() {
		return 0, errNotAccepting
	}
	if g.refusesHTTPCalls() {
		return 0, errIsolated
	}
	if count := len(request.Header.Values("Authorization")); count > 1 {
		return 0, newInvalidRequest("the request has %d Authorization headers; send at most one", count)
	}
	// The header may hold a credential of the sender's own, which the action checks.
	principal, tokenErr := g.config.Authenticator.AuthenticateRequest(request)
	if tokenErr != nil && function.ToError(tokenErr).Code.IsRetryable() { // the token may be valid
		return 0, function.ToError(tokenErr)
	}
	identityErr := g.config.Authenticator.CheckCaller(principal)
	if identityErr != nil && tokenErr != nil {
		identityErr = tokenErr
	}
	caller := getCallerKey(principal, request.RemoteAddr)
	var memory budget.Account
	memory.Open(g.config.Memory, caller)
	defer memory.Close()
	upload := &chargedReader{source: request.Body, memory: &memory, byteCount: countHeaderBytes(request)}
	defer memory.Release(&upload.charge)
	body, status, failure := readRouteBody(writer, request, upload, g.timeouts.Request)
	if failure != nil {
		writer.Header().Set("Connection", "close") // so that net/http does not wait for the rest of the body
		return status, failure
	}
	holder := account{key: getIdentityKey(principal)}
	charge, failure := g.acquireRequest(&holder, &memory, protocol.Call{})
	if failure != nil {
		return 0, failure
	}
	defer g.releaseRequest(&holder, &memory, charge)
	exchange := &function.HTTPExchange{Request: g.describeRequest(request, principal), RequestBody: body}
	outcome, err := runner.Call(action.Request{HTTP: exchange, Principal: principal, IdentityErr: identityErr, Caller: caller, Flow: memory.GetFlow()})
	switch {
	case err != nil:
		return 0, function.ToError(err)
	case outcome.Thrown != nil: // senders retry after a status of 500, but may drop an event after one of 4xx
		return http.StatusInternalServerError, errRouteFailed
	}
	var replyCharge budget.Charge
	defer memory.Release(&replyCharge)
	if failure := reserveActionReply(&memory, &replyCharge, len(exchange.ResponseBody)); failure != nil {
		return 0, failure
	}
	writeExchange(writer, exchange)
	return 0, nil
}

// readRouteBody returns the body as it was sent, whatever its Content-Encoding, since a signature covers those bytes.
func readRouteBody(writer http.ResponseWriter, request *http.Request, upload io.Reader, timeout time.Duration) (body []byte, status int, _ *function.Error) {
	tooLarge := function.NewLimitError("the request body exceeds the limit of %d bytes", maxRouteBodyBytes)
	if request.ContentLength > maxRouteBodyBytes {
		return nil, 0, tooLarge
	}
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
	body, err := io.ReadAll(io.LimitReader(upload, maxRouteBodyBytes+1))
	failure, isRefusal := errors.AsType[*function.Error](err)
	switch {
	case isRefusal:
		return nil, 0, failure
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, http.StatusRequestTimeout, newInvalidRequest("the request body did not arrive within %v", timeout)
	case err != nil:
		return nil, 0, newInvalidRequest("cannot read the request body: %v", err)
	case len(body) > maxRouteBodyBytes:
		return nil, 0, tooLarge
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, 0, nil
}

// describeRequest returns a copy of request with an absolute URL, and without the admin token.
func (g *Gateway) describeRequest(request *http.Request, principal auth.Principal) *http.Request {
	described := request.Clone(request.Context())
	if described.Host == "" { // a URL parser would take the first segment of the path for the host
		described.Host = fmt.Sprint(request.Context().Value(http.LocalAddrContextKey))
	}
	described.URL.Scheme, described.URL.Host = "http", described.Host
	if request.TLS != nil || request.Header.Get("X-Forwarded-Proto") == "https" {
		described.URL.Scheme = "https"
	}
	user, password, _ := request.BasicAuth()
	if principal.Identity == nil && g.config.Authenticator.ContainsAdminToken(request.Header.Get("Authorization")+" "+user+":"+password) {
		described.Header.Del("Authorization")
	}
	return described
}

func writeExchange(writer http.ResponseWriter, exchange *function.HTTPExchange) {
	header := writer.Header()
	// The dashboard has the same origin, and keeps the admin token. A page that echoes its input must not run scripts there.
	header.Set("Content-Security-Policy", "sandbox")
	header["Content-Type"] = nil // net/http would guess one
	maps.Copy(header, exchange.ResponseHeader)
	header.Del("Transfer-Encoding")
	if exchange.Request.Method != http.MethodHead || len(exchange.ResponseBody) > 0 { // a handler may omit the body for HEAD
		header.Set("Content-Length", strconv.Itoa(len(exchange.ResponseBody)))
	}
	writer.WriteHeader(exchange.Status)
	_ = writeWithTimeout(writer, exchange.ResponseBody, defaultTimeouts.Write) // the client has gone
}
