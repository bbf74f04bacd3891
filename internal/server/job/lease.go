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
	"github.com/readset/readset/internal/server/mutation"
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
var errLeasesExpired = function.NewError(errorcode.OutcomeUnknown, "the lease of the job has expired repeatedly, because its server "+
	"ended or lost storage during each attempt; its function may be the cause, as by a stack overflow, a panic in another goroutine or its memory")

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

// listLeaseWrites leases the job, unless another run of its recurring action is in progress, or its lease has expired repeatedly.
func (a *attempt) listLeaseWrites(callee function.Function, arguments []byte, snapshot function.Snapshot, at kv.Stamp) (change jobChange, writes []kv.Pair, _ error) {
	if err := a.Catalog.CheckGoCode(at); err != nil { // the action may call any function
		return change, nil, err
	}
	arePaused, err := a.areActionsPaused(at)
	if arePaused {
		return change, nil, cmp.Or[error](err, noCapacityError{a.job.Function, callee})
	}
	runs, err := loadRuns(snapshot, a.job)
	if err != nil {
		return change, nil, err
	}
	previous, leased := a.job, *a.job
	switch {
	case a.job.State == jobstore.Recurring:
		writes = a.listDequeueWrites()
		if runs.isAnyRunning() {
			return change, writes, nil
		}
		id := runs.chooseID(a.Store.GetClusterVersion())
		previous, leased = runs.byID[id], jobstore.Job{
			ID: id, Function: a.job.Function, Arguments: a.job.Arguments, HasExactArguments: true, Name: a.job.Name, OccurrenceTime: a.job.DueTime,
		}
	case a.job.State != jobstore.Running && runs.isAnyRunning():
		leased.DueTime = a.getTime().Add(runCheckInterval)
		return jobChange{isDelayed: true}, jobstore.ListWrites(previous, &leased), nil
	}
	if postponed := a.countExpiredLease(&leased); postponed != nil {
		return jobChange{failed: postponed, failedKind: function.Action}, jobstore.ListWrites(previous, postponed), nil
	}
	if a.reservation == nil {
		a.reservation = a.Actions.ReserveForJob(leased.Function, callee)
	}
	if a.reservation == nil {
		return change, nil, noCapacityError{leased.Function, callee}
	}
	leased.State, leased.DueTime, leased.LeaseID = jobstore.Running, a.getTime().Add(a.LeaseDuration), [16]byte(a.seed[:])
	change.lease = &lease{Runner: a.Runner, reservation: a.reservation, job: leased, callee: callee, arguments: arguments, at: at}
	return change, append(writes, jobstore.ListWrites(previous, &leased)...), nil
}

// countExpiredLease counts the lease of job, if it has one. If that is not the first to expire, it returns the job to store instead
// of a new lease. A random delay separates a job that ends its server from the other jobs that the server was running.
func (a *attempt) countExpiredLease(job *jobstore.Job) (postponed *jobstore.Job) {
	if job.LeaseID == ([16]byte{}) {
		return nil
	}
	job.ExpiredLeaseCount++
	if job.ExpiredLeaseCount == 1 {
		return nil
	}
	delay := rand.N(a.LeaseDuration * time.Duration(job.ExpiredLeaseCount))
	next := recordFailure(*job, errLeasesExpired, job.ExpiredLeaseCount < maxExpiredLeaseCount, a.getTime().Add(delay))
	next.FailureCount, next.ExpiredLeaseCount = job.FailureCount, job.ExpiredLeaseCount
	return &next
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
	storing := l.newJobUpdate(thrown == nil, func(stored jobstore.Job, now time.Time) *jobstore.Job { return l.deriveOutcome(stored, thrown, now) })
	err := retry.Policy{Timeout: maxLeaseDuration, IsTransient: func(err error) bool { return !errors.Is(err, errLeaseLost) }}.Run(ctx, func() (err error) {
		next, err = storing.Commit(storageTimeout)
		return err
	})
	switch {
	case errors.Is(err, errLeaseLost):
		l.outcomes.WithLabelValues(string(outcomeLost)).Inc()
	case err != nil:
		l.Logger.Warn("could not store the outcome of a scheduled action, which will run again", "function", l.job.Function, "id", l.job.ID, "error", err)
	case thrown == nil:
		l.outcomes.WithLabelValues(string(outcomeCommitted)).Inc()
	case !action.IsInterruption(thrown):
		l.outcomes.WithLabelValues(string(l.logFailure(function.Action, next))).Inc()
	}
}

// deriveOutcome returns the job after an attempt that has thrown thrown, or has succeeded if that is nil.
func (l *lease) deriveOutcome(job jobstore.Job, thrown *function.Error, now time.Time) *jobstore.Job {
	switch {
	case thrown == nil:
		return nil
	case action.IsInterruption(thrown):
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
		_, err := l.newJobUpdate(false, func(job jobstore.Job, now time.Time) *jobstore.Job {
			job.DueTime = now.Add(nextDuration)
			return &job
		}).Commit(storageTimeout)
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

// newJobUpdate returns a transaction that replaces the job while the lease is this attempt's, and whose result is that of derive.
// An attempt that has succeeded needs no lease: no other is needed.
func (l *lease) newJobUpdate(hasSucceeded bool, derive func(stored jobstore.Job, now time.Time) *jobstore.Job) *mutation.Call[*jobstore.Job] {
	return mutation.NewCall(l.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (*jobstore.Job, []kv.Pair, error) {
		stored, err := jobstore.LoadRecord(snapshot.Get, l.job.ID)
		if err != nil {
			return nil, nil, err
		}
		if stored == nil || !stored.OccurrenceTime.Equal(l.job.OccurrenceTime) || !hasSucceeded && stored.LeaseID != l.job.LeaseID {
			return nil, nil, errLeaseLost
		}
		clock, err := l.measureClock(at)
		next := derive(*stored, clock.getTime())
		return next, jobstore.ListWrites(stored, next), err
	})
}
