package machine

import (
	"iter"
	"time"

	"github.com/readset/readset/internal/base/host"
)

// Epoch is the wall clock at virtual time 0.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is one run of a simulated program, and its host.Host.
type Process struct {
	Name string
	// ClockOffset is the error of the wall clock.
	ClockOffset time.Duration

	driver         *Driver
	id             uint64
	startTime      time.Duration
	isKilled       bool
	isPaused       bool
	deferredEvents []*event // came due during the pause
}

// NewProcess returns a process without tasks.
func (d *Driver) NewProcess(name string) *Process {
	d.processCount++
	return &Process{Name: name, driver: d, id: d.processCount, startTime: d.now}
}

// Kill ends the process. If one of its tasks is running, that task continues until it blocks.
func (p *Process) Kill() { p.isKilled = true }

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled }

// Pause stops the tasks of the process, but not its clocks.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause. Overdue timers and waiting messages then race with each other.
func (p *Process) Resume() {
	p.isPaused = false
	for _, deferred := range p.deferredEvents {
		p.driver.enqueue(deferred, p.driver.drawSchedulingDelay())
	}
	p.deferredEvents = nil
}

// Schedule calls action, which must not block, after exactly delay. Actions that are due at the
// same time run in the order of the calls.
func (p *Process) Schedule(delay time.Duration, action func()) host.Timer {
	return p.driver.enqueue(&event{process: p, action: action}, delay)
}

// Now implements host.Host.
func (p *Process) Now() time.Duration { return p.driver.now - p.startTime }

// WallClock implements host.Host.
func (p *Process) WallClock() time.Time { return Epoch.Add(p.driver.now + p.ClockOffset) }

// Uint64 implements host.Host.
func (p *Process) Uint64() uint64 { return p.driver.Random.Uint64() }

// Go implements host.Host.
func (p *Process) Go(task func()) { p.AfterFunc(0, task) }

// AfterFunc implements host.Host. As with the operating system's timers, Stop fails from the
// moment that the timer expires, although task starts a little later.
func (p *Process) AfterFunc(delay time.Duration, task func()) host.Timer {
	start := func() { p.Schedule(p.driver.drawSchedulingDelay(), func() { p.driver.startTask(p, task) }) }
	if delay <= 0 {
		start()
		return &event{}
	}
	return p.Schedule(delay, start)
}

// NewSignal implements host.Host.
func (p *Process) NewSignal() host.Signal { return &signal{driver: p.driver} }

// worker is a coroutine that runs one task after another.
type worker struct {
	process *Process
	task    func()
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
}

func (d *Driver) startTask(process *Process, task func()) {
	var w *worker
	if count := len(d.idleWorkers); count > 0 {
		w, d.idleWorkers = d.idleWorkers[count-1], d.idleWorkers[:count-1]
	} else {
		w = &worker{}
		w.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
			w.suspend = suspend
			for isRunning := true; isRunning; isRunning = suspend(struct{}{}) {
				d.runGuarded(w.process, w.task)
				d.idleWorkers = append(d.idleWorkers, w)
			}
		})
	}
	w.process, w.task = process, task
	d.runWorker(w)
}

func (d *Driver) runWorker(w *worker) {
	d.current = w
	w.resume()
	d.current = nil
}

type signal struct {
	driver    *Driver
	isPending bool
	waiter    *worker
	isWaking  bool // the waiter's resumption is scheduled
	timeout   host.Timer
}

func (s *signal) Notify() {
	s.isPending = true
	s.wakeWaiter()
}

func (s *signal) wakeWaiter() {
	if w := s.waiter; w != nil && !s.isWaking {
		s.isWaking = true
		w.process.Schedule(s.driver.drawSchedulingDelay(), func() { s.driver.runWorker(w) })
	}
}

// Wait always yields, even to consume a pending notification: real tasks can be preempted there.
func (s *signal) Wait(timeout time.Duration) bool {
	w := s.driver.current
	if w == nil {
		panic("Signal.Wait in a message handler or another callback that must not block")
	}
	if s.waiter != nil {
		panic("two tasks wait on one Signal")
	}
	s.waiter, s.isWaking, s.timeout = w, false, nil
	if s.isPending {
		s.wakeWaiter()
	} else if timeout != host.Forever {
		s.timeout = w.process.Schedule(timeout, s.wakeWaiter)
	}
	w.suspend(struct{}{})
	if s.timeout != nil {
		s.timeout.Stop()
	}
	wasNotified := s.isPending
	s.waiter, s.isPending = nil, false
	return wasNotified
}
