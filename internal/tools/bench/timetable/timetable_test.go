package timetable

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/stage"
)

func TestReportCoversOnlyItsPeriod(t *testing.T) {
	files := fstest.MapFS{
		"a/server.one.jsonl": {Data: []byte(`{"unixMs":0,"values":{"cores":8,"queue/sum":50,"queue/0.064":900,"gateway_connections":100}}
			{"unixMs":1000,"values":{"stolen":1}}
			{"unixMs":2000,"values":{"queue/sum":50.2,"queue/0.002":100,"gateway_connections":200}}
			{"unixMs":3000,"values":{}}
			{"unixMs":4000,"values":{"stolen":9}}`)},
		"b/server.two.jsonl": {Data: []byte(`{"unixMs":1000,"values":{"cores":8}}
			{"unixMs":2000,"values":{"gateway_connections":100}}
			{"unixMs":3000,"values":{"stolen":3,"queue/sum":2.4,"queue/0.016":200,"gateway_connections":300}}
			{"unixMs":3001,"val`)},
		"b/server.two.log": {Data: []byte("no samples")},
	}
	var output strings.Builder
	require.NoError(t, Report(files, time.UnixMilli(1000), time.UnixMilli(3500), true, &output))
	require.Contains(t, output.String(), "| Stolen, cores | 0.00 / 1.50 / 1.50 |")
	require.Contains(t, output.String(), "| queue | server | 150 | 8.7 | 16.0 | 16.0 | 2.0 / 12.0 / 12.0 | two: 2.0x the work, 1.50 cores stolen")
	require.Contains(t, output.String(), "| gateway_connections | 1.00 / 2.00 / 2.00 | two: 3.0x the work")
	require.ErrorContains(t, Report(files, time.UnixMilli(5000), time.UnixMilli(6000), false, &output), "has two samples")
}

// cancelingWriter cancels after its first write.
type cancelingWriter struct {
	strings.Builder
	cancel func()
}

func (w *cancelingWriter) Write(line []byte) (int, error) {
	w.cancel()
	return w.Builder.Write(line)
}

func TestSampleHasTheMachineTheProcessAndItsStages(t *testing.T) {
	registry := prometheus.NewRegistry()
	for _, seconds := range []float64{0.00004, 0.00008, 0.00009, 100} {
		stage.NewObserver(registry, "lock").Observe(seconds)
	}
	server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	output := &cancelingWriter{cancel: cancel}
	require.NoError(t, Record(ctx, SampleOptions{Interval: time.Minute, ProcessID: os.Getpid(), URL: server.URL}, output))
	var recorded sample
	require.NoError(t, json.Unmarshal([]byte(output.String()), &recorded))
	require.Subset(t, recorded.Values, map[string]float64{"lock/5e-05": 1, "lock/0.0001": 2, "lock/+Inf": 1})
	require.Positive(t, recorded.Values[coreCount])
	require.Positive(t, recorded.Values[nodeTime])
}

func TestProbeCountsARefusalAsARoundTrip(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	probe := newProbe()
	probe.measureRoundTrip(server.Listener.Addr().String())
	probe.measureRoundTrip("no port")
	families, err := probe.registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "readset_"+networkRoundTrip, families[0].GetName())
	require.EqualValues(t, 1, families[0].Metric[0].Histogram.GetSampleCount())
}
