package readset_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

func TestParentsShareASubqueryUnlessItReadsAClaimInWhichTheyDiffer(t *testing.T) {
	const callerCount = 200
	a := newLiveApp(t)
	var runCount atomic.Int64
	readset.InternalQuery(a.App, "meters:label", func(ctx *readset.QueryContext, args struct{ Site string }) (string, error) {
		runCount.Add(1)
		var role string
		_, _ = ctx.GetClaim("role", &role)
		row, err := a.meters.Get(ctx, args.Site, 0)
		if err != nil {
			return "", err
		}
		return role + " " + row.Label.Get(), nil
	})
	var results sync.Map // by subject; subscribe would run the subquery at a stamp of its own
	readset.Query(a.App, "meters:personal", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
		subject, _ := ctx.GetSubject()
		label, err := readset.RunQuery[string](ctx, "meters:label", map[string]string{"Site": "a"})
		results.Store(subject, label)
		return label, err
	})
	a.start(1)
	a.mutate("meters:put", newMeter("first", 1))
	roles := []string{"driver", "dispatcher"}
	for index := range callerCount {
		request := newCall("meters:personal", "{}")
		request.Identity = function.Identity{"sub": fmt.Sprintf(`"%d"`, index), "role": strconv.Quote(roles[index%2])}
		a.subscribe(request)
	}
	for _, label := range []string{"second", "third"} { // the second write hits read sets that were copied
		runCount.Store(0)
		a.mutate("meters:put", newMeter(label, 1))
		for index := range callerCount {
			require.Eventually(t, func() bool {
				result, _ := results.Load(strconv.Itoa(index))
				return result == roles[index%2]+" "+label
			}, time.Minute, time.Millisecond)
		}
		require.Less(t, runCount.Load(), int64(callerCount))
	}
}

func TestParentDependsOnTheClaimsOfItsSubquery(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "users:subject", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
		subject, _ := ctx.GetSubject()
		return subject, nil
	})
	readset.Query(a.App, "users:wrapped", func(ctx *readset.QueryContext, _ struct{}) ([]readset.RawResult, error) {
		result, err := readset.RunQuery[readset.RawResult](ctx, "users:subject", nil)
		return []readset.RawResult{result, {}}, err
	})
	a.start(1)
	for _, subject := range []string{`"ann"`, `"bob"`} {
		request := newCall("users:wrapped", "{}")
		request.Identity = function.Identity{"sub": subject}
		require.Equal(t, "["+subject+",null]", a.subscribe(request)())
	}
}

func TestSubqueryOfAMutationSeesItsWrites(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:list", func(ctx *readset.QueryContext, _ struct{}) ([]meter, error) { return a.byZone.Query(ctx).Collect() })
	readset.Mutation(a.App, "meters:add", func(ctx *readset.MutationContext, _ struct{}) (int, error) {
		if err := a.meters.Insert(ctx, new(newMeter("new", 1))); err != nil {
			return 0, err
		}
		rows, err := readset.RunQuery[[]meter](ctx, "meters:list", nil)
		return len(rows), err
	})
	a.start(1)
	require.Equal(t, "1", a.node.MustCall(t, "meters:add", "{}"))
}

func TestErrorsOfSubqueries(t *testing.T) {
	a := newLiveApp(t)
	type step struct{ Count, Step int }
	readset.Query(a.App, "calls:recurse", func(ctx *readset.QueryContext, args step) (string, error) {
		if args.Count > 0 {
			_, _ = readset.RunQuery[string](ctx, "calls:recurse", step{args.Count - args.Step, args.Step})
		}
		return "done", nil
	})
	readset.Query(a.App, "calls:refuse", func(*readset.QueryContext, struct{}) (any, error) { return nil, readset.NewError("refused", []int{7}) })
	readset.Query(a.App, "calls:panic", func(*readset.QueryContext, struct{}) (any, error) { panic("secret") })
	readset.Query(a.App, "calls:catch", func(ctx *readset.QueryContext, args struct{ Name string }) (any, error) {
		_, err := readset.RunQuery[any](ctx, args.Name, nil)
		if refusal, isRefusal := errors.AsType[*readset.Error](err); isRefusal {
			return []any{refusal.Message, refusal.Data}, nil
		}
		return nil, err
	})
	a.start(1)
	for _, scenario := range [][3]string{
		{"calls:recurse", `{"Count":8,"Step":1}`, `"done"`},
		{"calls:recurse", `{"Count":9,"Step":1}`, "subqueries are nested deeper than the limit of 8: calls:recurse -> "},
		{"calls:recurse", `{"Count":1,"Step":0}`, "in a cycle, with the same arguments: calls:recurse -> calls:recurse"},
		{"calls:catch", `{"Name":"calls:refuse"}`, `["refused",[7]]`},
		{"calls:catch", `{"Name":"calls:panic"}`, "the function failed"},
		{"calls:catch", `{"Name":"calls:missing"}`, `cannot run "calls:missing": there is no such query`},
		{"calls:catch", `{"Name":"meters:put"}`, `cannot run "meters:put": there is no such query`},
		{"calls:catch", `{"Name":"calls:recurse"}`, `cannot run "calls:recurse": args`},
	} {
		require.Contains(t, a.subscribe(newCall(scenario[0], scenario[1]))(), scenario[2])
	}
}

