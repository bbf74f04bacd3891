package readset_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

// Runs reuse the memory of rows. A run must see neither an earlier run's fields, nor its own changes
// to one row in another.
func TestRowsOfAQueryAreDistinctAndStartEmpty(t *testing.T) {
	type item struct {
		ID   int    `json:"id"`
		Note string `json:"note,omitempty"`
	}
	type counted struct {
		Count int `json:"count"`
	}
	app := readset.NewApp()
	app.Version = "1"
	items := readset.NewTable[item](app, "items", "id")
	readset.Mutation(app, "items:seed", func(ctx *readset.MutationContext, arguments counted) (_ bool, err error) {
		for id := 0; id < arguments.Count && err == nil; id++ {
			err = items.Insert(ctx, &item{ID: id})
		}
		return true, err
	})
	readset.Query(app, "items:annotate", func(ctx *readset.QueryContext, arguments counted) ([]*item, error) {
		scanned, err := items.Query(ctx).Lt(arguments.Count).Collect()
		if err != nil {
			return nil, err
		}
		rows, err := readset.Join(ctx, items, scanned, func(row *item) int { return row.ID })
		if err != nil {
			return nil, err
		}
		first, err := items.Get(ctx, 0)
		rows = append(rows, first)
		for index := range scanned {
			rows = append(rows, &scanned[index])
		}
		for index, row := range rows {
			row.Note += fmt.Sprint(index)
		}
		return rows, err
	})
	node := catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
	node.MustCall(t, "items:seed", `{"count":700}`)
	for _, count := range []int{3, 3, 100, 1, 700, 200, 100, 3} {
		var rows []item
		require.NoError(t, json.Unmarshal([]byte(node.MustCall(t, "items:annotate", fmt.Sprintf(`{"count":%d}`, count))), &rows))
		require.Len(t, rows, 2*count+1)
		for index, row := range rows {
			require.Equal(t, item{ID: index % (count + 1) % count, Note: fmt.Sprint(index)}, row)
		}
	}
}
