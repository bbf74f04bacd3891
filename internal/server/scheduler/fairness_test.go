package scheduler

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/knownissue"
)

const (
	largeCount  = 4096
	slowRunTime = 50 * time.Millisecond
)

// subscribeHerd starts distinct queries that read the key "hot" and their own number. Once either
// is set, a run takes 1 ms of virtual time.
func (f *fixture) subscribeHerd(queryCount int) []*recorder {
	f.program["herd"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		own, _ := call.Snapshot.Get(parseKey(call))
		value, err := call.Snapshot.Get([]byte("hot"))
		if value != nil || own != nil {
			time.Sleep(time.Millisecond)
		}
		return function.Outcome{Value: value}, err
	}}
	var herd []*recorder
	for index := range queryCount {
		herd = append(herd, f.subscribe(newRequest("herd", strconv.Itoa(index))))
	}
	return herd
}

func TestHerdDoesNotDelayBystanders(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		herd, bystander := f.subscribeHerd(1000), f.subscribe(newRequest("get", "a"))
		readCount := f.store.GetReadCount()
		f.write("hot", "1")
		f.write("a", "1")
		sleepFor(3 * time.Millisecond)
		bystander.requireEvents("", "1")
		herd[len(herd)/2].requireEvents("")
		sleepFor(time.Second)
		for _, r := range herd {
			r.requireEvents("", "1")
		}
		require.Equal(t, readCount, f.store.GetReadCount())
	})
}

const passTime, writeGap = time.Second, 100 * time.Millisecond

// measureHotWriteDelay returns the longest delay of a herd whose re-runs take passTime on two processors.
func measureHotWriteDelay(t *testing.T) (worstDelay time.Duration) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		herd := f.subscribeHerd(2 * int(passTime/time.Millisecond))
		var timestamps []kv.Timestamp
		for index := range 40 {
			timestamps = append(timestamps, f.write("hot", strconv.Itoa(index)))
			sleepFor(writeGap)
			for _, r := range herd {
				deliveredCount, _ := slices.BinarySearch(timestamps, r.getLabel()+1)
				worstDelay = max(worstDelay, time.Duration(len(timestamps)-deliveredCount)*writeGap)
			}
		}
	})
	return worstDelay
}

func TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd(t *testing.T) {
	require.LessOrEqual(t, measureHotWriteDelay(t), passTime+writeGap)
}

// countHerdResults returns how many of queryCount re-runs of 1 ms two processors have delivered at duration after one write.
func countHerdResults(t *testing.T, queryCount int, duration time.Duration) (resultCount int) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		herd := f.subscribeHerd(queryCount)
		timestamp := f.write("hot", "1")
		sleepFor(duration)
		for _, r := range herd {
			if r.getLabel() >= timestamp {
				resultCount++
			}
		}
	})
	return resultCount
}

func TestHerdTakesIdleProcessorsAtOnce(t *testing.T) {
	for _, queryCount := range []int{900, 2500} {
		require.InDelta(t, 600, countHerdResults(t, queryCount, 300*time.Millisecond), 10)
	}
}

func TestKnownIssueHerdBeyondTheProcessorsMissesThePushDeadline(t *testing.T) {
	const queryCount = 5000
	var violation error
	if resultCount := countHerdResults(t, queryCount, pushDeadline); resultCount < queryCount {
		violation = fmt.Errorf("%d of %d results were pushed within %v", resultCount, queryCount, pushDeadline)
	}
	knownissue.ExpectFailure(t, violation)
}

