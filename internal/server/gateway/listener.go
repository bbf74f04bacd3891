package gateway

import (
	"math"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// maxReservedDescriptors bounds each of the two reserves of a descriptorQuota, which is otherwise an eighth of the limit.
const maxReservedDescriptors = 512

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

// socketListener makes a socket of each accepted connection. While semaphore is full, connections wait in the kernel.
type socketListener struct {
	net.Listener
	semaphore chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *socketListener) Accept() (net.Conn, error) {
	select {
	case l.semaphore <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.semaphore
		return nil, err
	}
	limitUnsentBytes(conn)
	return &socket{Conn: conn, semaphore: l.semaphore}, nil
}

func (l *socketListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
