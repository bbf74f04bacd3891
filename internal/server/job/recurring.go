package job

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/recurrence"
)

// recurrences is the recurring jobs of one catalog version. It is immutable.
type recurrences struct {
	catalogVersion uint64
	byID           map[jobstore.ID]deployedRecurrence
	isStored       bool // every stored recurring job matches byID
}

type deployedRecurrence struct {
	recurrence.Declaration
	scheduleVersion uint64 // the catalog version since which the job has had its schedule
}

var errRecurrencesOutdated = errors.New("the recurring jobs have not been compared with the current code yet")

// findSchedule fails for a job that a deploy has changed or removed, so that it does not run in its old form.
func (d *recurrences) findSchedule(job *jobstore.Job, at kv.Stamp) (recurrence.Schedule, error) {
	if d.catalogVersion == at.CatalogVersion && d.isCurrent(job.ID, job) {
		return d.byID[job.ID].Schedule, nil
	}
	return nil, errRecurrencesOutdated
}

// isCurrent reports whether stored, which may be nil, is the declared form of the job.
func (d *recurrences) isCurrent(id jobstore.ID, stored *jobstore.Job) bool {
	declaration, isDeclared := d.byID[id]
	if !isDeclared || stored == nil {
		return !isDeclared && stored == nil
	}
	return stored.Schedule == declaration.Schedule.String() && bytes.Equal(stored.Arguments, declaration.Arguments)
}

func (r *Runner) maintainRecurrences(ctx context.Context) {
	var reportedVersion uint64
	repeatUntilDone(ctx, func() {
		version := r.Store.GetNewestStamp().CatalogVersion
		if err := r.updateRecurrences(nil); err != nil && version != reportedVersion {
			reportedVersion = version
			r.Logger.Warn("could not store the recurring jobs, and will retry", "version", version, "error", err)
		}
	})
}

// updateRecurrences reads storage only after the catalog version has changed, until all its recurring jobs are stored.
// It also does if the current value is suspect, which a stored job did not match.
func (r *Runner) updateRecurrences(suspect *recurrences) error {
	r.recurrencesSemaphore <- struct{}{}
	defer func() { <-r.recurrencesSemaphore }()
	declared := r.recurrences.Load()
	if r.Store.GetNewestStamp().CatalogVersion == declared.catalogVersion && declared.isStored && declared != suspect {
		return nil
	}
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return err
	}
	if at.CatalogVersion != declared.catalogVersion {
		if declared, err = r.listRecurrences(at); err != nil {
			return err
		}
		r.recurrences.Store(declared)
	}
	ids, err := r.listOutdatedIDs(declared, at)
	if err != nil {
		return err
	}
	var updates errgroup.Group // each job has its own transaction, since another's keys may be in doubt or in a lost region
	updates.SetLimit(maxConcurrentCount)
	for _, id := range ids {
		updates.Go(func() error { return r.storeRecurrence(declared, id) })
	}
	if err = updates.Wait(); err == nil {
		r.recurrences.Store(&recurrences{declared.catalogVersion, declared.byID, true})
	}
	return err
}

// listOutdatedIDs returns the jobs that may differ from declared, as a locked one does.
func (r *Runner) listOutdatedIDs(declared *recurrences, at kv.Stamp) ([]jobstore.ID, error) {
	isOutdated := map[jobstore.ID]bool{}
	for id := range declared.byID {
		isOutdated[id] = true
	}
	for span := jobstore.RecurringSpan; span.Start != nil; {
		results, err := r.Store.Read(at, []kv.ReadRange{{Span: span, IgnoresLocks: true}}, storageTimeout)
		if err != nil {
			return nil, err
		}
		for _, pair := range results[0].Pairs {
			job, err := jobstore.Decode(pair)
			if err != nil {
				return nil, err
			}
			isOutdated[job.ID] = !declared.isCurrent(job.ID, job)
		}
		for _, key := range results[0].LockedKeys {
			isOutdated[jobstore.GetID(key)] = true
		}
		span.Start = results[0].ResumeKey
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(isOutdated)), func(id jobstore.ID) bool { return !isOutdated[id] }), nil
}

// storeRecurrence gives the job with id its declared form. Every server does this.
// Storage refuses a commit that ran under an earlier catalog version, so none can undo another's.
func (r *Runner) storeRecurrence(declared *recurrences, id jobstore.ID) error {
	errUnchanged := errors.New("unchanged")
	_, err := r.Transactor.TryTransact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		if at.CatalogVersion != declared.catalogVersion {
			return nil, errRecurrencesOutdated
		}
		old, err := jobstore.LoadRecord(snapshot.Get, id)
		if err != nil {
			return nil, err
		}
		if declared.isCurrent(id, old) {
			return nil, errUnchanged
		}
		clock, err := r.measureClock(at)
		if err != nil {
			return nil, err
		}
		return jobstore.ListWrites(old, declared.deriveJob(id, old, clock.getTime())), nil
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

func (r *Runner) listRecurrences(at kv.Stamp) (*recurrences, error) {
	if err := r.Catalog.CheckLoaded(at); err != nil {
		return nil, err // a module that did not load may declare some
	}
	program, err := r.Catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	names, err := r.Catalog.ListFunctions(at)
	if err != nil {
		return nil, err
	}
	declared := &recurrences{catalogVersion: at.CatalogVersion, byID: map[jobstore.ID]deployedRecurrence{}}
	for _, name := range names {
		found, err := program.FindFunction(name)
		if err != nil {
			return nil, err // this server has another version of the Go app
		}
		if target, ok := found.(recurrence.Target); ok {
			for _, declaration := range target.ListRecurrences() {
				version, err := r.Catalog.GetScheduleVersion(at, declaration)
				if err != nil {
					return nil, err
				}
				declared.byID[jobstore.NewRecurringID(name, declaration.Name)] = deployedRecurrence{declaration, version}
			}
		}
	}
	return declared, nil
}

// deriveJob returns the declared form of old, or nil.
func (d *recurrences) deriveJob(id jobstore.ID, old *jobstore.Job, now time.Time) *jobstore.Job {
	declaration, isDeclared := d.byID[id]
	if !isDeclared {
		return nil
	}
	return jobstore.DeriveRecurring(declaration.Declaration, declaration.scheduleVersion, old, now)
}
