//go:build rollingupgrade

package integration

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/tools/localcluster"
)

var (
	emptyRegionCount = flag.Int("empty-regions", 20_000, "the regions that TestUpgradeMergesManyRegions adds")
	storageNodeCount = flag.Int("storage-nodes", 3, "the storage nodes of TestUpgradeMergesManyRegions")
)

// TestUpgradeMergesManyRegions upgrades a cluster of the previous release under checked load. It kills a node before the regions merge,
// and another while they do. It takes minutes, so `make test-upgrade` omits it; docs/testing.md has the command.
func TestUpgradeMergesManyRegions(t *testing.T) {
	const phaseTimeout, maxMergedRegionCount = 10 * time.Minute, 200
	require.FileExists(t, *previousBinary, "pass -previous-binary")
	c := startCluster(t, localcluster.Options{Command: []string{*previousBinary}, StorageNodeCount: *storageNodeCount, ServerCount: 2})
	waitForRegions := func(description string, isDone func([]*wire.RegionReport) bool) {
		require.Eventually(t, func() bool {
			status, err := c.client.GetStatus(testTimeout)
			return err == nil && isDone(status.Regions)
		}, phaseTimeout, time.Second, description)
	}
	waitUntilReplicated := func() {
		waitForRegions("every replica has caught up", func(reports []*wire.RegionReport) bool {
			return len(reports) > 1 && !slices.ContainsFunc(reports, func(r *wire.RegionReport) bool { return r.LeaderStoreId == 0 || len(r.LaggingStoreIds) > 0 })
		})
	}
	load := startListLoad(c)
	for _, stride := range []int{16, 1} { // spreading a few regions first saves most of the moves
		var keys [][]byte
		for index := 0; index < *emptyRegionCount; index += stride {
			keys = append(keys, fmt.Appendf([]byte{kv.TablePrefix + 1}, "%06d", index))
		}
		require.NoError(t, c.client.SplitRegions(keys, phaseTimeout))
		time.Sleep(15 * time.Second)
		waitUntilReplicated()
	}
	runPhase := func(name string, run func()) {
		startTime, firstIndex := time.Now(), len(load.getRecords())
		run()
		load.waitForProgress()
		status, err := c.client.GetStatus(testTimeout)
		require.NoError(t, err)
		commitCount, longestGap := describeCommits(load.getRecords()[firstIndex:], startTime)
		t.Logf("%s: %v, %d commits, at most %v apart; %d regions", name, time.Since(startTime).Round(time.Second), commitCount, longestGap, len(status.Regions))
	}
	killTemporarily := func(node *localcluster.Node) {
		node.Kill()
		time.Sleep(10 * time.Second)
		load.waitForProgress()
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
	upgradeNode := func(node *localcluster.Node) {
		node.Stop()
		node.Command[0] = getCommand(t)[0]
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(t.Context()))
		waitUntilReplicated()
	}

	runPhase("before the upgrade", func() { time.Sleep(5 * time.Second) })
	for _, node := range c.StorageNodes {
		node.Command = append(node.Command, "--merge-delay", "20s")
		runPhase("upgrade of "+node.Name, func() { upgradeNode(node) })
	}
	runPhase("death of a node before the merges", func() {
		killTemporarily(c.StorageNodes[0])
		waitUntilReplicated()
	})
	runPhase("upgrade of the servers", func() {
		for _, node := range c.Servers {
			upgradeNode(node)
		}
		waitUntil(t, "the cluster version has risen", func() bool { return c.client.GetClusterVersion() == clusterversion.Latest })
	})
	runPhase("first half of the merges", func() {
		waitForRegions("half have merged", func(reports []*wire.RegionReport) bool { return len(reports) < *emptyRegionCount/2 && len(reports) > 1 })
	})
	runPhase("death of a node during the merges", func() { killTemporarily(c.StorageNodes[1]) })
	runPhase("remaining merges", func() {
		waitUntilReplicated()
		waitForRegions("nearly all have merged", func(reports []*wire.RegionReport) bool {
			return len(reports) < maxMergedRegionCount && slices.Equal(reports[len(reports)-1].Region.End, kv.MaxKey)
		})
	})
	runPhase("afterwards", func() { time.Sleep(15 * time.Second) })
	records, _ := load.stopAndCheckHistory()
	t.Logf("checked these records: %v", countCases(records))
}

// describeCommits returns the number of replies to mutations, and the longest time without a commit since startTime.
func describeCommits(records []record, startTime time.Time) (count int, longestGap time.Duration) {
	var times []time.Time
	for _, r := range records {
		if commitTime := time.UnixMicro(int64(r.Timestamp)); r.Kind == kindMutation && commitTime.After(startTime) {
			times = append(times, commitTime)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for _, commitTime := range times {
		longestGap, startTime = max(longestGap, commitTime.Sub(startTime)), commitTime
	}
	return len(times), longestGap.Round(time.Millisecond)
}
