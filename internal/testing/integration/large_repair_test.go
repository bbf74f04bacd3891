//go:build rollingupgrade

package integration

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/tools/localcluster"
)

// These tests time repairs and measure the balance of a cluster that TestLargeDataLoad has filled. They run this release, or the one
// of -previous-binary. docs/testing.md has the commands.

var (
	largeDirectory = flag.String("large-directory", "", "holds the cluster of the TestLargeData tests")
	largeMebibytes = flag.Int("large-mebibytes", 10<<10, "the size of its rows")
	largeRate      = flag.Int("large-rate", 32, "its --snapshot-rate, in MiB")
	largeFaults    = flag.Bool("large-faults", false, "TestLargeDataRepair kills the recipient, and later a sender, for 3 s")
)

const (
	largeStreamCount = 32
	largeRowBytes    = 16 << 10
	largeTimeout     = time.Hour
)

func openLargeCluster(t *testing.T) *testCluster {
	require.NotEmpty(t, *largeDirectory, "pass -large-directory")
	options := localcluster.Options{DataDirectory: *largeDirectory, StorageArguments: []string{"--snapshot-rate", fmt.Sprint(*largeRate, "MiB")}}
	if *previousBinary != "" {
		options.Command = []string{*previousBinary}
	}
	c := &testCluster{Cluster: startClusterInDirectory(t, options), t: t}
	c.client = c.newClient()
	return c
}

func getLargeRowCount() int { return *largeMebibytes << 20 / largeRowBytes / largeStreamCount }

func getLargeRowName(stream, index int) string { return fmt.Sprintf("row%02d/%08d", stream, index) }

// newLargeValue returns incompressible bytes that end with their checksum.
func newLargeValue() string {
	value := make([]byte, largeRowBytes-sha256.Size)
	_, _ = rand.Read(value)
	checksum := sha256.Sum256(value)
	return string(value) + string(checksum[:])
}

