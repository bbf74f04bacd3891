package mutation

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// maxBystanderLatency is what another caller's load may make a mutation take.
const maxBystanderLatency = 250 * time.Millisecond

// load is mutations of distinct keys that start at a fixed interval of virtual time.
type load struct {
	duration, interval time.Duration
	name, keyPrefix    string      // name defaults to "increment"
	flow               *batch.Flow // nil gives each mutation its own caller
}

type loadResult struct {
	commitCount, refusalCount      int
	worstLatency, worstRefusalTime time.Duration
}

func (f *fixture) offerLoad(l load) (result loadResult) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := range int(l.duration / l.interval) {
		request, startTime := newRequest(cmp.Or(l.name, "increment"), l.keyPrefix+strconv.Itoa(index)), time.Now()
		request.Flow = cmp.Or(l.flow, &batch.Flow{})
		group.Add(1)
		f.Start(request, testTimeout, func(_ Reply, err error) {
			defer group.Done()
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				result.commitCount, result.worstLatency = result.commitCount+1, max(result.worstLatency, time.Since(startTime))
			} else if toFailure(err).Code == errorcode.Overloaded {
				result.refusalCount, result.worstRefusalTime = result.refusalCount+1, max(result.worstRefusalTime, time.Since(startTime))
			}
		})
		time.Sleep(l.interval)
	}
	group.Wait()
	return result
}

// requireBystanderServed offers a light load while heavy is offered.
func (f *fixture) requireBystanderServed(t *testing.T, heavy load, maxLatency time.Duration) {
	var group sync.WaitGroup
	group.Go(func() { f.offerLoad(heavy) })
	result := f.offerLoad(load{duration: 8 * time.Second, interval: 50 * time.Millisecond, keyPrefix: "bystander", flow: &batch.Flow{}})
	group.Wait()
	assert.Equal(t, 160, result.commitCount)
	require.Less(t, result.worstLatency, maxLatency)
}

// serialStorage serves one commit at a time.
type serialStorage struct {
	mutex      sync.Mutex
	doneTime   time.Time
	worstDelay time.Duration
}

func (f *fixture) serializeCommits(startTime time.Time, serviceTime time.Duration) *serialStorage {
	storage := &serialStorage{doneTime: startTime}
	f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
		storage.mutex.Lock()
		delay := max(time.Until(storage.doneTime), 0) + serviceTime
		storage.doneTime, storage.worstDelay = time.Now().Add(delay), max(storage.worstDelay, delay)
		storage.mutex.Unlock()
		time.Sleep(delay)
		return commit()
	}
	return storage
}

func TestStallOfNearlySaturatedStorageCausesNoRefusal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const stallTime = 1500 * time.Millisecond
		f.serializeCommits(time.Now().Add(stallTime), time.Millisecond)
		result := f.offerLoad(load{duration: 5 * time.Second, interval: 1250 * time.Microsecond})
		require.Equal(t, 4000, result.commitCount)
		require.Less(t, result.worstLatency, stallTime+100*time.Millisecond)
	})
}

// The slower storage serves fewer commits than the smallest window admits when all its permits expire.
func TestOverloadedStorageKeepsItsThroughputAndABoundedQueue(t *testing.T) {
	for _, serviceTime := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		t.Run(serviceTime.String(), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				storage := f.serializeCommits(time.Now(), serviceTime)
				result := f.offerLoad(load{duration: 6 * time.Second, interval: serviceTime / 3, keyPrefix: "a"})
				require.Greater(t, result.commitCount, int(5900*time.Millisecond/serviceTime))
				require.Less(t, storage.worstDelay, 1500*time.Millisecond)
				require.Less(t, result.worstLatency, batch.MaxWaitTime+1500*time.Millisecond)
				require.Positive(t, result.refusalCount)
				require.LessOrEqual(t, result.worstRefusalTime, batch.MaxWaitTime+2*batch.LongJobTime)
				require.EqualValues(t, result.commitCount, f.store.commitCount.Load(), "a refused mutation reached storage")

				result = f.offerLoad(load{duration: time.Second, interval: 2 * serviceTime, keyPrefix: "b"})
				require.Equal(t, int(time.Second/serviceTime/2), result.commitCount)
				require.Less(t, result.worstLatency, 10*time.Millisecond)
			})
		})
	}
}

