package storage

import (
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
)

// outbox holds the messages of a node until its next flush. Those to the node itself never leave the process.
type outbox struct {
	address       string
	network       Network
	getInfo       func() *wire.ClusterInfo
	remote        *mesh.Outbox
	lastRequestID atomic.Uint64
	isClosed      atomic.Bool

	mutex        sync.Mutex
	local, spare []*wire.Message
}

func newOutbox(config Config, getInfo func() *wire.ClusterInfo) *outbox {
	o := &outbox{address: config.Address, network: config.Mesh, getInfo: getInfo, remote: mesh.NewOutbox(config.Mesh.Send)}
	o.lastRequestID.Store(config.Host.Uint64() >> 16)
	return o
}

func (o *outbox) newRequestID() uint64 { return o.lastRequestID.Add(1) }

func (o *outbox) queue(address string, message *wire.Message) {
	switch message.ClusterId = o.getInfo().ClusterId; {
	case address == "" || o.isClosed.Load():
	case address == o.address:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.local = append(o.local, message)
	default:
		o.remote.Queue(address, message)
	}
}

// sendNow sends a message on the caller's task, ahead of those that are queued.
func (o *outbox) sendNow(address string, message *wire.Message) {
	o.sendThrough(o.network.Send, address, message)
}

// sendUnmonitored is sendNow, but causes no pings.
func (o *outbox) sendUnmonitored(address string, message *wire.Message) {
	o.sendThrough(o.network.SendUnmonitored, address, message)
}

func (o *outbox) sendThrough(send func(string, ...*wire.Message), address string, message *wire.Message) {
	if address == o.address || o.isClosed.Load() {
		o.queue(address, message)
		return
	}
	message.ClusterId = o.getInfo().ClusterId
	send(address, message)
}

// deliverLocal passes on what the node has sent to itself, and reports whether there was any. One task at a time calls it.
func (o *outbox) deliverLocal(receive func(from string, message *wire.Message) bool) bool {
	o.mutex.Lock()
	messages := o.local
	o.local = o.spare
	o.mutex.Unlock()
	for _, message := range messages {
		receive(o.address, message)
	}
	clear(messages)
	o.spare = messages[:0]
	return len(messages) > 0
}
