package job_test

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

// newHookedApp is newApp with the mutation jobs:hook, which jobs:scheduleHook schedules for now.
func newHookedApp(hook func() error) *readset.App {
	app := newApp()
	readset.InternalMutation(app, "jobs:hook", func(*readset.MutationContext, struct{}) (bool, error) { return true, hook() })
	readset.Mutation(app, "jobs:scheduleHook", func(ctx *readset.MutationContext, _ struct{}) (string, error) {
		return ctx.RunAfter(0, "jobs:hook", nil)
	})
	return app
}

// crashingStore starts no transaction once its server has crashed.
type crashingStore struct {
	kv.Store
	hasCrashed atomic.Bool
}

func (s *crashingStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	if s.hasCrashed.Load() {
		return kv.Stamp{}, kv.ErrUnavailable
	}
	return s.Store.GetFreshStamp(timeout)
}

// startRunnerOn is startRunner for another store and duration of the first lease.
func (c *cluster) startRunnerOn(store kv.Store, leaseDuration time.Duration) (stop func()) {
	node := c.startNode(store)
	runner := job.NewRunner(job.Config{
		Pool: newPool(c.T, store), Store: store, Transactor: node.Transactor, Catalog: node, Logger: slog.New(slog.DiscardHandler), LeaseDuration: leaseDuration,
	})
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) listJobs(filter job.Filter) (jobs []*jobstore.Job, err error) {
	err = c.runner.VisitJobs(filter, func(listed *jobstore.Job) bool {
		jobs = append(jobs, listed)
		return true
	})
	return jobs, err
}

func TestMutationThatEndsItsServersIsKeptAsFailed(t *testing.T) {
	t.Parallel()
	for name, isRecurring := range map[string]bool{"scheduled": false, "recurring": true} {
		t.Run(name, func(t *testing.T) {
			var current atomic.Pointer[crashingStore]
			c := newGoCluster(t, func() *readset.App {
				app := newHookedApp(func() error {
					current.Load().hasCrashed.Store(true)
					return readset.NewError("crashed", nil)
				})
				if isRecurring {
					app.RunEvery("hook", time.Second, "jobs:hook", nil)
				}
				return app
			})
			if !isRecurring {
				c.MustCall(t, "jobs:scheduleHook", "")
			}
			c.newIdleRunner(c.store)
			var failed []*jobstore.Job
			for serverCount := 0; len(failed) == 0; serverCount++ {
				require.Less(t, serverCount, 10)
				store := &crashingStore{Store: c.store}
				current.Store(store)
				stop := c.startRunnerOn(store, 100*time.Millisecond)
				require.Eventually(t, func() bool {
					failed, _ = c.listJobs(job.Filter{State: jobstore.Failed})
					return len(failed) > 0 || store.hasCrashed.Load()
				}, catalogtest.Timeout, time.Millisecond)
				stop()
			}
			require.Contains(t, failed[0].Failure.Message, "expired repeatedly")
		})
	}
}

// refusingStore refuses each transaction that writes a row as overloaded, while isRefusing holds.
type refusingStore struct {
	kv.Store
	isRefusing   atomic.Bool
	refusalCount atomic.Int64
}

func (s *refusingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if s.isRefusing.Load() && slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return write.Key[0] == kv.TablePrefix }) {
		s.refusalCount.Add(1)
		done(kv.CommitResult{}, kv.ErrOverloaded)
		return
	}
	s.Store.StartCommit(transaction, timeout, done)
}

func TestUndecidedAttemptOfAnOverdueMutationIsNoExpiredLease(t *testing.T) {
	c := newCluster(t)
	c.schedule(`{"name":"overdue"}`)
	c.newIdleRunner(c.store)
	store := &refusingStore{Store: c.store}
	store.isRefusing.Store(true)
	for range 6 {
		previousCount := store.refusalCount.Load()
		stop := c.startRunnerOn(store, time.Hour)
		require.Eventually(t, func() bool { return store.refusalCount.Load() > previousCount }, catalogtest.Timeout, time.Millisecond)
		stop()
		c.waitForJobs(jobstore.Pending, 1)
	}
	store.isRefusing.Store(false)
	c.startRunnerOn(store, time.Hour)
	c.requireCounts(0, `{"overdue":1}`)
}

func TestBlockedMutationFailsAndHoldsUpNeitherJobsNorTheShutdown(t *testing.T) {
	unblocked := make(chan struct{})
	c := newGoCluster(t, func() *readset.App {
		return newHookedApp(func() error {
			<-unblocked
			return nil
		})
	})
	c.retryDelays = []time.Duration{}
	stop := c.startRunner()
	defer close(unblocked)
	c.MustCall(t, "jobs:scheduleHook", "")
	var failed []*jobstore.Job
	require.Eventually(t, func() bool { // the limit counts running time, which passes slowly on a busy machine
		failed, _ = c.listJobs(job.Filter{State: jobstore.Failed})
		return len(failed) > 0
	}, 5*time.Minute, 100*time.Millisecond)
	require.Equal(t, errorcode.FunctionTimeout, failed[0].Failure.Code)
	c.schedule(`{"name":"healthy"}`)
	c.requireCounts(0, `{"healthy":1}`)
	stop()
}

func TestLoopingMutationsLeaveSlotsToOtherJobs(t *testing.T) {
	var isStopped atomic.Bool
	c := newGoCluster(t, func() *readset.App {
		return newHookedApp(func() error {
			for !isStopped.Load() {
				runtime.Gosched()
			}
			return nil
		})
	})
	c.retryDelays = []time.Duration{}
	for range 200 {
		c.MustCall(t, "jobs:scheduleHook", "")
	}
	c.schedule(`{"name":"healthy"}`)
	c.startRunner()
	defer isStopped.Store(true)
	require.Eventually(t, func() bool {
		counts, err := c.Call("jobs:count", "")
		return err == nil && counts == `{"healthy":1}`
	}, 5*time.Minute, 100*time.Millisecond)
}

func TestOverdueMutationsAreLeasedOnlyOnceTheyCanRun(t *testing.T) {
	const jobCount = 32
	var startCount atomic.Int64
	unblocked := make(chan struct{})
	c := newGoCluster(t, func() *readset.App {
		return newHookedApp(func() error {
			startCount.Add(1)
			<-unblocked
			return nil
		})
	})
	for range jobCount {
		c.MustCall(t, "jobs:scheduleHook", "")
	}
	c.schedule(`{"name":"last"}`)
	c.newIdleRunner(c.store)
	c.startRunnerOn(c.store, time.Hour)
	defer close(unblocked)
	require.Eventually(t, func() bool { // the scan has then passed all jobs
		counts, err := c.Call("jobs:count", "")
		return err == nil && counts == `{"last":1}` && startCount.Load() > 0
	}, catalogtest.Timeout, time.Millisecond)
	leased, err := c.listJobs(job.Filter{State: jobstore.Running})
	require.NoError(t, err)
	require.LessOrEqual(t, len(leased), processorCount)
}

func TestServerDoesNotCountTheExpiryOfItsOwnLease(t *testing.T) {
	var startCount atomic.Int64
	c := newGoCluster(t, func() *readset.App {
		return newHookedApp(func() error {
			startCount.Add(1)
			time.Sleep(time.Second)
			return nil
		})
	})
	c.MustCall(t, "jobs:scheduleHook", "")
	c.startRunnerOn(c.store, 250*time.Millisecond)
	c.requireCounts(0, `{}`)
	require.EqualValues(t, 1, startCount.Load())
}
