package host

import (
	"math/rand/v2"
	"time"
)

// WallClockOffset shifts the time of day of the process. Only tests set it, before anything reads it, to
// open stored data at the date at which it was written.
var WallClockOffset time.Duration

// GetWallClock returns the time of day, for code without a Host that compares it with a request id.
func GetWallClock() time.Time { return time.Now().Add(WallClockOffset) }

// NewSystem returns the Host of the operating system.
func NewSystem() Host {
	return &system{startTime: time.Now()}
}

type system struct {
	startTime time.Time
}

func (s *system) Now() time.Duration { return time.Since(s.startTime) }
func (*system) WallClock() time.Time { return GetWallClock() }
func (*system) Go(task func())       { go task() }
func (*system) Uint64() uint64       { return rand.Uint64() }

func (*system) AfterFunc(delay time.Duration, task func()) Timer {
	// Package synctest runs a due timer on its caller, and two of those at once crash the race detector of Go 1.26.
	return time.AfterFunc(max(delay, time.Nanosecond), task)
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
	if timeout <= 0 { // see AfterFunc for why no timer may be due at once
		return false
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
