package action

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestOneRunAtATimeExceedsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, growthBytes = 16 << 20, 10 << 20
		runner := NewRunner(Config{MemoryBytes: limitBytes})
		defer runner.Shutdown(time.Nanosecond) // see journal/bugs/race-detector-crashes-on-due-timers.md
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var runs [4]*Reservation
		for index := range runs {
			runs[index] = runner.ReserveForJob("app:grow", &functiontest.Function{})
		}
		results := make(chan error, len(runs))
		for _, run := range runs {
			go func() { results <- run.AddMemory(ctx, growthBytes) }()
			synctest.Wait()
		}
		require.Len(t, results, 2, "one run within the limit, and one beyond it")
		_, err := runner.reserve("app:other", &functiontest.Function{}, budget.CallerKey{})
		require.ErrorContains(t, err, "overloaded")

		runs[1].Release()
		synctest.Wait()
		require.Len(t, results, 3)
		require.Less(t, runner.admission.getUsage().byteCount, 2*limitBytes)
		cancel()
		for range 3 {
			require.NoError(t, <-results)
		}
		require.ErrorIs(t, <-results, context.Canceled)
		for _, run := range runs {
			run.Release()
		}
		require.Zero(t, runner.admission.getUsage())
	})
}

func TestOnlyTheCallerBeyondItsShareWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, growthBytes, runCount = 64 << 20, 4 << 20, 20
		runner := NewRunner(Config{MemoryBytes: limitBytes})
		defer runner.Shutdown(time.Nanosecond) // see journal/bugs/race-detector-crashes-on-due-timers.md
		reserve := func(callerName string) (*Reservation, error) {
			return runner.reserve("app:"+callerName, &functiontest.Function{}, budget.CallerKey{Name: callerName})
		}
		var runs [runCount]*Reservation
		for index := range runs {
			runs[index], _ = reserve("large")
			require.True(t, runs[index].TryAddMemory(0))
		}
		canFinish, results := make(chan struct{}), make(chan error, runCount)
		for _, run := range runs {
			go func() {
				defer run.Release()
				results <- run.AddMemory(t.Context(), growthBytes)
				<-canFinish
			}()
		}
		synctest.Wait()
		assert.LessOrEqual(t, runner.admission.getUsage().byteCount, limitBytes/2+growthBytes)
		_, err := reserve("large")
		assert.ErrorContains(t, err, "overloaded")
		other, err := reserve("other")
		assert.True(t, err == nil && other.TryAddMemory(growthBytes), "another caller starts a run, which grows: %v", err)
		other.Release()

		close(canFinish)
		for range runCount {
			require.NoError(t, <-results)
		}
		synctest.Wait()
		require.Zero(t, runner.admission.getUsage())
		require.Empty(t, runner.admission.exemptRoots)
	})
}

func TestCallerIsAdmittedOnceOtherRunsHaveFreedItsShare(t *testing.T) {
	const limitBytes, growthBytes = 64 << 20, 20 << 20
	runner := NewRunner(Config{MemoryBytes: limitBytes})
	defer runner.Shutdown(0)
	reserve := func() (*Reservation, error) {
		return runner.reserve("app:download", &functiontest.Function{}, budget.CallerKey{Name: "user"})
	}
	fast, _ := reserve()
	defer fast.Release()
	slow, _ := reserve()
	defer slow.Release()
	require.True(t, fast.TryAddMemory(growthBytes))
	require.True(t, slow.TryAddMemory(growthBytes), "one run may exceed the share")
	_, err := reserve()
	require.ErrorContains(t, err, "overloaded")

	fast.Release()
	next, err := reserve()
	require.NoError(t, err)
	next.Release()
}
