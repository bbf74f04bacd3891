package client

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/protocol"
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
	// maxWithheldWaitTime is how long reads may wait while updates are withheld. A backlog in this machine's buffers is read
	// without a wait, so that slow callbacks get only the newest values.
	maxWithheldWaitTime = 20 * time.Millisecond
	// maxRecoveryBatchTime is how long the callbacks of withheld updates, or those that end a stale state, may keep other lines waiting.
	maxRecoveryBatchTime = 100 * time.Millisecond
)

// watchdog reads a socket, and fails when the server has been silent for too long: a black-holed
// socket, or that of a paused server, reports no error by itself.
//
// It fails early only if another server answers while this one stays silent. A short fixed timeout
// would make clients reconnect whenever the whole cluster or their own network is slow. On a slow path one lost
// packet is a long silence, so the path's allowance adds to every timeout.
type watchdog struct {
	socket   net.Conn
	path     *path
	sendPing func()
	// markStale is called once no line has been completed for a heartbeat interval, pingDelay and probeDelay, because the
	// server is silent or a large message is in the way, or once a ping of backlog is overdue. A slow path adds nothing to that.
	markStale func()
	// takeNextBatch is Client.takeNextBatch.
	takeNextBatch func() ([]*Subscription, time.Duration)
	// probeNextServer connects to the server that the client would move to.
	probeNextServer func() (*dialedSocket, error)
	// probe is the connection that made Read time out, or nil. The caller of Read must use or close it.
	probe             *dialedSocket
	heartbeatInterval time.Duration
	isProbing         atomic.Bool

	// lineWaitTime is how long reads have waited since the last line, and lastKeepalive its value at the last such ping.
	lineWaitTime, lastKeepalive time.Duration
	isStale                     bool
	backlog                     backlogMonitor
	// busySince is the end of the last read, or of the last line after it.
	busySince time.Time
	// withheld may have late updates to deliver, the oldest first.
	withheld []*Subscription
	// runNextBatch is due once reads have waited for batchDelay, unless that is 0. They have waited for batchWaitTime.
	batchDelay, batchWaitTime time.Duration
	// lastRequested keeps the next batch of labels waiting until backlog.now reaches labelDeadline, or until its response
	// lowers batchDelay to minBatchDelay.
	lastRequested                *Subscription
	labelDeadline, minBatchDelay time.Duration
}

func (w *watchdog) getMaxDelay() time.Duration { return w.heartbeatInterval + pingDelay + probeDelay }

// recordLine reports whether response ends the state of markStale, or that of limitBusyTime.
func (w *watchdog) recordLine(response *protocol.Response) (hasRecovered bool) {
	wasLate, addedDelay := w.isLate(), w.lineWaitTime
	if response.Type == protocol.TypeHeartbeat && response.ID == 0 {
		addedDelay = max(addedDelay-w.heartbeatInterval, 0) // the server was silent for that long
	}
	w.backlog.delayBound += addedDelay
	if response.Type == protocol.TypeHeartbeat && response.ID != 0 {
		// backlog has no record of the pings of path, but their answers bound the delay too.
		w.backlog.delayBound = min(w.backlog.delayBound, w.path.getPingAge(response.ID))
		w.backlog.recordPong(response.ID, w.getMaxDelay())
	}
	w.lineWaitTime, w.lastKeepalive, w.isStale = 0, 0, w.isStale && w.backlog.hasBacklog
	return wasLate && !w.isLate()
}

func (w *watchdog) isLate() bool { return w.isStale || w.backlog.areLinesLate() }

// finishCallbacks follows the callbacks of a line, or of withheld updates.
// Later lines wait for those, in buffers from which a read never has to wait.
func (w *watchdog) finishCallbacks() {
	w.recordBusyTime()
	if w.backlog.hasBacklog {
		w.enterStaleState()
	}
	w.sendDuePing()
}

func (w *watchdog) recordBusyTime() {
	now := time.Now()
	w.backlog.recordBusyTime(now.Sub(w.busySince), w.getMaxDelay())
	w.busySince = now
}

// limitBusyTime follows a callback that only ends a stale state. If one such callback could start the next, that would never end.
// So a slow one makes only those subscriptions stale whose updates have waited for it: those that precede the answer to a ping.
func (w *watchdog) limitBusyTime() {
	if time.Since(w.busySince) < w.backlog.getRemainingTime(w.getMaxDelay()-w.backlog.delayBound) {
		return // no line is late, so finishCallbacks can count the whole time
	}
	if earliest := time.Now().Add(-minTimedPingInterval); w.busySince.Before(earliest) {
		w.busySince = earliest
		w.recordBusyTime()
		w.sendTimedPing()
		w.backlog.latePingCount = len(w.backlog.pings)
	}
}

