package poller

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/host"
)

// The sum of these is below the 10 ms after which the runtime takes the processor of a goroutine that has not yielded.
const (
	threadWaitTimeout = 3 * time.Millisecond
	yieldInterval     = 5 * time.Millisecond
)

// meanWaitCount is about the number of waits in waitHabit.meanTime.
const meanWaitCount = 16

// threadWaiterCount is the number of goroutines that hold a processor while they wait.
var threadWaiterCount atomic.Int32

// waitHabit lets a goroutine that is woken often wait in a system call, where it keeps its thread and its processor. The kernel then
// wakes just that thread. The runtime would wake two or three, of which the others only search for work.
// Such a call also wakes the runtime's monitor thread, so a goroutine with long waits makes none. Nor does any goroutine while half
// of the processors are held in this way.
type waitHabit struct {
	meanTime  time.Duration // of the recent waits
	yieldTime time.Time
}

// wait calls waitInRuntime unless waitOnThread, which must end after threadWaitTimeout, has reported an event.
func (h *waitHabit) wait(waitOnThread func() bool, waitInRuntime func()) {
	startTime := time.Now()
	defer func() { h.meanTime += (time.Since(startTime) - h.meanTime) / meanWaitCount }()
	if h.meanTime < threadWaitTimeout/2 {
		if startTime.Sub(h.yieldTime) >= yieldInterval {
			h.yieldTime = startTime
			runtime.Gosched()
		}
		hasEvent := 2*int(threadWaiterCount.Add(1)) <= runtime.GOMAXPROCS(0) && waitOnThread()
		if threadWaiterCount.Add(-1); hasEvent {
			return
		}
	}
	waitInRuntime()
}

// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
const futexWait, futexWake = 128, 129

type threadSignal struct {
	host.Signal
	habit waitHabit
	// isOnThread is 1 from before the waiter's last check of Signal until a Notify. It is the futex word.
	isOnThread atomic.Uint32
}

// NewThreadSignal wraps a signal of the operating system's Host, whose waits without a timeout then follow a waitHabit.
func NewThreadSignal(signal host.Signal) host.Signal { return &threadSignal{Signal: signal} }

func (s *threadSignal) Notify() {
	if s.Signal.Notify(); s.isOnThread.Swap(0) == 1 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isOnThread)), futexWake, 1)
	}
}

func (s *threadSignal) Wait(timeout time.Duration) bool {
	if timeout != host.Forever {
		return s.Signal.Wait(timeout)
	}
	s.habit.wait(s.waitOnThread, func() { s.Signal.Wait(host.Forever) })
	return true
}

func (s *threadSignal) waitOnThread() bool {
	s.isOnThread.Store(1)
	defer s.isOnThread.Store(0)
	if s.Signal.Wait(0) {
		return true
	}
	timeout := unix.NsecToTimespec(int64(threadWaitTimeout))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isOnThread)), futexWait, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	return s.Signal.Wait(0) // whatever has ended the call
}
