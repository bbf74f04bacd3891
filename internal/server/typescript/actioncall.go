package typescript

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

const (
	// maxConcurrentCallCount bounds the calls of one action that are in progress. Further calls wait.
	maxConcurrentCallCount = 64
	// callBytes is the charge for the goroutine and the buffers of a call.
	callBytes = 16 << 10
)

var errAborted = errors.New("the request was aborted")

// actionCall is an operation of an action that waits: a fetch, or a method of its context. It runs on a goroutine of its
// own, which owns it until it sends it to actionRun.completions.
type actionCall struct {
	id      int
	isFetch bool
	host    function.ActionHost
	ctx     context.Context
	abort   context.CancelCauseFunc

	completions chan<- *actionCall
	// isHead marks a message that only has the id of a fetch, and the head of its response as result. The fetch completes later.
	isHead bool
	// hasResponse tells that the runtime has got such a head. Only the goroutine of the run uses it.
	hasResponse bool

	chargedBytes int
	result       []byte // JSON
	content      []byte // the body of a response, or nil
	err          error
}

// callHead is an element of Operations in runtime/action/host.ts.
type callHead struct {
	Name           string          `json:"name"`
	Arguments      json.RawMessage `json:"args"`
	IdempotencyKey string          `json:"idempotencyKey"`
	TimeMs         float64         `json:"time"`
	DelayStartMs   float64         `json:"delayStart"`
	fetchHead
}

func (c *actionCall) addMemory(byteCount int) error {
	if err := c.host.AddMemory(c.ctx, byteCount); err != nil {
		return err
	}
	c.chargedBytes += byteCount
	const maxUnreservedBytes = 256 << 10
	if byteCount <= 0 || c.chargedBytes <= maxUnreservedBytes {
		return nil
	}
	return process.AwaitHeap(c.ctx, byteCount)
}

func (i *instance) startCall(arguments []quickjs.Value) (quickjs.Value, error) {
	operation, _ := i.vm.GetString(arguments[0])
	if err := i.checkActionRunning(operation); err != nil {
		return quickjs.Undefined, err
	}
	text, err := i.appendJSON(nil, arguments[1], true)
	if err != nil {
		return quickjs.Undefined, err
	}
	a, head := i.action, &callHead{}
	if json.Unmarshal(text, head) != nil || head.Name == "" && operation != "fetch" {
		return quickjs.Undefined, function.NewUsageError(`%s takes a string, such as "module:export", or a reference to a function`, operation)
	}
	content, err := i.readContent(arguments[2], "request")
	if err != nil {
		return quickjs.Undefined, err
	}
	a.lastCallID++
	if a.refusesCalls {
		a.refusedCallIDs = append(a.refusedCallIDs, a.lastCallID)
		return quickjs.NewNumber(float64(a.lastCallID)), nil
	}
	call := &actionCall{id: a.lastCallID, isFetch: operation == "fetch", host: a.Host, completions: a.completions, chargedBytes: callBytes + len(text) + len(content)}
	if err := i.addMemory(call.chargedBytes); err != nil {
		return quickjs.Undefined, err
	}
	call.ctx, call.abort = context.WithCancelCause(a.Context)
	a.calls[call.id] = call
	go func() {
		select {
		case a.callSlots <- struct{}{}:
			call.result, call.err = call.execute(operation, head, content)
			<-a.callSlots
		case <-call.ctx.Done():
			call.err = context.Cause(call.ctx)
		}
		select {
		case a.completions <- call:
		case <-a.ended:
		}
	}()
	return quickjs.NewNumber(float64(call.id)), nil
}

func (c *actionCall) execute(operation string, head *callHead, content []byte) ([]byte, error) {
	switch operation {
	case "runQuery":
		return c.host.RunQuery(head.Name, head.Arguments)
	case "runMutation":
		return c.host.RunMutation(head.Name, head.Arguments, head.IdempotencyKey)
	case "runAction":
		return c.host.RunAction(head.Name, head.Arguments)
	case "schedule":
		dueTime, err := convertDueTime(head.TimeMs, head.DelayStartMs)
		if err != nil {
			return nil, err
		}
		id, err := c.host.Schedule(head.Name, head.Arguments, dueTime)
		return strconv.AppendQuote(nil, id), err
	case "cancel":
		hasExisted, err := c.host.Cancel(head.Name)
		return strconv.AppendBool(nil, hasExisted), err
	}
	return json.Marshal(c.fetch(&head.fetchHead, content)) // the runtime throws a failure as a TypeError, which callers do not see
}

