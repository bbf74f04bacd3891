package mesh

import "time"

// roundTrip times one envelope of a link at a time, in ticks. The zero value has no measurement.
type roundTrip struct {
	sequence             uint64 // of the envelope, or 0
	tickCount, lastTicks int
}

// measureRoundTrip runs at each tick of a monitored link. A link that is down has no round trip.
func (p *peer) measureRoundTrip() {
	switch r := &p.roundTrip; {
	case p.isDown():
		*r = roundTrip{}
	case p.confirmedSequence < r.sequence:
		r.tickCount++
	default:
		*r = roundTrip{sequence: p.sentSequence, lastTicks: r.tickCount}
	}
}

// GetLinkDelay returns the longest round trip to a storage node whose link is in use and up, less up to one tick. A slow
// link counts unless a relay replaces it.
func (m *Mesh) GetLinkDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tickCount := 0
	for _, known := range m.peers {
		if known.canRelay {
			tickCount = max(tickCount, known.roundTrip.tickCount, known.roundTrip.lastTicks)
		}
	}
	return time.Duration(tickCount) * tickInterval
}
