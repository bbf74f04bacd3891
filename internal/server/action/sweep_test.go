package action

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/sweep"
)

func TestResultOfAnIdempotencyKeyLastsForOnePeriodAndIsThenDeleted(t *testing.T) {
	t.Parallel()
	system := host.NewSystem()
	store := kvtest.NewStore(system)
	rows := cache.New(cache.Config{Host: system, Store: store, Logger: slog.New(slog.DiscardHandler)})
	defer rows.Close()
	sweeper := sweep.Sweeper{Store: store, Transactor: mutation.NewTransactor(mutation.Config{Host: system, Store: store, Cache: rows})}
	callee := &functiontest.Function{Body: func(*function.Call) (function.Outcome, error) { return function.Outcome{Value: []byte("1")}, nil }}
	// hasRun calls the mutation as if ageCount periods ago.
	hasRun := func(key string, ageCount int) bool {
		previousCount := callee.RunCount.Load()
		_, err := sweeper.Transactor.Transact(time.Minute, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
			at.Timestamp = kv.SubtractDuration(at.Timestamp, time.Duration(ageCount)*idempotencyPeriod)
			keyed := keyedCall{hashes: listKeyHashes(&Request{}, "", key, clusterversion.Latest), version: clusterversion.Latest}
			outcome, err := keyed.runOnce(callee, &function.Call{Snapshot: snapshot}, at)
			return outcome.Writes, err
		})
		require.NoError(t, err)
		return callee.RunCount.Load() > previousCount
	}
	require.True(t, hasRun("old", 2))
	require.True(t, hasRun("recent", 1))
	require.False(t, hasRun("old", 3), "a call with an earlier snapshot")
	require.False(t, hasRun("old", 1))
	require.NoError(t, sweeper.Apply(t.Context(), ExpiredResults))
	require.False(t, hasRun("recent", 0))
	require.True(t, hasRun("old", 2))
}
