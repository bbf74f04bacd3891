package indexload

import (
	"fmt"
	"math/rand/v2"

	"github.com/readset/readset"
)

// NodeCommand is the subcommand of this executable that runs the readset command line with the functions of NewApp.
const NodeCommand = "readset-with-index-functions"

const (
	depotCount = 1000
	cityCount  = 100
	wordCount  = 20_000
	pageSize   = 25
	// plainTable has no index. The other tables are named after their workloads.
	plainTable = "plain"
)

// load is a row. Its fields follow from ID and Version.
type load struct {
	ID        int     `json:"id"`
	Version   int     `json:"version"` // 0, or the number of the write
	State     string  `json:"state"`
	Depot     int     `json:"depot"`
	Rate      float64 `json:"rate"`
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	Shipper   string  `json:"shipper"`
}

func newRandom(first, second int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(first)*0x9e3779b97f4a7c15, uint64(second)))
}

// drawSkewed returns a number below count. The first hundredth has a tenth of the probability.
func drawSkewed(random *rand.Rand, count int) int {
	fraction := random.Float64()
	return int(fraction * fraction * float64(count))
}

func drawWord(random *rand.Rand) string {
	letters, word := newRandom(drawSkewed(random, wordCount), -1), make([]byte, 7)
	for index := range word {
		word[index] = 'a' + byte(letters.IntN(26))
	}
	return string(word)
}

// newLoad keeps the depot of a row in all versions, and its position within about 100 m.
func newLoad(id, version int) load {
	fixed, changing := newRandom(id, -2), newRandom(id, version)
	city := newRandom(drawSkewed(fixed, cityCount), -3)
	return load{
		ID: id, Version: version, State: "open", Depot: drawSkewed(fixed, depotCount), Rate: float64(changing.IntN(20_000)) / 4,
		Latitude:  26 + 22*city.Float64() + 0.3*fixed.NormFloat64() + changing.Float64()/1000,
		Longitude: -122 + 50*city.Float64() + 0.3*fixed.NormFloat64() + changing.Float64()/1000,
		Shipper:   fmt.Sprintf("%s %s LD-%d", drawWord(changing), drawWord(changing), id),
	}
}

// write is the argument of loads:put, which writes Count rows from ID on.
type write struct {
	Table    string `json:"table"`
	ID       int    `json:"id"`
	Count    int    `json:"count"`
	Version  int    `json:"version"`
	IsUpdate bool   `json:"isUpdate"` // the rows exist
}

// selector is the argument of every query.
type selector struct {
	Depots []int         `json:"depots,omitempty"`
	Center readset.Point `json:"center"`
	Text   string        `json:"text"`
}

// result is the value of every query.
type result struct {
	Rows   []load  `json:"rows,omitempty"`
	Cursor string  `json:"cursor,omitempty"`
	Count  int     `json:"count,omitzero"`
	Sum    float64 `json:"sum,omitzero"`
}

// NewApp returns an app with one table and one query for each workload.
func NewApp() *readset.App {
	app, tables := readset.NewApp(), map[string]*readset.Table[load]{}
	app.Version = "1"
	for _, name := range append(ListWorkloadNames(), plainTable) {
		tables[name] = readset.NewTable[load](app, name, "id")
	}
	readset.Mutation(app, "loads:put", func(ctx *readset.MutationContext, args write) (_ any, err error) {
		for id := args.ID; id < args.ID+args.Count && err == nil; id++ {
			if row := newLoad(id, args.Version); args.IsUpdate {
				err = tables[args.Table].Replace(ctx, &row)
			} else {
				err = tables[args.Table].Put(ctx, &row)
			}
		}
		return nil, err
	})
	byDepot := tables["boards"].NewIndex("by_depot", "depot", "state", "version")
	readset.Query(app, "loads:boards", func(ctx *readset.QueryContext, args selector) (result, error) {
		page, err := byDepot.Query(ctx).In(args.Depots).Eq("open").Desc().Paginate(readset.PaginationOptions{NumItems: pageSize})
		return result{Rows: page.Rows, Cursor: page.ContinueCursor}, err
	})
	perState := tables["total"].NewAggregateIndex("per_state", []string{"state"}, "rate")
	readset.Query(app, "loads:total", func(ctx *readset.QueryContext, _ selector) (total result, err error) {
		if total.Count, err = perState.Query(ctx).Eq("open").Count(); err == nil {
			total.Sum, err = perState.Query(ctx).Eq("open").Sum("rate")
		}
		return total, err
	})
	byPosition := tables["nearest"].NewGeoIndex("by_position", "latitude", "longitude", "state")
	readset.Query(app, "loads:nearest", func(ctx *readset.QueryContext, args selector) (result, error) {
		rows, err := byPosition.Near(ctx, args.Center).Eq("open").Take(pageSize)
		return result{Rows: rows}, err
	})
	byShipper := tables["search"].NewSearchIndex("by_shipper", "shipper", "state")
	readset.Query(app, "loads:search", func(ctx *readset.QueryContext, args selector) (result, error) {
		rows, err := byShipper.Search(ctx, args.Text).Eq("open").Take(pageSize)
		return result{Rows: rows}, err
	})
	return app
}
