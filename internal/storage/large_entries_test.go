package storage_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/knownissue"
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

// The transaction takes each link far longer than the timeout of a peer, but no message has more than one of its values.
func TestLargeTransactionOnSlowLinksCausesNoElection(t *testing.T) {
	for index, valueBytes := range []int{2 << 20, kv.MaxValueBytes, kv.MaxValueBytes, kv.MaxValueBytes} {
		runSeededCluster(t, uint64(max(1, index)), 3, storage.Tuning{}, func(c *testCluster) {
			c.write("small", "a")
			c.sleep(10 * time.Second)
			c.limitBandwidth(60 * time.Nanosecond)
			preVoteCount, maxBatchBytes := c.countPreVotes(), 0
			c.observeMessages(func(_ network.Packet, message *wire.Message) {
				maxBatchBytes = max(maxBatchBytes, message.GetPeerBatch().SizeVT())
			})
			value := strings.Repeat("v", valueBytes)
			_, err := c.client.Commit(c.newTransaction(value, "a", "b", "c", "d", "e", "f"), timeout)
			require.NoError(t, err)
			require.InEpsilon(t, valueBytes, maxBatchBytes, 0.01)
			require.Zero(t, *preVoteCount)
			require.Len(t, c.read("f"), valueBytes)
		})
	}
}

// checkCommitOnSlowLinks writes a value of the largest size to each key, at 4 MB/s on every link.
func (c *testCluster) checkCommitOnSlowLinks(keys ...string) error {
	c.write("small", "a")
	c.sleep(10 * time.Second)
	c.network.TimePerByte = 250 * time.Nanosecond
	preVoteCount := c.countPreVotes()
	_, err := c.client.Commit(c.newTransaction(strings.Repeat("v", kv.MaxValueBytes), keys...), timeout)
	if c.sleep(time.Second); *preVoteCount > 0 {
		err = errors.Join(err, fmt.Errorf("replicas sent %d pre-votes", *preVoteCount))
	}
	return err
}

func TestValueThatTakesItsLinkASecondCausesNoElection(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) { require.NoError(t, c.checkCommitOnSlowLinks("a")) })
}

// A backlog that lasts over 3 s counts as that of a slow node.
func TestKnownIssueSeveralLargeValuesOnSlowLinksCauseElections(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		knownissue.ExpectFailure(t, c.checkCommitOnSlowLinks("a", "b", "c", "d", "e", "f"))
	})
}

// An entry above the limit of a frame could never be replicated.
func TestConcurrentLargeRepliesDoNotShareALogEntry(t *testing.T) {
	const replyBytes, transactionCount = 1 << 20, 16
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("small", "a")
		maxBatchBytes, commitCount := 0, 0
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			maxBatchBytes = max(maxBatchBytes, message.GetPeerBatch().SizeVT())
		})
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
		require.InEpsilon(t, replyBytes, maxBatchBytes, 0.01)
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
					isLarge := message.GetPeerBatch().SizeVT() > 1<<20
					if isLarge && leaderAddress == "" {
						leaderAddress = packet.From
						started.Notify()
						return false // one follower has the first part
					}
					return isLarge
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
