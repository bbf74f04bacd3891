package batch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJobWaitsForARunningJobUnlessLongJobsAreExpected(t *testing.T) {
	const jobDuration = LongJobTime / 2
	for expectsLongJobs, expectedWaitTime := range map[bool]time.Duration{false: jobDuration, true: 0} {
		var r recorder
		runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
			if expectsLongJobs {
				pool.ExpectLongJobs()
			}
			pool.Add(r.newJob("long", jobDuration))
			synctest.Wait()
			waitTimes := make(chan time.Duration, 1)
			pool.Add(JobFunc(func(w *Worker) { waitTimes <- w.GetWaitTime() }))
			require.Equal(t, expectedWaitTime, <-waitTimes)
			r.takeEvents(jobDuration)
		})
	}
}

func TestMailboxOnAnotherPoolDoesNotDelayTheGuest(t *testing.T) {
	runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
		const jobDuration = LongJobTime / 2
		otherPool := NewPool(pool.host, 4, func() {})
		defer otherPool.Close()
		handled := make(chan int, 2)
		mailbox := NewMailbox(pool, func(events []int) {
			time.Sleep(jobDuration)
			handled <- events[0]
		})
		for event, expectedDelay := range []time.Duration{jobDuration, 0} {
			startTime := time.Now()
			pool.RunAsGuest(func() { mailbox.Post(event) }, func() {})
			require.Equal(t, expectedDelay, time.Since(startTime))
			require.Equal(t, event, <-handled)
			mailbox.SetPool(otherPool)
		}
	})
}
