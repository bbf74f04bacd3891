package main

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/target"
)

// newScenarioCommand returns a command with the flags that all scenarios share. The fields of options
// hold the defaults that differ between scenarios.
func newScenarioCommand[R scenario.Report](name, summary string, options *scenario.Options, run func(context.Context) (R, error)) *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Long:  summary + ".\n\nThe exit status is 1 if the run breaks a promise or misses a bound. docs/benchmarks.md describes the method.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Credentials, options.Logger = target.ReadCredentials(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := run(command.Context())
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	flags.Float64Var(&options.Scale, "scale", options.Scale, "fraction of the fleet; each 0.01 is 20,000 subscriptions and 500 commits/s")
	flags.StringVar(&options.Functions, "functions", "go", "language of the app's functions: go or typescript")
	flags.StringVar(&options.Queries, "queries", scenario.QueryStyles[0],
		"copied: queries only copy the fields that change into their results; computed: they also compute with those fields")
	flags.StringVar(&options.MutationTransport, "mutation-transport", scenario.MutationTransports[0],
		"what carries the mutations: "+strings.Join(scenario.MutationTransports, ", "))
	flags.BoolVar(&options.HasAffinity, "affinity", false, "drivers give their depot as their affinity key, and the servers advertise their URLs")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data, the traffic and the faults (default: a fresh one)")
	flags.DurationVar(&options.Ramp, "ramp", 0, "time before the warm-up in which the traffic rises from a tenth to its full rate")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "traffic before measuring")
	flags.IntVar(&options.SocketCount, "sockets", 0, "sockets that carry the subscriptions (default: one per user, 3,400 per 0.01 of scale)")
	flags.Float64Var(&options.SampleFraction, "sample", options.SampleFraction,
		"share of subscriptions whose every result is checked; all last results are checked")
	flags.IntVar(&options.CheckpointsPerTruck, "preload", cmp.Or(options.CheckpointsPerTruck, 24), "checkpoints of history per truck")
	flags.DurationVar(&options.SettleTimeout, "settle-timeout", time.Minute, "longest wait for outstanding answers, and then for updates")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "write every node's profiles and metrics of the measured time to this directory")
	options.Pinning.AddFlags(flags)
	flags.Var(&options.Pinning.Storage, "storage-cpus", "CPUs to divide evenly among the storage nodes, which otherwise share --server-cpus")

	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "storage nodes to start (default: by scale)")
	flags.IntVar(&options.ServerCount, "subscription-servers", 0, "subscription servers to start (default: by scale)")
	flags.StringVar(&options.RegionLayout, "regions", "", "grown: as if each key range held 512 MiB; split: one for each key range; unsplit (default: grown, and split for chaos)")
	flags.IntVar(&options.EmptyRegionCount, "empty-regions", 0, "regions without data to add, which show what idle ones cost")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "empty directory for the nodes' data and logs, kept afterwards (default: a temporary one)")
	flags.StringVar(&options.ServerExecutable, "server-binary", "", "readset-bench executable that runs the nodes (default: this one)")
	flags.StringSliceVar(&options.URLs, "urls", nil,
		"servers of a running cluster that serves the dispatch app; needs READSET_ADMIN_TOKEN and READSET_JWT_SECRET")
	flags.StringSliceVar(&options.StorageAddresses, "join", nil, "with --urls: addresses of storage nodes, to split regions in advance")
	flags.StringVar(&options.CertsDirectory, "certs-dir", "", "with --join: the nodes' certificates; SSL_CERT_FILE names the authority of https URLs")
	flags.StringSliceVar(&options.StorageURLs, "storage-urls", nil, "with --urls: HTTP URLs of all storage nodes, to include them in CPU and memory")
	flags.IntVar(&options.WorkerCount, "workers", 0, "load generator processes (default: one per 8,000 sockets)")
	flags.StringVar(&options.WorkerAddress, "listen-for-workers", "",
		"wait at this address for --workers workers on other machines; it has no authentication, so use a private network")
	for _, ownClusterFlag := range []string{"storage-nodes", "subscription-servers", "data-dir", "server-binary", "server-cpus", "storage-cpus"} {
		command.MarkFlagsMutuallyExclusive("urls", ownClusterFlag)
	}
	return command
}

func newWorkerCommand() *cobra.Command {
	var coordinatorAddress string
	command := &cobra.Command{
		Use:   scenario.WorkerCommand,
		Short: "Generate part of the load of a run that has --listen-for-workers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return scenario.RunWorker(command.Context(), coordinatorAddress, target.ReadCredentials().Open)
		},
	}
	command.Flags().StringVar(&coordinatorAddress, "coordinator", "", "the run's --listen-for-workers address (default: a parent process on standard input)")
	return command
}
