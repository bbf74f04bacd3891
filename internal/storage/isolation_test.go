package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const (
	// maxBystanderLatency is a tick of the node, which sends what a worker that has stalled left queued, and a margin.
	maxBystanderLatency = 40 * time.Millisecond
	// callerCount is several times the workers of a node.
	callerCount = 32
)

// busySpan is the region that the tests keep busy. The bystanders use those below and above it.
var busySpan = kv.Span{Start: []byte("m"), End: []byte("y")}

func getBusyKey(index int) string { return fmt.Sprintf("q%07d", index) }

func listBusyKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, getBusyKey(index))
	}
	return keys
}

// runOnOneLeader runs a cluster in which node 0 leads every region, and thus is the oracle.
func runOnOneLeader(t *testing.T, nodeCount int, test func(*testCluster)) {
	runCluster(t, nodeCount, storage.Tuning{}, func(c *testCluster) {
		c.splitAt(string(busySpan.Start), string(busySpan.End))
		c.sleep(2 * time.Second)
		for _, report := range c.getStatus().Regions {
			c.moveRegion(report.Region.Id, 0, 1, 2)
		}
		c.nodes[0].engine.slowSpan = mvcc.GetEngineSpan(busySpan)
		test(c)
	})
}

// runConcurrently returns when count calls of task have.
func (c *testCluster) runConcurrently(count int, task func(index int)) {
	done, remainingCount := c.host.NewSignal(), count
	for index := range count {
		c.host.Go(func() {
			task(index)
			if remainingCount--; remainingCount == 0 {
				done.Notify()
			}
		})
	}
	require.True(c.t, done.Wait(time.Minute))
}

// requireUndisturbed requires that work takes at least a second, and meanwhile delays no timestamp, no commit or read of
// bystanderKey, and no heartbeat.
func (c *testCluster) requireUndisturbed(bystanderKey string, maxLatency time.Duration, work func()) {
	preVoteCount := c.countPreVotes()
	c.requireUndelayed(bystanderKey, maxLatency, work)
	require.Zero(c.t, *preVoteCount)
}

// requireUndelayed is requireUndisturbed, but allows elections.
func (c *testCluster) requireUndelayed(bystanderKey string, maxLatency time.Duration, work func()) {
	startTime, isWorking := c.host.Now(), true
	maxLatencies := map[string]time.Duration{}
	measure := func(name string, call func()) {
		callTime := c.host.Now()
		call()
		maxLatencies[name] = max(maxLatencies[name], c.host.Now()-callTime)
	}
	c.runConcurrently(2, func(index int) {
		if index == 0 {
			work()
			isWorking = false
		}
		for ; isWorking; c.sleep(5 * time.Millisecond) {
			value := c.host.Now().String()
			measure("timestamp", func() { c.getStamp() })
			measure("commit", func() { c.write(value, bystanderKey) })
			measure("read", func() { require.Equal(c.t, value, c.read(bystanderKey)) })
		}
	})
	c.t.Logf("the longest latencies during %v: %v", c.host.Now()-startTime, maxLatencies)
	require.Greater(c.t, c.host.Now()-startTime, time.Second)
	require.Less(c.t, maxLatencies["timestamp"], 2*time.Millisecond)
	require.Less(c.t, maxLatencies["commit"], maxLatency)
	require.Less(c.t, maxLatencies["read"], maxLatency)
}

// writeQueueWithTombstones returns a snapshot with deleted rows before the head of a queue. Many writes of other keys follow it.
func (c *testCluster) writeQueueWithTombstones(tombstoneCount int) kv.Stamp {
	c.write("head", getBusyKey(tombstoneCount))
	d, snapshot := disk.New(c.nodes[0].engine), c.getStamp()
	for _, key := range listBusyKeys(tombstoneCount) {
		mvcc.Put(d, kv.Pair{Key: []byte(key)}, snapshot.Timestamp)
	}
	d.Flush()
	for index := range 200 {
		c.write("v", fmt.Sprint("n", index))
	}
	return snapshot
}

func TestValidationOfARecentSnapshotScansNoTombstones(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		transaction := &kv.Transaction{
			Snapshot: c.writeQueueWithTombstones(1000), Reads: kv.SpanSet{{Start: []byte("q"), End: []byte("r")}},
			Writes: []kv.Pair{{Key: []byte("s"), Value: []byte("v")}},
		}
		c.nodes[0].engine.stepTime = 2 * time.Millisecond
		_, err := c.client.Commit(transaction, timeout)
		require.NoError(t, err)
		c.write("v", getBusyKey(0))
		require.Equal(t, "v", c.read(getBusyKey(0)))
		_, err = c.client.Commit(transaction, timeout)
		require.ErrorContains(t, err, "changed after snapshot")
	})
}

