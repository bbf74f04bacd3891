package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	// transitionPeriod separates a change of the rate from its measurement.
	transitionPeriod = 3 * time.Second

	commitSocketsPerDistrict = 100
	commitsPerWorker         = 10_000
)

// RateOptions configures the scenarios that raise a rate in steps.
type RateOptions struct {
	Options
	Rates    []float64     // per second, ascending
	Duration time.Duration // of each step
}

func (o RateOptions) validate() error {
	if len(o.Rates) == 0 || !(o.Rates[0] > 0) || !slices.IsSorted(o.Rates) || o.Duration < time.Second {
		return fmt.Errorf("--rates is %v and --duration is %s; they must be positive and ascending, and at least 1s", o.Rates, o.Duration)
	}
	return nil
}

// getCommitRate returns the commits per second at a rate factor of 1.
func (o *Options) getCommitRate() float64 {
	return float64(o.getDistrictCount() * workload.CommitRate)
}

// CommitsReport has a step for each rate, up to the first that built a backlog.
type CommitsReport struct {
	Setup
	Verdict
	// MaxCommitsPerSecond is the highest goodput of a step whose answer p99 was at most NormalLatency.
	MaxCommitsPerSecond float64      `json:"maxCommitsPerSecond"`
	Steps               []CommitStep `json:"steps"`
}

// CommitStep holds the figures of one rate.
type CommitStep struct {
	OfferedPerSecond float64 `json:"offeredPerSecond"`
	Figures
	// OneParticipantShare is the fraction of the storage transactions that committed in a single region.
	OneParticipantShare float64 `json:"oneParticipantShare"`
	// CommitsPerCoreSecond counts the CPU time of storage nodes and servers.
	CommitsPerCoreSecond float64 `json:"commitsPerCoreSecond"`
}

// RunCommits measures the mutations of the dispatch workload without any subscription.
func RunCommits(ctx context.Context, options RateOptions) (*CommitsReport, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	setDefault(&options.StorageNodeCount, 3)
	setDefault(&options.ServerCount, 3)
	setDefault(&options.SocketCount, commitSocketsPerDistrict*options.getDistrictCount())
	setDefault(&options.WorkerCount, min(divideUp(int(slices.Max(options.Rates)), commitsPerWorker), options.getDistrictCount()))
	unsubscribed := variant{hasNoSubscriptions: true, abandonsBacklog: true, warmupRateFactor: options.Rates[0] / options.getCommitRate()}
	return withRun(ctx, options.Options, unsubscribed, func(ctx context.Context, r *run) (*CommitsReport, error) {
		var periods []period
		for _, rate := range options.Rates {
			r.Logger.Info("measure", "commits_per_second", rate)
			if err := r.pool.SetLoad(ctx, generator.Load{RateFactor: rate / r.getCommitRate()}); err != nil {
				return nil, err
			}
			if err := sleep(ctx, transitionPeriod); err != nil {
				return nil, err
			}
			measured, err := r.measureProfiledPeriod(ctx, fmt.Sprint("rate-", rate), options.Duration)
			if err != nil {
				return nil, err
			}
			if periods = append(periods, measured); float64(measured.end.totals.PendingMutations) > rate*OverloadedLatency.Seconds() {
				break
			}
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := &CommitsReport{Setup: r.setup, Verdict: r.makeVerdict(findings)}
		for index, measured := range periods {
			step := CommitStep{OfferedPerSecond: options.Rates[index], Figures: measured.makeFigures(findings)}
			step.OneParticipantShare = computeOneParticipantShare(measured.start.usage, measured.end.usage)
			step.CommitsPerCoreSecond = divide(step.GoodputPerSecond, step.StorageCPUCores+step.SubscriptionServerCPUCores)
			if report.Steps = append(report.Steps, step); time.Duration(step.Answer.P99) <= NormalLatency {
				report.MaxCommitsPerSecond = max(report.MaxCommitsPerSecond, step.GoodputPerSecond)
			}
		}
		return report, nil
	})
}

// WriteText implements Report.
func (r *CommitsReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	writeTable(output, "offered/s\tgoodput/s\tanswer p50 ms\tp99\trefusals\tone participant\tstorage cores\tserver cores\tcommits/s per core\tgenerator cores\tlag p99", func(table io.Writer) {
		for _, step := range r.Steps {
			printLine(table, "%.0f\t%.0f\t%s\t%s\t%d\t%.0f%%\t%.2f\t%.2f\t%.0f\t%.2f\t%s", step.OfferedPerSecond, step.GoodputPerSecond, step.Answer.P50, step.Answer.P99,
				step.RefusalCount, 100*step.OneParticipantShare, step.StorageCPUCores, step.SubscriptionServerCPUCores, step.CommitsPerCoreSecond, step.GeneratorCPUCores, step.GeneratorLag.P99)
		}
	})
	printLine(output, "\n%.0f commits/s with an answer p99 of at most %s", r.MaxCommitsPerSecond, NormalLatency)
	r.Verdict.writeText(output)
}
