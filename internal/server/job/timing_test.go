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

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kv/kvtest"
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
	declarations []recurrence.Declaration
}

func (a *testApp) GetProgram(kv.Stamp) (function.Program, error)  { return a, nil }
func (a *testApp) FindFunction(string) (function.Function, error) { return a, nil }
func (a *testApp) ListRecurrences() []recurrence.Declaration      { return a.declarations }
func (*testApp) ListFunctions(kv.Stamp) ([]string, error)         { return []string{"insert"}, nil }
func (*testApp) CheckLoaded(kv.Stamp) error                       { return nil }

// insertRow writes a new key that starts with its argument. It reads the key first if the argument ends with "Read".
func insertRow(call *function.Call) (outcome function.Outcome, err error) {
	prefix := bytes.Trim(call.Arguments, `"`)
	key := fmt.Appendf(nil, "%s%x", prefix, call.Seed)
	if bytes.HasSuffix(prefix, []byte("Read")) {
		_, err = call.Snapshot.Get(key)
	}
	return function.Outcome{Writes: []kv.Pair{{Key: key, Value: []byte("1")}}}, err
}

// fixture runs in virtual time, so that its delays do not depend on the machine's load.
type fixture struct {
	*testing.T
	store *kvtest.Store
	app   *testApp
}

func runFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // lets every task end
		test(&fixture{T: t, store: kvtest.NewStore(host.NewSystem()), app: &testApp{Function: functiontest.Function{IsMutation: true, Body: insertRow}}})
	})
}

func (f *fixture) startRunner(store kv.Store) (stop func()) {
	system, watcher := host.NewSystem(), NewWatcher(store)
	rowCache := cache.New(cache.Config{Host: system, Store: watcher})
	runner := NewRunner(Config{
		Watcher: watcher, Transactor: mutation.NewTransactor(mutation.Config{Host: system, Store: watcher, Cache: rowCache}),
		Catalog: f.app, Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		rowCache.Close()
	})
	f.Cleanup(stop)
	return stop
}

// newJobWrite returns the write that schedules insertRow for now.
func newJobWrite(prefix string) kv.Pair {
	job := &jobstore.Job{ID: jobstore.NewID(time.Now(), uuid.New()), State: jobstore.Pending, Function: "insert", Arguments: fmt.Appendf(nil, "%q", prefix)}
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

func (f *fixture) declareRecurringJob(interval time.Duration) {
	schedule, err := recurrence.NewIntervalSchedule(interval)
	require.NoError(f, err)
	f.app.declarations = []recurrence.Declaration{{Name: "tick", Schedule: schedule, Function: "insert", Arguments: []byte(`"tick"`)}}
	require.NoError(f, f.store.ActivateCatalog(0, 1, 0))
}

func TestDeploysSkipNoOccurrence(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.declareRecurringJob(time.Second)
		time.Sleep(500 * time.Millisecond)
		f.startRunner(f.store)
		time.Sleep(1400 * time.Millisecond)
		for version := uint64(1); version <= 10; version++ {
			require.NoError(f, f.store.ActivateCatalog(version, version+1, 0))
			time.Sleep(110 * time.Millisecond)
			require.EqualValues(f, version, f.countRows("tick"))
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
		require.NoError(f, NewRunner(Config{Watcher: NewWatcher(f.store)}).VisitJobs(Filter{}, func(job *jobstore.Job) bool {
			delays[job.State] = job.DueTime.Sub(storageHost.WallClock())
			return true
		}))
		require.Contains(f, delays, jobstore.Retrying, "the job has run, and has attempts left")
		require.LessOrEqual(f, delays[jobstore.Recurring], 2*time.Second+maxClockLead)
		require.LessOrEqual(f, delays[jobstore.Retrying], defaultRetryDelays[2]+maxClockLead)
	})
}
