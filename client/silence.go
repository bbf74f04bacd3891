package client

import (
	"context"
	"errors"
	"os"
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
	isSilentFor := func(timeout time.Duration) bool {
		_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
		count, err = c.socket.Read(buffer)
		return count == 0 && errors.Is(err, os.ErrDeadlineExceeded)
	}
	// The server's own pings wait behind a long download, and it drops a client from which it reads nothing for 20 times maxStaleness.
	if time.Since(c.lastPingTime) >= 5*maxStaleness && c.hasLapsed() {
		c.sendPing()
	}
	startTime := time.Now()
	if !isSilentFor(maxStaleness / 2) {
		return count, err
	}
	// A late timeout shows that this process or its machine has stalled, and so may bytes that are on their way.
	if stallTime := time.Since(startTime) - maxStaleness/2; !isSilentFor(min(stallTime, maxStaleness/2) + time.Millisecond) {
		return count, err
	}
	race, roundTrip := c.newSilenceRace(), c.client.getRoundTrip()
	if stepCount := race.backoff.getStepCount(); stepCount > 0 { // pings add to a congestion too
		if _, delay := race.getStep(stepCount, roundTrip); !isSilentFor(min(delay, maxStaleness)) {
			return count, err
		}
	}
	c.sendPing()
	// A dial takes up to three round trips, so the race needs only that much of the ping's timeout. On a late or lossy path, most
	// silences end before then.
	pingTimeout := hedgeDelay + repairRoundTripCount*roundTrip
	raceTime := min(pingTimeout, 3*hedgeDelay)
	if delay := pingTimeout - raceTime; delay > 0 && !isSilentFor(delay) {
		return count, err
	}
	silence, endSilence := context.WithCancel(c.lifetime)
	go c.leaveSilentServer(silence, race, time.Now().Add(raceTime))
	_ = c.socket.SetReadDeadline(time.Time{})
	count, err = c.socket.Read(buffer)
	c.client.mutex.Lock() // the connection is not replaced after this
	defer c.client.mutex.Unlock()
	endSilence()
	return count, err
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

// leaveSilentServer ends the connection after race, unless silence ends first. It moves to the winner from pingDeadline on.
func (c *connection) leaveSilentServer(silence context.Context, race dialRace, pingDeadline time.Time) {
	successor, err := c.client.runRace(silence, race)
	if err != nil {
		pingDeadline = pingDeadline.Add(c.client.options.MaxStaleness)
	}
	select {
	case <-startTimer(time.Until(pingDeadline)):
	case <-silence.Done():
	}
	c.adoptSuccessor(silence, successor, errSilent, 0)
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
