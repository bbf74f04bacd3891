package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/kvclient"
)

func newClusterCommand(options Options) *cobra.Command {
	return newGroupCommand("cluster", "Create or move a cluster, or run one on this machine", newAdoptCommand(), newConfirmClockCommand(), newClusterInitCommand(), newClusterUpCommand(options))
}

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Bootstrap a new cluster from running storage nodes, once",
		Long: "Bootstrap a new cluster from running storage nodes, once.\n\n" +
			"Every node in --join must be running, and belong to no cluster. So must most nodes in the\n" +
			"--join of the first of them. The other nodes must have that first node, or a node that does, in\n" +
			"their own --join. Commands that run at the same time create one cluster.",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{newClusterAnnotation: ""},
	}
	replicaCount := command.Flags().Uint32("replicas", 3, "replicas of each region: 1, 3 or 5")
	return makeAdminCommand(command, 30*time.Second, func(session *adminSession, _ []string) error {
		if *replicaCount != 1 && *replicaCount != 3 && *replicaCount != 5 {
			return fmt.Errorf("--replicas must be 1, 3 or 5, got %d", *replicaCount)
		}
		if err := session.Bootstrap(*replicaCount, session.timeout); errors.Is(err, kvclient.ErrAlreadyInitialized) {
			return fmt.Errorf("%w; new nodes join it by themselves", err)
		} else if err != nil {
			return err
		}
		if _, err := session.GetFreshStamp(session.timeout); err != nil {
			return fmt.Errorf("the cluster was created, and starts serving when enough nodes have joined: %w", err)
		}
		session.printLine("The cluster is ready.")
		return nil
	})
}
