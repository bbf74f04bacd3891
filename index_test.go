package readset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

type destination struct {
	Zip     string    `json:"zip"`
	Floor   *int      `json:"floor,omitzero"`
	Gate    *int      `json:"gate"`
	Note    string    `json:"note,omitempty"`
	Due     time.Time `json:"due"`
	DepotID int       `json:"depotId,string"`
}

type shipment struct {
	ID        int                `json:"id"`
	Reference *string            `json:"reference"`
	State     state              `json:"state"`
	Tags      []state            `json:"tags,omitempty"`
	Drop      *destination       `json:"drop"`
	Origin    position           `json:"origin,omitzero"`
	Route     []position         `json:"route"`
	Crew      map[string]*string `json:"crew"`
}

func TestUniqueNestedAndArrayIndexes(t *testing.T) {
	app, f := readset.NewApp(), &fixture{t: t}
	app.Version = "1"
	shipments := readset.NewTable[shipment](app, "shipments", "id")
	byReference := shipments.NewUniqueIndex("by_reference", "reference")
	byZip, byTag := shipments.NewIndex("by_zip", "drop.zip", "drop.floor"), shipments.NewIndex("by_tag", "state", "tags")
	readset.Mutation(app, "test:run", func(ctx *readset.MutationContext, _ struct{}) (any, error) { return f.body(ctx) })
	f.Node = catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
	f.check(func(ctx *readset.MutationContext) {
		for _, row := range []shipment{
			{ID: 1, Reference: new("r1"), State: "open", Tags: []state{"a", "b", "a"}, Drop: &destination{Zip: "60601"}},
			{ID: 2, State: "done", Tags: []state{"a"}, Drop: &destination{Zip: "60601", Floor: new(0)}},
			{ID: 3, State: "open", Tags: []state{"a"}},
		} {
			require.NoError(t, shipments.Insert(ctx, &row))
		}
	})
	f.check(func(ctx *readset.MutationContext) {
		requireIDs := func(selection readset.Selection[shipment], expected ...int) {
			var ids []int
			for row, err := range selection.All() {
				require.NoError(t, err)
				ids = append(ids, row.ID)
			}
			require.Equal(t, expected, ids)
		}
		requireIDs(byReference.Query(ctx).Eq("r1"), 1)
		requireIDs(byReference.Query(ctx).Eq(nil), 2, 3)
		requireIDs(byZip.Query(ctx).Eq("60601", nil), 1)
		requireIDs(byZip.Query(ctx).Eq("60601").Gte(0), 2)
		requireIDs(byTag.Query(ctx).Eq("open").Contains("a"), 1, 3)
		requireIDs(byTag.Query(ctx).In([]state{"open", "done"}).Contains("a").Desc(), 3, 2, 1)
		requireIDs(shipments.Query(ctx).In(3, 1, 3), 1, 3)
		requireIDs(shipments.Query(ctx).In([]int(nil)))
		_, err := byTag.Query(ctx).Eq("open", "a").Collect()
		require.ErrorContains(t, err, "with contains")
	})
	_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
		return nil, shipments.Put(ctx, &shipment{ID: 4, Reference: new("r1")})
	})
	require.ErrorContains(t, err, `duplicate in unique index "by_reference" of table "shipments": another row has the same "reference"`)
}

func TestIndexedPathThatWouldMissRowsIsRefused(t *testing.T) {
	for path, expected := range map[string]string{
		"drop.gate":       "stores nil as null",
		"crew.driver":     "give the map the element type string",
		"drop.note":       "is omitted with the zero value",
		"origin.latitude": "is omitted with the zero value",
		"drop.due":        "must be a string, bool",
		"drop.depotId":    "would not sort by its value",
		"drop.zap":        "is not declared",
		"route":           "or a slice of those",
		"route.latitude":  "not through arrays",
	} {
		app := &readset.App{Version: "1"}
		readset.NewTable[shipment](app, "shipments", "id").NewIndex("refused", path)
		_, err := app.Build()
		require.ErrorContains(t, err, expected, path)
	}
}

type offer struct {
	ID      int                   `json:"id"`
	State   state                 `json:"state"`
	Rate    *float64              `json:"rate"`
	Shipper readset.Field[string] `json:"shipper"`
	At      *readset.Point        `json:"at"`
}

