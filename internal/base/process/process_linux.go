package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much the kernel may delay a timeout; its default is 50 µs. A thread of the Go runtime sleeps for 3 µs before
// it takes another's goroutine, and no third thread is woken meanwhile, so each hop of a commit can wait that long.
const timerSlack = 5 * time.Microsecond

func tuneSystem() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // fails in a build with cgo
	adviseHeap()
}
