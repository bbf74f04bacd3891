package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/certs"
)

func newCertsCommand() *cobra.Command {
	create := &cobra.Command{
		Use:   "create DIR",
		Short: "Create a cluster's authority, node certificate and HTTPS certificate, or renew the last two",
		Args:  cobra.ExactArgs(1),
	}
	hosts := create.Flags().StringSlice("hosts", nil, "DNS names and IP addresses for the HTTPS certificate, besides loopback")
	dayCount := create.Flags().Uint16("days", 825, "lifetime of the node and HTTPS certificates")
	create.RunE = func(command *cobra.Command, arguments []string) error {
		if err := certs.Create(arguments[0], *hosts, time.Duration(*dayCount)*24*time.Hour); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote certificates to %s.\n"+
			"Copy every file but %s to each machine, and pass the directory as --certs-dir.\n"+
			"Keep %[2]s in a safe place: renewal needs it.\n", arguments[0], certs.AuthorityKeyFile)
		return nil
	}
	return newGroupCommand("certs", "Manage TLS certificates", create)
}
