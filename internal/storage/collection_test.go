package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func TestCollectionOutlastsLeaders(t *testing.T) {
	const retention, termCount, writesPerTerm = 10 * time.Second, 12, 20
	for name, endTerm := range map[string]func(c *testCluster, term int){
		"transfers": func(c *testCluster, term int) {
			c.moveRegion(c.findRegion("a").Region.Id, term%3, (term+1)%3, (term+2)%3)
		},
		"restarts": func(c *testCluster, _ int) { c.restartAllNodes(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{VersionRetention: retention}, func(c *testCluster) {
				for term := range termCount {
					for index := range writesPerTerm {
						c.write(fmt.Sprint(index), "a")
					}
					endTerm(c, term)
					c.sleep(retention * 7 / 10)
				}
				require.LessOrEqual(t, c.countKeys(0, 'd'), 4*writesPerTerm)
			})
		})
	}
}

func TestVersionsFromBeforeASplitAreCollected(t *testing.T) {
	runCluster(t, 3, storage.Tuning{VersionRetention: 10 * time.Second}, func(c *testCluster) {
		for index := range 20 {
			c.write(fmt.Sprint(index), "z")
		}
		c.splitAt("m")
		c.waitUntil("one version is left", time.Minute, func() bool { return c.countKeys(0, 'd') == 1 })
	})
}

func TestRangeDeletionOfASweepKeepsAKeyThatIsWrittenDuringItsScan(t *testing.T) {
	runCluster(t, 3, storage.Tuning{VersionRetention: 2 * time.Second, MinRangeDeletionCount: 2}, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		c.write("old", "a", "z")
		c.write("", "a", "z")
		store := c.nodes[0].engine
		store.slowSpan, store.stepTime = mvcc.GetEngineSpan(kv.Span{Start: []byte("z")}), 100*time.Millisecond
		for store.slowMoveCount == 0 {
			c.sleep(10 * time.Millisecond)
		}
		c.writeWithoutRecord("new", "m")
		require.Equal(t, "new", c.read("m"))
		require.Equal(t, 5, c.countKeys(0, 'd'), "the sweep has yet to end its scan")
		c.waitUntil("the deleted keys are swept", time.Minute, func() bool { return c.countKeys(0, 'd') <= 1 })
		require.Equal(t, 1, c.countKeys(0, 'd'))
	})
}

// leaveLockInDoubt commits "new" to the keys b and z. The region of b learns the outcome only after resolve.
func (c *testCluster) leaveLockInDoubt() (resolve func()) {
	c.splitAt("m")
	c.sleep(10 * time.Second)
	for _, report := range c.getStatus().Regions {
		c.moveRegion(report.Region.Id, 0, 1, 2)
	}
	c.moveRegion(c.findRegion("z").Region.Id, 3, 4, 5)
	c.write("old", "b")
	c.sleep(3 * time.Second) // until the removed replicas, which could answer, are gone
	inDoubt := c.newTransaction("new", "b", "z")
	resolve = c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
		return message.GetResolve().GetId().GetSnapshotTimestamp() == inDoubt.Snapshot.Timestamp || message.GetRecoveryAnswer() != nil
	})
	c.commit(inDoubt)
	return resolve
}

func TestLockInDoubtKeepsNoOtherVersionsOrOutcomes(t *testing.T) {
	const writeCount = 300
	tuning := storage.Tuning{TransactionRetention: 2 * time.Second, VersionRetention: 3 * time.Second, CheckpointInterval: time.Second}
	runCluster(t, 6, tuning, func(c *testCluster) {
		resolve := c.leaveLockInDoubt()
		for index := range writeCount {
			c.sleep(200 * time.Millisecond)
			c.write(fmt.Sprint(index), "a")
		}
		_, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte("b")}}}, time.Second)
		require.ErrorIs(t, err, kv.ErrUnavailable, "the key must still be locked")
		require.Less(t, c.countKeys(0, 'd'), writeCount/4, "versions")
		require.Less(t, c.countOutcomes(0), writeCount/2, "outcomes")
		resolve()
		require.Equal(t, []string{"new", "new"}, []string{c.read("b"), c.read("z")})
	})
}

