package client

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// pingDelay is how long a heartbeat may be overdue before the server is pinged.
	pingDelay = 100 * time.Millisecond
	// probeDelay is how long the ping may be unanswered before the next server is probed.
	probeDelay = 150 * time.Millisecond
	// recheckTimeout is the time of a last read before giving up. If this process was the one that
	// stalled, the server's bytes are waiting.
	recheckTimeout = 20 * time.Millisecond
)

// watchdog reads a socket, and fails when the server has been silent for too long: a black-holed
// socket, or that of a paused server, reports no error by itself.
//
// It fails early only if another server answers while this one stays silent. A short fixed timeout
// would make clients reconnect whenever the whole cluster or their own network is slow.
type watchdog struct {
	socket   net.Conn
	sendPing func()
	// probeNextServer connects to the server that the client would move to.
	probeNextServer func(context.Context) (*dialedSocket, error)
	// probe is the connection that made Read time out, or nil. The caller of Read must use or close it.
	probe *dialedSocket
	// heartbeatInterval is 0 until the server's hello. Only the reading goroutine uses it.
	heartbeatInterval time.Duration
}

func (w *watchdog) Read(buffer []byte) (count int, err error) {
	isSilent := func(timeout time.Duration) bool {
		_ = w.socket.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
		count, err = w.socket.Read(buffer)
		return isTimeout(count, err)
	}
	if w.heartbeatInterval == 0 {
		_ = isSilent(dialTimeout) && isSilent(recheckTimeout)
		return count, err
	}
	if !isSilent(w.heartbeatInterval + pingDelay) {
		return count, err
	}
	if w.sendPing(); !isSilent(probeDelay) {
		return count, err
	}
	if count, err = w.readWhileProbing(buffer); isTimeout(count, err) {
		isSilent(recheckTimeout)
	}
	if !isTimeout(count, err) {
		w.probe.discard()
		w.probe = nil
	}
	return count, err
}

func isTimeout(count int, err error) bool {
	return count == 0 && errors.Is(err, os.ErrDeadlineExceeded)
}

// readWhileProbing times out as soon as the next server answers, or else after 1.5 heartbeat intervals.
func (w *watchdog) readWhileProbing(buffer []byte) (int, error) {
	_ = w.socket.SetReadDeadline(time.Now().Add(w.heartbeatInterval * 3 / 2))
	ctx, cancel := context.WithCancel(context.Background())
	var mutex sync.Mutex // keeps the probe from setting the deadline of a later read
	go func() {
		probe, err := w.probeNextServer(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil || ctx.Err() != nil {
			probe.discard()
			return
		}
		w.probe = probe
		_ = w.socket.SetReadDeadline(time.Now())
	}()
	count, err := w.socket.Read(buffer)
	mutex.Lock()
	defer mutex.Unlock()
	cancel()
	return count, err
}
