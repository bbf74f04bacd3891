package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/poller"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

// pollInterval is the longest delay of a simulated link. Its sockets are real, but a wait for the kernel would stop virtual time.
const pollInterval = 5 * time.Millisecond

func pollForEvents(sockets *poller.Poller, events []poller.Event) ([]poller.Event, error) {
	time.Sleep(pollInterval)
	return sockets.Poll(events)
}

// polledConn is one end of a socket pair.
type polledConn struct {
	*net.UnixConn
	isSilent     *atomic.Bool // holds back what it would read
	readDeadline atomic.Pointer[time.Time]
}

func newPolledConn(descriptor int, isSilent *atomic.Bool) (*polledConn, error) {
	file := os.NewFile(uintptr(descriptor), "")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return &polledConn{UnixConn: conn.(*net.UnixConn), isSilent: isSilent}, nil
}

func (c *polledConn) Read(buffer []byte) (count int, err error) {
	raw, _ := c.SyscallConn() // Control reports a closed socket
	for ; ; time.Sleep(pollInterval) {
		if deadline := c.readDeadline.Load(); deadline != nil && !deadline.IsZero() && !time.Now().Before(*deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		err = errWouldBlock
		controlErr := raw.Control(func(descriptor uintptr) {
			if !c.isSilent.Load() {
				count, err = poller.Receive(int(descriptor), buffer)
			}
		})
		switch {
		case controlErr != nil:
			return 0, controlErr
		case count == 0 && err == nil:
			return 0, io.EOF
		case !errors.Is(err, errWouldBlock):
			return count, err
		}
	}
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return nil
}

func (c *polledConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (*polledConn) SetWriteDeadline(time.Time) error       { return nil } // no test fills a socket

// simulatedListener accepts the sockets of its dial.
type simulatedListener struct {
	isSilent  atomic.Bool // clients receive nothing
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *simulatedListener) dial(context.Context) (net.Conn, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	local, localErr := newPolledConn(descriptors[0], &l.isSilent)
	remote, remoteErr := newPolledConn(descriptors[1], new(atomic.Bool))
	if err := errors.Join(localErr, remoteErr); err != nil {
		return nil, err
	}
	select {
	case l.accepted <- remote:
		return local, nil
	case <-l.closed:
		return nil, errors.Join(syscall.ECONNREFUSED, local.Close(), remote.Close())
	}
}

func (l *simulatedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *simulatedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (*simulatedListener) Addr() net.Addr { return &net.UnixAddr{} }

// storageLink is one server's view of a store, from which it can be cut off.
type storageLink struct {
	*kvtest.Store

	// cutStamp is nil unless the link is cut. The scheduler reads it under locks that observer takes, so mutex must not guard it.
	cutStamp atomic.Pointer[kv.Stamp]

	mutex       sync.Mutex
	observer    func(*kv.FeedUpdate)
	heldUpdates []*kv.FeedUpdate
}

func (l *storageLink) setCut(isCut bool) {
	stamp := l.Store.GetNewestStamp()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, update := range l.heldUpdates {
		l.observer(update)
	}
	if l.heldUpdates = nil; isCut {
		l.cutStamp.Store(&stamp)
	} else {
		l.cutStamp.Store(nil)
	}
}

func (l *storageLink) isCut() bool { return l.cutStamp.Load() != nil }

func callOverLink[Result any](l *storageLink, timeout time.Duration, call func() (Result, error)) (result Result, err error) {
	for startTime := time.Now(); time.Since(startTime) <= timeout; time.Sleep(pollInterval) {
		if !l.isCut() {
			return call()
		}
	}
	return result, kv.ErrUnavailable
}

func (l *storageLink) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	l.observer = observer
	l.Store.Follow(from, func(update *kv.FeedUpdate) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.isCut() {
			l.heldUpdates = append(l.heldUpdates, update)
		} else {
			observer(update)
		}
	})
}

func (l *storageLink) GetNewestStamp() kv.Stamp {
	if stamp := l.cutStamp.Load(); stamp != nil {
		return *stamp
	}
	return l.Store.GetNewestStamp()
}

func (l *storageLink) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	return callOverLink(l, timeout, func() (kv.Stamp, error) { return l.Store.GetFreshStamp(timeout) })
}

func (l *storageLink) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	return callOverLink(l, timeout, func() ([]kv.ReadResult, error) { return l.Store.Read(at, ranges, timeout) })
}

func (l *storageLink) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	kvtest.TryRead(host.NewSystem(), l, at, ranges, timeout, done)
}

func (l *storageLink) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	return callOverLink(l, timeout, func() (kv.CommitResult, error) { return l.Store.Commit(transaction, timeout) })
}

func (l *storageLink) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() { done(l.Commit(transaction, timeout)) }()
}