func TestRegionWithALockInDoubtSplits(t *testing.T) {
	const maxRegionBytes = 64 << 10
	tuning := storage.Tuning{MaxRegionBytes: maxRegionBytes, TransactionRetention: 2 * time.Second, CheckpointInterval: time.Second}
	runCluster(t, 6, tuning, func(c *testCluster) {
		resolve := c.leaveLockInDoubt()
		firstRegionID := c.findRegion("b").Region.Id
		for index := range 400 {
			c.write(strings.Repeat("v", 1000), fmt.Sprintf("a%04d", index))
		}
		c.sleep(30 * time.Second)
		for _, report := range c.getStatus().Regions {
			require.LessOrEqual(t, report.ByteCount, uint64(maxRegionBytes))
		}
		require.NotEqual(t, firstRegionID, c.findRegion("b").Region.Id)
		c.restartAllNodes(true)
		_, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte("b")}}}, 5*time.Second)
		require.ErrorIs(t, err, kv.ErrUnavailable, "the key must still be locked")
		resolve()
		require.Equal(t, []string{"new", "new"}, []string{c.read("b"), c.read("z")})
		c.waitUntil("all outcomes are dropped", 30*time.Second, func() bool { return c.countOutcomes(0)+c.countOutcomes(3) == 0 })
	})
}

func TestOutcomeLastsUntilTheChildOfASplitHasResolved(t *testing.T) {
	runCluster(t, 6, storage.Tuning{TransactionRetention: 2 * time.Second, CheckpointInterval: time.Second}, func(c *testCluster) {
		resolveParent := c.leaveLockInDoubt()
		c.splitAt("b")
		childID := c.findRegion("b").Region.Id
		resolveChild := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			return message.GetQueryTransaction().GetAskingRegionId() == childID
		})
		c.moveRegion(childID, 3, 4, 5) // a store that has the parent answers without the network
		resolveParent()
		c.sleep(time.Minute)
		results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte("b")}, IgnoresLocks: true}}, timeout)
		require.NoError(t, err)
		require.Len(t, results[0].LockOwners, 1)
		require.Positive(t, c.countOutcomes(0), "the parent")
		require.Positive(t, c.countOutcomes(3), "the other participant")
		resolveChild()
		require.Equal(t, "new", c.read("b"))
	})
}

func TestClockStepExpiresNoLaterRequest(t *testing.T) {
	const retention = 3 * time.Second
	for name, duration := range map[string]time.Duration{"between sweeps": time.Second, "across sweeps": 5 * retention} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{VersionRetention: retention, FollowsClockSteps: true}, func(c *testCluster) {
				writeFor := func(duration, clockOffset time.Duration) {
					for _, node := range c.nodes {
						node.ClockOffset = clockOffset
					}
					c.sleep(time.Second)
					for deadline := c.host.Now() + duration; c.host.Now() < deadline; c.sleep(100 * time.Millisecond) {
						internal := c.newTransaction("v", "a")
						internal.Requests[0].TimeMillis = internal.Snapshot.Timestamp / 1000
						c.commit(internal)
						if clockOffset == 0 {
							c.write("v", "a")
						}
					}
				}
				writeFor(retention, 0)
				writeFor(duration, 30*24*time.Hour)
				require.Greater(t, c.getStamp().Timestamp, kv.Timestamp(c.host.WallClock().Add(29*24*time.Hour).UnixMicro()))
				writeFor(5*retention, 0)
			})
		})
	}
}

func TestRequestOlderThanTheRetentionDoesNotRun(t *testing.T) {
	runCluster(t, 3, storage.Tuning{RequestRetention: time.Minute}, func(c *testCluster) {
		commitWithAge := func(value string, age time.Duration) error {
			transaction := c.newTransaction(value, "a")
			transaction.Requests[0].TimeMillis -= uint64(age.Milliseconds())
			_, err := c.client.Commit(transaction, timeout)
			return err
		}
		require.NoError(t, commitWithAge("recent", 59*time.Second))
		c.sleep(time.Second)
		require.ErrorIs(t, commitWithAge("expired", 61*time.Second), kv.ErrRequestExpired)
		require.Equal(t, "recent", c.read("a"))
	})
}

func TestRegionOfRequestRecordsSplitsBySize(t *testing.T) {
	const maxRegionBytes, replyBytes, requestCount = 64 << 10, 1000, 400
	runCluster(t, 3, storage.Tuning{MaxRegionBytes: maxRegionBytes}, func(c *testCluster) {
		transactions := make([]*kv.Transaction, requestCount)
		for index := range transactions {
			transactions[index] = c.newTransaction("")
			transactions[index].Requests[0].Reply = []byte(strings.Repeat("r", replyBytes))
			c.commit(transactions[index])
		}
		c.sleep(30 * time.Second)
		var totalBytes uint64
		for _, report := range c.getStatus().Regions {
			require.LessOrEqual(t, report.ByteCount, uint64(maxRegionBytes))
			totalBytes += report.ByteCount
		}
		require.InEpsilon(t, requestCount*replyBytes, totalBytes, 0.1)
		for _, transaction := range transactions {
			record, err := c.client.FindRequest(transaction.Requests[0], timeout)
			require.NoError(t, err)
			require.Len(t, record.Reply, replyBytes)
		}
	})
}