func (c *actionCall) sendHead(head *messageHead) {
	text, _ := json.Marshal(head) // cannot fail
	select {
	case c.completions <- &actionCall{id: c.id, isHead: true, result: text}:
	case <-c.ctx.Done():
	}
}

// deliverHead passes the head of a response to the runtime, while its body is read.
func (i *instance) deliverHead(message *actionCall) error {
	i.action.calls[message.id].hasResponse = true
	head, err := i.vm.ParseJSON(string(message.result))
	if err != nil {
		return err
	}
	_, err = i.callExport(i.actionRuntime, "receiveHead", quickjs.NewNumber(float64(message.id)), head)
	i.vm.Release(head)
	return err
}

func (i *instance) abortCall(arguments []quickjs.Value) (quickjs.Value, error) {
	if call := i.action.calls[int(arguments[0].GetNumber())]; call != nil {
		call.abort(errAborted)
	}
	return quickjs.Undefined, nil
}

// removeCall releases a call that has completed.
func (a *actionRun) removeCall(call *actionCall) (wasAborted bool) {
	delete(a.calls, call.id)
	_ = call.addMemory(-call.chargedBytes) // only growth fails
	wasAborted = call.ctx.Err() != nil
	call.abort(nil)
	return wasAborted
}

// settleCall releases call, and passes its outcome to the runtime.
func (i *instance) settleCall(call *actionCall) error {
	if wasAborted := i.action.removeCall(call); wasAborted {
		return context.Cause(i.action.Context) // without that cause, the runtime has rejected its promise, or the action is ending
	}
	return i.deliverOutcome(call)
}

func (i *instance) deliverOutcome(call *actionCall) (err error) {
	var result quickjs.Value
	content := quickjs.Null
	if call.err != nil {
		result, err = i.newCallError(function.ToError(call.err))
	} else if result, err = i.vm.ParseJSON(string(call.result)); err == nil && call.content != nil {
		content, err = i.vm.NewArrayBuffer(string(call.content))
	}
	if err != nil {
		return err
	}
	_, err = i.callExport(i.actionRuntime, "settleOperation", quickjs.NewNumber(float64(call.id)), quickjs.NewBoolean(call.err != nil), result, content)
	if call.err == nil {
		i.vm.Release(result)
		i.vm.Release(content)
	} else {
		i.releaseDroppedErrors()
		i.action.callErrors = append(i.action.callErrors, result)
	}
	return err
}

// releaseDroppedErrors frees the errors of calls to which only hostErrors refers, in amortized constant time.
func (i *instance) releaseDroppedErrors() {
	a := i.action
	if len(a.callErrors) < a.errorReleaseCount {
		return
	}
	a.callErrors = slices.DeleteFunc(a.callErrors, func(thrown quickjs.Value) bool {
		if i.hostErrors[thrown] == nil || thrown.GetReferenceCount() > 1 {
			return false
		}
		delete(i.hostErrors, thrown)
		i.vm.Release(thrown)
		return true
	})
	a.errorReleaseCount = 2 * len(a.callErrors)
}

// newCallError returns the Error with which a call is rejected, or an error that ends the run.
func (i *instance) newCallError(cause *function.Error) (quickjs.Value, error) {
	var err error
	if cause.IsApplicationError {
		err = i.rethrowApplicationError(cause)
	} else {
		err = i.toException(cause, nil)
	}
	if exception, isCatchable := errors.AsType[*quickjs.Exception](err); isCatchable {
		return exception.Value, nil
	}
	return quickjs.Undefined, err
}

// readContent takes a Content of runtime/action/host.ts. It returns nil for null.
func (i *instance) readContent(v quickjs.Value, messageKind string) (content []byte, err error) {
	switch v.Kind() {
	case quickjs.KindNull:
	case quickjs.KindString:
		text, _ := i.vm.GetString(v)
		content = []byte(text)
	default:
		content, err = i.vm.CopyArrayBuffer(v)
	}
	if len(content) > function.MaxHTTPBodyBytes {
		return nil, function.NewLimitError("the %s body has %d bytes; the limit is %d", messageKind, len(content), function.MaxHTTPBodyBytes)
	}
	return content, err
}
