package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/readset/readset/internal/base/poller"
)

// socket is a TCP connection, with or without TLS. Read decrypts. Write is for the handshake and the hello; later bytes go through
// encrypt to raw, because a write to the TLS layer itself can neither be left incomplete nor share a system call among records.
type socket struct {
	net.Conn
	raw     *rawSocket
	records *recordBuffer // nil without TLS
}

// newSocket takes tls.Client or tls.Server as startTLS, which it calls unless config is nil.
func newSocket(connection net.Conn, config *tls.Config, startTLS func(net.Conn, *tls.Config) *tls.Conn) *socket {
	raw := &rawSocket{Conn: connection}
	raw.raw, _ = connection.(*net.TCPConn).SyscallConn() // fails only for a zero TCPConn
	shortenRetransmissions(raw.raw)
	if config == nil {
		return &socket{Conn: raw, raw: raw}
	}
	records := &recordBuffer{Conn: raw}
	return &socket{Conn: startTLS(records, config), raw: raw, records: records}
}

// encrypt returns the bytes to write to raw in place of plaintext, whose memory it keeps. One goroutine at a time may call it.
func (s *socket) encrypt(plaintext []byte) []byte {
	if s.records == nil {
		return plaintext
	}
	s.records.isCollecting.Store(true)
	_, _ = s.Write(plaintext) // fails only after a Read has, which closes the connection
	s.records.mutex.Lock()
	defer s.records.mutex.Unlock()
	records := s.records.bytes
	if s.records.bytes = nil; cap(plaintext) <= maxRetainedBytes {
		s.records.bytes = plaintext[:0]
	}
	return records
}

// recordBuffer collects what the TLS layer writes after its handshake. A Read can write too.
type recordBuffer struct {
	net.Conn
	isCollecting atomic.Bool
	mutex        sync.Mutex
	bytes        []byte
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	if !b.isCollecting.Load() {
		return b.Conn.Write(record)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytes = append(b.bytes, record...)
	return len(record), nil
}

// rawSocket is a TCP connection whose reads and writes do not wake the runtime's monitor thread, which
// costs as much as the call itself. Deadlines apply as usual.
type rawSocket struct {
	net.Conn
	raw    syscall.RawConn
	polled atomic.Pointer[polledSocket] // which then replaces the other fields
}

func (s *rawSocket) Read(buffer []byte) (count int, err error) {
	if polled := s.polled.Load(); polled != nil {
		return polled.Read(buffer)
	}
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
	if polled := s.polled.Load(); polled != nil {
		return polled.Write(buffer)
	}
	count := s.writeWithoutBlocking(buffer)
	if count == len(buffer) {
		return count, nil
	}
	restCount, err := s.Conn.Write(buffer[count:])
	return count + restCount, err
}

func (s *rawSocket) Close() error {
	err := s.Conn.Close() // first, so that a concurrent receiver.receive fails or has set polled
	if polled := s.polled.Load(); polled != nil {
		return polled.Close()
	}
	return err
}

// writeWithoutBlocking returns how many bytes the socket took. It leaves errors to the next Write, which
// meets them again.
func (s *rawSocket) writeWithoutBlocking(buffer []byte) (count int) {
	if polled := s.polled.Load(); polled != nil {
		count, _ = polled.transfer(poller.Send, buffer)
		return count
	}
	_ = s.raw.Write(func(descriptor uintptr) bool {
		count, _ = poller.Send(int(descriptor), buffer)
		return true
	})
	return max(count, 0)
}
