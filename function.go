package readset

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"runtime"
	"runtime/debug"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// Query declares a function that clients can call and subscribe to. name has the form
// "module:export". Arguments is a struct, or a map.
func Query[Arguments, Result any](app *App, name string, handler func(*QueryContext, Arguments) (Result, error)) {
	declareFunction(app, name, function.Query, false, adaptQuery(handler))
}

// InternalQuery declares a query that only the admin can call.
func InternalQuery[Arguments, Result any](app *App, name string, handler func(*QueryContext, Arguments) (Result, error)) {
	declareFunction(app, name, function.Query, true, adaptQuery(handler))
}

// Mutation declares a transaction that clients can call. If handler returns an error, none of its
// writes take effect. It runs again after a conflict, so it must have no other side effects.
func Mutation[Arguments, Result any](app *App, name string, handler func(*MutationContext, Arguments) (Result, error), options ...FunctionOption) {
	declareFunction(app, name, function.Mutation, false, handler)
	app.applyOptions(name, options)
}

// InternalMutation declares a mutation that only the admin and the scheduler can call.
func InternalMutation[Arguments, Result any](app *App, name string, handler func(*MutationContext, Arguments) (Result, error)) {
	declareFunction(app, name, function.Mutation, true, handler)
}

// Error is an error for the caller, who receives its Message and Data. Of any other error that a
// function returns, the caller learns only that the function failed.
type Error struct {
	Message string
	Data    any // encoded as JSON; may be nil
}

// NewError returns an *Error.
func NewError(message string, data any) error { return &Error{Message: message, Data: data} }

func (e *Error) Error() string { return e.Message }

var functionNamePattern = regexp.MustCompile(`^[\pL\pN_./-]+:[\pL\pN_$]+$`)

type functionDeclaration struct {
	kind       function.Kind
	isInternal bool
	arguments  *schema.Validator
	home       *schema.RequestHome // or nil
	rateLimit  *function.RateLimit // or nil
	// legacyArguments implements function.LegacyArgumentChecker.
	legacyArguments *schema.Validator
	// invoke appends the JSON result to dst.
	invoke func(current *run, arguments, dst []byte) ([]byte, error)
	// invokeAction replaces invoke in a function with effects.
	invokeAction func(*ActionContext) ([]byte, error)
	policy       function.ActionPolicy
}

func adaptQuery[Arguments, Result any](
	handler func(*QueryContext, Arguments) (Result, error),
) func(*MutationContext, Arguments) (Result, error) {
	return func(ctx *MutationContext, arguments Arguments) (Result, error) {
		return handler(&ctx.QueryContext, arguments)
	}
}

// declareSignature adds a declaration, to which the caller adds its handler.
func declareSignature[Arguments, Result any](app *App, name string, kind function.Kind, isInternal bool) (*functionDeclaration, codec.Typed[Arguments], codec.Typed[Result]) {
	if !functionNamePattern.MatchString(name) {
		app.recordFailure("function", name, errors.New(`the name must have the form "module:export"`))
	}
	if app.functions[name] != nil {
		app.recordFailure("function", name, errors.New("it is declared twice"))
	}
	argumentCodec, resultCodec := codec.For[Arguments](), codec.For[Result]()
	validator, err := argumentCodec.BuildArgumentValidator()
	app.recordFailure("function", name, err)
	app.recordFailure("function", name, resultCodec.CheckTracedOptions())
	app.functions[name] = &functionDeclaration{
		kind: kind, isInternal: isInternal, arguments: validator, legacyArguments: cmp.Or(argumentCodec.BuildLegacyArgumentValidator(), validator),
	}
	return app.functions[name], argumentCodec, resultCodec
}

func decodeArguments[Arguments any](argumentCodec codec.Typed[Arguments], text []byte, arguments *Arguments) error {
	if err := argumentCodec.DecodeArguments(text, arguments); err != nil {
		return function.NewError(errorcode.InvalidArguments, "args: %v", err)
	}
	return nil
}

