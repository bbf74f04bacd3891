package job

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/action"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/recurrence"
)

// outcome labels the result of one attempt.
type outcome string

const (
	outcomeCommitted   outcome = "committed"
	outcomeLeased      outcome = "leased"      // an action starts, and gets one of the other outcomes later
	outcomeRescheduled outcome = "rescheduled" // the attempt failed, and another is due
	outcomeFailed      outcome = "failed"      // the last attempt failed
	outcomeLost        outcome = "lost"        // to another server or a cancellation
	outcomeRetried     outcome = "retried"     // it could not be decided, which is no failure of the job
)

// maxRecurrenceUpdateCount bounds the deploys that one attempt follows. It is deferred after that.
const maxRecurrenceUpdateCount = 3

var errJobGone = errors.New("the job has run or was canceled")

// attempt runs the job at one key of the queue.
type attempt struct {
	*Runner
	key         []byte
	seed        [32]byte // of every run, so that a retry draws the keys that it has reserved
	abandoned   chan abandonment
	isAbandoned bool
	guard       guardState
	slotTimer   *time.Timer // releases the attempt's slot; nil before the first run
	// See admission.go.
	isAdmitted       bool
	releaseAdmission func() // lets another job of the function start; it may be repeated, on any goroutine

	job             *jobstore.Job       // as last read
	schedule        recurrence.Schedule // of job, if it is recurring
	usedRecurrences *recurrences        // in which schedule was looked up
	clock           boundedClock        // as of the snapshot of job
	reservation     *action.Reservation // for an action, from the first run that has leased it, since any run may be the one that commits
}

// jobChange is what one run of an attempt's transaction does to its job. It is zero if that run only dequeues the job.
type jobChange struct {
	lease *lease
	// failed is the job after a failure of a function of the kind failedKind.
	failed     *jobstore.Job
	failedKind function.Kind
	guard      *guardLease // see guard.go
	isDelayed  bool        // for another run of its recurring action
}

// abandonment passes an attempt, with its slot and its admission, to a successor.
type abandonment struct {
	successor *attempt
	failure   *function.Error
}

// runAttempt makes one attempt of the job at key, for which the caller has taken a slot, and releases that slot. It returns a lease with
// outcomeLeased, and an error with outcomeRetried. It does not wait for a run that cannot be stopped.
func (r *Runner) runAttempt(ctx context.Context, key []byte) (outcome, *lease, error) {
	first := &attempt{Runner: r, key: key, abandoned: make(chan abandonment, 1), releaseAdmission: func() {}}
	rand.Read(first.seed[:])
	type commitResult struct {
		change jobChange
		err    error
	}
	results := make(chan commitResult, 1)
	go func() {
		change, err := first.commitWithGuard(ctx)
		results <- commitResult{change, err}
	}()
	current, result := first, commitResult{}
	select {
	case result = <-results:
	case handover := <-first.abandoned:
		current, result.err = handover.successor, handover.failure
	}
	final, leased, err := current.finish(ctx, result.change, result.err)
	if current.stopSlotTimer() {
		<-r.slots
	}
	return final, leased, err
}

// abandon is called inside a run of the transaction, which must then fail with errAbandoned.
func (a *attempt) abandon(failure *function.Error) {
	successor := *a
	successor.slotTimer, a.isAbandoned = nil, true
	a.abandoned <- abandonment{&successor, failure}
}

// commitCurrentJob is commitJob, and follows the deploys that change a recurring job.
func (a *attempt) commitCurrentJob(ctx context.Context) (jobChange, error) {
	change, err := a.commitJob(ctx)
	for count := 0; count < maxRecurrenceUpdateCount && errors.Is(err, errRecurrencesOutdated); count++ {
		_ = a.updateRecurrences(a.usedRecurrences) // its error may concern only another job, and maintainRecurrences logs it
		if a.recurrences.Load() == a.usedRecurrences {
			break
		}
		change, err = a.commitJob(ctx)
	}
	return change, err
}

// finish stores a failure of the job. change and err are from commitWithGuard.
func (a *attempt) finish(ctx context.Context, change jobChange, err error) (outcome, *lease, error) {
	a.releaseAdmission()
	defer a.releaseGuardClaim()
	if failure := findFailure(err); failure != nil {
		change, err = a.commitFailure(failure)
	}
	if err == nil && change.lease != nil {
		return outcomeLeased, change.lease, nil
	}
	if err != nil && !errors.Is(err, errJobGone) {
		a.releaseGuard()
	}
	a.reservation.Release()
	switch {
	case err == nil && change.failed != nil:
		return a.logFailure(change.failedKind, change.failed), nil, nil
	case err == nil && change.isDelayed:
		return outcomeRescheduled, nil, nil
	case err == nil:
		return outcomeCommitted, nil, nil
	case errors.Is(err, errJobGone):
		return outcomeLost, nil, nil
	case ctx.Err() == nil && !errors.Is(err, errRecurrencesOutdated) && !errors.As(err, new(noCapacityError)):
		a.Logger.Warn("a scheduled mutation will be retried", append(a.describeJob(), "error", err)...)
	}
	return outcomeRetried, nil, err
}

