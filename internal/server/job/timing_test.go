package job

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/recurrence"
)

// testApp is a Catalog, its program at every version, and that program's only function.
type testApp struct {
	functiontest.Function
	declarations atomic.Pointer[[]recurrence.Declaration]
}

func (a *testApp) GetProgram(kv.Stamp) (function.Program, error)  { return a, nil }
func (a *testApp) FindFunction(string) (function.Function, error) { return a, nil }
func (a *testApp) ListRecurrences() []recurrence.Declaration      { return *a.declarations.Load() }
func (*testApp) ListFunctions(kv.Stamp) ([]string, error)         { return []string{"insert"}, nil }
func (*testApp) CheckReady() error                                { return nil }
func (*testApp) CheckGoCode(kv.Stamp) error                       { return nil }
func (*testApp) CheckLoaded(kv.Stamp) error                       { return nil }

func (*testApp) GetScheduleVersion(at kv.Stamp, _ recurrence.Declaration) (uint64, error) {
	return at.CatalogVersion, nil
}

// insertRow writes a new key that starts with its argument. It reads the key first if the argument ends with "Read".
func insertRow(call *function.Call) (outcome function.Outcome, err error) {
	prefix := bytes.Trim(call.Arguments, `"`)
	key := fmt.Appendf(nil, "%s%x", prefix, call.Seed)
	if bytes.HasSuffix(prefix, []byte("Read")) {
		_, err = call.Snapshot.Get(key)
	}
	return function.Outcome{Writes: []kv.Pair{{Key: key, Value: []byte("1")}}}, err
}

const processorCount = 4

// fixture runs in virtual time, so that its delays do not depend on the machine's load.
type fixture struct {
	*testing.T
	store  *kvtest.Store
	app    *testApp
	pool   *batch.Pool // of the last runner
	runner *Runner     // the last
}

func runFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // lets every task end
		test(&fixture{T: t, store: kvtest.NewStore(host.NewSystem()), app: &testApp{Function: functiontest.Function{IsMutation: true, Body: insertRow}}})
	})
}

func (f *fixture) startRunner(store kv.Store) (stop func()) {
	system := host.NewSystem()
	rowCache := cache.New(cache.Config{Host: system, Store: store})
	pool := batch.NewPool(system, processorCount, store.Flush)
	f.pool = pool
	runner := NewRunner(Config{
		Pool: pool, Store: store, Transactor: mutation.NewTransactor(mutation.Config{Host: system, Store: store, Cache: rowCache}),
		Catalog: f.app, Logger: slog.New(slog.DiscardHandler),
	})
	f.runner = runner
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		pool.Close()
		rowCache.Close()
	})
	f.Cleanup(stop)
	return stop
}

// newJobWrite returns the write that schedules insertRow for now.
func newJobWrite(prefix string) kv.Pair { return newNamedJobWrite("insert", prefix) }

func newNamedJobWrite(functionName, prefix string) kv.Pair {
	job := &jobstore.Job{ID: jobstore.NewID(time.Now(), uuid.New()), State: jobstore.Pending, Function: functionName, Arguments: fmt.Appendf(nil, "%q", prefix)}
	return jobstore.ListWrites(nil, job)[0]
}

func (f *fixture) countRows(prefix string) (rowCount int) {
	for span := (kv.Span{Start: []byte(prefix), End: kv.GetPrefixEnd([]byte(prefix))}); span.Start != nil; {
		results, err := f.store.Read(f.store.GetNewestStamp(), []kv.ReadRange{{Span: span}}, 0)
		require.NoError(f, err)
		rowCount, span.Start = rowCount+len(results[0].Pairs), results[0].ResumeKey
	}
	return rowCount
}

func TestLongJobsTakeTurnsInTheFairQueue(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const jobCount, runTime = 60, time.Second
		var computingCount atomic.Int64
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			outcome, err := insertRow(call)
			computingCount.Add(1)
			defer computingCount.Add(-1)
			time.Sleep(runTime)
			return outcome, err
		}
		f.startRunner(f.store)
		for range jobCount {
			f.store.Write(newJobWrite("xRead"))
		}
		time.Sleep(3*runTime + runTime/2)
		require.EqualValues(f, processorCount/2, computingCount.Load())
		waitTime := make(chan time.Duration)
		f.pool.AddTo(batch.Route{Class: batch.Update}, batch.JobFunc(func(w *batch.Worker) { waitTime <- w.GetWaitTime() }))
		require.Zero(f, <-waitTime)
		time.Sleep(jobCount * runTime) // the last jobs wait for longer than the timeout of a transaction
		require.Equal(f, jobCount, f.countRows("xRead"))
	})
}

