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
	// admissionDelay is the age of the oldest queued job of a new subscription.
	admissionDelay time.Duration
}

// The loads at which work is refused. Existing subscriptions come first, then mutations. A herd
// causes refusals only as it nears the push deadline, since it coalesces and delays nobody else. A large
// one never refuses mutations: that would not shorten a queue which holds each query once.
var (
	maxLoadForSubscriptions = load{turnDelay: 200 * time.Millisecond, pushDelay: time.Second, herdDelay: time.Second, admissionDelay: time.Second}
	maxLoadForMutations     = load{turnDelay: 400 * time.Millisecond, pushDelay: 1500 * time.Millisecond, herdDelay: host.Forever, admissionDelay: host.Forever}
)

// AdmitMutation returns a retryable *function.Error while re-runs are too far behind.
func (s *Scheduler) AdmitMutation() error { return s.checkLoad(refusedMutation, &maxLoadForMutations) }

func (s *Scheduler) checkLoad(kind string, limit *load) error {
	const format = "%s wait %v for a worker; a %s is refused above %v"
	switch current := s.load.Load(); {
	case current.turnDelay > limit.turnDelay:
		return s.refuse(kind, format, "commits", current.turnDelay.Round(time.Millisecond), kind, limit.turnDelay)
	case current.pushDelay > limit.pushDelay:
		return s.refuse(kind, format, "re-runs", current.pushDelay.Round(time.Millisecond), kind, limit.pushDelay)
	case current.herdDelay > limit.herdDelay:
		return s.refuse(kind, format, "re-runs", current.herdDelay.Round(time.Millisecond), kind, limit.herdDelay)
	case current.admissionDelay > limit.admissionDelay:
		return s.refuse(kind, format, "new queries", current.admissionDelay.Round(time.Millisecond), kind, limit.admissionDelay)
	}
	return nil
}

func (s *Scheduler) refuse(kind string, format string, arguments ...any) error {
	s.metrics.refusals.WithLabelValues(kind).Inc()
	return function.NewError(function.CodeOverloaded, format, arguments...)
}
