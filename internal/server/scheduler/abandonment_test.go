package scheduler

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cpuclock"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/testing/knownissue"
)

// stuckFunction is the query "stuck", and the watchdog.CPUMonitor of its process. A run that reads a value with the prefix "block"
// or "loop" does not return before releaseRuns. The monitor counts the second kind as computing.
type stuckFunction struct {
	blockedCount, loopingCount atomic.Int64
	releaseRuns                func()
}

func (*stuckFunction) TakeLap(*cpuclock.Stopwatch) time.Duration { return 100 * time.Millisecond }

func (s *stuckFunction) IsIdle() bool { return s.loopingCount.Load() == 0 }

func runStuckFixture(t *testing.T, processorCount int, test func(t *testing.T, f *fixture, stuck *stuckFunction)) {
	runFixtureOn(t, processorCount, func(t *testing.T, f *fixture) {
		released := make(chan struct{})
		stuck := &stuckFunction{releaseRuns: sync.OnceFunc(func() { close(released) })}
		defer stuck.releaseRuns()
		f.Scheduler.catalog, f.cpuMonitor = functiontest.NativeCatalog{Catalog: &f.catalog}, stuck
		f.program["stuck"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			for prefix, count := range map[string]*atomic.Int64{"block": &stuck.blockedCount, "loop": &stuck.loopingCount} {
				if strings.HasPrefix(string(outcome.Value), prefix) {
					count.Add(1)
					<-released
					count.Add(-1)
					call.ClaimObserver.ObserveClaim("sub")
				}
			}
			return outcome, err
		}}
		test(t, f, stuck)
	})
}

func TestBlockedGoQueryRunsAgain(t *testing.T) {
	for value, processorCount := range map[string]int{"block": 2, "loop": 4} {
		runStuckFixture(t, processorCount, func(_ *testing.T, f *fixture, stuck *stuckFunction) {
			r := f.subscribe(newRequest("stuck", "a"))
			r.requireEvents("")
			f.write("a", value)
			f.write("a", "new")
			sleepFor(2 * functiontest.NativeTimeLimit)
			r.requireEvents("", "stale", "function_timeout", "new")
			stuck.releaseRuns()
			sleepFor(time.Second)
			f.write("a", "last")
			r.requireEvents("", "stale", "function_timeout", "new", "last")
		})
	}
}

func TestQueryWithABlockedGoSubqueryRunsAgain(t *testing.T) {
	runStuckFixture(t, 2, func(_ *testing.T, f *fixture, _ *stuckFunction) {
		f.Scheduler.catalog = &f.catalog // so the parent is not native
		f.program["parent"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			subquery := &function.Subquery{Name: "stuck", Depth: 1, Native: functiontest.NativeFunction{}}
			return call.SubqueryCache.LoadOrRun(subquery, nil, func(*patch.Recorder) (function.Outcome, error) { return f.program["stuck"].Body(call) })
		}}
		r := f.subscribe(newRequest("parent", "a"))
		f.write("a", "block")
		f.write("a", "new")
		sleepFor(2 * functiontest.NativeTimeLimit)
		r.requireEvents("", "stale", "function_timeout", "new")
	})
}

func TestTimeInReadsDoesNotAbandonAGoQuery(t *testing.T) {
	runStuckFixture(t, 2, func(_ *testing.T, f *fixture, _ *stuckFunction) {
		f.program["reading"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			for range 20 {
				time.Sleep(time.Second)
				call.RunTimeObserver.ObserveRunTime(0)
			}
			return function.Outcome{Value: []byte("done")}, nil
		}}
		r := f.subscribe(newRequest("reading", "a"))
		sleepFor(time.Minute)
		r.requireEvents("stale", "done")
	})
}

func TestBlockedFirstRunIsRetriedAtGrowingIntervals(t *testing.T) {
	runStuckFixture(t, 2, func(t *testing.T, f *fixture, stuck *stuckFunction) {
		f.write("a", "block")
		r := f.subscribe(newRequest("stuck", "a"))
		sleepFor(10 * time.Minute)
		r.requireEvents("stale", "function_timeout")
		require.Less(t, stuck.blockedCount.Load(), int64(20))
		f.subscribe(newRequest("stuck", "b")).requireEvents("")
		f.write("a", "new")
		sleepFor(2 * time.Minute)
		r.requireEvents("stale", "function_timeout", "new")
	})
}

