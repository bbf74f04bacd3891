package action

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/egress"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/server/table"
)

// maxDepth limits the nesting of actions that call actions.
const maxDepth = 8

// callRetryTimeout is how long a call of an action is repeated through a failover, as a client's is.
const callRetryTimeout = time.Minute

// errReplaced interrupts a job whose server lacks the code of its next call.
var errReplaced = function.NewError(errorcode.OutcomeUnknown, "a deploy has replaced the Go version of the server while the action was running; it may have had effects")

// runTree is what a run shares with the actions that it calls.
type runTree struct {
	cancel  context.CancelCauseFunc // ends the outermost run
	keyUses keyUses                 // only for a job
}

// runHost implements function.ActionHost.
type runHost struct {
	*Runner
	*Reservation // nil for a call that another server has forwarded
	ctx          context.Context
	request      Request
	tree         *runTree
	hasComputed  bool // only the goroutine of the run uses it
}

// retryCall repeats attempt while its error is retryable, and returns the error of the last attempt, or nil. attempt needs the
// function called name, unless that is empty. If this server lacks that function, no retry can succeed.
func (h *runHost) retryCall(name string, attempt func() error) (lastFailure *function.Error, lacksFunction bool) {
	if err := context.Cause(h.ctx); err != nil {
		return function.ToError(err), false
	}
	policy := retry.Policy{Timeout: callRetryTimeout, IsTransient: func(error) bool {
		lacksFunction = lastFailure.Code.IsRetryable() && h.Catalog.LacksFunction(h.Store.GetNewestStamp(), name)
		return lastFailure.Code.IsRetryable() && !lacksFunction
	}}
	_ = policy.Run(h.ctx, func() error { // lastFailure is its error without the wrapping
		lastFailure = nil
		err := attempt()
		if err != nil {
			lastFailure = function.ToError(err)
		}
		return err
	})
	return lastFailure, lacksFunction
}

// makeCall makes attempts until one has a value or a thrown error. If this server lacks the function, a job moves to another
// server, and any other action passes the call to one.
func (h *runHost) makeCall(call *hostCall) (value []byte, err error) {
	if err := context.Cause(h.ctx); err != nil {
		return nil, function.ToError(err)
	}
	if call.Operation != operationSchedule && len(call.Arguments) > protocol.MaxRequestBytes {
		return nil, function.NewLimitError("the args of %.200q have %d bytes; the limit is %d", call.Name, len(call.Arguments), protocol.MaxRequestBytes)
	}
	if call.Operation != operationSchedule && len(call.Arguments) == 0 {
		call.Arguments = []byte("{}")
	}
	attempt := h.prepareAttempt(call)
	var thrown *function.Error
	failure, lacksFunction := h.retryCall(call.Name, func() (err error) {
		value, thrown, err = attempt()
		return err
	})
	switch {
	case !lacksFunction:
	case h.request.JobID != "":
		h.tree.cancel(errReplaced)
	case call.Operation != operationSchedule || !call.IsInDoubt: // only this server can repeat that transaction
		reply, forwardingFailure := h.forwardCall(call)
		if failure = cmp.Or(forwardingFailure, failure); reply != nil {
			value, thrown, failure = reply.Value, reply.Error, nil
		}
	}
	switch {
	case failure == nil && thrown == nil:
		return value, nil
	case failure == nil || call.Operation == operationSchedule:
		return nil, cmp.Or(failure, thrown)
	case failure.Code == errorcode.InvalidArguments: // the message may quote a value that the caller must not see
		return nil, &function.Error{Code: errorcode.FunctionError, Message: "the action passed invalid args to " + call.Name, Detail: failure.Message}
	}
	return nil, &function.Error{Code: errorcode.FunctionError, Message: "cannot run " + call.Name + ": " + failure.Message, Detail: failure.Detail}
}

// attemptFunc makes one attempt of a hostCall.
type attemptFunc func() (value []byte, thrown *function.Error, _ error)

