package batch

import "time"

// guestTime is how long a guest starts jobs, during which no other worker starts for them.
const guestTime = 500 * time.Microsecond

// guest is the task that receives the events of a process, while it works for the pool. An event is then handled on the
// thread that it has woken. journal/storage-cpu.md has the measurements.
type guest struct {
	worker    *Worker // nil if there is no guest
	startTime time.Duration
	replace   func()
}

// RunAsGuest calls receive, and then runs the queued jobs and flushes, unless a worker is running already. Jobs that remain
// after guestTime go to a worker. One task at a time may be the guest.
//
// If the caller blocks, or is found in a long call, the pool calls replace, which must start another task that receives, and
// must not block. The caller then stays a worker until it runs out of jobs, and RunAsGuest returns true.
func (p *Pool) RunAsGuest(receive, replace func()) (isReplaced bool) {
	now := p.host.Now()
	p.mutex.Lock()
	if p.isClosed {
		p.mutex.Unlock()
		receive()
		return false
	}
	w := p.spareGuestWorker
	if p.spareGuestWorker = nil; w == nil {
		w = &Worker{pool: p, wake: p.host.NewSignal()}
	}
	p.guest, p.busy = guest{w, now, replace}, append(p.busy, w)
	p.counts[running]++
	p.guestInterval, p.lastGuestTime = p.guestInterval+(now-p.lastGuestTime-p.guestInterval)/16, now
	p.armCheck()
	p.mutex.Unlock()

	receive()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.runJobs()
	if isReplaced = p.guest.worker != w; isReplaced {
		w.Coroutine.Close()
	} else {
		p.guest, p.spareGuestWorker = guest{}, w
	}
	p.removeWorker(w)
	p.startWorkerIfLate(p.host.Now())
	// Frequent guests share a check. For a rare guest, it would only be a second wake-up.
	if p.guestInterval > LongJobTime && len(p.busy) == 0 && p.root.queuedCount == 0 && p.isCheckPending && p.checkTimer.Stop() {
		p.isCheckPending = false
	}
	return isReplaced
}

// FlushSoon ensures a flush, which it leaves to the guest if there is one. The output then shares its system calls with that
// of the guest's other events.
func (p *Pool) FlushSoon() {
	p.mutex.Lock()
	w := p.guest.worker
	if w != nil {
		w.hasOutput = true
	}
	if p.mutex.Unlock(); w == nil {
		p.flush()
	}
}

// mayStartJob reports whether w may start a job. The guest returns to its events as soon as another worker can have the job.
func (p *Pool) mayStartJob(w *Worker, now time.Duration) bool {
	if w == p.guest.worker {
		return p.counts[running] == 1 && now-p.guest.startTime < guestTime
	}
	return p.counts[running] <= p.getProcessorCount()+p.getSubstituteCount()
}

// hasEarlyGuest reports whether the only running worker is a guest that will start further jobs.
func (p *Pool) hasEarlyGuest(now time.Duration) bool {
	return p.guest.worker != nil && p.mayStartJob(p.guest.worker, now)
}

// checkGuest replaces a guest that has outlasted its last job by guestTime, and otherwise has the check repeated.
func (p *Pool) checkGuest(now time.Duration) {
	switch {
	case p.guest.worker == nil:
	case now-p.guest.startTime >= 2*guestTime:
		p.replaceGuest()
	default:
		p.armCheck()
	}
}

func (p *Pool) replaceGuest() {
	p.guest.replace()
	p.guest = guest{}
}
