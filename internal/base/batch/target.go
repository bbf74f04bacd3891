package batch

import "time"

const (
	// The bounds of a window's target duration.
	minTargetPeriodCount = 4
	maxTargetPeriodCount = 24
	minTarget            = minTargetPeriodCount * windowPeriod
	// The permits of a full window with the lowest target settle below maxSettledDuration, so a shorter duration may all be queue.
	maxSettledDuration = minTarget + windowPeriod
	// The throughput of an overload varies too, so a small fall raises the base to at most maxUncertainBase.
	maxUncertainBase = 150 * time.Millisecond
	// Drains occupy the first drainTime of each drainInterval of the wall clock.
	drainInterval = 6 * time.Second
	drainTime     = time.Second
	// minDrainSize is below minWindowSize, since the smallest windows may be what fills the queue.
	minDrainSize = minWindowSize / 2
)

// target chooses the duration of permits at which a window stops growing. That is minTarget above the base: the part that is not due
// to queues of the offered load, but to a long path, a slow disk or a host that steals CPU. See journal/admission-base.md.
//
// The base is measured at the end of each drain, in which the servers with a lasting backlog shrink their windows until no queue is
// left. All servers drain at the same time. They would otherwise take each other's share of a common queue for their base, and
// lengthen that queue in turns.
//
// A path that becomes longer cannot wait for a drain. It differs from the start of an overload in that the throughput falls.
type target struct {
	wallClockOffset time.Duration // from the pool's clock
	base            time.Duration
	// isCatchingUp means that base was raised between two drains, and the growth of the window since then has built no queue.
	isCatchingUp bool
	// periodCount follows the base by one in each period, since a window that grew at once would send a burst.
	periodCount int64

	// The recent successful permits, and the periods that they lasted. Both lose a quarter in each period.
	successCount, periodSum float64

	backlogTime         time.Duration // since the first denial after a round without a backlog
	intervalBacklogTime time.Duration // in periods with a backlog, since the last time for a drain
	drain               drain
	round               round
	slowdown            slowdown

	// The mean rate of successes and the mean duration before the backlog.
	sustainedRate     float64
	sustainedDuration time.Duration
	hasHistory        bool // false until the first round without a backlog, or the first slowdown that raised the base
}

// drain holds a window below the size that fills its path. The zero value is no drain.
type drain struct {
	size int
	// A duration below refutingDuration shows that the base has included a queue. The size then falls to refutedSize.
	refutingDuration time.Duration
	refutedSize      int
}

// round outlasts the permits that were open at its start.
type round struct {
	elapsedTime, peakDuration time.Duration
	busyTime                  time.Duration // in periods in which late updates kept work out
	successCount              int
	hasBacklog                bool
}

// slowdown is a time in which the duration stays well above the base, and above the duration before the backlog.
type slowdown struct {
	elapsedTime  time.Duration
	successCount int
}

func (t *target) getPeriodCount() int64 { return max(t.periodCount, minTargetPeriodCount) }

func (t *target) addSuccess(periodCount int64) {
	t.successCount, t.periodSum = t.successCount+1, t.periodSum+float64(periodCount)
	t.round.successCount++
	t.slowdown.successCount++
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
	if hadBacklog {
		t.intervalBacklogTime += windowPeriod
	}
	if hadBacklog || t.backlogTime > 0 {
		t.backlogTime += windowPeriod
	}
	// A base that is too high costs nothing without a lasting backlog, and covers the variation of the path.
	if t.base = min(t.base, 2*duration); t.backlogTime >= MaxWaitTime {
		t.base, t.sustainedDuration = min(t.base, duration), duration
	}
	t.continueRound(duration, hadBacklog, wasBusy)
	t.continueSlowdown(duration, hadBacklog)
	t.continueDrain((time.Duration(period)*windowPeriod+t.wallClockOffset)%drainInterval, duration, openCount)

	headroom := min(minTarget, t.base-minTarget/2)
	if t.isCatchingUp = t.isCatchingUp && duration < t.base*5/4; t.isCatchingUp {
		headroom = max(headroom, t.base/2)
	}
	t.periodCount = min(t.getPeriodCount()+1, int64((t.base+headroom)/windowPeriod), maxTargetPeriodCount)
}

