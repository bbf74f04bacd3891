package cli

import (
	"bytes"
	"context"
	"io"
)

// callUntilCanceled returns the result of call, or abandons it once ctx ends. It is for I/O on pipes, which blocks for as
// long as the other process likes, and takes no context.
func callUntilCanceled[T any](ctx context.Context, call func() (T, error)) (zero T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// cancelableWriter fails once ctx ends, also while output blocks.
type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	data = bytes.Clone(data) // an abandoned write retains it
	return callUntilCanceled(w.ctx, func() (int, error) { return w.output.Write(data) })
}
