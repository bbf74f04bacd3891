// Command readset-bench generates load against a readset cluster and checks
// what clients observe against an independent reference model.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/tools/bench/indexload"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/cli"
)

func main() {
	runNodeIfAsked()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if errors.Is(err, testbed.ErrChildFailed) {
		os.Exit(1)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "readset-bench:", err)
		os.Exit(1)
	}
}

// nodeVariable passes the node subcommand on to the processes that `readset cluster up` starts from
// this executable.
const nodeVariable = "READSET_BENCH_NODE_COMMAND"

// runNodeIfAsked turns the process into the readset command line, so that this one executable can
// start a whole cluster.
func runNodeIfAsked() {
	if len(os.Args) > 1 && slices.Contains([]string{testbed.GoNodeCommand, testbed.StockNodeCommand, indexload.NodeCommand}, os.Args[1]) {
		os.Args = os.Args[1:]
		_ = os.Setenv(nodeVariable, os.Args[0]) // fails only for a malformed name
	}
	switch os.Getenv(nodeVariable) {
	case testbed.GoNodeCommand:
		readset.Main(testbed.NewGoApp())
	case indexload.NodeCommand:
		readset.Main(indexload.NewApp())
	case testbed.StockNodeCommand:
		cli.Main(cli.Options{})
	default:
		return
	}
	os.Exit(0)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "readset-bench",
		Short:         "Load generator and checker for readset",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newDispatchCommand(), newHotCommand(), newChaosCommand(), newSoakCommand(), newExpiryCommand(), newIdleCommand(),
		newCommitsCommand(), newContentionCommand(), newNeighborCommand(), newActionsCommand(), newUnreadCommand(), newOverloadCommand(), newStepCommand(), newResumeCommand(),
		newMatchCommand(), newOracleCommand(), newShapesCommand(), newIndexesCommand(), newLargeDataCommand(), newWorkerCommand(),
		newSampleCommand(), newTimeTableCommand())
	return root
}
