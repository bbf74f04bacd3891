package readset

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/variablestore"
)

// Action declares a function that can call other services. It has no tables, and calls queries and mutations instead. A
// client's call runs at most once, and a job's at least once. handler must return soon after its context ends.
func Action[Arguments, Result any](app *App, name string, handler func(*ActionContext, Arguments) (Result, error), options ...FunctionOption) {
	declareAction(app, name, false, handler, options)
}

// InternalAction declares an action that only the admin, the scheduler and other actions can call.
func InternalAction[Arguments, Result any](app *App, name string, handler func(*ActionContext, Arguments) (Result, error), options ...FunctionOption) {
	declareAction(app, name, true, handler, options)
}

func newPolicyOption(change func(*function.ActionPolicy)) FunctionOption {
	return FunctionOption{func(declared *functionDeclaration) error {
		if !declared.kind.Has(function.Effects) {
			return errors.New("only an action can have a Timeout or a Retry")
		}
		change(&declared.policy)
		return declared.policy.Verify()
	}}
}

// Timeout sets the longest time of one run of an action. The default is 10 minutes, and the limit 1 hour.
func Timeout(timeout time.Duration) FunctionOption {
	return newPolicyOption(func(policy *function.ActionPolicy) { policy.Timeout = timeout })
}

// RetryPolicy is how a scheduled action is repeated after it fails. The delay doubles after each attempt.
type RetryPolicy struct {
	MaxAttempts    int           // counts the first attempt too; 0 selects 10
	InitialBackoff time.Duration // 0 selects 1 second
	MaxBackoff     time.Duration // 0 selects 10 minutes
}

// Retry sets the RetryPolicy of an action.
func Retry(retry RetryPolicy) FunctionOption {
	return newPolicyOption(func(policy *function.ActionPolicy) {
		policy.MaxAttemptCount, policy.InitialBackoff, policy.MaxBackoff = retry.MaxAttempts, retry.InitialBackoff, retry.MaxBackoff
	})
}

func declareAction[Arguments, Result any](app *App, name string, isInternal bool, handler func(*ActionContext, Arguments) (Result, error), options []FunctionOption) {
	declared, argumentCodec, resultCodec := declareSignature[Arguments, Result](app, name, function.Action, isInternal)
	app.applyOptions(name, options)
	declared.invokeAction = func(ctx *ActionContext) ([]byte, error) {
		var arguments Arguments
		if err := decodeArguments(argumentCodec, ctx.call.Arguments, &arguments); err != nil {
			return nil, err
		}
		result, err := handler(ctx, arguments)
		if err != nil {
			return nil, err
		}
		return appendResult(resultCodec, nil, &result)
	}
}

// GetActionPolicy implements function.ActionPolicyOwner.
func (f *boundFunction) GetActionPolicy() function.ActionPolicy { return f.policy }

// runAction returns when the action's context ends, even if the handler ignores that.
func (f *boundFunction) runAction(call *function.Call) (function.Outcome, error) {
	if err := call.Action.Host.AddMemory(call.Action.Context, len(call.Arguments)); err != nil {
		return function.Outcome{}, err
	}
	outcomes := make(chan function.Outcome, 1)
	go func() {
		var outcome function.Outcome
		hasReturned := false
		defer func() {
			if thrown := describeUnwinding(recover(), hasReturned); thrown != nil {
				outcome.Thrown = thrown
			}
			outcomes <- outcome
		}()
		result, err := f.invokeAction(&ActionContext{Context: call.Action.Context, call: call})
		if outcome.Value, hasReturned = result, true; err != nil {
			outcome = function.Outcome{Thrown: convertError(err)}
		}
	}()
	select {
	case outcome := <-outcomes:
		return outcome, nil
	case <-call.Action.Context.Done():
		return function.Outcome{}, context.Cause(call.Action.Context)
	}
}

// ActionContext is the caller of one run of an action, and its access to the database and to other services. It is safe
// for concurrent use. As a context.Context, it ends with the run: at its timeout, when its job is canceled, and at shutdown.
type ActionContext struct {
	context.Context
	call *function.Call
}

// IsAuthenticated reports whether the caller sent a valid token.
func (c *ActionContext) IsAuthenticated() bool { return c.call.Identity != nil }

