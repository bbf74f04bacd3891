package oracle

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// MaxClockError is the largest lead of the time of day that a guarded oracle follows without an operator's confirmation. It covers
	// a restart of the cluster, whose duration no monotonic clock measures.
	MaxClockError = 5 * time.Minute
	// slewDivisor bounds the correction of a guarded clock to a tenth of the elapsed time.
	slewDivisor = 10
)

// guardedClock is the oracle's time in a cluster whose rows expire. Timestamps never fall, so following one wrong step of the time
// of day would expire rows for good. It therefore advances with the monotonic clock, and moves toward the time of day slowly.
type guardedClock struct {
	timestamp  kv.Timestamp // 0 before the first reading of a term
	updateTime time.Duration
}

// advance returns the clock at the monotonic time now. timeOfDay is the quorum's, in microseconds.
func (c *guardedClock) advance(timeOfDay kv.Timestamp, settings *Settings, now time.Duration) kv.Timestamp {
	maxStep := (now - c.updateTime).Microseconds() / slewDivisor
	minStep := -maxStep
	if c.timestamp == 0 { // the earlier terms had come within ceilingLead of the ceiling
		c.timestamp, minStep, maxStep = max(settings.Ceiling, ceilingLead+1)-ceilingLead, 0, MaxClockError.Microseconds()
	} else {
		c.timestamp += kv.Timestamp((now - c.updateTime).Microseconds())
	}
	c.timestamp, c.updateTime = max(c.timestamp, settings.SkippedTo), now
	if lead := int64(timeOfDay - c.timestamp); lead <= MaxClockError.Microseconds() {
		c.timestamp += kv.Timestamp(max(minStep, min(lead, maxStep)))
	}
	return c.timestamp
}

// updateClock replaces i.Clock, the time of day, by the time that timestamps follow.
func (i *issuer) updateClock(now time.Duration) {
	timeOfDay := i.Clock
	switch {
	case timeOfDay == 0:
	case i.IsClockGuarded:
		i.Clock = i.guarded.advance(timeOfDay, &i.Settings, now)
	default:
		i.guarded = guardedClock{timeOfDay, now}
	}
	i.clockError = time.Duration(int64(timeOfDay-i.Clock)) * time.Microsecond
}

// GetClockError returns how far the time of day of a quorum is ahead of a guarded oracle. It is 0 unless the server issues timestamps.
func (s *Server) GetClockError() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.issuer == nil {
		return 0
	}
	return s.issuer.clockError
}
