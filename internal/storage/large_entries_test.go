package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// limitBandwidth makes each link carry the batches between stores in order, at timePerByte.
func (c *testCluster) limitBandwidth(timePerByte time.Duration) {
	idleTimes := map[[2]string]time.Duration{}
	c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
		link, now := [2]string{packet.From, packet.To}, c.host.Now()
		for _, message := range packet.Envelope.Messages {
			if batch := message.GetPeerBatch(); batch != nil {
				idleTimes[link] = max(idleTimes[link], now) + time.Duration(batch.SizeVT())*timePerByte
				verdict.Delay = idleTimes[link] - now
			}
		}
		return verdict
	})
}

// measureLargestAppend returns the size of the largest append that is sent in fragments from now on.
func (c *testCluster) measureLargestAppend() *int {
	maxBytes, byteCounts := new(int), map[[2]string]int{}
	c.observeMessages(func(packet network.Packet, message *wire.Message) {
		link := [2]string{packet.From, packet.To}
		for _, fragment := range message.GetPeerBatch().GetFragments() {
			if fragment.IsFirst {
				byteCounts[link] = 0
			}
			byteCounts[link] += len(fragment.Data)
			*maxBytes = max(*maxBytes, byteCounts[link])
		}
	})
	return maxBytes
}

// The transaction takes each link far longer than the timeout of a peer, but no message has more than one of its values.
func TestLargeTransactionOnSlowLinksCausesNoElection(t *testing.T) {
	for index, valueBytes := range []int{2 << 20, kv.MaxValueBytes, kv.MaxValueBytes, kv.MaxValueBytes} {
		runSeededCluster(t, uint64(max(1, index)), 3, storage.Tuning{}, func(c *testCluster) {
			c.write("small", "a")
			c.sleep(10 * time.Second)
			c.limitBandwidth(60 * time.Nanosecond)
			preVoteCount, maxAppendBytes := c.countPreVotes(), c.measureLargestAppend()
			value := strings.Repeat("v", valueBytes)
			_, err := c.client.Commit(c.newTransaction(value, "a", "b", "c", "d", "e", "f"), timeout)
			require.NoError(t, err)
			require.InEpsilon(t, valueBytes, *maxAppendBytes, 0.01)
			require.Zero(t, *preVoteCount)
			require.Len(t, c.read("f"), valueBytes)
		})
	}
}

// runCommitOnSlowLinks writes a value of valueBytes to each key, at 4 MB/s on every link. Meanwhile another client writes to another
// region with the same leader.
func runCommitOnSlowLinks(t *testing.T, seed uint64, valueBytes int, keys ...string) {
	const timePerByte = 250 * time.Nanosecond
	runSeededCluster(t, seed, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("z")
		c.write("small", "a")
		for _, key := range []string{"a", "z"} {
			c.moveRegion(c.findRegion(key).Region.Id, 0, 1, 2)
		}
		writer, writerProcess := c.newClient("writer")
		c.sleep(10 * time.Second)
		c.network.TimePerByte = timePerByte
		preVoteCount, transaction := c.countPreVotes(), c.newTransaction(strings.Repeat("v", valueBytes), keys...)
		var err error
		isDone := false
		writerProcess.Go(func() {
			// The bytes cross one link to the leader, and then another to each follower.
			_, err = writer.Commit(transaction, time.Second+2*time.Duration(len(keys)*valueBytes)*timePerByte*5/4)
			isDone = true
		})
		for ; !isDone; c.sleep(100 * time.Millisecond) {
			startTime := c.host.Now()
			c.writeWithoutRecord("v", "z")
			require.Less(t, c.host.Now()-startTime, 250*time.Millisecond)
		}
		require.NoError(t, err)
		c.sleep(time.Second)
		require.Zero(t, *preVoteCount)
	})
}

func TestValueThatTakesItsLinkASecondCausesNoElection(t *testing.T) {
	runCommitOnSlowLinks(t, 1, kv.MaxValueBytes, "a")
}

func TestSeveralLargeValuesOnSlowLinksCauseNoElection(t *testing.T) {
	for seed := range uint64(*seedCount / 4) {
		runCommitOnSlowLinks(t, seed, kv.MaxValueBytes, "a", "b", "c", "d", "e", "f")
	}
}

func TestManyRowsOnSlowLinksCauseNoElection(t *testing.T) {
	runCommitOnSlowLinks(t, 1, 16<<10, listKeys("a", 1500)...)
}

// An entry above the limit of a frame could never be replicated.
func TestConcurrentLargeRepliesDoNotShareALogEntry(t *testing.T) {
	const replyBytes, transactionCount = 1 << 20, 16
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("small", "a")
		maxAppendBytes, commitCount := c.measureLargestAppend(), 0
		var transactions []*kv.Transaction
		for range transactionCount {
			transaction := c.newTransaction("")
			transaction.Requests[0].Reply = make([]byte, replyBytes)
			transactions = append(transactions, transaction)
		}
		for _, transaction := range transactions {
			c.client.StartCommit(transaction, timeout, func(_ kv.CommitResult, err error) {
				if err == nil {
					commitCount++
				}
			})
		}
		c.client.Flush()
		c.waitUntil("all have committed", timeout, func() bool { return commitCount == transactionCount })
		require.InEpsilon(t, replyBytes, *maxAppendBytes, 0.01)
	})
}

func TestLeaderThatFailsDuringALargeTransactionIsReplacedInTime(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, nodeIndex int){
		"killed": func(c *testCluster, nodeIndex int) { c.nodes[nodeIndex].Kill() },
		"paused": func(c *testCluster, nodeIndex int) { c.nodes[nodeIndex].Pause() },
		"restarted with an empty disk": func(c *testCluster, nodeIndex int) {
			c.nodes[nodeIndex].Kill()
			c.startNode(nodeIndex, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.write("before", "a")
				c.sleep(10 * time.Second)
				leaderAddress, started := "", c.host.NewSignal()
				removeRule := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
					fragments := message.GetPeerBatch().GetFragments()
					if leaderAddress == "" && slices.ContainsFunc(fragments, (*wire.Fragment).GetIsLast) {
						leaderAddress = packet.From
						started.Notify()
						return false // one follower has the first part
					}
					return leaderAddress != "" && len(fragments) > 0
				})
				var keys []string
				for index := range 15 {
					keys = append(keys, fmt.Sprintf("large%02d", index))
				}
				c.client.StartCommit(c.newTransaction(strings.Repeat("v", 2<<20), keys...), timeout, func(kv.CommitResult, error) {})
				c.client.Flush()
				require.True(t, started.Wait(timeout))
				injectFault(c, int(leaderAddress[len("node")]-'0'))
				removeRule()

				faultTime := c.host.Now()
				require.Equal(t, "before", c.read("a"))
				c.write("after", "a")
				require.Less(t, c.host.Now()-faultTime, 1500*time.Millisecond)
				require.Empty(t, c.read(keys[0]), "a part of a transaction that was not prepared")
			})
		})
	}
}
