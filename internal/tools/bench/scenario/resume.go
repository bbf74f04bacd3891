package scenario

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// restartSettleTime lets the other servers and their clients learn of a restarted server.
const restartSettleTime = 2 * time.Second

// ResumeOptions configures RunResume.
type ResumeOptions struct {
	Options
	RoundCount int
	Duration   time.Duration // of a round
	RoundTrip  time.Duration // see DispatchOptions
}

// ResumeReport has one row for each killed server.
type ResumeReport struct {
	Setup
	Verdict
	Rows []ResumeRow `json:"rows"`
}

// ResumeRow describes the subscriptions of one killed server. The costs are those above the steady load, for each subscription.
type ResumeRow struct {
	// Resume runs from the kill.
	Resume Latency `json:"resume"`
	// ResumesPerSecond is 99% of the subscriptions, divided by Resume.P99.
	ResumesPerSecond       float64 `json:"resumesPerSecond"`
	ServerCPUMicroseconds  float64 `json:"serverCpuMicroseconds"`
	StorageCPUMicroseconds float64 `json:"storageCpuMicroseconds"`
	StorageReads           float64 `json:"storageReads"`
}

// RunResume kills the busiest server in each round, and restarts it afterwards. With two servers, every round but the first
// thus moves all subscriptions to a server with an empty cache.
func RunResume(ctx context.Context, options ResumeOptions) (*ResumeReport, error) {
	if options.RoundCount < 1 || options.Duration < time.Second || options.ServerCount == 1 || len(options.URLs) > 0 {
		return nil, fmt.Errorf("--rounds is %d and --duration is %s; they must be at least 1 and 1s, and the run must start two or more servers", options.RoundCount, options.Duration)
	}
	delayed, err := newDelayedVariant(options.RoundTrip)
	if err != nil {
		return nil, err
	}
	return withRun(ctx, options.Options, delayed, func(ctx context.Context, r *run) (*ResumeReport, error) {
		var rounds, steadyPeriods []period
		for index := range options.RoundCount {
			r.Logger.Info("measure", "round", index+1)
			round, steady, err := r.measureResumeRound(ctx, fmt.Sprint("round-", index+1), options.Duration)
			if err != nil {
				return nil, err
			}
			rounds, steadyPeriods = append(rounds, round), append(steadyPeriods, steady)
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report := &ResumeReport{Setup: r.setup, Verdict: r.makeVerdict(findings)}
		for index, round := range rounds {
			report.Rows = append(report.Rows, makeResumeRow(round, steadyPeriods[index], summarize(findings.Windows[round.windowIndex].Resume)))
		}
		return report, nil
	})
}

// measureResumeRound also returns the steady period after the round, which has the same servers.
func (r *run) measureResumeRound(ctx context.Context, name string, duration time.Duration) (round, steady period, err error) {
	var killed *testbed.Node
	err = r.withProfiles(ctx, name, duration/2, func() (err error) {
		round, err = r.measurePeriod(ctx, func(window *checker.Window) error {
			killed = r.findBusiestServer()
			window.AllowsLateUpdates, window.ServerFailureTime = true, window.Start
			killed.Kill()
			return sleep(ctx, duration)
		})
		return err
	})
	if err == nil {
		steady, err = r.measureSteadyPeriod(ctx, restartSettleTime)
	}
	if err == nil {
		err = testbed.StartNodes(ctx, killed)
	}
	if err == nil {
		err = sleep(ctx, restartSettleTime)
	}
	return round, steady, err
}

func makeResumeRow(round, steady period, resume Latency) ResumeRow {
	count := float64(resume.Count)
	getCost := func(read func(snapshot) float64) float64 { return divide(round.getExcess(steady, read), count) }
	return ResumeRow{
		Resume: resume, ResumesPerSecond: divide(0.99*count, time.Duration(resume.P99).Seconds()),
		ServerCPUMicroseconds:  getCost(func(at snapshot) float64 { return 1e6 * at.usage.Servers.CPUSeconds }),
		StorageCPUMicroseconds: getCost(func(at snapshot) float64 { return 1e6 * at.usage.Storage.CPUSeconds }),
		StorageReads:           getCost(func(at snapshot) float64 { return at.usage.StorageReads }),
	}
}

// WriteText implements Report.
func (r *ResumeReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	header := "round\tresumed\tp50 ms\tp99 ms\tper second\tserver µs each\tstorage µs each\treads each"
	writeTable(output, header, func(table io.Writer) {
		for index, row := range r.Rows {
			printLine(table, "%d\t%d\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.1f", index+1, row.Resume.Count, row.Resume.P50, row.Resume.P99,
				row.ResumesPerSecond, row.ServerCPUMicroseconds, row.StorageCPUMicroseconds, row.StorageReads)
		}
	})
	r.Verdict.writeText(output)
}
