package table

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/schema"
)

// maxDueYear keeps due times far from overflow.
const maxDueYear = 9999

// clockTolerance is how far the server's clock may be from a snapshot and still count as right. A snapshot is slightly old.
const clockTolerance = time.Second

// Schedule makes the mutation or action called name in program run at or after dueTime, if this mutation
// commits. It returns an id for Cancel.
func (s *Session) Schedule(program function.Program, name string, arguments []byte, dueTime function.DueTime) (string, error) {
	if err := s.checkWritable(); err != nil {
		return "", err
	}
	target, err := program.FindFunction(name)
	if err != nil && function.ToError(err).Code.IsRetryable() {
		return "", s.Abort(err)
	}
	if err != nil || !target.Kind().Has(function.Schedulable) {
		return "", function.NewUsageError("cannot schedule %.200q: there is no such mutation or action", name)
	}
	if arguments, err = target.CanonicalizeArguments(arguments); err != nil {
		return "", schema.NewRedactedError(err, "cannot schedule %q: args", name)
	}
	if len(arguments) > MaxRowBytes {
		return "", function.NewLimitError("cannot schedule %q: args of %d bytes exceed the limit of %d", name, len(arguments), MaxRowBytes)
	}
	if dueTime.Instant.UTC().Year() > maxDueYear {
		return "", function.NewLimitError("cannot schedule %q after the year %d", name, maxDueYear)
	}
	job := jobstore.Job{ID: jobstore.NewID(s.resolveDueTime(dueTime), s.getIDSequence().generateID()), State: jobstore.Pending, Function: name, Arguments: arguments}
	_, job.HasExactArguments = target.(function.LegacyArgumentChecker)
	return job.ID.String(), s.write(jobstore.ListWrites(nil, &job)...)
}

// resolveDueTime converts dueTime to the database's time. If the server's clock differs from that, either may be wrong, so a delay
// counts from the later one. The snapshot alone may be from before a pause.
func (s *Session) resolveDueTime(dueTime function.DueTime) time.Time {
	databaseTime, instant := time.UnixMicro(int64(max(s.call.Snapshot.GetClock().GetTime(), s.call.EstimatedTime))), dueTime.Instant
	now := s.call.WallClock
	if now.Sub(databaseTime).Abs() > clockTolerance {
		now = databaseTime
	}
	if !dueTime.DelayStart.IsZero() {
		if !instant.After(dueTime.DelayStart) {
			return now
		}
		instant = instant.Add(max(0, databaseTime.Sub(dueTime.DelayStart)))
	}
	if instant.Before(now) {
		return now // a time in the past must not overtake the backlog
	}
	return instant
}

// Cancel removes a job, and reports whether there was one: pending, running, retrying or failed.
func (s *Session) Cancel(idText string) (bool, error) {
	if err := s.checkWritable(); err != nil {
		return false, err
	}
	id, err := jobstore.ParseID(idText)
	if err != nil {
		refusal := function.NewUsageError("the argument of cancel is not the id of a scheduled mutation")
		refusal.Detail = function.GetMessage(err)
		return false, refusal
	}
	job, err := jobstore.Load(s.read, id)
	if errors.Is(err, jobstore.ErrUndecodable) {
		return false, s.AbortCorrupt(err)
	}
	if err != nil || job == nil {
		return false, err
	}
	if err := job.CheckCancelable(); err != nil {
		return false, err
	}
	return true, s.write(jobstore.ListWrites(job, nil)...)
}
