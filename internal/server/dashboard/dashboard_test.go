package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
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
	require.Equal(t, sample{TimeMillis: 2000, PushP50Seconds: new(3.0), PushP99Seconds: new(4.0), PushesPerSecond: 3}, computeSample(first, second))
	require.Equal(t, sample{TimeMillis: 3000}, computeSample(second, readAt(3)))
}

func TestAssetsAreServed(t *testing.T) {
	for name, expected := range map[string]string{"": "<title>readset", "main.js": `from "./api.js"`, "style.css": ":root", "base.css": "--page", "missing.js": "404"} {
		recorder := httptest.NewRecorder()
		serveAsset(recorder, httptest.NewRequest(http.MethodGet, Path+name, nil))
		require.Contains(t, recorder.Body.String(), expected)
	}
}
