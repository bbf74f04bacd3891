package readset_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

var patchSeedCount = flag.Uint64("patch-seeds", 4, "number of seeds of TestPatchesEqualRuns and TestPatchesThroughSubqueriesEqualRuns")

type meter struct {
	Site    string                 `json:"site"`
	Number  readset.Field[int]     `json:"number"`
	Label   readset.Field[string]  `json:"label"`
	Level   readset.Field[float64] `json:"level"`
	IsOn    readset.Field[bool]    `json:"isOn"`
	Zone    readset.Field[int64]   `json:"zone"`
	Note    readset.Field[string]  `json:"note,omitzero"`
	Owner   *readset.Field[string] `json:"owner"`
	Unit    string                 `json:"unit"`
	History []readset.Field[int]   `json:"history"`
}

// liveApp is an app with a table of meters, and a scheduler for its queries.
type liveApp struct {
	*readset.App
	t         *testing.T
	meters    *readset.Table[meter]
	byZone    *readset.Index[meter]
	node      *catalogtest.Node
	scheduler *scheduler.Scheduler
	registry  *prometheus.Registry

	initialPatchCheckCount uint64
}

func newLiveApp(t *testing.T) *liveApp {
	a := &liveApp{App: readset.NewApp(), t: t, registry: prometheus.NewRegistry()}
	a.meters = readset.NewTable[meter](a.App, "meters", "site", "number")
	a.byZone = a.meters.NewIndex("by_zone", "zone")
	readset.Mutation(a.App, "meters:put", func(ctx *readset.MutationContext, row meter) (any, error) { return nil, a.meters.Put(ctx, &row) })
	readset.Mutation(a.App, "meters:delete", func(ctx *readset.MutationContext, row meter) (any, error) {
		if found, err := a.meters.Get(ctx, row.Site, row.Number); found == nil {
			return nil, err
		}
		return nil, a.meters.Delete(ctx, row.Site, row.Number)
	})
	return a
}

func (a *liveApp) start(patchCheckInterval uint64) {
	system := host.NewSystem()
	store := kvtest.NewStore(system)
	a.node = catalogtest.StartApp(a.t, store, a.App)
	pool := batch.NewPool(system, 4, store.Flush)
	a.scheduler = scheduler.New(scheduler.Config{
		Host: system, Store: store, Cache: a.node.Cache, Catalog: a.node.Catalog, Pool: pool, Registerer: a.registry, PatchCheckInterval: patchCheckInterval,
		InitialPatchCheckCount: a.initialPatchCheckCount,
	})
	a.t.Cleanup(pool.Close)
	a.t.Cleanup(a.scheduler.Close)
}

func (a *liveApp) mutate(name string, row meter) {
	row.History = append([]readset.Field[int]{}, row.History...)
	arguments, err := json.Marshal(row)
	require.NoError(a.t, err)
	a.node.MustCall(a.t, name, string(arguments))
}

type discardingSink struct{}

func (discardingSink) DeliverResult(*scheduler.Result, kv.Timestamp, time.Duration) {}
func (discardingSink) DeliverStale(string)                                          {}
func (discardingSink) DeliverError(*function.Error, bool)                           {}

// subscribe returns a function that waits for the current result of the subscription, or for what it has thrown.
func (a *liveApp) subscribe(request scheduler.Request) (getResult func() string) {
	_, err := a.scheduler.Subscribe(request, discardingSink{})
	require.NoError(a.t, err)
	getResult = func() string {
		result, _, err := a.scheduler.Query(request, time.Minute)
		require.NoError(a.t, err)
		if result.Thrown != nil {
			return result.Thrown.Message
		}
		return string(result.Value)
	}
	getResult()
	getResult() // follows the registration of the read set
	return getResult
}

func newCall(name, arguments string) scheduler.Request {
	return scheduler.Request{Function: name, Arguments: []byte(arguments)}
}