// One query reads only one of the two rows, so no write marks the same queries as the one before.
func TestWritesToSeveralHotRowsShareAPass(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const herdSize, writeCount, pointerBytes = 2000, 1000, 8
		f.program["slow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			call.Arguments = []byte(`"hot"`)
			outcome, err := listValues(call)
			if len(outcome.Value) > 0 {
				time.Sleep(time.Millisecond)
			}
			return outcome, err
		}}
		f.subscribe(newRequest("get", "hot0"))
		var herd []*recorder
		for index := range herdSize {
			herd = append(herd, f.subscribe(newRequest("slow", strconv.Itoa(index))))
		}
		f.write("hot0", "first")
		sleepFor(400 * time.Millisecond) // most of the herd is still queued
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for index := range writeCount {
			f.write("hot"+strconv.Itoa(index%2), strconv.Itoa(index))
		}
		herd[0].Close() // its id passes to the next query while it awaits the pass
		herd[0] = f.subscribe(newRequest("slow", "new"))
		sleepFor(500 * time.Millisecond)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(herdSize*writeCount*pointerBytes))
		f.write("hot0", "last")
		sleepFor(10 * time.Second)
		for _, r := range herd {
			events := r.getEvents()
			require.Equal(t, "last,999", events[len(events)-1])
		}
	})
}

// newWork is a job that the pool treats as it treats a mutation.
type newWork struct{ isAdmitted, isRefused atomic.Bool }

func (n *newWork) RunJob(w *batch.Worker) {
	n.isRefused.Store(w.GetWaitTime() >= batch.MaxWaitTime)
	n.isAdmitted.Store(!n.isRefused.Load())
}

func (f *fixture) startNewWork() *newWork {
	started := &newWork{}
	f.pool.AddTo(batch.Route{Class: batch.Mutation}, started)
	return started
}

// requireAdmission requires that a new caller's query and mutation are served promptly.
func (f *fixture) requireAdmission() {
	f.t.Helper()
	mutation := f.startNewWork()
	_, _, err := f.Query(newRequest("get", "a"), 4*batch.LongJobTime)
	require.NoError(f.t, err)
	sleepFor(0)
	if !mutation.isAdmitted.Load() {
		sleepFor(batch.LongJobTime) // its turn may follow the query's turn
	}
	require.True(f.t, mutation.isAdmitted.Load())
}

// commitToEach invalidates each query of subscribeHerd by a commit of its own.
func (f *fixture) commitToEach(subscribers []*recorder) {
	for index := range subscribers {
		f.commit(strconv.Itoa(index), "1")
	}
	sleepFor(0)
}

func TestOverloadDelaysNewWorkThenRefusesItAndRecovers(t *testing.T) {
	t.Parallel()
	for _, busyTime := range []time.Duration{1800 * time.Millisecond, 4 * time.Second} {
		runFixture(t, func(t *testing.T, f *fixture) {
			subscribers := f.subscribeHerd(2 * int(busyTime/time.Millisecond))
			f.commitToEach(subscribers)
			sleepFor(50 * time.Millisecond)
			mutation, waiting := f.startNewWork(), f.subscribe(newRequest("get", "a"))
			sleepFor(busyTime - 150*time.Millisecond)
			require.NotZero(t, waiting.getLabel(), "first runs take turns with re-runs")
			require.False(t, mutation.isAdmitted.Load())
			_, err := f.Subscribe(newRequest("get", "b"), &recorder{t: t})
			if require.Equal(t, busyTime > maxAdmissionDelay, err != nil); err != nil {
				require.Equal(t, errorcode.Overloaded, function.ToError(err).Code)
			}
			resumed := f.subscribe(newResumedRequest("get", "c"))

			sleepFor(110 * time.Millisecond)
			require.Equal(t, busyTime > batch.MaxWaitTime, mutation.isRefused.Load())
			require.Equal(t, 2, countResults([]*recorder{waiting, resumed}))
			for _, r := range subscribers {
				require.Len(t, r.results, 2)
			}
			f.requireAdmission()
		})
	}
}

func TestLateHerdIsStaleAndRefusesNothing(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		herd, bystander := f.subscribeHerd(2*largeCount), f.subscribe(newRequest("get", "a"))
		f.write("hot", "1")
		sleepFor(1800 * time.Millisecond)
		lastEvents := map[string]bool{}
		for _, r := range herd {
			lastEvents[r.getEvents()[len(r.getEvents())-1]] = true
		}
		require.Equal(t, map[string]bool{"1": true, "stale": true}, lastEvents)
		f.requireAdmission()
		f.write("a", "1")
		sleepFor(time.Millisecond)
		bystander.requireEvents("", "1")
	})
}

