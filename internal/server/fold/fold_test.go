package fold_test

import (
	"context"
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

func TestFoldersKeepTotalsExactAndLeaveFewKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore(host.NewSystem())
		putRows := func(node *catalogtest.Node, batchIndex int) {
			node.MustCall(t, "loads:put", fmt.Sprintf(`{"id":%d,"depot":0}`, 50*batchIndex))
		}
		putRows(catalogtest.StartApp(t, store, buildApp(false)), 0)
		node := catalogtest.StartApp(t, store, buildApp(true))
		var folders sync.WaitGroup
		defer folders.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 3 {
			config := fold.Config{Store: store, Cache: node.Cache, Transactor: node.Transactor, GetSchema: node.GetSchema, Logger: slog.New(slog.DiscardHandler)}
			folders.Go(func() { fold.New(config).Run(ctx) })
		}
		for batchIndex := 1; batchIndex < 80; batchIndex++ {
			putRows(node, batchIndex)
			if batchIndex > 50 { // after a backlog of several transactions
				time.Sleep(20 * time.Millisecond)
				require.Equal(t, fmt.Sprintf("[%d,%d]", 50*(batchIndex+1), batchIndex+1), node.MustCall(t, "loads:count", "{}"))
			}
		}
		time.Sleep(5 * time.Second)
		at := store.GetNewestStamp()
		tables, err := node.GetSchema(at)
		require.NoError(t, err)
		kind := tables.ListAggregates()[0]
		results, err := store.Read(at, []kv.ReadRange{{Span: kind.GetDeltaSpan()}, {Span: kind.GetMarkerSpan()}}, time.Second)
		require.NoError(t, err)
		require.Less(t, len(results[0].Pairs), fold.MinDeltaCount)
		require.Empty(t, results[1].Pairs)
	})
}
