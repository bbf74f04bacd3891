package stage

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestStagesOfAProcessShareOneHistogram(t *testing.T) {
	registry := prometheus.NewRegistry()
	registerer := prometheus.WrapRegistererWith(prometheus.Labels{"process": "test"}, registry)
	for _, name := range []string{"lock", "replicate", "lock"} {
		NewObserver(registerer, name).Observe(0.001)
		NewObserver(nil, name).Observe(0.001)
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 1)
	counts := map[string]uint64{}
	for _, metric := range families[0].Metric {
		counts[metric.Label[1].GetValue()] = metric.Histogram.GetSampleCount()
	}
	require.Equal(t, map[string]uint64{"lock": 2, "replicate": 1}, counts)
}
