package ratelimit_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/ratelimit"
	"github.com/readset/readset/internal/server/sweep"
	"github.com/readset/readset/readsettest"
)

func TestAllowanceReturnsWithTime(t *testing.T) {
	t.Parallel()
	app := readset.NewApp()
	app.Version = "1"
	readset.Mutation(app, "a:b", func(*readset.MutationContext, struct{}) (any, error) { return true, nil }, readset.RateLimit(3, time.Minute))
	server := readsettest.Start(t, app)
	for _, step := range []struct {
		delay         time.Duration
		expectedCount int
	}{{0, 3}, {19 * time.Second, 0}, {2 * time.Second, 1}, {40 * time.Second, 2}, {time.Hour, 3}} {
		server.AdvanceTime(step.delay)
		for range step.expectedCount {
			_, err := readsettest.Mutate[any](server, "a:b", nil)
			require.NoError(t, err, step)
		}
		_, err := readsettest.Mutate[any](server, "a:b", nil)
		require.ErrorContains(t, err, "rate_limited", step)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	app, handler := readset.NewApp(), func(*readset.ActionContext, struct{}) (any, error) { return true, nil }
	readset.Action(app, "a:zero", handler, readset.RateLimit(0, time.Minute))
	readset.InternalAction(app, "a:internal", handler, readset.RateLimit(1, time.Minute))
	readset.Mutation(app, "a:timeout", func(*readset.MutationContext, struct{}) (any, error) { return true, nil }, readset.Timeout(time.Second))
	_, err := app.Build()
	require.Regexp(t, `(?s)a:zero.*got 0 in 1m0s.*a:internal.*only a public function.*a:timeout.*only an action`, err)
}

func TestSweepDeletesOnlyFullAllowances(t *testing.T) {
	t.Parallel()
	system := host.NewSystem()
	store := &kvtest.UncertainStore{Store: kvtest.NewStore(system)}
	rows := cache.New(cache.Config{Host: system, Store: store, Logger: slog.New(slog.DiscardHandler)})
	defer rows.Close()
	sweeper := sweep.Sweeper{Store: store, Transactor: mutation.NewTransactor(mutation.Config{Host: system, Store: store, Cache: rows})}
	var last kv.Pair
	for _, period := range []time.Duration{time.Microsecond, time.Hour} {
		var err error
		last, err = mutation.NewCall(sweeper.Transactor, func(snapshot function.Snapshot, _ kv.Stamp) (kv.Pair, []kv.Pair, error) {
			charge, err := ratelimit.Charge(snapshot, "a:b", &function.RateLimit{Count: 1, Period: period}, budget.CallerKey{})
			return charge, []kv.Pair{charge}, err
		}).Commit(time.Minute)
		require.NoError(t, err)
	}
	require.NoError(t, sweeper.Apply(t.Context(), sweep.Rule{GetSpan: func(kv.Stamp) kv.Span { return ratelimit.Span }, IsExpired: ratelimit.IsExpired}))
	results, err := store.Read(store.GetNewestStamp(), []kv.ReadRange{{Span: ratelimit.Span}}, time.Minute)
	require.NoError(t, err)
	require.Equal(t, []kv.Pair{last}, results[0].Pairs)
}
