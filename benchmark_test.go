package readset_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/coroutine"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
)

// load and shipper are about 200 bytes of JSON each.
type load struct {
	ID          string  `json:"id"`
	Depot       string  `json:"depot"`
	State       string  `json:"state"`
	Rate        float64 `json:"rate"`
	Shipper     string  `json:"shipper"`
	Weight      int     `json:"weight"`
	Description string  `json:"description"`
}

type shipper struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	Rating  int    `json:"rating"`
	Address string `json:"address"`
}

type boardEntry struct {
	Load    *load    `json:"load"`
	Shipper *shipper `json:"shipper"`
}

type boardArguments struct {
	Depot string `json:"depot"`
	Count int    `json:"count"`
}

func newBoardApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	loads, shippers := readset.NewTable[load](app, "loads", "id"), readset.NewTable[shipper](app, "shippers", "id")
	byDepot := loads.NewIndex("by_depot", "depot", "state", "rate")
	readset.Mutation(app, "loads:seed", func(ctx *readset.MutationContext, arguments boardArguments) (bool, error) {
		for number := range arguments.Count {
			id := fmt.Sprintf("%s/%06d", arguments.Depot, number)
			if err := loads.Insert(ctx, &load{id, arguments.Depot, "open", float64(900 + number), id, 18000, fmt.Sprintf("%090d", 0)}); err != nil {
				return false, err
			}
			if err := shippers.Insert(ctx, &shipper{id, "Shipper " + id, 4, fmt.Sprintf("%0120d", 0)}); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	readset.Query(app, "loads:board", func(ctx *readset.QueryContext, arguments boardArguments) ([]boardEntry, error) {
		best, err := byDepot.Query(ctx).Eq(arguments.Depot, "open").Desc().Take(arguments.Count)
		if err != nil {
			return nil, err
		}
		owners, err := readset.Join(ctx, shippers, best, func(row *load) string { return row.Shipper })
		entries := make([]boardEntry, len(owners))
		for index := range entries {
			entries[index] = boardEntry{&best[index], owners[index]}
		}
		return entries, err
	})
	readset.Query(app, "loads:collect", func(ctx *readset.QueryContext, _ struct{}) (int, error) {
		rows, err := loads.Query(ctx).Collect()
		return len(rows), err
	})
	readset.Query(app, "loads:all", func(ctx *readset.QueryContext, _ struct{}) (rowCount int, _ error) {
		for _, err := range loads.Query(ctx).All() {
			if rowCount++; err != nil {
				return 0, err
			}
		}
		return rowCount, nil
	})
	return app
}

// runRepeatedly runs a function on a warm cache, and commits nothing.
func runRepeatedly(b *testing.B, node *catalogtest.Node, name, arguments string) {
	node.WaitForFeed(b) // the cache keeps nothing that was read before its feed began
	callee, at, err := node.Find(name)
	require.NoError(b, err)
	node.WaitForFeed(b)
	snapshot := node.Cache.NewSnapshot()
	call := &function.Call{Arguments: []byte(arguments), Snapshot: snapshot, Coroutine: &coroutine.Runner{}}
	defer call.Coroutine.Close()
	run := func() {
		snapshot.Begin(cache.Options{At: at, Timeout: catalogtest.Timeout})
		if outcome, err := callee.Run(call); err != nil || outcome.Thrown != nil {
			b.Fatal(err, outcome.Thrown)
		}
	}
	run()
	b.ReportAllocs()
	for b.Loop() {
		run()
	}
}

func BenchmarkJoin(b *testing.B) {
	for _, rowCount := range []int{50, 5000, 50_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			node := catalogtest.StartApp(b, kvtest.NewStore(host.NewSystem()), newBoardApp())
			arguments := fmt.Sprintf(`{"count":%d,"depot":"depot-1"}`, rowCount/2)
			node.MustCall(b, "loads:seed", arguments)
			runRepeatedly(b, node, "loads:board", arguments)
		})
	}
}

func BenchmarkIteration(b *testing.B) {
	for _, rowCount := range []int{10, 1000, 50_000} {
		node := catalogtest.StartApp(b, kvtest.NewStore(host.NewSystem()), newBoardApp())
		node.MustCall(b, "loads:seed", fmt.Sprintf(`{"count":%d,"depot":"depot-1"}`, rowCount))
		for _, name := range []string{"collect", "all"} {
			b.Run(fmt.Sprintf("rows=%d/%s", rowCount, name), func(b *testing.B) { runRepeatedly(b, node, "loads:"+name, "{}") })
		}
	}
}

func BenchmarkInsert(b *testing.B) {
	for _, rowCount := range []int{2, 1000, 10_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			node := catalogtest.StartApp(b, kvtest.NewStore(host.NewSystem()), newBoardApp())
			runRepeatedly(b, node, "loads:seed", fmt.Sprintf(`{"count":%d,"depot":"depot-1"}`, rowCount/2))
		})
	}
}

func BenchmarkArguments(b *testing.B) {
	app := readset.NewApp()
	app.Version = "1"
	readset.Query(app, "loads:ignore", func(*readset.QueryContext, load) (bool, error) { return true, nil })
	node := catalogtest.StartApp(b, kvtest.NewStore(host.NewSystem()), app)
	const arguments = `{"id":"load-17","depot":"depot-1","state":"open","rate":1250.75,"shipper":"shipper-3","weight":18000,"description":""}`
	b.Run("canonicalize", func(b *testing.B) {
		callee, _, err := node.Find("loads:ignore")
		require.NoError(b, err)
		b.ReportAllocs()
		for b.Loop() {
			if _, err := callee.CanonicalizeArguments([]byte(arguments)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("run", func(b *testing.B) { runRepeatedly(b, node, "loads:ignore", arguments) })
}
