package client

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pingDelay is how long a heartbeat may be overdue before the server is pinged.
	pingDelay = 100 * time.Millisecond
	// probeDelay is how long the ping may be unanswered before the next server is probed.
	probeDelay = 150 * time.Millisecond
	// minProbeTimeout is the least time for which the client stays while no server answers, whatever the heartbeat interval.
	minProbeTimeout = 2200 * time.Millisecond
	// recheckTimeout is the time of a last read before giving up. If this process was the one that
	// stalled, the server's bytes are waiting.
	recheckTimeout = 20 * time.Millisecond
	// keepaliveInterval is the time between pings during a long download. The server's own pings wait behind that, and it
	// drops a client from which it reads nothing for 40 s.
	keepaliveInterval = 10 * time.Second
)

// watchdog reads a socket, and fails when the server has been silent for too long: a black-holed
// socket, or that of a paused server, reports no error by itself.
//
// It fails early only if another server answers while this one stays silent. A short fixed timeout
// would make clients reconnect whenever the whole cluster or their own network is slow. On a slow path one lost
// packet is a long silence, so the path's allowance adds to every timeout.
type watchdog struct {
	socket    net.Conn
	path      *path
	sendPing  func()
	hasLapsed func() bool
	// probeNextServer connects to the server that the client would move to.
	probeNextServer func() (*dialedSocket, error)
	// probe is the connection that made Read time out, or nil. The caller of Read must use or close it.
	probe             *dialedSocket
	heartbeatInterval time.Duration
	isProbing         atomic.Bool
	lastKeepaliveTime time.Time
}

func (w *watchdog) Read(buffer []byte) (count int, err error) {
	isSilent := func(timeout time.Duration) bool {
		_ = w.socket.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
		count, err = w.socket.Read(buffer)
		return isTimeout(count, err)
	}
	if w.path.takeDuePing() || time.Since(w.lastKeepaliveTime) >= keepaliveInterval && w.hasLapsed() {
		w.lastKeepaliveTime = time.Now()
		w.sendPing()
	}
	if !isSilent(w.heartbeatInterval + pingDelay) {
		return count, err
	}
	pingTime := time.Now()
	if w.sendPing(); !isSilent(probeDelay + w.path.getAllowance()) {
		return count, err
	}
	if count, err = w.readWhileProbing(buffer, pingTime); isTimeout(count, err) {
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

// readWhileProbing times out once the next server has answered and the allowance has passed, or else 1.5 heartbeat
// intervals, and at least minProbeTimeout, after that. The probe measures the path anew, since that may be what has changed.
func (w *watchdog) readWhileProbing(buffer []byte, pingTime time.Time) (int, error) {
	getLeaveTime := func() time.Time { return pingTime.Add(probeDelay + w.path.getAllowance()) }
	var mutex sync.Mutex // keeps the probe from setting the deadline of a later read
	isReading := true
	w.isProbing.Store(true)
	defer w.isProbing.Store(false)
	setDeadline := func(deadline time.Time, probe *dialedSocket) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if isReading {
			w.probe, _ = probe, w.socket.SetReadDeadline(deadline)
		}
		return isReading
	}
	finalDelay := max(w.heartbeatInterval*3/2, minProbeTimeout)
	setDeadline(time.Now().Add(finalDelay), nil)
	go func() {
		probe, err := w.probeNextServer()
		if err != nil {
			return
		}
		w.path.recordHandshake(probe.handshakeTime)
		// A busy server makes a slow handshake too, but answers some pings quickly.
		for err == nil && time.Now().Before(getLeaveTime()) && setDeadline(getLeaveTime().Add(finalDelay), nil) {
			err = probe.measureRoundTrip(w.path, getLeaveTime())
		}
		if err != nil && !isTimeout(0, err) || !setDeadline(time.Now(), probe) {
			probe.discard()
		}
	}()
	count, err := w.socket.Read(buffer)
	mutex.Lock()
	defer mutex.Unlock()
	isReading = false
	return count, err
}
