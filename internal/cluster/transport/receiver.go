package transport

import (
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/poller"
)

// maxRoundTime is how long the receiver reads one socket after another, before it leaves the others to their own goroutines.
const maxRoundTime = 500 * time.Microsecond

// receiver reads all connections on one goroutine, which then runs the jobs that their frames have caused. The frames that
// have arrived together thus wake one thread, and share their answers.
//
// The code that reads a connection is a coroutine, which yields before each read of its socket. The receiver gives it one
// read for an event. A connection with more to read continues on its own goroutine, so a backlog uses several processors.
type receiver struct {
	pool    *batch.Pool
	poller  *poller.Poller
	stopped chan struct{}

	mutex      sync.Mutex
	sockets    map[int]*polledSocket // by descriptor
	ready      []*polledSocket       // that have had an event, and that no goroutine has taken yet
	isStopping bool
}

func startReceiver(pool *batch.Pool) (*receiver, error) {
	sockets, err := poller.New()
	if err != nil {
		return nil, err
	}
	r := &receiver{pool: pool, poller: sockets, stopped: make(chan struct{}), sockets: map[int]*polledSocket{}}
	go r.run()
	return r, nil
}

// stop requires that no call of receive is in progress. It may be called again.
func (r *receiver) stop() {
	r.mutex.Lock()
	if !r.isStopping {
		r.isStopping = true
		r.poller.Interrupt()
	}
	r.mutex.Unlock()
	<-r.stopped
}

// run ends after stop, or when the pool has replaced it.
func (r *receiver) run() {
	var events []poller.Event
	readSockets, replace := r.readSockets, func() { go r.run() }
	for isStopping := r.addEvents(nil); !isStopping; isStopping = r.addEvents(events) {
		if r.pool.RunAsGuest(readSockets, replace) {
			return
		}
		var err error
		if events, err = r.poller.WaitOnThread(events[:0]); err != nil {
			panic(err) // the poller's descriptors are private, and its calls need no resources
		}
	}
	_ = r.poller.Close() // it holds no data
	close(r.stopped)
}

func (r *receiver) addEvents(events []poller.Event) (isStopping bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		if s := r.sockets[event.Descriptor]; s != nil && s.recordEvent(event.IsHungUp) {
			r.ready = append(r.ready, s)
		}
	}
	return r.isStopping
}

func (r *receiver) takeReadySocket() (s *polledSocket) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := len(r.ready) - 1; last >= 0 {
		s, r.ready[last], r.ready = r.ready[last], nil, r.ready[:last]
	}
	return s
}

func (r *receiver) readSockets() {
	startTime := time.Now()
	for s := r.takeReadySocket(); s != nil; s = r.takeReadySocket() {
		if time.Since(startTime) >= maxRoundTime || s.readOnce() {
			s.turns <- struct{}{}
		}
	}
}

// receive takes raw from the runtime's poller, and calls readFrames, which alone may read it. Nothing may write to raw before that call.
func (r *receiver) receive(raw *rawSocket, readFrames func()) error {
	s := &polledSocket{receiver: r, turns: make(chan struct{}, 1), mayBeWritable: make(chan struct{}, 1)}
	s.eventCount.Store(1) // this goroutine has the first turn
	var err error
	if raw.raw.Control(func(descriptor uintptr) {
		if s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			err = r.addSocket(s)
			raw.polled.Store(s) // rawSocket.Close waits for this function
		}
	}) != nil {
		return nil // the connection is closed
	}
	if err != nil {
		return fmt.Errorf("poll a connection: %w", err)
	}
	_ = raw.Conn.Close() // otherwise each packet would also wake the runtime's poller

	s.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		s.yield = yield
		readFrames()
	})
	for ; ; <-s.turns {
		for hasTurn := true; hasTurn; hasTurn = s.readOnce() {
			if s.hasEnded {
				return nil
			}
		}
	}
}

func (r *receiver) addSocket(s *polledSocket) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sockets[s.descriptor] = s
	return r.poller.Add(s.descriptor)
}

// removeSocket must precede the closing of descriptor. An event that was collected before then may reach the descriptor's
// next socket, which only makes a needless read.
func (r *receiver) removeSocket(descriptor int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sockets, descriptor)
}
