package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestBlockedJobsKeepABoundedNumberOfKeys(t *testing.T) {
	const maxCount, blockedCount = 20, 100
	runFixture(t, func(f *fixture) {
		store := &leaderlessStore{Store: f.store, span: kv.Span{Start: []byte("x"), End: []byte("y")}}
		store.isLeaderless.Store(true)
		resumeLostRegion := f.store.StallSpan(store.span)
		resumeOtherKeys := f.store.StallSpan(kv.Span{Start: []byte("y"), End: []byte("z")})
		f.startRunner(store)
		f.runner.mutex.Lock()
		f.runner.deferredLimit = maxCount
		f.runner.mutex.Unlock()
		time.Sleep(1500 * time.Millisecond)
		addJobs := func(prefix string) {
			for range blockedCount {
				f.store.Write(newJobWrite(prefix))
			}
			time.Sleep(time.Minute)
		}
		addJobs("x")
		f.runner.mutex.Lock()
		claimCount, overflowCount := len(f.runner.claims), len(f.runner.deferredOverflows)
		f.runner.mutex.Unlock()
		require.LessOrEqual(f, claimCount, maxCount+maxRecheckCount)
		require.Equal(f, 1, overflowCount)

		addJobs("y")
		resumeOtherKeys()
		time.Sleep(2 * maintenanceInterval)
		require.Equal(f, blockedCount, f.countRows("y"), "the jobs of a shorter outage do not wait for the lost region")

		store.isLeaderless.Store(false)
		time.Sleep(2 * maintenanceInterval) // the frontier follows later
		resumeLostRegion()
		time.Sleep(2 * maintenanceInterval)
		require.Equal(f, blockedCount, f.countRows("x"))
	})
}
