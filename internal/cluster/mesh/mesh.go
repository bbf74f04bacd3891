// Package mesh sends messages between processes, around broken or slow links.
//
// A process monitors the peers that it recently sent to. Every envelope echoes the last sequence
// number received from its recipient, so ordinary traffic confirms that a link works in both
// directions, and pings only fill the gaps. While a link is unconfirmed, messages go through one
// storage node that reaches both ends. Time is counted in the process's own ticks: after a local
// pause, every peer has its full timeout to answer. Nor does time count while one large envelope
// holds up the pings behind it.
//
// Delivery stays unreliable: messages may be lost, delayed or reordered.
package mesh

import (
	"cmp"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
)

// Options configures a Mesh.
type Options struct {
	Address    string                // this process's name on the transport
	CanRelay   bool                  // set for storage nodes
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Mesh is safe for concurrent use. It holds no lock while it sends, or calls the handler.
type Mesh struct {
	host      host.Host
	transport transport.Transport
	options   Options
	handler   func(from string, messages []*wire.Message)
	envelopes *envelopeCounters

	mutex          sync.Mutex
	peers          []*peer // in order of first contact
	peersByAddress map[string]*peer
	sequence       uint64
	tickCount      uint64
	timer          host.Timer
	isClosed       bool
}

// transmission is an envelope and its next hop.
type transmission struct {
	address  string
	envelope *wire.Envelope
}

// New returns a Mesh that owns carrier, and is idle until Listen.
func New(h host.Host, carrier transport.Transport, options Options) *Mesh {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Mesh{
		host:           h,
		transport:      carrier,
		options:        options,
		envelopes:      newEnvelopeCounters(options.Registerer),
		peersByAddress: map[string]*peer{},
		sequence:       h.Uint64() >> 40,
	}
}

// Listen starts delivery; call it once, before Send. The handler may keep the messages, and must
// not block. It runs concurrently for different senders.
func (m *Mesh) Listen(handler func(from string, messages []*wire.Message)) {
	m.handler = handler
	m.transport.Listen(m.receiveEnvelope)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer = m.host.AfterFunc(tickInterval, m.runTick)
}

// Send sends messages in one envelope, and marshals them before it returns. It does not block.
// Messages to the mesh's own address go through the transport like any others.
func (m *Mesh) Send(address string, messages ...*wire.Message) { m.send(address, true, messages) }

// SendUnmonitored is Send for messages so rare that the pings between them would cost more. It keeps a
// relay in use, but does not detect a new failure of the link; call Send if an answer is missing.
func (m *Mesh) SendUnmonitored(address string, messages ...*wire.Message) {
	m.send(address, false, messages)
}

func (m *Mesh) send(address string, isMonitored bool, messages []*wire.Message) {
	m.mutex.Lock()
	recipient := m.getPeer(address)
	if isMonitored || recipient.unconfirmedTicks >= suspectTicks {
		recipient.monitorUntilTick = m.tickCount + monitorTicks
	}
	envelope := &wire.Envelope{Messages: messages}
	if !recipient.canRelay {
		now := m.host.Now()
		if recipient.unconfirmedTicks == promptTicks || recipient.unconfirmedTicks > 0 && now-recipient.sendTime > tickInterval {
			envelope.Kind = wire.Envelope_PING // an idle feed then needs no other, in either direction
		}
		recipient.sendTime = now
	}
	next := m.addressEnvelope(recipient, recipient.getActiveRelay(), envelope)
	m.mutex.Unlock()
	m.transport.Send(next.address, next.envelope)
}

// IsReachable reports whether a round trip to address works, directly or through a relay. It is
// true for a peer that is not being monitored.
func (m *Mesh) IsReachable(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known := m.peersByAddress[address]
	return known == nil || !known.isDown() || known.relay != nil
}

// IsReceiving reports whether one envelope from address was arriving at the last tick, for up to maxBusyTicks.
func (m *Mesh) IsReceiving(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known := m.peersByAddress[address]
	return known != nil && known.isReceiving
}

// GetPathVersion returns a number that changes when the path to address fails. Messages that were
// in flight then are probably lost, even if the peer stays reachable by another path.
func (m *Mesh) GetPathVersion(address string) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.peersByAddress[address]; known != nil {
		return known.pathVersion
	}
	return 0
}

