package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

// Filter selects jobs. An empty field matches all.
type Filter struct {
	State    jobstore.State
	Function string
	// IsSalvage lists a job whose transaction is in doubt with the state InDoubt, instead of failing.
	IsSalvage bool
}

// InDoubt is the listed state of a job that is written by a transaction whose outcome only an unavailable region knows. It is not stored.
const InDoubt jobstore.State = "in-doubt"

// VisitJobs calls visit for the jobs that match filter at one snapshot, until it returns false. The
// pending jobs come last, by due time.
func (r *Runner) VisitJobs(filter Filter, visit func(*jobstore.Job) bool) error {
	spans := []kv.Span{jobstore.RecordSpan, jobstore.QueueSpan}
	switch {
	case filter.State == "":
	case filter.State == jobstore.Pending:
		spans = spans[1:]
	case slices.Contains(jobstore.States, filter.State):
		spans = spans[:1]
	default:
		return function.NewError(errorcode.InvalidRequest, "the state must be one of %q, got %.100q", jobstore.States, filter.State)
	}
	visitPair := func(pair kv.Pair) bool {
		if jobstore.IsMarker(pair.Key) {
			return true
		}
		job, err := jobstore.Decode(pair)
		if err != nil { // it may match any filter
			return visit(jobstore.DescribeUndecodable(pair.Key, err))
		}
		isMatch := (filter.State == "" || job.State == filter.State) && (filter.Function == "" || job.Function == filter.Function)
		return !isMatch || visit(job)
	}
	if !filter.IsSalvage {
		return r.visitPairs(spans, func(pair kv.Pair) (bool, error) { return visitPair(pair), nil })
	}
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err = cmp.Or(err, function.CheckNotRestoring(at)); err != nil {
		return err
	}
	keysInDoubt, err := bulk.SalvageSpans(r.Store, at, spans, visitPair)
	for _, key := range keysInDoubt {
		if !jobstore.IsMarker(key) && !visit(&jobstore.Job{ID: jobstore.GetID(key), State: InDoubt}) {
			break
		}
	}
	return err
}

// visitPairs reads spans at one fresh snapshot, past the cache, until visit returns false.
func (r *Runner) visitPairs(spans []kv.Span, visit func(kv.Pair) (bool, error)) error {
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err = cmp.Or(err, function.CheckNotRestoring(at)); err != nil {
		return err
	}
	for _, span := range spans {
		for span.Start != nil {
			results, err := r.Store.Read(at, []kv.ReadRange{{Span: span, Limit: pageSize}}, storageTimeout)
			if err != nil {
				return err
			}
			for _, pair := range results[0].Pairs {
				if shouldContinue, err := visit(pair); !shouldContinue {
					return err
				}
			}
			span.Start = results[0].ResumeKey
		}
	}
	return nil
}

// RetryJob makes a failed or retrying job due now, with all its attempts.
func (r *Runner) RetryJob(id string) error {
	return r.changeJob(id, func(job jobstore.Job, now time.Time) (*jobstore.Job, error) {
		if job.State != jobstore.Failed && job.State != jobstore.Retrying {
			return nil, fmt.Errorf("the job is %s; only a failed or retrying one can be retried", job.State)
		}
		job.State, job.DueTime, job.FailureCount, job.ExpiredLeaseCount = jobstore.Retrying, now, 0, 0
		return &job, nil
	})
}

// CancelJob deletes a job, which then never commits.
func (r *Runner) CancelJob(id string) error {
	return r.changeJob(id, func(job jobstore.Job, _ time.Time) (*jobstore.Job, error) { return nil, job.CheckCancelable() })
}

func (r *Runner) changeJob(idText string, derive func(job jobstore.Job, now time.Time) (*jobstore.Job, error)) error {
	id, err := jobstore.ParseID(idText)
	if err != nil {
		return err
	}
	_, err = r.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		job, err := jobstore.Load(snapshot.Get, id)
		if err = cmp.Or(function.CheckNotRestoring(at), err); err != nil {
			return nil, err
		}
		if job == nil {
			return nil, errors.New("there is no such job; it may have committed or been canceled")
		}
		clock, err := r.measureClock(at)
		if err != nil {
			return nil, err
		}
		next, err := derive(*job, clock.getTime())
		return jobstore.ListWrites(job, next), err
	})
	return err
}
