package job

import (
	"bytes"
	"context"
	"errors"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/recurrence"
)

// recurrences is the recurring jobs of one catalog version. It is immutable.
type recurrences struct {
	catalogVersion uint64
	byID           map[jobstore.ID]recurrence.Declaration
}

var errRecurrencesOutdated = errors.New("the recurring jobs have not been compared with the current code yet")

// findSchedule fails after a deploy until storeRecurrences has run, so a job that the deploy has changed
// or removed does not run in its old form.
func (d *recurrences) findSchedule(id jobstore.ID, at kv.Stamp) (recurrence.Schedule, error) {
	if d.catalogVersion == at.CatalogVersion && d.byID[id].Schedule != nil {
		return d.byID[id].Schedule, nil
	}
	return nil, errRecurrencesOutdated
}

func (r *Runner) maintainRecurrences(ctx context.Context) {
	var reportedVersion uint64
	repeatUntilDone(ctx, func() {
		version := r.Watcher.GetNewestStamp().CatalogVersion
		if err := r.updateRecurrences(); err != nil && version != reportedVersion {
			reportedVersion = version
			r.Logger.Warn("could not store the recurring jobs, and will retry", "version", version, "error", err)
		}
	})
}

// updateRecurrences reads storage only after the catalog version has changed.
func (r *Runner) updateRecurrences() error {
	r.recurrencesMutex.Lock()
	defer r.recurrencesMutex.Unlock()
	if r.Watcher.GetNewestStamp().CatalogVersion == r.recurrences.Load().catalogVersion {
		return nil
	}
	return r.storeRecurrences()
}

// storeRecurrences makes the stored recurring jobs those of the current code. Every server does this.
// Storage refuses a commit that ran under an earlier catalog version, so none can undo another's.
func (r *Runner) storeRecurrences() error {
	var declared *recurrences
	errUnchanged := errors.New("unchanged")
	_, err := r.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) (writes []kv.Pair, err error) {
		if declared, err = r.listRecurrences(at); err != nil {
			return nil, err
		}
		if writes, err = declared.listWrites(snapshot, newBoundedClock(at)); err == nil && len(writes) == 0 {
			err = errUnchanged
		}
		return writes, err
	})
	if err == nil {
		return r.storeRecurrences() // the attempt that committed may have had an earlier catalog version than declared
	} else if !errors.Is(err, errUnchanged) {
		return err
	}
	r.recurrences.Store(declared)
	return nil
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
	declared := &recurrences{catalogVersion: at.CatalogVersion, byID: map[jobstore.ID]recurrence.Declaration{}}
	for _, name := range names {
		found, err := program.FindFunction(name)
		if err != nil {
			return nil, err // this server has another version of the Go app
		}
		if target, ok := found.(recurrence.Target); ok {
			for _, declaration := range target.ListRecurrences() {
				declared.byID[jobstore.NewRecurringID(name, declaration.Name)] = declaration
			}
		}
	}
	return declared, nil
}

func (d *recurrences) listWrites(snapshot function.Snapshot, clock boundedClock) (writes []kv.Pair, err error) {
	stored := map[jobstore.ID]*jobstore.Job{}
	scanErr := snapshot.Scan(jobstore.RecurringSpan, false, 0, func(key, encoded []byte) bool {
		var job *jobstore.Job
		if job, err = jobstore.Decode(kv.Pair{Key: key, Value: encoded}); err == nil {
			stored[job.ID] = job
		}
		return err == nil
	})
	now := clock.getTime()
	for id, declaration := range d.byID {
		old, next := stored[id], &jobstore.Job{
			ID: id, State: jobstore.Recurring, Function: declaration.Function, Arguments: declaration.Arguments,
			DueTime: declaration.Schedule.GetNextTime(now), Name: declaration.Name, Schedule: declaration.Schedule.String(),
		}
		delete(stored, id)
		hasSameSchedule := old != nil && old.Schedule == next.Schedule
		if hasSameSchedule || old != nil && old.DueTime.Before(now) { // a run that is due is not skipped
			next.DueTime = old.DueTime
		}
		if !hasSameSchedule || !bytes.Equal(old.Arguments, next.Arguments) {
			writes = append(writes, jobstore.ListWrites(old, next)...)
		}
	}
	for _, removed := range stored {
		writes = append(writes, jobstore.ListWrites(removed, nil)...)
	}
	return writes, errors.Join(scanErr, err)
}
