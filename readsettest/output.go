package readsettest

import (
	"io"
	"sync"
	"testing"
)

// testOutput discards what is written after its test, as by an action that ignores its context. The test's own writer would panic.
type testOutput struct {
	mutex  sync.Mutex
	target io.Writer
}

func newTestOutput(t testing.TB) *testOutput {
	output := &testOutput{target: t.Output()}
	t.Cleanup(func() {
		output.mutex.Lock()
		defer output.mutex.Unlock()
		output.target = io.Discard
	})
	return output
}

func (o *testOutput) Write(text []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.target.Write(text)
}
