package mesh

import (
	"sync"

	"github.com/readset/readset/internal/cluster/wire"
)

// maxEnvelopeBytes starts a new envelope, so that the recipient can begin before a burst has arrived. One
// message may exceed it.
const maxEnvelopeBytes = 256 << 10

// Outbox collects messages by destination. Queue is safe for concurrent use; one task at a time may Flush.
type Outbox struct {
	send func(address string, messages ...*wire.Message)

	mutex        sync.Mutex
	byAddress    map[string]*destination
	destinations []*destination // those that are due, in that order
	deferred     []string       // addresses that may have only deferred messages
	spare        []*destination
}

type destination struct {
	address  string
	messages []*wire.Message
	isDue    bool
}

// NewOutbox returns an Outbox that flushes through send, which must not keep its slice.
func NewOutbox(send func(address string, messages ...*wire.Message)) *Outbox {
	return &Outbox{send: send, byAddress: map[string]*destination{}}
}

// Queue adds a message, which must not change until it has been sent.
func (o *Outbox) Queue(address string, message *wire.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.markDue(o.appendMessage(address, message))
}

// QueueDeferred adds a message that nobody waits for. It leaves with the next one for address, or after ReleaseDeferred.
func (o *Outbox) QueueDeferred(address string, message *wire.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if queued := o.appendMessage(address, message); len(queued.messages) == 1 {
		o.deferred = append(o.deferred, address)
	}
}

// ReleaseDeferred makes the next Flush send all messages.
func (o *Outbox) ReleaseDeferred() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, address := range o.deferred {
		if queued := o.byAddress[address]; queued != nil {
			o.markDue(queued)
		}
	}
	o.deferred = o.deferred[:0]
}

func (o *Outbox) appendMessage(address string, message *wire.Message) *destination {
	queued := o.byAddress[address]
	if queued == nil {
		if last := len(o.spare) - 1; last >= 0 {
			queued, o.spare = o.spare[last], o.spare[:last]
		} else {
			queued = &destination{}
		}
		queued.address, queued.isDue, o.byAddress[address] = address, false, queued
	}
	queued.messages = append(queued.messages, message)
	return queued
}

func (o *Outbox) markDue(queued *destination) {
	if !queued.isDue {
		queued.isDue, o.destinations = true, append(o.destinations, queued)
	}
}

// Flush sends the queued messages, and reports whether there were any.
func (o *Outbox) Flush() bool {
	var buffer [16]*destination
	o.mutex.Lock()
	destinations := append(buffer[:0], o.destinations...)
	for _, queued := range destinations {
		delete(o.byAddress, queued.address)
	}
	o.destinations = o.destinations[:0]
	o.mutex.Unlock()
	if len(destinations) == 0 {
		return false
	}
	for _, queued := range destinations {
		for rest := queued.messages; len(rest) > 0; {
			count := 1
			for byteCount := 0; count < len(rest); count++ {
				if byteCount += rest[count-1].SizeVT(); byteCount >= maxEnvelopeBytes {
					break
				}
			}
			o.send(queued.address, rest[:count]...)
			rest = rest[count:]
		}
		clear(queued.messages)
		queued.messages = queued.messages[:0]
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.spare = append(o.spare, destinations...)
	return true
}