func TestLongJobsOfOneFunctionDelayNoOtherFunction(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			if string(call.Arguments) == `"slow"` {
				time.Sleep(time.Second)
			}
			return insertRow(call)
		}
		f.startRunner(f.store)
		for range 20 {
			f.store.Write(newJobWrite("slow"))
		}
		time.Sleep(2500 * time.Millisecond)
		f.store.Write(newNamedJobWrite("other", "fast"))
		time.Sleep(10 * time.Millisecond)
		require.Equal(f, 1, f.countRows("fast"))
	})
}

func TestLongJobsStartInTheOrderOfTheirTimes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const jobCount, runTime, concurrency = 20, time.Second, processorCount / 2
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			time.Sleep(runTime)
			return insertRow(call)
		}
		f.startRunner(f.store)
		for index := range jobCount {
			f.store.Write(newJobWrite(fmt.Sprintf("x%02d", index)))
			time.Sleep(10 * time.Millisecond)
		}
		for index := range jobCount {
			if index%concurrency == 0 {
				time.Sleep(runTime)
			}
			require.Equal(f, 1, f.countRows(fmt.Sprintf("x%02d", index)), "job %d", index)
		}
	})
}

// interceptedStore replaces the commits of a kv.Store.
type interceptedStore struct {
	kv.Store
	commit func(*kv.Transaction, time.Duration) (kv.CommitResult, error)
}

func (s interceptedStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() { done(s.commit(transaction, timeout)) }()
}

func TestManyJobsOnStalledRegionDelayNoOther(t *testing.T) {
	const blockedCount, otherCount = 600, 15
	span := kv.Span{Start: []byte("x"), End: []byte("y")}
	for name, test := range map[string]struct {
		prefix         string
		stallsFrontier bool
		maxDelay       time.Duration
	}{
		"they read":                    {"xRead", true, 10 * time.Millisecond},
		"they only write":              {"x", true, 10 * time.Millisecond},
		"only their commits are stuck": {"x", false, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var hasRecovered atomic.Bool
				f.startRunner(interceptedStore{f.store, func(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
					if !hasRecovered.Load() && slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return span.Contains(write.Key) }) {
						time.Sleep(timeout)
						return kv.CommitResult{}, kv.ErrUnavailable
					}
					return f.store.Commit(transaction, timeout)
				}})
				resume := func() {}
				if test.stallsFrontier {
					resume = f.store.StallSpan(span)
					time.Sleep(time.Second)
				}
				for range blockedCount {
					f.store.Write(newJobWrite(test.prefix))
				}
				time.Sleep(3 * time.Second)
				for index := range otherCount {
					f.store.Write(newJobWrite("other"))
					time.Sleep(test.maxDelay)
					require.Equal(f, index+1, f.countRows("other"))
					time.Sleep(time.Second)
				}
				hasRecovered.Store(true)
				resume()
				if time.Sleep(1100 * time.Millisecond); !test.stallsFrontier {
					time.Sleep(storageTimeout)
				}
				require.Equal(f, blockedCount, f.countRows("x"))
			})
		})
	}
}

func TestBlockedJobsAreRecheckedInTurnAtABoundedRate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const passCount, blockedCount = 20, 20 * maxRecheckCount
		defer f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})()
		var isRedirected atomic.Bool
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			if isRedirected.Load() {
				call.Arguments = []byte("other")
			}
			return insertRow(call)
		}
		f.startRunner(f.store)
		time.Sleep(1500 * time.Millisecond)
		for range blockedCount {
			f.store.Write(newJobWrite("xRead"))
		}
		time.Sleep(recheckDelay + passCount*maintenanceInterval)
		isRedirected.Store(true)
		for index := range passCount {
			time.Sleep(maintenanceInterval)
			require.Equal(f, (index+1)*maxRecheckCount, f.countRows("other"))
		}
	})
}

