// Package transport carries envelopes between processes.
//
// Storage nodes listen, and are named by their advertised host:port. Other processes do not listen:
// they have a random name, and are answered on the connections that they opened.
package transport

import "github.com/readset/readset/internal/cluster/wire"

// Transport delivers envelopes with no guarantee: any may be lost, delayed or reordered. It is safe
// for concurrent use.
type Transport interface {
	// Send marshals envelope before it returns, and never waits for the network.
	Send(address string, envelope *wire.Envelope)
	// Listen starts delivery; call it once, before Send. The handler may keep the envelope. It runs
	// concurrently for different senders, and delays a sender's later envelopes while it runs.
	Listen(handler func(from string, envelope *wire.Envelope))
	// IsReceiving reports whether one envelope from address has been arriving, or been with the
	// handler, ever since the previous call. The sender's later envelopes wait behind it.
	IsReceiving(address string) bool
	// Reset abandons connections to address that make no progress, so that Send opens a new one.
	Reset(address string)
	// Close stops delivery, and returns when no handler is running.
	Close() error
}
