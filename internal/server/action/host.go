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
	*Reservation
	ctx         context.Context
	request     Request
	tree        *runTree
	hasComputed bool // only the goroutine of the run uses it
}

// retryCall repeats attempt while its error is retryable, and returns the error of the last attempt, or nil. attempt needs the
// function called name, unless that is empty. If this server lacks that function, no retry can succeed, and a job moves to another server.
func (h *runHost) retryCall(name string, attempt func() error) (lastFailure *function.Error) {
	if err := context.Cause(h.ctx); err != nil {
		return function.ToError(err)
	}
	lacksFunction := false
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
	if lacksFunction && h.request.JobID != "" {
		h.tree.cancel(errReplaced)
	}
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
	lastFailure := h.retryCall(name, func() (err error) {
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
	keyed := h.newKeyedCall(name, arguments, idempotencyKey)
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
		nested.Function, nested.Arguments, nested.ID, nested.HTTP = name, arguments, "", nil
		nested.parent, nested.depth = h, nested.depth+1
		outcome, err := h.Runner.call(h.ctx, nested, true)
		return outcome.Value, outcome.Thrown, err
	})
}

func (h *runHost) Schedule(name string, arguments []byte, dueTime time.Time) (jobID string, _ error) {
	return changeJobs(h, name, func(session *table.Session, program function.Program) (string, error) {
		return session.Schedule(program, name, arguments, dueTime)
	})
}

func (h *runHost) Cancel(jobID string) (hasExisted bool, _ error) {
	return changeJobs(h, "", func(session *table.Session, _ function.Program) (bool, error) { return session.Cancel(jobID) })
}

// changeJobs commits what change writes, at most once, and returns the result of the run of change that has committed.
// name is as in retryCall.
func changeJobs[Result any](h *runHost, name string, change func(*table.Session, function.Program) (Result, error)) (result Result, _ error) {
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
	failure := h.retryCall(name, func() (err error) {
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
func (recentSnapshot) ReserveMemory(int) error                   { return nil }
