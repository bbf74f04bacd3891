package scheduler

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestResumeOnTheSameServerNeedsNoRun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribe(newRequest("get", "a")).Detach()
		sleepFor(detachedLifetime - time.Second)
		timestamp := f.write("other", "1")
		resumed := f.subscribe(newResumedRequest("get", "a"))
		resumed.requireEvents("")
		require.GreaterOrEqual(t, resumed.getLabel(), timestamp)
		require.EqualValues(t, 1, f.program["get"].RunCount.Load())

		sleepFor(detachedLifetime)
		f.write("a", "1")
		resumed.requireEvents("", "1")
	})
}

func TestDetachedQueryRunsOnlyForItsNextMember(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribe(newRequest("get", "a")).Detach()
		for index := range 5 {
			sleepFor(time.Second)
			f.write("a", strconv.Itoa(index))
		}
		require.EqualValues(t, 1, f.program["get"].RunCount.Load())

		// The checks of staleness find the query pending, with commits that are seconds old.
		f.write("a", "->b", "b", "last")
		sleepFor(2 * staleDelay)
		f.store.readDelay.Store(int64(2 * staleCheckPeriod))
		resumed := f.subscribe(newResumedRequest("get", "a"))
		sleepFor(staleDelay)
		resumed.requireEvents("last")
		require.EqualValues(t, 2, f.program["get"].RunCount.Load())
	})
}

func TestDetachedQueryRunsTheCodeOfALaterDeploy(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.subscribe(newRequest("get", "a")).Detach()
		f.deploy(1, functiontest.Program{"get": {CodeVersion: 1, Body: func(*function.Call) (function.Outcome, error) {
			return function.Outcome{Value: []byte("deployed")}, nil
		}}})
		f.subscribe(newResumedRequest("get", "a")).requireEvents("deployed")
	})
}

func TestDetachedQueriesExpireAndYieldTheirMemory(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const queryCount = 10 * removalChunkSize
		for index := range queryCount {
			f.subscribe(newRequest("get", strconv.Itoa(1000+index))).Detach()
		}
		sleepFor(time.Second)
		require.Equal(t, queryCount, f.GetSummary().QueryCount)

		f.mutex.Lock()
		f.freeBytes.Store(int64(f.detached.byteCount / 2))
		f.mutex.Unlock()
		sleepFor(detachedCheckPeriod)
		require.Equal(t, queryCount/2, f.GetSummary().QueryCount)
		f.subscribe(newRequest("get", "a")).Detach()
		sleepFor(0)
		require.Equal(t, queryCount/2, f.GetSummary().QueryCount)

		sleepFor(detachedLifetime)
		summary := f.GetSummary()
		require.Zero(t, summary.QueryCount+summary.DistinctIntervalCount+f.detached.byteCount)
	})
}

func TestRunningQueryEndsWithItsLostSocket(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		lost := f.subscribe(newRequest("get", "a"))
		f.store.readDelay.Store(int64(time.Second))
		f.write("a", "->b")
		lost.Detach()
		sleepFor(0)
		require.Zero(t, f.GetSummary().QueryCount)
	})
}

func TestResumesOfDetachedQueriesReadStorageWithinTheAdmissionWindow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const windowSize, readDelay = 128, 200 * time.Millisecond
		var keys []string
		for index := range 4 * windowSize {
			keys = append(keys, strconv.Itoa(index))
			f.subscribe(newRequest("get", keys[index])).Detach()
			sleepFor(0)
			f.write(keys[index], "->uncached"+keys[index])
		}
		f.store.readDelay.Store(int64(readDelay))
		var resumed []*recorder
		for _, key := range keys {
			resumed = append(resumed, f.subscribe(newResumedRequest("get", key)))
		}
		sleepFor(readDelay * 3 / 2)
		require.InDelta(t, windowSize, countResults(resumed), windowSize/8)
		sleepFor(4 * readDelay)
		require.Equal(t, len(resumed), countResults(resumed))
	})
}