func TestRetriesOfALoopingQueryLeaveProcessorsToOtherArguments(t *testing.T) {
	for processorCount, expectedCount := range map[int]int64{2: 1, 4: 2, 32: 2} {
		runStuckFixture(t, processorCount, func(t *testing.T, f *fixture, stuck *stuckFunction) {
			r := f.subscribe(newRequest("stuck", "a"))
			f.write("a", "loop")
			sleepFor(time.Minute)
			require.EqualValues(t, 1, stuck.loopingCount.Load(), "its inputs are unchanged")
			for index := range 6 {
				f.write("a", "loop"+strconv.Itoa(index))
				sleepFor(20 * time.Second)
			}
			require.Equal(t, expectedCount, stuck.loopingCount.Load())
			other := f.subscribe(newRequest("stuck", "b"))
			sleepFor(time.Second)
			other.requireEvents("")
			f.write("a", "new")
			stuck.releaseRuns()
			sleepFor(maxFailureDelay)
			r.requireEvents("", "stale", "function_timeout", "new")
		})
	}
}

func TestWaitsForStorageDoNotAbandonAGoQuery(t *testing.T) {
	runStuckFixture(t, 2, func(_ *testing.T, f *fixture, _ *stuckFunction) {
		r := f.subscribe(newRequest("stuck", "a"))
		f.write("b", "new")
		f.store.readDelay.Store(int64(readTimeout - time.Second))
		f.write("a", "->b")
		sleepFor(readTimeout)
		r.requireEvents("", "stale", "new")
	})
}

func TestGroupSkipsABarrierWhoseRunBlocks(t *testing.T) {
	runStuckFixture(t, 8, func(t *testing.T, f *fixture, stuck *stuckFunction) {
		group, r := f.subscribeGroup(newRequest("stuck", "a"), newRequest("get", "b"))
		barrier := f.store.GetNewestStamp()
		barrier.Timestamp = f.commit("a", "block")
		run := &barrierRun{scheduler: f.Scheduler, key: barrierRunKey{stamp: barrier}, invocation: group.members[0].invocation, waiters: group.members[:1]}
		group.mutex.Lock()
		group.barrier, group.isRunning = barrier, true
		group.mutex.Unlock()
		f.pool.Add(run)
		f.write("a", "new")
		sleepFor(time.Minute)
		require.Positive(t, stuck.blockedCount.Load())
		require.Contains(t, r.getEvents(), "new|")
	})
}

func TestLoopingFirstRunIsRetried(t *testing.T) {
	runStuckFixture(t, 4, func(_ *testing.T, f *fixture, _ *stuckFunction) {
		f.write("a", "loop")
		r := f.subscribe(newRequest("stuck", "a"))
		f.write("a", "new")
		sleepFor(time.Minute)
		r.requireEvents("stale", "function_timeout", "new")
	})
}

func TestRepeatedSingleQueriesLeaveABoundedNumberOfLoops(t *testing.T) {
	runStuckFixture(t, 8, func(t *testing.T, f *fixture, stuck *stuckFunction) {
		f.write("a", "loop")
		for index := range 8 {
			expected := errorcode.FunctionTimeout
			if index >= maxUnyieldedCount {
				expected = errorcode.Overloaded
			}
			_, _, err := f.Query(newRequest("stuck", "a"), time.Minute)
			require.Equal(t, expected, function.ToError(err).Code)
			sleepFor(time.Minute)
		}
		require.EqualValues(t, maxUnyieldedCount, stuck.loopingCount.Load())
		_, _, err := f.Query(newRequest("stuck", "b"), time.Second)
		require.NoError(t, err)
	})
}

func TestAbandonedRunOfARemovedQueryFailsOnlyCallersWithItsClaims(t *testing.T) {
	// runCount abandoned runs make the next call wait.
	for value, runCount := range map[string]int{"loop": 1, "block": undelayedRunCount + 1} {
		runStuckFixture(t, 2, func(t *testing.T, f *fixture, stuck *stuckFunction) {
			f.program["personal"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				call.ClaimObserver.ObserveClaim("sub")
				call.Arguments = []byte(call.Identity["sub"])
				outcome, err := f.program["stuck"].Body(call)
				outcome.ClaimsRead = []string{"sub"}
				return outcome, err
			}}
			f.write("a", value)
			queryAs := func(subject string, timeout time.Duration) error {
				request := newRequest("personal", "")
				request.Identity = function.Identity{"sub": strconv.Quote(subject)}
				_, _, err := f.Query(request, timeout)
				return err
			}
			for range runCount {
				require.Error(t, queryAs("a", time.Second))
				sleepFor(functiontest.NativeTimeLimit + time.Second)
			}
			require.Equal(t, errorcode.Overloaded, function.ToError(queryAs("a", time.Second)).Code, value)
			require.EqualValues(t, runCount, stuck.loopingCount.Load()+stuck.blockedCount.Load(), value)
			require.NoError(t, queryAs("b", time.Second), value)
		})
	}
}

