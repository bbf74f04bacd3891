package transport

import (
	"cmp"
	"encoding/binary"
	"sync"
	"time"
)

const (
	// minPacingInterval is the resolution of the runtime's timers.
	minPacingInterval = time.Millisecond
	maxPacingInterval = 10 * time.Millisecond
	// maxPacingRoundTripCount bounds the interval by the base round trip. The queue of a fast link is the peers' wait for a
	// processor, which pacing only adds to, so a link with a base below 250 µs is never paced.
	maxPacingRoundTripCount = 4
	// The base round trip is the minimum of the current and the previous window, so that a longer route is soon not taken for a
	// queue. A window has at least this duration and this many samples, of which some find the queues empty.
	minWindowDuration    = time.Second
	minWindowSampleCount = 128
	// maxEchoDelay bounds the error that the drift between two clocks adds to a round trip. One that is too short lowers the base.
	maxEchoDelay = time.Second
)

var pacerEpoch = time.Now()

// pacer spaces the writes of a connection by the time that its packets spend in queues, which is the round trip less its minimum.
// A network with room thus delays no frame, and a congested one gets fewer packets with more frames in each.
//
// The first frame of each write carries the sender's clock, and the peer's last plus the time since that arrived.
type pacer struct {
	observeRoundTrip func(seconds float64)

	mutex                  sync.Mutex
	peerClock              uint32 // 0 once it has been echoed
	arrivalTime, writeTime time.Duration
	base                   baseRoundTrip
	queueDelay             time.Duration
}

// baseRoundTrip is the round trip of a link without queues.
type baseRoundTrip struct {
	previousMinimum, currentMinimum time.Duration // 0 without a sample
	windowStart                     time.Duration
	sampleCount                     int
}

// addSample returns the base round trip.
func (b *baseRoundTrip) addSample(roundTrip, now time.Duration) time.Duration {
	if b.sampleCount >= minWindowSampleCount && now-b.windowStart >= minWindowDuration {
		*b = baseRoundTrip{previousMinimum: b.currentMinimum, windowStart: now}
	}
	b.sampleCount++
	b.currentMinimum = min(cmp.Or(b.currentMinimum, roundTrip), roundTrip)
	return min(cmp.Or(b.previousMinimum, roundTrip), b.currentMinimum)
}

// toClock returns microseconds that wrap around, and are never 0.
func toClock(duration time.Duration) uint32 { return uint32(duration.Microseconds()) | 1 }

// getWaitTime returns how long the next write has to wait.
func (p *pacer) getWaitTime(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queueDelay < minPacingInterval {
		return 0
	}
	return p.writeTime + p.queueDelay - now
}

// recordWrite fills in the clocks of the first frame.
func (p *pacer) recordWrite(frames []byte, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	binary.BigEndian.PutUint32(frames[clockOffset:], toClock(now))
	if p.peerClock != 0 && now-p.arrivalTime <= maxEchoDelay {
		binary.BigEndian.PutUint32(frames[echoOffset:], toClock(time.Duration(p.peerClock)*time.Microsecond+now-p.arrivalTime))
	}
	p.peerClock, p.writeTime = 0, now
}

// recordArrival takes the clocks of a frame, of which the first is not 0.
func (p *pacer) recordArrival(peerClock, echo uint32, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peerClock, p.arrivalTime = peerClock, now; echo == 0 {
		return
	}
	roundTrip := max(time.Duration(int32(toClock(now)-echo)), 1) * time.Microsecond
	p.observeRoundTrip(roundTrip.Seconds())
	base := p.base.addSample(roundTrip, now)
	// One pause of either process must not pace the writes that follow it.
	sample := min(roundTrip-base, 2*p.queueDelay+minPacingInterval, maxPacingInterval, maxPacingRoundTripCount*base)
	p.queueDelay += (sample - p.queueDelay) / 8
}
