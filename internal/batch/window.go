package batch

import "time"

const (
	// MaxWaitTime is how long new work waits for admission. It outlasts a failover and the burst after it, and leaves a second
	// of the 3 s that a mutation may take during one. The job then runs regardless, and is expected to refuse itself.
	MaxWaitTime = 2 * time.Second

	minWindowSize = 128
	windowPeriod  = 25 * time.Millisecond
	// The window's size is the number of tickets that ended in the last targetPeriodCount periods. By Little's law it grows
	// while a ticket lasts less than those, and shrinks while it lasts longer.
	targetPeriodCount = 4
	// A ticket ends by itself after expiryPeriodCount periods, so that work which waits for a region that is down does not
	// keep out the rest.
	expiryPeriodCount = 10
)

// window bounds the new work in progress, and so the queues that it builds in other processes.
type window struct {
	period                int64
	openCount, endedCount int
	// By the period in which they began, and that in which they ended.
	opened [expiryPeriodCount]int
	ended  [targetPeriodCount + 1]int
}

// Ticket is one unit of new work in progress.
type Ticket struct {
	pool   *Pool
	period int64
}

func (w *window) advance(now time.Duration) {
	period := int64(now / windowPeriod)
	for w.period = max(w.period, period-2*expiryPeriodCount); w.period < period; {
		w.period++
		expired, ended := &w.opened[w.period%expiryPeriodCount], &w.ended[w.period%int64(len(w.ended))]
		w.openCount, w.endedCount = w.openCount-*expired, w.endedCount-*ended+*expired
		*ended, *expired = *expired, 0
	}
}

func (w *window) getSize() int { return max(minWindowSize, w.endedCount) }

func (w *window) hasRoom(now time.Duration) bool {
	w.advance(now)
	return w.openCount < w.getSize()
}

// TakeTicket counts the job's work against the admission window, until Ticket.Release.
func (w *Worker) TakeTicket() Ticket {
	p := w.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.advance(w.chargedTime)
	p.window.opened[p.window.period%expiryPeriodCount]++
	p.window.openCount++
	return Ticket{p, p.window.period}
}

// Release does not block. It does nothing for the zero Ticket.
func (t Ticket) Release() {
	p := t.pool
	if p == nil {
		return
	}
	now, w := p.host.Now(), &p.window
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if w.advance(now); w.period-t.period < expiryPeriodCount {
		w.opened[t.period%expiryPeriodCount]--
		w.ended[w.period%int64(len(w.ended))]++
		w.openCount, w.endedCount = w.openCount-1, w.endedCount+1
	}
	p.startWorkerIfLate(now)
}

// Admission is the state of a Pool's new work.
type Admission struct {
	WindowSize int
	// Delay is how long ago the first waiting job became due.
	Delay time.Duration
}

// GetAdmission includes in Delay how long the first job of flow, which may be nil, has waited.
func (p *Pool) GetAdmission(flow *Flow) Admission {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.advance(now)
	admission := Admission{p.window.getSize(), p.newWork.getDelay(now)}
	if flow != nil && flow.jobs.GetLength() > 0 {
		admission.Delay = max(admission.Delay, now-flow.jobs.GetFirst().time)
	}
	return admission
}
