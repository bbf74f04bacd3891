package job

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/action"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

// An action cannot run inside the transaction that dequeues it. That transaction instead leases the job: it moves the job to
// the end of the lease, in the state Running. A second transaction stores the outcome. If the server fails in between, the job
// becomes due as any other does, and runs again. Such an attempt is no failure of the job, since the action may not have started.
// But the action may also be what ends its server, so the attempts that expire in a row have a limit of their own.

const (
	// A lease is renewed when half of it is left, each time for twice as long. So a short action fails over soon, and thousands
	// of long actions cost few commits.
	firstLeaseDuration = 10 * time.Second
	maxLeaseDuration   = time.Minute
	// maxBackoffJitter spreads the retries of the jobs that one outage has failed together. It is a fraction of the delay.
	maxBackoffJitter     = 0.25
	maxExpiredLeaseCount = 5
)

// errLeasesExpired is the stored failure of a job whose leases keep expiring.
var errLeasesExpired = function.NewError(errorcode.OutcomeUnknown, "the lease of the action has expired repeatedly, because its server "+
	"ended or lost storage during each attempt; the action may be the cause, as by a panic in another goroutine or by its memory")

// errLeaseLost means that the job was canceled, or that another attempt has taken or finished it.
var errLeaseLost = errors.New("the job was canceled, or its lease has expired")

// lease is one attempt of a scheduled action.
type lease struct {
	*Runner
	reservation *action.Reservation
	job         jobstore.Job // as leased
	callee      function.Function
	arguments   []byte
	at          kv.Stamp
}

// listLeaseWrites sets a.lease, unless the action is recurring and its previous run is still in progress, or it sets a.postponed.
func (a *attempt) listLeaseWrites(callee function.Function, arguments []byte, snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
	arePaused, err := a.areActionsPaused(at)
	if arePaused {
		return nil, cmp.Or[error](err, noCapacityError{a.job.Function})
	}
	previous, leased, writes := a.job, *a.job, []kv.Pair(nil)
	if a.job.State == jobstore.Recurring {
		if previous, err = jobstore.LoadRecord(snapshot.Get, a.job.GetRunID()); err != nil {
			return nil, err
		}
		writes = a.listDequeueWrites()
		if previous != nil && previous.State == jobstore.Running {
			return writes, nil
		}
		leased = jobstore.Job{
			ID: a.job.GetRunID(), Function: a.job.Function, Arguments: a.job.Arguments, HasExactArguments: true, Name: a.job.Name, OccurrenceTime: a.job.DueTime,
		}
	}
	if leased.LeaseID != ([16]byte{}) {
		if leased.ExpiredLeaseCount++; leased.ExpiredLeaseCount > 1 {
			a.dropLease()
			a.postponed = new(a.postponeJob(leased))
			return jobstore.ListWrites(previous, a.postponed), nil
		}
	}
	if a.lease == nil {
		reservation := a.Actions.ReserveForJob(leased.Function)
		if reservation == nil {
			return nil, noCapacityError{leased.Function}
		}
		a.lease = &lease{Runner: a.Runner, reservation: reservation}
	}
	leased.State, leased.DueTime, leased.LeaseID = jobstore.Running, a.getTime().Add(a.LeaseDuration), [16]byte(a.seed[:])
	a.lease.job, a.lease.callee, a.lease.arguments, a.lease.at = leased, callee, arguments, at
	return append(writes, jobstore.ListWrites(previous, &leased)...), nil
}

// postponeJob returns job after its lease has expired again. A random delay separates an action that ends its server from the
// other actions that the server was running.
func (a *attempt) postponeJob(job jobstore.Job) jobstore.Job {
	delay := rand.N(a.LeaseDuration * time.Duration(job.ExpiredLeaseCount))
	next := recordFailure(job, errLeasesExpired, job.ExpiredLeaseCount < maxExpiredLeaseCount, a.getTime().Add(delay))
	next.FailureCount, next.ExpiredLeaseCount = job.FailureCount, job.ExpiredLeaseCount
	return next
}

