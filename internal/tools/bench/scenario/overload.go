package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/plot"
)

const (
	// minGoodputFraction is the required share of the capacity, or of a lower offered load.
	minGoodputFraction = 0.85
	// overloadWarmupFactor is the multiple of the capacity that precedes the measured load.
	overloadWarmupFactor = 0.5
)

// OverloadOptions configures RunOverload.
type OverloadOptions struct {
	Options
	Capacity float64   // in commits per second; 0 is the rate of Options.Scale
	Factors  []float64 // of Capacity
	Duration time.Duration
}

// OverloadReport has a point for each offered load.
type OverloadReport struct {
	Setup
	Verdict
	Capacity float64         `json:"capacityPerSecond"`
	Points   []OverloadPoint `json:"points"`
}

// OverloadPoint holds the figures of one offered load.
type OverloadPoint struct {
	Factor float64 `json:"factor"`
	// GoodputFraction is the goodput over the capacity.
	GoodputFraction float64 `json:"goodputFraction"`
	Figures
	// Resume is the time that the clients of ReconnectCount waited.
	Resume            Latency  `json:"resume"`
	LateUpdateCount   int64    `json:"lateUpdateCount"`
	StoragePeakMemory int64    `json:"storagePeakMemoryMiB"`
	ServerPeakMemory  int64    `json:"subscriptionServerPeakMemoryMiB"`
	Timeline          []Second `json:"timeline"`
}

// RunOverload measures goodput against offered load, on a fresh cluster for each load. Clients retry until the load ends.
func RunOverload(ctx context.Context, options OverloadOptions) (*OverloadReport, error) {
	setDefault(&options.Capacity, options.getCommitRate())
	if len(options.Factors) == 0 || !(slices.Min(options.Factors) > 0 && options.Capacity > 0) || options.Duration < time.Second {
		return nil, fmt.Errorf("--factors is %v, --capacity is %g and --duration is %s; they must be positive, and the duration at least 1s",
			options.Factors, options.Capacity, options.Duration)
	}
	report, capacityRateFactor := &OverloadReport{Capacity: options.Capacity}, options.Capacity/options.getCommitRate()
	overloaded := variant{abandonsBacklog: true, warmupRateFactor: overloadWarmupFactor * capacityRateFactor}
	for _, factor := range slices.Sorted(slices.Values(options.Factors)) {
		name := fmt.Sprint(factor, "x")
		_, err := withRun(ctx, options.forSubrun(name), overloaded, func(ctx context.Context, r *run) (*OverloadReport, error) {
			r.Logger.Info("measure", "duration", options.Duration)
			if err := r.pool.SetLoad(ctx, generator.Load{RateFactor: factor * capacityRateFactor}); err != nil {
				return nil, err
			}
			measured, err := r.measureProfiledPeriod(ctx, "", options.Duration)
			if err != nil {
				return nil, err
			}
			findings, err := r.finish(ctx)
			if err == nil {
				report.addPoint(r, factor, measured, findings)
			}
			return report, err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return report, nil
}

func (o *OverloadReport) addPoint(r *run, factor float64, measured period, findings *checker.Findings) {
	usage := measured.end.usage
	point := OverloadPoint{
		Factor: factor, Figures: measured.makeFigures(findings), Resume: summarize(findings.Windows[measured.windowIndex].Resume),
		StoragePeakMemory: toMebibytes(usage.Storage.PeakResidentBytes), ServerPeakMemory: toMebibytes(usage.Servers.PeakResidentBytes),
		Timeline: r.makeTimeline(findings, measured.start.at, measured.end.at),
	}
	if point.GoodputFraction = divide(point.GoodputPerSecond, o.Capacity); factor >= 1 {
		point.LateUpdateCount = takeLateUpdates(findings)
	}
	o.Setup, o.Points = r.setup, append(o.Points, point)
	o.merge(r.makeVerdict(findings))
	o.requireAtMost(fmt.Sprintf("%gx: push delay p99", factor), point.PushDelay.P99, checker.MaxPushDelay)
	// A generator that falls behind offers less than the factor says.
	o.requireAtMost(fmt.Sprintf("%gx: generator lag p99", factor), point.GeneratorLag.P99, OverloadedLatency)
	if bound := minGoodputFraction * min(factor, 1); point.GoodputFraction < bound {
		o.MissedBounds = append(o.MissedBounds, fmt.Sprintf("%gx: goodput is %.2f of the capacity; the bound is %.2f", factor, point.GoodputFraction, bound))
	}
}

// WriteText implements Report.
func (o *OverloadReport) WriteText(output io.Writer) {
	o.Setup.writeText(output)
	printLine(output, "capacity: %.0f commits/s; times in ms", o.Capacity)
	writeTable(output, "offered\tof capacity\t"+figureColumns, func(table io.Writer) {
		for _, point := range o.Points {
			printLine(table, "%gx\t%.0f%%\t%s", point.Factor, 100*point.GoodputFraction, point.formatColumns())
		}
	})
	o.Verdict.writeText(output)
}

// WriteSVG draws the goodput and the push delay against the offered load.
func (o *OverloadReport) WriteSVG(path string) error {
	goodput, pushDelay := plot.Series{Name: "goodput"}, plot.Series{Name: "push delay p99"}
	for _, point := range o.Points {
		goodput.Points = append(goodput.Points, plot.Point{X: point.Factor, Y: point.GoodputPerSecond})
		pushDelay.Points = append(pushDelay.Points, plot.Point{X: point.Factor, Y: point.PushDelay.P99.ToFloat()})
	}
	const xLabel = "offered load, in multiples of the capacity"
	lastFactor, maxDelay := max(o.Points[len(o.Points)-1].Factor, 1), Milliseconds(checker.MaxPushDelay).ToFloat()
	return plot.WriteSVG(path,
		plot.Chart{Title: "Goodput with retrying clients", XLabel: xLabel, YLabel: "commits/s", Series: []plot.Series{
			goodput, {Name: "offered load, up to the capacity", IsReference: true, Points: []plot.Point{{}, {X: 1, Y: o.Capacity}, {X: lastFactor, Y: o.Capacity}}},
		}},
		plot.Chart{Title: "Existing subscriptions meanwhile", XLabel: xLabel, YLabel: "ms", IsLogarithmic: true, Series: []plot.Series{
			pushDelay, {Name: "bound", IsReference: true, Points: []plot.Point{{Y: maxDelay}, {X: lastFactor, Y: maxDelay}}},
		}})
}
