package catalog

import (
	"cmp"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/recurrence"
)

// scheduleVersions holds, by hashSchedule, the catalog version since which a recurring job has had its schedule.
// In a target, 0 stands for the version that activates it.
type scheduleVersions map[string]uint64

func hashSchedule(functionName, jobName, schedule string) string {
	return hashContent(encodeJSON([]string{functionName, jobName, schedule}))
}

// inheritScheduleVersions sets r.ScheduleVersions from active.ScheduleVersions. signatures are the functions of r.
func (r *release) inheritScheduleVersions(active *release, signatures []signature) {
	r.ScheduleVersions = scheduleVersions{}
	for _, described := range signatures {
		for _, job := range described.RecurringJobs {
			hash := hashSchedule(described.Name, job.Name, job.Schedule)
			r.ScheduleVersions[hash] = active.ScheduleVersions[hash]
		}
	}
}

// assignVersion returns a copy of s in which version replaces each 0.
func (s scheduleVersions) assignVersion(version uint64) scheduleVersions {
	assigned := scheduleVersions{}
	for hash, inherited := range s {
		assigned[hash] = cmp.Or(inherited, version)
	}
	return assigned
}

// GetScheduleVersion returns the catalog version since which job has had its schedule, or at.CatalogVersion if none is stored.
func (c *Catalog) GetScheduleVersion(at kv.Stamp, job recurrence.Declaration) (uint64, error) {
	loaded, err := c.getProgram(at)
	if err != nil {
		return 0, err
	}
	return loaded.getScheduleVersion(job), nil
}

func (p *program) getScheduleVersion(job recurrence.Declaration) uint64 {
	return cmp.Or(p.record.Active.ScheduleVersions[hashSchedule(job.Function, job.Name, job.Schedule.String())], p.version)
}

// replacedSchedule is the schedule, in the active release, of a recurring job that a deploy adds or reschedules.
//
// The job runners store the schedules of a release only after its activation, and may all stop before that. So a deploy first
// stores the schedules that it replaces. A stored job is then at most one schedule behind, as jobstore.DeriveRecurring requires.
type replacedSchedule struct {
	functionName, jobName string
	schedule              string // empty if the active release lacks the job
}

func listReplacedSchedules(active, next []signature) (replaced []replacedSchedule) {
	activeByName := map[string]signature{}
	for _, described := range active {
		activeByName[described.Name] = described
	}
	for _, described := range next {
		previous, schedules := activeByName[described.Name], map[string]string{}
		for _, job := range previous.RecurringJobs {
			schedules[job.Name] = job.Schedule
		}
		for _, job := range described.RecurringJobs {
			if !previous.isUnknown && schedules[job.Name] != job.Schedule {
				replaced = append(replaced, replacedSchedule{described.Name, job.Name, schedules[job.Name]})
			}
		}
	}
	return replaced
}

// listWrites returns the writes that give the stored job the schedule, which is part of the release of active.
func (s replacedSchedule) listWrites(active *program, snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
	old, err := jobstore.LoadRecord(snapshot.Get, jobstore.NewRecurringID(s.functionName, s.jobName))
	switch {
	case errors.Is(err, jobstore.ErrUndecodable):
		return nil, nil // the job does not run, and must not block deploys
	case err != nil || old != nil && old.Schedule == s.schedule:
		return nil, err
	case s.schedule == "":
		return jobstore.ListWrites(old, nil), nil
	}
	// A signature lacks the arguments. A runner stores the declared arguments before it runs a job.
	job := recurrence.Declaration{Function: s.functionName, Name: s.jobName, Arguments: []byte("{}")}
	if job.Schedule, err = recurrence.ParseSchedule(s.schedule); err != nil {
		return nil, err
	}
	return jobstore.ListWrites(old, jobstore.DeriveRecurring(job, active.getScheduleVersion(job), old, time.UnixMicro(int64(at.Timestamp)))), nil
}
