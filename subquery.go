package readset

import (
	"errors"
	"fmt"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// RawResult is the undecoded result of a subquery. A query that only includes such a result in its own saves decoding and
// encoding it, and does not run again when only that result changes. A run that uses reflection on a RawResult is not patched.
type RawResult = codec.RawResult

// RunQuery runs the Go query called name, which may be internal, and decodes its JSON result. The query has the snapshot and
// the caller of ctx, and sees the writes of a calling mutation. Queries that call it with equal arguments at one timestamp
// share one run, if they agree on the claims that it reads. An *Error of the query is returned with its Data as a RawResult.
//
// In an action, the query may be in either language, and sees every commit that precedes the call.
func RunQuery[Result any](ctx Caller, name string, arguments any) (Result, error) {
	return callFunction[Result](name, arguments, ctx.runQuery)
}

// invoker runs a function, and returns its result with the Recorder of the calling run, which may be nil.
type invoker func(name string, arguments []byte) (*patch.Subresult, *patch.Recorder, error)

// adaptActionCall returns an invoker for a method of function.ActionHost.
func adaptActionCall(call func(name string, arguments []byte) ([]byte, error)) invoker {
	return func(name string, arguments []byte) (*patch.Subresult, *patch.Recorder, error) {
		text, err := call(name, arguments)
		return &patch.Subresult{Text: text}, nil, err
	}
}

// callFunction encodes the arguments of call, and decodes its result.
func callFunction[Result any](name string, arguments any, call invoker) (result Result, err error) {
	encoded, err := encodeArguments(name, arguments)
	if err != nil {
		return result, err
	}
	subresult, recorder, err := call(name, encoded)
	if thrown, isThrown := errors.AsType[*function.Error](err); isThrown && thrown.IsApplicationError {
		rethrown := &Error{Message: thrown.Message}
		if thrown.Data != nil {
			rethrown.Data = codec.NewRawResult(thrown.Data, patch.Untraced)
		}
		return result, rethrown
	}
	if err != nil {
		return result, err
	}
	recorder.Complete()
	if raw, isRaw := any(&result).(*RawResult); isRaw {
		*raw = codec.NewRawResult(subresult.Text, recorder.GetOrigin(recorder.TraceSubresult(subresult, 1, patch.Whole), 0))
		return result, nil
	}
	if err := codec.Unmarshal(subresult.Text, &result); err != nil {
		return result, fmt.Errorf("decode the result of %q: %w", name, err)
	}
	return result, nil
}
