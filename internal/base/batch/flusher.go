package batch

import (
	"sync/atomic"

	"github.com/readset/readset/internal/base/host"
)

// maxInlineCallCount bounds the calls that one Flush makes. Its caller may be the task that reads a connection or syncs the
// log, and on a busy process some other task requests a further call during nearly every one.
const maxInlineCallCount = 4

// Flusher runs a function on behalf of several tasks, one call at a time, so that what it sends stays in
// order. A task that finds it running does not wait: the running task calls it once more instead.
type Flusher struct {
	host         host.Host
	run          func()
	requestCount atomic.Int64
}

// NewFlusher returns a Flusher. run must not block.
func NewFlusher(h host.Host, run func()) *Flusher { return &Flusher{host: h, run: run} }

// Flush ensures that a call of the function starts after this call did.
func (f *Flusher) Flush() {
	if f.requestCount.Add(1) > 1 {
		return
	}
	for range maxInlineCallCount {
		if !f.serveRequests() {
			return
		}
	}
	f.host.Go(func() {
		for f.serveRequests() {
		}
	})
}

// serveRequests makes one call for the requests so far, and reports whether more have arrived meanwhile.
func (f *Flusher) serveRequests() bool {
	count := f.requestCount.Load()
	f.run()
	return f.requestCount.Add(-count) > 0
}
