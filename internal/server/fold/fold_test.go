package fold_test

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/fold"
	"github.com/readset/readset/internal/server/index/aggregate"
)

type load struct {
	ID    int `json:"id"`
	Depot int `json:"depot"`
}

// buildApp has a mutation that writes 50 rows, and a query that counts all rows and those of depot 1.
func buildApp(isIndexed bool) *readset.App {
	app := readset.NewApp()
	app.Version = fmt.Sprint(isIndexed)
	loads := readset.NewTable[load](app, "loads", "id")
	readset.Mutation(app, "loads:put", func(ctx *readset.MutationContext, first load) (_ any, err error) {
		for offset := 0; offset < 50 && err == nil; offset++ {
			err = loads.Put(ctx, &load{ID: first.ID + offset, Depot: offset})
		}
		return nil, err
	})
	if isIndexed {
		perDepot := loads.NewAggregateIndex("per_depot", []string{"depot"})
		readset.Query(app, "loads:count", func(ctx *readset.QueryContext, _ struct{}) (counts [2]int, err error) {
			if counts[0], err = perDepot.Query(ctx).Count(); err == nil {
				counts[1], err = perDepot.Query(ctx).Eq(1).Count()
			}
			return counts, err
		})
	}
	return app
}

// startFolders starts three folders for an index that has been backfilled with the first batch of rows.
func startFolders(t *testing.T, store kv.Store) (*catalogtest.Node, *aggregate.Kind) {
	putRows(t, catalogtest.StartApp(t, store, buildApp(false)), 0)
	node := catalogtest.StartApp(t, store, buildApp(true))
	t.Cleanup(func() { catalogtest.AuditIndexes(t, store) })
	var folders sync.WaitGroup
	t.Cleanup(folders.Wait)
	for range 3 {
		config := fold.Config{Store: store, Cache: node.Cache, Transactor: node.Transactor, GetSchema: node.GetSchema, Logger: slog.New(slog.DiscardHandler), GenerationSize: 200}
		folders.Go(func() { fold.New(config).Run(t.Context()) })
	}
	tables, err := node.GetSchema(store.GetNewestStamp())
	require.NoError(t, err)
	return node, tables.ListAggregates()[0]
}

func putRows(t *testing.T, node *catalogtest.Node, batchIndex int) {
	node.MustCall(t, "loads:put", fmt.Sprintf(`{"id":%d,"depot":0}`, 50*batchIndex))
}

func requireCounts(t *testing.T, node *catalogtest.Node, batchCount int) {
	require.Equal(t, fmt.Sprintf("[%d,%d]", 50*batchCount, batchCount), node.MustCall(t, "loads:count", "{}"))
}

func readPairs(t *testing.T, store kv.Store, span kv.Span) []kv.Pair {
	results, err := store.Read(store.GetNewestStamp(), []kv.ReadRange{{Span: span}}, time.Second)
	require.NoError(t, err)
	return results[0].Pairs
}

func TestFoldersKeepTotalsExactAndLeaveFewKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore(host.NewSystem())
		node, kind := startFolders(t, store)
		for batchIndex := 1; batchIndex < 80; batchIndex++ {
			putRows(t, node, batchIndex)
			if batchIndex > 50 { // after a backlog of several transactions
				time.Sleep(20 * time.Millisecond)
				requireCounts(t, node, batchIndex+1)
			}
		}
		time.Sleep(5 * time.Second)
		for generation := range uint32(aggregate.SlotCount) {
			require.Less(t, len(readPairs(t, store, kind.GetDeltaSpan(generation))), fold.MinDeltaCount)
		}
		require.Empty(t, readPairs(t, store, kind.GetMarkerSpan()))
	})
}

func TestFoldsWithUnknownOutcomesKeepTotalsExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &kvtest.UncertainStore{Store: kvtest.NewStore(host.NewSystem())}
		node, kind := startFolders(t, store)
		for batchIndex := 1; batchIndex < 10; batchIndex++ {
			putRows(t, node, batchIndex)
		}
		time.Sleep(5 * time.Second)
		requireCounts(t, node, 10)
		require.Less(t, len(readPairs(t, store, kind.GetDeltaSpan(0))), fold.MinDeltaCount)
	})
}

func TestReadsLeaveTheGenerationOfManyFoldedDeltas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore(host.NewSystem())
		node, kind := startFolders(t, store)
		const batchCount = 20
		usedSlot := aggregate.FindWritableSlot(store.GetNewestStamp().Timestamp)
		for batchIndex := 1; batchIndex < batchCount; batchIndex++ {
			putRows(t, node, batchIndex)
		}
		time.Sleep(5 * time.Second)
		putRows(t, node, batchCount) // too few deltas for a fold
		for range 2 * aggregate.SlotPeriod / time.Second {
			time.Sleep(time.Second)
			requireCounts(t, node, batchCount+1)
		}
		expected := aggregate.Slot{Generation: uint32(usedSlot) + aggregate.SlotCount}
		require.Equal(t, []kv.Pair{{Key: kind.GetSlotKey(usedSlot), Value: expected.Encode()}}, readPairs(t, store, kv.Span{Start: kind.GetSlotKey(usedSlot)}))
		require.Empty(t, readPairs(t, store, kind.GetDeltaSpan(uint32(usedSlot))))
		require.Empty(t, readPairs(t, store, kv.Span{Start: kind.GetSlotKey(1 - usedSlot)}), "a slot with few deltas stays")
	})
}
