package transport

import (
	"encoding/binary"
	"sync"
	"time"
)

// maxEchoDelay bounds the error that the drift between two clocks adds to a round trip.
const maxEchoDelay = time.Second

var clockEpoch = time.Now()

// roundTripMeter measures the round trips of a connection. The first frame of each write carries the sender's clock, and the peer's
// last plus the time since that arrived.
type roundTripMeter struct {
	observeRoundTrip func(seconds float64)

	mutex       sync.Mutex
	peerClock   uint32 // 0 once it has been echoed
	arrivalTime time.Duration
}

// toClock returns microseconds that wrap around, and are never 0.
func toClock(duration time.Duration) uint32 { return uint32(duration.Microseconds()) | 1 }

// recordWrite fills in the clocks of the first frame.
func (m *roundTripMeter) recordWrite(frames []byte, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	binary.BigEndian.PutUint32(frames[clockOffset:], toClock(now))
	if m.peerClock != 0 && now-m.arrivalTime <= maxEchoDelay {
		binary.BigEndian.PutUint32(frames[echoOffset:], toClock(time.Duration(m.peerClock)*time.Microsecond+now-m.arrivalTime))
	}
	m.peerClock = 0
}

// recordArrival takes the clocks of a frame, of which the first is not 0.
func (m *roundTripMeter) recordArrival(peerClock, echo uint32, now time.Duration) {
	m.mutex.Lock()
	m.peerClock, m.arrivalTime = peerClock, now
	m.mutex.Unlock()
	if echo != 0 {
		roundTrip := max(time.Duration(int32(toClock(now)-echo)), 1) * time.Microsecond
		m.observeRoundTrip(roundTrip.Seconds())
	}
}
