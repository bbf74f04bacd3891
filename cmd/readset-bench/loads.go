package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/scenario"
)

const capacityUsage = "commits/s that the cluster carries with this scale's subscriptions"

func newCommitsCommand() *cobra.Command {
	options := scenario.RateOptions{Options: scenario.Options{Scale: 0.1}}
	command := newScenarioCommand("commits", "Find the rate of commits that a cluster carries without subscriptions", &options.Options,
		func(ctx context.Context) (*scenario.CommitsReport, error) { return scenario.RunCommits(ctx, options) })
	addRateFlags(command, &options, []float64{2500, 5000, 7500, 10_000, 15_000, 20_000, 26_000, 32_000, 40_000, 52_000, 65_000})
	return command
}

func newContentionCommand() *cobra.Command {
	options := scenario.RateOptions{Options: scenario.Options{Scale: 0.02, SampleFraction: 0.125}}
	command := newScenarioCommand("contention", "Measure races and increments of one row beside the dispatch workload", &options.Options,
		func(ctx context.Context) (*scenario.ContentionReport, error) {
			return scenario.RunContention(ctx, options)
		})
	addRateFlags(command, &options, []float64{10, 20, 50, 100, 200, 500, 1000, 2100, 5000, 10_500})
	return command
}

func addRateFlags(command *cobra.Command, options *scenario.RateOptions, rates []float64) {
	command.Flags().Float64SliceVar(&options.Rates, "rates", rates, "commits/s to offer in turn, until one is too high")
	command.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "measured time of each rate")
}

func newNeighborCommand() *cobra.Command {
	options := scenario.NeighborOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("neighbor", "Measure the dispatch workload beside one caller's bulk or abusive work", &options.Options,
		func(ctx context.Context) (*scenario.NeighborReport, error) {
			return scenario.RunNeighbors(ctx, options)
		})
	flags := command.Flags()
	flags.StringSliceVar(&options.Names, "neighbors", scenario.ListNeighbors(), "callers to run, from: "+strings.Join(scenario.ListNeighbors(), ", "))
	flags.Lookup("neighbors").DefValue = "[all]"
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "longest time that each runs")
	flags.Float64Var(&options.SizeFactor, "size-factor", 1, "multiplies its rows, calls or bytes")
	return command
}

func newUnreadCommand() *cobra.Command {
	options := scenario.UnreadOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("unread", "Measure a server's CPU while commits that it does not read grow tenfold", &options.Options,
		func(ctx context.Context) (*scenario.UnreadReport, error) { return scenario.RunUnread(ctx, options) })
	command.Flags().Float64Var(&options.Rate, "rate", 0, "unread commits/s before they grow (default: the rate of the dispatch workload)")
	command.Flags().DurationVar(&options.Duration, "duration", 20*time.Second, "measured time of each rate")
	command.Flags().BoolVar(&options.IsEmulated, "emulated", false, "only ask the oracle for the unread commits' timestamps, as the stores of a much larger cluster would")
	return command
}

func newOverloadCommand() *cobra.Command {
	options := scenario.OverloadOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	var svgPath string
	command := newScenarioCommand("overload", "Measure goodput against offered load, with clients that retry", &options.Options,
		func(ctx context.Context) (*scenario.OverloadReport, error) {
			report, err := scenario.RunOverload(ctx, options)
			if err == nil && svgPath != "" {
				if err := report.WriteSVG(svgPath); err != nil {
					report.MissedBounds = append(report.MissedBounds, "--svg: "+err.Error()) // the figures are still printed
				}
			}
			return report, err
		})
	flags := command.Flags()
	flags.Float64Var(&options.Capacity, "capacity", 0, capacityUsage+" (default: measured before each load)")
	flags.BoolVar(&options.MultipliesChurn, "multiply-churn", false, "also multiply the rate at which subscriptions are replaced")
	flags.BoolVar(&options.DrainsBacklog, "drain", false, "require an answer to every mutation within --settle-timeout, instead of abandoning the backlog")
	flags.Float64SliceVar(&options.Factors, "factors", []float64{0.5, 1, 1.5, 2, 3, 5}, "multiples of the capacity to offer")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "measured time of each load")
	flags.StringVar(&svgPath, "svg", "", "draw goodput and push delay to this file")
	return command
}

func newStepCommand() *cobra.Command {
	options := scenario.StepOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("step", "Measure the time to normal latency after a step from no load", &options.Options,
		func(ctx context.Context) (*scenario.StepReport, error) { return scenario.RunStep(ctx, options) })
	flags := command.Flags()
	flags.Float64Var(&options.Capacity, "capacity", 0, capacityUsage+" (default: this scale's own rate)")
	flags.Float64Var(&options.Factor, "factor", 0.7, "multiple of the capacity to offer")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "measured time after the step")
	return command
}

func newActionsCommand() *cobra.Command {
	options := scenario.ActionOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("actions", "Check scheduled actions through faults, and measure their rate and the cost of those that wait", &options.Options,
		func(ctx context.Context) (*scenario.ActionReport, error) { return scenario.RunActions(ctx, options) })
	flags := command.Flags()
	flags.StringSliceVar(&options.Parts, "parts", scenario.ActionParts, "parts to run")
	flags.IntVar(&options.ClaimCount, "claims", 10_000, "claims that commit in the part faults")
	flags.IntVar(&options.HangingCount, "hanging", 5_000, "actions that wait in the part hanging")
	flags.IntVar(&options.RateCount, "actions", 20_000, "called actions, and again scheduled actions, in the part rate")
	_ = flags.MarkHidden("urls") // the flag exists
	command.PreRunE = func(*cobra.Command, []string) error {
		if len(options.URLs) > 0 {
			return errors.New("--urls is not supported, since the mock service is on loopback")
		}
		return nil
	}
	return command
}
