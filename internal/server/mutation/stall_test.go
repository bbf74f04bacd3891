package mutation

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestMutationsWaitForAStalledRegionOutsideTheirFunction(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const mutationCount, windowSize = 400, 128
		var startCount, activeCount atomic.Int64
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			startCount.Add(1)
			activeCount.Add(1)
			defer activeCount.Add(-1)
			_, _ = call.Snapshot.Get(append([]byte("x"), call.Arguments...)) // an error voids the snapshot
		}))
		resume := f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})
		f.requireValue(t, newRequest("increment", "a"), "1") // moves the snapshot past the frontier of the span
		var group sync.WaitGroup
		for index := range mutationCount {
			group.Go(func() {
				reply, err := f.Execute(newRequest("slow", strconv.Itoa(index)), testTimeout)
				assert.NoError(t, err)
				assert.Equal(t, "1", string(reply.Value))
			})
		}
		time.Sleep(testTimeout / 2)
		assert.Zero(t, activeCount.Load())
		f.serializeCommits(time.Now().Add(150*time.Millisecond), 0)
		resume()
		time.Sleep(140 * time.Millisecond)
		// Both workers may see the last free permit before either has acquired it.
		assert.Contains(t, []int64{windowSize, windowSize + 1}, startCount.Load()-mutationCount, "the second runs pass admission again")
		group.Wait()
		require.EqualValues(t, 2*mutationCount, startCount.Load())
	})
}

func TestMutationLeavesItsFunctionAtOnceAtEachHeldKey(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var timeInFunction atomic.Int64
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			startTime := time.Now()
			_, _ = call.Snapshot.Get([]byte("x")) // an error voids the snapshot
			_, _ = call.Snapshot.Get([]byte("y"))
			timeInFunction.Add(int64(time.Since(startTime)))
		}))
		time.AfterFunc(3*time.Second, f.store.StallSpan(kv.Span{Start: []byte("x")}))
		time.AfterFunc(6*time.Second, f.store.StallSpan(kv.Span{Start: []byte("y")}))
		f.writeValue("other", "1")
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { assert.Zero(t, f.store.readCount.Load(), "a read waits in storage") })
		f.requireValue(t, newRequest("slow", "a"), "1")
		require.Zero(t, timeInFunction.Load())
	})
}

func TestMutationsWaitForALockInDoubtWithoutTheirOtherKeys(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const waiterCount = 60
		var isResolved atomic.Bool
		var useCount atomic.Int64 // of attempts and reservations that have the locked key and another
		isRefused := func(transaction *kv.Transaction) bool {
			needsLock := slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return string(write.Key) == "locked" })
			if needsLock && len(transaction.Writes) > 1 {
				useCount.Add(1)
			}
			return needsLock && !isResolved.Load()
		}
		f.store.findFailure = func(transaction *kv.Transaction) error {
			if isRefused(transaction) {
				return kv.ErrConflict
			}
			return nil
		}
		f.store.interceptReserve = func(transaction *kv.Transaction, _ time.Duration) error {
			if isRefused(transaction) {
				return &kv.LockedError{Key: []byte("locked")}
			}
			return nil
		}
		program := newProgram()
		program["writeBoth"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := program["increment"].Body(call)
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: []byte("locked"), Value: outcome.Value})
			return outcome, err
		}}
		f.catalog.SetProgram(0, program)
		var group sync.WaitGroup
		for range waiterCount {
			group.Go(func() {
				_, err := f.Execute(newRequest("writeBoth", "depot"), testTimeout)
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		useCount.Store(0)
		startTime := time.Now()
		f.requireValue(t, newRequest("increment", "depot"), "1")
		assert.Less(t, time.Since(startTime), 10*time.Millisecond)
		time.Sleep(testTimeout / 2)
		assert.Zero(t, useCount.Load())

		_, err := f.transactor.TryTransact(testTimeout, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) {
			return []kv.Pair{{Key: []byte("locked")}}, nil
		})
		var cause BlockedError
		assert.ErrorAs(t, err, &cause)
		assert.True(t, f.transactor.IsBlocked(cause))
		isResolved.Store(true)
		assert.False(t, f.transactor.IsBlocked(cause))
		group.Wait()
		f.requireValue(t, newRequest("increment", "depot"), strconv.Itoa(waiterCount+2))
	})
}

func TestTransactionsThatNeedAHeldKeyGiveUpTheirTurns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const waiterCount, runTime = 40, 30 * time.Millisecond
		newIncrement := func(otherKey string) Body {
			return func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
				value, err := snapshot.Get([]byte("hot"))
				time.Sleep(runTime)
				count, _ := strconv.Atoi(string(value))
				value = []byte(strconv.Itoa(count + 1))
				return []kv.Pair{{Key: []byte("hot"), Value: value}, {Key: []byte(otherKey), Value: value}}, err
			}
		}
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			result, err := commit()
			if errors.Is(err, kv.ErrUnavailable) {
				time.Sleep(time.Second)
			}
			return result, err
		}
		var group sync.WaitGroup
		for range waiterCount {
			group.Go(func() {
				_, err := f.transactor.Transact(2*testTimeout, newIncrement("x"))
				assert.NoError(t, err)
			})
		}
		// The next two transactions conflict with the second commit, and are the last in the queue when the region stalls.
		time.Sleep(runTime * 3 / 2)
		group.Go(func() {
			_, err := f.transactor.TryTransact(testTimeout/2, newIncrement("x"))
			assert.ErrorAs(t, err, new(BlockedError))
		})
		time.AfterFunc(2*runTime, func() { time.AfterFunc(testTimeout, f.store.StallSpan(kv.Span{Start: []byte("x")})) })
		startTime := time.Now()
		_, err := f.transactor.Transact(testTimeout, newIncrement("a"))
		assert.NoError(t, err)
		assert.Less(t, time.Since(startTime), 3*keyWaitTimeout)
		group.Wait()
		f.requireValue(t, newRequest("increment", "hot"), strconv.Itoa(waiterCount+2))
	})
}
