package shapes

import (
	"embed"
	"fmt"
	"strings"

	"github.com/readset/readset"
)

//go:embed app/*.ts
var typeScriptSources embed.FS

// item is a row of about 200 bytes. A new one has the amount 1.
type item struct {
	ID     string `json:"id"`
	Group  string `json:"group"`
	Rank   int    `json:"rank"`
	Amount int    `json:"amount"`
	Text   string `json:"text"`
}

var itemText = strings.Repeat("x", 160)

// items is the argument of every function: Count rows of Group, with ranks from Start on.
type items struct {
	Group string `json:"group"`
	Start int    `json:"start"`
	Count int    `json:"count"`
	// IsScattered makes the order of the ids unrelated to that of the ranks.
	IsScattered bool `json:"isScattered"`
}

func (i items) makeID(rank int) string {
	if i.IsScattered {
		rank = int(uint32(rank) * 0x9e3779b1)
	}
	return fmt.Sprintf("%s/%010d", i.Group, rank)
}

func (i items) slice(start, count int) items {
	i.Start, i.Count = start, count
	return i
}

// sumOver returns the sum of visit over the rows, in order of rank.
func (i items) sumOver(visit func(rank int, id string) (int, error)) (sum int, _ error) {
	for rank := i.Start; rank < i.Start+i.Count; rank++ {
		term, err := visit(rank, i.makeID(rank))
		if err != nil {
			return 0, err
		}
		sum += term
	}
	return sum, nil
}

func sumAmounts(rows []item, err error) (sum int, _ error) {
	for index := range rows {
		sum += rows[index].Amount
	}
	return sum, err
}

func getAmount(row *item, err error) (int, error) {
	if row == nil {
		return 0, err
	}
	return row.Amount, nil
}

// NewApp returns the Go functions, which the servers of a run must have compiled in.
func NewApp() *readset.App {
	app := readset.NewApp()
	table := readset.NewTable[item](app, "goItems", "id")
	byRank := table.NewIndex("by_rank", "group", "rank")

	scanItems := func(ctx *readset.QueryContext, args items) ([]item, error) {
		return table.Query(ctx).Gte(args.makeID(args.Start)).Lt(args.Group + "0").Take(args.Count)
	}
	readset.Query(app, "go:list", scanItems)
	readset.Query(app, "go:sumScan", func(ctx *readset.QueryContext, args items) (int, error) {
		return sumAmounts(scanItems(ctx, args))
	})
	readset.Query(app, "go:sumIndex", func(ctx *readset.QueryContext, args items) (int, error) {
		return sumAmounts(byRank.Query(ctx).Eq(args.Group).Gte(args.Start).Take(args.Count))
	})
	readset.Query(app, "go:sumChain", func(ctx *readset.QueryContext, args items) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) { return getAmount(table.Get(ctx, id)) })
	})

	readset.Mutation(app, "go:insert", func(ctx *readset.MutationContext, args items) (int, error) {
		return args.sumOver(func(rank int, id string) (int, error) {
			return 1, table.Insert(ctx, &item{ID: id, Group: args.Group, Rank: rank, Amount: 1, Text: itemText})
		})
	})
	readset.Mutation(app, "go:increment", func(ctx *readset.MutationContext, args items) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) {
			amount, err := getAmount(table.Get(ctx, id))
			if err != nil {
				return 0, err
			}
			return amount + 1, table.Patch(ctx, readset.Fields{"amount": amount + 1}, id)
		})
	})
	readset.Mutation(app, "go:remove", func(ctx *readset.MutationContext, args items) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) { return 1, table.Delete(ctx, id) })
	})
	return app
}