func TestLockInDoubtOnOneJobDelaysNoOther(t *testing.T) {
	runFixture(t, func(f *fixture) {
		write := newJobWrite("locked")
		resume := f.store.StallSpan(kv.Span{Start: write.Key})
		f.startRunner(f.store)
		time.Sleep(time.Second)
		f.store.Write(newJobWrite("other"))
		time.Sleep(10 * time.Millisecond)
		require.Equal(f, 1, f.countRows("other"))
		f.store.Write(write)
		resume()
		time.Sleep(2 * time.Second)
		require.Equal(f, 1, f.countRows("locked"))
	})
}

// readInterceptor lets a test change and delay the replies to reads.
type readInterceptor struct {
	kv.Store
	intercept func(kv.ReadRange, *kv.ReadResult)
}

func (s readInterceptor) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(at, ranges, timeout)
	for index := range results {
		s.intercept(ranges[index], &results[index])
	}
	return results, err
}

func TestJobThatCommitsDuringAnAttemptOnItsLockRuns(t *testing.T) {
	runFixture(t, func(f *fixture) {
		write := newJobWrite("late")
		commitTime := time.Now().Add(100 * time.Millisecond)
		var delayedCount atomic.Int32
		f.startRunner(readInterceptor{Store: f.store, intercept: func(read kv.ReadRange, result *kv.ReadResult) {
			switch {
			case !read.Span.Contains(write.Key) || !time.Now().Before(commitTime):
			case read.IgnoresLocks:
				result.LockedKeys = [][]byte{write.Key}
			default:
				delayedCount.Add(1)
				time.Sleep(200 * time.Millisecond)
			}
		}})
		time.Sleep(time.Until(commitTime))
		require.EqualValues(f, 1, delayedCount.Load())
		f.store.Write(write)
		time.Sleep(time.Second)
		require.Equal(f, 1, f.countRows("late"))
	})
}

func (f *fixture) delayCommits(delay time.Duration) kv.Store {
	return interceptedStore{f.store, func(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
		time.Sleep(delay)
		return f.store.Commit(transaction, timeout)
	}}
}

func TestStandbyTakesOverWithinTwoSeconds(t *testing.T) {
	for stopIndex := 20; stopIndex < 35; stopIndex++ {
		runFixture(t, func(f *fixture) {
			stop := f.startRunner(f.delayCommits(time.Millisecond))
			f.startRunner(f.delayCommits(2 * time.Millisecond))
			for index := range stopIndex + 1 {
				if time.Sleep(100 * time.Millisecond); index == stopIndex {
					stop()
				}
				f.store.Write(newJobWrite("row"))
			}
			time.Sleep(900 * time.Millisecond)
			require.Equal(f, stopIndex, f.countRows("row"), "the slower runner stands by")
			time.Sleep(1100 * time.Millisecond)
			require.Equal(f, stopIndex+1, f.countRows("row"))
		})
	}
}

func TestCancellationsDoNotPostponeTakeover(t *testing.T) {
	for _, interval := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		runFixture(t, func(f *fixture) {
			const warmUpCount, remainingCount = 20, 10
			stop := f.startRunner(f.delayCommits(time.Millisecond))
			f.startRunner(f.delayCommits(2 * time.Millisecond))
			for range warmUpCount {
				f.store.Write(newJobWrite("warmUp"))
				time.Sleep(100 * time.Millisecond)
			}
			stop()
			for delay := interval; delay < 4*time.Second; delay += interval {
				write := newJobWrite("canceled")
				f.store.Write(write)
				defer time.AfterFunc(delay, func() { f.store.Write(kv.Pair{Key: write.Key}) }).Stop()
				time.Sleep(time.Millisecond) // orders the keys by cancellation time
			}
			for range remainingCount {
				f.store.Write(newJobWrite("row"))
			}
			time.Sleep(800 * time.Millisecond)
			require.Zero(f, f.countRows("row"), "the slower runner stands by")
			time.Sleep(1100 * time.Millisecond)
			require.Equal(f, remainingCount, f.countRows("row"), "cancellation interval %v", interval)
		})
	}
}

// startStandby starts two runners, and returns once the slower stands by.
func (f *fixture) startStandby(commitDelay time.Duration) (stopActive func()) {
	stopActive = f.startRunner(f.delayCommits(commitDelay))
	f.startRunner(f.delayCommits(commitDelay + time.Millisecond))
	for range 20 {
		f.store.Write(newJobWrite("warmUp"))
		time.Sleep(100 * time.Millisecond)
	}
	return stopActive
}