// Close stops monitoring and closes the transport.
func (m *Mesh) Close() {
	m.mutex.Lock()
	wasClosed := m.isClosed
	m.isClosed = true
	if m.timer != nil {
		m.timer.Stop()
	}
	m.mutex.Unlock()
	if wasClosed {
		return
	}
	if err := m.transport.Close(); err != nil {
		m.options.Logger.Warn("closing the transport failed", "error", err)
	}
}

func (m *Mesh) getPeer(address string) *peer {
	known := m.peersByAddress[address]
	if known == nil {
		known = &peer{address: address}
		m.peersByAddress[address] = known
		m.peers = append(m.peers, known)
	}
	known.lastUseTick = m.tickCount
	return known
}

// addressEnvelope completes an envelope for recipient, through relay unless it is nil.
func (m *Mesh) addressEnvelope(recipient, relay *peer, envelope *wire.Envelope) transmission {
	hop := recipient
	if relay != nil {
		hop, envelope.Destination = relay, recipient.address
		relay.lastUseTick = m.tickCount
		if envelope.Kind == wire.Envelope_PING {
			recipient.relayedPingCount, recipient.relayedPingTick = recipient.relayedPingCount+1, m.tickCount
		}
		if relay == recipient.relay { // a search tries every node, and must not start pings between all pairs
			relay.monitorUntilTick = m.tickCount + monitorTicks
		}
	}
	m.sequence++
	hop.sentSequence = m.sequence
	m.envelopes.count(envelope)
	envelope.Sequence, envelope.Echo, envelope.CanRelay = m.sequence, hop.receivedSequence, m.options.CanRelay
	envelope.MaxVersion = uint32(clusterversion.Latest)
	return transmission{address: hop.address, envelope: envelope}
}

func (m *Mesh) receiveEnvelope(from string, envelope *wire.Envelope) {
	m.mutex.Lock()
	response := m.processEnvelope(m.getPeer(from), envelope)
	m.mutex.Unlock()
	if response.envelope != nil {
		m.transport.Send(response.address, response.envelope)
	}
	if envelope.Destination == "" && len(envelope.Messages) > 0 {
		m.handler(cmp.Or(envelope.Source, from), envelope.Messages)
	}
}

// processEnvelope returns the forwarded envelope or the pong that envelope calls for, if any.
func (m *Mesh) processEnvelope(hop *peer, envelope *wire.Envelope) transmission {
	hop.receivedSequence, hop.canRelay = envelope.Sequence, envelope.CanRelay
	// Storage nodes do not answer each other's heartbeats, so one may repeat an echo although nothing is unconfirmed.
	isAllConfirmed := m.options.CanRelay && hop.canRelay && hop.sentSequence != 0 && envelope.Echo == hop.sentSequence
	isAvoided := hop.isAvoided(m.tickCount)
	if !isAvoided && (isAllConfirmed || hop.confirmedSequence < envelope.Echo && envelope.Echo <= m.sequence) {
		if hop.isDown() && hop.canRelay {
			m.options.Logger.Info("link is up", "peer", hop.address)
		}
		hop.confirmedSequence, hop.busyTicks = envelope.Echo, 0
		hop.resetFailureState()
	}
	if envelope.Destination != "" {
		if !m.options.CanRelay {
			return transmission{}
		}
		forwarded := &wire.Envelope{Messages: envelope.Messages, Kind: envelope.Kind, Source: hop.address}
		return m.addressEnvelope(m.getPeer(envelope.Destination), nil, forwarded)
	}
	sender, relay := hop, (*peer)(nil)
	if envelope.Source != "" {
		sender, relay = m.getPeer(envelope.Source), hop
		if len(envelope.Messages) > 0 {
			m.adoptRelay(sender, relay)
		}
	}
	switch {
	case isAvoided:
	case envelope.Kind == wire.Envelope_PING:
		return m.addressEnvelope(sender, relay, &wire.Envelope{Kind: wire.Envelope_PONG})
	case envelope.Kind == wire.Envelope_BUSY && !hop.isDown():
		hop.nextProbeTick = m.tickCount + slowProbeTicks // one large envelope would take as long again through a relay
		hop.resetFailureState()
	case envelope.Kind == wire.Envelope_PONG && relay != nil:
		m.avoidIfSlow(sender, relay)
		sender.confirmRelay(relay)
	}
	return transmission{}
}
