package scheduler

import (
	"bytes"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestOversizedRunIsReportedAndBacksOff(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		refusal := function.NewError(errorcode.Overloaded, "no memory is free")
		refusal.BackgroundFailure = function.NewLimitError("the heap is too large")
		var runCount atomic.Int64
		var hasMemory atomic.Bool
		f.program["large"] = &functiontest.Function{Body: func(*function.Call) (function.Outcome, error) {
			if runCount.Add(1); hasMemory.Load() {
				return function.Outcome{Value: []byte("1")}, nil
			}
			return function.Outcome{}, refusal
		}}
		subscriber := f.subscribe(newRequest("large", "a"))
		sleepFor(3 * maxFailureDelay)
		require.Contains(t, subscriber.getEvents(), "limit_exceeded")
		require.Less(t, runCount.Load(), int64(10))

		_, _, err := f.Query(newRequest("large", "b"), time.Minute)
		require.Equal(t, refusal, err, "a caller decides whether to retry")

		hasMemory.Store(true)
		sleepFor(maxFailureDelay)
		require.Contains(t, subscriber.getEvents(), "1")
	})
}

func TestOversizedQueriesOfOneFunctionShareABackoff(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		overload, oversize := function.NewError(errorcode.Overloaded, "no memory is free"), function.NewError(errorcode.Overloaded, "no memory is free")
		oversize.BackgroundFailure = function.NewLimitError("the heap is too large")
		var runCount atomic.Int64
		var refusal atomic.Pointer[function.Error]
		f.program["large"] = &functiontest.Function{Body: func(*function.Call) (function.Outcome, error) {
			runCount.Add(1)
			if failure := refusal.Load(); failure != nil {
				return function.Outcome{}, failure
			}
			return function.Outcome{Value: []byte("1")}, nil
		}}
		refusal.Store(oversize)
		var subscribers []*recorder
		for index := range 20 {
			subscribers = append(subscribers, f.subscribe(newRequest("large", strconv.Itoa(index))))
		}
		sleepFor(2 * maxFailureDelay)
		for _, failure := range []*function.Error{oversize, overload} {
			refusal.Store(failure)
			runCount.Store(0)
			sleepFor(10 * maxFailureDelay)
			require.InDelta(t, 10, runCount.Load(), 1)
		}

		refusal.Store(nil)
		sleepFor(2*maxFailureDelay + time.Second)
		for _, subscriber := range subscribers {
			require.Subset(t, subscriber.getEvents(), []string{"limit_exceeded", "1"})
		}
	})
}

func TestRepairedQueryDoesNotWaitForOtherOversizedQueries(t *testing.T) {
	for _, hasResult := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			refusal := function.NewError(errorcode.Overloaded, "no memory is free")
			refusal.BackgroundFailure = function.NewLimitError("the heap is too large")
			f.program["large"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				value, err := call.Snapshot.Get(bytes.Trim(call.Arguments, `"`))
				if string(value) == "large" {
					return function.Outcome{}, refusal
				}
				return function.Outcome{Value: value}, err
			}}
			var subscribers []*recorder
			for index := range 20 {
				if !hasResult {
					f.write(strconv.Itoa(index), "large")
				}
				subscribers = append(subscribers, f.subscribe(newRequest("large", strconv.Itoa(index))))
				if hasResult {
					f.write(strconv.Itoa(index), "large")
				}
			}
			for _, index := range []int{3, 11, 19} {
				sleepFor(5 * maxFailureDelay)
				require.Contains(t, subscribers[index].getEvents(), "limit_exceeded")
				f.write(strconv.Itoa(index), "small")
				sleepFor(maxFailureDelay + time.Second)
				require.Contains(t, subscribers[index].getEvents(), "small")
				f.write(strconv.Itoa(index), "last")
				sleepFor(time.Second)
				require.Contains(t, subscribers[index].getEvents(), "last")
			}
		})
	}
}

func TestOversizedQueriesTakeTurns(t *testing.T) {
	const queryCount = 10
	var backoff oversizedBackoff
	var failureTimes [queryCount]time.Duration
	var runCounts [queryCount]int
	backoff.recordOversizedRun()
	for period := range 3 * 2 * queryCount {
		for index := range queryCount {
			now := time.Duration(period+1)*maxFailureDelay + time.Duration(index)*time.Millisecond
			if isRemoved := index == 5 && period > 4; !isRemoved && backoff.admitRetry(failureTimes[index], now, maxFailureDelay) {
				failureTimes[index] = now
				runCounts[index]++
			}
		}
	}
	for index, runCount := range runCounts {
		if index != 5 {
			require.GreaterOrEqual(t, runCount, 3, "query %d", index)
		}
	}
}