// transact holds a slot while body runs, and for at most slotIdleTimeout afterwards, unless it waits for its turn at a key.
func (a *attempt) transact(timeout time.Duration, body mutation.ResultBody[jobChange]) (jobChange, error) {
	call := mutation.NewCall(a.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (jobChange, []kv.Pair, error) {
		if !a.stopSlotTimer() {
			a.slots <- struct{}{}
		}
		defer func() {
			if !a.isAbandoned {
				a.slotTimer = time.AfterFunc(slotIdleTimeout, func() { <-a.slots })
			}
		}()
		return body(snapshot, at)
	})
	call.FailsIfBlocked, call.RunsFunction, call.RetryKey = true, true, string(a.key)
	call.ObserveTurnWait = a.observeTurnWait
	return call.Commit(timeout)
}

// stopSlotTimer reports whether the attempt still holds a slot.
func (a *attempt) stopSlotTimer() bool { return a.slotTimer == nil || a.slotTimer.Stop() }

// findFailure returns nil unless err is due to the job, rather than to storage or to this server.
func findFailure(err error) *function.Error {
	if failure, ok := errors.AsType[*function.Error](err); ok && !failure.Code.IsRetryable() {
		return failure
	} else if ok && failure.BackgroundFailure != nil {
		return failure.BackgroundFailure
	}
	if errors.Is(err, kv.ErrInvalid) {
		return function.ToError(err)
	}
	return nil
}

// commitJob tries again with a longer timeout if the function, with its waits for a CPU, used it up. That needs a new admission,
// since the runs of the function may have become slower.
func (a *attempt) commitJob(ctx context.Context) (jobChange, error) {
	for timeout := storageTimeout; ; {
		lifetime, cancel := context.WithTimeout(ctx, timeout)
		compute := &computation{Runner: a.Runner, ctx: lifetime, abandon: a.abandon}
		change, err := a.transact(timeout, func(snapshot function.Snapshot, at kv.Stamp) (jobChange, []kv.Pair, error) {
			return a.runFunction(compute, snapshot, at)
		})
		cancel()
		if err == nil || a.isAbandoned || findFailure(err) != nil || compute.busyTime < timeout/2 || ctx.Err() != nil {
			return change, err
		}
		timeout, a.isAdmitted = storageTimeout+2*compute.busyTime, false
	}
}

func (a *attempt) loadJob(snapshot function.Snapshot, at kv.Stamp) error {
	job, err := jobstore.LoadQueued(snapshot.Get, a.key)
	if err != nil {
		return err
	}
	if job == nil {
		return errJobGone
	}
	a.job = job
	if a.guard.lease == nil && getTimeUntilDue(a.key, at) > 0 {
		return errClockAhead
	}
	if a.clock, err = a.measureClock(at); err != nil {
		return err
	}
	if job.State == jobstore.Recurring {
		if a.clock, err = a.confirmLead(a.clock); err != nil { // a false lead would put the next due time in the past
			return err
		}
		a.usedRecurrences = a.recurrences.Load()
		a.schedule, err = a.usedRecurrences.findSchedule(job, at)
	}
	return err
}

func (a *attempt) runFunction(compute *computation, snapshot function.Snapshot, at kv.Stamp) (change jobChange, _ []kv.Pair, _ error) {
	if err := a.loadJob(snapshot, at); err != nil {
		return change, nil, err
	}
	program, err := a.Catalog.GetProgram(at)
	if err != nil {
		return change, nil, err
	}
	// A deploy since the job was scheduled may have changed the function or its arguments.
	callee, err := program.FindFunction(a.job.Function)
	if err != nil {
		return change, nil, err
	}
	if kind := callee.Kind(); !kind.Has(function.Schedulable) {
		return change, nil, function.NewError(errorcode.InvalidRequest, "function %q is %s, not a mutation or an action", a.job.Function, kind.Describe())
	}
	call := function.Call{Snapshot: snapshot, Seed: a.seed}
	if call.Arguments, err = canonicalizeJobArguments(callee, a.job); err != nil {
		return change, nil, err
	}
	if callee.Kind().Has(function.Effects) {
		return a.listLeaseWrites(callee, call.Arguments, snapshot, at)
	}
	if !a.tryAdmit() {
		return change, nil, noCapacityError{a.job.Function, callee}
	}
	if _, isNative := callee.(function.Native); isNative && a.guard.lease == nil {
		if change, writes, err := a.listGuardWrites(snapshot); writes != nil || err != nil {
			return change, writes, err
		}
	}
	call.Origin = function.Origin{Logger: a.Logger, Function: a.job.Function, RequestID: a.job.ID}
	compute.handleYield = a.releaseAdmission
	result, err := compute.runFunction(a.job.Function, callee, &call)
	if err != nil {
		return change, nil, err
	}
	if compute.ctx.Err() == nil { // otherwise commitJob repeats the run, and no other job may take its admission first
		a.releaseAdmission()
	}
	if result.Thrown != nil {
		return change, nil, result.Thrown
	}
	dequeue := a.listDequeueWrites()
	// The job may have canceled itself, and a transaction writes each key once.
	return change, append(slices.DeleteFunc(result.Writes, func(write kv.Pair) bool { return jobstore.ContainsKey(dequeue, write.Key) }), dequeue...), nil
}

