package typescript

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// This file is the event loop of an action, and with actioncall.go the ActionHost of runtime/action/host.ts.

// snapshotLifetime is the age at which a run gives up the reuse of its VM. A new VM costs a few milliseconds, and its
// snapshot is half of the memory of a waiting action.
const snapshotLifetime = 2 * time.Second

// timerWarningInterval limits the warnings of one function, since the timeout of a race leaves a timer in every run.
const timerWarningInterval = time.Minute

// actionRun is the state of one run of an action. Only the goroutine of the run uses it.
type actionRun struct {
	*function.ActionCall
	startTime         time.Time
	hasProcessor      bool
	vmBytes           int // charged to the host
	abortedFetchCount int // by the end of the handler
	// refusesCalls is set while the code runs that follows a call which has succeeded after the end of the action.
	refusesCalls   bool
	refusedCallIDs []int // whose promises are not rejected yet
	// hasAbandonedCode tells that a call was refused, or that pending work was not resumed.
	hasAbandonedCode bool
	hasDroppedTimer  bool // of the app

	callErrors []quickjs.Value // the keys of hostErrors with which calls were rejected
	// errorReleaseCount is the length at which callErrors is next searched for errors that the app has dropped.
	errorReleaseCount int

	calls       map[int]*actionCall // by id, until they are settled
	lastCallID  int
	callSlots   chan struct{} // has an element for each call that has started
	completions chan *actionCall
	ended       chan struct{}
}

// parseActionPolicy takes the policy of a FunctionDefinition of functions.ts.
func parseActionPolicy(text []byte) (policy function.ActionPolicy, _ error) {
	var declared struct {
		TimeoutMs *uint32 `json:"timeoutMs"`
		Retry     struct {
			MaxAttempts      *uint32 `json:"maxAttempts"`
			InitialBackoffMs *uint32 `json:"initialBackoffMs"`
			MaxBackoffMs     *uint32 `json:"maxBackoffMs"`
		} `json:"retry"`
	}
	isValid := json.Unmarshal(text, &declared, json.RejectUnknownMembers(true)) == nil
	read := func(option *uint32) int {
		if option == nil {
			return 0
		}
		isValid = isValid && *option > 0
		return int(*option)
	}
	policy = function.ActionPolicy{
		Timeout: time.Duration(read(declared.TimeoutMs)) * time.Millisecond, MaxAttemptCount: read(declared.Retry.MaxAttempts),
		InitialBackoff: time.Duration(read(declared.Retry.InitialBackoffMs)) * time.Millisecond,
		MaxBackoff:     time.Duration(read(declared.Retry.MaxBackoffMs)) * time.Millisecond,
	}
	if !isValid {
		return policy, fmt.Errorf(`"timeoutMs" and the options "maxAttempts", "initialBackoffMs" and "maxBackoffMs" of "retry" must be positive integers, got %.200s`, text)
	}
	return policy, policy.Verify()
}

// GetActionPolicy implements function.ActionPolicyOwner.
func (f *boundFunction) GetActionPolicy() function.ActionPolicy {
	return f.module.functions[f.index].policy
}

// EstimateStartBytes implements function.StartMemoryEstimator. A VM starts with a heap and a snapshot of it.
func (f *boundFunction) EstimateStartBytes() int { return 2 * f.module.heapBytes }

func (i *instance) installActionRuntime(bytecode quickjs.Bytecode) (err error) {
	if i.actionRuntime, err = i.vm.Evaluate(bytecode); err != nil {
		return err
	}
	i.vm.TrackPendingWork()
	builder := &hostBuilder{instance: i}
	builder.add("startOperation", 3, i.startCall)
	builder.add("abortOperation", 1, i.abortCall)
	builder.add("requireRun", 1, func(arguments []quickjs.Value) (quickjs.Value, error) {
		name, _ := i.vm.GetString(arguments[0])
		return quickjs.Undefined, i.checkActionRunning(name)
	})
	builder.add("getJobId", 0, i.getJobID)
	builder.add("getElapsedTime", 0, i.getElapsedTime)
	builder.add("applyCrypto", 5, i.applyCrypto)
	i.actionContext, err = i.callExport(i.actionRuntime, "install", i.host, builder.build(), i.queryContext)
	return err
}

func (i *instance) checkActionRunning(usedName string) error {
	if i.action != nil {
		return nil
	}
	return i.refuse(function.NewUsageError("%s is not supported in top-level code; use it inside the handler of an action", usedName))
}

