package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const (
	sampleInterval = time.Second
	maxSampleCount = 300
)

// sample describes one sampleInterval. A latency is nil if nothing was pushed.
type sample struct {
	TimeMillis         int64    `json:"time"`
	PushP50Seconds     *float64 `json:"pushP50Seconds"`
	PushP99Seconds     *float64 `json:"pushP99Seconds"`
	FrontierLagSeconds float64  `json:"frontierLagSeconds"`
	ConnectionCount    float64  `json:"connectionCount"`
	MutationsPerSecond float64  `json:"mutationsPerSecond"`
	RunsPerSecond      float64  `json:"runsPerSecond"`
	PushesPerSecond    float64  `json:"pushesPerSecond"`
}

// history holds the last samples, so that the plots are full when the page opens.
type history struct {
	mutex   sync.Mutex
	samples []sample
}

func (h *history) addSample(added sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples[max(0, len(h.samples)-maxSampleCount+1):], added)
}

func (h *history) listSamples() []sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.samples)
}

// RecordHistory samples the metrics until ctx ends.
func (d *Dashboard) RecordHistory(ctx context.Context) error {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var previous reading
	for {
		families, err := d.config.Metrics.Gather()
		if err != nil {
			return err
		}
		current := reading{time.Now(), families}
		if previous.families != nil {
			d.history.addSample(computeSample(previous, current))
		}
		select {
		case <-ticker.C:
			previous = current
		case <-ctx.Done():
			return nil
		}
	}
}

// reading is the value of every metric at one time.
type reading struct {
	time     time.Time
	families []*dto.MetricFamily
}

func (r reading) findSeries(name string) []*dto.Metric {
	for _, family := range r.families {
		if family.GetName() == name {
			return family.Metric
		}
	}
	return nil
}

// sumSeries adds the counters, gauges or observation counts of a metric over its labels.
func (r reading) sumSeries(name string) (sum float64) {
	for _, series := range r.findSeries(name) {
		sum += series.GetCounter().GetValue() + series.GetGauge().GetValue() + float64(series.GetHistogram().GetSampleCount())
	}
	return sum
}

func computeSample(previous, current reading) sample {
	getRate := func(name string) float64 {
		return (current.sumSeries(name) - previous.sumSeries(name)) / current.time.Sub(previous.time).Seconds()
	}
	const latencyName = "readset_commit_to_push_seconds"
	before, after := previous.findSeries(latencyName)[0].Histogram, current.findSeries(latencyName)[0].Histogram
	return sample{
		TimeMillis:         current.time.UnixMilli(),
		PushP50Seconds:     estimateQuantile(0.5, before, after),
		PushP99Seconds:     estimateQuantile(0.99, before, after),
		FrontierLagSeconds: current.sumSeries("readset_frontier_lag_seconds"),
		ConnectionCount:    current.sumSeries("readset_gateway_connections"),
		MutationsPerSecond: getRate("readset_mutation_seconds"),
		RunsPerSecond:      getRate("readset_query_runs_total"),
		PushesPerSecond:    getRate("readset_gateway_pushes_total"),
	}
}

// estimateQuantile interpolates within the buckets of the observations made between two readings.
// Above the last bucket it returns that bucket's bound.
func estimateQuantile(quantile float64, before, after *dto.Histogram) *float64 {
	rank := quantile * float64(after.GetSampleCount()-before.GetSampleCount())
	if rank == 0 {
		return nil
	}
	var lowerBound, lowerCount float64
	for index, bucket := range after.Bucket {
		count := float64(bucket.GetCumulativeCount() - before.Bucket[index].GetCumulativeCount())
		if count >= rank {
			return new(lowerBound + (bucket.GetUpperBound()-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = bucket.GetUpperBound(), count
	}
	return &lowerBound
}
