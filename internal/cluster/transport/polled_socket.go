package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/poller"
)

// polledSocket is a socket whose events come from a receiver. One goroutine at a time has the turn to read it.
type polledSocket struct {
	receiver *receiver
	// eventCount is the number of events that no read has followed yet. Whoever raises it from 0 has the turn.
	eventCount    atomic.Int64
	isHungUp      atomic.Bool
	turns         chan struct{} // passes the turn to the connection's own goroutine
	mayBeWritable chan struct{}

	// Only the holder of the turn uses these.
	resume    func() (struct{}, bool)
	yield     func(struct{}) bool
	isDrained bool // a read would block, unless there was an event since
	hasEnded  bool // the coroutine

	mutex sync.RWMutex
	// descriptor is -1 after Close, so that it is never used after the system has reassigned it.
	descriptor int
}

// recordEvent reports whether the caller now has the turn.
func (s *polledSocket) recordEvent(isHungUp bool) bool {
	if isHungUp {
		s.isHungUp.Store(true)
	}
	select {
	case s.mayBeWritable <- struct{}{}:
	default:
	}
	return s.eventCount.Add(1) == 1
}

// readOnce runs the coroutine up to its next Read, and reports whether the caller still has the turn.
func (s *polledSocket) readOnce() (hasTurn bool) {
	eventCount := s.eventCount.Load()
	_, isRunning := s.resume()
	s.hasEnded = !isRunning
	return s.hasEnded || !s.isDrained || s.eventCount.Add(-eventCount) > 0
}

// Read is for the coroutine only.
func (s *polledSocket) Read(buffer []byte) (int, error) {
	for {
		s.yield(struct{}{})
		isHungUp := s.isHungUp.Load()
		count, err := s.transfer(poller.Receive, buffer)
		wouldBlock := errors.Is(err, syscall.EAGAIN)
		switch s.isDrained = wouldBlock || count < len(buffer) && !isHungUp; {
		case err == nil && count == 0 && len(buffer) > 0:
			return 0, io.EOF
		case !wouldBlock:
			return count, err
		}
	}
}

// Write blocks until the socket has taken all of buffer.
func (s *polledSocket) Write(buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		var sentCount int
		if sentCount, err = s.transfer(poller.Send, buffer[count:]); errors.Is(err, syscall.EAGAIN) {
			<-s.mayBeWritable
			err = nil
		}
		count += sentCount
	}
	return count, err
}

func (s *polledSocket) transfer(call func(descriptor int, buffer []byte) (int, error), buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return call(s.descriptor, buffer)
}

// Close ends the calls of Read and Write.
func (s *polledSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	s.receiver.removeSocket(s.descriptor)
	err := unix.Close(s.descriptor)
	if s.descriptor = -1; s.recordEvent(true) {
		s.turns <- struct{}{}
	}
	return err
}
