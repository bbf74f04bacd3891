package mesh

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	tickInterval = 50 * time.Millisecond

	// A path that has been unconfirmed for so many ticks is:
	promptTicks  = 2  // asked to answer the next envelope, if its peer sends nothing regularly
	pingTicks    = 3  // pinged
	suspectTicks = 4  // backed up by a search for a relay, which is then ready when needed
	downTicks    = 6  // given up
	resetTicks   = 10 // reset, and again at this interval
	backoffTicks = 40 // probed only every backoffTickStride ticks

	// maxBusyTicks bounds how long the reception of envelopes postpones the timeout of an unconfirmed link.
	maxBusyTicks      = 60
	backoffTickStride = 4
	// relayProbeCount is how many relays are tried per tick. It keeps the cost of a dead node
	// independent of the size of the cluster.
	relayProbeCount = 2
	// monitorTicks is how long a peer is monitored after the last Send to it, if its link has failed.
	monitorTicks = 100
	// healthyMonitorTicks applies otherwise, and bounds the pings that one message causes. It exceeds the
	// period of a feed's keepalives.
	healthyMonitorTicks = 25
)

// peer is the state of the direct link to a process, and of the relay that replaces it.
type peer struct {
	address          string
	canRelay         bool
	monitorUntilTick uint64
	lastUseTick      uint64
	pathVersion      uint64
	sendTime         time.Duration // of the last Send, unless canRelay

	receivedSequence  uint64 // the peer's, to echo
	confirmedSequence uint64 // the highest own sequence that the peer has echoed
	sentSequence      uint64 // of the last envelope on the direct link
	isReceiving       bool
	unconfirmedTicks  int
	busyTicks         int // since the last confirmation
	roundTrip         roundTrip

	relay                 *peer // through which a ping was recently answered, or nil
	relayUnconfirmedTicks int
	searchIndex           int // in Mesh.peers, of the last candidate for relay
	slowLink
}

func (p *peer) isDown() bool { return p.unconfirmedTicks >= downTicks }

func (p *peer) isMonitored(tickCount uint64) bool {
	if p.unconfirmedTicks < suspectTicks {
		tickCount += monitorTicks - healthyMonitorTicks
	}
	return tickCount <= p.monitorUntilTick
}

// getActiveRelay returns nil while the direct link is up, or if there is no alternative to it.
func (p *peer) getActiveRelay() *peer {
	if p.isDown() {
		return p.relay
	}
	return nil
}

func (p *peer) resetFailureState() {
	p.unconfirmedTicks, p.relay, p.avoidUntilTick = 0, nil, 0
}

// confirmRelay records a pong that came through relay. A working relay is not replaced, since each
// change reorders messages.
func (p *peer) confirmRelay(relay *peer) {
	switch {
	case p.unconfirmedTicks < suspectTicks:
	case p.relay == relay:
		p.relayUnconfirmedTicks = 0
	case p.needsRelay():
		if p.isDown() {
			p.pathVersion++
		}
		p.relay, p.relayUnconfirmedTicks = relay, 0
	}
}

func (p *peer) needsRelay() bool {
	return p.relay == nil || p.relayUnconfirmedTicks >= suspectTicks
}

func (m *Mesh) runTick() {
	m.mutex.Lock()
	if m.isClosed {
		m.mutex.Unlock()
		return
	}
	m.timer = m.host.AfterFunc(tickInterval, m.runTick)
	m.tickCount++
	m.removeUnusedPeers()
	var pings []transmission
	var resetAddresses []string
	for _, monitored := range m.peers {
		monitored.isReceiving = m.transport.IsReceiving(monitored.address) && monitored.busyTicks < maxBusyTicks
		if monitored.isReceiving {
			monitored.busyTicks++
			pings = append(pings, m.addressEnvelope(monitored, nil, &wire.Envelope{Kind: wire.Envelope_BUSY}))
			if !monitored.isDown() {
				continue
			}
		}
		if !monitored.isMonitored(m.tickCount) {
			monitored.resetFailureState()
			monitored.roundTrip = roundTrip{}
			continue
		}
		m.advanceTimeouts(monitored)
		monitored.measureRoundTrip()
		pings = m.appendSlowProbes(m.appendPings(pings, monitored), monitored)
		if monitored.unconfirmedTicks%resetTicks == 0 {
			resetAddresses = append(resetAddresses, monitored.address)
		}
	}
	m.mutex.Unlock()
	for _, address := range resetAddresses {
		m.transport.Reset(address)
	}
	for _, ping := range pings {
		m.transport.Send(ping.address, ping.envelope)
	}
}