func (h *runHost) prepareAttempt(call *hostCall) attemptFunc {
	switch call.Operation {
	case operationQuery:
		return func() ([]byte, *function.Error, error) { return h.attemptQuery(call) }
	case operationMutation:
		return h.prepareMutation(call)
	case operationAction:
		return func() ([]byte, *function.Error, error) { return h.attemptAction(call) }
	case operationSchedule:
		return h.prepareSchedule(call)
	}
	return func() ([]byte, *function.Error, error) {
		return nil, nil, function.NewUsageError("this release does not know the operation %q", call.Operation)
	}
}

func (h *runHost) RunQuery(name string, arguments []byte) ([]byte, error) {
	return h.makeCall(&hostCall{Operation: operationQuery, Name: name, Arguments: arguments})
}

func (h *runHost) attemptQuery(call *hostCall) ([]byte, *function.Error, error) {
	result, _, err := h.Scheduler.Query(scheduler.Request{
		Function: call.Name, Arguments: call.Arguments, Identity: h.request.Principal.Identity, IsAdmin: true, Flow: h.request.Flow,
	}, storageTimeout)
	if err != nil {
		return nil, nil, err
	}
	return result.Value, result.Thrown, nil
}

func (h *runHost) RunMutation(name string, arguments []byte, idempotencyKey string) ([]byte, error) {
	return h.makeCall(&hostCall{
		Operation: operationMutation, Name: name, Arguments: arguments, MutationID: uuid.MustParse(protocol.NewRequestID()), IdempotencyKey: []byte(idempotencyKey),
	})
}

func (h *runHost) prepareMutation(call *hostCall) attemptFunc {
	request := mutation.Request{
		Function: call.Name, Arguments: call.Arguments, Identity: h.request.Principal.Identity, IsAdmin: true, ID: call.MutationID, Flow: h.request.Flow,
	}
	keyed := h.newKeyedCall(call.Name, call.Arguments, string(call.IdempotencyKey))
	var originals thrownErrors
	request.Run = func(callee function.Function, call *function.Call, at kv.Stamp) (outcome function.Outcome, err error) {
		call.Origin.RequestID = h.request.logID
		if keyed == nil {
			outcome, err = callee.Run(call)
		} else {
			outcome, err = keyed.runOnce(callee, call, at)
		}
		originals.addError(outcome.Thrown)
		return outcome, err
	}
	return func() ([]byte, *function.Error, error) {
		reply, err := h.Executor.Execute(request, storageTimeout)
		if err != nil && function.ToError(err).Code.IsRetryable() {
			call.IsInDoubt = call.IsInDoubt || function.ToError(err).Code == errorcode.OutcomeUnknown
			if call.IsInDoubt { // a later attempt can only say that it did not commit itself
				err = function.NewError(errorcode.OutcomeUnknown, "the mutation may have committed")
			}
		}
		h.thrownLog.Write(h.Logger, call.Name, reply.Thrown, "request_id", h.request.logID)
		return reply.Value, originals.findOriginal(reply.Thrown), err
	}
}

func (h *runHost) RunAction(name string, arguments []byte) ([]byte, error) {
	if h.request.depth == maxDepth {
		return nil, function.NewLimitError("actions are nested deeper than the limit of %d, at %.200q", maxDepth, name)
	}
	return h.makeCall(&hostCall{Operation: operationAction, Name: name, Arguments: arguments})
}

func (h *runHost) attemptAction(call *hostCall) ([]byte, *function.Error, error) {
	nested := h.request
	nested.Function, nested.Arguments, nested.ID, nested.HTTP = call.Name, call.Arguments, "", nil
	if nested.depth++; h.Reservation != nil {
		nested.parent = h
	}
	outcome, err := h.call(h.ctx, nested, true)
	return outcome.Value, outcome.Thrown, err
}

func (h *runHost) Schedule(name string, arguments []byte, dueTime function.DueTime) (jobID string, _ error) {
	id, err := h.makeCall(&hostCall{
		Operation: operationSchedule, Name: name, Arguments: arguments,
		DueSeconds: dueTime.Instant.Unix(), DueNanoseconds: dueTime.Instant.Nanosecond(), DelayStart: dueTime.DelayStart.UTC(),
	})
	return string(id), err
}

