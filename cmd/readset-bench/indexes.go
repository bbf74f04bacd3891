package main

import (
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/indexload"
	"github.com/readset/readset/internal/tools/bench/scenario"
)

func newIndexesCommand() *cobra.Command {
	var options indexload.Options
	var printsJSON bool
	command := &cobra.Command{
		Use:   "indexes",
		Short: "Measure live boards for sets, totals, nearest rows and searches under skewed writes",
		Long:  "Run each workload on a cluster of its own, with a million rows at scale 1. The exit status is 1 after a failure or a wrong result.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := indexload.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Workloads, "workloads", indexload.ListWorkloadNames(), "workloads to run")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies the rows, subscriptions and rates")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of the measurement")
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	return command
}