// dropLease releases the reservation for a lease that has not committed.
func (a *attempt) dropLease() {
	if a.lease != nil {
		a.lease.reservation.Release()
		a.lease = nil
	}
}

// run runs the action and stores its outcome. The end of ctx only limits the retries of that transaction.
func (l *lease) run(ctx context.Context) {
	runContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	renewalsEnded := make(chan struct{})
	go func() {
		defer close(renewalsEnded)
		cancel(l.renewUntilDone(runContext))
	}()
	thrown := l.reservation.Run(runContext, l.callee, l.at, action.Request{Function: l.job.Function, Arguments: l.arguments, JobID: l.job.GetAttemptKey()}).Thrown
	l.reservation.Release()
	cancel(nil)
	<-renewalsEnded
	var next *jobstore.Job
	err := retry.Policy{Timeout: maxLeaseDuration, IsTransient: func(err error) bool { return !errors.Is(err, errLeaseLost) }}.Run(ctx, func() error {
		return l.changeJob(thrown == nil, func(stored jobstore.Job, now time.Time) *jobstore.Job {
			next = l.deriveOutcome(stored, thrown, now)
			return next
		})
	})
	switch {
	case errors.Is(err, errLeaseLost):
		l.outcomes.WithLabelValues(string(outcomeLost)).Inc()
	case err != nil:
		l.Logger.Warn("could not store the outcome of a scheduled action, which will run again", "function", l.job.Function, "id", l.job.ID, "error", err)
	case thrown == nil:
		l.outcomes.WithLabelValues(string(outcomeCommitted)).Inc()
	case thrown != action.ErrInterrupted:
		l.outcomes.WithLabelValues(string(l.logFailure(function.Action, next))).Inc()
	}
}

// deriveOutcome returns the job after an attempt that has thrown thrown, or has succeeded if that is nil.
func (l *lease) deriveOutcome(job jobstore.Job, thrown *function.Error, now time.Time) *jobstore.Job {
	switch thrown {
	case nil:
		return nil
	case action.ErrInterrupted:
		job.DueTime, job.LeaseID = now, [16]byte{}
		return &job
	}
	policy := function.GetActionPolicy(l.callee)
	delay := time.Duration(float64(policy.GetBackoff(job.FailureCount)) * (1 + maxBackoffJitter*rand.Float64()))
	return new(recordFailure(job, thrown, job.FailureCount+1 < policy.MaxAttemptCount, now.Add(delay)))
}

// renewUntilDone returns errLeaseLost, or nil once ctx has ended. While storage is unavailable, the action continues.
func (l *lease) renewUntilDone(ctx context.Context) error {
	for duration, delay := l.LeaseDuration, l.LeaseDuration/2; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		nextDuration := min(2*duration, maxLeaseDuration)
		err := l.changeJob(false, func(job jobstore.Job, now time.Time) *jobstore.Job {
			job.DueTime = now.Add(nextDuration)
			return &job
		})
		switch {
		case errors.Is(err, errLeaseLost):
			return err
		case err != nil:
			delay = takeoverDelay
		default:
			duration, delay = nextDuration, nextDuration/2-rand.N(nextDuration/4) // the jitter spreads the renewals of a burst
		}
	}
}

// changeJob replaces the job while the lease is this attempt's. An attempt that has succeeded needs no lease: no other is needed.
func (l *lease) changeJob(hasSucceeded bool, derive func(stored jobstore.Job, now time.Time) *jobstore.Job) error {
	_, err := l.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		stored, err := jobstore.LoadRecord(snapshot.Get, l.job.ID)
		if err != nil {
			return nil, err
		}
		if stored == nil || !stored.OccurrenceTime.Equal(l.job.OccurrenceTime) || !hasSucceeded && stored.LeaseID != l.job.LeaseID {
			return nil, errLeaseLost
		}
		clock, err := l.measureClock(at)
		return jobstore.ListWrites(stored, derive(*stored, clock.getTime())), err
	})
	return err
}
