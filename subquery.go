package readset

import (
	"errors"
	"fmt"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// RawResult is the undecoded result of a subquery. A query that only includes such a result in its own saves decoding and
// encoding it, and does not run again when only that result changes. Do not inspect a RawResult through reflection, as
// reflect.DeepEqual does.
type RawResult = codec.RawResult

// RunQuery runs the Go query called name, which may be internal, and decodes its JSON result. The query has the snapshot and
// the caller of ctx, and sees the writes of a calling mutation. Queries that call it with equal arguments at one timestamp
// share one run, if they agree on the claims that it reads. An *Error of the query is returned with its Data as a RawResult.
func RunQuery[Result any](ctx Context, name string, arguments any) (result Result, err error) {
	encoded, err := encodeArguments(name, arguments)
	if err != nil {
		return result, err
	}
	current := ctx.getRun()
	subresult, err := current.session.RunQuery(current.program, name, encoded)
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
	recorder := current.call.Recorder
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
