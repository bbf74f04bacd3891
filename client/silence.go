package client

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/readset/readset/internal/protocol"
)

// repairRoundTripCount is how long TCP may need to repair lost packets, which are no reason to leave a server.
const repairRoundTripCount = 5

var errSilent = errors.New("the server sent nothing, and did not answer a ping")

// Read reads the socket, and fails when the server has been silent for too long: a black-holed socket, or that of a paused
// server, reports no error by itself. It fails early only if another server answers first. A short fixed timeout would make
// clients reconnect whenever the whole cluster or their own network is slow.
func (c *connection) Read(buffer []byte) (count int, err error) {
	if len(c.unread) > 0 {
		count = copy(buffer, c.unread)
		c.unread = c.unread[count:]
		return count, nil
	}
	maxStaleness := c.client.options.MaxStaleness
	timesOut := func() bool {
		count, err = c.socket.Read(buffer)
		return count == 0 && errors.Is(err, os.ErrDeadlineExceeded)
	}
	// A late timeout shows that this process or its machine has stalled, and so may bytes that are on their way. The runtime also
	// reports a timeout while bytes lie unread, so a second read always follows.
	staysSilentAfter := func(deadline time.Time) bool {
		c.setReadDeadline(time.Now().Add(min(time.Since(deadline), maxStaleness/2) + time.Millisecond))
		return timesOut()
	}
	isSilentFor := func(timeout time.Duration) bool {
		deadline := time.Now().Add(timeout)
		c.setReadDeadline(deadline)
		return timesOut() && staysSilentAfter(deadline)
	}
	// The server's own pings wait behind a long download, and it drops a client from which it reads nothing for 20 times maxStaleness.
	if time.Since(c.lastPingTime) >= 5*maxStaleness && c.hasLapsed() {
		c.sendPing()
	}
	if !isSilentFor(maxStaleness / 2) {
		return count, err
	}
	race, roundTrip, longSilenceTime := c.newSilenceRace(), c.client.getRoundTrip(), time.Now().Add(maxStaleness/2)
	if stepCount := race.backoff.getStepCount(); stepCount > 0 { // pings add to a congestion too
		if _, delay := race.getStep(stepCount, roundTrip); !isSilentFor(min(delay, maxStaleness)) {
			return count, err
		}
	}
	c.sendPing()
	// A dial takes up to three round trips, so the race needs only that much of the ping's timeout. On a late or lossy path, most
	// silences end before then.
	pingTimeout := hedgeDelay + repairRoundTripCount*roundTrip
	defer func() {
		if time.Now().After(longSilenceTime) {
			c.expectPong(pingTimeout)
		}
	}()
	raceTime := min(pingTimeout, 3*hedgeDelay)
	if delay := pingTimeout - raceTime; delay > 0 && !isSilentFor(delay) {
		return count, err
	}
	c.setReadDeadline(time.Time{})
	departure := c.startDeparture(race, time.Now().Add(raceTime))
	if !timesOut() || !staysSilentAfter(departure.getDeadline()) {
		departure.stop().discard()
		return count, err
	}
	c.adoptSuccessor(departure.stop(), errSilent, 0)
	return 0, errSilent
}

func (c *connection) setReadDeadline(deadline time.Time) {
	_ = c.socket.SetReadDeadline(deadline) // the next read reports a closed socket
}

func (c *connection) newSilenceRace() dialRace {
	servers := c.client.servers
	return dialRace{
		listCandidates: func() []server { return servers.listCandidates(c.server, nil, 0) },
		isAcceptable:   func(dialed *dialedSocket) bool { return !dialed.hello.IsAvoided },
		acceptsAny:     true,
		isUrgent:       true,
		mayBeBalanced:  servers.hasSingleURL(),
		backoff:        &c.client.backoff,
	}
}

// departure is the race of one silence. It only sets the deadline of the reader, which decides whether the client leaves.
type departure struct {
	cancel context.CancelFunc

	mutex     sync.Mutex
	successor *dialedSocket // nil if the race is lost
	deadline  time.Time
}

// startDeparture lets a read time out once race has ended: from pingDeadline on, or MaxStaleness later without a winner.
func (c *connection) startDeparture(race dialRace, pingDeadline time.Time) *departure {
	ctx, cancel := context.WithCancel(c.lifetime)
	d := &departure{cancel: cancel}
	go func() {
		successor, err := c.client.runRace(ctx, race)
		if err != nil {
			pingDeadline = pingDeadline.Add(c.client.options.MaxStaleness)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if ctx.Err() != nil {
			successor.discard()
			return
		}
		d.successor, d.deadline = successor, time.Now().Add(max(time.Until(pingDeadline), time.Nanosecond)) // see startTimer
		c.setReadDeadline(d.deadline)
	}()
	return d
}

func (d *departure) getDeadline() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.deadline
}

// stop ends the race, and returns its winner or nil. The caller must use or discard it.
func (d *departure) stop() *dialedSocket {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cancel()
	return d.successor
}

// recordRoundTrip smooths the delays of heartbeats as TCP does, since a single one says little about a path with jitter.
// On a congested link they lengthen all timeouts.
func (c *Client) recordRoundTrip(sample time.Duration, isFirst bool) {
	sample = min(sample, c.options.MaxStaleness/2)
	if previous := time.Duration(c.roundTrip.Load()); !isFirst {
		sample = previous + (sample-previous)/4
	}
	c.roundTrip.Store(int64(sample))
}

func (c *Client) getRoundTrip() time.Duration {
	return time.Duration(c.roundTrip.Load())
}

// sendPing sends a ping that is no part of the lease. Only the reader calls it.
func (c *connection) sendPing() {
	c.lastPingTime = time.Now()
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.sendUrgent(outputItem{payload: encodeLine(&protocol.Request{Type: protocol.TypePing})})
}