func TestCancellationsThatOutrunEveryAttemptDoNotPostponeTakeover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startStandby(50 * time.Millisecond)()
		for index := range 200 {
			write := newJobWrite("canceled")
			f.store.Write(write)
			defer time.AfterFunc(time.Duration(index+1)*20*time.Millisecond, func() { f.store.Write(kv.Pair{Key: write.Key}) }).Stop()
			time.Sleep(time.Microsecond) // orders the keys by cancellation time
		}
		f.store.Write(newJobWrite("row"))
		time.Sleep(800 * time.Millisecond)
		require.Zero(f, f.countRows("row"), "the slower runner stands by")
		time.Sleep(1100 * time.Millisecond)
		require.Equal(f, 1, f.countRows("row"))
	})
}

func TestStandbyRunsNoJobOfAServerThatIsBehind(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const jobCount = 50 * maxConcurrentCount // take 4 s
		var runCount atomic.Int32
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			runCount.Add(1)
			return insertRow(call)
		}
		f.startStandby(80 * time.Millisecond)
		runCount.Store(0)
		writes := make([]kv.Pair, jobCount)
		for index := range writes {
			writes[index] = newJobWrite("row")
		}
		f.store.Write(writes...)
		time.Sleep(5 * time.Second)
		require.Equal(f, jobCount, f.countRows("row"))
		require.EqualValues(f, jobCount, runCount.Load())
	})
}

func TestAbortedLockOfADeferredJobCausesNoStandby(t *testing.T) {
	runFixture(t, func(f *fixture) {
		resume := f.store.StallSpan(kv.Span{Start: newJobWrite("aborted").Key})
		f.startRunner(f.store)
		time.Sleep(2500 * time.Millisecond)
		resume()
		time.Sleep(2 * time.Second)
		f.store.Write(newJobWrite("row"))
		time.Sleep(10 * time.Millisecond)
		require.Equal(f, 1, f.countRows("row"))
	})
}

// leaderlessStore reports that span has no leader while isLeaderless holds.
type leaderlessStore struct {
	kv.Store
	span         kv.Span
	isLeaderless atomic.Bool
}

func (s *leaderlessStore) FindLeaderlessEnd(key []byte) []byte {
	if s.isLeaderless.Load() && s.span.Contains(key) {
		return s.span.End
	}
	return nil
}

func TestLostRegionOfTheQueueDelaysNoLaterJob(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.store.Write(newJobWrite("earlier"))
		time.Sleep(time.Second)
		write := newJobWrite("later")
		f.store.Write(write)
		store := &leaderlessStore{Store: f.store, span: kv.Span{Start: jobstore.QueueSpan.Start, End: write.Key}}
		resume := f.store.StallSpan(store.span)
		f.startRunner(store)
		time.Sleep(time.Second) // the scan has begun before the loss is known
		store.isLeaderless.Store(true)
		time.Sleep(100 * time.Millisecond)
		require.Equal(f, []int{0, 1}, []int{f.countRows("earlier"), f.countRows("later")})
		resume()
		time.Sleep(time.Millisecond) // until the feed has reported that, or the job would be deferred
		store.isLeaderless.Store(false)
		time.Sleep(100 * time.Millisecond)
		require.Equal(f, 1, f.countRows("earlier"))
	})
}

// declareRecurringJobs deploys jobs that insert rows with their names.
func (f *fixture) declareRecurringJobs(intervals map[string]time.Duration) {
	var declarations []recurrence.Declaration
	for name, interval := range intervals {
		schedule, err := recurrence.NewIntervalSchedule(interval)
		require.NoError(f, err)
		declarations = append(declarations, recurrence.Declaration{Name: name, Schedule: schedule, Function: "insert", Arguments: fmt.Appendf(nil, "%q", name)})
	}
	f.app.declarations.Store(&declarations)
	at, err := f.store.GetFreshStamp(0)
	require.NoError(f, err)
	require.NoError(f, f.store.ActivateCatalog(at.CatalogVersion, at.Timestamp, 0, 0))
}

func (f *fixture) declareRecurringJob(interval time.Duration) {
	f.declareRecurringJobs(map[string]time.Duration{"tick": interval})
}

