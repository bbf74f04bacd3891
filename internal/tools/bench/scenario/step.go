package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
)

const (
	// stepBound is the required time from a step of the load to normal latency.
	stepBound = 5 * time.Second
	// normalSecondCount is the number of successive seconds with NormalLatency that count as normal.
	normalSecondCount = 3
)

// StepOptions configures RunStep. Options.Warmup is the time without load.
type StepOptions struct {
	Options
	Capacity float64 // in commits per second; 0 is the rate of Options.Scale
	Factor   float64 // of Capacity
	Duration time.Duration
}

// StepReport describes the time after a step from no load.
type StepReport struct {
	Setup
	Verdict
	OfferedPerSecond float64 `json:"offeredPerSecond"`
	// TimeToNormal runs to the first of normalSecondCount seconds that each have a delivery p99 of at most NormalLatency.
	TimeToNormal Milliseconds `json:"timeToNormalMs"`
	// First covers stepBound, and Later the rest.
	First    Figures  `json:"first"`
	Later    Figures  `json:"later"`
	Timeline []Second `json:"timeline"`
}

// RunStep measures a step from open subscriptions without traffic to a steady load.
func RunStep(ctx context.Context, options StepOptions) (*StepReport, error) {
	setDefault(&options.Capacity, options.getCommitRate())
	if !(options.Capacity > 0 && options.Factor > 0) || options.Duration < 2*stepBound || options.Ramp != 0 {
		return nil, fmt.Errorf("--capacity and --factor must be positive, --duration must be at least %s, and a step has no --ramp", 2*stepBound)
	}
	rate := options.Factor * options.Capacity
	return withRun(ctx, options.Options, variant{startsIdle: true}, func(ctx context.Context, r *run) (*StepReport, error) {
		if err := r.pool.SetLoad(ctx, generator.Load{RateFactor: rate / r.getCommitRate()}); err != nil {
			return nil, err
		}
		r.Logger.Info("measure", "commits_per_second", rate)
		var first, later period
		err := r.withProfiles(ctx, "", stepBound, func() (err error) {
			// The step starts with a second of the timeline.
			if err := sleep(ctx, time.Second-r.pool.GetTime()%time.Second); err != nil {
				return err
			}
			first, err = r.measurePeriod(ctx, func(*checker.Window) error {
				if err := r.pool.StartTraffic(ctx); err != nil {
					return err
				}
				return sleep(ctx, stepBound)
			})
			return err
		})
		if err == nil {
			later, err = r.measureSteadyPeriod(ctx, options.Duration-stepBound)
		}
		if err != nil {
			return nil, err
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := &StepReport{
			Setup: r.setup, Verdict: r.makeVerdict(findings), OfferedPerSecond: rate,
			First: first.makeFigures(findings), Later: later.makeFigures(findings),
			Timeline: r.makeTimeline(findings, first.start.at, later.end.at-time.Second),
		}
		report.TimeToNormal = findTimeToNormal(report.Timeline, NormalLatency)
		report.requireAtMost("time to normal latency", report.TimeToNormal, stepBound)
		report.requireAtMost("later delivery p99", report.Later.Delivery.P99, NormalLatency)
		return report, nil
	})
}

func findTimeToNormal(timeline []Second, normalLatency time.Duration) Milliseconds {
	isAbnormal := func(second Second) bool {
		return second.Commits == 0 || time.Duration(second.DeliveryP99) > normalLatency || time.Duration(second.MaxAnswer) > OverloadedLatency
	}
	for start := 0; start+normalSecondCount <= len(timeline); start++ {
		if !slices.ContainsFunc(timeline[start:start+normalSecondCount], isAbnormal) {
			return Milliseconds(time.Duration(start) * time.Second)
		}
	}
	return Milliseconds(checker.Infinite)
}

// WriteText implements Report.
func (r *StepReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	writeTimeline(output, r.Timeline)
	printLine(output, "")
	writeTable(output, "times in ms\t"+figureColumns, func(table io.Writer) {
		printLine(table, "first %s\t%s\nlater\t%s", stepBound, r.First.formatColumns(), r.Later.formatColumns())
	})
	printLine(output, "\nnormal latency %s ms after a step to %.0f commits/s", r.TimeToNormal, r.OfferedPerSecond)
	r.Verdict.writeText(output)
}
