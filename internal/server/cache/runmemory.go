package cache

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	// DefaultRunMemoryBytes is the memory of runs when Config.RunMemoryBytes is 0.
	DefaultRunMemoryBytes = 1 << 30
	// reservationStepBytes is what a run may hold without a reservation, and what it reserves beyond its need.
	reservationStepBytes = 512 << 10
	// readCopyCount counts a row as stored, and as decoded for the function.
	readCopyCount = 2
	// pairOverheadBytes is the size of a decoded row's headers, and of its entry in the read set.
	pairOverheadBytes = 64
	// maxOlderWaiterCount bounds the runs with Options.ShedsLoad that wait. Each holds an admission permit that a small mutation could use.
	maxOlderWaiterCount = 16
)

// runClass names the runs that take turns at the exemption. Their timeouts differ, so in one queue those that wait longest would get all turns.
type runClass uint8

const (
	internalRun runClass = iota // a transaction of the server itself
	mutationRun
	queryRun
	runClassCount
)

// runMemory bounds the rows that all runs in progress have read or written, and the transactions that await their outcomes. A run learns
// its size only as it goes, so it reserves in steps.
//
// A step is granted if the run then holds no more than remains free, so large runs leave room for smaller runs. Any other step waits.
// All runs may be waiting, so one becomes the exempt run, which continues up to the limits of one run. Its commit may wait
// for a region that is down, so a query can be exempt beside that commit. Together they hold at most limitBytes, one run and one commit.
// See journal/memory-budget.md and journal/memory-of-writes.md.
type runMemory struct {
	limitBytes int

	mutex     sync.Mutex
	usedBytes int // without exempt and exemptCommit
	exempt    *reservation
	// exemptCommit is the commit of an exempt run, if it exceeds the free memory. While it is set, only a query becomes exempt.
	exemptCommit   *reservation
	waiters        []*reservation // oldest first
	runCount       uint64
	exemptionCount uint64
	lastExemptions [runClassCount]uint64 // exemptionCount at the last turn of each class
}

// reservation is the part of runMemory that one run holds. runMemory.mutex guards its writes.
type reservation struct {
	signal         host.Signal
	sequence       uint64 // orders runs by their first step; 0 before it
	heldBytes      int
	requestedBytes int
	isWaiting      atomic.Bool
	class          runClass // set before each request
}

// request starts to raise r to totalBytes. r.isWaiting is true until that is granted, which notifies r.signal. It returns
// the number of older runs of its class that r waits behind.
func (m *runMemory) request(r *reservation, totalBytes int) (olderWaiterCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setRequest(r, totalBytes)
	if m.tryGrant(r, true) {
		return 0
	}
	r.isWaiting.Store(true)
	index := len(m.waiters)
	for index > 0 && m.waiters[index-1].sequence > r.sequence {
		index--
	}
	m.waiters = slices.Insert(m.waiters, index, r)
	for _, waiter := range m.waiters[:index] {
		if waiter.class == r.class {
			olderWaiterCount++
		}
	}
	return olderWaiterCount
}

// tryExtend raises r to totalBytes if that needs neither a wait nor a new exemption.
func (m *runMemory) tryExtend(r *reservation, totalBytes int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setRequest(r, totalBytes)
	return m.tryGrant(r, false)
}

func (m *runMemory) setRequest(r *reservation, totalBytes int) {
	if r.sequence == 0 {
		m.runCount++
		r.sequence = m.runCount
	}
	r.requestedBytes = totalBytes
}

func (m *runMemory) tryGrant(r *reservation, canExempt bool) bool {
	switch usedBytes := m.usedBytes - r.heldBytes + r.requestedBytes; {
	case m.exempt == r:
	case r.requestedBytes <= m.limitBytes-usedBytes:
		m.usedBytes, r.heldBytes = usedBytes, r.requestedBytes
	case canExempt && m.isExemptionFree(r.class):
		m.exempt, m.usedBytes, r.heldBytes = r, m.usedBytes-r.heldBytes, 0
		m.exemptionCount++
		m.lastExemptions[r.class] = m.exemptionCount
	default:
		return false
	}
	return true
}

func (m *runMemory) isExemptionFree(class runClass) bool {
	return m.exempt == nil && (class == queryRun || m.exemptCommit == nil)
}

func (m *runMemory) grantWaiters() {
	m.grantFittingWaiters()
	if next := m.chooseExemptWaiter(); next != nil {
		m.tryGrant(next, true)
		m.grantFittingWaiters()
	}
}

// chooseExemptWaiter returns the oldest waiter of the class whose turn was longest ago, or nil.
func (m *runMemory) chooseExemptWaiter() (next *reservation) {
	for _, waiter := range m.waiters {
		if m.isExemptionFree(waiter.class) && (next == nil || m.lastExemptions[waiter.class] < m.lastExemptions[next.class]) {
			next = waiter
		}
	}
	return next
}

// grantFittingWaiters wakes the exempt run, and the waiters that need no exemption.
func (m *runMemory) grantFittingWaiters() {
	m.waiters = slices.DeleteFunc(m.waiters, func(waiter *reservation) bool {
		if !m.tryGrant(waiter, false) {
			return false
		}
		waiter.isWaiting.Store(false)
		waiter.signal.Notify()
		return true
	})
}

// release also withdraws a request that waits.
func (m *runMemory) release(r *reservation) {
	if r.sequence == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiters = slices.DeleteFunc(m.waiters, func(waiter *reservation) bool { return waiter == r })
	switch r {
	case m.exempt:
		m.exempt = nil
	case m.exemptCommit:
		m.exemptCommit = nil
	}
	m.usedBytes -= r.heldBytes
	r.sequence, r.heldBytes = 0, 0
	r.isWaiting.Store(false)
	m.grantWaiters()
}