func canonicalizeJobArguments(callee function.Function, job *jobstore.Job) ([]byte, error) {
	arguments, err := callee.CanonicalizeArguments(job.Arguments)
	if checker, ok := callee.(function.LegacyArgumentChecker); ok && err != nil && !job.HasExactArguments && job.State != jobstore.Recurring {
		return checker.CanonicalizeLegacyArguments(job.Arguments)
	}
	return arguments, err
}

// listDequeueWrites removes the job, or moves a recurring one to its next due time.
func (a *attempt) listDequeueWrites() []kv.Pair {
	if a.job.State != jobstore.Recurring {
		return jobstore.ListWrites(a.job, nil)
	}
	next := *a.job
	next.DueTime = a.schedule.GetNextTime(a.getTime())
	return jobstore.ListWrites(a.job, &next)
}

// getTime is never before the due time, even if the clock is set back, so a job never returns to its key. The
// due time of a job that the attempt has leased is the end of that lease, and does not count.
func (a *attempt) getTime() time.Time {
	if now := a.clock.getTime(); now.After(a.job.DueTime) || a.guard.lease != nil {
		return now
	}
	return a.job.DueTime
}

// commitFailure moves the job off its key, so an attempt counts once however many servers made it.
func (a *attempt) commitFailure(failure *function.Error) (jobChange, error) {
	return a.transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) (jobChange, []kv.Pair, error) {
		var failed jobstore.Job
		change := jobChange{failed: &failed, failedKind: function.Mutation}
		if err := a.loadJob(snapshot, at); err != nil {
			return change, nil, err
		}
		if a.job.State != jobstore.Recurring {
			failed = a.applyFailure(*a.job, failure)
			return change, jobstore.ListWrites(a.job, &failed), nil
		}
		// The run continues as a job of its own. An earlier run that has not committed stands for both.
		earlier, err := jobstore.Load(snapshot.Get, a.job.GetRunID())
		if earlier == nil {
			failed = a.applyFailure(jobstore.Job{
				ID: a.job.GetRunID(), Function: a.job.Function, Arguments: a.job.Arguments, HasExactArguments: true, Name: a.job.Name,
			}, failure)
		} else {
			failed = *earlier
			failed.Failure, failed.FailureTime = failure, time.Now()
		}
		return change, append(jobstore.ListWrites(earlier, &failed), a.listDequeueWrites()...), err
	})
}

// logFailure returns the outcome of the attempt that has made a job of the kind failed or retrying.
func (r *Runner) logFailure(kind function.Kind, job *jobstore.Job) outcome {
	attributes := []any{"function", job.Function, "id", job.ID, "failure_count", job.FailureCount, "error", job.Failure, function.DetailKey, job.Failure.Detail}
	if job.State == jobstore.Failed {
		r.Logger.Error("a scheduled "+kind.String()+" failed, and is kept until it is retried or canceled", attributes...)
		return outcomeFailed
	}
	r.Logger.Warn("a scheduled "+kind.String()+" failed, and will be retried", append(attributes, "due_time", job.DueTime)...)
	return outcomeRescheduled
}

func (a *attempt) applyFailure(job jobstore.Job, failure *function.Error) jobstore.Job {
	if job.FailureCount >= len(a.RetryDelays) {
		return recordFailure(job, failure, false, time.Time{})
	}
	return recordFailure(job, failure, true, a.getTime().Add(a.RetryDelays[job.FailureCount]))
}

// recordFailure returns job after a failed attempt. retryTime matters only if hasAttemptsLeft.
func recordFailure(job jobstore.Job, failure *function.Error, hasAttemptsLeft bool, retryTime time.Time) jobstore.Job {
	job.State, job.DueTime, job.LeaseID = jobstore.Failed, time.Time{}, [16]byte{}
	if hasAttemptsLeft {
		job.State, job.DueTime = jobstore.Retrying, retryTime
	}
	job.FailureCount, job.ExpiredLeaseCount = job.FailureCount+1, 0
	job.Failure, job.FailureTime = failure, time.Now()
	return job
}

// describeJob returns log attributes.
func (a *attempt) describeJob() []any {
	if a.job == nil {
		return nil
	}
	return []any{"function", a.job.Function, "id", a.job.ID}
}
