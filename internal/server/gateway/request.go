package gateway

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/scheduler"
)

const (
	maxFunctionNameBytes = 256
	// maxSubscriptionBytes bounds the arguments of a subscription, which stay in memory with it.
	maxSubscriptionBytes = 64 << 10
)

var emptyArguments = []byte("{}")

// decodeObject decodes one JSON object into target, with errors that name the field. It refuses
// unknown and repeated names, and invalid Unicode.
func decodeObject(text []byte, target any) *function.Error {
	err := json.Unmarshal(text, target, json.RejectUnknownMembers(true))
	if err == nil {
		return nil
	}
	if malformed, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return newInvalidRequest("%s is not valid JSON: %.100v at byte %d", describeField(malformed.JSONPointer), malformed.Err, malformed.ByteOffset)
	}
	mistyped, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return newInvalidRequest("the request is not valid JSON: %.100v", err)
	case errors.Is(err, json.ErrUnknownName):
		return newInvalidRequest("the request has an unknown field %q", describeField(mistyped.JSONPointer))
	default:
		return newInvalidRequest("%s must be %s", describeField(mistyped.JSONPointer), describeType(mistyped.GoType))
	}
}

func describeField(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "the request"
	}
	return fmt.Sprintf("%.100s", strings.Join(slices.Collect(pointer.Tokens()), "."))
}

// decodeRequest decodes a line. After an error it still tries to find the type, the id and the sequence,
// so that only that request is refused: a client would send it again on its next connection.
func decodeRequest(memory *budget.Account, inputCharge *budget.Charge, line []byte) (*protocol.Request, *function.Error) {
	request := new(protocol.Request)
	failure := decodeWithinBudget(memory, inputCharge, line, request)
	if failure != nil {
		header := struct {
			Type     *string  `json:"type"`
			ID       *uint64  `json:"id"`
			Sequence **uint64 `json:"sequence"`
		}{&request.Type, &request.ID, &request.Sequence}
		err := json.Unmarshal(line, &header, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
		if err != nil && request.Type == protocol.TypeMutation && request.Sequence == nil {
			request.ID = 0 // closes the connection, since the error may hide a sequence whose later mutations must not run
		}
	}
	dropUnchargedFields(request)
	return request, failure
}

func describeType(target reflect.Type) string {
	switch target.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Uint64:
		return "a non-negative integer"
	case reflect.Slice:
		return "an array"
	default:
		return "an object"
	}
}

// normalizeCall checks call and gives absent arguments their default.
func normalizeCall(call *protocol.Call) *function.Error {
	switch {
	case call.Function == "":
		return newInvalidRequest(`function is required, in the form "module:export"`)
	case len(call.Function) > maxFunctionNameBytes:
		return function.NewError(errorcode.LimitExceeded, "function has %d bytes; the limit is %d", len(call.Function), maxFunctionNameBytes)
	case len(call.Arguments) == 0 || string(call.Arguments) == "null":
		call.Arguments = emptyArguments
	case call.Arguments[0] != '{':
		return newInvalidRequest("args must be a JSON object")
	}
	return nil
}

// newSubscription checks a subscribe request.
func newSubscription(request *protocol.Request) (*subscription, *function.Error) {
	s := &subscription{slot: newSlot(request.Resume), id: request.ID, calls: request.Group, isGroup: request.Group != nil}
	s.minInterval = time.Duration(request.MinIntervalMillis) * time.Millisecond
	switch {
	case request.MinIntervalMillis > uint64(protocol.MaxMinInterval.Milliseconds()):
		return nil, newMinIntervalError(strconv.FormatUint(request.MinIntervalMillis, 10))
	case !s.isGroup:
		s.singleCall[0], s.calls = request.Call, s.singleCall[:]
	case request.Function != "" || request.Arguments != nil:
		return nil, newInvalidRequest("group excludes function and args")
	case len(s.calls) == 0:
		return nil, newInvalidRequest("group is empty")
	case len(s.calls) > scheduler.MaxGroupSize:
		return nil, function.NewError(errorcode.LimitExceeded, "group has %d members; the limit is %d", len(s.calls), scheduler.MaxGroupSize)
	}
	for index := range s.calls {
		if failure := normalizeCall(&s.calls[index]); failure != nil {
			return nil, failure
		}
		if byteCount := len(s.calls[index].Arguments); byteCount > maxSubscriptionBytes {
			return nil, function.NewError(errorcode.LimitExceeded, "args has %d bytes; the limit for a subscription is %d", byteCount, maxSubscriptionBytes)
		}
	}
	return s, nil
}

