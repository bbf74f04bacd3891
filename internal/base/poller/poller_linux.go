package poller

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller is a set of sockets. One goroutine at a time may call Poll or Wait.
type Poller struct {
	sockets int // an epoll instance
	// gate is an epoll instance that holds sockets, and that the runtime polls. It is armed only
	// during Wait, so that events wake no thread at other times.
	gate    *os.File
	rawGate syscall.RawConn
	events  [maxEventCount]unix.EpollEvent
	habit   waitHabit // of WaitOnThread
}

// New returns an empty Poller.
func New() (*Poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create an epoll instance: %w", err), unix.Close(sockets))
	}
	err = errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}))
	p := &Poller{sockets: sockets, gate: os.NewFile(uintptr(gate), "epoll")}
	if err == nil {
		p.rawGate, err = p.gate.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("nest epoll instances: %w", err), p.Close())
	}
	return p, nil
}

// Add watches a socket until it is closed. Its first Event follows at once.
func (p *Poller) Add(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// Poll appends the pending events to events. It does not block.
func (p *Poller) Poll(events []Event) ([]Event, error) { return p.appendEvents(events, 0) }

func (p *Poller) appendEvents(events []Event, timeout time.Duration) ([]Event, error) {
	for ; ; timeout = 0 {
		count, err := collectEvents(p.sockets, p.events[:], timeout)
		if err != nil {
			return events, fmt.Errorf("poll sockets: %w", err)
		}
		for _, event := range p.events[:count] {
			events = append(events, Event{int(event.Fd), event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0})
		}
		if count < len(p.events) {
			return events, nil
		}
	}
}

func collectEvents(instance int, events []unix.EpollEvent, timeout time.Duration) (int, error) {
	for {
		var count uintptr
		var errno syscall.Errno
		if timeout == 0 { // see transfer
			count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		} else {
			count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeout.Milliseconds()), 0, 0)
		}
		if errno == 0 {
			return int(count), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// Wait is Poll, but first blocks until there may be an event, or Interrupt has been called.
func (p *Poller) Wait(events []Event) ([]Event, error) {
	var gateError error
	err := p.rawGate.Read(func(gate uintptr) (isDone bool) {
		var count int
		// Collecting the gate's event disarms it.
		if count, gateError = collectEvents(int(gate), p.events[:1], 0); count == 0 {
			gateError = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return count > 0 || gateError != nil
	})
	if err = errors.Join(err, gateError); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return events, fmt.Errorf("wait for sockets: %w", err)
	}
	return p.Poll(events)
}

// WaitOnThread is Wait for a goroutine that handles the events itself. See waitHabit.
func (p *Poller) WaitOnThread(events []Event) (_ []Event, err error) {
	count := len(events)
	p.habit.wait(func() bool {
		events, err = p.appendEvents(events, threadWaitTimeout)
		return len(events) > count || err != nil
	}, func() { events, err = p.Wait(events) })
	return events, err
}

// Interrupt ends the current and every later Wait.
func (p *Poller) Interrupt() {
	_ = p.gate.SetReadDeadline(time.Now()) // fails only after Close
}

// Close must not run concurrently with another method but Interrupt.
func (p *Poller) Close() error { return errors.Join(p.gate.Close(), unix.Close(p.sockets)) }

// CountUnacknowledged returns how many bytes of earlier calls of Send the peer has yet to acknowledge, or 0 for a closed socket.
func CountUnacknowledged(descriptor int) int {
	count, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
	return count
}
