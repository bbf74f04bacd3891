package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

func newTestDescriber(t testing.TB) (describer keyDescriber, primary, secondary []byte) {
	definition, err := schema.ParseDefinition([]byte(`{"tables": [{"name": "loads", "primaryKey": ["id"],
		"fields": [{"name": "id", "validator": {"type": "string"}}, {"name": "rate", "validator": {"type": "number"}}],
		"indexes": [{"name": "by_rate", "fields": ["rate"]}]}]}`))
	require.NoError(t, err)
	describer = newKeyDescriber(schema.Compile(schema.Layout{}.Evolve(definition), nil))
	return describer, describer.indexes[0].Prefix, describer.indexes[1].Prefix
}

func TestIntervalsAreDescribedInTermsOfTheSchema(t *testing.T) {
	describer, primary, secondary := newTestDescriber(t)
	row, rate := value.NewString("a").AppendKey(primary), value.NewNumber(2.5).AppendKey(secondary)
	entry := value.NewString("a").AppendKey(rate)
	for expected, interval := range map[string]kv.Span{
		``:                          {},
		`loads("a")`:                {Start: row},
		`all of loads`:              {Start: primary, End: kv.GetPrefixEnd(primary)},
		`all of loads.by_rate(2.5)`: {Start: rate, End: kv.GetPrefixEnd(rate)},
		`from loads.by_rate to the end of loads.by_rate(2.5, "a")`: {Start: secondary, End: kv.GetSuccessor(entry)},
		`from loads.by_rate up to loads.by_rate(2.5)`:              {Start: secondary, End: rate},
		`after loads("a") to the end of loads`:                     {Start: kv.GetSuccessor(row), End: kv.GetPrefixEnd(primary)},
		`0x026a`:                                                   {Start: []byte{kv.CatalogPrefix, 'j'}},
	} {
		require.Equal(t, expected, describer.describeInterval(interval))
	}
}

func FuzzDescribeInterval(f *testing.F) {
	describer, primary, secondary := newTestDescriber(f)
	f.Add(value.NewString("a").AppendKey(primary), value.NewNumber(1).AppendKey(secondary))
	f.Fuzz(func(t *testing.T, start, end []byte) {
		if len(start) > 0 {
			require.NotEmpty(t, describer.describeInterval(kv.Span{Start: start, End: end}))
		}
	})
}

func TestSampleCoversOnlyItsInterval(t *testing.T) {
	registry := prometheus.NewRegistry()
	latency := promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: "readset_commit_to_push_seconds", Buckets: []float64{1, 2, 4}})
	pushes := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "readset_gateway_pushes_total"}, []string{"type"})
	readAt := func(seconds int64) reading {
		families, err := registry.Gather()
		require.NoError(t, err)
		return reading{time.Unix(seconds, 0), families}
	}
	latency.Observe(0.5)
	pushes.WithLabelValues("delta").Add(100)
	first := readAt(0)
	for _, seconds := range []float64{1.5, 3, 3, 9} {
		latency.Observe(seconds)
	}
	pushes.WithLabelValues("delta").Add(4)
	pushes.WithLabelValues("result").Add(2)
	second := readAt(2)
	computeSample := func(previous, current reading) sample {
		var report serverReport
		report.Activity, report.PushLatencies = computeActivity(previous, current)
		return sumReports(current.time, report)
	}
	require.Equal(t, sample{activity{PushesPerSecond: 3}, 2000, new(3.0), new(4.0)}, computeSample(first, second))
	require.Equal(t, sample{TimeMillis: 3000}, computeSample(second, readAt(3)))
}

func TestSampleOfSeveralServersHasTheQuantilesOfAllPushes(t *testing.T) {
	busy := serverReport{Activity: activity{PushesPerSecond: 90, FrontierLagSeconds: 1}, PushLatencies: []bucket{{0, 1, 40}, {1, 2, 50}}}
	slow := serverReport{Activity: activity{PushesPerSecond: 60, FrontierLagSeconds: 3}, PushLatencies: []bucket{{1, 2, 50}, {2, 4, 60}}}
	sum := sumReports(time.UnixMilli(1), busy, slow)
	require.Equal(t, activity{PushesPerSecond: 150, FrontierLagSeconds: 3}, sum.activity)
	require.InDelta(t, 1+60.0/100, *sum.PushP50Seconds, 1e-9)
	require.InDelta(t, 2+2*58.0/60, *sum.PushP99Seconds, 1e-9)
}

func TestIdleServerReportsOnlyChangesAndBeforeItCountsAsSilent(t *testing.T) {
	earlier := serverReport{IsIdle: true, Timestamp: 1e6, Activity: activity{ConnectionCount: 1, FrontierLagSeconds: 0.1}}
	later := serverReport{IsIdle: true, Timestamp: 30e6, Activity: activity{ConnectionCount: 1}}
	require.True(t, later.isCoveredBy(earlier))
	for name, change := range map[string]func(*serverReport){
		"busy or viewed": func(r *serverReport) { r.IsIdle = false },
		"a connection":   func(r *serverReport) { r.Activity.ConnectionCount++ },
		"due":            func(r *serverReport) { r.Timestamp += 1e6 },
	} {
		changed := later
		change(&changed)
		require.False(t, changed.isCoveredBy(earlier), name)
	}
	require.False(t, peerReports{timestamp: 33e6}.isSilent(earlier))
	require.True(t, peerReports{timestamp: 35e6}.isSilent(earlier))
	now := time.Now()
	require.Equal(t, []serverReport{later}, peerReports{[]serverReport{earlier, later}, 33e6, now}.listCurrent(now))
}

func TestOnlyQueriesThatAreCertainlyEqualAreMerged(t *testing.T) {
	newReport := func(runSeconds float64, changedAt kv.Timestamp) (report queryReport) {
		cost := scheduler.FunctionStatistics{Function: "board", RunCount: 1, RunSeconds: runSeconds}
		for _, statistics := range []scheduler.QueryStatistics{{Arguments: "{}"}, {Arguments: "{}", ClaimsRead: []string{"sub"}}, {Arguments: "{" + ellipsis}} {
			statistics.FunctionStatistics, statistics.SubscriberCount = cost, 5
			report.Queries = append(report.Queries, query{statistics, &change{Timestamp: changedAt}, 1})
		}
		report.Functions = []scheduler.FunctionStatistics{cost}
		report.Keys = []hotKey{{scheduler.KeyStatistics{WriteCount: 7, MatchCount: 3, LastTimestamp: changedAt}, "key"}}
		return report
	}
	merged := mergeQueryReports([]queryReport{newReport(1, 10), newReport(2, 20)})
	cost := scheduler.FunctionStatistics{Function: "board", RunCount: 2, RunSeconds: 3}
	require.Equal(t, []scheduler.FunctionStatistics{cost}, merged.Functions)
	require.Len(t, merged.Queries, 5)
	require.Equal(t, query{scheduler.QueryStatistics{FunctionStatistics: cost, Arguments: "{}", SubscriberCount: 10}, &change{Timestamp: 20}, 2}, merged.Queries[0])
	require.Equal(t, []hotKey{{scheduler.KeyStatistics{WriteCount: 7, MatchCount: 6, LastTimestamp: 20}, "key"}}, merged.Keys)
}

func TestAssetsAreServed(t *testing.T) {
	for name, expected := range map[string]string{"": "<title>readset", "icon.svg": "<svg", "missing.js": "404"} {
		recorder := httptest.NewRecorder()
		serveAsset(recorder, httptest.NewRequest(http.MethodGet, Path+name, nil))
		require.Contains(t, recorder.Body.String(), expected)
	}
}
