package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

const (
	// connectionPollInterval is how often an action that waits for a connection looks for one.
	connectionPollInterval = 10 * time.Millisecond
	// silentAnswerTimeout is how long an action awaits each byte of its answer, once the Client has left its server for a silence. The
	// silence may be a short outage of the link, or that of another server behind the same load balancer, and a repeated request cannot
	// get the result of an action that has started.
	silentAnswerTimeout = 10 * time.Second
	// formerServerDialInterval is how often the Client dials a server that it has left, while that owes an action its answer.
	formerServerDialInterval = 10 * time.Second
	// maxRefusedRaceCount refusals in a row outlast the longest action. A server that shuts down, or has outdated functions, refuses
	// dials but finishes its actions.
	maxRefusedRaceCount = int(time.Hour / formerServerDialInterval)
)

// RunAction runs an action at most once, and returns its JSON result. It waits for a connection, and sends the call to that
// server over HTTP. It repeats only a request that has not started the action. If the action may have started but its answer
// is lost, or ctx ends first, the error is an *Error with the code "outcome_unknown". The action then continues.
func (c *Client) RunAction(ctx context.Context, functionName string, arguments any) (json.RawMessage, error) {
	call, err := encodeCall(functionName, arguments)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })()
	c.mutex.Lock()
	pending := &actionCall{client: c, call: protocol.ActionCall{Call: call}, caller: c.identity}
	c.mutex.Unlock()
	value, err := pending.run(ctx)
	if err != nil && pending.isInDoubt {
		return nil, fmt.Errorf("%w: %w", protocol.NewError(errorcode.OutcomeUnknown, "action %s may have had effects", functionName), err)
	}
	return value, err
}

// actionCall is one call of RunAction. All its requests have one id, of which a cluster starts at most one.
type actionCall struct {
	client    *Client
	call      protocol.ActionCall
	caller    *identity // nil until GetToken has first returned
	isInDoubt bool      // the answer to a request was lost
}

