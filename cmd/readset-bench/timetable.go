package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/timetable"
)

func newSampleCommand() *cobra.Command {
	options := timetable.SampleOptions{AdminToken: os.Getenv("READSET_ADMIN_TOKEN")}
	command := &cobra.Command{
		Use: "sample", Short: "Print samples of this machine and of one node, for time-table, until interrupted", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Interval <= 0 || options.ProcessID <= 0 {
				return errors.New("--interval and --pid must be positive")
			}
			return timetable.Record(command.Context(), options, command.OutOrStdout())
		},
	}
	command.Flags().DurationVar(&options.Interval, "interval", time.Second, "time between samples")
	command.Flags().IntVar(&options.ProcessID, "pid", 0, "process id of the node or the generator")
	command.Flags().StringVar(&options.URL, "url", "", "base URL of the node's /metrics")
	command.Flags().StringVar(&options.NetworkProcess, "network-process", "", "command name of a process that carries this machine's packets, such as a tunnel")
	command.Flags().StringVar(&options.NetworkDevice, "network-device", "", "network interface whose packets are counted")
	command.Flags().StringSliceVar(&options.ProbeAddresses, "probe", nil, "closed TCP ports of other machines, to which the network's own round trip is measured")
	return command
}

func newTimeTableCommand() *cobra.Command {
	command := &cobra.Command{Use: "time-table DIRECTORY", Short: "Show where the time goes, from the files ROLE.NAME.jsonl that sample has written", Args: cobra.ExactArgs(1)}
	startMillis := command.Flags().Int64("start-ms", 0, "start of the period, in Unix milliseconds, as in a run's timeline")
	duration := command.Flags().Duration("duration", 30*time.Second, "length of the period, in which no node may restart")
	isFailover := command.Flags().Bool("failover", false, "a server failed at --start-ms: also show when the others had its clients")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		start := time.UnixMilli(*startMillis)
		return timetable.Report(os.DirFS(arguments[0]), start, start.Add(*duration), *isFailover, command.OutOrStdout())
	}
	return command
}
