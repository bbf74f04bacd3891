package oracleclient

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// testClient knows the voters 1 to 3, of which 1 leads term 5, and the learner 4. A replica's address is its id.
type testClient struct {
	*Client
	now        time.Duration
	lastID     uint64
	addresses  []string // of the messages sent
	toLeader   []*wire.TimestampsRequest
	timestamps []kv.Timestamp
}

func newClusterInfo(term uint64, leaderAddress string, storeCount uint64) *wire.ClusterInfo {
	info := &wire.ClusterInfo{SystemTerm: term, SystemLeaderAddress: leaderAddress, SystemRegion: &wire.Region{}}
	for id := uint64(1); id <= storeCount; id++ {
		if info.Stores = append(info.Stores, &wire.StoreRecord{Id: id, Address: fmt.Sprint(id)}); id <= 4 {
			info.SystemRegion.Replicas = append(info.SystemRegion.Replicas, &wire.Replica{Id: id, StoreId: id, IsLearner: id == 4})
		}
	}
	return info
}

func newTestClient(address string, storeCount uint64) *testClient {
	c := &testClient{}
	c.Client = New(Config{Clock: &Clock{}, Address: address, NewRequestID: func() uint64 { c.lastID++; return c.lastID }, Send: func(address string, message *wire.Message) {
		if c.addresses = append(c.addresses, address); message.GetTimestampsRequest().SizeVT() > 0 {
			c.toLeader = append(c.toLeader, message.GetTimestampsRequest())
		}
	}})
	c.SetClusterInfo(newClusterInfo(5, "1", storeCount))
	return c
}

func (c *testClient) record(stamp kv.Stamp) { c.timestamps = append(c.timestamps, stamp.Timestamp) }

func (c *testClient) receive(requestID uint64, answers ...*wire.Timestamps) {
	for _, answer := range answers {
		c.Receive(fmt.Sprint(answer.ReplicaId), requestID, answer, c.now)
	}
	c.Flush(c.now)
}

func (c *testClient) advanceTime(duration time.Duration) {
	c.now += duration
	c.Tick(c.now)
	c.Flush(c.now)
}

func (c *testClient) requestGrant() *wire.GrantRequest {
	request := &wire.GrantRequest{Id: &wire.TransactionID{Nonce: 1}, RegionId: 2, IsNewLeader: true}
	c.RequestGrant(request, c.record)
	c.Flush(c.now)
	return request
}

func newReport(replicaID, term uint64) *wire.Timestamps {
	return &wire.Timestamps{ReplicaId: replicaID, Term: term}
}

// newAnswer issues timestamp, unless that is 0, both as a stamp and as the grant of requestGrant.
func newAnswer(replicaID, term uint64, timestamp kv.Timestamp, voterIDs ...uint64) *wire.Timestamps {
	answer := &wire.Timestamps{ReplicaId: replicaID, Term: term, FirstTimestamp: timestamp, VoterReplicaIds: voterIDs}
	if voterIDs == nil {
		answer.VoterReplicaIds = []uint64{1, 2, 3}
	}
	if timestamp != 0 {
		answer.Grants = []*wire.Grant{{Id: &wire.TransactionID{Nonce: 1}, RegionId: 2, Timestamp: timestamp}}
	}
	return answer
}

func TestCallerNeverJoinsASentRequest(t *testing.T) {
	c := newTestClient("", clusterBatchCount)
	c.RequestStamp(c.record)
	c.RequestStamp(c.record)
	c.Flush(0)
	c.RequestStamp(c.record)
	c.Flush(0)
	require.Len(t, c.toLeader, 1)
	require.Equal(t, 3, c.GetPendingCount())

	for range 2 {
		c.receive(1, newAnswer(1, 5, 10), newReport(2, 5))
	}
	require.Equal(t, []kv.Timestamp{10, 11}, c.timestamps)
	require.EqualValues(t, 1, c.toLeader[1].Count)
	c.receive(2, newAnswer(1, 5, 12))
	require.Len(t, c.timestamps, 2, "the report for the first request is too early for the second")
}

