package dashboard

import (
	"context"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const (
	sampleInterval = time.Second
	maxSampleCount = 300
)

// activity is the state of one or more servers, and their work during one sampleInterval.
type activity struct {
	ConnectionCount    float64 `json:"connectionCount"`
	SubscriptionCount  float64 `json:"subscriptionCount"`
	QueryCount         float64 `json:"queryCount"`
	IntervalCount      float64 `json:"intervalCount"`
	IndexBytes         float64 `json:"indexBytes"`
	MutationsPerSecond float64 `json:"mutationsPerSecond"`
	RunsPerSecond      float64 `json:"runsPerSecond"`
	PushesPerSecond    float64 `json:"pushesPerSecond"`
	FrontierLagSeconds float64 `json:"frontierLagSeconds"` // the highest
}

func (a *activity) add(other activity) {
	a.ConnectionCount += other.ConnectionCount
	a.SubscriptionCount += other.SubscriptionCount
	a.QueryCount += other.QueryCount
	a.IntervalCount += other.IntervalCount
	a.IndexBytes += other.IndexBytes
	a.MutationsPerSecond += other.MutationsPerSecond
	a.RunsPerSecond += other.RunsPerSecond
	a.PushesPerSecond += other.PushesPerSecond
	a.FrontierLagSeconds = max(a.FrontierLagSeconds, other.FrontierLagSeconds)
}

// sample is one point of the plots. A latency is nil if nothing was pushed.
type sample struct {
	activity
	TimeMillis     int64    `json:"time"`
	PushP50Seconds *float64 `json:"pushP50Seconds"`
	PushP99Seconds *float64 `json:"pushP99Seconds"`
}

func sumReports(now time.Time, reports ...serverReport) sample {
	sum := sample{TimeMillis: now.UnixMilli()}
	var latencies []bucket
	for _, report := range reports {
		sum.add(report.Activity)
		latencies = append(latencies, report.PushLatencies...)
	}
	sum.PushP50Seconds, sum.PushP99Seconds = estimateQuantile(0.5, latencies), estimateQuantile(0.99, latencies)
	return sum
}

// recordHistory samples the metrics until ctx ends, so that the plots are full when the page opens. It
// never waits for storage, and sends to sampled, if that has room, after each sample.
func (d *Dashboard) recordHistory(ctx context.Context, sampled chan<- struct{}) error {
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
			d.addSample(previous, current)
			select {
			case sampled <- struct{}{}:
			default:
			}
		}
		select {
		case <-ticker.C:
			previous = current
		case <-ctx.Done():
			return nil
		}
	}
}

func (d *Dashboard) addSample(previous, current reading) {
	holder := d.config.Scheduler.GetSummary().FrontierHolder
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.own.Activity, d.own.PushLatencies = computeActivity(previous, current)
	d.own.FrontierHolder = holder
	added := sumReports(current.time, append(d.peers.listCurrent(current.time), d.own)...)
	d.samples = append(d.samples[max(0, len(d.samples)-maxSampleCount+1):], added)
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

func computeActivity(previous, current reading) (activity, []bucket) {
	getRate := func(name string) float64 {
		return (current.sumSeries(name) - previous.sumSeries(name)) / current.time.Sub(previous.time).Seconds()
	}
	const latencyName = "readset_commit_to_push_seconds"
	return activity{
		ConnectionCount:    current.sumSeries("readset_gateway_connections"),
		SubscriptionCount:  current.sumSeries("readset_subscriptions"),
		QueryCount:         current.sumSeries("readset_queries"),
		IntervalCount:      current.sumSeries("readset_distinct_intervals"),
		IndexBytes:         current.sumSeries("readset_interval_index_bytes"),
		MutationsPerSecond: getRate("readset_mutation_seconds"),
		RunsPerSecond:      getRate("readset_query_runs_total"),
		PushesPerSecond:    getRate("readset_gateway_pushes_total"),
		FrontierLagSeconds: current.sumSeries("readset_frontier_lag_seconds"),
	}, subtractHistograms(previous.findSeries(latencyName)[0].Histogram, current.findSeries(latencyName)[0].Histogram)
}

// bucket counts the observations between two bounds. Both are the highest bound for those above it.
type bucket struct {
	Lower float64 `json:"lower"`
	Upper float64 `json:"upper"`
	Count uint64  `json:"count"`
}

// subtractHistograms returns the non-empty buckets of the observations made between two readings.
func subtractHistograms(before, after *dto.Histogram) (buckets []bucket) {
	var lowerBound float64
	var lowerCount uint64
	for index, source := range after.Bucket {
		count := source.GetCumulativeCount() - before.Bucket[index].GetCumulativeCount()
		buckets = append(buckets, bucket{lowerBound, source.GetUpperBound(), count - lowerCount})
		lowerBound, lowerCount = source.GetUpperBound(), count
	}
	buckets = append(buckets, bucket{lowerBound, lowerBound, after.GetSampleCount() - before.GetSampleCount() - lowerCount})
	return slices.DeleteFunc(buckets, func(b bucket) bool { return b.Count == 0 })
}

// estimateQuantile interpolates within buckets, of which several may have the same bounds.
func estimateQuantile(quantile float64, buckets []bucket) *float64 {
	var totalCount float64
	for _, b := range buckets {
		totalCount += float64(b.Count)
	}
	for _, candidate := range buckets {
		var lowerCount, count float64
		for _, b := range buckets {
			if b.Lower < candidate.Lower {
				lowerCount += float64(b.Count)
			} else if b.Lower == candidate.Lower {
				count += float64(b.Count)
			}
		}
		if rank := quantile*totalCount - lowerCount; rank > 0 && rank <= count {
			return new(candidate.Lower + (candidate.Upper-candidate.Lower)*rank/count)
		}
	}
	return nil
}
