package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/certs"
)

func newCertsCommand() *cobra.Command {
	return newGroupCommand("certs", "Manage TLS certificates", newCertsCreateCommand(), &cobra.Command{
		Use:   "revoke DIR MACHINE",
		Short: "Revoke the node certificates that a machine, or \"operator\", has been given so far",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			count, err := certs.Revoke(arguments[0], arguments[1])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Certificates revoked: %d. Copy %s to every machine, and restart its nodes in turn.\n",
					count, filepath.Join(arguments[0], certs.RevocationFile))
			}
			return err
		},
	})
}

func newCertsCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create DIR [MACHINE...]",
		Short: "Create or renew the certificates of an operator and of each machine, and their authority if there is none",
		Long: "Create or renew the certificates of an operator and of each machine, and their authority if there is none.\n\n" +
			"A MACHINE is a DNS name or an IP address. DIR/MACHINE is its --certs-dir, and DIR is the operator's.",
		Args: cobra.MinimumNArgs(1),
	}
	hosts := command.Flags().StringSlice("hosts", nil, "further DNS names and IP addresses for the HTTPS certificates, such as a load balancer's")
	dayCount := command.Flags().Uint16("days", 825, "lifetime of the node and HTTPS certificates")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, lifetime := arguments[0], time.Duration(*dayCount)*24*time.Hour
		if err := certs.Create(directory, *hosts, lifetime); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote the operator's --certs-dir to %s. Keep it off the cluster: its %s signs certificates.\n",
			directory, certs.AuthorityKeyFile)
		for _, name := range arguments[1:] {
			if err := certs.CreateForMachine(directory, name, *hosts, lifetime); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote the --certs-dir of %s to %s.\n", name, filepath.Join(directory, name))
		}
		return nil
	}
	return command
}