func TestRecurringRunInDoubtStopsNoOtherAfterADeploy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.declareRecurringJobs(map[string]time.Duration{"locked": time.Hour, "kept": time.Second})
		f.startRunner(f.store)
		time.Sleep(2500 * time.Millisecond)
		locked := &jobstore.Job{ID: jobstore.NewRecurringID("insert", "locked"), State: jobstore.Recurring}
		resume := f.store.StallSpan(kv.Span{Start: jobstore.ListWrites(nil, locked)[0].Key})
		previousCount := f.countRows("kept")
		f.declareRecurringJobs(map[string]time.Duration{"locked": time.Second, "kept": time.Second, "added": time.Second})
		time.Sleep(10 * time.Second)
		require.Equal(f, []int{previousCount + 10, 10, 0}, []int{f.countRows("kept"), f.countRows("added"), f.countRows("locked")})
		resume()
		time.Sleep(3 * time.Second)
		require.Positive(f, f.countRows("locked"))
	})
}

func TestRecurringJobInALostRegionStopsNoOtherOfItsDeploy(t *testing.T) {
	for name, isLossKnown := range map[string]bool{"the loss is known": true, "only commits are stuck": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				laterJob := &jobstore.Job{ID: jobstore.NewID(time.Now().Add(30*time.Minute), uuid.New()), State: jobstore.Pending}
				span := kv.Span{Start: jobstore.ListWrites(nil, laterJob)[0].Key, End: jobstore.QueueSpan.End}
				var hasRecovered atomic.Bool
				f.declareRecurringJobs(map[string]time.Duration{"changed": time.Minute})
				f.startRunner(interceptedStore{f.store, func(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
					if !hasRecovered.Load() && slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return span.Contains(write.Key) }) {
						time.Sleep(timeout)
						return kv.CommitResult{}, kv.ErrUnavailable
					}
					return f.store.Commit(transaction, timeout)
				}})
				resume := func() {}
				if isLossKnown {
					resume = f.store.StallSpan(span)
				}
				time.Sleep(2500 * time.Millisecond)
				f.declareRecurringJobs(map[string]time.Duration{"lost": time.Hour, "changed": time.Second, "added": time.Second})
				time.Sleep(20 * time.Second)
				require.InDeltaSlice(f, []int{20, 20}, []int{f.countRows("changed"), f.countRows("added")}, 1)
				hasRecovered.Store(true)
				resume()
				time.Sleep(storageTimeout + 2*maintenanceInterval)
				require.Equal(f, 3, f.countRows(string(jobstore.RecurringSpan.Start)))
			})
		})
	}
}

func TestSchedulesChangeAtTheTimeOfTheDeploy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.declareRecurringJobs(map[string]time.Duration{"rare": 4 * time.Second, "frequent": 4 * time.Second})
		time.Sleep(500 * time.Millisecond)
		f.startRunner(f.store)
		time.Sleep(3300 * time.Millisecond)
		f.declareRecurringJobs(map[string]time.Duration{"rare": time.Hour, "frequent": 2 * time.Second, "added": 4 * time.Second})
		time.Sleep(2 * time.Second)
		require.Equal(f, []int{0, 1, 1}, []int{f.countRows("rare"), f.countRows("frequent"), f.countRows("added")})
	})
}

func TestChangedScheduleIsDueAfterAnOutageThatFollowsTheDeploy(t *testing.T) {
	schedule, err := recurrence.NewIntervalSchedule(10 * time.Second)
	require.NoError(t, err)
	id := jobstore.NewRecurringID("app:tick", "tick")
	declared := recurrences{byID: map[jobstore.ID]deployedRecurrence{id: {recurrence.Declaration{Schedule: schedule}, 59e6}}}
	for _, c := range []struct {
		oldSchedule                    string
		oldDueSeconds, expectedSeconds int64
	}{
		{"every 1h0m0s", 3600, 60},
		{"0 6 * * * UTC", 21600, 60},
		{"every 1m0s", 60, 60},
		{"every 1m0s", 120, 70}, // it ran at 60 s, before the activation
		{"every 1s", 72, 80},
		{"0 24-6 * * * UTC", 3600, 100},
	} {
		old := &jobstore.Job{Schedule: c.oldSchedule, DueTime: time.Unix(c.oldDueSeconds, 0)}
		require.Equal(t, c.expectedSeconds, declared.deriveJob(id, old, time.Unix(95, 0)).DueTime.Unix(), c)
	}
}

