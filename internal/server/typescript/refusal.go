package typescript

import (
	"errors"
	"slices"
	"strings"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// refusal ends a run that asks for something that the runtime does not support. It is no exception, because
// libraries catch those and return "Invalid Date" or false, which would be a wrong result.
type refusal struct{ cause *function.Error }

func (r *refusal) Error() string { return r.cause.Error() }

// overflowMessage is in the exception that the engine throws at the limit of the call depth.
const overflowMessage = "stack overflow"

// newCaughtOverflowError replaces the outcome of code that has caught that exception. Node.js allows a greater depth, and might
// have given another result.
func newCaughtOverflowError() *function.Error {
	const message = overflowMessage + ": the calls reached the limit of their depth, which fails the run even if the exception is caught"
	return &function.Error{Code: errorcode.FunctionError, Message: message, Detail: message}
}

// unsupportedGlobals are the variables of Node.js that functions lack.
var unsupportedGlobals = strings.Fields(`
	AbortController AbortSignal AsyncDisposableStack Atomics Blob BroadcastChannel Buffer ByteLengthQueuingStrategy
	CompressionStream CountQueuingStrategy Crypto CryptoKey CustomEvent DecompressionStream DisposableStack Event EventTarget
	File FinalizationRegistry FormData Headers MessageChannel MessageEvent MessagePort PerformanceObserver ReadableStream
	Request Response SharedArrayBuffer SubtleCrypto Temporal TextDecoderStream TextEncoderStream TransformStream URLPattern
	WeakRef WebAssembly WebSocket WritableStream
	clearImmediate clearInterval clearTimeout fetch performance process setImmediate setInterval setTimeout`)

// refuse returns the error with which a host function ends the run. It adds the current stack to cause.
func (i *instance) refuse(cause *function.Error) error {
	cause.IsUnsupported = true
	if exception, hasStack := errors.AsType[*quickjs.Exception](i.toException(cause, nil)); hasStack {
		cause.Detail = i.describeException(exception).Detail
	}
	return &refusal{cause}
}

func (i *instance) refuseWithMessage(arguments []quickjs.Value) (quickjs.Value, error) {
	const maxMessageBytes = 1 << 10
	message, _ := i.vm.GetString(arguments[0])
	return quickjs.Undefined, i.refuse(function.NewUsageError("%s", truncate(message, maxMessageBytes)))
}

// refuseArgumentCount fails the run, since Node.js allows more arguments, and might have given another result than a catch block.
func (i *instance) refuseArgumentCount() error {
	return i.refuse(function.NewUsageError("a call has more than the limit of %d arguments; use a loop instead of ... or apply()", quickjs.MaxArgumentCount))
}

func (i *instance) checkUndefinedVariable(name string) error {
	if !slices.Contains(unsupportedGlobals, name) {
		return nil
	}
	switch {
	case name == "process":
		return i.refuse(function.NewUsageError("process is not supported in top-level code; read process.env inside the handler"))
	case i.actionRuntime != quickjs.Value{}:
		return i.refuse(function.NewUsageError("%s is not supported in functions and their modules", name))
	}
	return i.refuse(function.NewUsageError("%s is not supported in queries, mutations and their modules", name))
}
