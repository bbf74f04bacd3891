package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/health"
)

func newAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Confirm that storage nodes have been moved or copied to their current addresses",
		Long: "Confirm that storage nodes have been moved or copied to their current addresses.\n\n" +
			"A store that starts at a new address, or on a copy of its files, serves nothing until all other stores\n" +
			"have checked it. This command tells the running nodes of --join where the others are, and waits until\n" +
			"they serve. If they are copies, their originals must never be able to reach them.",
		Args: cobra.NoArgs,
	}
	isAssumedCurrent := command.Flags().Bool("assume-current", false,
		"stop waiting for missing nodes; this loses commits if another instance of one of these stores has run since it was copied")
	return makeAdminCommand(command, 30*time.Second, func(session *adminSession, _ []string) error {
		states, err := session.AdoptStores(*isAssumedCurrent, session.getRemainingTimeout())
		for _, state := range states {
			session.printLine("Store %s serves at %s", health.FormatStoreID(state.Store.StoreId), state.Store.Address)
		}
		return err
	})
}
