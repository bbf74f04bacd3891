package action_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
)

func (f *fixture) waitForState(expected jobstore.State) job.Description {
	var jobs []job.Description
	f.waitUntil(func() bool {
		jobs = f.listJobs()
		return len(jobs) == 1 && jobs[0].State == expected
	})
	return jobs[0]
}

func TestScheduledActionIsRetriedWithOneJobID(t *testing.T) {
	runInBothLanguages(t, func(config *server.Config) { config.JobLeaseDuration = time.Minute }, func(f *fixture) {
		mock := startMockService(f.T)
		_, err := f.admin.Mutate(f.Context(), "app:schedulePost", object{"url": mock.url, "fails": true})
		require.ErrorContains(f, err, "failed")
		id := f.schedulePost(mock.url)
		for failureCount := range 3 {
			request := mock.receive()
			require.Equal(f, id+" anonymous", request.key+" "+request.body)
			require.Equal(f, failureCount, f.waitForState(jobstore.Running).FailureCount)
			request.status <- http.StatusBadGateway
		}
		require.Equal(f, "status 502", f.waitForState(jobstore.Failed).Error.Message)
		f.sendAsAdmin(http.MethodPost, job.RetryPath, fmt.Sprintf("[%q]", id))
		request := mock.receive()
		require.Equal(f, id, request.key)
		request.status <- http.StatusOK
		f.waitUntil(func() bool { return len(f.listJobs()) == 0 })
		require.Empty(f, mock.requests)
	})
}

func shortenLease(config *server.Config) { config.JobLeaseDuration = 200 * time.Millisecond }

func TestLeaseIsRenewedUntilTheJobIsCanceled(t *testing.T) {
	runInBothLanguages(t, shortenLease, func(f *fixture) {
		mock := startMockService(f.T)
		id := f.schedulePost(mock.url)
		request := mock.receive()
		f.waitUntil(func() bool { return time.Until(f.waitForState(jobstore.Running).DueTime) > 2*f.config.JobLeaseDuration })
		f.sendAsAdmin(http.MethodPost, job.CancelPath, fmt.Sprintf("[%q]", id))
		receive(f.T, request.abandoned)
		require.Empty(f, f.listJobs())
	})
}

// frozenStore is the store of a server that commits nothing while isFrozen, as if it were paused.
type frozenStore struct {
	kv.Store
	isFrozen atomic.Bool
}

func (s *frozenStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	if s.isFrozen.Load() {
		time.Sleep(10 * time.Millisecond)
		return kv.Stamp{}, kv.ErrUnavailable
	}
	return s.Store.GetFreshStamp(timeout)
}

func TestAnotherServerTakesAnExpiredLease(t *testing.T) {
	freeze := func(config *server.Config) {
		config.Store, config.JobLeaseDuration = &frozenStore{Store: config.Store}, 2*time.Second
	}
	runInBothLanguages(t, freeze, func(f *fixture) {
		mock, store := startMockService(f.T), f.config.Store.(*frozenStore)
		id := f.schedulePost(mock.url)
		first := mock.receive()
		store.isFrozen.Store(true)
		otherConfig := f.config
		otherConfig.Store, otherConfig.JobLeaseDuration = store.Store, time.Minute
		other := startServer(f.T, otherConfig)
		second := mock.receive()
		require.Equal(f, id, second.key)

		store.isFrozen.Store(false)
		receive(f.T, first.abandoned) // its next renewal finds the other lease
		require.Zero(f, other.waitForState(jobstore.Running).FailureCount)
		second.status <- http.StatusOK
		f.waitUntil(func() bool { return len(other.listJobs()) == 0 })
	})
}

// A server that is frozen and then stopped leaves its job as a server that the action has crashed.
func TestActionThatEndsItsServersIsKeptAsFailed(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = newGoApp().Build()
	require.NoError(t, err)
	config.JobLeaseDuration = 300 * time.Millisecond
	mock, shared, id := startMockService(t), config.Store, ""
	for serverIndex := range 5 {
		store := &frozenStore{Store: shared}
		config.Store = store
		f := startServer(t, config)
		if serverIndex == 0 {
			id = f.schedulePost(mock.url)
		}
		require.Equal(t, id, mock.receive().key)
		store.isFrozen.Store(true)
		f.stop()
	}
	config.Store = shared
	f := startServer(t, config)
	failed := f.waitForState(jobstore.Failed)
	require.Contains(t, failed.Error.Message, "expired repeatedly")
	require.Zero(t, failed.FailureCount)
	for len(mock.requests) > 0 { // a busy machine lets further leases expire
		mock.receive()
	}
	f.sendAsAdmin(http.MethodPost, job.RetryPath, fmt.Sprintf("[%q]", id))
	mock.receive().status <- http.StatusOK
}

func TestShutdownReturnsTheLease(t *testing.T) {
	runInBothLanguages(t, func(config *server.Config) { config.JobLeaseDuration = time.Hour }, func(f *fixture) {
		mock := startMockService(f.T)
		id := f.schedulePost(mock.url)
		first := mock.receive()
		f.stop()
		receive(f.T, first.abandoned)
		other := startServer(f.T, f.config)
		require.Equal(f, id, mock.receive().key)
		require.Zero(f, other.waitForState(jobstore.Running).FailureCount)
	})
}

func TestJobsBeyondTheCapacityWaitAndDelayNoOthers(t *testing.T) {
	const jobCount = 120
	adjust := func(config *server.Config) { config.ActionMemoryBytes, config.JobLeaseDuration = 8<<20, time.Hour }
	runInBothLanguages(t, adjust, func(f *fixture) {
		mock := startMockService(f.T)
		expectedKeys, keys := map[string]bool{}, map[string]bool{}
		for range jobCount {
			expectedKeys[f.schedulePost(mock.url)] = true
		}
		f.requireAction(f.admin, "app:scheduleIncrement", object{"id": "a"}, "true")
		f.waitUntil(func() bool { return len(f.listJobs()) == jobCount })
		require.Less(f, len(mock.requests), jobCount)
		for range jobCount {
			request := mock.receive()
			keys[request.key] = true
			request.status <- http.StatusOK
		}
		require.Equal(f, expectedKeys, keys)
		f.waitUntil(func() bool { return len(f.listJobs()) == 0 })
	})
}

func TestRunsOfARecurringActionHaveTheirOwnIDsAndDoNotOverlap(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.JobLeaseDuration = time.Hour
	f, mock := startServer(t, config), startMockService(t)
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`
		export const poll = action({ retry: { maxAttempts: 1 }, handler: async (ctx) => {
			if (!(await fetch(%q, { headers: { "Idempotency-Key": ctx.jobId } })).ok) throw new Error("failed");
		}});
		export const crons = cronJobs();
		crons.interval("poll", { seconds: 1 }, "app:poll");`, mock.url)))
	getNextTime := func() time.Time { return f.listJobs()[0].DueTime }
	first := mock.receive()
	skippedTime := getNextTime()
	f.waitUntil(func() bool { return getNextTime().After(skippedTime) })
	require.Empty(t, mock.requests)
	first.status <- http.StatusInternalServerError
	second := mock.receive()
	require.NotEqual(t, first.key, second.key)
	require.Len(t, f.listJobs(), 2, "the next run replaces a failed run")
}