func (w *watchdog) withholdResponse(subscription *Subscription, response *protocol.Response) error {
	isFirst, err := subscription.withholdResponse(response)
	if isFirst {
		if len(w.withheld) == 0 {
			w.batchDelay, w.batchWaitTime = maxWithheldWaitTime, 0
		}
		w.withheld = append(w.withheld, subscription)
	}
	return err
}

// runNextBatch delivers withheld updates, and after the last of them ends stale states. All at once could be a new backlog.
// Only the time for which reads wait counts toward the next batch, so batches take no time that other callbacks need.
func (w *watchdog) runNextBatch() {
	for startTime := time.Now(); len(w.withheld) > 0; w.withheld = w.withheld[1:] {
		if time.Since(startTime) >= maxRecoveryBatchTime {
			w.batchDelay, w.batchWaitTime = maxWithheldWaitTime, 0
			return
		}
		w.withheld[0].deliverWithheld()
	}
	w.withheld, w.batchDelay, w.batchWaitTime = nil, 0, 0
	if w.recordBusyTime(); !w.isLate() {
		w.requestNextBatch()
	}
}

// requestNextBatch asks for the labels of one batch. The next waits for them, since its own would be late behind a slow callback.
func (w *watchdog) requestNextBatch() {
	if w.lastRequested != nil && w.backlog.now < w.labelDeadline {
		w.batchDelay = w.labelDeadline - w.backlog.now
		return
	}
	batch, batchTime := w.takeNextBatch()
	if len(batch) == 0 {
		w.lastRequested = nil
		return
	}
	// The answer precedes the labels, so the wait for them does not add to delayBound, and no older ping waits for their callbacks.
	w.sendTimedPing()
	for _, subscription := range batch {
		subscription.requestLabel()
	}
	w.lastRequested, w.minBatchDelay = batch[len(batch)-1], min(max(batchTime, time.Nanosecond), w.getMaxDelay())
	w.batchDelay = w.getMaxDelay() + maxExcessDelay // no label comes if lastRequested is closed, or stale on the server
	w.labelDeadline = w.backlog.now + w.batchDelay
}

// prepareCallback precedes the handling of a response for a stale subscription. A due ping then travels during the callback.
func (w *watchdog) prepareCallback(subscription *Subscription) {
	if subscription == w.lastRequested {
		w.lastRequested, w.batchDelay = nil, min(w.batchDelay, w.minBatchDelay)
	}
	w.sendDuePing()
}

func (w *watchdog) enterStaleState() {
	if !w.isStale {
		w.isStale, w.busySince = true, time.Now()
		w.markStale()
		w.recordBusyTime()
	}
}

func (w *watchdog) sendDuePing() {
	if w.backlog.isPingDue() {
		w.sendTimedPing()
	}
}

func (w *watchdog) sendTimedPing() {
	w.backlog.recordPing(w.path.newPing().ID, w.lineWaitTime, w.getMaxDelay())
	w.sendPing()
}

func (w *watchdog) readWithTimeout(buffer []byte, timeout time.Duration) (count int, err error) {
	for {
		step := timeout
		if w.batchDelay > 0 && w.batchWaitTime >= w.batchDelay {
			w.busySince = time.Now()
			w.runNextBatch()
			w.finishCallbacks()
		}
		if w.batchDelay > 0 {
			step = min(step, w.batchDelay-w.batchWaitTime)
		}
		w.backlog.hasBacklog = w.backlog.hasBacklog || w.backlog.getRemainingTime(w.getMaxDelay()) <= 0
		if remaining := w.backlog.getRemainingTime(w.getMaxDelay() - w.lineWaitTime); remaining > 0 && !w.backlog.hasBacklog {
			step = min(step, remaining)
		} else {
			w.enterStaleState()
		}
		if timeout == 0 {
			return count, err
		}
		startTime := time.Now()
		_ = w.socket.SetReadDeadline(startTime.Add(step)) // the read reports a closed socket
		count, err = w.socket.Read(buffer)
		// Any time beyond step is a stall of this process.
		waitTime := min(time.Since(startTime), step)
		w.lineWaitTime, w.batchWaitTime = w.lineWaitTime+waitTime, w.batchWaitTime+waitTime
		w.backlog.recordRead(waitTime, count)
		if timeout -= step; !isTimeout(count, err) {
			return count, err
		}
	}
}

func (w *watchdog) Read(buffer []byte) (count int, err error) {
	defer func() { w.busySince = time.Now() }()
	isSilent := func(timeout time.Duration) bool {
		count, err = w.readWithTimeout(buffer, timeout)
		return isTimeout(count, err)
	}
	if w.path.takeDuePing() || w.lineWaitTime-w.lastKeepalive >= keepaliveInterval {
		w.lastKeepalive = w.lineWaitTime
		w.sendPing()
	}
	if w.sendDuePing(); !isSilent(w.heartbeatInterval + pingDelay) {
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
