package oracleclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// newRelayedClient knows the relays 4 to 6.
func newRelayedClient(address string) *testClient {
	c, info := newTestClient(address, 8), newClusterInfo(5, "1", 8)
	info.RelayCount = 3
	c.SetClusterInfo(info)
	return c
}

// sendToRelay requests a stamp, and returns the only recipient of the request.
func (c *testClient) sendToRelay(t *testing.T) string {
	c.addresses = nil
	c.RequestStamp(c.record)
	c.Flush(c.now)
	require.Len(t, c.addresses, 1)
	return c.addresses[0]
}

func (c *testClient) confirmLastRequest(firstTimestamp kv.Timestamp) {
	c.receive(c.lastID, &wire.Timestamps{Term: 5, ReplicaId: 1, VoterReplicaIds: []uint64{1, 2, 3}, FirstTimestamp: firstTimestamp}, &wire.Timestamps{Term: 5, ReplicaId: 2})
}

func TestOnlyAFasterOracleChangesTheRelay(t *testing.T) {
	c := newRelayedClient("8")
	relay := c.sendToRelay(t)
	c.advanceTime(resendInterval)
	require.Equal(t, []string{relay, "1", "2", "3"}, c.addresses)
	c.advanceTime(60 * time.Millisecond)
	c.confirmLastRequest(10)

	require.Equal(t, relay, c.sendToRelay(t))
	c.advanceTime(239 * time.Millisecond)
	require.Len(t, c.addresses, 1, "the timeout is four times the duration of the last retry")
	c.advanceTime(time.Millisecond)
	c.confirmLastRequest(20)
	lateRequestID := c.lastID

	require.NotEqual(t, relay, c.sendToRelay(t))
	c.receive(lateRequestID, &wire.Timestamps{IsRelayed: true, FirstTimestamp: 15})
	c.receive(c.lastID, &wire.Timestamps{IsRelayed: true, FirstTimestamp: 30})
	require.Equal(t, []kv.Timestamp{10, 20, 30}, c.timestamps)
}

func TestEachFailedRelayCostsOneTimeout(t *testing.T) {
	c, failed := newRelayedClient("8"), map[string]bool{}
	for range 3 {
		failed[c.sendToRelay(t)] = true
		c.advanceTime(resendInterval)
		c.confirmLastRequest(10)
	}
	require.Len(t, failed, 3)
	c.addresses = nil
	c.RequestStamp(c.record)
	c.Flush(c.now)
	require.Equal(t, c.GetLeaderAddress(), c.addresses[0])
	c.confirmLastRequest(20)
	c.advanceTime(failedRelayRetention)
	require.Contains(t, failed, c.sendToRelay(t))
}

func TestRelayDividesItsTimestampsAndForgetsUnansweredGrants(t *testing.T) {
	c, firstTimestamps := newRelayedClient("4"), map[string]kv.Timestamp{}
	send := c.config.Send
	c.config.Send = func(address string, message *wire.Message) {
		if answer := message.GetTimestamps(); answer != nil {
			firstTimestamps[address] = answer.FirstTimestamp
		}
		send(address, message)
	}
	c.Forward(wire.Requester{Address: "a", RequestID: 1}, &wire.TimestampsRequest{Count: 3, Grants: []*wire.GrantRequest{{RegionId: 2, ParticipantCount: 2}}})
	c.RequestStamp(c.record)
	c.Forward(wire.Requester{Address: "b", RequestID: 1}, &wire.TimestampsRequest{Count: 2})
	c.Flush(c.now)
	require.EqualValues(t, 6, c.toLeader[0].Count)
	c.confirmLastRequest(10)
	require.Equal(t, []kv.Timestamp{10}, c.timestamps)
	require.Equal(t, map[string]kv.Timestamp{"a": 11, "b": 14}, firstTimestamps)

	require.Equal(t, 1, c.GetPendingCount())
	c.advanceTime(forwardedGrantRetention)
	require.Zero(t, c.GetPendingCount())
	require.Len(t, c.toLeader, 1)
}
