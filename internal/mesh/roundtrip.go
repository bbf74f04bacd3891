package mesh

import (
	"time"

	"github.com/readset/readset/internal/wire"
)

const (
	// timedPingTicks is the period of the pings that measure the round trip, each to the next peer.
	timedPingTicks = 5
	// roundTripStep bounds what one measurement changes, so that the estimate approaches the median.
	roundTripStep = 200 * time.Microsecond
)

// roundTrip estimates the typical round trip to the storage nodes.
type roundTrip struct {
	estimate    time.Duration
	isRequested bool // since the last timed ping
	// Of the timed ping in flight:
	peer     *peer
	sequence uint64
	sendTime time.Duration
}

// GetRoundTripTime returns the median round trip to the storage nodes. It starts at 0, and is measured
// only while somebody asks.
func (m *Mesh) GetRoundTripTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrip.isRequested = true
	return m.roundTrip.estimate
}

func (m *Mesh) appendTimedPing(pings []transmission) []transmission {
	if !m.roundTrip.isRequested || m.tickCount%timedPingTicks != 0 || len(m.peers) == 0 {
		return pings
	}
	target := m.peers[m.tickCount/timedPingTicks%uint64(len(m.peers))]
	if !target.isMonitored(m.tickCount) || target.unconfirmedTicks >= suspectTicks {
		return pings
	}
	m.roundTrip.isRequested = false
	ping := m.addressEnvelope(target, nil, &wire.Envelope{Kind: wire.Envelope_PING})
	m.roundTrip.peer, m.roundTrip.sequence, m.roundTrip.sendTime = target, ping.envelope.Sequence, m.host.Now()
	return append(pings, ping)
}

func (r *roundTrip) receivePong(sender *peer, echo uint64, now time.Duration) {
	if sender == r.peer && echo >= r.sequence {
		r.estimate += min(max(now-r.sendTime-r.estimate, -roundTripStep), roundTripStep)
		r.peer = nil
	}
}
