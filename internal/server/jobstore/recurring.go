package jobstore

import (
	"time"

	"github.com/readset/readset/internal/server/recurrence"
)

// DeriveRecurring returns the declared form of old, which may be nil. The schedule applies from the deploy that introduced it,
// which has the catalog version scheduleVersion and may be well before now. old must have that schedule or the previous one.
func DeriveRecurring(declaration recurrence.Declaration, scheduleVersion uint64, old *Job, now time.Time) *Job {
	next := &Job{
		ID: NewRecurringID(declaration.Function, declaration.Name), State: Recurring, Function: declaration.Function,
		Arguments: declaration.Arguments, Name: declaration.Name, Schedule: declaration.Schedule.String(),
	}
	deployTime := time.UnixMicro(min(int64(scheduleVersion), now.UnixMicro())) // a version is a timestamp from just before its activation
	switch {
	case old == nil:
		next.DueTime = declaration.Schedule.GetNextTime(deployTime)
	case old.Schedule == next.Schedule || old.DueTime.Before(deployTime): // a run that was due is not skipped
		next.DueTime = old.DueTime
	default:
		next.DueTime = declaration.Schedule.GetNextTime(findLastOccurrence(old, deployTime, now))
	}
	return next
}

// findLastOccurrence returns the last occurrence that job has passed after deployTime, or else deployTime.
// There can be one, since a version is activated later than its timestamp.
func findLastOccurrence(job *Job, deployTime, now time.Time) time.Time {
	schedule, err := recurrence.ParseSchedule(job.Schedule)
	if err != nil {
		return now // an invalid schedule must stay replaceable, and no occurrence may run twice
	}
	last := deployTime
	for next := schedule.GetNextTime(last); next.Before(job.DueTime) && !next.After(now); next = schedule.GetNextTime(last) {
		last = next
	}
	return last
}