func (i *instance) getJobID([]quickjs.Value) (quickjs.Value, error) {
	if i.action.JobID == "" {
		return quickjs.Undefined, nil
	}
	return i.vm.NewString(i.action.JobID).Disown(), nil
}

func (i *instance) getElapsedTime([]quickjs.Value) (quickjs.Value, error) {
	if i.action == nil {
		return quickjs.NewNumber(0), nil
	}
	return quickjs.NewNumber(float64(time.Since(i.action.startTime)) / float64(time.Millisecond)), nil
}

func (f *boundFunction) runAction(call *function.Call) (function.Outcome, error) {
	state := &actionRun{
		ActionCall: call.Action, startTime: time.Now(), calls: map[int]*actionCall{},
		callSlots: make(chan struct{}, maxConcurrentCallCount), completions: make(chan *actionCall), ended: make(chan struct{}),
	}
	if err := state.acquireProcessor(); err != nil {
		return function.Outcome{}, err
	}
	outcome, err := func() (function.Outcome, error) {
		defer state.releaseProcessor()
		return f.runInInstance(call, state)
	}()
	state.finishCalls()
	if state.abortedFetchCount > 0 && outcome.Value != nil {
		f.program.code.logger.Warn("an action returned while a fetch was in progress, which was aborted; is an await missing?", "function", f.name)
	}
	if state.hasAbandonedCode && outcome.Value != nil {
		f.program.code.logger.Warn("an action ended before code that it had not awaited, whose further calls were not made; is an await missing?", "function", f.name)
	} else if state.hasDroppedTimer && outcome.Value != nil {
		f.timerWarnings.Do(func() {
			f.program.code.logger.Warn("an action ended with a pending timer, so the code that waits for it did not run; await that code, or clear the timer", "function", f.name)
		})
	}
	return outcome, err
}

func (a *actionRun) acquireProcessor() error {
	err := a.Host.AcquireProcessor()
	a.hasProcessor = err == nil
	return err
}

func (a *actionRun) releaseProcessor() {
	if a.hasProcessor {
		a.hasProcessor = false
		a.Host.ReleaseProcessor()
	}
}

// yieldProcessor calls wait while other runs may compute.
func (i *instance) yieldProcessor(wait func()) (err error) {
	i.vm.Suspend(func() {
		i.action.releaseProcessor()
		wait()
		err = i.action.acquireProcessor()
	})
	return err
}

// addMemory is function.ActionHost.AddMemory for the goroutine of the run.
func (i *instance) addMemory(byteCount int) (err error) {
	a := i.action
	if a.Host.TryAddMemory(byteCount) {
		return nil
	}
	yieldErr := i.yieldProcessor(func() { err = a.Host.AddMemory(a.Context, byteCount) })
	return cmp.Or(yieldErr, err)
}

// chargeVM charges the run for the current size of its VM.
func (i *instance) chargeVM() error {
	residentBytes := i.vm.GetResidentBytes()
	if err := i.addMemory(residentBytes - i.action.vmBytes); err != nil {
		return err
	}
	i.action.vmBytes = residentBytes
	return nil
}

// callActionHandler is callHandler for a function with effects.
func (i *instance) callActionHandler() ([]byte, error) {
	if err := i.chargeVM(); err != nil {
		return nil, err
	}
	if i.action.HTTP != nil {
		return i.callRouteHandler()
	}
	arguments, err := i.vm.ParseJSON(string(i.call.Arguments))
	if err != nil {
		return nil, err
	}
	result, err := i.awaitResult(i.vm.Call(i.handlers[i.function.index], i.actionContext, arguments))
	if err != nil {
		return nil, err
	}
	return i.encodeResult(result)
}

// awaitResult runs reactions, timers and the completions of calls until promise is settled. err is that of its creation.
//
// After a fulfillment it continues until the app has no pending work that can be resumed, and no call is in progress.
func (i *instance) awaitResult(promise quickjs.Value, err error) (quickjs.Value, error) {
	for err == nil {
		if err = i.vm.RunJobs(); err != nil {
			break
		}
		if promise.IsPending() {
			err = i.handleNextEvent(false)
			continue
		}
		result, resultErr := i.vm.GetResult(promise)
		if promise.IsRejected() {
			return result, resultErr
		}
		work := i.vm.GetPendingWork()
		if err = i.resumeWork(work); !errors.Is(err, quickjs.ErrPending) {
			continue
		}
		if resultErr != nil || len(i.action.calls) == 0 {
			i.action.hasAbandonedCode = i.action.hasAbandonedCode || work != quickjs.NoWork
			if resultErr == nil {
				resultErr = i.recordDroppedTimer()
			}
			return result, resultErr
		}
		err = i.awaitRemainingCall()
	}
	return quickjs.Undefined, err
}

