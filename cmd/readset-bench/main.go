// Command readset-bench generates load against a readset cluster and checks
// what clients observe against an independent reference model.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "readset-bench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "readset-bench",
		Short:         "Load generator and checker for readset",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newMatchCommand())
	return root
}
