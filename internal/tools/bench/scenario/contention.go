package scenario

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/neighbor"
)

const (
	// contentionBound is the required answer p99 of a contended mutation.
	contentionBound = 250 * time.Millisecond
	racesPerSecond  = 20
)

// ContentionReport describes the races, and the increments of one row up to the first rate that missed contentionBound.
type ContentionReport struct {
	Setup
	Verdict
	// MaxRowCommitsPerSecond is the highest rate of commits among the steps that met contentionBound.
	MaxRowCommitsPerSecond float64    `json:"maxRowCommitsPerSecond"`
	HotRow                 []LoadStep `json:"hotRow"`
	Race                   LoadStep   `json:"race"`
}

// LoadStep describes a neighbor.Load at one rate, and the dispatch traffic beside it.
type LoadStep struct {
	OfferedPerSecond float64 `json:"offeredPerSecond"`
	CommitsPerSecond float64 `json:"commitsPerSecond"`
	Answer           Latency `json:"answer"`
	Bystanders       Figures `json:"bystanders"`

	period period
}

func (r *run) getNeighborCluster() neighbor.Cluster {
	return neighbor.Cluster{URLs: r.URLs, Credentials: r.Credentials, Language: r.Functions}
}

// measureLoad returns once the load's mutations are answered or abandoned. It leaves Bystanders empty.
func (r *run) measureLoad(ctx context.Context, name string, load neighbor.Load, cluster neighbor.Cluster, rate float64, duration time.Duration) (step LoadStep, err error) {
	name = fmt.Sprint(name, "-", rate)
	r.Logger.Info("measure", "load", name)
	ctx, closeSockets := context.WithCancel(ctx)
	defer closeSockets()
	var finish func() (neighbor.Result, error)
	var result neighbor.Result
	err = r.withProfiles(ctx, name, duration, func() error {
		step.period, err = r.measurePeriod(ctx, func(*checker.Window) (err error) {
			finish, err = load(ctx, cluster, rate, duration)
			return err
		})
		return err
	})
	if err == nil {
		result, err = finish()
	}
	if err != nil {
		return step, fmt.Errorf("%s: %w", name, err)
	}
	step.OfferedPerSecond, step.CommitsPerSecond, step.Answer = rate, divide(result.CommitCount, duration.Seconds()), summarize(result.Answer)
	return step, nil
}

// RunContention measures mutations of one row that arrive through all servers, beside the dispatch traffic.
func RunContention(ctx context.Context, options RateOptions) (*ContentionReport, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	setDefault(&options.ServerCount, max(3, options.getDefaultServerCount(0)))
	return withRun(ctx, options.Options, variant{usesItems: true}, func(ctx context.Context, r *run) (_ *ContentionReport, err error) {
		report := &ContentionReport{Setup: r.setup}
		if report.Race, err = r.measureLoad(ctx, "race", neighbor.RaceForRows, r.getNeighborCluster(), racesPerSecond, options.Duration); err != nil {
			return nil, err
		}
		for _, rate := range options.Rates {
			step, err := r.measureLoad(ctx, "hot-row", neighbor.IncrementRow, r.getNeighborCluster(), rate, options.Duration)
			if err != nil {
				return nil, err
			}
			if report.HotRow = append(report.HotRow, step); time.Duration(step.Answer.P99) > contentionBound {
				break
			}
			report.MaxRowCommitsPerSecond = max(report.MaxRowCommitsPerSecond, step.CommitsPerSecond)
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		report.Verdict, report.Race.Bystanders = r.makeVerdict(findings), report.Race.period.makeFigures(findings)
		for index, step := range report.HotRow {
			report.HotRow[index].Bystanders = step.period.makeFigures(findings)
		}
		report.requireAtMost("race: answer p99", report.Race.Answer.P99, contentionBound)
		return report, nil
	})
}

const loadColumns = "offered/s\tcommits/s\tanswer p50\tp99\tbystander delivery p99"

func (s LoadStep) formatColumns() string {
	return fmt.Sprintf("%.0f\t%.1f\t%s\t%s\t%s", s.OfferedPerSecond, s.CommitsPerSecond, s.Answer.P50, s.Answer.P99, s.Bystanders.Delivery.P99)
}

// WriteText implements Report.
func (r *ContentionReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	writeTable(output, "times in ms\t"+loadColumns, func(table io.Writer) {
		printLine(table, "races of %d\t%s", neighbor.RacerCount, r.Race.formatColumns())
		for _, step := range r.HotRow {
			printLine(table, "one row\t%s", step.formatColumns())
		}
	})
	printLine(output, "\n%.0f commits/s on one row with an answer p99 of at most %s", r.MaxRowCommitsPerSecond, contentionBound)
	r.Verdict.writeText(output)
}
