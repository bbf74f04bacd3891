package client

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// A server that sends nothing for pingDelay after a request is pinged, and has pongTimeout to
	// answer. A client with something to send thus finds a dead socket sooner than by heartbeats.
	// Their sum leaves a second to move to another server within a mutation outage of 3 s.
	pingDelay   = 400 * time.Millisecond
	pongTimeout = 1500 * time.Millisecond
	// recheckTimeout is the time of a last read before giving up.
	recheckTimeout = 50 * time.Millisecond
	// maxProbedBytes is the size of a message above which a ping behind it may take any time.
	maxProbedBytes = 64 << 10
)

// watchdog reads a socket, and fails when the server has been silent for too long: a black-holed
// socket, or that of a paused server, reports no error by itself.
type watchdog struct {
	socket   net.Conn
	sendPing func()

	mutex          sync.Mutex
	silenceTimeout time.Duration
	readStartTime  time.Time
	isAwaiting     bool // a message was sent after the last byte arrived
	hasPinged      bool
	hasSentLarge   bool
}

func (w *watchdog) setSilenceTimeout(timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.silenceTimeout = timeout
}

// recordMessage is called before a message is written.
func (w *watchdog) recordMessage(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isFirstLarge := byteCount > maxProbedBytes && !w.hasSentLarge; isFirstLarge || !w.isAwaiting {
		w.isAwaiting, w.hasSentLarge = true, w.hasSentLarge || isFirstLarge
		w.setDeadline()
	}
}

func (w *watchdog) isProbing() bool { return w.isAwaiting && !w.hasSentLarge }

func (w *watchdog) setDeadline() {
	timeout := w.silenceTimeout - time.Since(w.readStartTime)
	if w.isProbing() && w.hasPinged {
		timeout = min(timeout, pongTimeout)
	} else if w.isProbing() {
		timeout = min(timeout, pingDelay)
	}
	_ = w.socket.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
}

func (w *watchdog) Read(buffer []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.readStartTime = time.Now(); ; {
		w.setDeadline()
		w.mutex.Unlock()
		count, err := w.socket.Read(buffer)
		if count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			// If this process was the one that stalled, the server's bytes are waiting.
			_ = w.socket.SetReadDeadline(time.Now().Add(recheckTimeout))
			count, err = w.socket.Read(buffer)
		}
		w.mutex.Lock()
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !w.isProbing() || w.hasPinged {
			w.isAwaiting, w.hasPinged = false, false
			return count, err
		}
		w.hasPinged = true
		w.sendPing()
	}
}
