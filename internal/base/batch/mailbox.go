package batch

import "sync"

// Mailbox passes events to a handler that runs on a Pool, one call at a time. Each call gets all the events
// that arrived since the last. It is safe for concurrent use.
type Mailbox[Event any] struct {
	// Route is that of the handler's jobs. It may be set before the first event.
	Route Route

	handle func([]Event)
	worker *Worker // that runs handle

	mutex       sync.Mutex
	pool        *Pool
	events      []Event
	spare       []Event
	needsRun    bool
	isScheduled bool
}

// maxRetainedEventCount bounds the buffers that a burst leaves to each of thousands of mailboxes.
const maxRetainedEventCount = 256

// NewMailbox returns a Mailbox. handle must not keep its slice.
func NewMailbox[Event any](pool *Pool, handle func([]Event)) *Mailbox[Event] {
	return &Mailbox[Event]{pool: pool, handle: handle}
}

// Post adds an event.
func (m *Mailbox[Event]) Post(event Event) { m.PostUnlessFull(event, -1) }

// PostUnlessFull drops the event instead if maxCount are waiting, and reports whether it has added the event.
func (m *Mailbox[Event]) PostUnlessFull(event Event, maxCount int) (isAdded bool) {
	m.mutex.Lock()
	isAdded = maxCount < 0 || len(m.events) < maxCount
	if isAdded {
		m.events = append(m.events, event)
	}
	m.scheduleAndUnlock()
	return isAdded
}

// PostLazily adds an event that can wait until the handler runs for another reason.
func (m *Mailbox[Event]) PostLazily(event Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.events = append(m.events, event)
}

// Wake runs the handler, with no event if none arrives.
func (m *Mailbox[Event]) Wake() {
	m.mutex.Lock()
	m.scheduleAndUnlock()
}

func (m *Mailbox[Event]) scheduleAndUnlock() {
	wasScheduled, pool := m.isScheduled, m.pool
	m.needsRun, m.isScheduled = true, true
	m.mutex.Unlock()
	if !wasScheduled {
		pool.AddTo(m.Route, m)
	}
}

// SetPool makes the handler run on pool, from the next job that is queued.
func (m *Mailbox[Event]) SetPool(pool *Pool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pool = pool
}

// RunBlocking is Worker.RunBlocking, for the handler.
func (m *Mailbox[Event]) RunBlocking(wait func()) { m.worker.RunBlocking(wait) }

// RunJob implements Job.
func (m *Mailbox[Event]) RunJob(w *Worker) {
	m.worker = w
	m.mutex.Lock()
	events := m.events
	m.events, m.spare, m.needsRun = m.spare, nil, false
	m.mutex.Unlock()

	m.handle(events)

	clear(events)
	m.mutex.Lock()
	if cap(events) <= maxRetainedEventCount {
		m.spare = events[:0]
	}
	m.isScheduled = m.needsRun
	isScheduled, pool := m.isScheduled, m.pool
	m.mutex.Unlock()
	if isScheduled {
		pool.AddTo(m.Route, m)
	}
}
