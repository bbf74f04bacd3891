package mutation

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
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

// serialStorage serves one commit per millisecond.
type serialStorage struct {
	mutex      sync.Mutex
	doneTime   time.Time
	worstDelay time.Duration
}

func (f *fixture) serializeCommits(startTime time.Time) *serialStorage {
	storage := &serialStorage{doneTime: startTime}
	f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
		storage.mutex.Lock()
		delay := max(time.Until(storage.doneTime), 0) + time.Millisecond
		storage.doneTime, storage.worstDelay = time.Now().Add(delay), max(storage.worstDelay, delay)
		storage.mutex.Unlock()
		time.Sleep(delay)
		return commit()
	}
	return storage
}

func TestStallOfNearlySaturatedStorageCausesNoRefusal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const stallTime = 1500 * time.Millisecond
		f.serializeCommits(time.Now().Add(stallTime))
		commitCount, worstLatency := f.offerLoad(5*time.Second, 1250*time.Microsecond, "a")
		require.Equal(t, 4000, commitCount)
		require.Less(t, worstLatency, stallTime+limiterWindow)
	})
}

type admissionRecorder struct{ refusals []error }

func (r *admissionRecorder) handleAdmission(refusal error) { r.refusals = append(r.refusals, refusal) }

func TestWaitersAreBoundedInNumberAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &limiter{host: host.NewSystem(), limit: MaxConcurrentCount, runningCount: MaxConcurrentCount}
		var first, others admissionRecorder
		l.acquire(0, &first)
		for range maxWaitingCount {
			l.acquire(0, &others)
		}
		require.Len(t, others.refusals, 1)
		require.ErrorContains(t, others.refusals[0], "limit of 8192 mutations waiting")

		l.release()
		require.Equal(t, []error{nil}, first.refusals)
		time.Sleep(maxWaitTime)
		synctest.Wait()
		require.Len(t, others.refusals, maxWaitingCount)
		require.ErrorContains(t, others.refusals[1], "limit of 8192 mutations for 2s")
	})
}

func TestOverloadedStorageKeepsItsThroughputAndABoundedQueue(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		storage := f.serializeCommits(time.Now())
		commitCount, worstLatency := f.offerLoad(6*time.Second, time.Millisecond/3, "a")
		require.Greater(t, commitCount, 5900)
		require.Less(t, storage.worstDelay, 1500*time.Millisecond)
		require.Less(t, worstLatency, maxWaitTime+1500*time.Millisecond)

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
