package server_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/localcluster"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/servertest"
)

type item struct {
	ID     int    `json:"id"`
	Rank   int    `json:"rank"`
	Amount int    `json:"amount"`
	Text   string `json:"text"`
}

// itemRange is the items with ids from Start, and Count in number.
type itemRange struct {
	Start int `json:"start"`
	Count int `json:"count"`
}

// buildShapesApp has three queries that sum the same rows in different ways.
func buildShapesApp(b *testing.B) *catalog.GoApp {
	app := readset.NewApp()
	items := readset.NewTable[item](app, "items", "id")
	byRank := items.NewIndex("by_rank", "rank")
	sumAmounts := func(rows []item, err error) (sum int, _ error) {
		for _, row := range rows {
			sum += row.Amount
		}
		return sum, err
	}
	readset.Query(app, "items:scan", func(ctx *readset.QueryContext, args itemRange) (int, error) {
		return sumAmounts(items.Query(ctx).Gte(args.Start).Take(args.Count))
	})
	readset.Query(app, "items:index", func(ctx *readset.QueryContext, args itemRange) (int, error) {
		return sumAmounts(byRank.Query(ctx).Gte(args.Start).Take(args.Count))
	})
	readset.Query(app, "items:chain", func(ctx *readset.QueryContext, args itemRange) (sum int, _ error) {
		for id := args.Start; id < args.Start+args.Count; id++ {
			row, err := items.Get(ctx, id)
			if err != nil {
				return 0, err
			}
			sum += row.Amount
		}
		return sum, nil
	})
	readset.Mutation(app, "items:put", func(ctx *readset.MutationContext, args itemRange) (any, error) {
		for id := args.Start; id < args.Start+args.Count; id++ {
			if err := items.Put(ctx, &item{ID: id, Rank: id, Amount: rand.IntN(1 << 20), Text: strings.Repeat("x", 180)}); err != nil {
				return nil, err
			}
		}
		return true, nil
	})
	built, err := app.Build()
	require.NoError(b, err)
	return built
}

// BenchmarkShapes times queries that are wide (a range, or an index and its rows) or deep (one row
// at a time), through a WebSocket and three storage nodes. It reports the first result on a cold
// cache, and the time from sending a mutation of one row to the pushed result.
func BenchmarkShapes(b *testing.B) {
	const itemCount, batchSize = 50_000, 10_000
	cluster, err := localcluster.StartInProcess(b.Context(), localcluster.InProcessOptions{DataDirectory: b.TempDir(), StorageNodeCount: 3})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })
	connect := func(b *testing.B, cacheBytes int) *client.Client {
		store, err := cluster.NewClient(nil)
		require.NoError(b, err)
		b.Cleanup(store.Close)
		config := servertest.NewConfig()
		config.Store, config.GoApp, config.CacheBytes = store, buildShapesApp(b), cacheBytes
		connected, err := client.New(client.Options{URLs: []string{servertest.Start(b, config).GetURL()}})
		require.NoError(b, err)
		b.Cleanup(connected.Close)
		_, err = connected.Query(b.Context(), "items:scan", itemRange{itemCount, 1})
		require.NoError(b, err)
		return connected
	}
	writer := connect(b, 0)
	for start := 0; start < itemCount; start += batchSize {
		startTime := time.Now()
		_, err := writer.Mutate(b.Context(), "items:put", itemRange{start, batchSize})
		require.NoError(b, err)
		b.Logf("wrote %d rows in %v", batchSize, time.Since(startTime))
	}

	for _, shape := range []struct {
		name                 string
		rowCount, cacheBytes int
	}{
		{"scan", 5000, 0}, {"scan", 50_000, 0}, {"scan", 50_000, 4 << 20},
		{"index", 5000, 0}, {"index", 50_000, 0}, {"index", 50_000, 4 << 20},
		{"chain", 500, 0}, {"chain", 5000, 0}, {"chain", 50_000, 0}, {"chain", 5000, 400 << 10},
	} {
		b.Run(fmt.Sprintf("%s/rows=%d/cacheBytes=%d", shape.name, shape.rowCount, shape.cacheBytes), func(b *testing.B) {
			reader, labels := connect(b, shape.cacheBytes), make(chan uint64, 16)
			startTime := time.Now()
			_, err := reader.Subscribe("items:"+shape.name, itemRange{0, shape.rowCount}, func(update client.Update) {
				if update.Kind == client.Changed {
					labels <- update.Timestamp
				}
			})
			require.NoError(b, err)
			label := <-labels
			coldTime := time.Since(startTime)
			for b.Loop() {
				result, err := writer.Mutate(b.Context(), "items:put", itemRange{rand.IntN(shape.rowCount), 1})
				require.NoError(b, err)
				for label < result.Timestamp {
					label = <-labels
				}
			}
			b.ReportMetric(coldTime.Seconds()*1000, "ms/cold")
		})
	}
}
