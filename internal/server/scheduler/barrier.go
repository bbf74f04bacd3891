package scheduler

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// barrierRunRetention is how long the result of a shared query stays available to groups that reach the same barrier later.
const barrierRunRetention = 500 * time.Millisecond

// barrierRun is one run of a query at the stamp of a barrier, for all groups that need it.
type barrierRun struct {
	scheduler *Scheduler
	key       barrierRunKey
	invocation
	identity  function.Identity
	isShared  bool // the query has other subscribers
	isStarted atomic.Bool

	// Scheduler.mutex guards these until isDone, after which they are immutable.
	isDone     bool
	waiters    []*groupMember
	claimNames []string // those of key and, once isDone, those that the run read
	result     *Result  // nil if the run failed
}

type barrierRunKey struct {
	query string // see invocation.formatKey
	stamp kv.Stamp
}

// appliesTo reports whether the finished run would have been the same for m.
func (b *barrierRun) appliesTo(m *groupMember) bool {
	return !slices.ContainsFunc(b.claimNames, func(name string) bool { return b.identity[name] != m.subscription.request.Identity[name] })
}

// joinBarrierRun returns a finished run at the barrier of m's group, which may not apply to m. Otherwise it returns nil, and
// m.resumeGroup is called later. It requires the group's mutex.
func (s *Scheduler) joinBarrierRun(m *groupMember) *barrierRun {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u, claimNames, isShared := m.subscription, m.barrierClaimNames, false
	if q := u.query; q != nil {
		claimNames, isShared = mergeClaimNames(claimNames, q.claimNames), q.memberCount > 1
	}
	key := barrierRunKey{m.invocation.formatKey(claimNames, u.request.Identity), m.group.barrier}
	run := s.barrierRuns[key]
	if run == nil {
		run = &barrierRun{scheduler: s, key: key, invocation: m.invocation, identity: u.request.Identity, isShared: isShared, claimNames: claimNames}
		s.barrierRuns[key] = run
	}
	if run.isDone {
		return run
	}
	run.waiters = append(run.waiters, m)
	if len(run.waiters) == 1 || !run.isStarted.Load() && run.waiters[0].subscription.request.Flow != u.request.Flow {
		s.pool.AddTo(batch.Route{Class: batch.Continuation, Cause: &run.profile.flow, Caller: u.request.Flow}, run)
	}
	return nil
}

// RunJob implements batch.Job.
func (b *barrierRun) RunJob(owner *batch.Worker) {
	if b.isStarted.Swap(true) {
		return
	}
	s := b.scheduler
	callee, arguments, err := s.resolveFunction(b.invocation, b.key.stamp)
	var outcome function.Outcome
	if err == nil {
		w, startTime := s.getWorker(owner), s.host.Now()
		w.barrier = b
		outcome, err = w.runFunction(&b.profile.runCounts, callee, arguments, b.identity, cache.Options{At: b.key.stamp, IsStalled: s.isStalled})
		w.barrier = nil
		s.metrics.recordRun(s.host.Now()-startTime, false)
	}
	if !errors.Is(err, errAbandoned) {
		b.finish(&outcome, err)
	}
}

// finish resumes the groups that wait for the run.
func (b *barrierRun) finish(outcome *function.Outcome, err error) {
	s, waiters := b.scheduler, b.recordOutcome(outcome, err)
	route := batch.Route{Class: batch.ChooseUpdateClass(len(waiters)), Cause: &s.deliveries}
	for chunk := range slices.Chunk(waiters, fanOutChunkSize) {
		s.pool.AddTo(route, batch.JobFunc(func(*batch.Worker) {
			for _, m := range chunk {
				m.resumeGroup(b)
			}
		}))
	}
}

// recordOutcome returns the members that have waited for it.
func (b *barrierRun) recordOutcome(outcome *function.Outcome, err error) (waiters []*groupMember) {
	s := b.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isDone, b.claimNames = true, mergeClaimNames(b.claimNames, outcome.ClaimsRead); err == nil {
		b.result = &Result{Value: outcome.Value, Thrown: outcome.Thrown}
	}
	if b.isShared {
		s.host.AfterFunc(barrierRunRetention, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.barrierRuns, b.key)
		})
	} else {
		delete(s.barrierRuns, b.key)
	}
	waiters, b.waiters = b.waiters, nil
	return waiters
}
