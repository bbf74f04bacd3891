package batch

import "sync/atomic"

// Flusher runs a function on behalf of several tasks, one call at a time, so that what it sends stays in
// order. A task that finds it running does not wait: the running task calls it once more instead.
type Flusher struct {
	run          func()
	requestCount atomic.Int64
}

// NewFlusher returns a Flusher. run must not block.
func NewFlusher(run func()) *Flusher { return &Flusher{run: run} }

// Flush ensures that a call of the function starts after this call did.
func (f *Flusher) Flush() {
	if f.requestCount.Add(1) > 1 {
		return
	}
	for count := int64(1); count > 0; count = f.requestCount.Add(-count) {
		f.run()
	}
}