func TestAbandonedRunIsAFinalErrorOnlyAtItsTimestamp(t *testing.T) {
	run := &abandonedRun{stamp: kv.Stamp{Timestamp: 7}, failure: function.NewError(errorcode.FunctionTimeout, "timed out")}
	require.Same(t, run.failure, run.getErrorAt(7, "stuck"))
	require.Equal(t, errorcode.Overloaded, function.ToError(run.getErrorAt(8, "stuck")).Code)
}

func TestSingleQueryRunsAfterACommitHasEndedTheCauseOfBlockedRuns(t *testing.T) {
	for _, hasSubscriber := range []bool{false, true} {
		runStuckFixture(t, 2, func(t *testing.T, f *fixture, _ *stuckFunction) {
			var subscriber *recorder
			for index := range 4 {
				f.write("a", "block"+strconv.Itoa(index))
				if hasSubscriber && index == 3 {
					subscriber = f.subscribe(newRequest("stuck", "a"))
				}
				_, _, err := f.Query(newRequest("stuck", "a"), time.Minute)
				require.Equal(t, errorcode.FunctionTimeout, function.ToError(err).Code)
				sleepFor(time.Second)
			}
			f.write("a", "new")
			result, _, err := f.Query(newRequest("stuck", "a"), time.Second)
			require.NoError(t, err)
			require.Equal(t, "new", string(result.Value))
			if hasSubscriber {
				subscriber.requireEvents("stale", "function_timeout", "new")
			}
		})
	}
}

func TestSingleQueryThatCannotRunGetsARetryableError(t *testing.T) {
	for _, value := range []string{"block", "loop"} {
		for _, hasSubscriber := range []bool{false, true} {
			runStuckFixture(t, 8, func(t *testing.T, f *fixture, stuck *stuckFunction) {
				f.write("a", value)
				if hasSubscriber {
					f.subscribe(newRequest("stuck", "a"))
				}
				for index := range 200 {
					f.write("b", strconv.Itoa(index))
					_, _, err := f.Query(newRequest("stuck", "a"), time.Minute)
					require.Error(t, err)
					sleepFor(time.Second)
				}
				require.Less(t, stuck.blockedCount.Load(), int64(maxAbandonedCount/4))
				f.write("a", "new")
				_, _, err := f.Query(newRequest("stuck", "a"), time.Minute)
				require.Equal(t, errorcode.Overloaded, function.ToError(err).Code)
				stuck.releaseRuns()
				sleepFor(time.Second)
				_, _, err = f.Query(newRequest("stuck", "a"), time.Minute)
				require.NoError(t, err)
			})
		}
	}
}

func TestQueryThatHasRecoveredIsNotFailedByTheLoopsOfOthers(t *testing.T) {
	runStuckFixture(t, 8, func(_ *testing.T, f *fixture, _ *stuckFunction) {
		r := f.subscribe(newRequest("stuck", "a"))
		f.subscribe(newRequest("stuck", "b"))
		f.write("a", "loop")
		f.write("a", "new")
		sleepFor(time.Minute)
		f.write("b", "loop")
		sleepFor(time.Minute)
		f.write("a", "last")
		r.requireEvents("", "stale", "function_timeout", "new", "last")
	})
}

func TestKnownIssueLoopingGoQueryIsNotRetried(t *testing.T) {
	runStuckFixture(t, 3, func(t *testing.T, f *fixture, _ *stuckFunction) {
		r := f.subscribe(newRequest("stuck", "a"))
		f.write("a", "loop")
		f.write("a", "new")
		sleepFor(10 * time.Minute)
		var violation error
		if events := r.getEvents(); !slices.Contains(events, "new") {
			require.Contains(t, events, "function_timeout")
			violation = fmt.Errorf("the events are %q, although a run would now return", events)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// See journal/bugs/repaired-row-keeps-function-timeout.md.
func TestKnownIssueRepairedGoQueryWithoutAResultRecoversLate(t *testing.T) {
	runStuckFixture(t, 2, func(t *testing.T, f *fixture, stuck *stuckFunction) {
		f.write("a", "block")
		r := f.subscribe(newRequest("stuck", "a"))
		for second := 0; stuck.blockedCount.Load() < 8; second++ {
			require.Less(t, second, 600)
			sleepFor(time.Second)
		}
		f.write("a", "new")
		sleepFor(2 * maxFailureDelay)
		var violation error
		if events := r.getEvents(); !slices.Contains(events, "new") {
			violation = fmt.Errorf("the events are %q, %v after the repair", events, 2*maxFailureDelay)
		}
		knownissue.ExpectFailure(t, violation)
		sleepFor(time.Minute)
		r.requireEvents("stale", "function_timeout", "new")
	})
}
