package batch

import "time"

const (
	// The bounds of a window's target duration. With its bursts, a queue of the upper one stays below the 500 ms after which
	// commits time out. Their retries would lengthen it further.
	minTargetPeriodCount = 4
	maxTargetPeriodCount = 10
	// A duration that a drain has not removed is no queue. The upper bound is then pathHeadroom above it, up to maxPathPeriodCount.
	pathHeadroom       = 100 * time.Millisecond
	maxPathPeriodCount = 24
	// A window with a lasting backlog has the lowest target for the first drainTime of each drainInterval of the wall clock.
	drainInterval = 6 * time.Second
	drainTime     = time.Second
	// The target is twice the base, less headroomOffset. A base that proves wrong then keeps the duration under 250 ms.
	headroomOffset = 50 * time.Millisecond
	// drainedDuration is above the duration at which the permits of a full window settle with the lowest target, so a shorter one
	// after a drain may all be queue.
	drainedDuration = 150 * time.Millisecond
)

// target chooses the duration of permits at which a window stops growing. That is about twice the base: the part that is not due to
// queues of the offered load, but to a long path, a slow disk or a host that steals CPU. See journal/admission-control.md.
//
// The first steady duration during a backlog is taken for the base. If the larger window does not clear the backlog, the load may be
// the cause after all, and the base is measured again in each drain. All servers drain at the same time. They would otherwise
// take each other's share of a common queue for their base, and lengthen that queue in turns.
type target struct {
	wallClockOffset time.Duration // from the pool's clock
	base            time.Duration
	path            time.Duration // the duration at the end of the last drain, or the lowest since
	// backlogTime is how long the backlog has lasted since it gave a base, or 0.
	backlogTime time.Duration
	// periodCount follows the base by one in each period, since a window that grew at once would send a burst.
	periodCount int64
	drainSize   int   // the size of the window during a drain, and otherwise 0
	drainPeriod int64 // the first of the last drain

	// The recent successful permits that began since drainPeriod, and the periods that they lasted. Both lose a quarter in each period.
	successCount, periodSum float64

	// A round outlasts the permits that were open at its start.
	roundTime, roundStartDuration, roundPeakDuration time.Duration
	roundBusyTime                                    time.Duration // in periods in which late updates kept work out
	hasRoundBacklog                                  bool
}

func (t *target) getPeriodCount() int64 { return max(t.periodCount, minTargetPeriodCount) }

func (t *target) addSuccess(startPeriod, periodCount int64) {
	if startPeriod >= t.drainPeriod {
		t.successCount, t.periodSum = t.successCount+1, t.periodSum+float64(periodCount)
	}
}

// beginPeriod takes whether work was denied admission in the previous period, and whether late updates were a reason.
func (t *target) beginPeriod(period int64, openCount int, hadBacklog, wasBusy bool) {
	if t.successCount == 0 {
		return
	}
	duration := time.Duration(t.periodSum / t.successCount * float64(windowPeriod))
	if t.successCount > 1 { // the last duration stays during a stall
		t.successCount, t.periodSum = t.successCount*3/4, t.periodSum*3/4
	}
	t.base, t.path = min(t.base, 2*duration), min(t.path, duration)
	if wasBusy {
		t.roundBusyTime += windowPeriod
	}
	t.continueRound(duration, hadBacklog)
	switch phase := (time.Duration(period)*windowPeriod + t.wallClockOffset) % drainInterval; {
	case phase < windowPeriod && t.backlogTime >= MaxWaitTime && max(duration, t.base) > drainedDuration:
		const minTarget = minTargetPeriodCount * windowPeriod
		minSize := minWindowSize
		if duration > maxTargetPeriodCount*windowPeriod && duration < maxPathPeriodCount*windowPeriod {
			minSize /= 2 // the smallest windows may be what fills the queue
		}
		t.drainSize = max(minSize, int(time.Duration(openCount)*minTarget/max(duration, minTarget)))
		t.base, t.drainPeriod, t.successCount, t.periodSum = 0, period, 0, 0
	case phase >= drainTime && t.drainSize > 0:
		t.drainSize, t.base, t.path = 0, duration, duration
		if duration <= drainedDuration {
			t.base = (duration + headroomOffset + windowPeriod/4) / 2 // a target that only keeps the window's size
		}
	}
	t.periodCount = min(t.getPeriodCount()+1, int64((2*t.base-headroomOffset)/windowPeriod), t.getMaxPeriodCount())
}

func (t *target) getMaxPeriodCount() int64 {
	if t.path <= drainedDuration {
		return maxTargetPeriodCount
	}
	return min(int64((t.path+pathHeadroom)/windowPeriod), maxPathPeriodCount)
}

func (t *target) continueRound(duration time.Duration, hadBacklog bool) {
	if t.backlogTime > 0 {
		t.backlogTime += windowPeriod
	}
	t.roundTime, t.roundPeakDuration, t.hasRoundBacklog = t.roundTime+windowPeriod, max(t.roundPeakDuration, duration), t.hasRoundBacklog || hadBacklog
	if t.roundTime < t.roundPeakDuration+minTargetPeriodCount*windowPeriod {
		return
	}
	isSteady := t.roundPeakDuration*7/8 <= duration && duration <= t.roundStartDuration*5/4
	switch {
	case !t.hasRoundBacklog:
		t.backlogTime = 0
	case 2*t.roundBusyTime >= t.roundTime: // the load queues for the server's own processors
		t.base = 0
	case t.backlogTime == 0 && hadBacklog && isSteady && duration >= max(minTargetPeriodCount*windowPeriod, t.base*3/2):
		t.base, t.backlogTime = duration, windowPeriod
	}
	t.roundTime, t.roundStartDuration, t.roundPeakDuration, t.roundBusyTime, t.hasRoundBacklog = 0, duration, duration, 0, false
}
