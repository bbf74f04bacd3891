package action

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestOneRunAtATimeExceedsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, growthBytes = 16 << 20, 10 << 20
		runner := NewRunner(Config{MemoryBytes: limitBytes})
		defer runner.Shutdown(0)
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
