package scheduler

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
)

func newResumedRequest(name, key string) Request {
	request := newRequest(name, key)
	request.IsResumed = true
	return request
}

// resumeColdSubscriptions resumes distinct queries whose first runs take about 3 s together.
func (f *fixture) resumeColdSubscriptions() (resumed []*recorder) {
	f.store.readDelay.Store(int64(250 * time.Millisecond))
	for index := range 1536 {
		resumed = append(resumed, f.subscribe(newResumedRequest("get", strconv.Itoa(index))))
	}
	return resumed
}

func TestBacklogRefusesNewSubscriptionsAndQueuesResumedOnes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		existing := f.subscribe(newRequest("get", "a"))
		resumed := f.resumeColdSubscriptions()
		// The writes keep the frontiers current, so that no first run is aborted and queued again.
		writeFor := func(duration time.Duration) {
			for range duration / (10 * time.Millisecond) {
				f.write("other", "1")
				sleepFor(10 * time.Millisecond)
			}
		}
		writeFor(1200 * time.Millisecond)
		require.Equal(t, [2]bool{false, true}, f.getAdmissions())
		last, invalid := f.subscribe(newResumedRequest("get", "last")), f.subscribe(newResumedRequest("missing", ""))
		f.write("a", "1")
		existing.requireEvents("", "1")

		writeFor(700 * time.Millisecond)
		resumed[len(resumed)-1].requireEvents("stale")
		last.requireEvents()

		sleepFor(2 * time.Second)
		for _, r := range append(resumed, last) {
			require.NotZero(t, r.getLabel())
			require.NotEqual(t, "stale", r.getEvents()[len(r.getEvents())-1])
		}
		require.Contains(t, invalid.getEvents(), "final not_found")
		require.Equal(t, [2]bool{true, true}, f.getAdmissions())
	})
}

func TestResumedSubscriptionsWaitWhileRerunsAreLate(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		herd := f.subscribeHerd(2400)
		for index := range herd {
			f.commit(strconv.Itoa(index), "1")
		}
		sleepFor(300 * time.Millisecond)
		resumed := f.subscribe(newResumedRequest("get", "a"))
		for range maxAdmissionCount - 1 {
			subscription, err := f.Subscribe(newResumedRequest("get", "a"), &recorder{t: t})
			require.NoError(t, err)
			subscription.Close()
		}
		sleepFor(500 * time.Millisecond)
		resumed.requireEvents()
		_, err := f.Subscribe(newResumedRequest("get", "a"), &recorder{t: t})
		require.Equal(t, function.CodeOverloaded, function.ToError(err).Code)

		sleepFor(700 * time.Millisecond)
		resumed.requireEvents("")
		f.subscribe(newResumedRequest("get", "a")).requireEvents("")
	})
}

func TestAdvanceOfAQueuedResumedSubscriptionIsNotLost(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribe(newRequest("get", "a"))
		resumed := f.subscribe(newResumedRequest("get", "a"))
		timestamp := f.write("other", "1")
		resumed.Advance()
		sleepFor(0)
		resumed.requireEvents()
		sleepFor(time.Second)
		require.GreaterOrEqual(t, resumed.getLabel(), timestamp)
	})
}
