package batch

import (
	"cmp"
	"time"
)

const (
	// MaxWaitTime is how long a mutation waits for admission. It outlasts a failover and the burst after it, and leaves a second
	// of the 3 s that a mutation may take during a failover. The job then runs without admission, and must refuse itself.
	MaxWaitTime = 2 * time.Second
	// maxBurstWaitTime separates a burst from overload. In a burst the functions of mutations take turns, so a rare function does
	// not wait for the backlog of a frequent one. In overload, turns would admit every call of a rare function, and those calls
	// often cause the most re-runs. So from this wait on, mutations start in the order of their arrival.
	maxBurstWaitTime = MaxWaitTime / 4
	// maxUpdateDelay is the delay of updates above which no mutation starts. A mutation causes many times its own cost in
	// re-runs and writes, so its turns alone would admit more than the processors can push.
	maxUpdateDelay = 25 * time.Millisecond
	// maxHeartbeatDelay is the delay above which heartbeats precede all other work. A client leaves once one is 400 ms late, and
	// its resumes cost as much as a hundred heartbeats.
	maxHeartbeatDelay = 100 * time.Millisecond
)

// expiringJob refers to a job of the class Mutation, which may have started.
type expiringJob struct {
	leaf   *queue
	number uint64
}

// moveOverdueJobs moves the mutations that have waited for MaxWaitTime to the class overdue. Pool.expiring then starts
// with the oldest mutation that waits.
func (p *Pool) moveOverdueJobs(now time.Duration) {
	for ; p.expiring.GetLength() > 0; p.expiring.Pop() {
		oldest := p.expiring.GetFirst()
		if oldest.leaf.jobs.GetLength() == 0 || oldest.leaf.jobs.GetFirst().number != oldest.number {
			continue
		}
		if oldest.leaf.getJobDelay(now) < MaxWaitTime {
			return
		}
		job := oldest.leaf.takeJob()
		p.releaseLeaf(oldest.leaf, now)
		p.classes[overdue].appendJob(job, now)
	}
}

func (p *Pool) isAdmitted(class Class, now time.Duration) bool {
	if !class.IsNewWork() {
		return true
	}
	startedCount := int(p.classes[class].runningCount) // each may yet acquire a permit
	window := p.getWindow(class)
	hasCapacity := len(p.busy) < maxWorkerCount/2 && window.hasCapacity(now, startedCount)
	if class != Mutation {
		return hasCapacity
	}
	isAdmitted := hasCapacity && p.getUpdateDelay(now) <= maxUpdateDelay
	window.hasBacklog, window.isBusy = window.hasBacklog || !isAdmitted, window.isBusy || hasCapacity && !isAdmitted
	return isAdmitted
}

// chooseJob returns the leaf whose first job may start now, or nil.
func (p *Pool) chooseJob(now time.Duration) *queue {
	if p.isClosed {
		return nil
	}
	p.moveOverdueJobs(now)
	if p.getClassDelay(Heartbeat, now) > maxHeartbeatDelay {
		heartbeats := &p.classes[Heartbeat]
		heartbeats.credit = heartbeats.turnTime // a debt would cost the class its next turns
		leaf := p.chooseLeaf(heartbeats, now)
		if leaf != nil {
			return leaf
		}
	}
	for class := Mutation; class.IsNewWork(); class++ {
		if q := &p.classes[class]; q.current != nil && q.next == nil && p.isAdmitted(class, now) {
			q.link(now)
		}
	}
	return p.chooseLeaf(&p.root, now)
}

// getClassDelay leaves out slow causes, which wait for their cap and not for processors.
func (p *Pool) getClassDelay(class Class, now time.Duration) time.Duration {
	first := p.classes[class].current
	if first == nil {
		return p.classes[class].getJobDelay(now)
	}
	var delay time.Duration
	for cause := first; ; cause = cause.next {
		if !cause.flow.isSlow(now) {
			delay = max(delay, cause.getTurnDelay(now))
		}
		if cause.next == first {
			return delay
		}
	}
}

func (p *Pool) getUpdateDelay(now time.Duration) time.Duration {
	return max(p.getClassDelay(prompt, now), p.getClassDelay(Update, now))
}

// GetDelay returns how long a write to a socket, or the re-run of a caller without a backlog, waits for a worker.
func (p *Pool) GetDelay() time.Duration { return p.GetClassDelay(prompt, Update) }

// GetClassDelay returns the longest time for which a caller without a backlog waits in any of classes.
func (p *Pool) GetClassDelay(classes ...Class) (delay time.Duration) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, class := range classes {
		delay = max(delay, p.getClassDelay(class, now))
	}
	return delay
}

// GetRouteDelay returns how long the first job of route has waited, or how long its caller would wait for a turn.
func (p *Pool) GetRouteDelay(route Route) time.Duration {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parent := p.classes[route.Class].findChild(cmp.Or(route.Cause, &p.otherCauses))
	delay := parent.getTurnDelay(now)
	if route.Caller != nil && route.Caller.Parent != nil {
		parent = parent.findChild(route.Caller.Parent)
	}
	return max(delay, parent.getTurnDelay(now), parent.findChild(route.Caller).getJobDelay(now))
}

// Admission is the state of a Pool's new work.
type Admission struct {
	// WindowSize is the number of mutations that may be in progress.
	WindowSize int
	// Delay is how long the new work of a caller without a backlog waits to be read, or to start.
	Delay time.Duration
}

// GetAdmission returns the state of new work.
func (p *Pool) GetAdmission() Admission {
	delay := p.GetClassDelay(Input, Mutation, FirstRun, Resume)
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mutations := p.getWindow(Mutation)
	mutations.advance(now)
	return Admission{mutations.getSize(), delay}
}
