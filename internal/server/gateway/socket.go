package gateway

import (
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/poller"
)

// errWouldBlock is a temporary net.Error, so TLS above a socket keeps its state and can read again.
var errWouldBlock error = syscall.EAGAIN

// socket is a TCP connection that can be detached from the runtime's poller, and then never blocks:
// Read returns errWouldBlock, and what the kernel does not accept of a Write goes to a backlog. TLS
// runs above a socket, and so gains the same property.
type socket struct {
	net.Conn
	isDetached bool // set before the socket is shared
	header     headerState
	// While isUpgrading, Write appends to upgradeResponse, which then precedes the first write of the detached socket.
	isUpgrading     bool
	upgradeResponse []byte

	// idleSockets.mutex guards these.
	idleElement *list.Element
	idleSince   time.Time

	// One goroutine at a time reads a detached socket, and only that one closes it.
	isDrained bool // a read would block, unless there was an event since
	isHungUp  atomic.Bool

	mutex sync.Mutex
	// descriptor is -1 after Close, so that it is never used after the system has reassigned it.
	descriptor int
	sentCount  int64 // of the bytes that the kernel has accepted since detach
	backlog    []byte
	semaphore  chan struct{} // of the descriptorQuota, or nil after Close
}

// getSocket returns the socket of an accepted connection, which may be below TLS.
func getSocket(stream net.Conn) *socket {
	if secure, ok := stream.(*tls.Conn); ok {
		stream = secure.NetConn()
	}
	return stream.(*socket)
}

// maxUnsentBytes bounds what the kernel queues beyond the data in flight. Updates coalesce only once it refuses more, and by
// default it takes megabytes.
const maxUnsentBytes = 32 << 10

// setSocketOptions fails only for a connection that has ended, which its first read reports.
func setSocketOptions(conn net.Conn) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			poller.UseLinearTimeouts(int(descriptor)) // a phone would take two losses in a row for a silent server
		})
	}
}

// detach replaces Conn with a duplicate of its descriptor, which the runtime does not know.
func (s *socket) detach() error {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return fmt.Errorf("access the socket: %w", err)
	}
	controlError := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlError, err); err != nil {
		return fmt.Errorf("duplicate the socket: %w", err)
	}
	s.isDetached = true
	return s.Conn.Close()
}

func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if semaphore := s.semaphore; semaphore != nil {
		s.semaphore = nil
		defer func() { <-semaphore }()
	}
	if !s.isDetached {
		return s.Conn.Close()
	}
	descriptor := s.descriptor
	s.descriptor, s.backlog = -1, nil
	return unix.Close(descriptor)
}

// endOutput half-closes a detached socket.
func (s *socket) endOutput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = unix.Shutdown(s.descriptor, unix.SHUT_WR) // fails only if the connection has ended
}

// CloseWrite lets net/http finish an error response to a client that is still sending.
func (s *socket) CloseWrite() error {
	return s.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (s *socket) Read(buffer []byte) (int, error) {
	switch {
	case !s.isDetached:
		return s.readWithinHeaderLimit(buffer)
	case s.isDrained:
		return 0, errWouldBlock
	}
	count, err := poller.Receive(s.descriptor, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	s.isDrained = count < len(buffer) && !s.isHungUp.Load()
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isDetached && s.isUpgrading {
		s.upgradeResponse = append(s.upgradeResponse, data...)
		return len(data), nil
	}
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rest := data
	if s.upgradeResponse != nil {
		rest, s.upgradeResponse = append(s.upgradeResponse, data...), nil
	}
	if len(s.backlog) == 0 {
		count, err := s.send(rest)
		if err != nil {
			return 0, err
		}
		rest = rest[count:]
	}
	s.backlog = append(s.backlog, rest...)
	return len(data), nil
}

// send writes until the socket is full, so that the poller will report when it no longer is.
func (s *socket) send(data []byte) (sentCount int, err error) {
	for sentCount < len(data) && err == nil {
		var count int
		count, err = poller.Send(s.descriptor, data[sentCount:])
		sentCount += count
	}
	s.sentCount += int64(sentCount)
	if errors.Is(err, errWouldBlock) {
		return sentCount, nil
	}
	return sentCount, err
}

// growBacklog makes room for byteCount more bytes in a backlog that has begun, so that many writes do not each copy it.
func (s *socket) growBacklog(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.backlog) > 0 {
		s.backlog = slices.Grow(s.backlog, byteCount)
	}
}

// countBytes returns how many bytes of a detached socket were written, and how many of those the peer has acknowledged.
func (s *socket) countBytes() (acknowledgedCount, writtenCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return math.MaxInt64, 0
	}
	return s.sentCount - int64(poller.CountUnacknowledged(s.descriptor)), s.sentCount + int64(len(s.backlog))
}

// countWrittenBytes is the second result of countBytes, without its system call.
func (s *socket) countWrittenBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sentCount + int64(len(s.backlog))
}

func (s *socket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// writeBacklog returns how many bytes the kernel accepted.
func (s *socket) writeBacklog() (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, err := s.send(s.backlog)
	if s.backlog = s.backlog[count:]; len(s.backlog) == 0 {
		s.backlog = nil
	}
	return count, err
}
