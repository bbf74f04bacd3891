package scheduler

import (
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/server/function"
)

// load is a measurement of the worker queues.
type load struct {
	// turnDelay is how long a cause has waited for its turn. It is high if the server is behind on
	// commits in general, and stays low during a herd.
	turnDelay time.Duration
	// pushDelay is the age of the oldest queued re-run or delivery.
	pushDelay time.Duration
	// herdDelay is the same for the re-runs of large herds, which pushDelay leaves out.
	herdDelay time.Duration
	// admissionDelay is the age of the oldest queued job of a new subscription, or of the oldest resumed one.
	admissionDelay time.Duration
}

// The loads at which work is refused. Existing subscriptions come first, then mutations. A herd
// causes refusals only as it nears the push deadline, since it coalesces and delays nobody else. A large
// one never refuses mutations: that would not shorten a queue which holds each query once.
// Resumed subscriptions wait instead of being refused.
var (
	maxLoadForSubscriptions = load{turnDelay: 200 * time.Millisecond, pushDelay: time.Second, herdDelay: time.Second, admissionDelay: time.Second}
	maxLoadForResumes       = load{turnDelay: 200 * time.Millisecond, pushDelay: time.Second, herdDelay: time.Second, admissionDelay: host.Forever}
	maxLoadForMutations     = load{turnDelay: 400 * time.Millisecond, pushDelay: 1500 * time.Millisecond, herdDelay: host.Forever, admissionDelay: host.Forever}
)

// AdmitMutation returns a retryable *function.Error while re-runs are too far behind.
func (s *Scheduler) AdmitMutation() error { return s.checkLoad(refusedMutation, &maxLoadForMutations) }

func (s *Scheduler) checkLoad(kind string, limit *load) error {
	if found := s.load.Load().findExcess(limit); found != nil {
		return s.refuse(kind, "%s wait %v for a worker; a %s is refused above %v", found.jobKind, found.delay.Round(time.Millisecond), kind, found.limit)
	}
	return nil
}

// excess is a delay that is above its limit.
type excess struct {
	jobKind      string
	delay, limit time.Duration
}

// findExcess returns nil if l is within limit.
func (l *load) findExcess(limit *load) *excess {
	switch {
	case l.turnDelay > limit.turnDelay:
		return &excess{"commits", l.turnDelay, limit.turnDelay}
	case l.pushDelay > limit.pushDelay:
		return &excess{"re-runs", l.pushDelay, limit.pushDelay}
	case l.herdDelay > limit.herdDelay:
		return &excess{"re-runs", l.herdDelay, limit.herdDelay}
	case l.admissionDelay > limit.admissionDelay:
		return &excess{"new queries", l.admissionDelay, limit.admissionDelay}
	}
	return nil
}

func (s *Scheduler) refuse(kind string, format string, arguments ...any) error {
	s.metrics.refusals.WithLabelValues(kind).Inc()
	return function.NewError(function.CodeOverloaded, format, arguments...)
}
