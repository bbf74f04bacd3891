package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/health"
	"github.com/readset/readset/internal/wire"
)

const progressPollInterval = 250 * time.Millisecond

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List, drain and remove storage nodes",
		newReportCommand("list", "List the storage nodes",
			(*adminSession).inspectCluster, func(cluster *health.Cluster) any { return cluster.Nodes }, printNodes),
		newNodeStateCommand(nodeStateChange{
			name: "drain", summary: "Move leadership off a node, and wait until it can be stopped without a pause",
			state: wire.StoreRecord_DRAINING, timeout: 5 * time.Minute,
			remainingNoun:  "regions that need it as their leader or for their majority",
			countRemaining: func(node health.Node) int { return max(node.LeaderCount, node.CriticalRegionCount) },
			outcome:        "is drained; run \"readset node undrain\" when it is back",
		}),
		newNodeStateCommand(nodeStateChange{
			name: "undrain", summary: "Return a drained or decommissioning node to service",
			state: wire.StoreRecord_ACTIVE, timeout: statusTimeout,
			countRemaining: func(health.Node) int { return 0 },
			outcome:        "is active",
		}),
		newNodeStateCommand(nodeStateChange{
			name: "decommission", summary: "Move all replicas off a node, so that it can be removed for good",
			state: wire.StoreRecord_DECOMMISSIONING, timeout: 24 * time.Hour,
			remainingNoun: "replicas to move", countRemaining: func(node health.Node) int { return node.ReplicaCount },
			outcome: "is decommissioned; stop it and delete its data directory",
		}),
	)
}

func printNodes(session *adminSession, cluster *health.Cluster) error {
	lines := []string{"ADDRESS\tSTORE\tZONE\tSTATE\tLIVE\tREPLICAS\tLEADERS"}
	for _, node := range cluster.Nodes {
		counts := "-\t-"
		if cluster.OracleLeader != "" {
			counts = fmt.Sprintf("%d\t%d", node.ReplicaCount, node.LeaderCount)
		}
		lines = append(lines, fmt.Sprintf("%s\t%s\t%s\t%s\t%t\t%s", node.Address, node.StoreID, cmp.Or(node.Zone, "-"), node.State, node.IsLive, counts))
	}
	return session.printTable(lines)
}

// nodeStateChange describes a command that sets a node's state, and waits for placement to follow.
type nodeStateChange struct {
	name, summary          string
	state                  wire.StoreRecord_State
	timeout                time.Duration
	countRemaining         func(health.Node) int
	remainingNoun, outcome string
}

func newNodeStateCommand(change nodeStateChange) *cobra.Command {
	command := &cobra.Command{Use: change.name + " ADDRESS|STORE", Short: change.summary, Args: cobra.ExactArgs(1)}
	return makeAdminCommand(command, change.timeout, func(session *adminSession, arguments []string) error {
		status, err := session.GetStatus(min(session.timeout, statusTimeout))
		if err != nil {
			return err
		}
		store, err := findStore(status.Info, arguments[0])
		if err != nil {
			return err
		}
		if err := checkRemainingStores(status.Info, store, change.state); err != nil {
			return err
		}
		if err := session.SetStoreState(store.Id, change.state, session.timeout); err != nil {
			return err
		}
		return change.waitUntilDone(session, store)
	})
}

func (c nodeStateChange) waitUntilDone(session *adminSession, store *wire.StoreRecord) error {
	printedCount := 0
	for deadline := time.Now().Add(session.timeout); time.Now().Before(deadline); time.Sleep(progressPollInterval) {
		cluster, err := session.getHealth()
		if err != nil {
			return err
		}
		count := 0
		if index := slices.IndexFunc(cluster.Nodes, func(node health.Node) bool { return node.StoreID == health.FormatStoreID(store.Id) }); index >= 0 {
			count = c.countRemaining(cluster.Nodes[index])
		}
		if count == 0 && cluster.HasAllRegions || c.state == wire.StoreRecord_ACTIVE {
			session.printLine("Node %s %s.", store.Address, c.outcome)
			return nil
		}
		if count > 0 && count != printedCount {
			printedCount = count
			fmt.Fprintf(session.command.ErrOrStderr(), "%s: %d\n", c.remainingNoun, count)
		}
	}
	return fmt.Errorf("after --timeout %v, node %s has %d %s; the cluster continues", session.timeout, store.Address, printedCount, c.remainingNoun)
}

// findStore accepts a store id, or the address of a store that has not been replaced.
func findStore(info *wire.ClusterInfo, name string) (*wire.StoreRecord, error) {
	var addresses []string
	for _, store := range info.Stores {
		if store.State == wire.StoreRecord_REPLACED {
			continue
		}
		if store.Address == name || health.FormatStoreID(store.Id) == name {
			return store, nil
		}
		addresses = append(addresses, store.Address)
	}
	return nil, fmt.Errorf("no storage node has the address or store id %q; the nodes are %q", name, addresses)
}

// checkRemainingStores refuses a change that placement could never complete.
func checkRemainingStores(info *wire.ClusterInfo, changed *wire.StoreRecord, state wire.StoreRecord_State) error {
	activeCount, replicaHolderCount := 0, 0
	for _, store := range info.Stores {
		if store != changed && store.State == wire.StoreRecord_ACTIVE {
			activeCount++
		}
		if store != changed && (store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING) {
			replicaHolderCount++
		}
	}
	switch {
	case state == wire.StoreRecord_DECOMMISSIONING && replicaHolderCount < int(info.ReplicationFactor):
		return fmt.Errorf("decommissioning %s would leave %d storage nodes for %d replicas: add a node first",
			changed.Address, replicaHolderCount, info.ReplicationFactor)
	case state == wire.StoreRecord_DRAINING && (activeCount == 0 || info.ReplicationFactor == 1):
		return fmt.Errorf("no other active replica could take over leadership from %s", changed.Address)
	}
	return nil
}