func TestAggregateGeoAndSearchIndexes(t *testing.T) {
	app, f := readset.NewApp(), &fixture{t: t}
	app.Version = "1"
	offers := readset.NewTable[offer](app, "offers", "id")
	totals, byShipper := offers.NewAggregateIndex("totals", []string{"state"}, "rate"), offers.NewSearchIndex("by_shipper", "shipper", "state")
	byPosition := offers.NewGeoIndex("by_position", "at.latitude", "at.longitude", "state")
	readset.Mutation(app, "test:run", func(ctx *readset.MutationContext, _ struct{}) (any, error) { return f.body(ctx) })
	f.Node = catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
	f.check(func(ctx *readset.MutationContext) {
		for _, row := range []offer{
			{ID: 1, State: "open", Rate: new(0.5), Shipper: readset.NewField("Acme LD-48213"), At: &readset.Point{Latitude: 41, Longitude: -87}},
			{ID: 2, State: "done", Rate: new(2.0), Shipper: readset.NewField("Acme"), At: &readset.Point{Latitude: 42, Longitude: -87}},
			{ID: 3, State: "open"},
		} {
			require.NoError(t, offers.Insert(ctx, &row))
		}
	})
	f.check(func(ctx *readset.MutationContext) {
		requireIDs := func(selection readset.Selection[offer], expected ...int) {
			rows, err := selection.Take(5)
			require.NoError(t, err)
			require.Len(t, rows, len(expected))
			for position, row := range rows {
				require.Equal(t, expected[position], row.ID)
			}
		}
		center := readset.Point{Latitude: 43, Longitude: -87}
		requireIDs(byPosition.Near(ctx, center), 2, 1)
		requireIDs(byPosition.Near(ctx, center).Eq("open"), 1)
		requireIDs(byPosition.WithinRadius(ctx, center, 112_000), 2)
		requireIDs(byPosition.Within(ctx, readset.Rectangle{South: 40, West: -90, North: 41, East: -80}), 1)
		requireIDs(byShipper.Search(ctx, "acm"), 2, 1)
		requireIDs(byShipper.Search(ctx, "48213").In("open", "done"), 1)
		count, err := totals.Query(ctx).Eq("open").Count()
		require.NoError(t, err)
		require.Equal(t, 2, count)
		sum, err := totals.Query(ctx).Gte("done").Sum("rate")
		require.NoError(t, err)
		require.InDelta(t, 2.5, sum, 0)
		all := totals.Query(ctx)
		var counts []int
		for _, aggregation := range []readset.Aggregation[offer]{
			all.In("open", "done", "late"), all.In([]string{"done"}), all.Gt("done"), all.Gt("open"), all.Lt("open"), all.Lte("open"),
		} {
			count, err := aggregation.Count()
			require.NoError(t, err)
			counts = append(counts, count)
		}
		require.Equal(t, []int{3, 1, 2, 0, 1, 3}, counts)
		_, err = byShipper.Search(ctx, "a").Gt("open").First()
		require.ErrorContains(t, err, "no bound")
	})
}

// The function only copies the field. The text is too long for a signature, so its entry for "pump" stays the same, and its entry for
// "north" is beyond those that the search reads.
func TestSearchedFieldIsNotPatched(t *testing.T) {
	const filler = " aa bb cc dd ee ff gg hh ii jj kk ll mm oo qq rr tt uu vv ww xx yy zz 11 22 33 44 55 66 77 88 99"
	a := newLiveApp(t)
	byLabel := a.meters.NewSearchIndex("by_label", "label")
	readset.Query(a.App, "meters:find", func(ctx *readset.QueryContext, _ struct{}) (labels []readset.Field[string], _ error) {
		rows, err := byLabel.Search(ctx, "north pu").Take(1)
		for _, row := range rows {
			labels = append(labels, row.Label)
		}
		return labels, err
	})
	a.start(1 << 40)
	for number := range 40 {
		other := newMeter("north", 0)
		other.Number = readset.NewField(1 + number)
		a.mutate("meters:put", other)
	}
	a.mutate("meters:put", newMeter("north pump"+filler, 0))
	getResult := a.subscribe(newCall("meters:find", "{}"))
	require.Contains(t, getResult(), "north pump")
	for level := range 2 { // a run checks the first patch
		a.mutate("meters:put", newMeter("north pump"+filler, float64(1+level)))
		require.Contains(t, getResult(), "north pump")
	}
	require.Positive(t, a.getCount("patches"))
	a.mutate("meters:put", newMeter("south pump"+filler, 2))
	require.NotContains(t, getResult(), "pump")
}
