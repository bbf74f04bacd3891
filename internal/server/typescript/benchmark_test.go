package typescript

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// hashedSnapshot answers point reads from a hash table, as the range cache does.
type hashedSnapshot struct {
	*memorySnapshot
	values    map[string][]byte
	spanCount int
}

func (s *hashedSnapshot) Get(key []byte) ([]byte, error) {
	s.spanCount++
	return s.values[string(key)], nil
}

func (s *hashedSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	s.spanCount++
	return s.memorySnapshot.Scan(span, reverse, expectedCount, visit)
}

func (s *hashedSnapshot) CountSpans() int { return s.spanCount }

// prepareDispatchCalls seeds one district and returns some calls of each function of the dispatch app.
func prepareDispatchCalls(b *testing.B) (*testApp, map[string][]function.Call) {
	const callsPerFunction = 256
	app, err := loadApp(b, "../../../examples/dispatch/app", defaultLimits)
	require.NoError(b, err)
	encode := func(arguments any) []byte {
		text, err := json.Marshal(arguments)
		require.NoError(b, err)
		return text
	}
	fleet := workload.Fleet{Seed: 1, DistrictCount: 1, CheckpointsPerTruck: 1}
	for _, district := range fleet.ListDistricts() {
		for batch := range district.GenerateBatches() {
			app.requireValue(workload.SeedFunction, string(encode(batch.GetArguments())))
		}
	}
	snapshot := &hashedSnapshot{memorySnapshot: app.snapshot, values: map[string][]byte{}}
	app.snapshot.pairs.Scan(func(pair kv.Pair) bool {
		snapshot.values[string(pair.Key)] = pair.Value
		return true
	})
	calls := map[string][]function.Call{}
	addCall := func(name string, arguments any, caller workload.Identity) {
		if len(calls[name]) < callsPerFunction {
			identity := function.Identity{function.AuthenticatedClaim: "true", "sub": string(encode(caller.Subject)), "role": string(encode(caller.Role))}
			calls[name] = append(calls[name], function.Call{Arguments: encode(arguments), Identity: identity, Snapshot: snapshot})
		}
	}
	for _, user := range fleet.GetDistrict(0).ListUsers(workload.UserCount) {
		for _, query := range user.Queries {
			addCall(query.GetFunction(), fleet.GetQueryArguments(query, user.Identity), user.Identity)
			if query.Kind == workload.DriverOffers {
				query.Kind = workload.PersonalBoard // of the same driver
				addCall(query.GetFunction(), fleet.GetQueryArguments(query, user.Identity), user.Identity)
			}
		}
	}
	for _, name := range slices.Collect(maps.Keys(calls)) {
		_, exportName, _ := strings.Cut(name, ":")
		calls["computed:"+exportName] = calls[name]
	}
	checkpoint := workload.Mutation{Kind: workload.RecordCheckpoint, Sequence: 1000}
	addCall("routes:recordCheckpoint", fleet.GetMutationArguments(checkpoint), workload.Identity{})
	return app, calls
}

// BenchmarkDispatch runs the functions of the dispatch app on rows in memory, and traces the queries. Use -cpu to scale.
func BenchmarkDispatch(b *testing.B) {
	app, calls := prepareDispatchCalls(b)
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		b.Run(name, func(b *testing.B) {
			target := app.findFunction(name)
			b.ReportAllocs()
			b.RunParallel(func(iterations *testing.PB) {
				snapshot, recorder := *calls[name][0].Snapshot.(*hashedSnapshot), new(patch.Recorder)
				for index := 0; iterations.Next(); index++ {
					call := calls[name][index%len(calls[name])]
					if call.Snapshot, snapshot.spanCount = &snapshot, 0; target.Kind() == function.Query {
						call.Recorder = recorder
						recorder.Begin(&snapshot)
					}
					if outcome, err := target.Run(&call); err != nil || outcome.Thrown != nil {
						b.Errorf("error %v, thrown %v", err, outcome.Thrown)
						return
					}
				}
			})
		})
	}
}

// BenchmarkIteration compares the two ways to visit the rows of a range.
func BenchmarkIteration(b *testing.B) {
	for _, rowCount := range []int{10, 1000, 100_000} {
		app := newTestApp(b, fmt.Sprintf(`
			export const seed = mutation((ctx) => {
				for (let n = 0; n < %d; n++) ctx.db.insert("loads", { id: "l" + n, depot: "a", rate: n });
			});
			const select = (ctx, index) => ctx.db.query("loads").withIndex(index), args = { index: v.string() };
			export const collect = query({ args, handler: async (ctx, { index }) => {
				let sum = 0;
				for (const row of await select(ctx, index).collect()) sum += row.rate;
				return sum;
			}});
			export const forAwait = query({ args, handler: async (ctx, { index }) => {
				let sum = 0;
				for await (const row of select(ctx, index)) sum += row.rate;
				return sum;
			}});`, rowCount))
		app.requireValue("app:seed", "{}")
		for _, index := range []string{"primary", "by_depot"} {
			for _, name := range []string{"collect", "forAwait"} {
				b.Run(fmt.Sprintf("rows=%d/%s/%s", rowCount, index, name), func(b *testing.B) {
					arguments, expected := `{"index":"`+index+`"}`, fmt.Sprint(rowCount*(rowCount-1)/2)
					for b.Loop() {
						require.Equal(b, expected, app.requireValue("app:"+name, arguments))
					}
				})
			}
		}
	}
}

// BenchmarkRuntime measures the fixed cost of a run, and the parts of the runtime that add to it.
func BenchmarkRuntime(b *testing.B) {
	const loop = `let sum = 0; for (let index = 0, count = 1e5; index < count; index++) sum += index & 1;`
	for _, benchmark := range []struct{ name, body string }{
		{"empty", ``},
		{"loop", loop},
		{"loopBesideBigInt", loop + `return String(BigInt(sum));`},
		{"URL", `return new URL("https://a.example/b?c=d").searchParams.get("c");`},
		{"structuredClone", `return structuredClone({ id: "a", stops: [1, 2] });`},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			app := newTestApp(b, `export const run = query(() => {`+benchmark.body+`});`)
			for b.Loop() {
				app.requireValue("app:run", "{}")
			}
		})
	}
}
