package oracle

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// MaxClockError is how far timestamps may be behind the time of day without an operator's confirmation, in a cluster whose rows
	// expire. In any cluster, no function gets an answer about time that a larger lag could falsify.
	MaxClockError = 10 * time.Second
	// maxStopDuration replaces MaxClockError after a stop of all voters whose duration no monotonic clock has measured.
	maxStopDuration = 5 * time.Minute
	// maxUnguardedStep replaces MaxClockError in a cluster whose rows do not expire. It is the default retention of requests, whose
	// floor a larger step would move into the future.
	maxUnguardedStep = 24 * time.Hour
	// maxCeilingLag is how far the clock may pass the committed ceiling before the oracle issues nothing, as during an outage of the quorum.
	maxCeilingLag = time.Second
	// slewDivisor bounds the correction of a guarded clock to a tenth of the elapsed time.
	slewDivisor = 10
)

// guardedClock is the oracle's time. Timestamps never fall, so following one wrong step of the time of day would expire rows or
// requests for good. It therefore advances with the monotonic clocks of the voters, and follows only small steps.
type guardedClock struct {
	timestamp  kv.Timestamp // 0 before the first reading of a term
	updateTime time.Duration
	// steppedTo is the end of the last forward step beyond MaxClockError that needed no confirmation, or 0.
	steppedTo kv.Timestamp
}

// advance returns the clock at the monotonic time now. settings.Clock must not be 0.
func (c *guardedClock) advance(settings *Settings, now time.Duration) kv.Timestamp {
	timeOfDay, elapsed, isFirst := settings.Clock, now-c.updateTime, c.timestamp == 0
	if isFirst { // the earlier terms had come within ceilingLead of the ceiling
		c.timestamp = max(settings.Ceiling, ceilingLead+1) - ceilingLead
	} else {
		c.timestamp += kv.Timestamp(elapsed.Microseconds())
	}
	c.timestamp, c.updateTime = max(c.timestamp, settings.SkippedTo, min(timeOfDay, settings.MeasuredTime)), now
	lead, hasStopped := computeLead(timeOfDay, c.timestamp), isFirst && settings.MeasuredTime == 0
	switch {
	case settings.FollowsClockSteps, !settings.IsClockGuarded && (hasStopped || lead <= MaxClockError):
		c.timestamp = timeOfDay
	case !settings.IsClockGuarded && lead <= maxUnguardedStep:
		c.timestamp, c.steppedTo = timeOfDay, timeOfDay
	case lead > MaxClockError && (!hasStopped || lead > maxStopDuration): // the step awaits a confirmation
	case isFirst:
		c.timestamp = max(c.timestamp, timeOfDay)
	default:
		maxStep := elapsed / slewDivisor
		c.timestamp += kv.Timestamp(max(-maxStep, min(lead, maxStep)).Microseconds())
	}
	return c.timestamp
}

// computeLead returns how far first is ahead of second.
func computeLead(first, second kv.Timestamp) time.Duration {
	const maxMicros = int64(200 * 365 * 24 * time.Hour / time.Microsecond) // within the range of a time.Duration
	return time.Duration(max(-maxMicros, min(int64(first-second), maxMicros))) * time.Microsecond
}

// updateClock replaces i.Clock, the time of day, by the time that timestamps follow.
func (i *issuer) updateClock(now time.Duration) {
	timeOfDay := i.Clock
	if timeOfDay != 0 {
		i.Clock = i.guarded.advance(&i.Settings, now)
		i.timeOfDayOffset = timeOfDay - kv.Timestamp(now.Microseconds())
	}
	if i.clockError = 0; timeOfDay != 0 {
		i.clockError = computeLead(timeOfDay, max(i.Clock, i.sequence.GetLast()))
		if hasLead := i.clockError < -MaxClockError; hasLead != i.hasLead {
			i.hasLead, i.leadChangeTimestamp = hasLead, i.sequence.GetLast()
		}
	}
}

// isCeilingOutdated reports whether a timestamp below the ceiling would date a read or a commit before its request.
func (i *issuer) isCeilingOutdated(now time.Duration) bool {
	clock := i.guarded.timestamp + kv.Timestamp((now - i.guarded.updateTime).Microseconds())
	return i.guarded.timestamp != 0 && computeLead(clock, i.Ceiling) > maxCeilingLag
}

// findUnconfirmedTime returns wire.FencedStamp.UnconfirmedTime for the last timestamp.
func (i *issuer) findUnconfirmedTime() kv.Timestamp {
	timeOfDay := i.timeOfDayOffset + kv.Timestamp(i.issueTime.Microseconds())
	if i.timeOfDayOffset == 0 || computeLead(timeOfDay, i.intents.last.Timestamp) <= MaxClockError {
		return 0
	}
	return timeOfDay
}

// FindUnrecordedLead returns a timestamp to skip to, or 0. The skip moves no timestamp beyond the oracle's clock, and records that the
// times of day before it do not match their timestamps. It is:
//
//   - the end of a forward step, which may have corrected slow clocks;
//   - the last timestamp when a lead over the time of day starts or ends, and whenever it is too far ahead of Settings.SkippedTo meanwhile;
//   - the clock if that has left a recorded lead by a step that no voter has measured.
func (s *Server) FindUnrecordedLead() kv.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := s.issuer
	if i == nil {
		return 0
	}
	last := i.sequence.GetLast()
	required := max(i.guarded.steppedTo, i.leadChangeTimestamp)
	switch isRecorded := last <= GetMaxRecordedLead(i.SkippedTo); {
	case required > i.SkippedTo:
		return required
	case !isRecorded && i.clockError < -MaxClockError:
		return last
	case isRecorded && i.SkippedTo != 0 && computeLead(i.Clock, last) > MaxClockError:
		return i.Clock
	}
	return 0
}

// GetMaxRecordedLead returns the highest timestamp that may be too far ahead of the time of day without a skip beyond skippedTo.
func GetMaxRecordedLead(skippedTo kv.Timestamp) kv.Timestamp {
	return skippedTo + kv.Timestamp(MaxClockError.Microseconds())
}

// GetClockError returns how far the time of day of a quorum is ahead of the oracle. It is 0 unless the server issues timestamps.
func (s *Server) GetClockError() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.issuer == nil {
		return 0
	}
	return s.issuer.clockError
}

// GetSkippedTo returns Settings.SkippedTo, or 0 unless the server issues timestamps.
func (s *Server) GetSkippedTo() kv.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.issuer == nil {
		return 0
	}
	return s.issuer.SkippedTo
}