func (a *liveApp) getCount(name string) int {
	families, err := a.registry.Gather()
	require.NoError(a.t, err)
	for _, family := range families {
		if family.GetName() == "readset_query_"+name+"_total" {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	require.FailNow(a.t, "no such counter", name)
	return 0
}

func newMeter(label string, level float64) meter {
	return meter{Site: "a", Label: readset.NewField(label), Level: readset.NewField(level)}
}

func TestCopiedFieldIsPatchedAndAFieldThatWasReadIsNot(t *testing.T) {
	a := newLiveApp(t)
	type view struct {
		Label  readset.Field[string] `json:"label"`
		IsHigh bool                  `json:"isHigh"`
	}
	readset.Query(a.App, "meters:view", func(ctx *readset.QueryContext, _ struct{}) (view, error) {
		row, err := a.meters.Get(ctx, "a", 0)
		if err != nil {
			return view{}, err
		}
		return view{row.Label, row.Level.Get() > 5}, nil
	})
	a.start(1000)
	a.mutate("meters:put", newMeter("first", 1))
	getResult := a.subscribe(newCall("meters:view", "{}"))
	runCount := a.getCount("runs")
	for _, label := range []string{"second", "", "a longer label"} {
		a.mutate("meters:put", newMeter(label, 1))
		require.JSONEq(t, `{"label":"`+label+`","isHigh":false}`, getResult())
	}
	require.Equal(t, runCount, a.getCount("runs"))
	require.Equal(t, 1, a.getCount("patch_checks"))

	a.mutate("meters:put", newMeter("last", 9))
	require.JSONEq(t, `{"label":"last","isHigh":true}`, getResult())
	require.Equal(t, runCount+1, a.getCount("runs"))
	require.NotNil(t, a.scheduler.GetStatistics().Functions[0].Obstacle)
}

func TestMissedReadTurnsPatchingOffAndCorrectsEveryResult(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:peek", func(ctx *readset.QueryContext, _ struct{ Index int }) (string, error) {
		row, err := a.meters.Get(ctx, "a", 0)
		if err != nil {
			return "", err
		}
		return reflect.ValueOf(row.Label).Field(0).FieldByName("value").String(), nil
	})
	a.start(4)
	a.mutate("meters:put", newMeter("first", 1))
	var subscriptions []func() string
	for index := range 5 {
		subscriptions = append(subscriptions, a.subscribe(newCall("meters:peek", fmt.Sprintf(`{"Index":%d}`, index))))
	}
	waitForAll := func(expected string) {
		for _, getResult := range subscriptions {
			require.Eventually(t, func() bool { return getResult() == expected }, time.Minute, time.Millisecond)
		}
	}
	a.mutate("meters:put", newMeter("first", 2)) // the next three patches are not checked
	waitForAll(`"first"`)
	a.mutate("meters:put", newMeter("second", 2))
	waitForAll(`"second"`)
	require.Positive(t, a.getCount("patch_mismatches"))

	patchCount := a.getCount("patches")
	a.mutate("meters:put", newMeter("third", 2))
	waitForAll(`"third"`)
	require.Equal(t, patchCount, a.getCount("patches"))
}

const meterCount = 12

var (
	meterSites  = []string{"a", "b"}
	meterLabels = []string{"", "x", "a \"quoted\"\n\\ label", "<é\u2028😀>", strings.Repeat("long ", 60)}
	meterLevels = []float64{0, -1, 0.1, 1e21, 1e-7, 1 << 40}
)

