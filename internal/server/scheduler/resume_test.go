package scheduler

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/knownissue"
)

func newResumedRequest(name, key string) Request {
	request := newRequest(name, key)
	request.IsResumed = true
	return request
}

func countResults(recorders []*recorder) (count int) {
	for _, r := range recorders {
		if r.getLabel() != 0 {
			count++
		}
	}
	return count
}

// The first runs take 6 s together, at the smallest admission window.
func TestMassReconnectOnSlowStorageYieldsToOtherWork(t *testing.T) {
	t.Run("runs that end at a miss", func(t *testing.T) { checkMassReconnect(t, getValue) })
	t.Run("runs that wait for storage", func(t *testing.T) {
		checkMassReconnect(t, func(call *function.Call) (function.Outcome, error) {
			call.GetLogger().Info("started") // so the run cannot be repeated
			return getValue(call)
		})
	})
}

func checkMassReconnect(t *testing.T, body func(*function.Call) (function.Outcome, error)) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["resumed"] = &functiontest.Function{Body: body}
		const windowSize, readDelay = 128, 200 * time.Millisecond
		existing := f.subscribe(newRequest("get", "a"))
		f.store.readDelay.Store(int64(readDelay))
		var resumed []*recorder
		for index := range 30 * windowSize {
			resumed = append(resumed, f.subscribe(newResumedRequest("resumed", strconv.Itoa(index))))
		}
		invalid := f.subscribe(newResumedRequest("missing", ""))
		for index := range 20 {
			mutation := f.startNewWork()
			timestamp := f.write("a", strconv.Itoa(index))
			require.GreaterOrEqual(t, existing.getLabel(), timestamp)
			earlierCount := countResults(resumed)
			sleepFor(readDelay)
			// A run takes its permit at its first read, so the runs on other processors can exceed the window.
			require.InDelta(t, windowSize, countResults(resumed)-earlierCount, windowSize/8, "the window bounds the reads in progress")
			require.InDelta(t, (index+1)*windowSize, countResults(resumed), windowSize/4)
			require.True(t, mutation.isAdmitted.Load())
			if index == 9 {
				resumed[len(resumed)-1].requireEvents("stale")
			}
		}
		sleepFor(2500 * time.Millisecond)
		require.Equal(t, len(resumed), countResults(resumed))
		for _, r := range resumed {
			require.NotEqual(t, "stale", r.getEvents()[len(r.getEvents())-1])
		}
		require.Contains(t, invalid.getEvents(), "final not_found")
		f.requireAdmission()
	})
}

func TestResumedSubscriptionsTakeTurnsWithLateReruns(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.commitToEach(f.subscribeHerd(2400))
		sleepFor(300 * time.Millisecond)
		resumed := f.subscribe(newResumedRequest("get", "a"))
		sleepFor(batch.LongJobTime)
		resumed.requireEvents("")
	})
}

func TestOnlyNewSubscriptionsThatWaitForAStampAreBounded(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.stampDelay.Store(int64(time.Second))
		first := f.subscribe(newRequest("get", "a"))
		for range maxAdmissionCount {
			subscription, err := f.Subscribe(first.request, first)
			require.NoError(t, err)
			subscription.Close()
		}
		_, err := f.Subscribe(first.request, first)
		require.Equal(t, errorcode.Overloaded, function.ToError(err).Code)
		resumed := f.subscribe(newResumedRequest("get", "a"))
		f.store.stampDelay.Store(0)
		sleepFor(time.Second)
		resumed.requireEvents("")
		f.subscribe(newRequest("get", "a")).requireEvents("")
	})
}

func TestAdvanceOfAQueuedResumedSubscriptionIsNotLost(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribe(newRequest("get", "a"))
		f.commitToEach(f.subscribeHerd(100))
		resumed := f.subscribe(newResumedRequest("get", "a"))
		timestamp := f.write("other", "1")
		resumed.Advance()
		sleepFor(0)
		resumed.requireEvents()
		sleepFor(time.Second)
		require.GreaterOrEqual(t, resumed.getLabel(), timestamp)
	})
}

// checkResumeDeadline resumes different queries that take 1 ms each, on two processors.
func checkResumeDeadline(t *testing.T, queryCount int) (violation error) {
	const resumeDeadline = 5 * time.Second
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.program["slow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := listValues(call)
			time.Sleep(time.Millisecond)
			return outcome, err
		}}
		var resumed []*recorder
		for index := range queryCount {
			resumed = append(resumed, f.subscribe(newResumedRequest("slow", strconv.Itoa(index))))
		}
		sleepFor(resumeDeadline)
		if resultCount := countResults(resumed); resultCount < queryCount {
			violation = fmt.Errorf("%d of %d subscriptions resumed within %v", resultCount, queryCount, resumeDeadline)
		}
	})
	return violation
}

func TestKnownIssueMassResumeMissesItsDeadline(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkResumeDeadline(t, 9000))
	knownissue.ExpectFailure(t, checkResumeDeadline(t, 12_000))
}

// Reconnects take their turns beside mutations, and so more than the 30% of the processors that the mutations leave. The backlog
// drains only afterwards, with those 30%. See journal/detached-queries.md.
func TestKnownIssueMassReconnectLeavesABacklogOfMutations(t *testing.T) {
	const clientCount, mutationsPerPeriod, period = 8000, 14, 10 * time.Millisecond
	var refusedCount atomic.Int64
	runFixture(t, func(_ *testing.T, f *fixture) {
		runJob := batch.JobFunc(func(w *batch.Worker) {
			if w.IsOverdue() {
				refusedCount.Add(1)
			} else {
				time.Sleep(time.Millisecond)
			}
		})
		for range clientCount {
			f.pool.AddAll([]batch.RoutedJob{{Route: batch.Route{Class: batch.Opening}, Job: runJob}, {Route: batch.Route{Class: batch.Resume}, Job: runJob}})
		}
		for range 10 * time.Second / period {
			for range mutationsPerPeriod {
				f.pool.AddTo(batch.Route{Class: batch.Mutation}, runJob)
			}
			sleepFor(period)
		}
	})
	var violation error
	if count := refusedCount.Load(); count > 0 {
		violation = fmt.Errorf("%d mutations were refused at 70%% load", count)
	}
	knownissue.ExpectFailure(t, violation)
}
