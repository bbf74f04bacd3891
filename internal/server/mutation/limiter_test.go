package mutation

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
)

// offerLoad starts mutations at a fixed interval of virtual time, and returns the number that
// committed and the longest time that one of those took.
func (f *fixture) offerLoad(duration, interval time.Duration, keyPrefix string) (commitCount int, worstLatency time.Duration) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := range int(duration / interval) {
		group.Go(func() {
			startTime := time.Now()
			if _, err := f.Execute(newRequest("increment", keyPrefix+strconv.Itoa(index)), testTimeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				commitCount, worstLatency = commitCount+1, max(worstLatency, time.Since(startTime))
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return commitCount, worstLatency
}

func TestOverloadedStorageKeepsItsThroughputAndABoundedQueue(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		// Storage serves one commit per millisecond.
		var doneTime time.Time
		var mutex sync.Mutex
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			mutex.Lock()
			delay := max(time.Until(doneTime), 0) + time.Millisecond
			doneTime = time.Now().Add(delay)
			mutex.Unlock()
			time.Sleep(delay)
			return commit()
		}
		commitCount, worstLatency := f.offerLoad(6*time.Second, time.Millisecond/3, "a")
		require.Greater(t, commitCount, 5900)
		require.Less(t, worstLatency, 1500*time.Millisecond)

		commitCount, worstLatency = f.offerLoad(time.Second, 2*time.Millisecond, "b")
		require.Equal(t, 500, commitCount)
		require.Less(t, worstLatency, 10*time.Millisecond)
	})
}

func TestStalledRegionDoesNotLowerTheLimit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number <= 2000 {
				time.Sleep(testTimeout)
				return kv.CommitResult{}, kv.ErrUnavailable
			}
			return commit()
		}
		commitCount, _ := f.offerLoad(6*time.Second, 2*time.Millisecond, "a")
		require.Equal(t, 1000, commitCount)
	})
}
