package client

import (
	"container/list"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

const (
	// maxPendingRequests bounds the queries and mutations that await a reply or a connection.
	maxPendingRequests = 100_000
	retryGrid          = 10 * time.Millisecond
)

// Result is the reply to a query or mutation.
type Result struct {
	Value json.RawMessage
	// Timestamp is a query's label or a mutation's commit timestamp. It is also set beside an error
	// that the function threw.
	Timestamp uint64
}

// request is a pending query or mutation. Client.mutex guards its fields.
type request struct {
	line         protocol.Request // every attempt repeats its RequestID
	onDone       func(Result, error)
	isBlocking   bool            // onDone only wakes the caller, so it neither waits for callbacks nor releases the mutex
	ctx          context.Context // of the call
	stopWatching func() bool
	isInFlight   bool
	needsID      bool      // it is a mutation that gets its id at the first attempt, since an id expires by its own age
	hasCallerID  bool      // the caller chose line.RequestID, so another call may commit it
	isRefused    bool      // retryRequest has yet to decide on another attempt
	isInDoubt    bool      // an earlier attempt may have committed
	identity     *identity // of the caller, or nil until GetToken has first returned
	lastError    *Error
	failureCount int

	hasSlot        bool          // of its requestWindow
	waitingElement *list.Element // in requestWindow.waiting, or nil
}

// Query runs a query once, at a timestamp that includes every acknowledged commit.
func (c *Client) Query(ctx context.Context, functionName string, arguments any) (Result, error) {
	return c.waitForReply(ctx, protocol.Request{Type: protocol.TypeQuery}, functionName, arguments)
}

// Mutate runs a mutation at most once, and retries until it has an answer or ctx ends. If the
// mutation may have committed, the error is an *Error with the code "outcome_unknown" or
// "request_expired". After any other error it has written nothing.
func (c *Client) Mutate(ctx context.Context, functionName string, arguments any) (Result, error) {
	return c.MutateWithRequestID(ctx, functionName, arguments, "")
}

// MutateWithRequestID is Mutate with the caller's own UUIDv7, which another process can retry. A
// call that ends without a final answer fails with "outcome_unknown", even if it sent nothing, since
// another call with requestID may commit.
func (c *Client) MutateWithRequestID(ctx context.Context, functionName string, arguments any, requestID string) (Result, error) {
	return c.waitForReply(ctx, protocol.Request{Type: protocol.TypeMutation, RequestID: requestID}, functionName, arguments)
}

// MutateAsync is Mutate without blocking. It calls onDone exactly once: as a callback of the Client
// for a reply, and on any goroutine for a local failure such as the end of ctx.
func (c *Client) MutateAsync(ctx context.Context, functionName string, arguments any, onDone func(Result, error)) {
	pending := &request{line: protocol.Request{Type: protocol.TypeMutation}, ctx: ctx, onDone: onDone}
	if err := c.startRequest(pending, functionName, arguments); err != nil {
		onDone(Result{}, err)
	}
}

func (c *Client) waitForReply(ctx context.Context, line protocol.Request, functionName string, arguments any) (Result, error) {
	var result Result
	done := make(chan error, 1)
	onDone := func(reply Result, err error) {
		result = reply
		done <- err
	}
	err := c.startRequest(&request{line: line, ctx: ctx, onDone: onDone, isBlocking: true}, functionName, arguments)
	if err == nil {
		err = <-done
	}
	return result, err
}

func (c *Client) startRequest(pending *request, functionName string, arguments any) (err error) {
	ctx, line := pending.ctx, &pending.line
	if line.Call, err = encodeCall(functionName, arguments); err != nil {
		return err
	}
	pending.hasCallerID = line.RequestID != ""
	if err = ctx.Err(); err != nil {
		return pending.describeAbort(err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return pending.describeAbort(ErrClosed)
	}
	if len(c.requests) >= maxPendingRequests {
		return pending.describeAbort(protocol.NewError(errorcode.Overloaded, "the client has %d pending requests, which is the limit", len(c.requests)))
	}
	pending.needsID = line.Type == protocol.TypeMutation && line.RequestID == ""
	c.lastID++
	line.ID, pending.identity = c.lastID, c.identity
	pending.stopWatching = context.AfterFunc(ctx, func() { c.abandonRequest(pending, ctx.Err()) })
	c.requests[line.ID] = pending
	c.sendRequest(pending)
	return nil
}

// sendRequest starts an attempt unless one is in flight, or it must wait for the next connection or for a slot.
// The caller holds the mutex.
func (c *Client) sendRequest(pending *request) {
	switch current := c.getOpenConnection(); {
	case current == nil || current.drainCause != nil || pending.isInFlight || pending.isRefused || c.requests[pending.line.ID] != pending:
	case pending.ctx.Err() != nil: // abandonRequest is about to run, and an attempt would put the outcome in doubt
	case *pending.identity != *c.identity:
		go c.abandonRequest(pending, newCallerChangeError())
	case pending.needsID && current.serverClock.isOutdated():
		current.close(errClockStep)
	case c.acquireSlot(pending):
		if pending.needsID {
			pending.line.RequestID, pending.needsID = c.homeRules.AddHome(current.serverClock.newRequestID(), pending.line.Call), false
		}
		pending.isInFlight = true
		current.enqueue(len(current.output), outputItem{payload: encodeLine(&pending.line), request: pending})
	}
}

func (c *Client) setHomeRules(rules protocol.HomeRules) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.homeRules = rules
}

// removeRequest reports whether the caller, who holds the mutex, is the one to call onDone.
func (c *Client) removeRequest(pending *request) bool {
	if c.requests[pending.line.ID] != pending {
		return false
	}
	delete(c.requests, pending.line.ID)
	c.releaseSlot(pending)
	pending.stopWatching()
	return true
}

// handleReply requires the mutex.
func (c *Client) handleReply(pending *request, response *protocol.Response) {
	pending.isInFlight = false
	if *pending.identity != *c.identity { // the answer is for the previous caller
		pending.isInDoubt = true
		c.finishRequest(pending, Result{}, pending.describeAbort(newCallerChangeError()))
		return
	}
	result, failure := Result{Value: slices.Clone(response.Value), Timestamp: response.Timestamp}, response.Error
	if failure == nil || failure.Code != errorcode.Overloaded {
		c.growWindow(pending)
	}
	if failure != nil && failure.IsRetryable && result.Timestamp == 0 {
		pending.isInDoubt = pending.isInDoubt || failure.Code == errorcode.OutcomeUnknown
		pending.isRefused, pending.lastError = true, failure
		isInDoubt := pending.isInDoubt
		c.queueRetryDecision(func() { c.retryRequest(pending, failure, isInDoubt) })
		return
	}
	switch {
	case failure == nil:
		c.finishRequest(pending, result, nil)
	case result.Timestamp != 0 || failure.Code == errorcode.RequestExpired || !pending.isInDoubt:
		c.finishRequest(pending, result, failure)
	default:
		c.finishRequest(pending, result, pending.describeAbort(failure)) // the refusal of one attempt says nothing about another
	}
}

// finishRequest requires the mutex. A blocking call bypasses the callback queue, where a callback may be waiting for its caller.
func (c *Client) finishRequest(pending *request, result Result, err error) {
	c.removeRequest(pending)
	if pending.isBlocking {
		pending.onDone(result, err)
		return
	}
	c.queueCallback(callback{run: func() { pending.onDone(result, err) }})
}

// retryRequest schedules another attempt, unless Options.ShouldRetry declines.
func (c *Client) retryRequest(pending *request, cause *Error, isInDoubt bool) {
	isDeclined := !isInDoubt && c.options.ShouldRetry != nil && !c.options.ShouldRetry(pending.line.Function, cause)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isDeclined {
		if c.requests[pending.line.ID] == pending {
			c.finishRequest(pending, Result{}, pending.describeAbort(cause))
		}
		return
	}
	if c.options.OnRetry != nil {
		c.queueCallback(callback{run: func() { c.options.OnRetry(pending.line.Function, cause) }})
	}
	pending.isRefused = false
	pending.failureCount++
	delay := getRetryDelay(cause, pending.failureCount)
	if cause.Code == errorcode.Overloaded && pending.hasSlot {
		c.shrinkWindow(pending, cause, delay)
	}
	time.AfterFunc(delay, func() { c.endRetryDelay(pending) })
}

// endRetryDelay does nothing if a new connection has started the next attempt. The request goes behind those that wait for a
// slot, since it may be refused for ever.
func (c *Client) endRetryDelay(pending *request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !pending.isInFlight && !pending.isRefused && pending.waitingElement == nil {
		c.releaseSlot(pending)
		c.sendRequest(pending)
	}
}

// getRetryDelay adds no jitter to a delay from the server, which has spread its clients already.
// It ends such delays on a grid, so that the requests of one refused message return in one message.
func getRetryDelay(cause *Error, failureCount int) time.Duration {
	if cause.RetryAfterMillis == 0 {
		return getBackoff(failureCount - 1)
	}
	delay := max(time.Duration(cause.RetryAfterMillis)*time.Millisecond, getMaxBackoff(failureCount-1)/2)
	return time.Until(time.Now().Add(delay).Truncate(retryGrid).Add(retryGrid))
}

func (c *Client) abandonRequest(pending *request, cause error) {
	c.mutex.Lock()
	isRemoved := c.removeRequest(pending)
	if c.connectionError != nil {
		cause = fmt.Errorf("%w (not connected: %s)", cause, c.connectionError.Error())
	} else if pending.lastError != nil {
		cause = fmt.Errorf("%w (last attempt: %s)", cause, pending.lastError.Error())
	}
	if isRemoved {
		pending.isInDoubt = pending.isInDoubt || pending.isInFlight
	}
	c.mutex.Unlock()
	if isRemoved {
		pending.onDone(Result{}, pending.describeAbort(cause))
	}
}

// describeAbort returns the error of a request that ends for cause, without a stored outcome.
func (r *request) describeAbort(cause error) error {
	if r.line.Type != protocol.TypeMutation || !r.isInDoubt && !r.hasCallerID {
		return cause
	}
	unknown := protocol.NewError(errorcode.OutcomeUnknown, "mutation %s may have committed", r.line.Function)
	unknown.RequestID = r.line.RequestID
	return fmt.Errorf("%w: %w", unknown, cause)
}
