package gateway

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// socket is a TCP connection whose Write can be made never to block: what the kernel does not
// accept goes to a backlog. A push is then written by the goroutine that computed it, with no
// hand-off. TLS runs above a socket, and so gains the same property.
type socket struct {
	net.Conn

	mutex sync.Mutex
	// descriptor is that of Conn, or -1 once Close has begun, so that it is never used after the
	// system has reassigned it. Going through syscall.RawConn would cost three cache misses a write.
	descriptor    int
	isNonBlocking bool
	backlog       []byte
}

// socketListener makes a socket of each accepted connection.
type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &socket{Conn: conn}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { accepted.descriptor = int(descriptor) })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("access accepted socket: %w", err), conn.Close())
	}
	return accepted, nil
}

func (s *socket) Close() error {
	s.mutex.Lock()
	s.descriptor = -1
	s.mutex.Unlock()
	return s.Conn.Close()
}

func (s *socket) setNonBlocking() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isNonBlocking = true
}

// CloseWrite lets net/http finish an error response to a client that is still sending.
func (s *socket) CloseWrite() error {
	return s.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isNonBlocking {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	rest := data
	if len(s.backlog) == 0 {
		if count, err := syscall.Write(s.descriptor, data); err == nil {
			rest = data[count:]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, rest...)
	return len(data), nil
}

func (s *socket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// writeBacklog blocks until the backlog is empty, or the peer has accepted no byte for timeout.
func (s *socket) writeBacklog(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		// Write only appends while the backlog is not empty, so the order of bytes is kept.
		pending := s.backlog
		s.mutex.Unlock()
		_ = s.SetWriteDeadline(time.Now().Add(timeout)) // the write reports a closed socket
		count, err := s.Conn.Write(pending)
		s.mutex.Lock()
		if count == 0 {
			return err
		}
		s.backlog = s.backlog[count:]
	}
	s.backlog = nil
	return s.SetWriteDeadline(time.Time{})
}
