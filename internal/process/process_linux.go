package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much the kernel may delay a timeout. The Go runtime's monitor thread sleeps for 20 µs
// at a time while any goroutine runs or is in a system call, and with the default slack of 50 µs those
// wake-ups are a third of a node's context switches.
const timerSlack = 500 * time.Microsecond

// Tune applies the settings. Call it once, before the heap grows.
func Tune() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // fails in a build with cgo
	adviseHeap()
}
