package transport

import (
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/readset/readset/internal/poller"
)

// rawSocket is a TCP connection whose reads and writes do not wake the runtime's monitor thread, which
// costs as much as the call itself. Deadlines apply as usual.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

// wrapSocket returns any other kind of connection unchanged.
func wrapSocket(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, _ := tcpSocket.SyscallConn() // fails only for a zero TCPConn
	return &rawSocket{Conn: socket, raw: raw}
}

func (s *rawSocket) Read(buffer []byte) (count int, err error) {
	waitError := s.raw.Read(func(descriptor uintptr) bool {
		count, err = poller.Receive(int(descriptor), buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case waitError != nil:
		return 0, waitError
	case err == nil && count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(buffer []byte) (int, error) {
	count := s.writeWithoutBlocking(buffer)
	if count == len(buffer) {
		return count, nil
	}
	restCount, err := s.Conn.Write(buffer[count:])
	return count + restCount, err
}

// writeWithoutBlocking returns how many bytes the socket took. It leaves errors to the next Write, which
// meets them again.
func (s *rawSocket) writeWithoutBlocking(buffer []byte) (count int) {
	_ = s.raw.Write(func(descriptor uintptr) bool {
		count, _ = poller.Send(int(descriptor), buffer)
		return true
	})
	return max(count, 0)
}
