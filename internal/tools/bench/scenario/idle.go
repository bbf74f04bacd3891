package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/generator"
)

// maxIdleCPUPercent bounds the share of a core that any storage node uses without traffic.
const maxIdleCPUPercent = 5

// IdleOptions configures RunIdle. Options.Warmup precedes each period.
type IdleOptions struct {
	Options
	Duration    time.Duration // of each period
	RateFactors []float64     // of the periods with traffic
}

// IdleReport holds a period for each rate factor, and a last one without traffic.
type IdleReport struct {
	Setup
	Verdict
	Periods []IdlePeriod `json:"periods"`
}

// IdlePeriod holds the figures of one rate factor.
type IdlePeriod struct {
	RateFactor       float64    `json:"rateFactor"`
	CommitsPerSecond float64    `json:"commitsPerSecond"`
	Delivery         Latency    `json:"delivery"`
	Storage          CPUPercent `json:"storageCpuPercent"`
	Servers          CPUPercent `json:"subscriptionServerCpuPercent"`
}

// CPUPercent summarizes the share of a core that each node of a tier used.
type CPUPercent struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// RunIdle measures the CPU of each node under light loads, and then with open subscriptions but no traffic.
func RunIdle(ctx context.Context, options IdleOptions) (*IdleReport, error) {
	if options.Duration < time.Second || options.Warmup < 0 || slices.ContainsFunc(options.RateFactors, func(factor float64) bool { return !(factor > 0) }) {
		return nil, fmt.Errorf("--duration is %s, --warmup is %s and --rate-factors is %v; they must be at least 1s, not negative, and positive",
			options.Duration, options.Warmup, options.RateFactors)
	}
	runOptions := options.Options
	runOptions.Warmup = 0 // it would run at the full rate
	return withRun(ctx, runOptions, variant{}, func(ctx context.Context, r *run) (*IdleReport, error) {
		rateFactors := slices.Concat(options.RateFactors, []float64{0})
		periods := make([]period, len(rateFactors))
		var err error
		for index, rateFactor := range rateFactors {
			if periods[index], err = r.measureRate(ctx, rateFactor, options); err != nil {
				return nil, err
			}
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := &IdleReport{Setup: r.setup, Verdict: r.makeVerdict(findings)}
		for index, measured := range periods {
			statistics := &findings.Windows[measured.windowIndex]
			report.Periods = append(report.Periods, IdlePeriod{
				RateFactor: rateFactors[index], CommitsPerSecond: divide(statistics.Commits, measured.getSeconds()),
				Delivery: summarize(statistics.MergeClasses(includeAll).Delivery),
				Storage:  measured.summarizeCPU(true), Servers: measured.summarizeCPU(false),
			})
		}
		report.checkBound()
		return report, nil
	})
}

// measureRate stops the traffic for good if rateFactor is 0.
func (r *run) measureRate(ctx context.Context, rateFactor float64, options IdleOptions) (_ period, err error) {
	r.Logger.Info("measure", "rate_factor", rateFactor, "duration", options.Duration)
	if rateFactor == 0 {
		err = r.pool.StopTraffic(ctx, r.SettleTimeout)
	} else {
		err = r.pool.SetLoad(ctx, generator.Load{RateFactor: rateFactor})
	}
	if err == nil {
		err = sleep(ctx, options.Warmup)
	}
	if err != nil {
		return period{}, err
	}
	return r.measureProfiledPeriod(ctx, fmt.Sprint("rate-", rateFactor), options.Duration)
}

func (p period) summarizeCPU(isStorage bool) CPUPercent {
	var percents []float64
	for endpoint, seconds := range p.end.usage.NodeCPUSeconds {
		if endpoint.IsStorage == isStorage {
			percents = append(percents, divide(100*(seconds-p.start.usage.NodeCPUSeconds[endpoint]), p.getSeconds()))
		}
	}
	if len(percents) == 0 {
		return CPUPercent{}
	}
	slices.Sort(percents)
	return CPUPercent{Median: percents[len(percents)/2], Max: slices.Max(percents)}
}

func (r *IdleReport) checkBound() {
	switch percent := r.Periods[len(r.Periods)-1].Storage.Max; {
	case percent == 0:
		r.MissedBounds = append(r.MissedBounds, "no storage node reported its CPU time; --urls needs --storage-urls")
	case percent >= maxIdleCPUPercent:
		r.MissedBounds = append(r.MissedBounds, fmt.Sprintf("an idle storage node used %.1f%% of a core; the bound is %d%%", percent, maxIdleCPUPercent))
	}
}

// WriteText implements Report.
func (r *IdleReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	printLine(output, "CPU of a node in percent of a core, and delivery in ms")
	writeTable(output, "commits/s\tstorage median\tstorage max\tserver median\tserver max\tdelivery p50\tp99", func(table io.Writer) {
		for _, p := range r.Periods {
			printLine(table, "%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%s\t%s",
				p.CommitsPerSecond, p.Storage.Median, p.Storage.Max, p.Servers.Median, p.Servers.Max, p.Delivery.P50, p.Delivery.P99)
		}
	})
	r.Verdict.writeText(output)
}
