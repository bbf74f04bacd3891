package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/protocol"
)

// A client that is not on its preferred server probes it after a delay in this range, and returns once it
// accepts. A restarted server would otherwise stay idle, and the next failure would move most clients.
// Tests shorten the delays.
var minFailbackDelay, maxFailbackDelay = 10 * time.Second, 70 * time.Second

// failbackDrainTimeout bounds the wait for replies, during which new requests wait too. Requests that are
// still unanswered are sent again on the new connection.
const failbackDrainTimeout = 250 * time.Millisecond

// ErrFailback is the cause that Options.OnConnectionChange gets when the Client leaves a working server for
// the one that it first chose.
var ErrFailback = errors.New("the client is returning to its preferred server")

func (c *connection) scheduleFailback(preferredURLIndex int) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause == nil {
		delay := minFailbackDelay + rand.N(maxFailbackDelay-minFailbackDelay)
		c.failbackTimer = time.AfterFunc(delay, func() { c.probePreferredServer(preferredURLIndex) })
	}
}

// probePreferredServer makes the connection drain at its next heartbeat, if that server accepts another.
func (c *connection) probePreferredServer(urlIndex int) {
	var probe *dialedSocket
	_, err := c.client.fetchToken() // without a token, the client would lose a working connection
	if err == nil {
		probe, err = c.client.dialServer(c.client.lifetime, urlIndex)
	}
	if err != nil {
		c.scheduleFailback(urlIndex)
		return
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause != nil {
		probe.discard()
		return
	}
	c.failbackProbe.Store(probe)
	c.send(&protocol.Request{Type: protocol.TypePing})
	c.failbackTimer = time.AfterFunc(failbackDrainTimeout, func() {
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.close(ErrFailback)
	})
}
