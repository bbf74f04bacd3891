package fold_test

import (
	"log/slog"
	"testing"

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
