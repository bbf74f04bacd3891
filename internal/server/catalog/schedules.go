package catalog

import (
	"cmp"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/recurrence"
)

// scheduleVersions holds, by hashSchedule, the catalog version since which a recurring job has had its schedule.
// In a target, 0 stands for the version that activates it. A server of a release up to 9c81c87 drops all entries.
type scheduleVersions map[string]uint64

func hashSchedule(functionName, jobName, schedule string) string {
	return hashContent(encodeJSON([]string{functionName, jobName, schedule}))
}

// inheritScheduleVersions sets r.ScheduleVersions from those of active. bundle is the part of r.TypeScript that loaded.
func (r *release) inheritScheduleVersions(active *release, bundle Code) error {
	signatures, err := r.listSignatures(bundle)
	r.ScheduleVersions = scheduleVersions{}
	for _, described := range signatures {
		for _, job := range described.RecurringJobs {
			hash := hashSchedule(described.Name, job.Name, job.Schedule)
			r.ScheduleVersions[hash] = active.ScheduleVersions[hash]
		}
	}
	return err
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
	return cmp.Or(loaded.record.Active.ScheduleVersions[hashSchedule(job.Function, job.Name, job.Schedule.String())], at.CatalogVersion), nil
}