// The smallest window would carry 640 commits a second.
func TestSlowCommitsWithoutAQueueCauseNoRefusal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const commitTime = 200 * time.Millisecond
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			time.Sleep(commitTime)
			return commit()
		}
		result := f.offerLoad(load{duration: 6 * time.Second, interval: 500 * time.Microsecond, keyPrefix: "a"})
		require.Equal(t, 12000, result.commitCount)
	})
}

func TestMutationsThatWaitForAStalledRegionKeepNoOthersOut(t *testing.T) {
	t.Run("commits", func(t *testing.T) {
		runFixture(t, func(t *testing.T, f *fixture) {
			stalled := load{duration: 4 * time.Second, interval: 2 * time.Millisecond, keyPrefix: "stalled", flow: &f.sharedFlow}
			f.store.findFailure = func(transaction *kv.Transaction) error {
				if slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return bytes.HasPrefix(write.Key, []byte("stalled")) }) {
					return kv.ErrUnavailable
				}
				return nil
			}
			var group sync.WaitGroup
			group.Go(func() { f.offerLoad(stalled) })
			time.Sleep(stalled.duration)
			assert.Equal(t, 1000, f.offerLoad(load{duration: 2 * time.Second, interval: 2 * time.Millisecond, flow: stalled.flow}).commitCount)
			group.Wait()
		})
	})
	t.Run("reads", func(t *testing.T) {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
				_ = call.Snapshot.Scan(kv.Span{Start: append([]byte("stalled"), call.Arguments...), End: []byte("stallee")}, false, 1, func(_, _ []byte) bool { return false })
			}))
			f.store.StallSpan(kv.Span{Start: []byte("stalled"), End: []byte("stallee")})
			f.requireBystanderServed(t, load{duration: 4 * time.Second, interval: 5 * time.Millisecond / 2, name: "slow"}, maxBystanderLatency)
		})
	})
}

// newSlowProgram has the mutation "slow", which calls wait and then increments.
func newSlowProgram(wait func(*function.Call)) functiontest.Program {
	program := newProgram()
	program["slow"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
		wait(call)
		return program["increment"].Body(call)
	}}
	return program
}

func TestSlowMutationsDelayNoOtherCaller(t *testing.T) {
	for _, runTime := range []time.Duration{60 * time.Millisecond, time.Second} {
		for _, flow := range []*batch.Flow{{}, nil} {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.catalog.SetProgram(0, newSlowProgram(func(*function.Call) { time.Sleep(runTime) }))
				f.requireBystanderServed(t, load{duration: 4 * time.Second, interval: 2 * time.Millisecond, name: "slow", flow: flow}, 4*batch.LongJobTime)
			})
		}
	}
}

// Each mutation is instant in its first attempt, which storage fails, and slow in its second.
func TestSlowRetriesDelayNoOtherCaller(t *testing.T) {
	for _, failure := range []error{kv.ErrConflict, kv.ErrCatalogChanged} { // the first makes each retry a group
		runFixture(t, func(t *testing.T, f *fixture) {
			var startedKeys, failedKeys sync.Map
			var runningCount atomic.Int64
			f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
				if _, isRetry := startedKeys.LoadOrStore(string(call.Arguments), true); isRetry {
					assert.LessOrEqual(t, runningCount.Add(1), int64(2), "%v", failure)
					time.Sleep(60 * time.Millisecond)
					runningCount.Add(-1)
				}
			}))
			f.store.findFailure = func(transaction *kv.Transaction) error {
				key := string(transaction.Writes[0].Key)
				if _, hasFailed := failedKeys.LoadOrStore(key, true); !hasFailed && strings.HasPrefix(key, "heavy") {
					return failure
				}
				return nil
			}
			heavy := load{duration: 100 * time.Microsecond, interval: time.Microsecond, name: "slow", keyPrefix: "heavy", flow: &batch.Flow{}}
			f.requireBystanderServed(t, heavy, 4*batch.LongJobTime)
			require.EqualValues(t, 100+160, f.store.commitCount.Load())
		})
	}
}

