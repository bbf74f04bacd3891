package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

func newDispatchCommand() *cobra.Command {
	options := scenario.DispatchOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("dispatch", "Measure the steady dispatch workload", &options.Options,
		func(ctx context.Context) (*scenario.DispatchReport, error) { return scenario.RunDispatch(ctx, options) })
	command.Flags().DurationVar(&options.Duration, "duration", 20*time.Second, "measured time")
	command.Flags().Float64Var(&options.RateFactor, "rate-factor", 1, "multiplies the rates of mutations and churn, to find the sustainable load")
	addRoundTripFlag(command, &options.RoundTrip)
	return command
}

func newResumeCommand() *cobra.Command {
	options := scenario.ResumeOptions{Options: scenario.Options{Scale: 0.05, SampleFraction: 0.02}}
	command := newScenarioCommand("resume", "Measure the rate and the cost at which the subscriptions of a killed server resume", &options.Options,
		func(ctx context.Context) (*scenario.ResumeReport, error) { return scenario.RunResume(ctx, options) })
	command.Flags().IntVar(&options.RoundCount, "rounds", 4, "servers to kill, one after another")
	command.Flags().DurationVar(&options.Duration, "duration", 8*time.Second, "measured time after each kill")
	addRoundTripFlag(command, &options.RoundTrip)
	return command
}

func addRoundTripFlag(command *cobra.Command, roundTrip *time.Duration) {
	command.Flags().DurationVar(roundTrip, "round-trip", 0, "emulated round trip between any two nodes, and to the clients")
	command.MarkFlagsMutuallyExclusive("urls", "round-trip")
	moveToOwnNetwork(command, func() bool { return *roundTrip > 0 })
}

// moveToOwnNetwork makes command run in a new network namespace if isNeeded, which sees the parsed flags.
func moveToOwnNetwork(command *cobra.Command, isNeeded func() bool) {
	runHere := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if isNeeded() {
			if !testbed.HasOwnNetwork() {
				return testbed.RunInOwnNetwork(command.Context())
			}
			if err := testbed.PrepareOwnNetwork(command.Context()); err != nil {
				return err
			}
		}
		return runHere(command, arguments)
	}
}

func newHotCommand() *cobra.Command {
	options := scenario.HotOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.02}}
	command := newScenarioCommand("hot", "Measure writes to a row that a herd of subscriptions has read", &options.Options,
		func(ctx context.Context) (*scenario.HotReport, error) { return scenario.RunHot(ctx, options) })
	flags := command.Flags()
	flags.IntVar(&options.SubscriberCount, "subscribers", 200_000, "subscriptions of the herd")
	flags.IntVar(&options.HerdSocketCount, "herd-sockets", 30_000, "sockets that carry them")
	flags.StringSliceVar(&options.Results, "results", scenario.HotResults, "whether the herd gets one result or all differ")
	flags.StringSliceVar(&options.Variants, "variants", scenario.HotVariants, "variants to measure")
	return command
}

func newChaosCommand() *cobra.Command {
	options := scenario.ChaosOptions{Options: scenario.Options{Scale: 0.02, SampleFraction: 1}}
	command := newScenarioCommand("chaos", "Check every promise while nodes fail under the dispatch workload", &options.Options,
		func(ctx context.Context) (*scenario.ChaosReport, error) { return scenario.RunChaos(ctx, options) })
	moveToOwnNetwork(command, func() bool { return options.NeedsOwnNetwork() })
	flags := command.Flags()
	flags.StringSliceVar(&options.Faults, "faults", []string{"default"}, "faults to inject, from: "+strings.Join(scenario.ListFaults(), ", "))
	flags.DurationVar(&options.Duration, "duration", 0, "after one round of faults, inject them in random order until this time has passed")
	flags.DurationVar(&options.FaultDuration, "hold", 5*time.Second, "how long each fault lasts")
	flags.StringVar(&options.HAProxyAlgorithm, "haproxy", "", "give clients one URL, served by the program haproxy with this balance algorithm, such as leastconn or roundrobin")
	flags.Float64Var(&options.OverloadFactor, "overload-factor", 2, "multiple of the measured capacity to offer in an overload")
	flags.Float64Var(&options.Slow.CPUFraction, "slow-cpu", 0.25, "fraction of its earlier CPU use that a slow node keeps")
	flags.Float64Var(&options.Slow.MegabitsPerSecond, "slow-link", 8, "Mbit/s of a slow link, each way")
	flags.Float64Var(&options.Slow.LossFraction, "packet-loss", 0.1, "fraction of the packets that a lossy link drops, each way")
	flags.BoolVar(&options.FollowsChanges, "follow-changes", false, "also check a change stream and a continuous backup, which are killed at random")
	flags.StringVar(&options.BackupLocation, "backup-location", "", "with --follow-changes: an empty directory, or s3://BUCKET/PREFIX with READSET_S3_ENDPOINT")
	flags.BoolVar(&options.AllowsLateUpdates, "allow-late-updates", false, "with --urls: your faults make a majority unreachable, so the 2 s limit does not apply")
	command.MarkFlagsMutuallyExclusive("urls", "faults")
	return command
}

func newSoakCommand() *cobra.Command {
	options := scenario.SoakOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("soak", "Check that memory, disk and latency stay flat through a long run with deletes", &options.Options,
		func(ctx context.Context) (*scenario.SoakReport, error) { return scenario.RunSoak(ctx, options) })
	command.Flags().DurationVar(&options.Duration, "duration", scenario.RequestWarmup+time.Hour, "measured time, which includes the warm-up of each trend")
	command.Flags().DurationVar(&options.Interval, "interval", time.Minute, "time covered by one row of the report")
	command.Flags().DurationVar(&options.CheckpointLifetime, "checkpoint-lifetime", 0, "let checkpoints expire after this time, in place of deleting them")
	command.Flags().DurationVar(&options.VersionRetention, "version-retention", 0, "the flag of the storage nodes; a short one shortens the warm-up")
	return command
}

func newExpiryCommand() *cobra.Command {
	options := scenario.ExpiryOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125, CheckpointsPerTruck: 500}}
	command := newScenarioCommand("expiry", "Compare the CPU time that removes an expired row with that which inserted it", &options.Options,
		func(ctx context.Context) (*scenario.ExpiryReport, error) { return scenario.RunExpiry(ctx, options) })
	command.Flags().DurationVar(&options.Lifetime, "lifetime", 3*time.Minute, "time from the start of the run until the preloaded checkpoints expire")
	command.Flags().DurationVar(&options.Duration, "duration", 2*time.Minute, "measured time after the expiry")
	return command
}

func newIdleCommand() *cobra.Command {
	options := scenario.IdleOptions{Options: scenario.Options{Scale: 0.01, SampleFraction: 0.125}}
	command := newScenarioCommand("idle", "Measure the CPU of each node under light loads and without traffic", &options.Options,
		func(ctx context.Context) (*scenario.IdleReport, error) { return scenario.RunIdle(ctx, options) })
	command.Flags().DurationVar(&options.Duration, "duration", 20*time.Second, "measured time of each period")
	command.Flags().Float64SliceVar(&options.RateFactors, "rate-factors", []float64{0.01},
		"multiply the rates of mutations and churn, each in a period before the one without traffic")
	return command
}