func newMinIntervalError(text string) *function.Error {
	return newInvalidRequest("%s must be an integer from 0 to %d, got %.40q", protocol.MinIntervalParameter, protocol.MaxMinInterval.Milliseconds(), text)
}

// acquireRequest returns the charge to pass to releaseRequest.
func (g *Gateway) acquireRequest(holder *account, memory *budget.Account, call protocol.Call) (charge budget.Charge, failure *function.Error) {
	if failure = memory.Resize(&charge, estimateCallBytes(call), budget.ForRequest); failure == nil {
		failure = g.limits.acquire(holder, usage{resourceRequests: 1})
	}
	if failure != nil {
		memory.Release(&charge)
	}
	return charge, failure
}

func (g *Gateway) releaseRequest(holder *account, memory *budget.Account, charge budget.Charge) {
	memory.Release(&charge)
	g.limits.release(holder, usage{resourceRequests: 1})
}

// startRequest runs a query or mutation without blocking, and passes done a reply or an error. done
// must not block.
func (g *Gateway) startRequest(request *protocol.Request, principal auth.Principal, memory *budget.Account, done func(protocol.Response)) {
	flow := memory.GetFlow()
	finish := func(reply mutation.Reply, err error) { done(g.makeResponse(request, principal.IsAdmin, reply, err)) }
	if failure := normalizeCall(&request.Call); failure != nil {
		finish(mutation.Reply{}, failure)
		return
	}
	if request.Type == protocol.TypeQuery {
		go func() { finish(g.runQuery(newQueryRequest(request.Call, principal, flow), memory)) }()
		return
	}
	requestID, home, failure := parseRequestID(request.RequestID)
	if failure != nil {
		finish(mutation.Reply{}, failure)
		return
	}
	g.config.Executor.Start(mutation.Request{
		Function:      request.Function,
		Arguments:     request.Arguments,
		Identity:      principal.Identity,
		IsAdmin:       principal.IsAdmin,
		ID:            requestID,
		Home:          home,
		IsIDGenerated: request.IsRequestIDGenerated,
		Flow:          flow,
		Caller:        memory.GetCaller(),
	}, g.timeouts.Request, finish)
}

func (g *Gateway) runQuery(request scheduler.Request, memory *budget.Account) (mutation.Reply, error) {
	result, label, err := g.config.Scheduler.Query(request, g.timeouts.Request)
	if err != nil {
		return mutation.Reply{}, err
	}
	if failure := checkReplyFits(memory, len(result.Value)); failure != nil {
		return mutation.Reply{}, failure
	}
	return mutation.Reply{Value: result.Value, Thrown: result.Thrown, Timestamp: label}, nil
}

func (g *Gateway) makeResponse(request *protocol.Request, isAdmin bool, reply mutation.Reply, err error) protocol.Response {
	response := protocol.Response{Type: protocol.TypeError, ID: request.ID, Timestamp: reply.Timestamp}
	switch {
	case err != nil:
		failure := function.ToError(err)
		if failure.Code == errorcode.Internal {
			g.config.Logger.Error("request failed", "function", request.Function, "error", failure.Message, "detail", failure.Detail)
		}
		response.Timestamp, response.Error = 0, toClientError(failure, isAdmin)
	case reply.Thrown != nil:
		if request.Type == protocol.TypeMutation { // the scheduler logs queries
			g.thrownLog.Write(g.config.Logger, request.Function, reply.Thrown, "request_id", request.RequestID)
		}
		response.Error = toClientError(reply.Thrown.Redact(), isAdmin)
	default:
		response.Type, response.Value = protocol.TypeReply, normalizeValue(reply.Value)
	}
	g.recordOutcome(request.Type, response.Error)
	return response
}

// parseRequestID refuses an id that is older than any clock error explains. Storage alone decides
// whether a younger one has expired, but an idle region would accept an id of any age.
func parseRequestID(text string) (id uuid.UUID, home []byte, _ *function.Error) {
	id, home, err := protocol.ParseRequestID(text)
	if err != nil {
		return uuid.Nil, nil, newInvalidRequest("%v", err)
	}
	if created := time.Unix(id.Time().UnixTime()); host.GetWallClock().Sub(created) > mutation.MaxClockSkew {
		return uuid.Nil, nil, function.NewError(errorcode.RequestExpired, "the time in requestId, %s, is more than %v ago; "+
			"it was not run now, and whether it committed earlier is unknown", created.UTC().Format(time.RFC3339), mutation.MaxClockSkew)
	}
	return id, home, nil
}
