package scheduler

import (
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
