package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// hopDelay is so long that the other delays of the simulation add less than half a hop to a commit.
const hopDelay = 20 * time.Millisecond

// runDistantCluster gives the keys "a" and "b" leaders on the nodes 3 and 4, which are no voters of the oracle, and delays every packet by hopDelay.
func runDistantCluster(t *testing.T, test func(c *testCluster, countHops func(valueCount int) int)) {
	runCluster(t, 5, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("a", "b")
		c.moveRegion(c.getStatus().Regions[0].Region.Id, 0, 1, 2)
		c.moveRegion(c.findRegion("a").Region.Id, 3, 1, 2)
		c.moveRegion(c.findRegion("b").Region.Id, 4, 1, 2)
		c.network.AddRule(func(network.Packet) network.Verdict { return network.Verdict{Delay: hopDelay} })

		reader, process := c.newClient("reader")
		from, receivedCount, received := c.getStamp().Timestamp, 0, c.host.NewSignal()
		process.Go(func() {
			reader.Follow(from, func(update *kv.FeedUpdate) {
				for _, intent := range update.Intents {
					update.FetchValue(intent)
				}
				for _, value := range update.Values {
					if value.Outcome == kv.IntentCommitted {
						receivedCount++
						received.Notify()
					}
				}
			})
		})
		c.sleep(time.Second)
		test(c, func(valueCount int) int {
			startTime := c.host.Now()
			for receivedCount = 0; receivedCount < valueCount; {
				require.True(t, received.Wait(timeout))
			}
			return int((c.host.Now() - startTime).Round(hopDelay) / hopDelay)
		})
	})
}

func (c *testCluster) startCommit(priority kv.Timestamp, snapshot kv.Stamp, keys ...string) {
	transaction := &kv.Transaction{Snapshot: snapshot, Priority: kv.Priority{Timestamp: priority}}
	for _, key := range keys {
		transaction.Reads = append(transaction.Reads, kv.Span{Start: []byte(key)})
		transaction.Writes = append(transaction.Writes, kv.Pair{Key: []byte(key), Value: []byte("value")})
	}
	c.client.StartCommit(transaction, timeout, func(kv.CommitResult, error) {})
	c.client.Flush()
}

// The hops are: to the leader, two for the timestamp, two for the replication, and one for the value.
func TestValueOfOneRegionReachesAnotherServerInSixHops(t *testing.T) {
	runDistantCluster(t, func(c *testCluster, countHops func(int) int) {
		c.startCommit(1, c.getStamp(), "a")
		require.Equal(t, 6, countHops(1))
	})
}

func TestSecondRegionAddsOneHop(t *testing.T) {
	runDistantCluster(t, func(c *testCluster, countHops func(int) int) {
		c.startCommit(1, c.getStamp(), "a", "b")
		require.Equal(t, 7, countHops(2))
	})
}

func TestContendersThatLockInDifferentOrdersAddOneMoreHop(t *testing.T) {
	runDistantCluster(t, func(c *testCluster, countHops func(int) int) {
		const olderPriority, youngerPriority = 1, 2
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			for _, message := range packet.Envelope.Messages {
				if packet.To == getAddress(4) && message.GetPrepare().GetPriority().GetTimestamp() == olderPriority {
					verdict.Delay = hopDelay / 10
				}
			}
			return verdict
		})
		snapshot := c.getStamp()
		c.startCommit(olderPriority, snapshot, "a", "b")
		c.startCommit(youngerPriority, snapshot, "a", "b")
		require.Equal(t, 8, countHops(2))
	})
}

// A server gets one frame of intents for each round trip. While timestamps advance, an intent waits for the next poll, and the request
// for its value may reach the leader after the commit. journal/fleet-claim-waits.md has the cost of the alternative.
func TestKnownIssueValueWaitsForTheNextPollOfABusyFeed(t *testing.T) {
	runDistantCluster(t, func(c *testCluster, countHops func(int) int) {
		const phaseCount = 8
		for range phaseCount {
			c.host.Go(func() {
				for {
					c.getStamp()
				}
			})
			c.sleep(2 * hopDelay / phaseCount)
		}
		var violation error
		for phase := range phaseCount {
			snapshot := c.getStamp()
			c.sleep(time.Duration(phase) * 2 * hopDelay / phaseCount)
			c.startCommit(1, snapshot, "a")
			hopCount := countHops(1)
			if hopCount > 6 {
				violation = fmt.Errorf("hopCount is %d in phase %d, and 6 on an idle feed", hopCount, phase)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestStatusHasTheRoundTripOfEachStore(t *testing.T) {
	runDistantCluster(t, func(c *testCluster, _ func(int) int) {
		c.sleep(30 * time.Second)
		for _, store := range c.getStatus().Stores {
			require.InEpsilon(t, (2 * hopDelay).Microseconds(), store.Report.RoundTripMicros, 0.1, store.Record.Address)
		}
	})
}
