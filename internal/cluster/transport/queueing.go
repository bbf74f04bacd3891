package transport

import (
	"sync"
	"time"
)

const (
	// baseDriftDivisor is the time in which the base round trip of a connection may rise by one unit, as after a change of its route.
	baseDriftDivisor = 1000
	// maxQueueingSample keeps one pause of a peer from outweighing the other round trips.
	maxQueueingSample = 200 * time.Millisecond
)

// queueingMeter averages by how much round trips exceed the lowest of their connection. Distance does not count, so the mean shows
// how long packets wait for queues and processors. It is safe for concurrent use.
type queueingMeter struct {
	mutex       sync.Mutex
	totalDelay  time.Duration
	sampleCount int
	lastMean    time.Duration
}

// newObserver returns the function that takes the round trips of one connection.
func (m *queueingMeter) newObserver() func(roundTrip time.Duration) {
	var base time.Duration
	var baseTime time.Time
	return func(roundTrip time.Duration) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		now := time.Now()
		base, baseTime = min(roundTrip, base+now.Sub(baseTime)/baseDriftDivisor), now
		m.totalDelay += min(roundTrip-base, maxQueueingSample)
		m.sampleCount++
	}
}

func (m *queueingMeter) takeMean() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampleCount > 0 {
		m.lastMean = m.totalDelay / time.Duration(m.sampleCount)
	}
	m.totalDelay, m.sampleCount = 0, 0
	return m.lastMean
}

// TakeQueueingDelay returns the mean excess of the round trips since the previous call over the lowest of their connection. Without
// a new round trip it repeats its last result.
func (t *TCP) TakeQueueingDelay() time.Duration { return t.queueing.takeMean() }

func (t *TCP) newRoundTripObserver() func(seconds float64) {
	observeQueueing := t.queueing.newObserver()
	return func(seconds float64) {
		t.roundTripSeconds.Observe(seconds)
		observeQueueing(time.Duration(seconds * float64(time.Second)))
	}
}