// transfer ends source, which is exempt or holds at least byteCount, and returns a reservation of byteCount.
func (m *runMemory) transfer(source *reservation, byteCount int) *reservation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	kept := &reservation{sequence: source.sequence, requestedBytes: byteCount}
	if m.exempt == source {
		m.exempt = nil
		if !m.tryGrant(kept, false) {
			m.exemptCommit = kept
		}
	} else {
		kept.heldBytes = byteCount
		m.usedBytes += byteCount - source.heldBytes
	}
	source.sequence, source.heldBytes = 0, 0
	m.grantWaiters()
	return kept
}

func (m *runMemory) countWaiters() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.waiters)
}

// estimateMemoryBytes assumes that the function keeps every row that it has read.
func (s *Snapshot) estimateMemoryBytes() int {
	return s.fetchedBytes + readCopyCount*s.byteCount + pairOverheadBytes*s.keyCount + s.writeBytes
}

// reserveMemory reports whether the run has reserved what it holds. Otherwise it has failed the snapshot.
func (s *Snapshot) reserveMemory() bool {
	byteCount := s.estimateMemoryBytes()
	return byteCount <= s.reservedBytes || s.extendReservation(byteCount+reservationStepBytes)
}

// ReserveMemory implements function.Snapshot.
func (s *Snapshot) ReserveMemory(byteCount int) error {
	if s.err == nil {
		s.writeBytes += byteCount
		s.reserveMemory()
	}
	return s.err
}

// RetainMemory replaces the reservation of the run by a reservation of byteCount that outlasts End, until release is called. The
// run must have finished without an error of the snapshot.
func (s *Snapshot) RetainMemory(byteCount int) (release func(), _ error) {
	memory := &s.cache.runMemory
	if byteCount > s.reservation.heldBytes && !s.extendReservation(byteCount) {
		return nil, s.err
	}
	kept := memory.transfer(&s.reservation, byteCount)
	return func() { memory.release(kept) }, nil
}

// HasMemoryReservation reports whether the run has reserved memory. It may be called concurrently with the run.
func (s *Snapshot) HasMemoryReservation() bool {
	memory := &s.cache.runMemory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return s.reservation.sequence != 0
}

func (s *Snapshot) extendReservation(totalBytes int) bool {
	if !s.cache.runMemory.tryExtend(&s.reservation, totalBytes) {
		// A run becomes exempt only after BeginBlocking, which may wait for an admission that the other waiters hold.
		s.runBlocking(func() { s.awaitMemory(totalBytes) })
	}
	if addedBytes := totalBytes - s.reservedBytes; s.err == nil && addedBytes > 0 && !process.TryReserveHeap(addedBytes) {
		s.runBlocking(func() { s.awaitProcessMemory(addedBytes, totalBytes) })
	}
	s.reservedBytes = totalBytes
	return s.err == nil
}

// awaitMemory waits for at most half of the timeout of a query or a client's mutation. In a long queue, each turn would otherwise go
// to a run whose caller is about to time out.
func (s *Snapshot) awaitMemory(totalBytes int) {
	c := s.cache
	startTime, deadline := c.host.Now(), s.deadline
	s.reservation.class = s.getRunClass()
	olderWaiterCount := c.runMemory.request(&s.reservation, totalBytes)
	switch {
	case s.options.ShedsLoad && olderWaiterCount >= maxOlderWaiterCount:
		deadline = startTime
	case s.options.ShedsLoad:
		deadline = min(deadline, s.startTime+s.options.Timeout/2)
	case s.options.IsQuery && deadline != host.Forever:
		deadline = min(deadline, startTime+s.options.Timeout/2-s.memoryWaitTime)
	}
	for s.reservation.isWaiting.Load() && c.host.Now() < deadline && (s.options.IsAbandoned == nil || !s.options.IsAbandoned.Load()) {
		s.err = cmp.Or(s.err, s.checkAssumedKeys())
		if s.err != nil {
			return
		}
		s.signal.Wait(max(0, min(StallDelay, deadline-c.host.Now())))
	}
	waitTime := c.host.Now() - startTime
	s.memoryWaitTime += waitTime
	if s.reservation.isWaiting.Load() {
		s.err = function.NewError(errorcode.Overloaded, "the function waited %v, behind %d others, for memory that other large runs are using",
			s.memoryWaitTime.Round(time.Millisecond), olderWaiterCount)
	} else if s.options.IsQuery && s.deadline != host.Forever {
		s.deadline += waitTime // which is for storage
	}
}

// awaitProcessMemory fails the snapshot unless the process has room for addedBytes. The runs of clients hold memory that a refusal
// frees, so only the server's own transactions wait for it.
func (s *Snapshot) awaitProcessMemory(addedBytes, totalBytes int) {
	for !process.ReserveHeap(addedBytes) {
		if s.getRunClass() != internalRun || s.cache.host.Now() >= s.deadline {
			s.err = function.NewError(errorcode.Overloaded, "the function needs about %s of memory, which the server's --memory does not leave now",
				humanize.IBytes(uint64(totalBytes)))
			return
		}
		host.Sleep(s.cache.host, StallDelay)
	}
}

func (s *Snapshot) getRunClass() runClass {
	switch {
	case s.options.IsQuery:
		return queryRun
	case s.options.ShedsLoad:
		return mutationRun
	}
	return internalRun
}
