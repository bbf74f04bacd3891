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

func newBoundedClock(at kv.Stamp) boundedClock {
	return boundedClock{max(0, time.Since(time.UnixMicro(int64(at.Timestamp)))-maxClockLead)}
}

func (c boundedClock) getTime() time.Time { return time.Now().Add(-c.excessLead) }
