package scenario

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/neighbor"
)

// NeighborOptions configures RunNeighbors.
type NeighborOptions struct {
	Options
	Names      []string
	Duration   time.Duration // the longest that a neighbor runs
	SizeFactor float64
}

// NeighborReport has a row for each neighbor.
type NeighborReport struct {
	Setup
	Verdict
	Neighbors []NeighborRow `json:"neighbors"`
}

// NeighborRow describes the dispatch traffic before a neighbor's work and during it.
type NeighborRow struct {
	Name string `json:"name"`
	Size int    `json:"size"`
	// BystanderP99 and BystanderMax are the worst among Disturbed's answers and deliveries, and SlowQuery.
	BystanderP99 Milliseconds `json:"bystanderP99Ms"`
	BystanderMax Milliseconds `json:"bystanderMaxMs"`
	Steady       Figures      `json:"steady"`
	Disturbed    Figures      `json:"disturbed"`
	SlowQuery    Latency      `json:"slowQuery,omitzero"`
	neighbor.Outcome
}

// ListNeighbors returns the names that NeighborOptions.Names accepts.
func ListNeighbors() (names []string) {
	for _, n := range neighbor.All {
		names = append(names, n.Name)
	}
	return names
}

// RunNeighbors measures the dispatch traffic beside each neighbor, on a fresh cluster for each.
func RunNeighbors(ctx context.Context, options NeighborOptions) (*NeighborReport, error) {
	if err := checkChoices("--neighbors", options.Names, ListNeighbors()); err != nil {
		return nil, err
	}
	if len(options.Names) == 0 || options.Duration < time.Second || !(options.SizeFactor > 0 && options.SizeFactor <= 100) {
		return nil, fmt.Errorf("--neighbors must not be empty, --duration must be at least 1s, and --size-factor must be in (0, 100]")
	}
	report := &NeighborReport{}
	for _, name := range options.Names {
		chosen := neighbor.All[slices.Index(ListNeighbors(), name)]
		chosen.Size = max(int(float64(chosen.Size)*options.SizeFactor), 1)
		var session *neighbor.Session
		prepared := variant{usesItems: true, prepare: func(ctx context.Context, r *run) (err error) {
			session, err = chosen.Prepare(ctx, r.getNeighborCluster())
			return err
		}}
		row, err := withRun(ctx, options.forSubrun(name), prepared, func(ctx context.Context, r *run) (*NeighborRow, error) {
			report.Setup = r.setup
			return r.measureNeighbor(ctx, session, options.Duration, &report.Verdict)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		report.Neighbors = append(report.Neighbors, *row)
	}
	return report, nil
}

func (r *run) measureNeighbor(ctx context.Context, session *neighbor.Session, duration time.Duration, verdict *Verdict) (*NeighborRow, error) {
	steady, err := r.measureSteadyPeriod(ctx, steadyDuration)
	if err != nil {
		return nil, err
	}
	r.Logger.Info("measure")
	row := &NeighborRow{Name: session.Name, Size: session.Size}
	var disturbed period
	if err := r.withProfiles(ctx, "", min(duration, steadyDuration), func() error {
		disturbed, err = r.measurePeriod(ctx, func(*checker.Window) error {
			if row.Outcome, err = session.Disturb(ctx, duration); err != nil {
				return err
			}
			// Storage nodes and servers may still be applying the last of the work.
			return sleep(ctx, bystanderPeriod)
		})
		return err
	}); err != nil {
		return nil, err
	}
	findings, err := r.finish(ctx)
	if err != nil {
		return nil, err
	}
	row.Steady, row.Disturbed, row.SlowQuery = steady.makeFigures(findings), disturbed.makeFigures(findings), summarize(row.Outcome.SlowQuery)
	for _, latency := range []Latency{row.Disturbed.Answer, row.Disturbed.Delivery, row.SlowQuery} {
		row.BystanderP99, row.BystanderMax = max(row.BystanderP99, latency.P99), max(row.BystanderMax, latency.Max)
	}
	verdict.merge(r.makeVerdict(findings))
	if session.MustSucceed {
		verdict.requireAtMost(row.Name+": worst bystander delay", row.BystanderMax, bystanderBound)
	} else {
		verdict.requireAtMost(row.Name+": bystander p99", row.BystanderP99, bystanderBound)
	}
	if session.MustSucceed && row.CompletedCount == 0 {
		verdict.MissedBounds = append(verdict.MissedBounds, fmt.Sprintf("%s completed no call in %s", row.Name, duration))
	}
	return row, nil
}

// WriteText implements Report.
func (r *NeighborReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	const header = "times in ms\tsize\tseconds\tcompleted\tfailed\tbystander p99\tmax\tsteady p99\tmax\treconnects\tcores\tsteady cores\tgenerator lag max"
	writeTable(output, header, func(table io.Writer) {
		for _, row := range r.Neighbors {
			steady, disturbed := row.Steady, row.Disturbed
			printLine(table, "%s\t%d\t%.1f\t%d\t%d\t%s\t%s\t%s\t%s\t%d\t%.2f\t%.2f\t%s", row.Name, row.Size, disturbed.Seconds, row.CompletedCount,
				row.FailedCount, row.BystanderP99, row.BystanderMax, steady.Delivery.P99, steady.Delivery.Max, disturbed.ReconnectCount,
				disturbed.StorageCPUCores+disturbed.SubscriptionServerCPUCores, steady.StorageCPUCores+steady.SubscriptionServerCPUCores,
				disturbed.GeneratorLag.Max)
		}
	})
	r.Verdict.writeText(output)
}
