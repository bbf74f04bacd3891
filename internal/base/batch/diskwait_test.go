package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newDiskJob(pool *Pool, wait func()) JobFunc {
	return func(*Worker) {
		pool.BeginDiskWait()
		defer pool.EndDiskWait()
		wait()
	}
}

func TestDiskWaitDelaysNeitherEarlierOutputNorLaterJobs(t *testing.T) {
	const stepTime, waitTime = maxQueueDelay / 4, LongJobTime / 2
	var r recorder
	runPool(t, 1, r.newCall("flush", 0), func(t *testing.T, pool *Pool) {
		pool.Add(r.newJob("earlier", stepTime))
		pool.Add(newDiskJob(pool, r.newCall("disk", waitTime)))
		require.Equal(t, []string{"earlier", "flush"}, r.takeEvents(stepTime))
		pool.Add(r.newJob("later", 0))
		require.Equal(t, []string{"later", "flush"}, r.takeEvents(0))
		require.Equal(t, []string{"disk", "flush"}, r.takeEvents(waitTime))
	})
}

func TestDiskWaitsOfASlowCauseOverlapUpToALimit(t *testing.T) {
	const waitTime = time.Second
	var r recorder
	runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
		route := Route{Class: Continuation, Cause: &Flow{}}
		pool.AddTo(route, r.newJob("long", 2*LongJobTime))
		r.takeEvents(2 * LongJobTime)
		for range 3 * maxDiskWaitCount {
			pool.AddTo(route, newDiskJob(pool, r.newCall("disk", waitTime)))
		}
		require.Len(t, r.takeEvents(waitTime+waitTime/2), maxDiskWaitCount+pool.GetProcessorShare()+1)
		r.takeEvents(3 * waitTime)
	})
}
