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
	silence, endSilence := context.WithCancel(c.lifetime)
	defer endSilence()
	isPingOverdue := make(chan struct{})
	go c.leaveSilentServer(silence, isPingOverdue)
	if !isSilentFor(hedgeDelay + repairRoundTripCount*time.Duration(c.client.roundTrip.Load())) {
		return count, err
	}
	close(isPingOverdue)
	if !isSilentFor(maxStaleness) {
		return count, err
	}
	return 0, errSilent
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

// sendPing sends a ping that is no part of the lease. Only the reader calls it.
func (c *connection) sendPing() {
	c.lastPingTime = time.Now()
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.sendUrgent(outputItem{payload: encodeLine(&protocol.Request{Type: protocol.TypePing})})
}