// appendResult appends the JSON of a function's result to dst.
func appendResult[Result any](resultCodec codec.Typed[Result], dst []byte, result *Result) ([]byte, error) {
	dst, err := resultCodec.AppendJSON(dst, result)
	if errors.Is(err, codec.ErrTooLarge) {
		return nil, function.NewLimitError("the result exceeds the limit of %d bytes", table.MaxResultBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("encode the result: %w", err)
	}
	return dst, nil
}

func declareFunction[Arguments, Result any](
	app *App, name string, kind function.Kind, isInternal bool, handler func(*MutationContext, Arguments) (Result, error),
) {
	declared, argumentCodec, resultCodec := declareSignature[Arguments, Result](app, name, kind, isInternal)
	declared.invoke = func(current *run, arguments, dst []byte) (_ []byte, err error) {
		frame := &struct { // one allocation for all three
			ctx       MutationContext
			arguments Arguments
			result    Result
		}{}
		if err := decodeArguments(argumentCodec, arguments, &frame.arguments); err != nil {
			return nil, err
		}
		frame.ctx.run = current
		defer func() { frame.ctx.run = nil }() // a later run reuses current
		if frame.result, err = handler(&frame.ctx, frame.arguments); err != nil {
			return nil, err
		}
		return appendResult(resultCodec, dst, &frame.result)
	}
}

// boundFunction implements function.Function.
type boundFunction struct {
	*functionDeclaration
	program     *program
	version     uint64
	recurrences []recurrence.Declaration
	homeRule    *protocol.HomeRule
}

func (f *boundFunction) Kind() function.Kind { return f.kind }
func (f *boundFunction) IsInternal() bool    { return f.isInternal }
func (f *boundFunction) Version() uint64     { return f.version }

func (f *boundFunction) GetArgumentValidator() *schema.Validator { return f.arguments }

func (f *boundFunction) GetHomeRule() *protocol.HomeRule { return f.homeRule }

func (f *boundFunction) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	return f.arguments.CanonicalizeArguments(arguments)
}

func (f *boundFunction) CanonicalizeLegacyArguments(arguments []byte) ([]byte, error) {
	return f.legacyArguments.CanonicalizeArguments(arguments)
}

func (f *boundFunction) Run(call *function.Call) (function.Outcome, error) {
	if call.Action != nil {
		return f.runAction(call)
	}
	current := startRun(f.program, call, f.kind)
	defer current.release()
	if current.invoke == nil {
		current.invoke = current.invokeAndRecover
	}
	current.callee = f
	call.Coroutine.Call(current.invoke)
	result, thrown := current.result, current.thrown
	current.callee, current.result, current.thrown = nil, nil, nil
	return current.session.Finish(result, thrown)
}

// invocation passes a function and its outcome between a run's task and its coroutine, without an allocation.
type invocation struct {
	invoke func() // run.invokeAndRecover
	callee *boundFunction
	result []byte
	thrown *function.Error
}

func (r *run) invokeAndRecover() {
	hasReturned := false
	defer func() {
		if thrown := describeUnwinding(recover(), hasReturned); thrown != nil {
			r.thrown = thrown
		}
	}()
	r.result, r.thrown = r.callee.invokeAndEncode(r, r.call.Arguments)
	hasReturned = true
}

// isOnHandlerGoroutine reports whether invokeAndRecover is among its callers. It takes microseconds.
func isOnHandlerGoroutine() bool {
	expectedName := runtime.FuncForPC(reflect.ValueOf((*run).invokeAndRecover).Pointer()).Name()
	callers := make([]uintptr, 64)
	for runtime.Callers(0, callers) == len(callers) {
		callers = make([]uintptr, 2*len(callers))
	}
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		frame, hasMore := frames.Next()
		if frame.Function == expectedName || !hasMore {
			return frame.Function == expectedName
		}
	}
}

// describeUnwinding is for a deferred call. It returns nil unless the function has panicked or called runtime.Goexit.
func describeUnwinding(recovered any, hasReturned bool) *function.Error {
	if recovered != nil {
		return newOpaqueError(fmt.Sprintf("panic: %v\n%s", recovered, debug.Stack()))
	} else if !hasReturned {
		return newOpaqueError(fmt.Sprintf("the function called runtime.Goexit\n%s", debug.Stack()))
	}
	return nil
}

func (f *boundFunction) invokeAndEncode(current *run, arguments []byte) (result []byte, thrown *function.Error) {
	encoded, err := f.invoke(current, arguments, current.resultBuffer[:0])
	if current.session.Err() != nil {
		return nil, nil // Finish returns it
	}
	if err != nil {
		return nil, convertError(err)
	}
	if cap(encoded) > maxPooledBufferBytes {
		return encoded, nil
	}
	current.resultBuffer = encoded
	return bytes.Clone(encoded), nil
}

func convertError(err error) *function.Error {
	if application, ok := errors.AsType[*Error](err); ok {
		thrown := &function.Error{Code: errorcode.FunctionError, Message: application.Message, IsApplicationError: true}
		if application.Data != nil {
			if thrown.Data, err = codec.Marshal(application.Data); err != nil {
				return newOpaqueError(fmt.Sprintf("encode the data of error %q: %v", application.Message, err))
			}
		}
		return thrown
	}
	if refusal, ok := errors.AsType[*function.Error](err); ok {
		return refusal
	}
	return newOpaqueError(err.Error())
}

// newOpaqueError keeps detail, which may quote any row, from the caller.
func newOpaqueError(detail string) *function.Error {
	return &function.Error{Code: errorcode.FunctionError, Message: "the function failed", Detail: detail}
}
