package scheduler

import (
	"crypto/sha256"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// maxSmallArgumentBytes take about 20 µs to validate at worst.
const maxSmallArgumentBytes = 1 << 10

// queueJoin leaves large arguments to a worker: all new subscriptions wait for the caller.
func (s *Scheduler) queueJoin(u *Subscription, program function.Program, stamp kv.Stamp) {
	lateTimer := s.host.AfterFunc(max(u.startTime+staleDelay-s.host.Now(), 0), func() { u.deliverStale(nil, 0, "the subscription is waiting for a worker") })
	s.pool.AddTo(batch.Route{Class: u.getFirstRunClass(), Caller: u.request.Flow}, batch.JobFunc(func(*batch.Worker) {
		s.joinQueries(s.appendJoin(nil, u, program, stamp), stamp)
		lateTimer.Stop()
	}))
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