// The heavy caller's slow queries use its share, and its mutation is the first member of a group. The bystander arrives before
// that group starts and commits with it, or later and overtakes it.
func TestGroupDoesNotWaitForTheCallerOfOneMember(t *testing.T) {
	const commitTime = 50 * time.Millisecond
	for delay, expected := range map[time.Duration]string{commitTime / 2: "3", 3 * commitTime / 2: "2"} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.serializeCommits(time.Now(), commitTime)
			heavy := newRequest("increment", "a")
			heavy.Flow = &batch.Flow{}
			for _, request := range []Request{newRequest("increment", "a"), heavy} {
				f.Start(request, testTimeout, func(Reply, error) {})
				time.Sleep(time.Millisecond)
			}
			for range 3 {
				f.pool.AddTo(f.getRoute(batch.Continuation, &heavy), batch.JobFunc(func(*batch.Worker) { time.Sleep(time.Second) }))
			}
			time.Sleep(delay)
			startTime := time.Now()
			f.requireValue(t, newRequest("increment", "a"), expected)
			require.Less(t, time.Since(startTime), 2*commitTime)
		})
	}
}

func TestCallerWhoOverloadsStorageDelaysNoOther(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.serializeCommits(time.Now(), time.Millisecond)
		f.requireBystanderServed(t, load{duration: 6 * time.Second, interval: time.Millisecond / 3, flow: &batch.Flow{}}, maxBystanderLatency)
	})
}

// Permits that are not released keep the calls after the 128th waiting until they expire.
func TestEveryOutcomeReleasesItsPermit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var increments, claims, missing, invalid []Request
		for index := range 300 {
			key := strconv.Itoa(index)
			increments, claims = append(increments, newRequest("increment", key)), append(claims, newRequest("claim", key))
			missing, invalid = append(missing, newRequest("missing", key)), append(invalid, Request{Function: "increment", ID: uuid.New()})
		}
		for index, requests := range [][]Request{increments, increments, claims, missing, invalid} {
			time.Sleep(time.Second)
			for _, request := range requests {
				f.Start(request, testTimeout, func(Reply, error) {})
			}
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, f.pool.GetLength(&f.sharedFlow), "iteration %d", index)
		}
	})
}

// The key serves fewer mutations than the smallest window admits when all its permits expire.
func TestQueueOfAnOverloadedKeyIsBoundedByTheTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			time.Sleep(maxGroupRunTime * 4 / 5)
			call.Arguments = []byte(`"hot"`)
		}))
		result := f.offerLoad(load{duration: time.Minute, interval: 10 * time.Millisecond, name: "slow"})
		require.Greater(t, result.commitCount, 2000)
		require.Less(t, result.worstLatency, testTimeout+100*time.Millisecond)
		f.requireValue(t, newRequest("increment", "hot"), strconv.Itoa(result.commitCount+1))
	})
}

func (f *fixture) measureFailure(t *testing.T, request Request, expected errorcode.Code) time.Duration {
	startTime := time.Now()
	f.requireFailure(t, request, expected)
	return time.Since(startTime)
}

func TestRetryWaitsForAWorkerOnlyUntilTheTimeout(t *testing.T) {
	for _, failure := range []error{kv.ErrConflict, kv.ErrCatalogChanged} { // the first makes the retry a group
		runFixture(t, func(t *testing.T, f *fixture) {
			request := newRequest("increment", "a")
			request.Flow = &batch.Flow{}
			f.store.findFailure = func(*kv.Transaction) error {
				for range 10 {
					f.pool.AddTo(f.getRoute(batch.Continuation, &request), batch.JobFunc(func(*batch.Worker) { time.Sleep(3 * time.Second) }))
				}
				return failure
			}
			require.Equal(t, testTimeout, f.measureFailure(t, request, errorcode.Unavailable))
			time.Sleep(time.Minute)
			require.Zero(t, f.store.commitCount.Load())
		})
	}
}

func TestRetryReadsWhatCommittedWhileItWaitedForAWorker(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := newRequest("increment", "a")
		request.Flow = &batch.Flow{}
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number == 1 {
				f.writeValue("a", "1")
				f.pool.AddTo(f.getRoute(batch.Continuation, &request), batch.JobFunc(func(*batch.Worker) {
					time.Sleep(time.Second)
					f.writeValue("a", "2")
					time.Sleep(time.Second)
				}))
				time.Sleep(100 * time.Millisecond) // until that job has used the caller's share
			}
			return commit()
		}
		f.requireValue(t, request, "3")
		require.EqualValues(t, 2, f.store.commitCount.Load())
	})
}

