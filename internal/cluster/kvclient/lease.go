package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// leaseDuration is how long reservations and unprepared locks outlive this process.
	leaseDuration        = time.Second
	leaseRenewalInterval = 200 * time.Millisecond
)

// renewLeases sends renewal to each participant for which isNeeded holds, every leaseRenewalInterval until there is none.
// isNeeded is called with the mutex held.
func (c *committer) renewLeases(participants []*participant, renewal *wire.RenewLease, isNeeded func(*participant) bool) {
	c.host.AfterFunc(leaseRenewalInterval, func() {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		var renewed []*participant
		for _, member := range participants {
			if !c.isClosed && isNeeded(member) {
				body := renewal.CloneVT()
				body.RegionId, renewed = member.leader.Region.Id, append(renewed, member)
				c.queueMessage(member.leader.node.address, &wire.Message{Body: &wire.Message_RenewLease{RenewLease: body}})
			}
		}
		if len(renewed) > 0 {
			c.renewLeases(renewed, renewal, isNeeded)
		}
	})
}

// startLease returns the lease of the attempt's locks, or 0 if their timeout is short enough by itself.
func (a *attempt) startLease() time.Duration {
	c, lease := a.committer, leaseDuration
	if a.lockTimeout <= lease+leaseRenewalInterval {
		return 0
	}
	for _, member := range a.participants { // a renewal queues behind the parts in flight
		for _, part := range member.parts[:min(len(member.parts), partWindow)] {
			lease += time.Duration(part.packPrepare().SizeVT()) * prepareTimePerByte
		}
	}
	c.renewLeases(a.participants, &wire.RenewLease{Id: a.id}, func(member *participant) bool {
		return member.answer == nil && c.requestsByID[member.message.RequestId] != nil
	})
	return lease
}
