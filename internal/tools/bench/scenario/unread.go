package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/bench/neighbor"
	"github.com/readset/readset/internal/tools/bench/oracleload"
)

const (
	unreadGrowthFactor = 10
	// maxUnreadCPURatio bounds the growth of a server's CPU meanwhile.
	maxUnreadCPURatio = 1.25
)

// UnreadOptions configures RunUnread.
type UnreadOptions struct {
	Options
	Rate     float64 // of the unread commits, per second, before they grow; 0 is that of the dispatch traffic
	Duration time.Duration
	// IsEmulated replaces the commits by their intents, which cost storage nothing and so reach the rates of a much larger cluster.
	IsEmulated bool
}

// UnreadReport has a step before the growth and one after.
type UnreadReport struct {
	Setup
	Verdict
	ServerCPURatio float64      `json:"serverCpuRatio"`
	Steps          []UnreadStep `json:"steps"`
}

// UnreadStep describes one rate of unread commits.
type UnreadStep struct {
	LoadStep
	// ServerCPUCores is that of the servers with clients.
	ServerCPUCores float64 `json:"serverCpuCores"`
}

// RunUnread measures the CPU of servers with fixed clients, while another server takes ten times more commits that they do not read.
func RunUnread(ctx context.Context, options UnreadOptions) (*UnreadReport, error) {
	setDefault(&options.Rate, options.getCommitRate())
	if !options.IsEmulated {
		setDefault(&options.ServerCount, 1+divideUp(options.getSocketCount(), socketsPerServer))
	}
	switch {
	case !(options.Rate > 0) || options.Duration < time.Second:
		return nil, fmt.Errorf("--rate is %g and --duration is %s; they must be positive, and at least 1s", options.Rate, options.Duration)
	case options.IsEmulated && len(options.URLs) > 0 && len(options.StorageAddresses) == 0:
		return nil, errors.New("--emulated with --urls needs --join")
	case !options.IsEmulated && (options.ServerCount < 2 || len(options.URLs) == 1):
		return nil, errors.New("without --emulated there must be two servers or more")
	}
	load := neighbor.Load(neighbor.InsertRows)
	unread := variant{usesItems: true, reservesLastServer: true}
	if options.IsEmulated {
		unread = variant{prepare: func(_ context.Context, r *run) error {
			source, err := r.regions.NewIntentSource(r.fleet)
			load = newEmulatedLoad(source)
			return err
		}}
	}
	return withRun(ctx, options.Options, unread, func(ctx context.Context, r *run) (*UnreadReport, error) {
		cluster := r.getNeighborCluster()
		cluster.URLs = cluster.URLs[len(r.listClientURLs()):]
		report := &UnreadReport{Setup: r.setup}
		for _, rate := range []float64{options.Rate, unreadGrowthFactor * options.Rate} {
			step, err := r.measureLoad(ctx, "unread", load, cluster, rate, options.Duration)
			if err != nil {
				return nil, err
			}
			cpuSeconds := 0.0
			for _, url := range r.listClientURLs() {
				server := monitor.Endpoint{URL: url}
				cpuSeconds += step.period.end.usage.NodeCPUSeconds[server] - step.period.start.usage.NodeCPUSeconds[server]
			}
			report.Steps = append(report.Steps, UnreadStep{step, divide(cpuSeconds, step.period.getSeconds())})
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report.Verdict, report.ServerCPURatio = r.makeVerdict(findings), divide(report.Steps[1].ServerCPUCores, report.Steps[0].ServerCPUCores)
		for index, step := range report.Steps {
			report.Steps[index].Bystanders = step.period.makeFigures(findings)
			if step.CommitsPerSecond < minGoodputFraction*step.OfferedPerSecond {
				report.MissedBounds = append(report.MissedBounds, fmt.Sprintf("only %.0f of %.0f unread commits/s were answered, so the ratio is too low; lower --rate",
					step.CommitsPerSecond, step.OfferedPerSecond))
			}
		}
		if report.ServerCPURatio > maxUnreadCPURatio {
			report.MissedBounds = append(report.MissedBounds, fmt.Sprintf("the servers' CPU grew %.2f times; the bound is %g", report.ServerCPURatio, maxUnreadCPURatio))
		}
		return report, nil
	})
}

func newEmulatedLoad(source *oracleload.IntentSource) neighbor.Load {
	return func(ctx context.Context, _ neighbor.Cluster, rate float64, duration time.Duration) (func() (neighbor.Result, error), error) {
		commitCount, latency, err := source.OfferCommits(ctx, rate, duration)
		return func() (neighbor.Result, error) {
			return neighbor.Result{Answer: latency, CommitCount: int64(commitCount)}, nil
		}, err
	}
}

// WriteText implements Report.
func (r *UnreadReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	writeTable(output, "times in ms\t"+loadColumns+"\tcores of the servers with clients", func(table io.Writer) {
		for _, step := range r.Steps {
			printLine(table, "unread commits\t%s\t%.3f", step.formatColumns(), step.ServerCPUCores)
		}
	})
	printLine(output, "\nCPU ratio: %.2f", r.ServerCPURatio)
	r.Verdict.writeText(output)
}
