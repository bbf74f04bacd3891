package client

import (
	"context"
	"errors"
	"time"

	"github.com/readset/readset/internal/protocol"
)

var errUplinkStalled = errors.New("the server sends again after a silence, but has not received the client's ping")

// uplinkCheck watches the direction towards the server after a long silence. Each direction of TCP backs off by itself, so the
// client's lines may wait for as long again as the outage has lasted. Client.mutex guards it.
type uplinkCheck struct {
	pongDeadline int64 // on Client.clock; 0 unless the ping of such a silence is unanswered
	// A heartbeat that was sent before outageTime shows an outage of the link. A server that was paused has sent none, and only has
	// the pings of all its clients to read.
	outageTime int64
	hasOutage  bool
	cancelRace context.CancelFunc // nil unless pongDeadline has been missed
}

func (u *uplinkCheck) stop() {
	if u.cancelRace != nil {
		u.cancelRace()
	}
	*u = uplinkCheck{}
}

// expectPong follows the end of a long silence.
func (c *connection) expectPong(pingTimeout time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.uplink.stop()
	now := c.client.clock.readMillis()
	c.uplink.pongDeadline, c.uplink.outageTime = now+pingTimeout.Milliseconds(), now-c.lease.maxStaleness/2
}

// checkUplink compares the deadline with the time at which the server sent heartbeat. A pong that only waits behind a download
// precedes every later heartbeat, and so starts no race. The caller holds Client.mutex.
func (c *connection) checkUplink(heartbeat *protocol.Response) {
	check, sendTime := &c.uplink, c.lease.toClientTime(int64(heartbeat.TimeMillis))
	switch {
	case heartbeat.LagMillis == 0: // a pong
		check.stop()
	case check.pongDeadline == 0 || check.cancelRace != nil || !c.lease.hasAnchor:
	case sendTime < check.outageTime:
		check.hasOutage = true
	case check.hasOutage && sendTime >= check.pongDeadline:
		var ctx context.Context
		ctx, check.cancelRace = context.WithCancel(c.lifetime)
		go func() {
			if successor, err := c.client.runRace(ctx, c.newSilenceRace()); err == nil {
				c.adoptSuccessor(successor, errUplinkStalled, 0)
			}
		}()
	}
}
