//go:build darwin || freebsd || openbsd

package poller

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/host"
)

// waitTimeout bounds a Wait, which makes Interrupt unnecessary.
const waitTimeout = 100 * time.Millisecond

// Poller is a set of sockets. One goroutine at a time may call Poll or Wait.
type Poller struct {
	sockets int // a kqueue
	events  [maxEventCount]unix.Kevent_t
}

// New returns an empty Poller.
func New() (*Poller, error) {
	sockets, err := unix.Kqueue()
	if err != nil {
		return nil, fmt.Errorf("create a kqueue: %w", err)
	}
	return &Poller{sockets: sockets}, nil
}

// Add watches a socket until it is closed. Its first Event follows at once.
func (p *Poller) Add(descriptor int) error {
	var changes [2]unix.Kevent_t
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, unix.EV_ADD|unix.EV_CLEAR)
	unix.SetKevent(&changes[1], descriptor, unix.EVFILT_WRITE, unix.EV_ADD|unix.EV_CLEAR)
	if _, err := unix.Kevent(p.sockets, changes[:], nil, nil); !errors.Is(err, unix.EINTR) {
		return err
	}
	return nil // an interrupted call has applied its changes
}

// Poll appends the pending events to events. It does not block.
func (p *Poller) Poll(events []Event) ([]Event, error) { return p.collectEvents(events, 0) }

// Wait is Poll, but first blocks until there may be an event, or Interrupt has been called.
func (p *Poller) Wait(events []Event) ([]Event, error) { return p.collectEvents(events, waitTimeout) }

// WaitOnThread is Wait.
func (p *Poller) WaitOnThread(events []Event) ([]Event, error) { return p.Wait(events) }

func (p *Poller) collectEvents(events []Event, timeout time.Duration) ([]Event, error) {
	for ; ; timeout = 0 {
		count, err := unix.Kevent(p.sockets, nil, p.events[:], new(unix.NsecToTimespec(int64(timeout))))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return events, fmt.Errorf("poll sockets: %w", err)
		}
		for _, event := range p.events[:count] {
			events = append(events, Event{int(event.Ident), event.Flags&unix.EV_EOF != 0})
		}
		if count < len(p.events) {
			return events, nil
		}
	}
}

// Interrupt ends the current and every later Wait, within waitTimeout.
func (*Poller) Interrupt() {}

// Close must not run concurrently with another method but Interrupt.
func (p *Poller) Close() error { return unix.Close(p.sockets) }

// NewThreadSignal returns signal. These systems have no common call for a wait on a thread.
func NewThreadSignal(signal host.Signal) host.Signal { return signal }

// Send writes to a non-blocking socket.
func Send(descriptor int, data []byte) (int, error) {
	count, err := unix.Write(descriptor, data)
	return max(count, 0), err
}

// Receive reads from a non-blocking socket.
func Receive(descriptor int, buffer []byte) (int, error) {
	count, err := unix.Read(descriptor, buffer)
	return max(count, 0), err
}

// CountUnacknowledged returns 0, since these systems have no common call for it.
func CountUnacknowledged(int) int { return 0 }

// UseLinearTimeouts does nothing, since only Linux has them.
func UseLinearTimeouts(int) {}