func TestDeploysSkipNoOccurrence(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.declareRecurringJob(time.Second)
		time.Sleep(500 * time.Millisecond)
		f.startRunner(f.store)
		time.Sleep(1400 * time.Millisecond)
		for version := uint64(1); version <= 10; version++ {
			f.declareRecurringJob(time.Second)
			time.Sleep(110 * time.Millisecond)
			require.EqualValues(f, version+1, f.countRows("tick"))
			time.Sleep(890 * time.Millisecond)
		}
	})
}

// laggingHost has a wall clock that is an hour behind that of the runners.
type laggingHost struct{ host.Host }

func (laggingHost) WallClock() time.Time { return time.Now().Add(-time.Hour) }

func TestServerClockThatIsAheadStoresNoLateDueTime(t *testing.T) {
	runFixture(t, func(f *fixture) {
		storageHost := laggingHost{host.NewSystem()}
		f.store = kvtest.NewStore(storageHost)
		f.declareRecurringJob(2 * time.Second)
		f.app.Body = func(*function.Call) (function.Outcome, error) {
			return function.Outcome{Thrown: function.NewUsageError("no truck")}, nil
		}
		f.startRunner(f.store)
		time.Sleep(15 * time.Second)
		delays := map[jobstore.State]time.Duration{}
		require.NoError(f, NewRunner(Config{Store: f.store}).VisitJobs(Filter{}, func(job *jobstore.Job) bool {
			delays[job.State] = job.DueTime.Sub(storageHost.WallClock())
			return true
		}))
		require.Contains(f, delays, jobstore.Retrying, "the job has run, and has attempts left")
		require.LessOrEqual(f, delays[jobstore.Recurring], 2*time.Second+maxClockLead)
		require.LessOrEqual(f, delays[jobstore.Retrying], defaultRetryDelays[2]+maxClockLead)
	})
}

// delayedStampStore returns the stamps after startTime no earlier than endTime, as a server that is paused meanwhile sees them.
type delayedStampStore struct {
	kv.Store
	startTime, endTime time.Time
}

func (s delayedStampStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	at, err := s.Store.GetFreshStamp(timeout)
	if now := time.Now(); now.After(s.startTime) && now.Before(s.endTime) {
		time.Sleep(s.endTime.Sub(now))
	}
	time.Sleep(time.Millisecond) // so a scan at startTime precedes the pause, and its attempt does not
	return at, err
}

func TestRecurringJobRunsOnceAfterAPauseAtItsStart(t *testing.T) {
	const interval = 2 * time.Second
	runFixture(t, func(f *fixture) {
		f.declareRecurringJob(interval)
		dueTime := time.Now().Truncate(interval).Add(2 * interval)
		f.startRunner(delayedStampStore{f.store, dueTime, dueTime.Add(4300 * time.Millisecond)})
		time.Sleep(5*interval - time.Millisecond)
		require.Equal(f, 2, f.countRows("tick"), "one run before the pause, and one after it")
	})
}

// stalledHost keeps the time of day at startTime until endTime, as an oracle at its ceiling does.
type stalledHost struct {
	host.Host
	startTime, endTime time.Time
}

func (h stalledHost) WallClock() time.Time {
	if now := time.Now(); now.Before(h.startTime) || now.After(h.endTime) {
		return now
	}
	return h.startTime
}

func TestRecurringJobRunsOnceIfTimestampsStallAfterAnOutage(t *testing.T) {
	const interval = 2 * time.Second
	for _, stallDuration := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
		runFixture(t, func(f *fixture) {
			dueTime := time.Now().Truncate(interval).Add(2 * interval)
			resumeTime := dueTime.Add(4100 * time.Millisecond)
			f.store = kvtest.NewStore(stalledHost{host.NewSystem(), dueTime, resumeTime.Add(stallDuration)})
			f.declareRecurringJob(interval)
			f.startRunner(delayedStampStore{f.store, dueTime, resumeTime})
			time.Sleep(5*interval - time.Millisecond)
			require.Equal(f, 2, f.countRows("tick"), "one run before the outage, and one after a stall of %v", stallDuration)
		})
	}
}
