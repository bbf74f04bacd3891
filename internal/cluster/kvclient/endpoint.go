package kvclient

import (
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
)

// endpoint is what the parts of a Client share: the outgoing messages, and the mutex that serializes their events.
type endpoint struct {
	host          host.Host
	mesh          *mesh.Mesh
	metrics       *metrics
	outbox        *mesh.Outbox
	flusher       *batch.Flusher
	lastRequestID atomic.Uint64

	mutex     sync.Mutex
	isClosed  bool
	clusterID uint64 // 0 until the router has found the cluster
}

func newEndpoint(h host.Host, network *mesh.Mesh, metrics *metrics) *endpoint {
	e := &endpoint{host: h, mesh: network, metrics: metrics, outbox: mesh.NewOutbox(network.Send)}
	e.lastRequestID.Store(h.Uint64() >> 16)
	return e
}

// Flush implements kv.Store.
func (e *endpoint) Flush() { e.flusher.Flush() }

func (e *endpoint) newRequestID() uint64 { return e.lastRequestID.Add(1) }

// queueMessage may be called again with the same message, while an earlier copy is being marshaled.
func (e *endpoint) queueMessage(address string, message *wire.Message) {
	if message.ClusterId != e.clusterID {
		message = &wire.Message{RequestId: message.RequestId, ClusterId: e.clusterID, Body: message.Body}
	}
	e.outbox.Queue(address, message)
}

// unlockAndFlush releases the mutex, and sends the queued messages.
func (e *endpoint) unlockAndFlush() {
	e.mutex.Unlock()
	e.Flush()
}
