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

// callRetries repeats a call of an action through a failover, as a client does.
var callRetries = retry.Policy{Timeout: time.Minute, IsTransient: func(err error) bool { return function.ToError(err).Code.IsRetryable() }}

// runHost implements function.ActionHost.
type runHost struct {
	*Runner
	*Reservation
	ctx         context.Context
	request     Request
	hasComputed bool // only the goroutine of the run uses it
}

// retryCall repeats attempt by callRetries, and returns the error of the last attempt, or nil.
func (h *runHost) retryCall(attempt func() error) (lastFailure *function.Error) {
	if err := context.Cause(h.ctx); err != nil {
		return function.ToError(err)
	}
	_ = callRetries.Run(h.ctx, func() error { // lastFailure is its error without the wrapping
		lastFailure = nil
		err := attempt()
		if err != nil {
			lastFailure = function.ToError(err)
		}
		return err
	})
	return lastFailure
}

// call makes attempts until one has a value or a thrown error.
func (h *runHost) call(name string, arguments []byte, attempt func(arguments []byte) ([]byte, *function.Error, error)) (value []byte, err error) {
	if err := context.Cause(h.ctx); err != nil {
		return nil, function.ToError(err)
	}
	if len(arguments) > protocol.MaxRequestBytes {
		return nil, function.NewLimitError("the args of %.200q have %d bytes; the limit is %d", name, len(arguments), protocol.MaxRequestBytes)
	}
	if len(arguments) == 0 {
		arguments = []byte("{}")
	}
	var thrown *function.Error
	lastFailure := h.retryCall(func() (err error) {
		value, thrown, err = attempt(arguments)
		return err
	})
	if lastFailure != nil && lastFailure.Code == errorcode.InvalidArguments { // the message may quote a value that the caller must not see
		return nil, &function.Error{Code: errorcode.FunctionError, Message: "the action passed invalid args to " + name, Detail: lastFailure.Message}
	}
	if lastFailure != nil {
		return nil, &function.Error{Code: errorcode.FunctionError, Message: "cannot run " + name + ": " + lastFailure.Message, Detail: lastFailure.Detail}
	}
	if thrown != nil {
		return nil, thrown
	}
	return value, nil
}

func (h *runHost) RunQuery(name string, arguments []byte) ([]byte, error) {
	return h.call(name, arguments, func(arguments []byte) ([]byte, *function.Error, error) {
		result, _, err := h.Scheduler.Query(scheduler.Request{
			Function: name, Arguments: arguments, Identity: h.request.Principal.Identity, IsAdmin: true, Flow: h.request.Flow,
		}, storageTimeout)
		if err != nil {
			return nil, nil, err
		}
		return result.Value, result.Thrown, nil
	})
}

func (h *runHost) RunMutation(name string, arguments []byte, idempotencyKey string) ([]byte, error) {
	request := mutation.Request{
		Function: name, Identity: h.request.Principal.Identity, IsAdmin: true, ID: uuid.MustParse(protocol.NewRequestID()), Flow: h.request.Flow,
	}
	var originals thrownErrors
	request.Run = func(callee function.Function, call *function.Call, at kv.Stamp) (outcome function.Outcome, err error) {
		call.Origin.RequestID = h.request.logID
		if idempotencyKey == "" {
			outcome, err = callee.Run(call)
		} else {
			outcome, err = runOnce(listKeyHashes(&h.request, name, idempotencyKey, h.Store.GetClusterVersion()), callee, call, at)
		}
		originals.addError(outcome.Thrown)
		return outcome, err
	}
	isInDoubt := false
	return h.call(name, arguments, func(arguments []byte) ([]byte, *function.Error, error) {
		request.Arguments = arguments
		reply, err := h.Executor.Execute(request, storageTimeout)
		if err != nil && function.ToError(err).Code.IsRetryable() {
			isInDoubt = isInDoubt || function.ToError(err).Code == errorcode.OutcomeUnknown
			if isInDoubt { // a later attempt can only say that it did not commit itself
				err = function.NewError(errorcode.OutcomeUnknown, "the mutation may have committed")
			}
		}
		h.thrownLog.Write(h.Logger, name, reply.Thrown, "request_id", h.request.logID)
		return reply.Value, originals.findOriginal(reply.Thrown), err
	})
}

func (h *runHost) RunAction(name string, arguments []byte) ([]byte, error) {
	if h.request.depth == maxDepth {
		return nil, function.NewLimitError("actions are nested deeper than the limit of %d, at %.200q", maxDepth, name)
	}
	return h.call(name, arguments, func(arguments []byte) ([]byte, *function.Error, error) {
		nested := h.request
		nested.Function, nested.Arguments, nested.ID, nested.HTTP, nested.depth = name, arguments, "", nil, nested.depth+1
		outcome, err := h.Runner.call(h.ctx, nested, true)
		return outcome.Value, outcome.Thrown, err
	})
}

func (h *runHost) Schedule(name string, arguments []byte, dueTime time.Time) (jobID string, _ error) {
	return changeJobs(h, func(session *table.Session, program function.Program) (string, error) {
		return session.Schedule(program, name, arguments, dueTime)
	})
}

func (h *runHost) Cancel(jobID string) (hasExisted bool, _ error) {
	return changeJobs(h, func(session *table.Session, _ function.Program) (bool, error) { return session.Cancel(jobID) })
}

// changeJobs commits what change writes, at most once, and returns the result of the run of change that has committed.
func changeJobs[Result any](h *runHost, change func(*table.Session, function.Program) (Result, error)) (result Result, _ error) {
	call := function.Call{WallClock: h.GetTime()}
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
	failure := h.retryCall(func() (err error) {
		result, err = transaction.Commit(storageTimeout)
		if errors.Is(err, kv.ErrOutcomeUnknown) {
			return function.NewError(errorcode.OutcomeUnknown, "the job may have been scheduled or canceled")
		} else if err != nil {
			return function.ToStorageError(err)
		}
		return nil
	})
	if failure != nil {
		return result, failure
	}
	return result, nil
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