func (m *Mesh) removeUnusedPeers() {
	m.peers = slices.DeleteFunc(m.peers, func(known *peer) bool {
		isUnused := known.lastUseTick+monitorTicks < m.tickCount
		if isUnused {
			delete(m.peersByAddress, known.address)
		}
		return isUnused
	})
}

func (m *Mesh) advanceTimeouts(monitored *peer) {
	monitored.unconfirmedTicks++
	if monitored.unconfirmedTicks == downTicks {
		monitored.pathVersion++
		if monitored.canRelay { // other processes come and go
			m.options.Logger.Info("link is down", "peer", monitored.address, "has_relay", monitored.relay != nil)
		}
	}
	if monitored.relay != nil {
		if monitored.relayUnconfirmedTicks++; monitored.relayUnconfirmedTicks >= downTicks {
			monitored.relay = nil
			monitored.pathVersion++
		}
	}
}

func (m *Mesh) appendPings(pings []transmission, monitored *peer) []transmission {
	appendPing := func(relay *peer) {
		pings = append(pings, m.addressEnvelope(monitored, relay, &wire.Envelope{Kind: wire.Envelope_PING}))
	}
	if monitored.relay != nil && monitored.relayUnconfirmedTicks >= promptTicks {
		appendPing(monitored.relay)
	}
	ticks := monitored.unconfirmedTicks
	if ticks < pingTicks || ticks > backoffTicks && ticks%backoffTickStride != 0 && monitored.relay == nil {
		return pings
	}
	if !monitored.isAvoided(m.tickCount) {
		appendPing(nil)
	}
	if ticks >= suspectTicks && monitored.needsRelay() {
		for _, relay := range m.chooseRelays(monitored) {
			appendPing(relay)
		}
	}
	return pings
}

// chooseRelays returns the next few of the storage nodes that could forward to recipient. A search starts at a random node, and
// tries each before it repeats any.
func (m *Mesh) chooseRelays(recipient *peer) []*peer {
	if recipient.unconfirmedTicks == suspectTicks {
		recipient.searchIndex = int(m.host.Uint64() % uint64(len(m.peers)))
	}
	var relays []*peer
	for count := 0; count < len(m.peers) && len(relays) < relayProbeCount; count++ {
		recipient.searchIndex = (recipient.searchIndex + 1) % len(m.peers)
		candidate := m.peers[recipient.searchIndex]
		if candidate.canRelay && candidate.unconfirmedTicks < suspectTicks &&
			candidate != recipient.relay && candidate.address != m.options.Address {
			relays = append(relays, candidate)
		}
	}
	return relays
}

// adoptRelay takes messages of sender that came through relay, so sender has given up the direct link. Their answers return
// the same way, unless that link is known to work. A search of its own would lose them meanwhile, unknown to sender.
func (m *Mesh) adoptRelay(sender, relay *peer) {
	if sender.isMonitored(m.tickCount) && sender.unconfirmedTicks < suspectTicks {
		return
	}
	sender.monitorUntilTick = m.tickCount + monitorTicks
	if !sender.isDown() {
		sender.unconfirmedTicks = downTicks
		sender.pathVersion++
	}
	if sender.needsRelay() {
		sender.confirmRelay(relay)
	}
}