func TestTimestampNeedsAQuorumOfTheLeadersVotersInItsTerm(t *testing.T) {
	type answers = []*wire.Timestamps
	for name, test := range map[string]struct {
		answers  answers
		expected []kv.Timestamp
	}{
		"leader and voter":     {answers{newAnswer(1, 5, 10), newReport(3, 5)}, []kv.Timestamp{10}},
		"voter first":          {answers{newReport(3, 5), newAnswer(1, 5, 10)}, []kv.Timestamp{10}},
		"only voter":           {answers{newAnswer(1, 5, 10, 1)}, []kv.Timestamp{10}},
		"new leader":           {answers{newAnswer(1, 5, 10), newAnswer(2, 6, 20), newAnswer(1, 5, 11), newReport(3, 6)}, []kv.Timestamp{20}},
		"leader twice":         {answers{newAnswer(1, 5, 10), newAnswer(1, 5, 11)}, nil},
		"voters alone":         {answers{newReport(2, 5), newReport(3, 5)}, nil},
		"other terms":          {answers{newAnswer(1, 5, 10), newReport(2, 4), newReport(3, 6)}, nil},
		"learner":              {answers{newAnswer(1, 5, 10), newReport(4, 5), newReport(0, 5)}, nil},
		"removed voter":        {answers{newAnswer(1, 5, 10, 1, 3, 4), newReport(2, 5)}, nil},
		"removed leader":       {answers{newAnswer(1, 5, 10, 2, 3, 4), newReport(2, 5)}, nil},
		"half of four":         {answers{newAnswer(1, 5, 10, 1, 2, 3, 4), newReport(2, 5), newReport(2, 5)}, nil},
		"new leader witnesses": {answers{newAnswer(1, 5, 10), newAnswer(2, 6, 0), newReport(3, 6)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			stamps, grants := newTestClient("", 4), newTestClient("", 4)
			stamps.RequestStamp(stamps.record)
			stamps.Flush(0)
			grants.requestGrant()
			for _, c := range []*testClient{stamps, grants} {
				c.receive(1, test.answers...)
				require.Equal(t, test.expected, c.timestamps)
			}
		})
	}
}

func TestPushedGrantNeedsAConfirmationOfItsOwnTerm(t *testing.T) {
	c := newTestClient("", 4)
	c.requestGrant()
	c.receive(1, newAnswer(1, 5, 0), newReport(2, 5))
	c.receive(0, newAnswer(1, 4, 10))
	require.Empty(t, c.timestamps)
	c.receive(0, newAnswer(2, 6, 30))
	require.Empty(t, c.timestamps)
	require.Len(t, c.toLeader, 2, "a new leader is asked at once")
	c.receive(2, newAnswer(2, 6, 0), newReport(3, 6))
	require.Equal(t, []kv.Timestamp{30}, c.timestamps)

	c.requestGrant()
	c.receive(3, newAnswer(2, 6, 0), newReport(3, 6))
	c.receive(0, newAnswer(2, 6, 40), newAnswer(2, 6, 41))
	require.Equal(t, []kv.Timestamp{30, 40}, c.timestamps)
	require.Zero(t, c.GetPendingCount())
}

func TestWaitingGrantIsRepeatedUnchangedWithBackoffUntilCancelled(t *testing.T) {
	c := newTestClient("", 4)
	request := c.requestGrant()
	for index, delay := range []time.Duration{100, 200, 400, 800, 800} {
		c.receive(c.lastID, newAnswer(1, 5, 0), newReport(2, 5))
		c.advanceTime(delay*time.Millisecond - 1)
		require.Len(t, c.toLeader, index+1)
		c.advanceTime(1)
		require.Equal(t, []*wire.GrantRequest{request}, c.toLeader[index+1].Grants)
	}
	c.CancelGrant(request.Id.ToKV(), request.RegionId)
	c.receive(c.lastID, newAnswer(1, 5, 10), newReport(2, 5))
	c.addresses = nil
	c.advanceTime(time.Hour)
	require.Empty(t, c.timestamps)
	require.Zero(t, len(c.addresses)+len(c.grants)+len(c.confirmed)+len(c.inFlight))
}

func TestRequestGoesToTheLeaderAndEnoughWitnesses(t *testing.T) {
	for address, expected := range map[string][]string{"": {"1", "3"}, "1": {"1", "3"}, "2": {"1", "2"}, "3": {"1", "3"}, "4": {"1", "3"}} {
		c := newTestClient(address, 4)
		c.requestGrant()
		require.Equal(t, expected, c.addresses)
		c.advanceTime(resendInterval)
		require.Equal(t, []string{"1", "2", "3"}, c.addresses[len(expected):])
		require.Len(t, c.toLeader, 2)
	}
}