func (h *runHost) prepareSchedule(call *hostCall) attemptFunc {
	commit := prepareJobChange(h, func(session *table.Session, program function.Program) (string, error) {
		return session.Schedule(program, call.Name, call.Arguments, function.DueTime{Instant: time.Unix(call.DueSeconds, int64(call.DueNanoseconds)), DelayStart: call.DelayStart})
	})
	return func() ([]byte, *function.Error, error) {
		jobID, err := commit()
		call.IsInDoubt = call.IsInDoubt || err != nil && function.ToError(err).Code == errorcode.OutcomeUnknown
		return []byte(jobID), nil, err
	}
}

func (h *runHost) Cancel(jobID string) (hasExisted bool, _ error) {
	commit := prepareJobChange(h, func(session *table.Session, _ function.Program) (bool, error) { return session.Cancel(jobID) })
	failure, _ := h.retryCall("", func() (err error) {
		hasExisted, err = commit()
		return err
	})
	if failure != nil {
		return false, failure
	}
	return hasExisted, nil
}

// prepareJobChange returns a function that tries to commit what change writes, at most once in all its calls, and returns the
// result of the run of change that has committed.
func prepareJobChange[Result any](h *runHost, change func(*table.Session, function.Program) (Result, error)) (commit func() (Result, error)) {
	call := function.Call{WallClock: h.GetTime(), EstimatedTime: h.Store.EstimateTime()}
	rand.Read(call.Seed[:])
	transaction := mutation.NewCall(h.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (result Result, _ []kv.Pair, _ error) {
		program, err := h.Catalog.GetProgram(at)
		if err != nil {
			return result, nil, err
		}
		call.Snapshot = snapshot
		session := table.Open(&call, function.Mutation)
		result, changeErr := change(session, program)
		outcome, err := session.Finish(nil, nil)
		return result, outcome.Writes, cmp.Or(err, changeErr)
	})
	return func() (Result, error) {
		result, err := transaction.Commit(storageTimeout)
		return result, convertCommitError(err, "the job may have been scheduled or canceled")
	}
}

// convertCommitError returns nil for nil.
func convertCommitError(err error, unknownOutcomeMessage string) error {
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		return function.NewError(errorcode.OutcomeUnknown, "%s", unknownOutcomeMessage)
	} else if err != nil {
		return function.ToStorageError(err)
	}
	return nil
}

func (h *runHost) GetTime() time.Time { return h.Runner.GetTime() }

func (h *runHost) NewHTTPClient() *http.Client { return egress.NewClient(h.ctx, h.transport) }

func (h *runHost) AcquireProcessor() error {
	if !h.hasComputed {
		if err := h.acquire(h.entrance); err != nil {
			return err
		}
		defer func() { <-h.entrance }()
	}
	h.hasComputed = true
	return h.acquire(h.processors)
}

func (h *runHost) acquire(semaphore chan struct{}) error {
	if err := context.Cause(h.ctx); err != nil {
		return err
	}
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-h.ctx.Done():
		return context.Cause(h.ctx)
	}
}

func (h *runHost) ReleaseProcessor() { <-h.processors }

// recentSnapshot is a function.Snapshot that holds no timestamp. Each call reads at a recent stamp, and at or after start.
type recentSnapshot struct {
	cache *cache.Cache
	start kv.Stamp
}

func (s recentSnapshot) view(read func(function.Snapshot) error) error {
	at := s.cache.GetRecentStamp()
	if at.Timestamp < s.start.Timestamp {
		at = s.start
	}
	if err := s.cache.View(at, storageTimeout, read); err != nil {
		return function.ToStorageError(err)
	}
	return nil
}

func (s recentSnapshot) Get(key []byte) (stored []byte, err error) {
	err = s.view(func(snapshot function.Snapshot) (err error) {
		stored, err = snapshot.Get(key)
		return err
	})
	return stored, err
}

func (s recentSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

func (s recentSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	return s.view(func(snapshot function.Snapshot) error { return snapshot.Scan(span, reverse, expectedCount, visit) })
}

func (recentSnapshot) Prefetch([][]byte) error { return nil }

// GetClock returns a clock that limits nothing, since an action is no transaction.
func (s recentSnapshot) GetClock() *function.Clock {
	return &function.Clock{Timestamp: s.start.Timestamp}
}

func (recentSnapshot) PrefetchRanges([]kv.Span, bool, int) error { return nil }
func (recentSnapshot) ReserveMemory(int) error                   { return nil }