// The herd needs 1 s of one processor, and the loops keep the other busy.
func TestLoopsOfOneCallerDoNotMakeAHerdLate(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.addLoopingFunction()
		herd := f.subscribeHerd(1000)
		for index := range 20 {
			f.subscribeLooping(strconv.Itoa(index), "looper")
		}
		sleepFor(500 * time.Millisecond)
		f.write("hot", "1")
		sleepFor(pushDeadline)
		for _, r := range herd {
			r.requireEvents("", "1")
		}
	})
}

// addSlowQuery adds "slow", which is "get" after runTime.
func (f *fixture) addSlowQuery(runTime time.Duration) {
	f.program["slow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		time.Sleep(runTime)
		return getValue(call)
	}}
}

func TestBacklogOfOneCallerRefusesNoOther(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(60 * time.Millisecond)
		heavy, refusalCount := &batch.Flow{}, 0
		for index := range 1000 {
			request := newRequest("slow", strconv.Itoa(index))
			request.Flow = heavy
			if _, err := f.Subscribe(request, &recorder{t: t}); err != nil {
				refusalCount++
			}
			if sleepFor(10 * time.Millisecond); index%10 == 0 {
				f.requireAdmission()
			}
		}
		require.Positive(t, refusalCount)
	})
}

// The function serves 33 callers a second, and gets 100.
func TestSubscriptionsToAnOverloadedFunctionAreRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(60 * time.Millisecond)
		refusalCount := 0
		for index := range 2000 {
			if _, err := f.Subscribe(newRequest("slow", strconv.Itoa(index)), &recorder{t: t}); err != nil {
				refusalCount++
			}
			sleepFor(10 * time.Millisecond)
		}
		require.Greater(t, refusalCount, 800)
		f.requireAdmission()
	})
}

// New work of other callers keeps the admission window full.
func TestSlowQueryStaysCurrentWhileNewWorkIsRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(80 * time.Millisecond)
		r := f.subscribe(newRequest("slow", "a"))
		for index := range 10 {
			timestamp := f.write("a", strconv.Itoa(index))
			for range 1000 {
				f.pool.AddTo(batch.Route{Class: batch.Mutation}, batch.JobFunc(func(w *batch.Worker) {
					if !w.IsOverdue() {
						permit := w.AcquirePermit()
						time.AfterFunc(200*time.Millisecond, func() { permit.Release(true) })
					}
				}))
			}
			sleepFor(500 * time.Millisecond)
			require.GreaterOrEqual(t, r.getLabel(), timestamp)
		}
	})
}

func TestSlowQueryCoalescesChangesAndMeetsThePushDeadline(t *testing.T) {
	for _, runTime := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.addSlowQuery(runTime)
			r := f.subscribe(newRequest("slow", "a"))
			var timestamps []kv.Timestamp
			for index := range 100 {
				timestamps = append(timestamps, f.write("a", strconv.Itoa(index)))
				if sleepFor(pushDeadline / 20); index >= 19 {
					require.GreaterOrEqual(t, r.getLabel(), timestamps[index-19])
				}
			}
			require.InDelta(t, float64(10*time.Second/runTime), f.program["slow"].RunCount.Load(), 2)
		})
	}
}

func TestNewSubscriberOfASlowQueryNeedsNoRun(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.addSlowQuery(200 * time.Millisecond)
		f.subscribe(newRequest("slow", "a"))
		sleepFor(time.Second)
		f.write("a", "1")
		sleepFor(200 * time.Millisecond)
		f.subscribe(newRequest("slow", "a")).requireEvents("1")
	})
}

func TestColdSubscriptionsOnSlowStorageDoNotDelayReruns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		existing := f.subscribe(newRequest("get", "a"))
		f.store.readDelay.Store(int64(300 * time.Millisecond))
		var cold []*recorder
		for index := range 1024 {
			cold = append(cold, f.subscribe(newRequest("get", strconv.Itoa(index))))
		}
		for index := range 30 {
			timestamp := f.write("a", strconv.Itoa(index))
			require.GreaterOrEqual(t, existing.getLabel(), timestamp)
			sleepFor(100 * time.Millisecond)
		}
		for _, r := range cold {
			require.NotZero(t, r.getLabel())
		}
	})
}

