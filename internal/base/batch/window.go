package batch

import (
	"cmp"
	"time"
)

const (
	minWindowSize = 128
	windowPeriod  = 25 * time.Millisecond
	// A window loses at most one part in shrinkDivisor in each period. No permit ends during a pause of the process or of storage,
	// and the backlog after it needs the size from before.
	shrinkDivisor = 16
	// A permit expires after twice the mean duration of successful ones, within these bounds. Work that waits for a region that
	// is down thus does not keep out the rest, while work that waits in the queue of slow storage still counts.
	minExpiryPeriodCount = 10
	maxExpiryPeriodCount = int64(MaxWaitTime / windowPeriod)
	// meanSampleCount is the inverse of a sample's weight in window.meanDuration.
	meanSampleCount = 8
)

// window bounds the new work of one class that is in progress, and so the queues that it builds here and in other processes. Classes
// differ in cost, so they share no window: the size that cheap mutations earn would start more first runs than the processors can finish.
//
// Its size is the number of permits that ended within its target duration. By Little's law it grows while a permit lasts less
// than that, and shrinks while it lasts longer.
type window struct {
	target                target
	hasLowestTarget       bool // whatever the duration of its permits
	hasBacklog            bool // work was denied admission in this period
	isBusy                bool // late updates were a reason for that
	period                int64
	firstPeriod           int64         // the permits of earlier ones have expired
	meanDuration          time.Duration // of successful permits
	openCount, endedCount int
	recentSize            int // the size at the end of the last period, shrunk
	// By the period in which they began, and that in which they ended.
	opened [maxExpiryPeriodCount]int
	ended  [maxTargetPeriodCount + 1]int
}

// Permit is one unit of new work in progress.
type Permit struct {
	pool   *Pool
	window *window
	period int64
}

func (w *window) advance(now time.Duration) {
	period := int64(now / windowPeriod)
	for w.period = max(w.period, period-2*maxExpiryPeriodCount); w.period < period; {
		w.period++
		w.recentSize = w.getSize() - w.getSize()/shrinkDivisor
		if !w.hasLowestTarget {
			w.target.beginPeriod(w.period, w.openCount, w.hasBacklog, w.isBusy)
		}
		w.hasBacklog, w.isBusy, w.endedCount, w.ended[w.period%int64(len(w.ended))] = false, false, 0, 0
		for earlier := max(0, w.period-w.target.getPeriodCount()); earlier < w.period; earlier++ {
			w.endedCount += w.ended[earlier%int64(len(w.ended))]
		}
		lastExpired := w.period - min(max(int64(2*w.meanDuration/windowPeriod), minExpiryPeriodCount), maxExpiryPeriodCount)
		for w.firstPeriod = max(w.firstPeriod, lastExpired-maxExpiryPeriodCount); w.firstPeriod <= lastExpired; w.firstPeriod++ {
			w.endPermits(w.firstPeriod, w.opened[w.firstPeriod%maxExpiryPeriodCount])
		}
	}
}

// endPermits ends count open permits that began in period.
func (w *window) endPermits(period int64, count int) {
	w.opened[period%maxExpiryPeriodCount] -= count
	w.ended[w.period%int64(len(w.ended))] += count
	w.openCount, w.endedCount = w.openCount-count, w.endedCount+count
}

func (w *window) getSize() int {
	return cmp.Or(w.target.drain.size, max(minWindowSize, w.endedCount, w.recentSize))
}

func (w *window) hasCapacity(now time.Duration, startedCount int) bool {
	w.advance(now)
	return w.openCount+startedCount < w.getSize()
}

func (p *Pool) getWindow(class Class) *window { return &p.windows[class-Mutation] }

// AcquirePermit counts the job's work against the admission window of its class, until Permit.Release. A job that is not new work,
// such as the retry of a mutation, counts as a Mutation.
func (w *Worker) AcquirePermit() Permit {
	p := w.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	window := p.getWindow(Mutation)
	if w.leaf.class.IsNewWork() {
		window = p.getWindow(w.leaf.class)
	}
	window.advance(w.startTime)
	permit := p.openPermit(window)
	// A permit costs the caller its part of the window's time, so that callers share storage as they share processors.
	// The last permit costs its cause as much.
	isLast := window.openCount >= window.getSize()
	for q := w.leaf; q.isCaller || isLast && q.cause != nil && q.class.IsNewWork(); q = q.parent {
		q.credit -= time.Duration(window.target.getPeriodCount()) * windowPeriod / time.Duration(window.getSize())
	}
	return permit
}

func (p *Pool) openPermit(w *window) Permit {
	w.opened[w.period%maxExpiryPeriodCount]++
	w.openCount++
	return Permit{p, w, w.period}
}

// Renew ends the permit as a success, and returns the permit of the work's next wait. Work of several round trips would otherwise
// shrink its window as if storage were that many times slower.
func (t Permit) Renew() Permit {
	now := t.pool.host.Now()
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	t.end(true, now)
	return t.pool.openPermit(t.window)
}

// Release reports how the work ended. It does not block, and does nothing for the zero Permit.
func (t Permit) Release(isSuccess bool) {
	p := t.pool
	if p == nil {
		return
	}
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t.end(isSuccess, now)
	p.startWorkerIfLate(now)
}

func (t Permit) end(isSuccess bool, now time.Duration) {
	w := t.window
	if w.advance(now); t.period >= w.firstPeriod {
		w.endPermits(t.period, 1)
	}
	if isSuccess {
		periodCount := min(w.period-t.period, maxExpiryPeriodCount)
		w.meanDuration += (time.Duration(periodCount)*windowPeriod - w.meanDuration) / meanSampleCount
		w.target.addSuccess(periodCount)
	}
}
