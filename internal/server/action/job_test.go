package action_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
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

// leaseFreezingStore freezes when its first lease of a job has committed, so its server can neither renew nor replace that lease.
type leaseFreezingStore struct {
	frozenStore
	hasLeased atomic.Bool
}

func (s *leaseFreezingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	isLease := slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return jobstore.RecordSpan.Contains(write.Key) })
	s.Store.StartCommit(transaction, timeout, func(result kv.CommitResult, err error) {
		if isLease && err == nil && !s.hasLeased.Swap(true) {
			s.isFrozen.Store(true)
		}
		done(result, err)
	})
}

func TestAnotherServerTakesAnExpiredLease(t *testing.T) {
	freeze := func(config *server.Config) {
		config.Store, config.JobLeaseDuration = &leaseFreezingStore{frozenStore: frozenStore{Store: config.Store}}, 200*time.Millisecond
	}
	runInBothLanguages(t, freeze, func(f *fixture) {
		mock, store := startMockService(f.T), f.config.Store.(*leaseFreezingStore)
		id := f.schedulePost(mock.url)
		first := mock.receive()
		require.True(f, store.isFrozen.Load())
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

// makeJobDue ends the lease or the backoff of a job now, if it is in state.
func makeJobDue(t *testing.T, store kv.Store, idText string, state jobstore.State) {
	id, err := jobstore.ParseID(idText)
	require.NoError(t, err)
	at, err := store.GetFreshStamp(testTimeout)
	require.NoError(t, err)
	stored, err := jobstore.Load(func(key []byte) ([]byte, error) { return kv.ReadValue(store, at, key, testTimeout) }, id)
	require.NoError(t, err)
	if stored.State != state || stored.DueTime.Before(time.Now()) {
		return
	}
	due := *stored
	due.DueTime = time.Now()
	writes := jobstore.ListWrites(stored, &due)
	slices.SortFunc(writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	_, err = store.Commit(&kv.Transaction{Snapshot: at, Reads: []kv.Span{jobstore.RecordSpan}, Writes: writes}, testTimeout)
	require.True(t, err == nil || errors.Is(err, kv.ErrConflict), err)
}

// A server that is frozen and then stopped leaves its job as a server that the action has crashed.
// The test ends each lease itself, since a short one could expire on a busy machine before its attempt has sent a request.
func TestActionThatEndsItsServersIsKeptAsFailed(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = newGoApp().Build()
	require.NoError(t, err)
	config.JobLeaseDuration = time.Hour
	mock, shared, id := startMockService(t), config.Store, ""
	for serverIndex := range 5 {
		store := &frozenStore{Store: shared}
		config.Store = store
		f := startServer(t, config)
		if serverIndex == 0 {
			id = f.schedulePost(mock.url)
		}
		f.waitUntil(func() bool {
			makeJobDue(t, shared, id, jobstore.Retrying)
			return len(mock.requests) > 0
		})
		require.Equal(t, id, mock.receive().key)
		store.isFrozen.Store(true)
		f.stop()
		makeJobDue(t, shared, id, jobstore.Running)
	}
	config.Store = shared
	f := startServer(t, config)
	failed := f.waitForState(jobstore.Failed)
	require.Contains(t, failed.Error.Message, "expired repeatedly")
	require.Zero(t, failed.FailureCount)
	require.Empty(t, mock.requests)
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
	require.Len(t, f.listJobs(), 3, "the failed run is kept")
}

// deployPoller deploys an action that requests url every second, with the arguments {tag}.
func (f *fixture) deployPoller(url, retryPolicy, tag string) {
	require.NoError(f, f.deployModule("app", fmt.Sprintf(`
		export const poll = action({ args: { tag: v.string() }, retry: %s, handler: async (ctx, { tag }) => {
			if (!(await fetch(%q, { method: "POST", body: tag, headers: { "Idempotency-Key": ctx.jobId } })).ok) throw new Error("failed");
		}});
		export const crons = cronJobs();
		crons.interval("poll", { seconds: 1 }, "app:poll", { tag: %q });`, retryPolicy, url, tag)))
}

// waitForOccurrence returns once a server has passed the next occurrence of the only recurring job.
func (f *fixture) waitForOccurrence() {
	dueTime := f.listJobs()[0].DueTime
	f.waitUntil(func() bool { return f.listJobs()[0].DueTime.After(dueTime) })
}

func TestOldestFailedRunOfARecurringActionGetsAllItsAttemptsAndIsKept(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.JobLeaseDuration = time.Hour
	f, mock := startServer(t, config), startMockService(t)
	f.deployPoller(mock.url, "{ maxAttempts: 2, initialBackoffMs: 1500 }", "a")
	first := mock.receive()
	first.status <- http.StatusBadGateway
	request := mock.receive()
	for laterCount := 0; request.key != first.key; laterCount++ {
		require.Less(t, laterCount, 30, "the first run is not retried")
		request.status <- http.StatusBadGateway
		request = mock.receive()
	}
	request.status <- http.StatusBadGateway
	for range 2 {
		mock.receive().status <- http.StatusBadGateway
	}
	mock.receive()
	require.Len(t, f.listJobs(), 3)
	f.waitForMetric("readset_scheduled_mutations_failed 1")
}

func TestRunOfARecurringActionExcludesRetriesAndRunsWithOtherArguments(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.JobLeaseDuration = time.Hour
	f, mock := startServer(t, config), startMockService(t)
	f.deployPoller(mock.url, "{ maxAttempts: 1 }", "a")
	failed := mock.receive()
	failed.status <- http.StatusBadGateway
	running := mock.receive()
	failedID, _, _ := strings.Cut(failed.key, "-")
	f.sendAsAdmin(http.MethodPost, job.RetryPath, fmt.Sprintf("[%q]", failedID))
	f.deployPoller(mock.url, "{ maxAttempts: 1 }", "b")
	f.waitForOccurrence()
	f.waitForOccurrence()
	require.Empty(t, mock.requests)
	running.status <- http.StatusOK
	for request := mock.receive(); request.key != failed.key; request = mock.receive() {
		require.Equal(t, "b", request.body)
		request.status <- http.StatusOK
	}
}

// interceptingStore calls beforeCommit, if that is set, with each transaction that the transactor starts.
type interceptingStore struct {
	kv.Store
	beforeCommit atomic.Pointer[func(*kv.Transaction)]
}

func (s *interceptingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if intercept := s.beforeCommit.Load(); intercept != nil {
		(*intercept)(transaction)
	}
	s.Store.StartCommit(transaction, timeout, done)
}

func TestOccurrenceWhoseLeaseDidNotCommitDoesNotRun(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	rows := config.Store.(*kvtest.Store)
	store := &interceptingStore{Store: rows}
	config.Store, config.JobLeaseDuration = store, time.Hour
	rival := jobstore.Job{Function: "app:poll", Name: "poll", Arguments: []byte(`{"tag":"a"}`), State: jobstore.Running, DueTime: time.Now().Add(time.Hour)}
	rival.ID = rival.GetRunID()
	store.beforeCommit.Store(new(func(transaction *kv.Transaction) {
		for _, write := range transaction.Writes {
			if !jobstore.RecordSpan.Contains(write.Key) || jobstore.RecurringSpan.Contains(write.Key) {
				continue
			}
			store.beforeCommit.Store(nil)
			rows.Write(jobstore.ListWrites(nil, &rival)...) // another server leases a run first
		}
	}))
	f, mock := startServer(t, config), startMockService(t)
	f.deployPoller(mock.url, "{}", "a")
	f.waitUntil(func() bool { return store.beforeCommit.Load() == nil })
	f.waitForOccurrence()
	f.waitForOccurrence()
	require.Empty(t, mock.requests)
	f.waitForMetric("readset_actions_running 0")
}