// addLoopingFunction adds a query that times out for the caller "looper" while "loop" is set.
func (f *fixture) addLoopingFunction() {
	f.program["looping"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		value, err := call.Snapshot.Get([]byte("loop"))
		if value != nil && call.Identity["sub"] == "looper" {
			time.Sleep(time.Second)
			return function.Outcome{ClaimsRead: []string{"sub"}}, function.NewError(errorcode.FunctionTimeout, "timeout")
		}
		return function.Outcome{Value: []byte("done"), ClaimsRead: []string{"sub"}}, err
	}}
	f.subscribe(newRequest("get", "loop")) // caches the key
	f.write("loop", "1")
}

func (f *fixture) subscribeLooping(key, subject string) *recorder {
	return f.subscribeAs(subject, "looping", key)
}

// subscribeAs uses one flow for all requests of subject.
func (f *fixture) subscribeAs(subject, name, key string) *recorder {
	request := newRequest(name, key)
	f.flows[subject] = cmp.Or(f.flows[subject], request.Flow)
	request.Identity, request.Flow = function.Identity{"sub": subject}, f.flows[subject]
	return f.subscribe(request)
}

func TestLoopingQueriesDoNotDelayHealthyOnes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addLoopingFunction()
		healthy := f.subscribe(newRequest("get", "a"))
		var looping []*recorder
		for index := range 10 {
			looping = append(looping, f.subscribeLooping(strconv.Itoa(index), "looper"))
		}
		for index := range 200 {
			timestamp := f.write("a", strconv.Itoa(index))
			sleepFor(50 * time.Millisecond)
			require.GreaterOrEqual(t, healthy.getLabel(), timestamp)
		}
		f.write("loop", "")
		sleepFor(maxFailureDelay + time.Second)
		for _, r := range looping {
			require.Equal(t, []string{"function_timeout", "done"}, r.getEvents()[len(r.getEvents())-2:])
		}
	})
}

// The first runs and the retries of the loops are in two flows, which must not get a share each.
func TestLoopsOfOneCallerLeaveTheirFunctionToOthers(t *testing.T) {
	runFixtureOn(t, 4, func(t *testing.T, f *fixture) {
		f.addLoopingFunction()
		for index := range 8 {
			f.subscribeLooping(strconv.Itoa(index), "looper")
		}
		for index := range 100 {
			sleepFor(100 * time.Millisecond)
			_, _, err := f.Query(newRequest("looping", "other"+strconv.Itoa(index)), 4*batch.LongJobTime)
			require.NoError(t, err)
		}
	})
}

func TestLoopsInManyFunctionsDoNotTakeEveryWorker(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		const functionCount = 12
		f.addLoopingFunction()
		for index := range functionCount {
			f.program[strconv.Itoa(index)] = f.program["looping"]
		}
		healthy := f.subscribe(newRequest("get", "a"))
		for index := range functionCount {
			f.subscribe(Request{Function: strconv.Itoa(index), Arguments: []byte("0"), Identity: function.Identity{"sub": "looper"}})
		}
		sleepFor(100 * time.Millisecond)
		f.write("a", "1")
		sleepFor(3 * slowRunTime)
		healthy.requireEvents("", "1")
	})
}

func TestTimeoutOfOneIdentityDoesNotFailAnother(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.addLoopingFunction()
		f.store.stampDelay.Store(int64(time.Millisecond))
		f.subscribe(newRequest("get", "a")) // while its timestamp is requested, the next three queue for one together
		loopers := []*recorder{f.subscribeLooping("a", "looper"), f.subscribeLooping("a", "looper")}
		other := f.subscribeLooping("a", "other")
		sleepFor(10 * time.Millisecond)
		late := f.subscribeLooping("a", "looper")
		sleepFor(5 * time.Second)
		for _, looper := range loopers {
			looper.requireEvents("function_timeout")
		}
		late.requireEvents("stale", "function_timeout") // of the second run, since the first began before it subscribed
		other.requireEvents("done")
	})
}

