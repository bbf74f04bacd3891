package job

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/testing/knownissue"
)

// slowClockHost has a wall clock that is behind that of the runners by lag.
type slowClockHost struct {
	host.Host
	lag time.Duration
}

func (h slowClockHost) WallClock() time.Time { return time.Now().Add(-h.lag) }

func TestJobRunsOnceTheDatabaseHasReachedItsDueTime(t *testing.T) {
	for _, lag := range []time.Duration{5 * time.Millisecond, 6 * time.Minute} {
		runFixture(t, func(f *fixture) {
			f.store = kvtest.NewStore(slowClockHost{host.NewSystem(), lag})
			dueTimestamp := kv.Timestamp(time.Now().UnixMicro())
			var isPast atomic.Bool
			f.app.Body = func(call *function.Call) (function.Outcome, error) {
				isPast.Store(call.Snapshot.GetClock().IsPast(dueTimestamp))
				return insertRow(call)
			}
			f.store.Write(newJobWrite("a"))
			f.startRunner(f.store)
			time.Sleep(lag + 10*time.Millisecond)
			require.Equal(f, 1, f.countRows("a"))
			require.True(f, isPast.Load())
		})
	}
}

// estimatingStore has the time of its host as its estimate.
type estimatingStore struct {
	kv.Store
	host host.Host
}

func (s estimatingStore) EstimateTime() kv.Timestamp {
	return kv.Timestamp(s.host.WallClock().UnixMicro())
}

// startJobWithTimestampsAhead starts a runner whose clock is behind the timestamps by lead, with a job that is due after delay by them.
func startJobWithTimestampsAhead(f *fixture, lead, delay time.Duration) {
	storageHost := slowClockHost{host.NewSystem(), -lead}
	f.store = kvtest.NewStore(storageHost)
	id := jobstore.NewID(storageHost.WallClock().Add(delay), uuid.New())
	f.store.Write(jobstore.ListWrites(nil, &jobstore.Job{ID: id, State: jobstore.Pending, Function: "insert", Arguments: []byte(`"a"`)})[0])
	f.startRunner(estimatingStore{f.store, storageHost})
}

// Timestamps are ahead of all clocks after a restart of the oracle.
func TestTimestampsThatAreAheadMakeNoJobEarly(t *testing.T) {
	runFixture(t, func(f *fixture) {
		startJobWithTimestampsAhead(f, time.Second, time.Second)
		time.Sleep(1990 * time.Millisecond)
		require.Zero(f, f.countRows("a"))
		time.Sleep(20 * time.Millisecond)
		require.Equal(f, 1, f.countRows("a"))
	})
}

// The server cannot tell this from TestTimestampsThatAreAheadMakeNoJobEarly.
func TestKnownIssueSlowServerClockMakesJobsLate(t *testing.T) {
	var violation error
	runFixture(t, func(f *fixture) {
		startJobWithTimestampsAhead(f, 2*time.Minute, time.Second)
		if time.Sleep(10 * time.Second); f.countRows("a") == 0 {
			violation = errors.New("the job has not run 9 s after its due time")
		}
	})
	knownissue.ExpectFailure(t, violation)
}