// resolvesDoubt reports whether message would tell regionID an outcome, or ask for one on its behalf.
func resolvesDoubt(message *wire.Message, regionID uint64) bool {
	return message.GetResolve().GetRegionId() == regionID || message.GetQueryTransaction().GetAskingRegionId() == regionID ||
		message.GetRecoveryAnswer().GetQuery().GetAskingRegionId() == regionID
}

func TestCommitIsFoundInTheChildOfALostParticipant(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Minute} { // the outcome is in memory, or in a checkpoint
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
				c.splitAt("a", "m")
				c.sleep(10 * time.Second)
				for _, report := range c.getStatus().Regions {
					c.moveRegion(report.Region.Id, 0, 1, 2)
				}
				parentID, inDoubtID := c.findRegion("b").Region.Id, c.findRegion("z").Region.Id
				c.moveRegion(parentID, 3, 4, 5)
				c.sleep(3 * time.Second)
				c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
					return resolvesDoubt(message, inDoubtID)
				})
				c.writeWithoutRecord("v", "b", "z")
				c.sleep(delay)
				c.splitAt("b")
				c.moveRegion(c.findRegion("b").Region.Id, 0, 1, 2)
				for _, node := range c.nodes[3:] {
					node.Kill()
				}
				c.sleep(time.Minute)
				require.Equal(t, "v", c.read("b"))
				results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte("z")}, IgnoresLocks: true}}, timeout)
				require.NoError(t, err)
				require.Len(t, results[0].LockOwners, 1)
				timestamps, err := c.client.FindCommits(results[0].LockOwners, timeout)
				require.NoError(t, err)
				require.Len(t, timestamps, 1)
			})
		})
	}
}

func TestCommitIsFoundAfterASplitOfABusyRegionAtManyKeys(t *testing.T) {
	const writeCount, keyCount = 2000, 300 // their product exceeds the copies of one split
	// Without checkpoints, all outcomes are in one chunk.
	runCluster(t, 6, storage.Tuning{CheckpointInterval: time.Hour}, func(c *testCluster) {
		c.splitAt("a", "m")
		c.sleep(10 * time.Second)
		for _, report := range c.getStatus().Regions {
			c.moveRegion(report.Region.Id, 0, 1, 2)
		}
		inDoubtID := c.findRegion("z").Region.Id
		c.sleep(3 * time.Second)
		c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			return resolvesDoubt(message, inDoubtID)
		})
		c.moveRegion(c.findRegion("a").Region.Id, 3, 4, 5)
		c.sleep(3 * time.Second)
		c.writeWithoutRecord("v", "l", "z")
		for range writeCount {
			c.writeWithoutRecord("v", "0", "b")
		}
		c.splitAt(listSplitKeys(keyCount)...)
		c.moveRegion(c.findRegion("l").Region.Id, 0, 1, 2)
		for _, node := range c.nodes[3:] {
			node.Kill()
		}
		c.sleep(5 * time.Second)
		require.Equal(t, "v", c.read("l"))
		results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte("z")}, IgnoresLocks: true}}, timeout)
		require.NoError(t, err)
		require.Len(t, results[0].LockOwners, 1)
		timestamps, err := c.client.FindCommits(results[0].LockOwners, timeout)
		require.NoError(t, err)
		require.Len(t, timestamps, 1)
	})
}

func TestChildOfASplitDropsTheOutcomesOfItsParent(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("a", "m")
		c.moveRegion(c.findRegion("b").Region.Id, 0, 1, 2)
		c.moveRegion(c.findRegion("z").Region.Id, 1, 0, 2)
		// A split copies no commit that the watermarks show as resolved.
		stopDropping := c.dropMessages(func(_ network.Packet, message *wire.Message) bool { return message.GetWatermarks() != nil })
		c.writeWithoutRecord("v", "b", "z")
		c.sleep(11 * time.Second)
		countBefore := c.countOutcomes(0)
		c.splitAt("b")
		c.sleep(time.Second)
		require.Equal(t, countBefore+1, c.countOutcomes(0))
		stopDropping()
		c.waitUntil("all outcomes are dropped", time.Minute, func() bool { return c.countOutcomes(0) == 0 })
	})
}
