package scheduler

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/errorcode"
	"github.com/readset/readset/internal/server/function"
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
	runFixture(t, func(t *testing.T, f *fixture) {
		const windowSize, readDelay = 128, 200 * time.Millisecond
		existing := f.subscribe(newRequest("get", "a"))
		f.store.readDelay.Store(int64(readDelay))
		var resumed []*recorder
		for index := range 30 * windowSize {
			resumed = append(resumed, f.subscribe(newResumedRequest("get", strconv.Itoa(index))))
		}
		invalid := f.subscribe(newResumedRequest("missing", ""))
		for index := range 20 {
			mutation := f.startNewWork()
			timestamp := f.write("a", strconv.Itoa(index))
			require.GreaterOrEqual(t, existing.getLabel(), timestamp)
			sleepFor(readDelay)
			require.InDelta(t, (index+1)*windowSize, countResults(resumed), windowSize/4, "the window bounds the reads in progress")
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

func TestResumedSubscriptionsWaitWhileRerunsAreLate(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.commitToEach(f.subscribeHerd(2400))
		sleepFor(300 * time.Millisecond)
		resumed := f.subscribe(newResumedRequest("get", "a"))
		sleepFor(500 * time.Millisecond)
		resumed.requireEvents()
		sleepFor(700 * time.Millisecond)
		resumed.requireEvents("")
		f.subscribe(newResumedRequest("get", "a")).requireEvents("")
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
