package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/mesh"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/wire"
)

// sendInOneTurn sends one envelope to the leader of key "a", and returns the answer to each request.
// newRequests gets a function that makes a transaction which reads "a" and then writes value to it.
func (c *testCluster) sendInOneTurn(newRequests func(newPrepare func(priority uint64, value string) *wire.Message) []*wire.Message) []*wire.Message {
	host.Sleep(c.host, 10*time.Second)
	var leaderAddress string
	var observed *wire.Message
	removeRule := c.network.AddRule(func(packet network.Packet) network.Verdict {
		for _, message := range packet.Envelope.Messages {
			if len(message.GetPrepare().GetWrites()) > 0 {
				leaderAddress, observed = packet.To, message
			}
		}
		return network.Verdict{}
	})
	c.write("initial", "a")
	removeRule()
	stamp := c.getStamp()
	requests := newRequests(func(priority uint64, value string) *wire.Message {
		return &wire.Message{Body: &wire.Message_Prepare{Prepare: &wire.Prepare{
			RegionId: observed.GetPrepare().RegionId, Term: observed.GetPrepare().Term, CatalogVersion: stamp.CatalogVersion,
			Id: &wire.TransactionID{SnapshotTimestamp: stamp.Timestamp, Nonce: priority}, Priority: &wire.Priority{Timestamp: priority},
			Reads: []*wire.Span{{Start: []byte("a")}}, Writes: []*wire.Pair{{Key: []byte("a"), Value: []byte(value)}},
		}}}
	})
	for index, request := range requests {
		request.ClusterId, request.RequestId = observed.ClusterId, uint64(index+1)
	}
	answers := make([]*wire.Message, len(requests))
	process := c.driver.NewProcess("coordinator")
	sender := mesh.New(process, c.network.NewTransport(process, "coordinator"), mesh.Options{Address: "coordinator"})
	sender.Listen(func(_ string, messages []*wire.Message) {
		for _, message := range messages {
			answers[message.RequestId-1] = message
		}
	})
	sender.Send(leaderAddress, requests...)
	host.Sleep(c.host, time.Second)
	return answers
}

func TestOldestPrepareOfATurnWinsItsLocks(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		answers := c.sendInOneTurn(func(newPrepare func(uint64, string) *wire.Message) []*wire.Message {
			return []*wire.Message{newPrepare(3, "youngest"), newPrepare(1, "oldest"), newPrepare(2, "younger"), newPrepare(1, "oldest")}
		})
		require.Equal(t, wire.Failure_CONFLICT, answers[0].GetFailure().GetCode())
		require.Equal(t, wire.TransactionState_COMMITTED, answers[1].GetTransactionState().GetState())
		require.Equal(t, wire.Failure_CONFLICT, answers[2].GetFailure().GetCode())
		require.Equal(t, answers[1].GetTransactionState().GetTimestamp(), answers[3].GetTransactionState().GetTimestamp(), "a copy")
		require.Equal(t, "oldest", c.read("a"))
	})
}

func TestAbortThatOvertakesAPrepareOfItsTurnPreventsTheCommit(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		answers := c.sendInOneTurn(func(newPrepare func(uint64, string) *wire.Message) []*wire.Message {
			request := newPrepare(1, "aborted")
			abort := &wire.Resolve{RegionId: request.GetPrepare().RegionId, Id: request.GetPrepare().Id}
			return []*wire.Message{request, {Body: &wire.Message_Resolve{Resolve: abort}}}
		})
		require.Equal(t, wire.Failure_CONFLICT, answers[0].GetFailure().GetCode())
		require.Equal(t, wire.TransactionState_ABORTED, answers[1].GetTransactionState().GetState())
		require.Equal(t, "initial", c.read("a"))
	})
}
