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
	raw syscall.RawConn

	mutex         sync.Mutex
	isNonBlocking bool
	backlog       []byte
	// writeOnce is a stored closure over the next three fields, which spares Write an allocation.
	writeOnce    func(descriptor uintptr) bool
	source       []byte
	writtenCount int
	writeError   error
}

// socketListener makes a socket of each accepted connection.
type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("access accepted socket: %w", err), conn.Close())
	}
	return &socket{Conn: conn, raw: raw}, nil
}

func (s *socket) setNonBlocking() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isNonBlocking = true
	s.writeOnce = func(descriptor uintptr) bool {
		s.writtenCount, s.writeError = syscall.Write(int(descriptor), s.source)
		return true
	}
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
		s.source = data
		err := s.raw.Write(s.writeOnce)
		s.source = nil
		switch {
		case err != nil:
			return 0, err
		case s.writeError == nil:
			rest = data[s.writtenCount:]
		case !errors.Is(s.writeError, syscall.EAGAIN) && !errors.Is(s.writeError, syscall.EINTR):
			return 0, s.writeError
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
