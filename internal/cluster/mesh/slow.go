package mesh

import "github.com/readset/readset/internal/cluster/wire"

// A link to a storage node can keep delivering, but carry less than its traffic. A process that is no storage node then gives it up as if
// it were broken, so the node's answers take the relay too. The drained link looks healthy at once, so it is avoided for a fixed time.
//
// A link that is only full, as during an import, looks the same, and each change of the path makes callers repeat what is in flight. So a process avoids at most
// one link, and none while it uses any relay.
const (
	// slowTicks is the round trip from which a link is slow, if a relay answers within suspectTicks.
	slowTicks = 10
	// slowProbeTicks is the interval between the searches for that relay. Pongs do not name their ping, so a search also waits until all
	// earlier pings through relays are answered, or for monitorTicks.
	slowProbeTicks = 10
	avoidanceTicks = 600
)

// slowLink is the state of the search for a relay around a slow link, in ticks of the Mesh.
type slowLink struct {
	// A pong through a relay before probeEndTick answers the last probe.
	probeEndTick, nextProbeTick uint64
	// relayedPingCount is the number of unanswered pings through relays, of which the last was sent at relayedPingTick.
	relayedPingCount int
	relayedPingTick  uint64
	avoidUntilTick   uint64
}

// isAvoided reports whether the direct link is not used, even if it answers.
func (p *peer) isAvoided(tickCount uint64) bool {
	return p.relay != nil && tickCount < p.avoidUntilTick
}

func (m *Mesh) isSlow(p *peer) bool {
	if m.options.CanRelay || !p.canRelay || max(p.roundTrip.tickCount, p.roundTrip.lastTicks) < slowTicks {
		return false
	}
	for _, other := range m.peers {
		if other.getActiveRelay() != nil {
			return false
		}
	}
	return true
}

// appendSlowProbes runs at each tick of a monitored link.
func (m *Mesh) appendSlowProbes(pings []transmission, monitored *peer) []transmission {
	if m.tickCount >= monitored.relayedPingTick+monitorTicks {
		monitored.relayedPingCount = 0
	}
	if m.tickCount < monitored.nextProbeTick || monitored.relayedPingCount > 0 || !m.isSlow(monitored) {
		return pings
	}
	monitored.probeEndTick, monitored.nextProbeTick = m.tickCount+suspectTicks, m.tickCount+slowProbeTicks
	for _, relay := range m.chooseRelays(monitored) {
		pings = append(pings, m.addressEnvelope(monitored, relay, &wire.Envelope{Kind: wire.Envelope_PING}))
	}
	return pings
}

// avoidIfSlow takes a pong of sender that came through relay.
func (m *Mesh) avoidIfSlow(sender, relay *peer) {
	sender.relayedPingCount = max(0, sender.relayedPingCount-1)
	if m.tickCount >= sender.probeEndTick || !m.isSlow(sender) {
		return
	}
	m.options.Logger.Info("link is slow", "peer", sender.address, "relay", relay.address)
	sender.relay, sender.relayUnconfirmedTicks, sender.avoidUntilTick = relay, 0, m.tickCount+avoidanceTicks
	sender.unconfirmedTicks = downTicks
	sender.pathVersion++
}