// GetSubject returns the "sub" claim, or false for an anonymous caller.
func (c *ActionContext) GetSubject() (subject string, isAuthenticated bool) {
	exists, err := c.GetClaim("sub", &subject)
	return subject, exists && err == nil
}

// GetClaim decodes a claim of the caller's token into target, and reports whether it exists.
func (c *ActionContext) GetClaim(name string, target any) (exists bool, err error) {
	claim, exists := c.call.Identity[name]
	if !exists {
		return false, nil
	}
	return true, decodeClaim(name, claim, target)
}

// GetVariable returns the current value of a variable, which `readset env set` has stored.
func (c *ActionContext) GetVariable(name string) (value string, exists bool, err error) {
	if !variablestore.IsValidName(name) {
		return "", false, nil
	}
	stored, err := c.call.Snapshot.Get(variablestore.NewKey(name))
	if stored == nil || err != nil {
		return "", false, err
	}
	return variablestore.DecodeValue(stored), true, nil
}

// GetJobID returns a text that is equal in all attempts of a scheduled action, and so is an idempotency key. It is empty if
// no job runs the action.
func (c *ActionContext) GetJobID() string { return c.call.Action.JobID }

// GetLogger implements Caller.
func (c *ActionContext) GetLogger() *slog.Logger { return c.call.GetLogger() }

// NewHTTPClient returns a client that shares the server's connections, and whose requests end with the action. It limits
// the size of responses and the number of redirects, and refuses link-local addresses. Its Timeout is 30 seconds, and may be changed.
func (c *ActionContext) NewHTTPClient() *http.Client { return c.call.Action.Host.NewHTTPClient() }

// RunAt schedules the mutation or action called name in a transaction of its own, and returns an id for Cancel.
func (c *ActionContext) RunAt(dueTime time.Time, name string, arguments any) (id string, err error) {
	return c.scheduleJob(function.DueTime{Instant: dueTime}, name, arguments)
}

func (c *ActionContext) scheduleJob(dueTime function.DueTime, name string, arguments any) (id string, err error) {
	encoded, err := encodeArguments(name, arguments)
	if err != nil {
		return "", err
	}
	return c.call.Action.Host.Schedule(name, encoded, dueTime)
}

// Now returns the server's current time, which a test can advance.
func (c *ActionContext) Now() time.Time { return c.call.Action.Host.GetTime() }

// RunAfter is RunAt at Now plus delay. If the server's clock is behind the database's time, delay counts from the latter.
func (c *ActionContext) RunAfter(delay time.Duration, name string, arguments any) (id string, err error) {
	now := c.Now()
	return c.scheduleJob(function.DueTime{Instant: now.Add(delay), DelayStart: now}, name, arguments)
}

// Cancel removes a job in a transaction of its own, and reports whether there was one.
func (c *ActionContext) Cancel(id string) (bool, error) { return c.call.Action.Host.Cancel(id) }

func (c *ActionContext) runQuery(name string, arguments []byte) (*patch.Subresult, *patch.Recorder, error) {
	return adaptActionCall(c.call.Action.Host.RunQuery)(name, arguments)
}

// CallOption is an option of RunMutation.
type CallOption struct{ idempotencyKey string }

// IdempotencyKey makes a mutation commit once for key and the action's caller. For at least 7 days, a later call returns the
// first result without running the mutation. It fails if its arguments differ, except in a later attempt of the same job. An empty
// key has no effect.
func IdempotencyKey(key string) CallOption { return CallOption{key} }

// RunMutation runs the mutation called name, in either language, as one transaction of the action's caller. It may be internal.
func RunMutation[Result any](ctx *ActionContext, name string, arguments any, options ...CallOption) (result Result, err error) {
	if len(options) > 1 {
		return result, errors.New("RunMutation takes at most one IdempotencyKey")
	}
	key := append(options, CallOption{})[0].idempotencyKey
	return callFunction[Result](name, arguments, adaptActionCall(func(name string, encoded []byte) ([]byte, error) {
		return ctx.call.Action.Host.RunMutation(name, encoded, key)
	}))
}

// RunAction runs the action called name, in either language, on this server. It may be internal.
func RunAction[Result any](ctx *ActionContext, name string, arguments any) (Result, error) {
	return callFunction[Result](name, arguments, adaptActionCall(ctx.call.Action.Host.RunAction))
}
