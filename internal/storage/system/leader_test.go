package system

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

var now = kv.Timestamp(machine.Epoch.UnixMicro())

// testLeader is a Leader whose clock stands still, and whose proposals wait for applyProposals.
type testLeader struct {
	Leader
	sent      outbox
	proposals []func()
	announced []*wire.ClusterInfo
}

func newLeader(system *format.SystemState) *testLeader {
	l, process := &testLeader{}, machine.NewDriver(1).NewProcess("leader")
	l.Leader = Leader{
		Peers: &peer.Table{}, Host: process, Oracle: oracle.NewServer(process, l.sent.send), State: region.New(newRegion(wire.SystemRegionID, 1, 1, 2, 3), system), Term: 2,
		Propose: func(change *format.SystemChange, onApplied func(*wire.Failure)) {
			l.proposals = append(l.proposals, func() { onApplied(l.State.ApplySystem(change)) })
		},
		Announce: func(info *wire.ClusterInfo) { l.announced = append(l.announced, info) },
	}
	return l
}

func (l *testLeader) applyProposals(voters ...*peer.Peer) {
	for ; len(l.proposals) > 0; l.proposals = l.proposals[1:] {
		l.proposals[0]()
	}
	l.Update(voters)
}

func (l *testLeader) requestTimestamp() *wire.Timestamps {
	l.Oracle.ReceiveRequest(wire.Requester{}, &wire.TimestampsRequest{Count: 1})
	answers, _ := take(&l.sent, (*wire.Message).GetTimestamps)
	return answers[0]
}

func TestLeaderAnnouncesItselfOnceItCanIssueTimestamps(t *testing.T) {
	const oldCeiling = 5
	l := newLeader(&format.SystemState{IsFormed: true, Ceiling: oldCeiling})
	l.State.Region.Replicas[2].IsLearner = true
	for range 2 {
		l.Update([]*peer.Peer{nil})
	}
	require.Len(t, l.proposals, 1)
	require.Empty(t, l.announced)
	require.Zero(t, l.requestTimestamp().FirstTimestamp)

	for range 2 {
		l.applyProposals(nil)
	}
	require.Len(t, l.announced, 1)
	answer := l.requestTimestamp()
	require.InDelta(t, now, answer.FirstTimestamp, 10)
	require.Equal(t, []uint64{1, 2}, answer.VoterReplicaIds)
}

func TestClusterThatIsFormingIsAnnouncedButIssuesNothing(t *testing.T) {
	l := newLeader(&format.SystemState{Ceiling: 2 * now})
	l.applyProposals(nil)
	l.ReceiveRequest(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Id: 1, Address: "a"}}}, func(*wire.Message) {})
	l.applyProposals(nil)
	require.Len(t, l.announced[1].Stores, 1)
	require.Zero(t, l.requestTimestamp().FirstTimestamp)
}

func TestRequestsInOneEntryGetTheirOwnAnswers(t *testing.T) {
	l := newLeader(&format.SystemState{NextRegionId: 10})
	var answers []*wire.Message
	for _, request := range []*wire.SystemRequest{
		{Change: &wire.SystemRequest_AllocateRegionIds{AllocateRegionIds: 3}}, {}, {Change: &wire.SystemRequest_AllocateRegionIds{AllocateRegionIds: 1}},
	} {
		l.ReceiveRequest(request, func(answer *wire.Message) { answers = append(answers, answer) })
	}
	require.Empty(t, answers)
	l.applyProposals(nil)
	require.Equal(t, []uint64{10, 13}, []uint64{answers[0].GetDone().Value, answers[2].GetDone().Value})
	require.Equal(t, wire.Failure_INVALID, answers[1].GetFailure().GetCode())
}

func TestActivationByAnEarlierReleaseIsRefused(t *testing.T) {
	for _, isExplicit := range []bool{false, true} {
		l := newLeader(&format.SystemState{})
		var failure *wire.Failure
		request := &wire.SystemRequest{Change: &wire.SystemRequest_ActivateCatalog{ActivateCatalog: &wire.ActivateCatalog{Version: 1, IsExplicit: isExplicit}}}
		l.ReceiveRequest(request, func(answer *wire.Message) { failure = answer.GetFailure() })
		l.applyProposals(nil)
		require.Equal(t, isExplicit, failure == nil, failure)
		require.Equal(t, isExplicit, l.State.System.CatalogVersion == 1)
	}
}

