// Package coroutine calls code that may end its goroutine with runtime.Goexit, which no recover stops.
package coroutine

import (
	"iter"
	"runtime"
)

// maxLeakedThreadLockCount is the number of calls of runtime.LockOSThread that a function may leave unmatched. The runtime ends
// the process if a coroutine yields while it is locked to its thread, and does not report the count.
const maxLeakedThreadLockCount = 8

// Runner calls functions on a second goroutine. The caller's thread switches to it directly, without the scheduler, and its
// stack is reused, so a call costs two switches and no allocation. The zero value is ready. One task at a time may use it.
type Runner struct {
	function func()
	resume   func() (hasReturned, isAlive bool) // nil while there is no goroutine
	stop     func()
}

// Call calls function, which must not panic or use r. It returns false if function called runtime.Goexit, after its deferred
// calls have run. A nil Runner starts a goroutine for this call alone.
func (r *Runner) Call(function func()) (hasReturned bool) {
	if r == nil {
		r = &Runner{}
		defer r.Close()
	}
	if r.resume == nil {
		r.resume, r.stop = iter.Pull(r.serveCalls)
	}
	r.function = function
	hasReturned, _ = r.resume()
	r.function = nil
	if !hasReturned {
		go r.stop() // iter.Pull passes the exit on to the goroutine that lets it finish
		r.resume, r.stop = nil, nil
	}
	return hasReturned
}

func (r *Runner) serveCalls(yield func(hasReturned bool) bool) {
	suspend := func(hasReturned bool) (isResumed bool) {
		for range maxLeakedThreadLockCount {
			runtime.UnlockOSThread()
		}
		return yield(hasReturned)
	}
	isCalling := true
	defer func() {
		if recovered := recover(); recovered != nil {
			panic(recovered)
		}
		if isCalling {
			suspend(false)
		}
	}()
	for isCalling {
		r.function()
		isCalling = suspend(true)
	}
}

// Close ends the goroutine. A later Call starts another.
func (r *Runner) Close() {
	if r.stop != nil {
		r.stop()
		r.resume, r.stop = nil, nil
	}
}
