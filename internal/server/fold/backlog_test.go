package fold_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/fold"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

func TestBackfillLeavesFewDeltas(t *testing.T) {
	const rowCount = 10_000
	store := kvtest.NewStore(host.NewSystem())
	first := catalogtest.StartApp(t, store, buildApp(false))
	first.Close()
	rows := make([]kv.Pair, rowCount) // each in a group of its own
	for id := range rows {
		number := value.NewNumber(float64(id))
		rows[id] = kv.Pair{Key: number.AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, []value.Value{number, number})}
	}
	store.Write(rows...)

	// The folder does not run, so only the backfill folds.
	folder := fold.New(fold.Config{Store: store, Cache: first.Cache, Transactor: first.Transactor, Logger: slog.New(slog.DiscardHandler)})
	goApp, err := buildApp(true).Build()
	require.NoError(t, err)
	node := catalogtest.Start(t, catalog.Config{Store: store, GoApp: goApp, FoldBacklog: folder.FoldBacklog})
	require.NoError(t, node.DeployGoApp(t.Context(), false))

	tables, err := catalog.ReadSchema(store)
	require.NoError(t, err)
	deltaCount := 0
	for generation := range uint32(aggregate.SlotCount) {
		for span := tables.ListAggregates()[0].GetDeltaSpan(generation); span.Start != nil; {
			results, err := store.Read(store.GetNewestStamp(), []kv.ReadRange{{Span: span}}, catalogtest.Timeout)
			require.NoError(t, err)
			deltaCount, span.Start = deltaCount+len(results[0].Pairs), results[0].ResumeKey
		}
	}
	require.Less(t, deltaCount, rowCount/2)
	require.Equal(t, "[10000,1]", node.MustCall(t, "loads:count", "{}"))
	catalogtest.AuditIndexes(t, store)
}

func TestBulkJobDoesNotFoldTheDeltasOfSteadyWrites(t *testing.T) {
	store := kvtest.NewStore(host.NewSystem())
	node := catalogtest.StartApp(t, store, buildApp(true))
	node.Close()
	putRows(t, node, 0)
	putRows(t, node, 50)
	tables, err := catalog.ReadSchema(store)
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	folder := fold.New(fold.Config{Store: store, Cache: node.Cache, Transactor: node.Transactor, Registerer: registry})
	folder.FoldBacklog(tables.Tables[0].Indexes, store.GetNewestStamp().CatalogVersion)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Zero(t, families[0].Metric[0].Counter.GetValue())
}

func TestSlowFoldsDoNotStarveABackfill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore(host.NewSystem())
		catalogtest.StartApp(t, store, buildApp(false)).Close()
		one := value.NewNumber(1) // a function would take its pooled timer into the bubble
		store.Write(kv.Pair{Key: one.AppendKey(schema.GetIndexPrefix(1)), Value: value.AppendRow(nil, []value.Value{one, one})})
		goApp, err := buildApp(true).Build()
		require.NoError(t, err)
		node := catalogtest.Start(t, catalog.Config{Store: store, GoApp: goApp, FoldBacklog: func([]*schema.Index, uint64) { time.Sleep(5 * time.Second) }})
		node.Close() // a wait for the mutex of its maintenance would stop the virtual clock
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, node.DeployGoApp(ctx, false))
	})
}
