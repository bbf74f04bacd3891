// Package itemapp holds functions on one table of plain rows, in Go and in TypeScript, for the benchmarks
// that go beyond the dispatch app. A function is named LANGUAGE:NAME.
package itemapp

import (
	"embed"
	"fmt"
	"io/fs"
	"strings"

	"github.com/readset/readset"
)

//go:embed app/*.ts
var typeScriptSources embed.FS

// GetTypeScriptSources returns the app directory of the TypeScript version.
func GetTypeScriptSources() fs.FS {
	directory, err := fs.Sub(typeScriptSources, "app")
	if err != nil {
		panic(fmt.Sprintf("open the embedded directory app: %v", err))
	}
	return directory
}

// ListIndexes returns the indexes that the functions of a language use, as "table" or "table.index".
func ListIndexes(language string) []string {
	return []string{language + "Items", language + "Items.by_rank"}
}

// Item is a row of about 200 bytes. A new one has the amount 1.
type Item struct {
	ID     string `json:"id"`
	Group  string `json:"group"`
	Rank   int    `json:"rank"`
	Amount int    `json:"amount"`
	Text   string `json:"text"`
}

var itemText = strings.Repeat("x", 160)

// Range is the argument of the functions: Count rows of Group, with ranks from Start on.
type Range struct {
	Group string `json:"group"`
	Start int    `json:"start"`
	Count int    `json:"count"`
	// IsScattered makes the order of the ids unrelated to that of the ranks.
	IsScattered bool `json:"isScattered"`
}

func (i Range) makeID(rank int) string {
	if i.IsScattered {
		rank = int(uint32(rank) * 0x9e3779b1)
	}
	return fmt.Sprintf("%s/%010d", i.Group, rank)
}

// Slice returns other rows of the same group.
func (i Range) Slice(start, count int) Range {
	i.Start, i.Count = start, count
	return i
}

// sumOver returns the sum of visit over the rows, in order of rank.
func (i Range) sumOver(visit func(rank int, id string) (int, error)) (sum int, _ error) {
	for rank := i.Start; rank < i.Start+i.Count; rank++ {
		term, err := visit(rank, i.makeID(rank))
		if err != nil {
			return 0, err
		}
		sum += term
	}
	return sum, nil
}

// SumAmounts passes err through.
func SumAmounts(rows []Item, err error) (sum int, _ error) {
	for index := range rows {
		sum += rows[index].Amount
	}
	return sum, err
}

func getAmount(row *Item, err error) (int, error) {
	if row == nil {
		return 0, err
	}
	return row.Amount, nil
}

// spin computes for Count units of work. Its reads let the server stop it at the time limit.
func spin(ctx readset.Context, table *readset.Table[Item], args Range) (int, error) {
	const iterationsPerUnit = 20_000
	state := uint32(1)
	for range args.Count {
		for range iterationsPerUnit {
			state = state*1664525 + 1013904223
		}
		if _, err := table.Get(ctx, args.makeID(args.Start)); err != nil {
			return 0, err
		}
	}
	// The state is always odd after an even number of iterations, which the compiler does not know.
	return args.Count * int(state&1), nil
}

// AddFunctions adds the Go version to app.
func AddFunctions(app *readset.App) {
	table := readset.NewTable[Item](app, "goItems", "id")
	byRank := table.NewIndex("by_rank", "group", "rank")
	addActions(app, table)

	selectFrom := func(ctx readset.Context, args Range) readset.Selection[Item] {
		return table.Query(ctx).Gte(args.makeID(args.Start)).Lt(args.Group + "0")
	}
	scanItems := func(ctx *readset.QueryContext, args Range) ([]Item, error) {
		return selectFrom(ctx, args).Take(args.Count)
	}
	readset.Query(app, "go:list", scanItems)
	readset.Query(app, "go:sumScan", func(ctx *readset.QueryContext, args Range) (int, error) {
		return SumAmounts(scanItems(ctx, args))
	})
	readset.Query(app, "go:sumFourScans", func(ctx *readset.QueryContext, args Range) (int, error) {
		return args.Slice(0, 4).sumOver(func(int, string) (int, error) { return SumAmounts(scanItems(ctx, args)) })
	})
	readset.Query(app, "go:sumIndex", func(ctx *readset.QueryContext, args Range) (int, error) {
		return SumAmounts(byRank.Query(ctx).Eq(args.Group).Gte(args.Start).Take(args.Count))
	})
	readset.Query(app, "go:sumChain", func(ctx *readset.QueryContext, args Range) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) { return getAmount(table.Get(ctx, id)) })
	})

	readset.Query(app, "go:spinQuery", func(ctx *readset.QueryContext, args Range) (int, error) { return spin(ctx, table, args) })

	insert := func(ctx *readset.MutationContext, args Range) (int, error) {
		return args.sumOver(func(rank int, id string) (int, error) {
			return 1, table.Insert(ctx, &Item{ID: id, Group: args.Group, Rank: rank, Amount: 1, Text: itemText})
		})
	}
	increment := func(ctx *readset.MutationContext, args Range) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) {
			amount, err := getAmount(table.Get(ctx, id))
			if err != nil {
				return 0, err
			}
			return amount + 1, table.Patch(ctx, readset.Fields{"amount": amount + 1}, id)
		})
	}
	readset.Mutation(app, "go:insert", insert)
	readset.Mutation(app, "go:increment", increment)
	readset.Mutation(app, "go:remove", func(ctx *readset.MutationContext, args Range) (int, error) {
		return args.sumOver(func(_ int, id string) (int, error) { return 1, table.Delete(ctx, id) })
	})
	// race returns 0 if the row exists. Otherwise it inserts the row, and increments the group's first.
	readset.Mutation(app, "go:race", func(ctx *readset.MutationContext, args Range) (int, error) {
		if existing, err := table.Get(ctx, args.makeID(args.Start)); err != nil || existing != nil {
			return 0, err
		}
		if _, err := insert(ctx, args); err != nil {
			return 0, err
		}
		return increment(ctx, args.Slice(0, 1))
	})
	// takeHead deletes the first row from Start on, and returns its rank, or -1.
	readset.Mutation(app, "go:takeHead", func(ctx *readset.MutationContext, args Range) (int, error) {
		head, err := selectFrom(ctx, args).First()
		if head == nil {
			return -1, err
		}
		return head.Rank, table.Delete(ctx, head.ID)
	})
	readset.Mutation(app, "go:spinMutation", func(ctx *readset.MutationContext, args Range) (int, error) { return spin(ctx, table, args) })
	readset.Mutation(app, "go:countValues", func(_ *readset.MutationContext, args struct {
		Values []int `json:"values"`
	}) (int, error) {
		return len(args.Values), nil
	})
}