func TestOnlyTheClocksOfAQuorumMoveTimestamps(t *testing.T) {
	const hour, down = int64(time.Hour / time.Microsecond), -1
	for _, test := range []struct {
		peerOffsets    []int64
		expectedOffset int64
	}{
		{[]int64{hour, 0}, 0}, {[]int64{-hour, 0}, 0}, {[]int64{hour, down}, 0}, {[]int64{hour, 2 * hour}, hour}, {[]int64{-hour, down}, -hour},
		{[]int64{hour, hour, 0}, 0}, {[]int64{down, down}, -int64(now)},
	} {
		l := newLeader(&format.SystemState{IsFormed: true})
		d := disk.New(engine.NewMemory(l.Host, nil))
		identity, err := peer.LoadIdentity(d, l.Host.Uint64)
		require.NoError(t, err)
		require.NoError(t, identity.StartBoot(d))
		peers, voters := peer.NewTable(peer.Config{Host: l.Host, Identity: identity, Logger: slog.New(slog.DiscardHandler), OnChange: func(peer.Change) {}}, nil), []*peer.Peer{nil}
		for index, offset := range test.peerOffsets {
			voter, _, err := peers.Receive("", &wire.PeerBatch{
				HasJointConsensus: true,
				FromStoreId:       uint64(index + 1), ToStoreId: identity.GetStoreID(), Boot: &wire.Boot{Number: 1, Id: 1, SyncCount: 1},
				RecipientBootId: identity.GetBootID(), IsHearing: offset != down, WallClockMicros: uint64(int64(now) + offset),
			})
			require.NoError(t, err)
			voters = append(voters, voter)
		}
		for range 2 {
			l.applyProposals(voters...)
		}
		require.InDelta(t, int64(now)+test.expectedOffset, l.requestTimestamp().FirstTimestamp, 10, "offsets %v", test.peerOffsets)
	}
}

func (l *testLeader) requestJoin(record *wire.StoreRecord) {
	l.ReceiveRequest(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: record}}, func(*wire.Message) {})
}

func TestJoinDoesNotOverwriteAPendingStateChange(t *testing.T) {
	l := newLeader(&format.SystemState{Stores: []*format.StoreRecord{{Id: 1, Address: "first"}, {Id: 2, Address: "second"}}})
	drain := &wire.SystemRequest_SetStoreState{SetStoreState: &wire.StoreRecord{Id: 1, State: wire.StoreRecord_DRAINING}}
	l.ReceiveRequest(&wire.SystemRequest{Change: drain}, func(*wire.Message) {})
	for range 2 { // a store repeats its request until it has joined
		l.requestJoin(&wire.StoreRecord{Id: 2, Address: "first"})
		l.requestJoin(&wire.StoreRecord{Id: 1, Address: "second"})
		l.applyProposals(nil)
	}
	require.Equal(t, &format.StoreRecord{Id: 1, Address: "second", State: int32(wire.StoreRecord_DRAINING)}, l.State.System.Stores[0])
}

func TestStoreKeepsItsStateAfterTwoReplacements(t *testing.T) {
	l := newLeader(&format.SystemState{Stores: []*format.StoreRecord{{Id: 1, Address: "first", State: int32(wire.StoreRecord_DRAINING)}}})
	for _, storeID := range []uint64{2, 3, 1} {
		l.requestJoin(&wire.StoreRecord{Id: storeID, Address: "first"})
		l.applyProposals(nil)
	}
	require.EqualValues(t, wire.StoreRecord_DRAINING, l.State.System.Stores[0].State)
}

func TestStoreThatAnEarlierReleaseReplacedJoinsWithItsOwnState(t *testing.T) {
	l := newLeader(&format.SystemState{Stores: []*format.StoreRecord{{Id: 1, Address: "first", State: int32(wire.StoreRecord_REPLACED)}}})
	l.requestJoin(&wire.StoreRecord{Id: 1, Address: "second", State: wire.StoreRecord_DRAINING})
	l.applyProposals(nil)
	require.EqualValues(t, wire.StoreRecord_DRAINING, l.State.System.Stores[0].State)
}