// A failed run leaves the last result in place, so it must not widen the audience of that result.
func TestFailedRunThatReadsNoClaimKeepsIdentitiesApart(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.program["subject"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			return function.Outcome{Value: []byte(call.Identity["sub"]), ClaimsRead: []string{"sub"}}, nil
		}}
		subscribeAs := func(subject string) *recorder {
			return f.subscribe(Request{Function: "subject", Arguments: []byte("0"), Identity: function.Identity{"sub": subject}})
		}
		ann := subscribeAs("ann")
		f.deploy(1, functiontest.Program{})
		ann.requireEvents("ann", "not_found")
		f.deploy(2, f.program)
		subscribeAs("bob").requireEvents("bob")
	})
}

// A pass takes about 160 ms of processor time.
func TestWritesThatInvalidateVeryManyQueriesCoalesce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		const runTime = 40 * time.Microsecond
		const period = largeCount * runTime
		f.addSlowQuery(runTime)
		f.write("hot", "initial")
		var herd []*recorder
		for index := range largeCount {
			f.commit(strconv.Itoa(index), "->hot")
			herd = append(herd, f.subscribe(newRequest("slow", strconv.Itoa(index))))
			sleepFor(3 * runTime) // a first run is repeated after each of its misses
		}
		f.write("hot", "first")
		sleepFor(period)
		herd[len(herd)-1].requireEvents("initial", "first")
		require.True(t, herd[0].results[1].IsLowPriority)
		require.False(t, herd[0].results[0].IsLowPriority)
		for index := range 30 {
			f.write("hot", strconv.Itoa(index))
			sleepFor(period / 10)
		}
		sleepFor(largeCount*intervalPerQuery + period)
		for _, r := range herd {
			events := r.getEvents()
			require.Equal(t, "29", events[len(events)-1])
			require.LessOrEqual(t, len(events), 2+2, "the writes last for less than two intervals")
		}
	})
}

// Below batch.MinHerdSize the re-runs are in the flow of their commit, and otherwise in that of a herd.
func TestCostlyRerunsOfOneCallerDelayNoOtherReaderOfTheRow(t *testing.T) {
	for _, queryCount := range []int{batch.MinHerdSize / 2, 2 * batch.MinHerdSize} {
		runFixtureOn(t, 4, func(t *testing.T, f *fixture) {
			f.program["costly"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				value, err := call.Snapshot.Get([]byte("a"))
				if value != nil {
					time.Sleep(slowRunTime / 2)
				}
				return function.Outcome{Value: value}, err
			}}
			var bystanders []*recorder
			for index := range queryCount {
				f.subscribeAs("heavy", "costly", strconv.Itoa(index))
				if link := "link" + strconv.Itoa(index); index%32 == 0 {
					f.write(link, "->a")
					f.subscribeAs("heavy", "get", link)
					bystanders = append(bystanders, f.subscribeAs("bystander", "get", link))
				}
			}
			for index := range 5 {
				timestamp := f.write("a", strconv.Itoa(index))
				sleepFor(250 * time.Millisecond)
				for _, r := range bystanders {
					require.GreaterOrEqual(t, r.getLabel(), timestamp)
				}
				sleepFor(time.Second)
			}
		})
	}
}

func TestSlowSharedQueryDoesNotWaitForItsFirstSubscriber(t *testing.T) {
	runFixtureOn(t, 4, func(t *testing.T, f *fixture) {
		f.addSlowQuery(2 * slowRunTime)
		f.addLoopingFunction()
		f.subscribeAs("looper", "slow", "a")
		second := f.subscribeAs("other", "slow", "a")
		sleepFor(time.Second)
		for index := range 20 {
			f.subscribeLooping(strconv.Itoa(index), "looper")
		}
		for index := range 8 {
			timestamp := f.write("a", strconv.Itoa(index))
			sleepFor(250 * time.Millisecond)
			require.GreaterOrEqual(t, second.getLabel(), timestamp)
			sleepFor(time.Second)
		}
	})
}
