package oracleclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// A witness is a voter other than the leader, and only reports its term. A first request asks as few as a quorum needs, since in a
// large cluster these requests are a third of all packets. If those take twice as long as the leader, it asks the others, and the client then prefers
// the others. journal/witnesses.md has the measurements.

// chooseWitnesses returns the witnesses to ask now, and leaves the others in sent.
func (c *Client) chooseWitnesses(sent *batch, isRepeated bool) []string {
	witnesses := slices.DeleteFunc(c.appendVoterAddresses(nil), func(address string) bool { return address == c.leaderAddress })
	c.witnessOffset = cmp.Or(c.witnessOffset, sent.requestID) // which differs among processes
	sent.spareWitnesses, sent.spareTime, sent.witnessOffset = nil, 0, c.witnessOffset
	if isRepeated || len(witnesses) == 0 {
		return witnesses
	}
	firstIndex := slices.Index(witnesses, c.config.Address) // the local witness needs no packet
	if firstIndex < 0 {
		firstIndex = int(c.witnessOffset % uint64(len(witnesses)))
	}
	witnesses = append(witnesses[firstIndex:], witnesses[:firstIndex]...)
	neededCount := (len(witnesses) + 1) / 2
	sent.spareWitnesses = witnesses[neededCount:]
	return witnesses[:neededCount]
}

func (c *Client) askWitnesses(sent *batch, addresses []string) {
	for _, address := range addresses {
		c.sendRequest(address, sent, &wire.TimestampsRequest{})
	}
}

// scheduleSpareWitnesses follows an answer of the leader that has not confirmed the batch.
func (b *batch) scheduleSpareWitnesses(now time.Duration) {
	if b.spareTime == 0 && len(b.spareWitnesses) > 0 {
		b.spareTime = now + (now - b.sendTime)
	}
}

func (c *Client) askSpareWitnesses(now time.Duration) {
	for _, sent := range c.inFlight {
		if sent.spareTime != 0 && now >= sent.spareTime {
			c.askWitnesses(sent, sent.spareWitnesses)
			c.witnessOffset, sent.spareWitnesses, sent.spareTime = sent.witnessOffset+1, nil, 0
		}
	}
}
