package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/tools/bench/actionload"
	"github.com/readset/readset/internal/tools/bench/checker"
)

// ActionParts are the values of ActionOptions.Parts.
var ActionParts = []string{"faults", "hanging", "rate"}

const (
	// actionPause outlasts the first lease of a job.
	actionPause = 12 * time.Second
	// hangingDuration includes two renewals of each lease, and ends before the timeout of a request.
	hangingDuration = 15 * time.Second
)

// ActionOptions configures RunActions.
type ActionOptions struct {
	Options
	Parts                               []string
	ClaimCount, HangingCount, RateCount int
}

// ActionReport has the figures of the parts that have run.
type ActionReport struct {
	Setup
	Verdict
	Faults  *actionload.Delivery `json:"faults,omitempty"`
	Hanging *HangingFigures      `json:"hanging,omitempty"`
	// CalledPerSecond is for actions that a client calls, and ScheduledPerSecond for jobs, which also run a mutation.
	CalledPerSecond    float64 `json:"calledPerSecond,omitempty"`
	ScheduledPerSecond float64 `json:"scheduledPerSecond,omitempty"`
}

// HangingFigures describes the dispatch traffic before the actions, while they start, and while they wait.
type HangingFigures struct {
	Steady   Figures `json:"steady"`
	Starting Figures `json:"starting"`
	Waiting  Figures `json:"waiting"`
	// These are the sums over all servers.
	SteadyResidentMiB int64 `json:"steadyResidentMiB"`
	PeakResidentMiB   int64 `json:"peakResidentMiB"`
	BudgetMiB         int64 `json:"budgetMiB"`
}

// RunActions runs each part on a fresh cluster.
func RunActions(ctx context.Context, options ActionOptions) (*ActionReport, error) {
	if err := checkChoices("--parts", options.Parts, ActionParts); err != nil {
		return nil, err
	}
	if len(options.Parts) == 0 || min(options.ClaimCount, options.HangingCount, options.RateCount) < 1 {
		return nil, errors.New("--parts must not be empty, and --claims, --hanging and --actions must be positive")
	}
	report := &ActionReport{}
	for _, part := range options.Parts {
		partOptions, isIdle := options.forSubrun(part), part != "hanging"
		if isIdle {
			partOptions.Warmup = 0
		}
		if part == "faults" {
			partOptions.ServerCount = max(2, partOptions.ServerCount)
		}
		_, err := withRun(ctx, partOptions, variant{usesItems: true, startsIdle: isIdle, hasNoSubscriptions: isIdle}, func(ctx context.Context, r *run) (*ActionReport, error) {
			r.Logger.Info("measure", "part", part)
			report.Setup = r.setup
			return report, map[string]func(context.Context, *run, ActionOptions) error{
				"faults": report.measureFaults, "hanging": report.measureHanging, "rate": report.measureRates,
			}[part](ctx, r, options)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", part, err)
		}
	}
	return report, nil
}

func (a *ActionReport) addViolations(delivery actionload.Delivery) {
	const maxExampleCount = 10
	a.ViolationCount += int64(len(delivery.Violations))
	a.MissedBounds = append(a.MissedBounds, delivery.Violations[:min(len(delivery.Violations), maxExampleCount)]...)
}

func (a *ActionReport) measureFaults(ctx context.Context, r *run, options ActionOptions) error {
	delivery, err := actionload.RunThroughFaults(ctx, r.getNeighborCluster(), r.cluster.ListServers(), options.ClaimCount, actionPause)
	a.addViolations(delivery)
	a.Faults = &delivery
	return err
}

func (a *ActionReport) measureRates(ctx context.Context, r *run, options ActionOptions) error {
	return r.withProfiles(ctx, "", steadyDuration, func() (err error) {
		if a.CalledPerSecond, err = actionload.MeasureCalled(ctx, r.getNeighborCluster(), options.RateCount); err != nil {
			return err
		}
		var delivery actionload.Delivery
		a.ScheduledPerSecond, delivery, err = actionload.MeasureScheduled(ctx, r.getNeighborCluster(), options.RateCount)
		a.addViolations(delivery)
		return err
	})
}

func (a *ActionReport) measureHanging(ctx context.Context, r *run, options ActionOptions) error {
	steady, err := r.measureSteadyPeriod(ctx, hangingDuration)
	if err != nil {
		return err
	}
	var release func() (actionload.Delivery, error)
	starting, err := r.measurePeriod(ctx, func(*checker.Window) (err error) {
		release, err = actionload.StartHanging(ctx, r.getNeighborCluster(), options.HangingCount)
		return err
	})
	if err != nil {
		return err
	}
	waiting, err := r.measureProfiledPeriod(ctx, "", hangingDuration)
	if err != nil {
		return err
	}
	delivery, err := release()
	if err != nil {
		return err
	}
	servers := r.monitor.ReadUsage(ctx).Servers
	findings, err := r.finish(ctx)
	if err != nil {
		return err
	}
	a.Hanging = &HangingFigures{
		Steady: steady.makeFigures(findings), Starting: starting.makeFigures(findings), Waiting: waiting.makeFigures(findings),
		SteadyResidentMiB: toMebibytes(steady.end.usage.Servers.ResidentBytes), PeakResidentMiB: toMebibytes(servers.PeakResidentBytes), BudgetMiB: toMebibytes(servers.BudgetBytes),
	}
	a.merge(r.makeVerdict(findings))
	a.addViolations(delivery)
	a.requireAtMost("delivery p99 beside starting actions", a.Hanging.Starting.Delivery.P99, 2*time.Duration(a.Hanging.Steady.Delivery.P99))
	a.requireAtMost("delivery p99 beside waiting actions", a.Hanging.Waiting.Delivery.P99, 2*time.Duration(a.Hanging.Steady.Delivery.P99))
	if a.Hanging.PeakResidentMiB > a.Hanging.BudgetMiB {
		a.MissedBounds = append(a.MissedBounds, "the servers have exceeded their memory budget")
	}
	return nil
}

// WriteText implements Report.
func (a *ActionReport) WriteText(output io.Writer) {
	a.Setup.writeText(output)
	if faults := a.Faults; faults != nil {
		printLine(output, "faults: %d claims committed and %d threw; the service got %d requests, and accepted %d claims more than once",
			faults.CommittedCount, faults.RefusedCount, faults.RequestCount, faults.RepeatedCount)
	}
	if hanging := a.Hanging; hanging != nil {
		writeTable(output, "times in ms\tseconds\t"+figureColumns, func(table io.Writer) {
			for index, figures := range []Figures{hanging.Steady, hanging.Starting, hanging.Waiting} {
				printLine(table, "%s\t%.1f\t%s", []string{"steady", "actions start", "actions wait"}[index], figures.Seconds, figures.formatColumns())
			}
		})
		printLine(output, "resident memory of the servers: %d MiB steady, %d MiB at most, of a budget of %d MiB", hanging.SteadyResidentMiB, hanging.PeakResidentMiB, hanging.BudgetMiB)
	}
	if a.CalledPerSecond > 0 {
		printLine(output, "short actions per second: %.0f called, %.0f scheduled", a.CalledPerSecond, a.ScheduledPerSecond)
	}
	a.Verdict.writeText(output)
}
