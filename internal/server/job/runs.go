package job

import (
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

// A recurring action has two records for its runs. The oldest run that has not succeeded keeps its record, and so is retried and
// in the end kept as failed, while later occurrences use the other record. Every lease reads both, so runs do not overlap.

// runCheckInterval is the delay of a retry that is due while another run of its recurring action is in progress.
const runCheckInterval = time.Second

// recurringRuns is the stored runs of one recurring action.
type recurringRuns struct {
	ids [2]jobstore.ID
	// sharedID is the only id of a run below clusterversion.ActionRecords. It also holds an occurrence that failed before its lease.
	sharedID jobstore.ID
	byID     map[jobstore.ID]*jobstore.Job
}

// loadRuns returns no runs unless job is a recurring job, or a run of one.
func loadRuns(snapshot function.Snapshot, job *jobstore.Job) (recurringRuns, error) {
	if job.Name == "" {
		return recurringRuns{}, nil
	}
	runs := recurringRuns{ids: job.ListActionRunIDs(), sharedID: job.GetRunID(), byID: map[jobstore.ID]*jobstore.Job{}}
	for _, id := range append(runs.ids[:], runs.sharedID) {
		run, err := jobstore.LoadRecord(snapshot.Get, id)
		if err != nil {
			return runs, err
		}
		if run != nil {
			runs.byID[id] = run
		}
	}
	return runs, nil
}

func (r recurringRuns) isAnyRunning() bool {
	for _, run := range r.byID {
		if run.State == jobstore.Running {
			return true
		}
	}
	return false
}

// chooseID returns the id of a new run: one without a record, or else that of the later run.
func (r recurringRuns) chooseID(version clusterversion.Version) jobstore.ID {
	first, second := r.byID[r.ids[0]], r.byID[r.ids[1]]
	switch {
	case version < clusterversion.ActionRecords:
		return r.sharedID
	case first == nil, second != nil && first.OccurrenceTime.After(second.OccurrenceTime):
		return r.ids[0]
	}
	return r.ids[1]
}
