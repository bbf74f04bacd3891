//go:build rollingupgrade

package integration

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/tools/localcluster"
)

var previousBinary = flag.String("previous-binary", "", "the readset executable of the previous release")

// TestRollingUpgrade is run by `make test-upgrade`. It upgrades one process at a time under checked load, with faults and a
// rollback while the releases are mixed.
func TestRollingUpgrade(t *testing.T) {
	require.FileExists(t, *previousBinary, "pass -previous-binary")
	currentBinary := getCommand(t)[0]
	c := startCluster(t, localcluster.Options{Command: []string{*previousBinary}, StorageNodeCount: 3, ServerCount: 2})
	load := startListLoad(c)
	load.waitForProgress()
	restartWith := func(binary string, node *localcluster.Node, stop func(*localcluster.Node)) {
		node.Command[0] = binary
		load.runFault(nodeFault{"the restart of " + node.Name, stop, func() []*localcluster.Node { return []*localcluster.Node{node} }})
		waitUntil(t, "the cluster is healthy", func() bool { return c.getHealth().Healthy })
	}
	previousVersion := c.getHealth().ClusterVersion

	for index, node := range c.StorageNodes {
		restartWith(currentBinary, node, (*localcluster.Node).Stop)
		c.requireAdminCommand("region", "split", "--table", "entries", "--at", fmt.Sprintf(`"b%d"`, index))
		for _, other := range c.StorageNodes { // each release leads, follows and catches up
			restartWith(other.Command[0], other, (*localcluster.Node).Kill)
		}
	}
	restartWith(currentBinary, c.Servers[0], (*localcluster.Node).Stop)
	time.Sleep(8 * time.Second) // above the delay with which the version rises
	require.Equal(t, previousVersion, c.getHealth().ClusterVersion)
	require.Contains(t, c.getHealth().UpgradeBlocker, "upgrade or stop it")
	for _, binary := range []string{*previousBinary, currentBinary} {
		restartWith(binary, c.StorageNodes[0], (*localcluster.Node).Kill)
		restartWith(binary, c.Servers[0], (*localcluster.Node).Kill)
	}

	restartWith(currentBinary, c.Servers[1], (*localcluster.Node).Stop)
	waitUntil(t, "the cluster version has risen", func() bool { return c.getHealth().ClusterVersion == clusterversion.Latest })
	load.waitForProgress()

	_, err := runProgram(t, *previousBinary, "status", "--timeout", "2s", "--join", strings.Join(c.GetStorageAddresses(), ","))
	require.ErrorContains(t, err, fmt.Sprintf("version %d, and this binary supports only", clusterversion.Latest))
	node := c.StorageNodes[0]
	node.Kill()
	_, err = runProgram(t, slices.Concat([]string{*previousBinary}, node.Command[1:])...)
	require.ErrorContains(t, err, fmt.Sprintf("version %d, and this", clusterversion.Latest))
	restartWith(currentBinary, node, (*localcluster.Node).Kill)

	deployApp(t, c.Cluster, "testdata/lists")
	load.waitForProgress()
	records, _ := load.stopAndCheckHistory()
	t.Logf("checked these records: %v", countCases(records))
}
