package mutation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// largeCommitBytes is the memory of one call of "writeLarge". Its rows share one value, so that the test does not allocate that much.
const largeRowBytes, largeCommitBytes = 4 << 20, 3 * 7 * largeRowBytes

func addLargeMutation(f *fixture) {
	program, value := newProgram(), make([]byte, largeRowBytes)
	program["writeLarge"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
		outcome := function.Outcome{Value: []byte("null")}
		for index := range 7 {
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: fmt.Appendf(nil, "%s%d", call.Arguments, index), Value: value})
		}
		return outcome, nil
	}}
	f.catalog.SetProgram(0, program)
}

func TestLargeCommitsStayWithinTheMemoryOfRuns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const callCount, maxCommittingCount = 100, cache.DefaultRunMemoryBytes/largeCommitBytes + 1
		addLargeMutation(f)
		var committingCount, refusalCount atomic.Int64
		f.store.findFailure = func(transaction *kv.Transaction) error {
			if len(transaction.Writes) == 1 {
				return nil
			}
			defer committingCount.Add(-1)
			assert.LessOrEqual(t, committingCount.Add(1), int64(maxCommittingCount))
			time.Sleep(time.Second)
			return kv.ErrInvalid // so that the store keeps no rows
		}
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				_, err := f.Execute(newRequest("writeLarge", fmt.Sprint(index)), testTimeout)
				if toFailure(err).Code == errorcode.Overloaded {
					refusalCount.Add(1)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		refusedAtOnceCount := refusalCount.Load()
		_, err := f.Execute(newRequest("increment", "small"), 100*time.Millisecond)
		assert.NoError(t, err)
		calls.Wait()
		require.Greater(t, refusedAtOnceCount, int64(callCount/2))
		require.Equal(t, refusedAtOnceCount, refusalCount.Load(), "the calls that waited have reached storage")
	})
}

func TestFailedAttemptHoldsNoMemoryUntilItsNextRun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		addLargeMutation(f)
		f.store.findFailure = func(*kv.Transaction) error { return kv.ErrConflict }
		f.store.interceptReserve = func(transaction *kv.Transaction, _ time.Duration) error {
			assert.Less(t, transaction.GetByteCount(), 1<<10)
			return nil
		}
		var calls sync.WaitGroup
		for index := range 20 {
			calls.Go(func() {
				_, err := f.Execute(newRequest("writeLarge", fmt.Sprint(index)), time.Second)
				assert.NotEqual(t, errorcode.Overloaded, toFailure(err).Code)
			})
		}
		calls.Wait()
		require.Positive(t, f.store.reserveCount.Load())
	})
}

func TestTransactRetriesWhileStorageIsOverloaded(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		endTime := time.Now().Add(time.Second)
		f.store.findFailure = func(*kv.Transaction) error {
			if time.Now().Before(endTime) {
				return kv.ErrOverloaded
			}
			return nil
		}
		write := func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) {
			return []kv.Pair{{Key: []byte("a"), Value: []byte("1")}}, nil
		}
		_, err := f.transactor.Transact(100*time.Millisecond, write)
		require.Error(t, err)
		_, err = f.transactor.Transact(testTimeout, write)
		require.NoError(t, err)
	})
}

func TestWaitingQueriesGetNoLargeMutationRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		addLargeMutation(f)
		var queries sync.WaitGroup
		defer queries.Wait()
		for range 64 { // they end within a second
			queries.Go(func() {
				snapshot := f.transactor.cache.NewSnapshot()
				snapshot.Begin(cache.Options{At: f.store.GetNewestStamp(), Timeout: testTimeout, IsQuery: true})
				defer snapshot.End()
				assert.NoError(t, snapshot.ReserveMemory(largeCommitBytes))
				time.Sleep(100 * time.Millisecond)
			})
		}
		synctest.Wait()
		_, err := f.Execute(newRequest("writeLarge", "row"), testTimeout)
		require.NoError(t, err)
	})
}

func TestLargeMutationTakesTurnsWithALongQueueOfQueries(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		addLargeMutation(f)
		var queries sync.WaitGroup
		defer queries.Wait()
		for range 64 { // the first nearly fill the memory, and each needs the exemption to end
			queries.Go(func() {
				snapshot := f.transactor.cache.NewSnapshot()
				snapshot.Begin(cache.Options{At: f.store.GetNewestStamp(), Timeout: testTimeout, IsQuery: true})
				defer snapshot.End()
				_ = snapshot.ReserveMemory(largeCommitBytes / 2)
				time.Sleep(time.Millisecond)
				if snapshot.ReserveMemory(cache.DefaultRunMemoryBytes) == nil {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		_, err := f.Execute(newRequest("writeLarge", "row"), testTimeout)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 200*time.Millisecond)
	})
}

func TestLargeMutationsHoldNoMemoryWhileTheirRegionIsStalled(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		addLargeMutation(f)
		stalledSpan := kv.Span{Start: []byte(`"x`), End: []byte(`"y`)} // the keys start with the JSON of the argument
		f.store.findFailure = func(transaction *kv.Transaction) error {
			if stalledSpan.Contains(transaction.Writes[0].Key) {
				return kv.ErrInvalid // so that the store keeps no rows
			}
			return nil
		}
		resume := f.store.StallSpan(stalledSpan)
		f.writeValue("other", "1")
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer resume()
		var answerCount atomic.Int64
		for index := range 20 {
			calls.Go(func() {
				_, err := f.Execute(newRequest("writeLarge", fmt.Sprint("x", index)), testTimeout)
				assert.Equal(t, toFailure(kv.ErrInvalid).Code, toFailure(err).Code)
				answerCount.Add(1)
			})
		}
		time.Sleep(time.Second)
		require.Zero(t, answerCount.Load(), "an attempt has started its commit")
		_, err := f.Execute(newRequest("writeLarge", "healthy"), 100*time.Millisecond)
		require.NoError(t, err)
	})
}

func TestInsertStopsWaitingForMemoryOnceItsRegionStalls(t *testing.T) {
	checkStallEndsMemoryWait(t, func(waiter *cache.Snapshot) error { return waiter.ReserveMemory(cache.DefaultRunMemoryBytes) })
	checkStallEndsMemoryWait(t, func(waiter *cache.Snapshot) error {
		require.NoError(t, waiter.ReserveMemory(cache.DefaultRunMemoryBytes/2-1<<20))
		return waiter.Prefetch([][]byte{[]byte("large")})
	})
}

// checkStallEndsMemoryWait requires that grow, which needs more memory than is free, fails once an inserted key has stalled.
func checkStallEndsMemoryWait(t *testing.T, grow func(waiter *cache.Snapshot) error) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.writeValue("large", string(make([]byte, 2<<20)))
		beginRun := func() *cache.Snapshot {
			snapshot := f.transactor.cache.NewSnapshot()
			snapshot.Begin(cache.Options{At: f.store.GetNewestStamp(), Timeout: testTimeout, CanAssumeAbsence: true, IsStalled: f.transactor.cache.IsHeld})
			return snapshot
		}
		exempt, waiter := beginRun(), beginRun()
		defer exempt.End()
		defer waiter.End()
		require.NoError(t, exempt.ReserveMemory(cache.DefaultRunMemoryBytes))
		_, err := waiter.GetBeforeWrite([]byte("x"))
		require.NoError(t, err)
		defer f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})()
		f.writeValue("other", "1")
		var stalled *cache.StalledError
		require.ErrorAs(t, grow(waiter), &stalled)
	})
}
