package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/wire"
)

func TestSlowLargeEntryCausesNoElection(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("small", "a")
		host.Sleep(c.host, 10*time.Second)
		voteCount, arrivalTimes := 0, map[[2]string]time.Duration{}
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			link, now := [2]string{packet.From, packet.To}, c.host.Now()
			for _, message := range packet.Envelope.Messages {
				if batch := message.GetPeerBatch(); batch != nil {
					if batch.SizeVT() > 8<<20 && arrivalTimes[link] == 0 {
						arrivalTimes[link] = now + 700*time.Millisecond
					}
					verdict.Delay = max(arrivalTimes[link]-now, 0)
					for _, raftMessage := range batch.RaftMessages {
						if raftpb.MessageType(raftMessage.Type) == raftpb.MsgPreVote {
							voteCount++
						}
					}
				}
			}
			return verdict
		})
		c.write(strings.Repeat("v", 2<<20), "a", "b", "c", "d", "e", "f")
		require.Len(t, arrivalTimes, 2)
		require.Zero(t, voteCount)
	})
}

func TestLeaderThatFailsAfterAnnouncingALargeEntryIsReplacedInTime(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, nodeIndex int){
		"killed": func(c *testCluster, nodeIndex int) { c.nodes[nodeIndex].Kill() },
		"paused": func(c *testCluster, nodeIndex int) { c.nodes[nodeIndex].Pause() },
		"restarted with an empty disk": func(c *testCluster, nodeIndex int) {
			c.nodes[nodeIndex].Kill()
			c.startEmptyNode(nodeIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.write("before", "a")
				host.Sleep(c.host, 10*time.Second)
				leaderAddress, announced := "", c.host.NewSignal()
				removeRule := c.network.AddRule(func(packet network.Packet) network.Verdict {
					if leaderAddress == "" && slices.ContainsFunc(packet.Envelope.Messages, isLargeEntryNotice) {
						leaderAddress = packet.From
						announced.Notify()
					}
					return network.Verdict{IsDropped: packet.From == leaderAddress && packet.Envelope.SizeVT() > 1<<20}
				})
				var keys []string
				for index := range 15 {
					keys = append(keys, fmt.Sprint("large", index))
				}
				c.client.StartCommit(c.newTransaction(strings.Repeat("v", 2<<20), keys...), timeout, func(kv.CommitResult, error) {})
				require.True(t, announced.Wait(timeout))
				injectFault(c, int(leaderAddress[len("node")]-'0'))
				removeRule()

				faultTime := c.host.Now()
				require.Equal(t, "before", c.read("a"))
				c.write("after", "a")
				require.Less(t, c.host.Now()-faultTime, 1500*time.Millisecond)
			})
		})
	}
}

func isLargeEntryNotice(message *wire.Message) bool { return message.GetLargeEntryNotice() != nil }
