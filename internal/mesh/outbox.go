package mesh

import (
	"sync"

	"github.com/readset/readset/internal/wire"
)

// maxEnvelopeBytes starts a new envelope, so that the recipient can begin before a burst has arrived. One
// message may exceed it.
const maxEnvelopeBytes = 256 << 10

// Outbox collects messages by destination. Queue is safe for concurrent use; one task at a time may Flush.
type Outbox struct {
	send func(address string, messages ...*wire.Message)

	mutex        sync.Mutex
	byAddress    map[string]*destination
	destinations []*destination // in order of first use since the last flush
	spare        []*destination
}

type destination struct {
	address  string
	messages []*wire.Message
}

// NewOutbox returns an Outbox that flushes through send, which must not keep its slice.
func NewOutbox(send func(address string, messages ...*wire.Message)) *Outbox {
	return &Outbox{send: send, byAddress: map[string]*destination{}}
}

// Queue adds a message, which must not change until it has been sent.
func (o *Outbox) Queue(address string, message *wire.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	queued := o.byAddress[address]
	if queued == nil {
		if last := len(o.spare) - 1; last >= 0 {
			queued, o.spare = o.spare[last], o.spare[:last]
		} else {
			queued = &destination{}
		}
		queued.address = address
		o.byAddress[address], o.destinations = queued, append(o.destinations, queued)
	}
	queued.messages = append(queued.messages, message)
}

// Flush sends the queued messages, and reports whether there were any.
func (o *Outbox) Flush() bool {
	var buffer [16]*destination
	o.mutex.Lock()
	destinations := append(buffer[:0], o.destinations...)
	if o.destinations = o.destinations[:0]; len(destinations) > 0 {
		clear(o.byAddress)
	}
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
