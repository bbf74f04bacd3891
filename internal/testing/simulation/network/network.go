// Package network is the simulated transport. It marshals every envelope, so processes share no memory.
package network

import (
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// The one-way latency of a healthy link.
const (
	minLatency = 50 * time.Microsecond
	maxLatency = 400 * time.Microsecond
)

// Packet is an envelope on one hop. A rule must not modify it.
type Packet struct {
	From, To string
	Envelope *wire.Envelope
}

// Verdict is a rule's decision on a packet. The zero Verdict delivers it normally.
type Verdict struct {
	IsDropped bool
	// IsDeferred delivers the packet when the rule is removed, as TCP does after a short partition.
	IsDeferred bool
	// Delay lets later packets overtake this one.
	Delay time.Duration
	// DuplicateDelay, if positive, delivers a second copy that much later.
	DuplicateDelay time.Duration
	// Substitute, if set, continues in place of a packet that is dropped or deferred.
	Substitute *wire.Envelope
}

type rule struct {
	decide   func(Packet) Verdict
	deferred []func()
}

// Network connects endpoints. Without rules, each link delivers every packet once and in order.
type Network struct {
	// TimePerByte limits the bandwidth of each link, unless it is 0.
	TimePerByte time.Duration

	driver *machine.Driver
	// process carries packets in flight, which outlive their sender and their recipient.
	process      *machine.Process
	endpoints    map[string]*endpoint
	rules        []*rule
	arrivalTimes map[[2]string]time.Duration // of the last packet on each link
}

// New returns a Network without endpoints.
func New(driver *machine.Driver) *Network {
	return &Network{
		driver: driver, process: driver.NewProcess("network"),
		endpoints: map[string]*endpoint{}, arrivalTimes: map[[2]string]time.Duration{},
	}
}

// AddRule applies decide to each packet as it is sent, until remove is called.
func (n *Network) AddRule(decide func(Packet) Verdict) (remove func()) {
	added := &rule{decide: decide}
	n.rules = append(n.rules, added)
	return func() {
		// A copy, since a rule may remove itself while send iterates.
		n.rules = slices.DeleteFunc(slices.Clone(n.rules), func(other *rule) bool { return other == added })
		for _, release := range added.deferred {
			release()
		}
		added.deferred = nil
	}
}

// NewTransport returns the transport of process. From Listen on it receives all packets for
// address, also those sent to an earlier process with that address.
func (n *Network) NewTransport(process *machine.Process, address string) transport.Transport {
	return &endpoint{network: n, process: process, address: address}
}

func marshalPacket(packet Packet) []byte {
	data, err := packet.Envelope.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal envelope from %s to %s: %v", packet.From, packet.To, err))
	}
	return data
}

func (n *Network) send(packet Packet) {
	data := marshalPacket(packet)
	n.driver.AddToTrace(data)
	var delay time.Duration
	for _, r := range n.rules {
		verdict := r.decide(packet)
		if deferredData := data; verdict.IsDeferred {
			r.deferred = append(r.deferred, func() { n.transmit(packet, deferredData, 0) })
		}
		switch {
		case verdict.Substitute != nil:
			packet.Envelope = verdict.Substitute
			data = marshalPacket(packet)
		case verdict.IsDropped || verdict.IsDeferred:
			return
		case verdict.DuplicateDelay > 0:
			n.transmit(packet, data, verdict.DuplicateDelay)
		}
		delay += verdict.Delay
	}
	n.transmit(packet, data, delay)
}

func (n *Network) transmit(packet Packet, data []byte, extraDelay time.Duration) {
	link, now := [2]string{packet.From, packet.To}, n.driver.Now()
	arrivalTime := max(n.arrivalTimes[link], now+n.driver.DrawDuration(minLatency, maxLatency))
	if recipient := n.endpoints[packet.To]; n.TimePerByte > 0 && recipient != nil {
		startTime := arrivalTime
		arrivalTime += time.Duration(len(data)) * n.TimePerByte
		recipient.transfers = append(recipient.transfers, transfer{packet.From, startTime, arrivalTime})
	}
	n.arrivalTimes[link] = arrivalTime
	n.process.Schedule(arrivalTime-now+extraDelay, func() {
		if recipient := n.endpoints[packet.To]; recipient != nil {
			recipient.enqueue(packet.From, data)
		}
	})
}

type receivedPacket struct {
	from string
	data []byte
}

// transfer is the time that a packet occupies its link.
type transfer struct {
	from               string
	startTime, endTime time.Duration
}

type endpoint struct {
	network   *Network
	process   *machine.Process
	address   string
	handler   func(from string, envelope *wire.Envelope)
	received  []receivedPacket // keeps the order of packets across a pause
	transfers []transfer
	isClosed  bool
}

func (e *endpoint) enqueue(from string, data []byte) {
	if e.isClosed || e.process.IsKilled() {
		return
	}
	e.received = append(e.received, receivedPacket{from, data})
	e.process.Schedule(0, e.deliverOldest)
}

func (e *endpoint) deliverOldest() {
	oldest := e.received[0]
	e.received = e.received[1:]
	envelope := &wire.Envelope{}
	if err := envelope.UnmarshalVT(oldest.data); err != nil {
		panic(fmt.Sprintf("unmarshal envelope from %s: %v", oldest.from, err))
	}
	if !e.isClosed {
		e.handler(oldest.from, envelope)
	}
}

func (e *endpoint) Send(address string, envelope *wire.Envelope) {
	if !e.isClosed && !e.process.IsKilled() {
		e.network.send(Packet{From: e.address, To: address, Envelope: envelope})
	}
}

func (e *endpoint) Listen(handler func(from string, envelope *wire.Envelope)) {
	e.handler = handler
	e.network.endpoints[e.address] = e
}

// IsReceiving is false without Network.TimePerByte, since an envelope then arrives and is handled in an instant.
func (e *endpoint) IsReceiving(address string) bool {
	now := e.network.driver.PeekTime()
	e.transfers = slices.DeleteFunc(e.transfers, func(t transfer) bool { return t.endTime <= now })
	return slices.ContainsFunc(e.transfers, func(t transfer) bool { return t.from == address && t.startTime < now })
}

// Reset does nothing, since simulated links have no connection state.
func (*endpoint) Reset(string) {}

func (e *endpoint) Close() error {
	e.isClosed = true
	return nil
}