func pickOne[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

// generatedStep is the output of one read of a generated query.
type generatedStep struct {
	Rows     []meter                 `json:"rows"`
	Labels   []readset.Field[string] `json:"labels"`
	Level    *readset.Field[float64] `json:"level"`
	Computed []any                   `json:"computed"`
}

func (a *liveApp) readRandomRows(ctx *readset.QueryContext, random *rand.Rand, step *generatedStep) ([]meter, error) {
	site := pickOne(random, meterSites)
	selection := pickOne(random, []readset.Selection[meter]{
		a.meters.Query(ctx), a.meters.Query(ctx).Eq(site), a.meters.Query(ctx).Eq(site).Gte(random.IntN(meterCount)),
		a.meters.Query(ctx).In(meterSites), a.byZone.Query(ctx).Eq(random.IntN(2)),
	})
	if random.IntN(2) == 0 {
		selection = selection.Desc()
	}
	if random.IntN(4) == 0 {
		selection = selection.Filter(func(row *meter) bool { return row.IsOn.Get() })
	}
	switch count := 1 + random.IntN(4); random.IntN(4) {
	case 0:
		return selection.Collect()
	case 1:
		return selection.Take(count)
	case 2:
		page, err := selection.Paginate(readset.PaginationOptions{NumItems: count})
		step.Computed = append(step.Computed, page.ContinueCursor, page.IsDone)
		return page.Rows, err
	}
	keys := []readset.Key{{site, random.IntN(meterCount)}, {site, random.IntN(meterCount)}}
	joined, err := readset.Join(ctx, a.meters, keys, func(key *readset.Key) readset.Key { return *key })
	var rows []meter
	for _, row := range joined {
		if row != nil {
			rows = append(rows, *row)
		}
	}
	return rows, err
}

// runGeneratedQuery is a different function for each seed.
func (a *liveApp) runGeneratedQuery(ctx *readset.QueryContext, args struct{ Seed uint64 }) ([]generatedStep, error) {
	random := rand.New(rand.NewPCG(args.Seed, 0))
	steps := make([]generatedStep, 1+random.IntN(3))
	for index := range steps {
		step := &steps[index]
		rows, err := a.readRandomRows(ctx, random, step)
		if err != nil {
			return nil, err
		}
		use := random.IntN(10)
		if use == 0 {
			slices.SortStableFunc(rows, func(a, b meter) int { return cmp.Compare(a.Level.Get(), b.Level.Get()) })
		}
		for _, row := range rows {
			switch use {
			case 0, 1, 2:
				step.Rows = append(step.Rows, row)
			case 3:
				step.Computed = append(step.Computed, map[string]any{"label": row.Label})
			case 4:
				step.Computed = append(step.Computed, fmt.Sprintf("%5.2f %v", row.Level, row.Number))
			case 5:
				if row.Level.Get() < 0 {
					return nil, readset.NewError("negative", row.Label)
				}
			case 6:
				step.Computed = append(step.Computed, len(rows))
			default:
				step.Labels, step.Level = append(step.Labels, row.Label, row.Note, row.Label), &row.Level
			}
		}
	}
	return steps, nil
}

func changeRandomField(random *rand.Rand, row *meter) {
	switch label := readset.NewField(pickOne(random, meterLabels)); random.IntN(12) {
	case 0:
		row.IsOn = readset.NewField(!row.IsOn.Get())
	case 1:
		row.Zone = readset.NewField(random.Int64N(2))
	case 2:
		row.Note = label
	case 3:
		row.Owner = pickOne(random, []*readset.Field[string]{nil, &label})
	case 4:
		row.Unit = label.Get()
	case 5:
		row.History = []readset.Field[int]{readset.NewField(random.IntN(3))}
	case 6, 7, 8:
		row.Level = readset.NewField(pickOne(random, meterLevels))
	default:
		row.Label = label
	}
}

func (a *liveApp) writeRandomMeter(random *rand.Rand, rows []meter) {
	index := random.IntN(len(rows))
	rows[index].Site, rows[index].Number = meterSites[index/meterCount], readset.NewField(index%meterCount)
	changeRandomField(random, &rows[index])
	a.mutate(pickOne(random, []string{"meters:put", "meters:put", "meters:put", "meters:delete"}), rows[index])
}

// The scheduler compares each patch with a run.
func TestPatchesEqualRuns(t *testing.T) {
	for seed := range *patchSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const queryCount, writeCount = 40, 200
			a := newLiveApp(t)
			readset.Query(a.App, "meters:generated", a.runGeneratedQuery)
			a.start(1)
			var subscriptions []func() string
			for index := range uint64(queryCount) {
				subscriptions = append(subscriptions, a.subscribe(newCall("meters:generated", fmt.Sprintf(`{"Seed":%d}`, seed*queryCount+index))))
			}
			random := rand.New(rand.NewPCG(seed, 1))
			var rows [2 * meterCount]meter
			for range writeCount {
				a.writeRandomMeter(random, rows[:])
				for _, getResult := range subscriptions[:random.IntN(queryCount)] { // the others may coalesce commits
					getResult()
				}
			}
			t.Logf("%d patches", a.getCount("patch_checks"))
			require.Greater(t, a.getCount("patch_checks"), writeCount/2)
			require.Zero(t, a.getCount("patch_mismatches"))
		})
	}
}

