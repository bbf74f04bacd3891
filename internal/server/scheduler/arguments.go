package scheduler

import (
	"crypto/sha256"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// maxSmallArgumentBytes take about 20 µs to validate at worst.
const maxSmallArgumentBytes = 1 << 10

// joinQueryOrEnd leaves large arguments to a worker: all new subscriptions wait for the caller.
func (s *Scheduler) joinQueryOrEnd(u *Subscription, program function.Program, stamp kv.Stamp) {
	pending := pendingJoin{u, program, stamp}
	if len(u.request.Arguments) <= maxSmallArgumentBytes {
		pending.RunJob(nil)
		return
	}
	lateTimer := s.host.AfterFunc(max(u.startTime+staleDelay-s.host.Now(), 0), func() { u.deliverStale(nil, 0, "the subscription is waiting for a worker") })
	s.pool.AddTo(batch.Route{Class: u.getFirstRunClass(), Caller: u.request.Flow}, batch.JobFunc(func(w *batch.Worker) {
		pending.RunJob(w)
		lateTimer.Stop()
	}))
}

type pendingJoin struct {
	subscription *Subscription
	program      function.Program
	stamp        kv.Stamp
}

// RunJob implements batch.Job.
func (j pendingJoin) RunJob(*batch.Worker) {
	u := j.subscription
	if u.isClosed.Load() {
		u.request.Arguments = nil
	} else if err := u.scheduler.joinQuery(u, j.program, j.stamp); err != nil {
		u.closeWithError(function.ToError(err))
	}
}

// getArgumentsKey returns what stands for canonical arguments in the key of a query. Keys are built and
// compared under Scheduler.mutex, so they must be short.
func getArgumentsKey(arguments []byte) []byte {
	if len(arguments) <= maxSmallArgumentBytes {
		return arguments
	}
	digest := sha256.Sum256(arguments)
	return digest[:]
}
