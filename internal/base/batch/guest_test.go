package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuestRunsTheJobsOfItsEventsWithOneFlush(t *testing.T) {
	var r recorder
	runPool(t, 4, r.newCall("flush", 0), func(t *testing.T, pool *Pool) {
		require.False(t, pool.RunAsGuest(func() {
			pool.FlushSoon()
			pool.Add(r.newJob("a", 0))
			pool.Add(r.newJob("b", 0))
		}, r.newCall("replace", 0)))
		require.Equal(t, []string{"a", "b", "flush"}, r.events)
		require.Empty(t, pool.idle, "a worker was started")

		require.False(t, pool.RunAsGuest(pool.FlushSoon, r.newCall("replace", 0)))
		pool.FlushSoon()
		require.Equal(t, []string{"a", "b", "flush", "flush", "flush"}, r.takeEvents(2*LongJobTime))
	})
}

func TestGuestLeavesABacklogToWorkers(t *testing.T) {
	var r recorder
	runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
		const jobCount, jobDuration = 100, guestTime / 5
		startTime := time.Now()
		require.False(t, pool.RunAsGuest(func() {
			for range jobCount {
				pool.Add(r.newJob("job", jobDuration))
			}
		}, r.newCall("replace", 0)))
		require.Equal(t, guestTime, time.Since(startTime))

		require.False(t, pool.RunAsGuest(func() { pool.Add(r.newJob("job", jobDuration)) }, r.newCall("replace", 0)))
		require.Equal(t, guestTime, time.Since(startTime), "the guest has run a job beside the workers")
		require.Len(t, r.takeEvents(jobCount*jobDuration/2), jobCount+1)
	})
}

func TestDelayedGuestIsReplaced(t *testing.T) {
	delay := func() { time.Sleep(time.Second) }
	for name, scenario := range map[string]struct {
		receive      func(*Pool)
		expectedTime time.Duration
	}{
		"long receive": {func(*Pool) { delay() }, LongJobTime},
		"long job":     {func(pool *Pool) { pool.Add(JobFunc(func(*Worker) { delay() })) }, LongJobTime},
		"blocked job":  {func(pool *Pool) { pool.Add(JobFunc(func(w *Worker) { w.RunBlocking(delay) })) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var r recorder
			runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
				startTime, replaceTimes := time.Now(), make(chan time.Duration, 2)
				require.True(t, pool.RunAsGuest(func() { scenario.receive(pool) }, func() {
					replaceTimes <- time.Since(startTime)
					go pool.RunAsGuest(func() { pool.Add(r.newJob("later event", 0)) }, func() {})
				}))
				require.Equal(t, scenario.expectedTime, <-replaceTimes)
				require.Empty(t, replaceTimes)
				require.Equal(t, []string{"later event"}, r.takeEvents(0))
			})
		})
	}
}