func TestFieldHasTheSchemaOfItsValue(t *testing.T) {
	a := newLiveApp(t)
	a.start(1)
	_, err := a.node.Call("meters:put", `{"site":"a","number":0.5,"label":"","level":0,"isOn":true,"zone":0,"unit":"","history":[]}`)
	require.ErrorContains(t, err, "number")

	app := readset.NewApp()
	readset.NewTable[struct {
		Note readset.Field[string] `json:"note,omitempty"` //nolint:modernize // the mistake under test
	}](app, "notes")
	_, err = app.Build()
	require.ErrorContains(t, err, `use "omitzero"`)
}

func buildWithResult[Result any]() error {
	app := readset.NewApp()
	readset.Query(app, "results:get", func(*readset.QueryContext, struct{}) (_ Result, _ error) { return })
	_, err := app.Build()
	return err
}

type omittedLevel struct {
	Inner struct{ Level readset.Field[float64] } `json:"inner,omitzero"`
}

func TestTagOptionsThatWouldMistreatAFieldOfAResultAreRefused(t *testing.T) {
	require.ErrorContains(t, buildWithResult[map[string][]*omittedLevel](), `field "inner": the tag option "omitzero"`)
	require.ErrorContains(t, buildWithResult[struct {
		Count readset.Field[int64] `json:"count,string"` //nolint:staticcheck // the mistake under test
	}](), `field "count": the tag options`)
	require.NoError(t, buildWithResult[[]meter]())
}

func TestResultDoesNotDependOnWhetherTheRunIsTraced(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:level", func(ctx *readset.QueryContext, _ struct{}) (any, error) {
		var result omittedLevel
		row, err := a.meters.Get(ctx, "a", 0)
		if err == nil {
			result.Inner.Level = row.Level
		}
		return result, err
	})
	a.start(1)
	a.mutate("meters:put", newMeter("zero", 0))
	require.Equal(t, a.node.MustCall(t, "meters:level", "{}"), a.subscribe(newCall("meters:level", "{}"))())
}

func TestInvalidTextInANestedFieldIsRefused(t *testing.T) {
	type contact struct{ Name readset.Field[string] }
	type driver struct {
		ID      int `json:"id"`
		Contact contact
	}
	a := newLiveApp(t)
	drivers := readset.NewTable[driver](a.App, "drivers", "id")
	invalid := contact{readset.NewField("M\xfcller")}
	readset.Mutation(a.App, "drivers:put", func(ctx *readset.MutationContext, _ struct{}) (string, error) {
		_, scheduleErr := ctx.RunAfter(time.Hour, "drivers:notify", invalid)
		return fmt.Sprint(drivers.Put(ctx, &driver{Contact: invalid}), scheduleErr), drivers.Put(ctx, &driver{Contact: contact{readset.NewField("\uFFFD")}})
	})
	readset.InternalMutation(a.App, "drivers:notify", func(*readset.MutationContext, contact) (bool, error) { return true, nil })
	a.start(1)
	require.Equal(t, 2, strings.Count(a.node.MustCall(t, "drivers:put", "{}"), "not valid Unicode"))
}
