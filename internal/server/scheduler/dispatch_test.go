//go:build unix

package scheduler_test

import (
	"encoding/json"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/examples/dispatch"
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// awaitedSink marks its wait group as done at the first label at or above requiredLabel.
type awaitedSink struct {
	pending       *sync.WaitGroup
	requiredLabel kv.Timestamp // 0 if no label is awaited
}

func (a *awaitedSink) requireLabel(label kv.Timestamp) {
	if a.requiredLabel == 0 {
		a.pending.Add(1)
	}
	a.requiredLabel = label
}

func (a *awaitedSink) DeliverResult(_ *scheduler.Result, label kv.Timestamp, _ time.Duration) {
	if a.requiredLabel != 0 && label >= a.requiredLabel {
		a.requiredLabel = 0
		a.pending.Done()
	}
}

func (*awaitedSink) DeliverStale(string)                {}
func (*awaitedSink) DeliverError(*function.Error, bool) {}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDispatch measures the path from the feed to the sinks with the Go functions of the dispatch
// app. Its 200 MB of rows and results exceed the processor's caches. Run it with -cpu 1.
func BenchmarkDispatch(b *testing.B) {
	const districtCount = 3
	h := host.NewSystem()
	store := kvtest.NewStore(h)
	node := catalogtest.StartApp(b, store, dispatch.NewApp())
	s := scheduler.New(scheduler.Config{
		Host: h, Store: store, Cache: node.Cache, Catalog: node.Catalog, Pool: batch.NewPool(h, runtime.GOMAXPROCS(0), store.Flush),
		PatchCheckInterval: scheduler.DefaultPatchCheckInterval,
	})
	defer s.Close()
	fleet := workload.Fleet{Seed: 1, IDPrefix: "prefix-", DistrictCount: districtCount, CheckpointsPerTruck: 2}
	encode := func(arguments any) []byte {
		encoded, err := json.Marshal(arguments)
		require.NoError(b, err)
		return encoded
	}
	var pending sync.WaitGroup
	subscribe := func(kind workload.QueryKind, subject string) *awaitedSink {
		query, sink := workload.Query{Kind: kind, Subject: subject}, &awaitedSink{pending: &pending}
		sink.requireLabel(1)
		_, err := s.Subscribe(scheduler.Request{Function: query.GetFunction(), Arguments: encode(fleet.GetQueryArguments(query, workload.Identity{}))}, sink)
		require.NoError(b, err)
		pending.Wait()
		return sink
	}
	routes, rosters := map[string]*awaitedSink{}, map[string][]*awaitedSink{} // by truck
	for index := range districtCount {
		var teams []workload.Team
		for batch := range fleet.GetDistrict(index).GenerateBatches() {
			node.MustCall(b, workload.SeedFunction, string(encode(batch.GetArguments())))
			for _, row := range batch.Rows {
				if team, isTeam := row.(workload.Team); isTeam {
					teams = append(teams, team)
				}
			}
		}
		for _, team := range teams {
			routes[team.Trucks[0]] = subscribe(workload.RouteView, team.Trucks[0])
			sink := subscribe(workload.FleetRoster, team.ID)
			for _, truck := range team.Trucks {
				rosters[truck] = append(rosters[truck], sink)
			}
		}
	}

	random, sequence := rand.New(rand.NewPCG(1, 2)), int64(0)
	for _, burst := range []struct {
		kind        workload.MutationKind
		commitCount int
	}{{workload.RecordCheckpoint, 50}, {workload.SetStatus, 2}} {
		b.Run(burst.kind.GetFunction(), func(b *testing.B) {
			var elapsed time.Duration
			rerunCount := 0
			for b.Loop() {
				store.PauseFeed()
				for range burst.commitCount {
					sequence++
					district, subject := random.IntN(districtCount), random.IntN(workload.TruckCount)
					mutation := workload.Mutation{Kind: burst.kind, District: int16(district), Subject: int32(subject), Sequence: sequence}
					label := store.GetNewestStamp().Timestamp + 1
					node.MustCall(b, burst.kind.GetFunction(), string(encode(fleet.GetMutationArguments(mutation))))
					truck := fleet.GetDistrict(district).GetTruckID(subject)
					sinks := []*awaitedSink{routes[truck]}
					if burst.kind == workload.SetStatus {
						sinks = append(sinks, rosters[truck]...)
					}
					for _, sink := range sinks {
						sink.requireLabel(label)
					}
					rerunCount += len(sinks)
				}
				startTime := readCPUTime(b)
				store.ResumeFeed()
				pending.Wait()
				elapsed += readCPUTime(b) - startTime
			}
			b.ReportMetric(float64(elapsed.Nanoseconds())/float64(rerunCount), "cpu-ns/rerun")
		})
	}
}
