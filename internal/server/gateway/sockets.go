package gateway

import (
	"net"
	"sync"

	"github.com/readset/readset/internal/base/poller"
)

// socketTable turns the events of all WebSockets into jobs of their connections.
type socketTable struct {
	mutex       sync.Mutex
	poller      *poller.Poller // nil before start
	connections []*connection  // by descriptor
	// waitForEvents is Poller.Wait, which would stop the virtual time of a simulation.
	waitForEvents func(*poller.Poller, []poller.Event) ([]poller.Event, error)
	openCount     int
	batchCount    int // of the calls of waitForEvents whose events have been handled
	isStopping    bool
}

// start handles the events of sockets until stop has been called and all are closed.
func (t *socketTable) start() error {
	sockets, err := poller.New()
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.poller = sockets
	t.interruptIfFinished()
	go t.run(sockets)
	return nil
}

func (t *socketTable) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopping = true
	t.interruptIfFinished()
}

func (t *socketTable) isFinished() bool { return t.isStopping && t.openCount == 0 }

func (t *socketTable) interruptIfFinished() {
	if t.isFinished() && t.poller != nil {
		t.poller.Interrupt()
	}
}

func (t *socketTable) addConnection(c *connection) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopping {
		return net.ErrClosed
	}
	descriptor := c.socket.descriptor
	if err := t.poller.Add(descriptor); err != nil {
		return err
	}
	if missingCount := descriptor + 1 - len(t.connections); missingCount > 0 {
		t.connections = append(t.connections, make([]*connection, missingCount)...)
	}
	t.connections[descriptor], c.firstBatchIndex = c, t.batchCount
	t.openCount++
	return nil
}

// removeConnection must precede the closing of the socket. An event that was collected before then may
// reach the descriptor's next connection, in that connection's first batch. Such an event must only cause needless reads.
func (t *socketTable) removeConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections[c.socket.descriptor] = nil
	t.openCount--
	t.interruptIfFinished()
}

func (t *socketTable) run(sockets *poller.Poller) {
	var events []poller.Event
	for isFinished := false; !isFinished; {
		var err error
		if events, err = t.waitForEvents(sockets, events[:0]); err != nil {
			panic(err) // the poller's descriptors are private, and its calls need no resources
		}
		isFinished = t.queueJobs(events)
	}
	_ = sockets.Close() // it holds no data
}

func (t *socketTable) queueJobs(events []poller.Event) (isFinished bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range events {
		if c := t.connections[event.Descriptor]; c != nil {
			if event.IsHungUp {
				c.socket.isHungUp.Store(true)
			}
			if event.IsHungUp && c.firstBatchIndex < t.batchCount {
				c.gateway.recordDeparture(c)
			}
			c.requestJob()
		}
	}
	t.batchCount++
	return t.isFinished()
}
