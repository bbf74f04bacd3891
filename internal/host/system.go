package host

import (
	"math/rand/v2"
	"time"
)

// NewSystem returns the Host of the operating system.
func NewSystem() Host {
	return &system{startTime: time.Now()}
}

type system struct {
	startTime time.Time
}

func (s *system) Now() time.Duration { return time.Since(s.startTime) }
func (*system) WallClock() time.Time { return time.Now() }
func (*system) Go(task func())       { go task() }
func (*system) Uint64() uint64       { return rand.Uint64() }

func (*system) AfterFunc(delay time.Duration, task func()) Timer {
	return time.AfterFunc(delay, task)
}

func (*system) NewSignal() Signal {
	return &channelSignal{pending: make(chan struct{}, 1)}
}

type channelSignal struct {
	pending chan struct{}
	timer   *time.Timer // reused by successive calls of Wait
}

func (s *channelSignal) Notify() {
	select {
	case s.pending <- struct{}{}:
	default:
	}
}

func (s *channelSignal) Wait(timeout time.Duration) bool {
	if timeout == Forever {
		<-s.pending
		return true
	}
	select {
	case <-s.pending:
		return true
	default:
	}
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	select {
	case <-s.pending:
		s.timer.Stop()
		return true
	case <-s.timer.C:
		return false
	}
}
