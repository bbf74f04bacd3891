package client

import (
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/protocol"
)

// maxLeaseCheckDelay bounds the timer of a lease, which stands still while the machine is suspended.
const maxLeaseCheckDelay = time.Second

// IsStale reports whether the last value that onUpdate has got may lack a commit that was acknowledged over
// Options.MaxStaleness ago. It is also true while the subscription has no value, is disconnected, or cannot advance.
// Any goroutine may call it. It reads the clock, so unlike a Stale update it never waits for other callbacks.
func (s *Subscription) IsStale() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.isStaleAt(s.client.clock.readMillis())
}

// GetLastUpdate returns the last update that onUpdate has got, with the Kind Stale if that has a label and IsStale is true. Unlike
// a value that onUpdate has stored, it cannot change between the two. Its Kind is 0 before the first update.
func (s *Subscription) GetLastUpdate() Update {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.isReportedCurrent() && s.isStaleAt(s.client.clock.readMillis()) {
		return s.newStaleUpdate()
	}
	return s.delivered
}

// isStaleAt requires Client.mutex, as do the other functions of this file.
func (s *Subscription) isStaleAt(now int64) bool {
	return now >= min(s.getExpiry(), s.getDeliveredExpiry())
}

// getExpiry returns the time from which the newest value that has arrived is stale.
func (s *Subscription) getExpiry() int64 {
	if !s.isLeased || s.client.getOpenConnection() == nil {
		return expired
	}
	return s.client.connection.lease.getExpiry()
}

func (c *connection) recordHeartbeat(heartbeat *protocol.Response) {
	now, previousExpiry := c.client.clock.readMillis(), c.lease.getExpiry()
	if ping := c.lease.recordHeartbeat(now, heartbeat); ping != nil {
		c.sendUrgent(outputItem{payload: encodeLine(ping)})
	}
	c.checkUplink(heartbeat)
	c.client.recordRoundTrip(time.Duration(c.lease.roundTrip)*time.Millisecond, previousExpiry == expired)
	if expiry := c.lease.getExpiry(); now >= previousExpiry || expiry < previousExpiry {
		c.isLapsed = c.isLapsed || now >= previousExpiry && now < expiry // a callback may have seen that before the timer
		c.checkLease(now)
	}
}

// checkLease tells the subscriptions if the lease has lapsed or recovered, and runs again by its expiry.
func (c *connection) checkLease(now int64) {
	client, expiry := c.client, c.lease.getExpiry()
	if isLapsed := now >= expiry; isLapsed != c.isLapsed {
		c.isLapsed = isLapsed
		for _, id := range slices.Sorted(maps.Keys(client.subscriptions)) {
			client.queueCallback(callback{subscription: client.subscriptions[id]})
		}
	}
	if c.leaseTimer != nil {
		c.leaseTimer.Stop()
	}
	if c.isLapsed || c.closeCause != nil {
		return
	}
	c.leaseTimer = time.AfterFunc(min(time.Duration(expiry-now)*time.Millisecond, maxLeaseCheckDelay), func() {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		c.checkLease(client.clock.readMillis())
	})
}