func TestSlowWitnessCostsTwoRoundTripsOnce(t *testing.T) {
	c := newTestClient("", 4)
	for range 2 {
		c.RequestStamp(c.record)
		c.Flush(0)
	}
	c.advanceTime(2 * time.Millisecond)
	c.receive(1, newAnswer(1, 5, 10))
	c.receive(2, newAnswer(1, 5, 11))
	c.advanceTime(2*time.Millisecond - 1)
	require.Equal(t, []string{"1", "3", "1", "3"}, c.addresses)
	c.advanceTime(1)
	require.Equal(t, []string{"2", "2"}, c.addresses[4:])
	require.Empty(t, c.timestamps)
	c.receive(1, newReport(2, 5))
	c.receive(2, newReport(2, 5))
	require.Equal(t, []kv.Timestamp{10, 11}, c.timestamps)

	c.RequestStamp(c.record)
	c.Flush(c.now)
	require.Equal(t, []string{"1", "2"}, c.addresses[6:])
}

func TestClientFollowsTheHighestTerm(t *testing.T) {
	c := newTestClient("", 4)
	c.requestGrant()
	c.receive(1, &wire.Timestamps{ReplicaId: 2, Term: 7, LeaderAddress: "3"})
	c.SetClusterInfo(newClusterInfo(6, "2", 4))
	c.receive(1, newAnswer(1, 5, 0))
	require.Equal(t, "3", c.GetLeaderAddress())
	require.Len(t, c.toLeader, 2)
	c.SetClusterInfo(newClusterInfo(7, "3", 4))
	require.Len(t, c.toLeader, 3, "the leader issues timestamps only from its announcement on")
}

func TestRequestsAreBoundedInSizeAndNumber(t *testing.T) {
	c := newTestClient("", 4)
	for range maxInFlightCount*MaxBatchCount + 1 {
		c.RequestStamp(c.record)
	}
	for range 2 * maxInFlightCount {
		c.Flush(0)
	}
	require.Equal(t, slices.Repeat([]*wire.TimestampsRequest{{Count: MaxBatchCount}}, maxInFlightCount), c.toLeader)
}

func TestRequestsOverlapASlowRequestAtABoundedRate(t *testing.T) {
	for storeCount, delay := range map[uint64]time.Duration{clusterBatchCount: minOverlapDelay, 100: 100 * clusterOverlapInterval} {
		c := newTestClient("", storeCount)
		for step := range 4 * maxInFlightCount {
			c.RequestStamp(c.record)
			c.Flush(time.Duration(step) * delay / 2)
			require.Len(t, c.toLeader, min(1+step/2, maxInFlightCount), "%d stores, step %d", storeCount, step)
		}
	}
}

func TestSharedGrantLeavesEarlyAndDelaysTheNextRequest(t *testing.T) {
	c := newTestClient("", clusterBatchCount)
	requestGrant := func(participantCount uint32, now time.Duration) (requestCount int) {
		c.RequestGrant(&wire.GrantRequest{Id: &wire.TransactionID{Nonce: uint64(len(c.grants))}, ParticipantCount: participantCount}, c.record)
		c.Flush(now)
		return len(c.toLeader)
	}
	require.Equal(t, 1, requestGrant(1, 0))
	require.Equal(t, 1, requestGrant(1, 0))
	require.Equal(t, 2, requestGrant(2, 0))
	require.Equal(t, 2, requestGrant(2, minOverlapDelay-1), "only one request may be early")
	require.Equal(t, 3, requestGrant(1, minOverlapDelay))
	require.Equal(t, 3, requestGrant(1, 3*minOverlapDelay-1))
	require.Equal(t, 4, requestGrant(1, 3*minOverlapDelay))
	require.Equal(t, maxInFlightCount, requestGrant(2, time.Hour))
}

func TestFenceServesOnlyReadsAtOrBelowItsStamp(t *testing.T) {
	clock := &Clock{}
	require.EqualValues(t, 50, clock.GetRequiredConfirmation(50))
	clock.ObserveStamp(&wire.FencedStamp{Timestamp: 100, Fence: 40})
	clock.ObserveStamp(&wire.FencedStamp{Timestamp: 90, Fence: 10})
	clock.ObserveStamp(nil)
	clock.ObserveTimestamp(120)
	clock.ObserveTimestamp(110)
	for timestamp, expected := range map[kv.Timestamp]kv.Timestamp{30: 30, 41: 40, 100: 40, 101: 101} {
		require.Equal(t, expected, clock.GetRequiredConfirmation(timestamp))
	}
	require.Equal(t, []kv.Timestamp{100, 0}, []kv.Timestamp{clock.GetTimestampBefore(20 * time.Microsecond), clock.GetTimestampBefore(time.Second)})
}
