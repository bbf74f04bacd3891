package gateway

import (
	"container/list"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/membership"
)

const (
	// maxReservedDescriptors bounds each of the two reserves of a descriptorQuota, which is otherwise an eighth of the limit.
	maxReservedDescriptors = 512
	// minIdleTime is how long a socket has for its next HTTP header while no descriptor is free.
	minIdleTime = time.Second
)

// descriptorQuota keeps the sockets of clients below the process's limit of open files. One reserve is for the server's own
// connections, such as those to storage. A second is for sockets that serve one request, such as a health check or a refusal.
type descriptorQuota struct {
	openFileLimit      int
	maxPersistentCount int
	semaphore          chan struct{} // has one element per open socket, and one for a pending Accept
}

func newDescriptorQuota(openFileLimit int) descriptorQuota {
	reservedCount := min(openFileLimit/8, maxReservedDescriptors)
	return descriptorQuota{openFileLimit, openFileLimit - 2*reservedCount, make(chan struct{}, openFileLimit-reservedCount)}
}

func getOpenFileLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	return int(min(limit.Cur, math.MaxInt32))
}

// checkPersistentSocket returns an error if an accepted socket must close after its current request.
func (q *descriptorQuota) checkPersistentSocket() *function.Error {
	if len(q.semaphore) <= q.maxPersistentCount {
		return nil
	}
	return function.NewError(errorcode.Overloaded, "this server has reached the %d sockets that its limit of %d open files allows",
		q.maxPersistentCount, q.openFileLimit)
}

// idleSockets holds the sockets that await an HTTP header, oldest first. It is safe for concurrent use.
type idleSockets struct {
	mutex   sync.Mutex
	sockets list.List
}

func (q *idleSockets) setIdle(s *socket, isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.idleElement != nil {
		q.sockets.Remove(s.idleElement)
		s.idleElement = nil
	}
	if isIdle {
		s.idleElement, s.idleSince = q.sockets.PushBack(s), time.Now()
	}
}

// closeOldest closes the oldest socket if it has been idle for minIdleTime. It returns the delay until the next call.
func (q *idleSockets) closeOldest() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sockets.Len() == 0 {
		return minIdleTime
	}
	s := q.sockets.Front().Value.(*socket)
	if remaining := minIdleTime - time.Since(s.idleSince); remaining > 0 {
		return remaining
	}
	q.sockets.Remove(s.idleElement)
	s.idleElement = nil
	_ = s.Close() // fails only if it is already closed
	return 0
}

// socketListener makes a socket of each accepted connection. While semaphore is full, connections wait in the kernel, and
// idle sockets are closed for them.
type socketListener struct {
	net.Listener
	semaphore chan struct{}
	idle      *idleSockets
	// isDeferred also leaves connections in the kernel, while a server that lacks CPU moves its clients. A load balancer sends
	// a share of their dials back, and those handshakes would keep the server from asking the other clients.
	isDeferred *atomic.Bool
	closed     chan struct{}
	closeOnce  sync.Once
}

func (l *socketListener) Accept() (net.Conn, error) {
	if !l.acquireDescriptor() {
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.semaphore
		return nil, err
	}
	setSocketOptions(conn)
	return &socket{Conn: conn, semaphore: l.semaphore}, nil
}

// acquireDescriptor fails only after Close. Only Accept adds to semaphore.
func (l *socketListener) acquireDescriptor() bool {
	for {
		var retry <-chan time.Time
		semaphore := l.semaphore
		if l.isDeferred.Load() {
			retry, semaphore = time.After(membership.SampleInterval), nil
		} else if len(semaphore) == cap(semaphore) {
			retry = time.After(l.idle.closeOldest())
		}
		select {
		case semaphore <- struct{}{}:
			return true
		case <-l.closed:
			return false
		case <-retry:
		}
	}
}

func (l *socketListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
