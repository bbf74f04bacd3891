// Command alternatives runs the dispatch benchmark against a hand-built service on PostgreSQL or etcd.
// docs/alternatives.md describes the method.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/target"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "alternatives:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "alternatives", Short: "Run the dispatch benchmark against a hand-built service", SilenceUsage: true, SilenceErrors: true,
	}
	for name := range systems {
		root.AddCommand(newSystemCommand(name))
	}
	root.AddCommand(newCurveCommand(), &cobra.Command{
		Use: scenario.WorkerCommand, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return scenario.RunWorker(command.Context(), "", target.ReadCredentials().Open)
		},
	}, &cobra.Command{
		Use: serviceCommand, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error { return runService(command.Context()) },
	})
	return root
}

func newSystemCommand(name string) *cobra.Command {
	var printsJSON bool
	options := scenario.DispatchOptions{}
	options.Functions, options.SettleTimeout = "go", time.Minute
	config := serviceConfig{System: name}
	command := &cobra.Command{
		Use:   name,
		Short: "Start three " + name + " nodes and the service, and measure them",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := runBenchmark(command.Context(), config, options)
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	flags.Float64Var(&options.Scale, "scale", 0.01, "fraction of the fleet; each 0.01 is 20,000 subscriptions and 500 commits/s")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "measured time")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "traffic before measuring")
	flags.Float64Var(&options.RateFactor, "rate-factor", 1, "multiplies the rates of mutations and churn")
	flags.IntVar(&options.SocketCount, "sockets", 0, "sockets that carry the subscriptions (default: one per user)")
	flags.IntVar(&options.CheckpointsPerTruck, "preload", 24, "checkpoints of history per truck")
	flags.Float64Var(&options.SampleFraction, "sample", systems[name].getDefaultSampleFraction(), "share of subscriptions whose every result is checked")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "write the services' profiles and metrics of the measured time to this directory")
	options.Pinning.AddFlags(flags)
	flags.DurationVar(&config.RoundInterval, "round-interval", 25*time.Millisecond, "time between batches of re-runs")
	flags.DurationVar(&config.CommitInterval, "commit-interval", 0, "time between batches of mutations (default: --round-interval)")
	flags.IntVar(&config.BatchSize, "batch-size", 128, "most queries or mutations in one request to the database")
	flags.IntVar(&config.Concurrency, "concurrency", 8, "concurrent batches of each service")
	flags.IntVar(&config.ProcessorCount, "service-processors", 4, "GOMAXPROCS of each service")
	if name == "etcd" {
		flags.BoolVar(&config.CachesRows, "row-cache", true, "answer reads by key from a cache that the watch fills")
	}
	return command
}
