package job

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// maxClockLead is how far a server's clock may be ahead of a transaction's stamp and still determine later due times.
const maxClockLead = time.Second

// leadSampleInterval separates the two measurements of confirmLead.
const leadSampleInterval = 250 * time.Millisecond

var (
	errClockAhead   = errors.New("the job is due only by this server's clock, which is ahead of the database's time")
	errUnstableLead = errors.New("the timestamps are behind this server's clock and do not advance at its rate, as just after an outage")
)

// getTimeUntilDue returns how far the due time of the job at key is above at. A job runs only at a snapshot that has reached its due
// time, so that its function sees that time as past.
func getTimeUntilDue(key []byte, at kv.Stamp) time.Duration {
	return jobstore.GetDueTime(key).Sub(time.UnixMicro(int64(at.Timestamp)))
}

// boundedClock is the server's clock, less its lead beyond maxClockLead over a stamp, which follows a quorum of clocks.
// A due time from a clock that is far ahead would stop its job on every server.
type boundedClock struct {
	readClock  func() time.Time
	excessLead time.Duration
}

// measureClock fetches a fresh stamp if the clock seems ahead of at, which may only be old, as after a pause of this server.
func (r *Runner) measureClock(at kv.Stamp) (clock boundedClock, err error) {
	now := r.GetTime() // before the request, so that no delay counts as a lead
	if clock = r.newBoundedClock(now, at); clock.excessLead > 0 {
		at, err = r.Store.GetFreshStamp(storageTimeout)
		clock = r.newBoundedClock(now, at)
	}
	return clock, err
}

// confirmLead measures the lead of first again, and fails unless it is gone or stable. After an outage even fresh stamps
// stay at the time of its start until the oracle has logged a new ceiling.
func (r *Runner) confirmLead(first boundedClock) (boundedClock, error) {
	if first.excessLead == 0 {
		return first, nil
	}
	time.Sleep(leadSampleInterval)
	now := r.GetTime()
	at, err := r.Store.GetFreshStamp(storageTimeout)
	second := r.newBoundedClock(now, at)
	if err == nil && second.excessLead > 0 && (second.excessLead-first.excessLead).Abs() > leadSampleInterval/2 {
		err = errUnstableLead
	}
	return second, err
}

func (r *Runner) newBoundedClock(now time.Time, at kv.Stamp) boundedClock {
	return boundedClock{r.GetTime, max(0, now.Sub(time.UnixMicro(int64(at.Timestamp)))-maxClockLead)}
}

func (c boundedClock) getTime() time.Time { return c.readClock().Add(-c.excessLead) }
