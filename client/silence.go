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
	// After a stall of this process, the timeout may precede the notice of waiting bytes, which the second read finds.
	if !isSilentFor(maxStaleness/2) || !isSilentFor(time.Millisecond) {
		return count, err
	}
	c.sendPing()
	// A dial takes up to three round trips, so the race needs only that much of the ping's timeout. On a late or lossy path, most
	// silences end before then.
	pingTimeout := hedgeDelay + repairRoundTripCount*c.client.getRoundTrip()
	raceTime, pingTime := min(pingTimeout, 3*hedgeDelay), time.Now()
	if pingTime.Sub(c.falseAlarmTime) >= dialTimeout {
		c.silenceBackoff = 0
	}
	if delay := pingTimeout - raceTime + c.silenceBackoff; delay > 0 && !isSilentFor(delay) {
		return count, err
	}
	silence, endSilence := context.WithCancel(c.activity)
	isPingOverdue, raceEnd := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(raceEnd)
		defer endSilence()
		c.leaveSilentServer(silence, isPingOverdue)
	}()
	if isSilentFor(raceTime) {
		if close(isPingOverdue); isSilentFor(maxStaleness - c.silenceBackoff) {
			c.raceEnd = raceEnd
			return 0, errSilent
		}
	}
	// The cause may be a busy proxy or network, which the dials of its clients would keep busy.
	c.falseAlarmTime, c.silenceBackoff = time.Now(), min(2*time.Since(pingTime), maxStaleness)
	c.client.mutex.Lock() // no successor is adopted after this
	defer c.client.mutex.Unlock()
	endSilence()
	return count, err
}

// leaveSilentServer replaces the connection, unless silence ends first.
func (c *connection) leaveSilentServer(silence context.Context, isPingOverdue <-chan struct{}) {
	client := c.client
	successor, err := client.runRace(silence, dialRace{
		listCandidates: func() []server { return client.servers.listCandidates(c.server, nil, 0) },
		isAcceptable:   func(dialed *dialedSocket) bool { return !dialed.hello.IsAvoided },
		acceptsAny:     true,
		isUrgent:       true,
		mayBeBalanced:  client.servers.hasSingleURL(),
	})
	if err != nil {
		return
	}
	select {
	case <-isPingOverdue:
	case <-silence.Done():
	}
	c.adoptSuccessor(silence, successor, errSilent, 0)
}

// recordRoundTrip smooths the delays of heartbeats as TCP does, since a single one says little about a path with jitter.
func (c *Client) recordRoundTrip(sample time.Duration, isFirst bool) {
	sample = min(sample, 2*hedgeDelay)
	if previous := time.Duration(c.roundTrip.Load()); !isFirst {
		sample = previous + (sample-previous)/4
	}
	c.roundTrip.Store(int64(sample))
}

func (c *Client) getRoundTrip() time.Duration {
	return min(time.Duration(c.roundTrip.Load()), hedgeDelay)
}

// sendPing sends a ping that is no part of the lease. Only the reader calls it.
func (c *connection) sendPing() {
	c.lastPingTime = time.Now()
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.sendUrgent(outputItem{payload: encodeLine(&protocol.Request{Type: protocol.TypePing})})
}