func TestLargeDataLoad(t *testing.T) {
	const batchSize = 32
	c := openLargeCluster(t)
	var group errgroup.Group
	for stream := range largeStreamCount {
		group.Go(func() (err error) {
			for first := 0; first < getLargeRowCount() && err == nil; first += batchSize {
				_, _, err = runTransaction(c.client, func(attempt *transaction) string {
					for index := first; index < min(first+batchSize, getLargeRowCount()); index++ {
						attempt.put(getLargeRowName(stream, index), newLargeValue())
					}
					return ""
				})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	status := c.waitUntilSettled(10 * time.Second)
	if status.Info.GetClusterVersion() >= clusterversion.Merges { // the first region gets nearly the half at which it would split
		end := getKey(getLargeRowName(largeStreamCount/2-1, 0))
		require.NoError(t, c.client.PresplitRegions([][]byte{end}, testTimeout))
		for status = c.waitUntilSettled(5 * time.Second); !slices.Equal(status.Regions[1].Region.End, end); status = c.waitUntilSettled(time.Second) {
			require.NoError(t, c.client.MergeRegion(status.Regions[2].Region.Id, testTimeout))
		}
	}
	c.logSizes(status)
}

func TestLargeDataRepair(t *testing.T) {
	c := openLargeCluster(t)
	c.waitUntilSettled(12 * time.Second) // until placement counts the restarted nodes as stable
	stopWrites := c.startLargeWrites()
	recipient, sender := c.StorageNodes[2], c.StorageNodes[1]
	recipient.Kill()
	require.NoError(t, os.RemoveAll(c.GetPath(recipient.Name)))
	oldStatus := c.waitUntilStatus(func(*wire.Status) bool { return true })
	isOldStore := func(replica *wire.Replica) bool {
		return oldStatus.Info.FindStore(replica.StoreId).GetAddress() == recipient.Address
	}
	startTime := time.Now()
	require.NoError(t, recipient.Start())
	for _, node := range []*localcluster.Node{recipient, sender} {
		if *largeFaults {
			time.Sleep(time.Duration(*largeMebibytes) * time.Second / time.Duration(*largeRate) / 6) // a third of the time that two senders need
			node.Kill()
			time.Sleep(3 * time.Second)
			require.NoError(t, node.Start())
		}
	}
	status := c.waitUntilStatus(func(status *wire.Status) bool {
		return !slices.ContainsFunc(status.Regions, func(r *wire.RegionReport) bool { return slices.ContainsFunc(r.Region.Replicas, isOldStore) })
	})
	duration, commitCount := time.Since(startTime), stopWrites()
	c.logSizes(status)
	c.checkLargeRowsOn(recipient)
	t.Logf("repaired in %.1f s, beside %d commits", duration.Seconds(), commitCount)
}

func TestLargeDataBalance(t *testing.T) {
	c := openLargeCluster(t)
	stopWrites := c.startLargeWrites()
	_, err := c.AddStorageNode(t.Context())
	require.NoError(t, err)
	status := c.waitUntilSettled(90 * time.Second) // the engine frees the files of a removed replica after a minute
	stopWrites()
	c.checkLargeRows()
	byteCounts := c.logSizes(status)
	require.LessOrEqual(t, float64(slices.Max(byteCounts)), 1.15*float64(slices.Min(byteCounts)))
}

// startLargeWrites inserts 200 small rows a second among the others. stop returns their number.
func (c *testCluster) startLargeWrites() (stop func() int64) {
	const writerCount = 8
	ctx, cancel := context.WithCancel(c.t.Context())
	var group errgroup.Group
	var commitCount atomic.Int64
	for range writerCount {
		group.Go(func() (err error) {
			for ticks := time.Tick(writerCount * time.Second / 200); ctx.Err() == nil && err == nil; <-ticks {
				_, _, err = runTransaction(c.client, func(attempt *transaction) string {
					attempt.put(getLargeRowName(mathrand.N(largeStreamCount), mathrand.N(getLargeRowCount()))+"/note", newValue(200))
					return ""
				})
				commitCount.Add(1)
			}
			return err
		})
	}
	return func() int64 {
		cancel()
		require.NoError(c.t, group.Wait())
		return commitCount.Load()
	}
}

// checkLargeRowsOn lets node lead every region meanwhile.
func (c *testCluster) checkLargeRowsOn(node *localcluster.Node) {
	others := slices.DeleteFunc(slices.Clone(c.waitUntilSettled(0).Info.Stores), func(store *wire.StoreRecord) bool {
		return store.Address == node.Address || store.State != wire.StoreRecord_ACTIVE
	})
	for _, store := range others {
		require.NoError(c.t, c.client.SetStoreState(store.Id, wire.StoreRecord_DRAINING, testTimeout))
		defer func() { require.NoError(c.t, c.client.SetStoreState(store.Id, wire.StoreRecord_ACTIVE, testTimeout)) }()
	}
	c.waitUntilStatus(func(status *wire.Status) bool {
		return !slices.ContainsFunc(status.Regions, func(r *wire.RegionReport) bool {
			return status.Info.FindStore(r.LeaderStoreId).GetAddress() != node.Address
		})
	})
	c.checkLargeRows()
}

func (c *testCluster) checkLargeRows() {
	for range 1000 {
		reader := &transaction{client: c.client}
		reader.Snapshot, reader.err = c.client.GetFreshStamp(testTimeout)
		value := []byte(reader.get(getLargeRowName(mathrand.N(largeStreamCount), mathrand.N(getLargeRowCount()))))
		require.NoError(c.t, reader.err)
		require.Len(c.t, value, largeRowBytes)
		require.Equal(c.t, sha256.Sum256(value[:largeRowBytes-sha256.Size]), [sha256.Size]byte(value[largeRowBytes-sha256.Size:]))
	}
}

// waitUntilStatus skips a status that lacks some keys.
func (c *testCluster) waitUntilStatus(isDone func(*wire.Status) bool) (status *wire.Status) {
	require.Eventually(c.t, func() bool {
		var err error
		status, err = c.client.GetStatus(testTimeout)
		return err == nil && len(status.Regions) > 1 && slices.Equal(status.Regions[len(status.Regions)-1].Region.End, kv.MaxKey) && isDone(status)
	}, largeTimeout, 200*time.Millisecond)
	return status
}

// waitUntilSettled waits until no region has split or moved for duration.
func (c *testCluster) waitUntilSettled(duration time.Duration) *wire.Status {
	lastSum, changeTime := uint64(0), time.Now()
	return c.waitUntilStatus(func(status *wire.Status) bool {
		generationSum := uint64(0)
		for _, report := range status.Regions {
			generationSum += report.Region.Generation
		}
		if generationSum != lastSum || slices.ContainsFunc(status.Regions, (*wire.RegionReport).GetIsChanging) {
			lastSum, changeTime = generationSum, time.Now()
		}
		return time.Since(changeTime) >= duration
	})
}

// logSizes returns the bytes of each node's replicas.
func (c *testCluster) logSizes(status *wire.Status) (byteCounts []uint64) {
	var regionSizes, nodeSizes []string
	for _, report := range status.Regions[1:] {
		regionSizes = append(regionSizes, fmt.Sprint(report.ByteCount>>20))
	}
	for _, node := range c.StorageNodes {
		var replicaBytes, fileBytes uint64
		for _, report := range status.Regions {
			if slices.ContainsFunc(report.Region.Replicas, func(r *wire.Replica) bool { return status.Info.FindStore(r.StoreId).Address == node.Address }) {
				replicaBytes += report.ByteCount
			}
		}
		_ = filepath.Walk(c.GetPath(node.Name), func(_ string, info fs.FileInfo, err error) error { // compactions remove files meanwhile
			if err == nil {
				fileBytes += uint64(info.Size())
			}
			return nil
		})
		byteCounts, nodeSizes = append(byteCounts, replicaBytes), append(nodeSizes, fmt.Sprintf("%d (%d)", replicaBytes>>20, fileBytes>>20))
	}
	c.t.Logf("MiB of the %d regions: %v; of the nodes' replicas (files): %v", len(regionSizes), regionSizes, nodeSizes)
	return byteCounts
}
