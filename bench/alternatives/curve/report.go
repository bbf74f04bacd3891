package curve

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/plot"
	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// Run is the part of a scenario.DispatchReport that a curve keeps.
type Run struct {
	ClaimToBoard      scenario.Latency `json:"claimToBoard"`
	Delivery          scenario.Latency `json:"delivery"`
	GeneratorLag      scenario.Latency `json:"generatorLag"`
	ServerCPUCores    float64          `json:"serverCpuCores"`
	GeneratorCPUCores float64          `json:"generatorCpuCores"`
	ViolationCount    int64            `json:"violationCount"`
	// Failure is the error of a run whose exit status is not 0.
	Failure string `json:"failure,omitempty"`
}

// MakeFailedRun returns a run that ended without a report.
func MakeFailedRun(failure string) Run {
	const never = scenario.Milliseconds(checker.Infinite)
	infinite := scenario.Latency{P50: never, P99: never, P999: never, Max: never}
	return Run{ClaimToBoard: infinite, Delivery: infinite, Failure: failure}
}

// hasKeptUp is false for a system whose claims are fast only because they overtake a backlog.
func (r Run) hasKeptUp() bool {
	return r.Failure == "" && r.ClaimToBoard.Count > 0 && time.Duration(r.Delivery.P99) < scenario.OverloadedLatency
}

// Point is one system at one load. Its latencies are those of the median run.
type Point struct {
	Scale    float64               `json:"scale"`
	Settings []string              `json:"settings,omitempty"`
	ClaimP50 scenario.Milliseconds `json:"claimToBoardP50Ms"`
	ClaimP99 scenario.Milliseconds `json:"claimToBoardP99Ms"`
	// ClaimP99Ratio is ClaimP99 over that of the last system. It is absent unless both are finite at this load.
	ClaimP99Ratio float64 `json:"claimToBoardP99Ratio,omitempty"`
	// IsCarried means that the median run kept up, with a claim p99 of at most scenario.NormalLatency.
	IsCarried bool  `json:"isCarried"`
	Runs      []Run `json:"runs"` // in order of time

	districtCount int
	choices       []int
	median        Run
}

func (p *Point) summarizeRuns() {
	p.median = slices.SortedFunc(slices.Values(p.Runs), func(a, b Run) int { return cmp.Compare(a.getCost(), b.getCost()) })[len(p.Runs)/2]
	p.Scale, p.ClaimP50, p.ClaimP99 = scenario.ConvertToScale(p.districtCount), p.median.ClaimToBoard.P50, p.median.ClaimToBoard.P99
	p.IsCarried = p.median.getCost() <= float64(scenario.NormalLatency)
}

// Line is the results of one system.
type Line struct {
	Name string `json:"name"`
	// CapacityScale is the highest load that was carried, and CapacityRatio its ratio to that of the last system.
	CapacityScale float64 `json:"capacityScale"`
	CapacityRatio float64 `json:"capacityRatio,omitempty"`
	Points        []Point `json:"points"` // by load

	parameters []Parameter
}

// Report is the result of Measure.
type Report struct {
	Systems []*Line `json:"systems"`
}

// computeRatio returns 0 unless both values are positive and finite.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 || math.IsInf(dividend+divisor, 0) {
		return 0
	}
	return math.Round(100*dividend/divisor) / 100
}

func (r *Report) compareSystems() {
	reference := r.Systems[len(r.Systems)-1]
	for _, line := range slices.Backward(r.Systems) {
		carried, _ := line.findCapacityBounds()
		line.CapacityScale = scenario.ConvertToScale(carried)
		line.CapacityRatio = computeRatio(line.CapacityScale, reference.CapacityScale)
		for index, point := range line.Points {
			if other := slices.IndexFunc(reference.Points, func(p Point) bool { return p.Scale == point.Scale }); other >= 0 {
				line.Points[index].ClaimP99Ratio = computeRatio(point.ClaimP99.ToFloat(), reference.Points[other].ClaimP99.ToFloat())
			}
		}
	}
}

// WriteText implements scenario.Report.
func (r *Report) WriteText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "times in ms\tscale\tcarried\tclaim p50\tp99\tp99 ratio\tp99 of each run\tdelivery p99\tcores\tgenerator cores\tlag p99\tsettings")
	var notes []string
	for _, line := range r.Systems {
		for _, p := range line.Points {
			var latencies []string
			for _, run := range p.Runs {
				if latencies = append(latencies, run.ClaimToBoard.P99.String()); run.Failure != "" {
					notes = append(notes, fmt.Sprintf("%s at scale %g: %s", line.Name, p.Scale, run.Failure))
				}
			}
			fmt.Fprintf(table, "%s\t%g\t%t\t%s\t%s\t%.2f\t%s\t%s\t%.2f\t%.2f\t%s\t%s\n", line.Name, p.Scale, p.IsCarried, p.ClaimP50, p.ClaimP99,
				p.ClaimP99Ratio, strings.Join(latencies, " "), p.median.Delivery.P99, p.median.ServerCPUCores, p.median.GeneratorCPUCores,
				p.median.GeneratorLag.P99, strings.Join(p.Settings, " "))
		}
		notes = append(notes, fmt.Sprintf("capacity of %s: scale %g, ratio %.2f", line.Name, line.CapacityScale, line.CapacityRatio))
	}
	fmt.Fprintf(table, "\n%s\n", strings.Join(notes, "\n"))
	_ = table.Flush()
}

// GetFailure implements scenario.Report. A run may fail at a load that its system does not carry, but not with a violation.
func (r *Report) GetFailure() error {
	for _, line := range r.Systems {
		for _, point := range line.Points {
			if slices.ContainsFunc(point.Runs, func(run Run) bool { return run.ViolationCount > 0 }) {
				return fmt.Errorf("%s had violations at scale %g", line.Name, point.Scale)
			}
		}
	}
	return nil
}

// MakeChart returns claim p99 against load.
func (r *Report) MakeChart(title string) plot.Chart {
	chart := plot.Chart{Title: title, XLabel: "commits/s, with 40 subscriptions for each", YLabel: "claim to board p99, ms", IsLogarithmic: true}
	maxRate := 0.0
	for _, line := range r.Systems {
		series := plot.Series{Name: line.Name}
		for _, point := range line.Points {
			rate := float64(point.districtCount * workload.CommitRate)
			series.Points, maxRate = append(series.Points, plot.Point{X: rate, Y: point.ClaimP99.ToFloat()}), max(maxRate, rate)
		}
		chart.Series = append(chart.Series, series)
	}
	bound := scenario.Milliseconds(scenario.NormalLatency).ToFloat()
	chart.Series = append(chart.Series, plot.Series{Name: "bound for capacity", Points: []plot.Point{{Y: bound}, {X: maxRate, Y: bound}}, IsReference: true})
	return chart
}
