// Package batching times the batches in which a busy cluster commits. Storage nodes and their clients
// share it, so that requests are sent just before the batch that takes them. Safety depends on none of it.
package batching

import "time"

const (
	// fullSize is the number of prepares beyond which waiting for more saves little.
	fullSize = 256
	// maxClockDelay is the delay of a reading beyond which the oracle's clock is taken to have stepped back.
	maxClockDelay = time.Second
)

// Schedule starts a batch at each multiple of Interval on the oracle's clock, so that all processes
// agree on the moment whatever their own clocks say.
//
// Callers that each wait for their last commit all return right after a batch, and nothing more would
// come. So a batch starts early if it reaches the usual size in the first half of the interval.
type Schedule struct {
	Interval time.Duration
	// Lead is how long before those multiples this process's batches start.
	Lead time.Duration

	clockOffset time.Duration // the oracle's clock minus host.Host.Now
	startTime   time.Duration
	nextTime    time.Duration
	meanSize    float64
}

// ObserveClock takes a reading of the oracle's clock. Readings arrive late, so the schedule follows the
// least delayed of the recent ones.
func (s *Schedule) ObserveClock(micros uint64, now time.Duration) {
	offset := time.Duration(micros)*time.Microsecond - now
	if delay := s.clockOffset - offset; delay > 0 && delay < maxClockDelay {
		offset = s.clockOffset - delay/64
	}
	s.clockOffset = offset
}

// ReadClock estimates the oracle's clock, in microseconds.
func (s *Schedule) ReadClock(now time.Duration) uint64 {
	return uint64((now + s.clockOffset).Microseconds())
}

// GetNextTime returns when the next batch is due, which may have passed.
func (s *Schedule) GetNextTime() time.Duration { return s.nextTime }

// GetTimeAfter returns the first regular start of a batch after now.
func (s *Schedule) GetTimeAfter(now time.Duration) time.Duration {
	return now + s.Interval - time.Duration(uint64(now+s.clockOffset+s.Lead)%uint64(s.Interval))
}

// GetEarlySize returns the number of prepares with which a batch should start at now, ahead of its time.
func (s *Schedule) GetEarlySize(now time.Duration) int {
	if now-s.startTime >= s.Interval/2 {
		return fullSize
	}
	return min(max(2, int(s.meanSize+0.9)), fullSize)
}

// Start records a batch of size prepares.
func (s *Schedule) Start(size int, now time.Duration) {
	s.meanSize += (float64(size) - s.meanSize) / 8
	// The margin keeps a small correction of the clock from repeating the batch.
	s.startTime, s.nextTime = now, s.GetTimeAfter(now+s.Interval/8)
}