func (i *instance) recordDroppedTimer() error {
	hasTimer, err := i.callExport(i.actionRuntime, "hasAppTimer")
	i.action.hasDroppedTimer = hasTimer.IsTrue()
	return err
}

// resumeWork handles one event after the handler has returned, or returns quickjs.ErrPending if work is not to be resumed.
// Code that waits for a timer may be a heartbeat or a timeout, so a timer alone resumes nothing.
func (i *instance) resumeWork(work quickjs.PendingWork) error {
	if work == quickjs.BackgroundWork && len(i.action.calls) > 0 {
		return i.handleNextEvent(true)
	}
	return quickjs.ErrPending
}

// awaitRemainingCall waits for a call for which no pending work waits.
func (i *instance) awaitRemainingCall() error {
	i.action.abortFetches()
	completed, err := i.awaitCompletion(function.MaxActionTimeout)
	if err != nil || completed == nil || completed.isHead {
		return err
	}
	return i.settleRemainingCall(completed)
}

// settleRemainingCall runs the reactions to a call that has completed after the end of the action. Those to a failure may make
// calls. After a success, calls are rejected instead, so that a loop ends, and fails the action unless something handles that.
// Calls in reaction to such a rejection never settle, since the loop may catch it.
func (i *instance) settleRemainingCall(completed *actionCall) error {
	a := i.action
	a.refusesCalls, a.refusedCallIDs = completed.err == nil, nil
	defer func() { a.refusesCalls = false }()
	if err := i.settleCall(completed); err != nil {
		return err
	}
	if err := i.vm.RunJobs(); err != nil {
		return err
	}
	for _, id := range a.refusedCallIDs {
		a.hasAbandonedCode = true
		refused := &actionCall{id: id, err: function.NewUsageError("the action has ended, so this call was not made; await the promise that leads to it")}
		if err := i.deliverOutcome(refused); err != nil {
			return err
		}
	}
	return i.vm.RunJobs()
}

// handleNextEvent runs a timer, or waits for the next timer or call. Each event yields the processor.
func (i *instance) handleNextEvent(stopsIntervals bool) error {
	a := i.action
	remaining, err := i.callExport(i.actionRuntime, "runNextTimer", quickjs.NewBoolean(stopsIntervals))
	if err != nil {
		return err
	}
	delayMs := remaining.GetNumber()
	if math.IsInf(delayMs, 1) && len(a.calls) == 0 {
		return quickjs.ErrPending
	}
	completed, err := i.awaitCompletion(time.Duration(min(delayMs, float64(function.MaxActionTimeout.Milliseconds())) * float64(time.Millisecond)))
	if err != nil || completed == nil {
		return err
	}
	if completed.isHead {
		return i.deliverHead(completed)
	}
	return i.settleCall(completed)
}

// awaitCompletion yields the processor for at most delay, and returns a call that has completed, or nil.
func (i *instance) awaitCompletion(delay time.Duration) (completed *actionCall, _ error) {
	if untilDrop := snapshotLifetime - time.Since(i.action.startTime); untilDrop > 0 {
		delay = min(delay, untilDrop)
	} else {
		i.vm.DropSnapshot()
	}
	if err := i.chargeVM(); err != nil {
		return nil, err
	}
	err := i.yieldProcessor(func() { completed = i.action.waitForCompletion(delay) })
	return completed, err
}

// waitForCompletion returns nil after delay, or when the action's context ends.
func (a *actionRun) waitForCompletion(delay time.Duration) *actionCall {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case completed := <-a.completions:
		return completed
	case <-timer.C:
	case <-a.Context.Done():
	}
	return nil
}

// abortFetches aborts the requests that the action has not awaited. One that has its response completes, since a service may cancel
// its work at a disconnect.
func (a *actionRun) abortFetches() {
	for _, call := range a.calls {
		if call.isFetch && !call.hasResponse && !errors.Is(context.Cause(call.ctx), errAborted) {
			a.abortedFetchCount++
			call.abort(errAborted)
		}
	}
}

// finishCalls waits for the calls that a failed run has left, so that its mutations do not outlast it.
func (a *actionRun) finishCalls() {
	defer close(a.ended)
	a.abortFetches()
	for len(a.calls) > 0 && a.Context.Err() == nil {
		completed := a.waitForCompletion(function.MaxActionTimeout)
		if completed != nil && !completed.isHead {
			a.removeCall(completed)
		}
	}
}
