package readset_test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
)

type Load struct {
	ID      string  `json:"id"`
	Depot   string  `json:"depot"`
	State   string  `json:"state"`
	Rate    float64 `json:"rate"`
	Shipper string  `json:"shipper"`
	Driver  *string `json:"driver,omitempty"`
}

type Shipper struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

type BoardEntry struct {
	Load
	Owner *Shipper `json:"owner"`
}

type LoadID struct {
	ID string `json:"id"`
}

func newApp() *readset.App {
	app := readset.NewApp()
	shippers := readset.NewTable[Shipper](app, "shippers", "id")
	loads := readset.NewTable[Load](app, "loads", "id")
	byDepot := loads.NewIndex("by_depot", "depot", "state", "rate")

	readset.Query(app, "loads:board", func(ctx *readset.QueryContext, args struct {
		Depot string `json:"depot"`
	}) ([]BoardEntry, error) {
		best, err := byDepot.Query(ctx).Eq(args.Depot, "open").Desc().Take(25)
		if err != nil {
			return nil, err
		}
		owners, err := readset.Join(ctx, shippers, best, func(load *Load) string { return load.Shipper })
		entries := make([]BoardEntry, len(owners))
		for index, owner := range owners {
			entries[index] = BoardEntry{best[index], owner}
		}
		return entries, err
	})

	readset.Mutation(app, "loads:post", func(ctx *readset.MutationContext, load Load) (string, error) {
		if err := loads.Insert(ctx, &load); err != nil {
			return "", err
		}
		return ctx.RunAfter(time.Hour, "loads:expire", LoadID{load.ID})
	})

	readset.Mutation(app, "loads:claim", func(ctx *readset.MutationContext, args LoadID) (bool, error) {
		driver, isAuthenticated := ctx.GetSubject()
		if !isAuthenticated {
			return false, readset.NewError("sign in to claim a load", nil)
		}
		load, err := loads.Get(ctx, args.ID)
		if err != nil || load == nil || load.State != "open" {
			return false, err
		}
		return true, loads.Patch(ctx, readset.Fields{"state": "claimed", "driver": driver}, args.ID)
	})

	readset.InternalMutation(app, "loads:expire", func(ctx *readset.MutationContext, args LoadID) (bool, error) {
		load, err := loads.Get(ctx, args.ID)
		if err != nil || load == nil || load.State != "open" {
			return false, err
		}
		return true, loads.Delete(ctx, args.ID)
	})
	return app
}

func ExampleMain() {
	readset.Main(newApp())
}

func TestDocumentedApp(t *testing.T) {
	page, err := os.ReadFile("docs/functions.md")
	require.NoError(t, err)
	source, err := os.ReadFile("example_test.go")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(page, -1)
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		require.Contains(t, string(source), string(block[1]))
	}

	node := catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), newApp())
	node.MustCall(t, "loads:post", `{"id":"a","depot":"d","state":"open","rate":1,"shipper":"s"}`)
	node.MustCall(t, "loads:post", `{"id":"b","depot":"d","state":"open","rate":2,"shipper":"s"}`)
	_, err = node.Call("loads:claim", `{"id":"b"}`)
	require.ErrorContains(t, err, "sign in")
	node.Identity = function.Identity{"sub": `"ann"`}
	require.Equal(t, "true", node.MustCall(t, "loads:claim", `{"id":"b"}`))
	require.Equal(t, "false", node.MustCall(t, "loads:expire", `{"id":"b"}`))
	require.Equal(t, `[{"id":"a","depot":"d","state":"open","rate":1,"shipper":"s","owner":null}]`,
		node.MustCall(t, "loads:board", `{"depot":"d"}`))
}