func TestRetryThatRunsPastTheTimeoutIsAnsweredAndDoesNotCommit(t *testing.T) {
	// After a first run above maxGroupRunTime the retry is no group, and so is known not to commit.
	for firstRunTime, expected := range map[time.Duration]struct {
		duration time.Duration
		code     errorcode.Code
	}{0: {testTimeout + groupAnswerDelay, errorcode.OutcomeUnknown}, 2 * maxGroupRunTime: {testTimeout, errorcode.Unavailable}} {
		runFixture(t, func(t *testing.T, f *fixture) {
			var runCount atomic.Int64
			f.catalog.SetProgram(0, newSlowProgram(func(*function.Call) {
				if runCount.Add(1) == 1 {
					f.writeValue("a", "1")
					time.Sleep(firstRunTime)
				} else {
					time.Sleep(3 * testTimeout)
				}
			}))
			require.Equal(t, expected.duration, f.measureFailure(t, newRequest("slow", "a"), expected.code))
			time.Sleep(3 * testTimeout)
			f.requireValue(t, newRequest("increment", "a"), "2")
		})
	}
}

func TestFirstRunThatOutlastsTheTimeoutIsAnsweredAndDoesNotCommit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, newSlowProgram(func(*function.Call) { time.Sleep(2 * testTimeout) }))
		require.Equal(t, testTimeout, f.measureFailure(t, newRequest("slow", "a"), errorcode.Unavailable))
		time.Sleep(2 * testTimeout)
		f.requireValue(t, newRequest("increment", "a"), "1")
	})
}

func TestRetryGetsTheFinalErrorOfARunThatOutlastedItsTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, functiontest.Program{"endless": {IsMutation: true, Body: func(*function.Call) (function.Outcome, error) {
			time.Sleep(testTimeout + testTimeout/2)
			return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "the function ran for too long")
		}}})
		request := newRequest("endless", "a")
		require.Equal(t, testTimeout, f.measureFailure(t, request, errorcode.Unavailable))
		require.LessOrEqual(t, f.measureFailure(t, request, errorcode.FunctionTimeout), testTimeout)
		time.Sleep(2 * testTimeout)
	})
}

// The first conflict makes the retry a group. Its reservation and its commit then each take nearly their whole timeout.
func TestMemberOfAGroupIsAnsweredAtItsDeadline(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const waitTime = groupTimeout - 10*time.Millisecond
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number == 1 {
				time.Sleep(testTimeout - groupTimeout)
				return kv.CommitResult{}, kv.ErrConflict
			}
			time.Sleep(waitTime)
			return commit()
		}
		f.store.interceptReserve = func(_ *kv.Transaction, duration time.Duration) error {
			if duration > 0 {
				time.Sleep(waitTime)
			}
			return nil
		}
		request := newRequest("increment", "a")
		require.LessOrEqual(t, f.measureFailure(t, request, errorcode.OutcomeUnknown), testTimeout+groupAnswerDelay)
		f.requireValue(t, request, "1")
	})
}

// Older transactions keep the key, so storage refuses each reservation after its wait, and each commit.
func TestDividedGroupsOfAHotKeyMergeAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const mutationCount = 1200
		f.growWindow(mutationCount)
		f.store.findFailure = func(*kv.Transaction) error { return kv.ErrConflict }
		f.store.interceptReserve = func(_ *kv.Transaction, duration time.Duration) error {
			if duration == 0 {
				return nil
			}
			time.Sleep(keyWaitTimeout + time.Millisecond)
			return kv.ErrConflict
		}
		var runCount atomic.Int64
		f.catalog.SetProgram(0, newSlowProgram(func(*function.Call) { runCount.Add(1) }))
		for range mutationCount {
			f.Start(newRequest("slow", "a"), testTimeout, func(Reply, error) {})
		}
		time.Sleep(2 * testTimeout)
		require.Less(t, runCount.Load(), int64(4*mutationCount))
	})
}

// The key commits one group in 100 ms, and each has only two members. The others stand for requests that came later but are ahead in its queue.
func TestWaiterOfAKeyIsAnsweredWithinTheTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.growWindow(1000)
		f.serializeCommits(time.Now(), 100*time.Millisecond)
		var startedCalls sync.Map
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			if _, isRetry := startedCalls.LoadOrStore(call.Seed, true); isRetry {
				time.Sleep(maxGroupRunTime / 2)
			}
			call.Arguments = []byte(`"a"`)
		}))
		for index := range 500 { // with distinct arguments, so that each has a first run
			f.Start(newRequest("slow", strconv.Itoa(index)), 3*testTimeout, func(Reply, error) {})
		}
		time.Sleep(time.Millisecond)
		require.LessOrEqual(t, f.measureFailure(t, newRequest("slow", "a"), errorcode.Conflict), testTimeout)
		time.Sleep(3 * testTimeout)
	})
}
