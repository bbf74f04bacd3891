package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/cluster/wire"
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
			countRemaining: countRegionsThatNeedNode,
			outcome:        "is drained; run \"readset node undrain\" when it is back",
		}),
		newNodeStateCommand(nodeStateChange{
			name: "undrain", summary: "Return a drained or decommissioning node to service",
			state: wire.StoreRecord_ACTIVE, timeout: statusTimeout,
			outcome: "is active",
		}),
		newNodeStateCommand(nodeStateChange{
			name: "decommission", summary: "Move all replicas off a node, so that it can be removed for good",
			state: wire.StoreRecord_DECOMMISSIONING, timeout: 24 * time.Hour,
			remainingNoun: "replicas to move", countRemaining: func(node health.Node) int { return max(node.ReplicaCount, node.StoredReplicaCount) },
			outcome: "is decommissioned; stop it and delete its data directory",
		}),
	)
}

func countRegionsThatNeedNode(node health.Node) int {
	return max(node.LeaderCount, node.CriticalRegionCount)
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
	countRemaining         func(health.Node) int // nil if there is nothing to wait for
	remainingNoun, outcome string
}

func newNodeStateCommand(change nodeStateChange) *cobra.Command {
	command := &cobra.Command{Use: change.name + " ADDRESS|STORE", Short: change.summary, Args: cobra.ExactArgs(1)}
	return makeAdminCommand(command, change.timeout, func(session *adminSession, arguments []string) error {
		getStatus := session.GetStatus
		if change.state == wire.StoreRecord_DECOMMISSIONING { // which is refused unless enough nodes are live
			getStatus = session.GetFreshStatus
		}
		status, err := getStatus(min(session.timeout, statusTimeout))
		if err != nil {
			return err
		}
		store, err := findStore(status.Info, arguments[0])
		if err != nil {
			return err
		}
		if err := checkRemainingStores(health.Assess(status), store, change.state); err != nil {
			return err
		}
		if err := session.SetStoreState(store.Id, change.state, session.getRemainingTimeout()); err != nil {
			return err
		}
		if change.countRemaining != nil {
			if err := change.waitUntilDone(session, store); err != nil {
				return err
			}
		}
		session.printLine("Node %s %s.", store.Address, change.outcome)
		return nil
	})
}

func (c nodeStateChange) waitUntilDone(session *adminSession, store *wire.StoreRecord) error {
	printed := "the nodes have not reported"
	for ; session.getRemainingTimeout() > 0; time.Sleep(min(progressPollInterval, session.getRemainingTimeout())) {
		status, err := session.GetFreshStatus(session.getRemainingTimeout())
		if err != nil {
			return err
		}
		if session.getRemainingTimeout() == 0 { // the deadline has cut the wait for reports short
			break
		}
		if err := checkStoreIsCurrent(status.Info, store); err != nil {
			return err
		}
		remaining := c.describeRemaining(health.Assess(status), store)
		if remaining == "" {
			return nil
		}
		if remaining != printed {
			printed = remaining
			fmt.Fprintln(session.command.ErrOrStderr(), remaining)
		}
	}
	return fmt.Errorf("after --timeout %v, node %s is not safe to stop (%s); the cluster continues", session.timeout, store.Address, printed)
}

func checkStoreIsCurrent(info *wire.ClusterInfo, store *wire.StoreRecord) error {
	if info.FindStore(store.Id).GetState() == wire.StoreRecord_REPLACED {
		return fmt.Errorf("node %s has rejoined as a new store, which is active; run the command again", store.Address)
	}
	return nil
}

// describeRemaining returns why store cannot be stopped yet, or "".
func (c nodeStateChange) describeRemaining(cluster *health.Cluster, store *wire.StoreRecord) string {
	if index := slices.IndexFunc(cluster.Nodes, func(node health.Node) bool { return node.StoreID == health.FormatStoreID(store.Id) }); index >= 0 {
		node := cluster.Nodes[index]
		if count := c.countRemaining(node); count > 0 {
			return fmt.Sprintf("%s: %d", c.remainingNoun, count)
		}
		if node.StoreState == wire.StoreRecord_ACTIVE {
			return "another command has returned the node to service"
		}
	}
	if !cluster.HasAllRegions {
		return "some regions have not reported"
	}
	if err := checkRemainingStores(cluster, store, c.state); err != nil {
		return err.Error()
	}
	if c.state == wire.StoreRecord_DECOMMISSIONING && cluster.UnsafeRegionCount > 0 {
		return fmt.Sprintf("regions without a majority that is live, caught up, and neither draining nor slow: %d", cluster.UnsafeRegionCount)
	}
	return ""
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

// checkRemainingStores refuses a change after which too few nodes would be in service.
func checkRemainingStores(cluster *health.Cluster, changed *wire.StoreRecord, state wire.StoreRecord_State) error {
	activeCount, replicaHolderCount := 0, 0
	advice := "add a node first"
	for _, node := range cluster.Nodes {
		if node.StoreID == health.FormatStoreID(changed.Id) || !node.IsInService() {
			continue
		}
		if node.StoreState == wire.StoreRecord_ACTIVE {
			activeCount++
		}
		if node.IsLive {
			replicaHolderCount++
		} else {
			advice += fmt.Sprintf(", or bring back %s, which is silent", node.Address)
		}
	}
	switch {
	case state == wire.StoreRecord_DECOMMISSIONING && replicaHolderCount < cluster.ReplicationFactor:
		return fmt.Errorf("decommissioning %s would leave %d storage nodes for %d replicas: %s",
			changed.Address, replicaHolderCount, cluster.ReplicationFactor, advice)
	case state == wire.StoreRecord_DRAINING && (activeCount == 0 || cluster.ReplicationFactor == 1):
		return fmt.Errorf("no other active replica could take over leadership from %s", changed.Address)
	}
	return nil
}