// continueDrain takes the phase of the wall clock within drainInterval.
func (t *target) continueDrain(phase, duration time.Duration, openCount int) {
	switch {
	case phase < windowPeriod:
		// A window that has shrunk to its minimum has not settled.
		isUnsettled := duration > maxSettledDuration || duration > minTarget && openCount <= minWindowSize
		if t.intervalBacklogTime > MaxWaitTime && isUnsettled && duration > t.base+minTarget/2 {
			t.drain = newDrain(max(t.base, minTarget), duration, openCount)
		}
		t.intervalBacklogTime = 0
	case phase < drainTime:
		if duration < t.drain.refutingDuration {
			t.drain.size = t.drain.refutedSize
		}
	// A server with little work in progress adds no queue, so the drain of the others serves it too.
	case t.drain.size > 0, phase < drainTime+windowPeriod && t.backlogTime == 0 && openCount < minWindowSize:
		t.drain, t.isCatchingUp = drain{}, false
		if duration < maxTargetPeriodCount*windowPeriod { // longer permits may have begun before the queue was drained
			t.base = duration
		}
	}
}

// newDrain keeps two thirds of the throughput if base is right. openCount and duration give that throughput by Little's law.
func newDrain(base, duration time.Duration, openCount int) drain {
	computeSize := func(pathDuration time.Duration) int {
		return max(minDrainSize, int(time.Duration(openCount)*pathDuration*2/3/duration))
	}
	return drain{size: computeSize(base), refutingDuration: base * 7 / 8, refutedSize: computeSize(minTarget)}
}

func (t *target) continueRound(duration time.Duration, hadBacklog, wasBusy bool) {
	r := &t.round
	r.elapsedTime, r.peakDuration, r.hasBacklog = r.elapsedTime+windowPeriod, max(r.peakDuration, duration), r.hasBacklog || hadBacklog
	if wasBusy {
		r.busyTime += windowPeriod
	}
	if r.elapsedTime < max(r.peakDuration+2*windowPeriod, minTarget) {
		return
	}
	switch {
	case !r.hasBacklog:
		t.sustainedRate += (float64(r.successCount)/r.elapsedTime.Seconds() - t.sustainedRate) / 4
		t.sustainedDuration = min(duration, t.sustainedDuration+(duration-t.sustainedDuration)/8)
		t.backlogTime, t.hasHistory = 0, true
	case 2*r.busyTime >= r.elapsedTime: // the load queues for the server's own processors, so there is no path to measure
		t.base, t.intervalBacklogTime, t.slowdown = 0, 0, slowdown{}
	}
	*r = round{}
}

// continueSlowdown raises the base if the duration has risen and the throughput has fallen. In a lasting backlog, other servers may
// have taken that throughput, so only a drain raises the base.
func (t *target) continueSlowdown(duration time.Duration, hadBacklog bool) {
	s := &t.slowdown
	if duration < max(maxSettledDuration, t.base*3/2, t.sustainedDuration*3/2) || t.backlogTime >= MaxWaitTime {
		*s = slowdown{}
		return
	}
	// The permits in duration must have begun during the slowdown, after the window has begun to shrink.
	if s.elapsedTime += windowPeriod; s.elapsedTime < duration+minTarget || !hadBacklog {
		return
	}
	rate := float64(s.successCount) / s.elapsedTime.Seconds()
	*s = slowdown{}
	switch {
	case !t.hasHistory || rate < t.sustainedRate*2/3:
		t.base = duration
	case rate < t.sustainedRate*9/10 && t.base < maxUncertainBase:
		t.base = min(duration, maxUncertainBase)
	default:
		return
	}
	t.periodCount, t.isCatchingUp, t.hasHistory = int64(t.base/windowPeriod), true, true
}
