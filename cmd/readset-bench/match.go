package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/tools/bench/match"
)

func newMatchCommand() *cobra.Command {
	var options match.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "match",
		Short: "Match commits against the interval index while read sets change",
		Long: "Match commits against the interval index on one thread. Each read set is replaced every 300 s on average,\n" +
			"and every answer is checked. 100 million intervals take minutes to register, and 1.5 to 9 GB by shape.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Seed == 0 {
				options.Seed = uint64(rand.Uint32())
			}
			process.Tune(process.Memory{BudgetBytes: math.MaxInt64}) // as a server does
			report, err := match.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			if report.ViolationCount > 0 {
				return fmt.Errorf("%d of %d keys matched the wrong queries (seed %d)", report.ViolationCount, report.CheckedKeyCount, report.Seed)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.IntervalCount, "intervals", 10_000_000, "read intervals, counted before sharing")
	flags.StringVar(&options.Shape, "shape", "mixed", "one of "+strings.Join(match.ShapeNames, ", "))
	flags.IntVar(&options.CommitsPerSecond, "rate", 50_000, "commits per second")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "time over which the commits are scheduled")
	flags.BoolVar(&options.HasReruns, "reruns", false, "also re-run one query after each commit, which changes one of its intervals")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the read sets and commits (default: random)")
	flags.BoolVar(&isJSON, "json", false, "print the report as one JSON object")
	return command
}