func (a *actionCall) run(ctx context.Context) (json.RawMessage, error) {
	for failureCount := 1; ; failureCount++ {
		current, token, err := a.waitForConnection(ctx)
		if err != nil {
			return nil, err
		}
		response, err := a.send(ctx, current, token)
		a.client.mutex.Lock()
		current.actionCount--
		a.client.mutex.Unlock()
		if a.hasCallerChanged() { // the answer is for the previous caller
			a.isInDoubt = true
			return nil, newCallerChangeError()
		}
		delay := getBackoff(failureCount - 1)
		switch failure := response.Error; {
		case err != nil:
			a.isInDoubt = true
		case failure == nil:
			return response.Value, nil
		case !failure.IsRetryable || !a.isInDoubt && a.client.options.ShouldRetry != nil && !a.client.options.ShouldRetry(a.call.Function, failure):
			// Only a request that has started the action gets one of these errors, so no other has started it.
			a.isInDoubt = a.isInDoubt && failure.Code != errorcode.FunctionError && failure.Code != errorcode.FunctionTimeout
			return nil, failure
		default:
			delay = getRetryDelay(failure, failureCount)
		}
		if err := sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// waitForConnection counts the action in the actionCount of its result, whose server dates a missing request id.
func (a *actionCall) waitForConnection(ctx context.Context) (_ *connection, token string, err error) {
	for c := a.client; ctx.Err() == nil; _ = sleep(ctx, connectionPollInterval) {
		c.mutex.Lock()
		current, caller := c.getOpenConnection(), c.identity
		if current != nil && current.serverClock.isOutdated() {
			current.close(errClockStep)
			current = nil
		}
		a.caller = cmp.Or(a.caller, caller)
		isUsable := current != nil && *a.caller == *caller
		if isUsable {
			token, a.call.RequestID = current.token, cmp.Or(a.call.RequestID, current.serverClock.newRequestID())
			current.actionCount++
		}
		c.mutex.Unlock()
		if isUsable {
			return current, token, nil
		}
		if current != nil {
			return nil, "", newCallerChangeError()
		}
	}
	return nil, "", context.Cause(ctx)
}

func (a *actionCall) hasCallerChanged() bool {
	a.client.mutex.Lock()
	defer a.client.mutex.Unlock()
	return *a.caller != *a.client.identity
}

// send returns an error unless a server has answered.
func (a *actionCall) send(ctx context.Context, current *connection, token string) (response protocol.Response, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress := make(chan struct{}, 1)
	defer context.AfterFunc(current.actionLifetime, func() {
		waitForStall(ctx, progress)
		cancel()
	})()
	body, err := json.Marshal(a.call)
	if err != nil {
		return response, err
	}
	actionURL := current.server.parseURL().JoinPath(protocol.ActionPath)
	parameters := actionURL.Query()
	parameters.Set(protocol.ActionHeartbeatsParameter, "true")
	actionURL.RawQuery = parameters.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, actionURL.String(), bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	answer, err := a.client.actionTransport.RoundTrip(request)
	if err != nil {
		return response, err
	}
	defer answer.Body.Close()
	if json.NewDecoder(progressReader{answer.Body, progress}).Decode(&response) == nil && (response.Value != nil || response.Error != nil) {
		return response, nil
	}
	if answer.StatusCode >= http.StatusMultipleChoices && answer.StatusCode < http.StatusInternalServerError {
		return protocol.Response{Error: protocol.NewError(errorcode.InvalidRequest, "a proxy has refused %s with the status %s", protocol.ActionPath, answer.Status)}, nil
	}
	return protocol.Response{}, fmt.Errorf("the answer with the status %s is incomplete, or not a server's", answer.Status)
}

// progressReader signals each read on progress, without blocking.
type progressReader struct {
	source   io.Reader
	progress chan<- struct{}
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	select {
	case r.progress <- struct{}{}:
	default:
	}
	return count, err
}

// waitForStall returns after silentAnswerTimeout without progress, or when ctx ends.
func waitForStall(ctx context.Context, progress <-chan struct{}) {
	for {
		select {
		case <-progress:
		case <-time.After(silentAnswerTimeout):
			return
		case <-ctx.Done():
			return
		}
	}
}

// abandonActions follows a silence of the server. It ends the requests whose answers then stall.
func (c *connection) abandonActions() {
	go c.client.actionTransport.CloseIdleConnections() // they share the path or the server
	c.cancelActions()
}

// watchFormerServer notices a silence of the server of a closed connection, until its actions have ended. A race counts only if the
// Client's current connection shows that its own link has worked meanwhile.
func (c *connection) watchFormerServer() {
	client := c.client
	getState := func() (current *connection, hasActions bool) {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return client.getOpenConnection(), c.actionCount > 0
	}
	race := dialRace{listCandidates: func() []server { return []server{c.server} }, isAcceptable: func(*dialedSocket) bool { return true }}
	for refusedCount := 0; sleep(client.lifetime, formerServerDialInterval) == nil; {
		current, hasActions := getState()
		if !hasActions {
			return
		}
		if current == nil {
			continue
		}
		startTime := time.Now()
		dialed, err := client.runRace(current.lifetime, race)
		switch {
		case err == nil:
			dialed.discard()
			refusedCount = 0
		case current.lifetime.Err() != nil || current.hasLapsed():
		case time.Since(startTime) >= dialTimeout || refusedCount >= maxRefusedRaceCount:
			c.abandonActions()
			return
		default:
			refusedCount++
		}
	}
}

func newActionTransport(options Options) *http.Transport {
	const maxIdleCount = 256
	return &http.Transport{DialContext: options.Dial, TLSClientConfig: options.TLSConfig.Clone(), MaxIdleConnsPerHost: maxIdleCount, IdleConnTimeout: 30 * time.Second}
}

// sleep returns the cause of ctx if that ends first.
func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return context.Cause(ctx)
}
