package job

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

// A native mutation can end its process, and then stores no failure, so its job would end one server after another. A lease before
// each run would double the commits of all jobs. So only the jobs that the previous server may have been running get one: the oldest
// that are due when a server starts or takes over. Their expired leases count as those of an action do.

// suspicion selects the jobs that may have ended another server.
type suspicion struct {
	dueBefore      time.Time
	remainingCount atomic.Int64
}

// guardState is the part of an attempt that concerns this file.
type guardState struct {
	isDecided, isSuspect bool
	lease                *guardLease // nil unless the attempt holds one
	hasClaim             bool        // of the key of lease
}

// guardLease is the lease of a mutation.
type guardLease struct {
	leased jobstore.Job
	// released replaces leased if the attempt ends without an outcome, which shows that it does not end its server.
	released jobstore.Job
}

func (r *Runner) suspectOverdueJobs() {
	next := &suspicion{dueBefore: time.Now()}
	next.remainingCount.Store(maxConcurrentCount)
	r.suspicion.Store(next)
}

// hasLostAttempt reports whether an attempt of job is in progress under a lease, or the last has stored no outcome.
func hasLostAttempt(job *jobstore.Job) bool {
	return job.LeaseID != [16]byte{} || job.ExpiredLeaseCount > 0
}

func (a *attempt) isSuspect() bool {
	if !a.guard.isDecided {
		current := a.suspicion.Load()
		a.guard.isDecided = true
		a.guard.isSuspect = current != nil && a.job.DueTime.Before(current.dueBefore) && current.remainingCount.Add(-1) >= 0 &&
			a.Store.GetClusterVersion() >= clusterversion.Actions
	}
	return a.guard.isSuspect || hasLostAttempt(a.job)
}

// listGuardWrites returns no writes if the native mutation may run without a lease.
func (a *attempt) listGuardWrites(snapshot function.Snapshot) (change jobChange, writes []kv.Pair, _ error) {
	previous, leased := a.job, *a.job
	if a.job.State == jobstore.Recurring {
		earlier, err := jobstore.LoadRecord(snapshot.Get, a.job.GetRunID())
		switch {
		case err != nil:
			return change, nil, err
		case earlier != nil && hasLostAttempt(earlier): // it stands for this occurrence, which would end another server
			return change, a.listDequeueWrites(), nil
		case earlier != nil:
			return change, nil, nil
		}
		previous, writes = nil, a.listDequeueWrites()
		leased = jobstore.Job{
			ID: a.job.GetRunID(), State: jobstore.Retrying, DueTime: a.job.DueTime, Function: a.job.Function, Arguments: a.job.Arguments,
			HasExactArguments: true, Name: a.job.Name,
		}
	}
	if !a.isSuspect() {
		return change, nil, nil
	}
	released := leased
	if hasLostAttempt(&leased) {
		released.State, released.LeaseID, released.ExpiredLeaseCount = jobstore.Retrying, [16]byte{}, 0
	}
	if postponed := a.countExpiredLease(&leased); postponed != nil {
		return jobChange{failed: postponed, failedKind: function.Mutation}, jobstore.ListWrites(previous, postponed), nil
	}
	// The lease is not renewed, since that would conflict with the run. It grows instead, for a run that waits long for a CPU.
	leased.State, leased.LeaseID = jobstore.Running, [16]byte(a.seed[:])
	leased.DueTime = a.getTime().Add(a.LeaseDuration * time.Duration(leased.ExpiredLeaseCount+1))
	return jobChange{guard: &guardLease{leased, released}}, append(writes, jobstore.ListWrites(previous, &leased)...), nil
}

// commitWithGuard is commitCurrentJob. If that has only leased a mutation, it then runs the mutation.
func (a *attempt) commitWithGuard(ctx context.Context) (jobChange, error) {
	change, err := a.commitCurrentJob(ctx)
	if err != nil || change.guard == nil {
		return change, err
	}
	a.guard.lease, a.key = change.guard, change.guard.leased.GetQueueKey()
	a.guard.hasClaim = a.claimJob(a.key) // so that this server does not count the expiry of a lease whose attempt is in progress
	return a.commitJob(ctx)
}

// releaseGuardClaim lets the scan find the lease, if that is still stored.
func (a *attempt) releaseGuardClaim() {
	if a.guard.hasClaim {
		a.releaseClaim(a.key, outcomeLost)
	}
}

// releaseGuard ends the lease of a mutation, if the attempt has one. After an error the lease expires instead.
func (a *attempt) releaseGuard() {
	if a.guard.lease == nil {
		return
	}
	_, _ = a.transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) (jobChange, []kv.Pair, error) {
		if err := a.loadJob(snapshot, at); err != nil {
			return jobChange{}, nil, err
		}
		return jobChange{}, jobstore.ListWrites(a.job, &a.guard.lease.released), nil
	})
}
