package oracle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestTimestampsRiseAcrossTermsWhateverTheClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ceiling, last kv.Timestamp
		sequence := NewSequence(ceiling)
		for range 100 {
			clock := rapid.Uint64Range(0, 10_000_000).Draw(t, "clock")
			if rapid.IntRange(0, 9).Draw(t, "failover") == 0 {
				sequence = NewSequence(ceiling)
			}
			count := rapid.Uint32Range(1, oracleclient.MaxBatchCount).Draw(t, "count")
			first, isIssued := sequence.Issue(count, clock, ceiling)
			if !isIssued {
				next, isNeeded := sequence.GetNextCeiling(clock, ceiling)
				require.True(t, isNeeded)
				ceiling = max(ceiling, next)
				first, isIssued = sequence.Issue(count, clock, ceiling)
			}
			require.True(t, isIssued)
			require.Greater(t, first, last)
			last = first + uint64(count) - 1
			require.LessOrEqual(t, last, ceiling)
		}
	})
}

// manualClock is a host.Host for code that only reads the time.
type manualClock struct {
	host.Host
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

const startCeiling = 1000

// testServer has just been elected above startCeiling. Its quorum's clock is unknown, so its timestamps are consecutive.
type testServer struct {
	*Server
	manualClock
	settings Settings
	sent     map[string][]*wire.Message // by address
}

func newTestServer(maxIntentBytes int) *testServer {
	s := &testServer{sent: map[string][]*wire.Message{}, settings: Settings{Ceiling: startCeiling, VoterReplicaIDs: []uint64{1}, MaxIntentBytes: maxIntentBytes}}
	s.Server = NewServer(&s.manualClock, func(address string, message *wire.Message) { s.sent[address] = append(s.sent[address], message) })
	s.SetRole(Role{ReplicaID: 1, Term: 4})
	s.Update(s.settings)
	s.settings.Ceiling = 1 << 40
	s.Update(s.settings)
	return s
}

func (s *testServer) takeMessages(address string) []*wire.Message {
	s.Flush()
	messages := s.sent[address]
	delete(s.sent, address)
	return messages
}

func (s *testServer) request(address string, count uint32, grants ...*wire.GrantRequest) *wire.Timestamps {
	s.ReceiveRequest(wire.Requester{Address: address, RequestID: 1}, &wire.TimestampsRequest{Count: count, Grants: grants})
	return s.takeMessages(address)[0].GetTimestamps()
}

// follow returns nil while the request waits.
func (s *testServer) follow(from kv.Timestamp) *wire.IntentFrame {
	s.ReceiveFollow(wire.Requester{Address: "follower", RequestID: 1}, &wire.FollowIntents{From: from})
	return append(s.takeMessages("follower"), nil)[0].GetIntentFrame()
}

func newGrantRequest(nonce, regionID uint64, participantCount uint32) *wire.GrantRequest {
	return &wire.GrantRequest{
		Id: &wire.TransactionID{Nonce: nonce}, RegionId: regionID, ParticipantCount: participantCount,
		WrittenSpans: kv.PackedSpans(nil).Append(kv.Span{Start: fmt.Append(nil, nonce, regionID)}),
	}
}

func listIntents(frame *wire.IntentFrame) (intents []string) {
	for timestamp, spans := range kv.PackedIntents(frame.GetIntents()).All() {
		intents = append(intents, fmt.Sprint(timestamp, slices.Collect(spans.All())))
	}
	return intents
}

func TestGrantWaitsForEveryParticipantAndIsRepeated(t *testing.T) {
	s, left, right := newTestServer(0), newGrantRequest(1, 2, 2), newGrantRequest(1, 3, 2)
	left.TimestampCount, right.TimestampCount = 3, 3
	for range 2 {
		require.Empty(t, s.request("left", 0, left).Grants)
	}
	require.EqualValues(t, 1001, s.request("server", 2).FirstTimestamp)
	require.Equal(t, []*wire.Grant{{Id: right.Id, RegionId: 3, Timestamp: 1005}}, s.request("right", 0, right).Grants)

	pushes, expected := s.takeMessages("left"), []*wire.Grant{{Id: left.Id, RegionId: 2, Timestamp: 1005}}
	require.Len(t, pushes, 1)
	require.Zero(t, pushes[0].RequestId)
	require.EqualValues(t, 4, pushes[0].GetTimestamps().Term)
	require.Equal(t, expected, pushes[0].GetTimestamps().Grants)
	require.Equal(t, expected, s.request("left", 0, left).Grants)
	require.Equal(t, []string{`1005 ["1 2"]`, `1005 ["1 3"]`}, listIntents(s.follow(startCeiling)))
}

func TestTransactionsAreRememberedOnlyForAWhile(t *testing.T) {
	s, alone, waiting := newTestServer(0), newGrantRequest(1, 2, 1), newGrantRequest(2, 2, 2)
	rotate := func() {
		s.now += grantRetention
		s.Update(s.settings)
	}
	s.request("left", 0, alone, waiting, newGrantRequest(3, 2, 2))
	rotate()
	require.EqualValues(t, 1001, s.request("left", 0, alone, waiting).Grants[0].Timestamp)
	rotate()
	require.Len(t, s.request("right", 0, newGrantRequest(2, 3, 2)).Grants, 1, "a resend renews a waiting transaction")
	require.Empty(t, s.request("right", 0, newGrantRequest(3, 3, 2)).Grants)
	require.EqualValues(t, 1003, s.request("right", 0, alone).Grants[0].Timestamp)
	require.Equal(t, []string{`1003 ["1 2"]`}, listIntents(s.follow(1002)), "a second timestamp has its own intent")
	rotate()
	rotate()
	grants := s.issuer.grants
	require.Zero(t, len(grants.current.issued)+len(grants.current.waiting)+len(grants.previous.issued)+len(grants.previous.waiting))
}

func TestFenceIsTheLastGrantThatAnyParticipantMarked(t *testing.T) {
	s, marked := newTestServer(0), newGrantRequest(2, 2, 2)
	marked.IsNewLeader = true
	require.Equal(t, &wire.FencedStamp{Timestamp: 1001, Fence: startCeiling}, s.request("left", 0, newGrantRequest(1, 2, 1), marked).Newest)
	require.Equal(t, &wire.FencedStamp{Timestamp: 1003, Fence: 1002}, s.request("right", 1, newGrantRequest(2, 3, 2)).Newest)
	require.Equal(t, &wire.FencedStamp{Timestamp: 1003, Fence: 1002}, s.follow(1001).To)
}

func TestNothingIsIssuedAboveTheCeiling(t *testing.T) {
	s, grant := newTestServer(0), newGrantRequest(1, 2, 1)
	s.settings.Ceiling = 1001
	s.Update(s.settings)
	require.Zero(t, s.request("left", 2).FirstTimestamp)
	require.EqualValues(t, 1001, s.request("left", 1).FirstTimestamp)
	require.Empty(t, s.request("left", 0, grant).Grants)

	s.settings.Ceiling, s.settings.SkippedTo, s.settings.CatalogVersion = 1<<40, 5000, 9
	s.Update(s.settings)
	require.Zero(t, s.request("left", oracleclient.MaxBatchCount+1).FirstTimestamp)
	require.Equal(t, []*wire.Grant{{Id: grant.Id, RegionId: 2, Timestamp: 5001, CatalogVersion: 9}}, s.request("left", 0, grant).Grants)
}

func TestIdleOracleFollowsTheClock(t *testing.T) {
	s := newTestServer(0)
	require.Nil(t, s.follow(0))
	s.now, s.settings.Clock = idleInterval, 5_000_000
	require.Zero(t, s.Update(s.settings))
	frame := s.takeMessages("follower")[0].GetIntentFrame()
	require.Equal(t, []uint64{startCeiling, 5_000_000}, []uint64{frame.From, frame.To.Timestamp})
	s.settings.Clock = 1_000_000
	s.Update(s.settings)
	require.Greater(t, s.request("left", 1).FirstTimestamp, frame.To.Timestamp)
	s.settings.Clock, s.settings.FollowsClockSteps = s.settings.Ceiling, true
	require.Greater(t, s.Update(s.settings), s.settings.Ceiling)
}

func TestOracleRaisesItsCeilingAsTimePasses(t *testing.T) {
	s := newTestServer(0)
	s.settings.Clock = 5_000_000
	require.Zero(t, s.Update(s.settings))
	s.now += time.Duration(s.settings.Ceiling-s.settings.Clock) * time.Microsecond
	s.settings.Clock = s.settings.Ceiling
	require.Greater(t, s.Update(s.settings), s.settings.Ceiling)
}

func TestDeposedLeaderOnlyWitnesses(t *testing.T) {
	s := newTestServer(0)
	s.request("left", 1, newGrantRequest(1, 2, 2))
	s.SetRole(Role{ReplicaID: 1, Term: 5, LeaderAddress: "successor"})
	expected := &wire.Timestamps{Term: 5, ReplicaId: 1, LeaderAddress: "successor"}
	require.Equal(t, expected, s.request("right", 1, newGrantRequest(1, 3, 2)))
	s.ReceiveFollow(wire.Requester{Address: "follower"}, nil)
	require.Equal(t, expected, s.takeMessages("follower")[0].GetTimestamps())
	require.Empty(t, s.sent)
	require.Nil(t, s.GetNewest())
}

func TestDelayedFollowRequestDoesNotDisplaceANewerOne(t *testing.T) {
	s := newTestServer(0)
	last := s.request("left", 2).Newest.Timestamp
	require.Nil(t, s.follow(last))
	s.follow(last - 1)
	s.request("left", 1)
	messages := s.takeMessages("follower")
	require.Len(t, messages, 1)
	require.Equal(t, last, messages[0].GetIntentFrame().From)
}

func TestFollowersAreBounded(t *testing.T) {
	s := newTestServer(0)
	for index := range 4 * maxFollowerCount {
		s.ReceiveFollow(wire.Requester{Address: fmt.Sprint(index / 2), RequestID: uint64(index)}, &wire.FollowIntents{From: startCeiling})
	}
	s.request("left", 1)
	require.Len(t, s.sent, maxFollowerCount)
	require.Len(t, s.sent["0"], 1)
	require.EqualValues(t, 1, s.sent["0"][0].RequestId, "only the last request of a process is answered")
}

func TestFramesHaveEveryIntentOrShowAGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxBytes := rapid.SampledFrom([]int{40, 200, 1 << 20}).Draw(t, "maxBytes")
		s := newTestServer(maxBytes)
		intents, versions := map[kv.Timestamp][]string{}, map[kv.Timestamp]uint64{}
		var frames []*wire.IntentFrame
		var fence kv.Timestamp
		for nonce := range uint64(60) {
			if rapid.IntRange(0, 9).Draw(t, "deploy") == 0 {
				s.settings.CatalogVersion++
				s.Update(s.settings)
			}
			requests := []*wire.GrantRequest{newGrantRequest(nonce, 2, 2), newGrantRequest(nonce, 3, 2)}
			requests[0].IsNewLeader = rapid.IntRange(0, 9).Draw(t, "mark") == 0
			if rapid.Bool().Draw(t, "isReadOnly") {
				requests[1].WrittenSpans = nil
			}
			answer := s.request("left", rapid.Uint32Range(0, 2).Draw(t, "count"), requests...)
			timestamp, last := answer.Grants[0].Timestamp, answer.Newest.Timestamp
			if versions[timestamp], versions[last] = s.settings.CatalogVersion, s.settings.CatalogVersion; requests[0].IsNewLeader {
				fence = timestamp
			}
			for _, request := range slices.DeleteFunc(requests, func(request *wire.GrantRequest) bool { return request.WrittenSpans == nil }) {
				intents[timestamp] = append(intents[timestamp], fmt.Sprint(timestamp, slices.Collect(kv.PackedSpans(request.WrittenSpans).All())))
			}

			from := last - rapid.Uint64Range(1, last-startCeiling+1).Draw(t, "lag")
			frame := s.follow(from)
			require.True(t, from <= frame.From && frame.From < frame.To.Timestamp && frame.To.Timestamp <= last && frame.To.Fence >= fence, "%v", frame)
			if maxBytes == 1<<20 {
				require.Equal(t, max(from, startCeiling), frame.From, "there is no need for a gap")
			}
			require.Less(t, s.issuer.intents.byteCount, 2*maxBytes+40)
			frames = append(frames, frame)
		}
		for _, frame := range frames { // they share the log's memory, which has grown since
			var expected []string
			for timestamp := frame.From + 1; timestamp <= frame.To.Timestamp; timestamp++ {
				if version, isIssued := versions[timestamp]; isIssued {
					require.Equal(t, version, frame.To.CatalogVersion)
				}
				expected = append(expected, intents[timestamp]...)
			}
			require.Equal(t, expected, listIntents(frame))
		}
	})
}
