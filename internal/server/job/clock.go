package job

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/kv"
)

// maxClockLead is how far a server's clock may be ahead of a transaction's stamp and still determine due times.
const maxClockLead = time.Second

var errClockAhead = errors.New("the job is due only by this server's clock, which is ahead of the storage nodes' clocks")

// boundedClock is the server's clock, less its lead beyond maxClockLead over a stamp, which follows a quorum of clocks.
// A due time from a clock that is far ahead would stop its job on every server.
type boundedClock struct {
	excessLead time.Duration
}

// measureClock fetches a fresh stamp if the clock seems ahead of at, which may only be old, as after a pause of this server.
func (r *Runner) measureClock(at kv.Stamp) (clock boundedClock, err error) {
	now := time.Now() // before the request, so that no delay counts as a lead
	if clock = newBoundedClock(now, at); clock.excessLead > 0 {
		at, err = r.Watcher.GetFreshStamp(storageTimeout)
		clock = newBoundedClock(now, at)
	}
	return clock, err
}

func newBoundedClock(now time.Time, at kv.Stamp) boundedClock {
	return boundedClock{max(0, now.Sub(time.UnixMicro(int64(at.Timestamp)))-maxClockLead)}
}

func (c boundedClock) getTime() time.Time { return time.Now().Add(-c.excessLead) }