// composedStep is the output of one subquery of a generated query.
type composedStep struct {
	Copies   []readset.RawResult `json:"copies"`
	Computed any                 `json:"computed"`
	Own      []generatedStep     `json:"own"`
}

type composedArguments struct{ Seed, Depth uint64 }

// runComposedQuery is a different function for each seed. Its subqueries have few seeds, so that parents share them.
func (a *liveApp) runComposedQuery(ctx *readset.QueryContext, args composedArguments) ([]composedStep, error) {
	random := rand.New(rand.NewPCG(args.Seed, args.Depth))
	steps := make([]composedStep, 1+random.IntN(2))
	for index := range steps {
		step, childSeed := &steps[index], args.Seed/100*100+random.Uint64N(6)
		name, arguments := "meters:generated", any(map[string]uint64{"Seed": childSeed})
		if args.Depth > 0 && random.IntN(2) == 0 {
			name, arguments = "meters:composed", composedArguments{childSeed, args.Depth - 1}
		}
		result, err := readset.RunQuery[readset.RawResult](ctx, name, arguments)
		switch use := random.IntN(12); {
		case err != nil:
			step.Computed = err.Error()
		case use == 0:
			step.Computed = map[string]any{"result": result}
		case use == 1:
			step.Computed = len(fmt.Sprint(result))
		case use == 2:
			step.Computed, _ = readset.RunQuery[any](ctx, name, arguments) // the first call has succeeded
		default:
			step.Copies = slices.Repeat([]readset.RawResult{result}, use%3)
		}
		if random.IntN(2) == 0 {
			step.Own, _ = a.runGeneratedQuery(ctx, struct{ Seed uint64 }{random.Uint64()}) // what it throws has no steps
		}
	}
	return steps, nil
}

// The scheduler checks no patch but the first, so parents also take the patched outcomes of other parents.
func TestPatchesThroughSubqueriesEqualRuns(t *testing.T) {
	for seed := range *patchSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const queryCount, writeCount = 20, 40
			a := newLiveApp(t)
			readset.Query(a.App, "meters:generated", a.runGeneratedQuery)
			readset.Query(a.App, "meters:composed", a.runComposedQuery)
			a.start(math.MaxUint64)
			formatArguments := func(index int) string { return fmt.Sprintf(`{"Seed":%d,"Depth":2}`, 100*seed+uint64(index)) }
			var subscriptions []func() string
			for index := range queryCount {
				subscriptions = append(subscriptions, a.subscribe(newCall("meters:composed", formatArguments(index))))
			}
			random := rand.New(rand.NewPCG(seed, 1))
			var rows [2 * meterCount]meter
			for range writeCount {
				a.writeRandomMeter(random, rows[:])
				for index, getResult := range subscriptions[:random.IntN(queryCount)] { // the others may coalesce commits
					require.Equal(t, a.node.MustCall(t, "meters:composed", formatArguments(index)), getResult())
				}
			}
			t.Logf("%d patches", a.getCount("patches"))
			require.Greater(t, a.getCount("patches"), writeCount/2)
			require.Zero(t, a.getCount("patch_mismatches"))
		})
	}
}

func TestParentsThatOnlyCopyASubqueryDoNotRunWhenItChanges(t *testing.T) {
	const parentCount = 600 // more than can wait for storage at once
	a := newLiveApp(t)
	var parentRunCount atomic.Int64
	readset.InternalQuery(a.App, "meters:list", func(ctx *readset.QueryContext, _ struct{}) ([]meter, error) { return a.byZone.Query(ctx).Collect() })
	readset.Query(a.App, "meters:personal", func(ctx *readset.QueryContext, _ struct{ Index int }) ([]readset.RawResult, error) {
		parentRunCount.Add(1)
		list, err := readset.RunQuery[readset.RawResult](ctx, "meters:list", nil)
		return []readset.RawResult{list}, err
	})
	a.start(math.MaxUint64)
	a.mutate("meters:put", newMeter("first", 1))
	var results [parentCount]lastResultSink
	for index := range results {
		request := newCall("meters:personal", fmt.Sprintf(`{"Index":%d}`, index))
		a.subscribe(request)
		_, err := a.scheduler.Subscribe(request, &results[index])
		require.NoError(t, err)
	}
	countParentRuns := func(row meter) int64 {
		parentRunCount.Store(0)
		a.mutate("meters:put", row)
		expected := "[" + a.node.MustCall(t, "meters:list", "{}") + "]"
		for index := range results {
			require.Eventually(t, func() bool { return results[index].value.Load() == expected }, time.Minute, time.Millisecond)
		}
		return parentRunCount.Load()
	}
	require.EqualValues(t, 1, countParentRuns(newMeter("second", 1)), "a run checks the first patch")
	added := newMeter("added", 1)
	added.Site = "b"
	require.Less(t, countParentRuns(added), int64(parentCount))
	added.Label = readset.NewField("changed")
	require.Less(t, countParentRuns(added), int64(parentCount)) // the patched parents have registered the new row
}

type lastResultSink struct {
	discardingSink
	value atomic.Value // of string
}

func (s *lastResultSink) DeliverResult(result *scheduler.Result, _ kv.Timestamp, _ time.Duration) {
	s.value.Store(string(result.Value))
}
