package scenario

import (
	"context"
	"errors"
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
	Capacity float64   // in commits per second; 0 has it measured before each load
	Factors  []float64 // of Capacity
	Duration time.Duration
	// MultipliesChurn applies the load's factor to subscription churn too.
	MultipliesChurn bool
	// DrainsBacklog waits up to Options.SettleTimeout for every answer, instead of abandoning the backlog.
	DrainsBacklog bool
}

// OverloadReport has a point for each offered load.
type OverloadReport struct {
	Setup
	Verdict
	Capacity float64         `json:"capacityPerSecond"` // the mean of Points
	Points   []OverloadPoint `json:"points"`
}

// OverloadPoint holds the figures of one offered load.
type OverloadPoint struct {
	Factor   float64 `json:"factor"`
	Capacity float64 `json:"capacityPerSecond"`
	// These are the mean goodput, and the lowest of a whole second, over Capacity.
	GoodputFraction      float64 `json:"goodputFraction"`
	LowestSecondFraction float64 `json:"lowestSecondFraction"`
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
	if len(options.Factors) == 0 || !(slices.Min(options.Factors) > 0 && options.Capacity >= 0) || options.Duration < time.Second {
		return nil, fmt.Errorf("--factors is %v, --capacity is %g and --duration is %s; they must be positive, and the duration at least 1s",
			options.Factors, options.Capacity, options.Duration)
	}
	report := &OverloadReport{}
	overloaded := variant{abandonsBacklog: !options.DrainsBacklog, warmupRateFactor: overloadWarmupFactor}
	if options.Capacity > 0 {
		overloaded.warmupRateFactor *= options.Capacity / options.getCommitRate()
	}
	for _, factor := range slices.Sorted(slices.Values(options.Factors)) {
		name := fmt.Sprint(factor, "x")
		_, err := withRun(ctx, options.forSubrun(name), overloaded, func(ctx context.Context, r *run) (*OverloadReport, error) {
			return report, report.measurePoint(ctx, r, options, factor)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return report, nil
}

func (o *OverloadReport) measurePoint(ctx context.Context, r *run, options OverloadOptions, factor float64) (err error) {
	point := OverloadPoint{Factor: factor, Capacity: options.Capacity}
	if point.Capacity == 0 {
		point.Capacity, err = r.measureCapacity(ctx)
		if err := errors.Join(err, sleep(ctx, r.Warmup)); err != nil {
			return err
		}
	}
	r.Logger.Info("measure", "duration", options.Duration, "capacity", point.Capacity)
	load := generator.Load{RateFactor: factor * point.Capacity / r.getCommitRate(), HasNominalChurn: !options.MultipliesChurn}
	if err := r.pool.SetLoad(ctx, load); err != nil {
		return err
	}
	measured, err := r.measureProfiledPeriod(ctx, "", options.Duration)
	if err != nil {
		return err
	}
	findings, err := r.finish(ctx)
	if err != nil {
		return err
	}
	point.fill(r, measured, findings)
	o.Setup, o.Points = r.setup, append(o.Points, point)
	o.Capacity += (point.Capacity - o.Capacity) / float64(len(o.Points))
	o.merge(r.makeVerdict(findings))
	o.checkPoint(point, options.MultipliesChurn)
	return nil
}

// fill requires Factor and Capacity. From the capacity on, it takes the late updates out of findings.
func (p *OverloadPoint) fill(r *run, measured period, findings *checker.Findings) {
	usage := measured.end.usage
	p.Figures, p.Resume = measured.makeFigures(findings), summarize(findings.Windows[measured.windowIndex].Resume)
	p.StoragePeakMemory, p.ServerPeakMemory = toMebibytes(usage.Storage.PeakResidentBytes), toMebibytes(usage.Servers.PeakResidentBytes)
	p.Timeline = r.makeTimeline(findings, measured.start.at, measured.end.at)
	p.GoodputFraction = divide(p.GoodputPerSecond, p.Capacity)
	p.LowestSecondFraction = divide(findLowestGoodput(r.listWholeSeconds(findings, measured), p.GoodputPerSecond), p.Capacity)
	if p.Factor >= 1 {
		p.LateUpdateCount = takeLateUpdates(findings)
	}
}

// checkPoint bounds the mean goodput only beside nominal churn. The capacity was measured without the work of more.
func (v *Verdict) checkPoint(point OverloadPoint, multipliesChurn bool) {
	prefix, share := fmt.Sprintf("%gx: ", point.Factor), min(point.Factor, 1)
	v.requireAtMost(prefix+"push delay p99", point.PushDelay.P99, checker.MaxPushDelay)
	// A generator that falls behind offers less than the factor says.
	v.requireAtMost(prefix+"generator lag p99", point.GeneratorLag.P99, OverloadedLatency)
	v.requireNoDeparture(prefix, point.Figures)
	v.requireShareOfCapacity(prefix+"the lowest second", point.LowestSecondFraction, minLowestSecondFraction*share)
	if !multipliesChurn {
		v.requireShareOfCapacity(prefix+"goodput", point.GoodputFraction, minGoodputFraction*share)
	}
}

// WriteText implements Report.
func (o *OverloadReport) WriteText(output io.Writer) {
	o.Setup.writeText(output)
	printLine(output, "times in ms")
	writeTable(output, "offered\tcapacity/s\tof capacity\tlowest second\t"+figureColumns, func(table io.Writer) {
		for _, point := range o.Points {
			printLine(table, "%gx\t%.0f\t%.0f%%\t%.0f%%\t%s", point.Factor, point.Capacity, 100*point.GoodputFraction, 100*point.LowestSecondFraction, point.formatColumns())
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