// A step takes 20 µs, so that a scan takes as long as one of two million tombstones at 0.5 µs.
func TestScansOfTombstonesDelayNoOtherRegion(t *testing.T) {
	const tombstoneCount = 50_000
	queue := kv.Span{Start: []byte("q"), End: []byte("r")}
	for name, scan := range map[string]func(c *testCluster, snapshot kv.Stamp, index int){
		"read": func(c *testCluster, snapshot kv.Stamp, _ int) {
			result := kv.ReadResult{ResumeKey: queue.Start}
			for len(result.Pairs) == 0 {
				results, err := c.client.Read(snapshot, []kv.ReadRange{{Span: kv.Span{Start: result.ResumeKey, End: queue.End}, Limit: 1}}, time.Minute)
				require.NoError(c.t, err)
				result = results[0]
			}
			require.Equal(c.t, "head", string(result.Pairs[0].Value))
		},
		"validation": func(c *testCluster, snapshot kv.Stamp, index int) {
			writes := []kv.Pair{{Key: fmt.Append(nil, "s", index), Value: []byte("v")}}
			_, err := c.client.Commit(&kv.Transaction{Snapshot: snapshot, Reads: kv.SpanSet{queue}, Writes: writes}, timeout)
			require.Error(c.t, err, "the scan outlasts the timeout of the locks")
			c.sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneLeader(t, 3, func(c *testCluster) {
				snapshot := c.writeQueueWithTombstones(tombstoneCount)
				c.sleep(12 * time.Second) // until the region's history no longer reaches the snapshot
				c.nodes[0].engine.stepTime = 20 * time.Microsecond
				c.requireUndisturbed("z", maxBystanderLatency, func() { c.runConcurrently(callerCount/4, func(index int) { scan(c, snapshot, index) }) })
			})
		})
	}
}

func TestStalledDiskReadDelaysNoOtherRegion(t *testing.T) {
	for name, call := range map[string]func(c *testCluster, key string){
		"outside the region's actor": func(c *testCluster, key string) { require.Equal(c.t, "v", c.read(key)) },
		"on the region's actor": func(c *testCluster, key string) {
			c.nodes[0].engine.stallsWrites = true
			c.writeThroughFaults(model{}, "v", key)
			require.Equal(c.t, "v", c.read(key))
		},
		"for an insert": func(c *testCluster, key string) {
			transaction := c.newTransaction("other", key)
			transaction.Requests, transaction.AbsentKeys = nil, [][]byte{[]byte(key)}
			_, err := c.client.Commit(transaction, timeout)
			require.Error(c.t, err)
			require.Equal(c.t, "v", c.read(key))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneLeader(t, 3, func(c *testCluster) {
				c.write("v", listBusyKeys(callerCount)...)
				expectedElections, elections := map[uint64]bool{}, map[uint64]bool{} // by region id
				if name == "on the region's actor" {
					expectedElections[c.findRegion(getBusyKey(0)).Region.Id] = true
				}
				c.observeMessages(func(_ network.Packet, message *wire.Message) {
					for _, raftMessage := range message.GetPeerBatch().GetRaftMessages() {
						if raftpb.MessageType(raftMessage.Type) == raftpb.MsgPreVote {
							elections[raftMessage.RegionId] = true
						}
					}
				})
				c.nodes[0].engine.stallEndTime = c.nodes[0].Now() + 5*time.Second
				c.requireUndelayed("z", maxBystanderLatency, func() {
					startTime := c.host.Now()
					c.runConcurrently(callerCount, func(index int) { call(c, getBusyKey(index)) })
					require.Equal(t, len(expectedElections) == 0, c.host.Now()-startTime > 2*time.Second, "the calls wait for the disk, unless their leader is replaced")
					c.sleep(max(0, c.nodes[0].engine.stallEndTime-c.nodes[0].Now()))
				})
				require.Equal(t, expectedElections, elections)
			})
		})
	}
}

func TestTransactionOfManyPartsDelaysNoOtherTransaction(t *testing.T) {
	const rowCount = 100_000
	// A commit in the same region waits for one window of parts.
	for bystanderKey, maxLatency := range map[string]time.Duration{"z": maxBystanderLatency, "n": maxBystanderLatency} {
		t.Run("key "+bystanderKey, func(t *testing.T) {
			runOnOneLeader(t, 3, func(c *testCluster) {
				for _, node := range c.nodes {
					node.engine.setTime = 5 * time.Microsecond
					node.engine.SetSyncDelay(time.Millisecond)
				}
				c.limitBandwidth(60 * time.Nanosecond)
				c.requireUndisturbed(bystanderKey, maxLatency, func() {
					c.write(strings.Repeat("v", 50), listBusyKeys(rowCount)...)
					require.Len(t, c.read(getBusyKey(rowCount-1)), 50)
				})
			})
		})
	}
}

func TestSnapshotDelaysNoOtherRegion(t *testing.T) {
	const rowCount, valueBytes = 5000, 1000 // too large for one batch
	for name, bystanderLeaderIndex := range map[string]int{"of the sender": 0, "of the recipient": 3} {
		t.Run(name, func(t *testing.T) {
			runOnOneLeader(t, 4, func(c *testCluster) {
				c.write(strings.Repeat("v", valueBytes), listBusyKeys(rowCount)...)
				c.moveRegion(c.findRegion("z").Region.Id, bystanderLeaderIndex, 1, 2)
				c.moveRegion(wire.SystemRegionID, bystanderLeaderIndex, 1, 2)
				c.sleep(time.Second)
				c.nodes[0].engine.stepTime, c.nodes[3].engine.ingestTime = 400*time.Microsecond, 2*time.Second
				c.requireUndisturbed("z", maxBystanderLatency, func() { c.moveRegion(c.findRegion("q").Region.Id, 0, 1, 3) })
				require.GreaterOrEqual(t, c.countKeys(3, 'd'), rowCount)
			})
		})
	}
}
