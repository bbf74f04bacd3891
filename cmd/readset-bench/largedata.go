package main

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/largedata"
	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

func newLargeDataCommand() *cobra.Command {
	var (
		options           largedata.Options
		binary, cacheSize string
		printsJSON        bool
	)
	command := &cobra.Command{
		Use:   "large-data",
		Short: "Time the import, indexing, export, backup and restore of a large table, and the claims beside them",
		Long:  "Import generated rows into a new cluster, and run each job on them. The exit status is 1 after a failure or a wrong result.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cacheBytes, err := humanize.ParseBytes(cacheSize)
			if err != nil {
				return fmt.Errorf("--cache-size %q: %w", cacheSize, err)
			}
			if options.Command, options.BlockCacheBytes = []string{binary}, int64(cacheBytes); binary == "" {
				if binary, err = os.Executable(); err != nil {
					return err
				}
				options.Command = []string{binary, testbed.StockNodeCommand}
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := largedata.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.RowCount, "rows", 30_000_000, "rows to import; each takes about 1.5 KB of disk in all")
	flags.StringVar(&options.Order, "order", "key", "order of the imported file: key or time")
	flags.BoolVar(&options.ImportsAlone, "import-alone", false, "send no claims during the import")
	flags.StringSliceVar(&options.Jobs, "jobs", largedata.DefaultJobNames, "jobs to run after the import, among "+strings.Join(largedata.JobNames, ", "))
	flags.IntVar(&options.ClaimsPerSecond, "claims", 500, "claims a second in the foreground")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of each measurement of the claims alone")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 4, "storage nodes to start")
	flags.IntVar(&options.ServerCount, "subscription-servers", 2, "subscription servers to start")
	flags.IntSliceVar(&options.RestoreNodeCounts, "restore-nodes", []int{4}, "storage nodes of each cluster to restore into")
	flags.IntVar(&options.CoresPerNode, "cores-per-node", 0, "pin each storage node of a restored cluster to so many CPUs of its own, from CPU 0 on")
	flags.StringVar(&cacheSize, "cache-size", "256MiB", "the flag of the storage nodes")
	flags.StringVar(&options.Directory, "temp-dir", "", "where to put the file, the stores and the backup (default: the system's)")
	flags.StringVar(&binary, "readset-binary", "", "readset executable of any release, for the nodes and the jobs (default: this code)")
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	return command
}
