package scenario

import (
	"fmt"
	"slices"
	"time"
)

const (
	// sweepWarmup covers the first sweeps of old versions, and the compactions that follow them.
	sweepWarmup = 20 * time.Minute
	// RequestWarmup also covers the hour for which request records are kept.
	RequestWarmup = 75 * time.Minute
	// A trend over less than this is within the noise of sweeps and compactions.
	minTrendDuration      = 20 * time.Minute
	minTrendIntervalCount = 6

	sizeTolerance    = 0.05
	latencyTolerance = 0.2
)

var soakSeries = []struct {
	name      string
	warmup    time.Duration
	tolerance float64
	getValue  func(SoakInterval) float64
}{
	{"delivery p99 ms", sweepWarmup, latencyTolerance, func(i SoakInterval) float64 { return float64(i.DeliveryP99) / float64(time.Millisecond) }},
	{"storage memory MiB", sweepWarmup, sizeTolerance, func(i SoakInterval) float64 { return float64(i.StorageMemory) }},
	{"server memory MiB", sweepWarmup, sizeTolerance, func(i SoakInterval) float64 { return float64(i.ServerMemory) }},
	{"disk MiB without request records", sweepWarmup, sizeTolerance, func(i SoakInterval) float64 { return float64(i.Disk - i.RequestRecords) }},
	{"disk MiB", RequestWarmup, sizeTolerance, func(i SoakInterval) float64 { return float64(i.Disk) }},
}

// Trend compares the medians of the first and the last third of a series, after its warm-up.
type Trend struct {
	Name         string `json:"name"`
	WarmupMinute int    `json:"warmupMinute"`
	// IsJudged is false if the run was too short, or had no access to the figure.
	IsJudged  bool    `json:"isJudged"`
	First     float64 `json:"first"`
	Last      float64 `json:"last"`
	Tolerance float64 `json:"tolerance"` // the fraction by which Last may exceed First
}

func (t Trend) String() string {
	if !t.IsJudged {
		return fmt.Sprintf("%s: not judged, which takes %d values over %.0f minutes after minute %d",
			t.Name, minTrendIntervalCount, minTrendDuration.Minutes(), t.WarmupMinute)
	}
	return fmt.Sprintf("%s after minute %d: %.1f, then %.1f (%+.1f%%); the bound is %+.0f%%",
		t.Name, t.WarmupMinute, t.First, t.Last, 100*(t.Last/t.First-1), 100*t.Tolerance)
}

// checkTrends fills r.Trends from r.Intervals, and counts each series that rises as a missed bound.
func (r *SoakReport) checkTrends() {
	duration := time.Duration(r.Intervals[len(r.Intervals)-1].EndSecond) * time.Second
	for _, series := range soakSeries {
		var values []float64
		for _, interval := range r.Intervals {
			if value := series.getValue(interval); value > 0 && interval.EndSecond > int64(series.warmup.Seconds()) {
				values = append(values, value)
			}
		}
		trend := Trend{Name: series.name, WarmupMinute: int(series.warmup.Minutes()), Tolerance: series.tolerance}
		if count := len(values); count >= minTrendIntervalCount && duration >= series.warmup+minTrendDuration {
			trend.IsJudged, trend.First, trend.Last = true, computeMedian(values[:count/3]), computeMedian(values[count-count/3:])
		}
		if trend.Last > trend.First*(1+trend.Tolerance) {
			r.MissedBounds = append(r.MissedBounds, trend.String())
		}
		r.Trends = append(r.Trends, trend)
	}
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
