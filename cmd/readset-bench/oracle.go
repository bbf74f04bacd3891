package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/tools/bench/oracleload"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

func newOracleCommand() *cobra.Command {
	var options oracleload.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "oracle",
		Short: "Drive a real timestamp oracle and real relays with emulated stores and servers",
		Long: "Drive a real timestamp oracle and real relays with emulated stores and servers. It checks the order and the\n" +
			"uniqueness of every timestamp, and that every server gets the intent of every commit.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			process.Tune(process.Memory{BudgetBytes: math.MaxInt64})
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.DataDirectory, err = os.MkdirTemp("", "readset-oracle-")
			if err != nil {
				return err
			}
			defer func() { _ = os.RemoveAll(options.DataDirectory) }()
			report, err := oracleload.Run(command.Context(), options, []string{executable, testbed.StockNodeCommand})
			switch {
			case err != nil:
			case isJSON:
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			default:
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			if report.ViolationCount > 0 {
				return fmt.Errorf("%d timestamps or feeds were wrong", report.ViolationCount)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.StoreCount, "stores", 600, "emulated storage nodes, which request the timestamps")
	flags.IntVar(&options.ServerCount, "servers", 120, "emulated subscription servers, which follow the intents")
	flags.IntVar(&options.RelayCount, "relays", 24, "real storage nodes that act as relays, besides the oracle and its two witnesses")
	flags.IntVar(&options.ParticipantCount, "participants", 1, "regions of each commit")
	flags.IntVar(&options.OfferedCommitsPerSecond, "rate", 800_000, "offered commits per second; at most those of 50 ms are pending")
	flags.BoolVar(&options.KillsRelay, "kill-relay", false, "kill one relay at the start of the measured time")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "write the profiles of the oracle and the relays to this directory")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "traffic before measuring")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time")
	flags.BoolVar(&isJSON, "json", false, "print the report as one JSON object")
	return command
}
