package storage_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// A node trusts what the processes of its cluster assert, such as a timestamp or a term. These tests send what is incomplete,
// out of range, or meant for somebody else.

const (
	lowerRegionID   = wire.SystemRegionID + 1 // of the keys below "m"
	unknownRegionID = 99
)

// runWithRows runs a cluster that node 0 leads, and requires that test changes no row, and leaves it working.
func runWithRows(t *testing.T, seed uint64, test func(*testCluster)) {
	runSeededCluster(t, seed, 3, storage.Tuning{}, func(c *testCluster) {
		rows := model{}
		c.splitAt("m")
		for _, report := range c.getStatus().Regions {
			c.moveRegion(report.Region.Id, 0, 1, 2)
		}
		c.writeThroughFaults(rows, "before", "a", "z")
		test(c)
		c.sleep(2 * time.Second)
		c.writeThroughFaults(rows, "after", "b", "y")
		c.requireRows(rows)
		c.restartAllNodes(false)
		c.requireRows(rows)
	})
}

func TestInvalidRequestsGetAFailure(t *testing.T) {
	runWithRows(t, 1, func(c *testCluster) {
		const regionID = lowerRegionID
		stamp, storeIDs, report := wire.NewStamp(c.getStamp()), c.getStoreIDs(0, 1, 2), c.findRegion("a")
		newRead := func(regionID uint64, start, end string) *wire.Read {
			return &wire.Read{RegionId: regionID, Stamp: stamp, Ranges: []*wire.ReadRange{{Span: &wire.Span{Start: []byte(start), End: []byte(end)}}}}
		}
		newPrepare := func(change func(*wire.Prepare)) *wire.Prepare {
			prepare := &wire.Prepare{
				RegionId: regionID, Term: report.Term, Id: &wire.TransactionID{SnapshotTimestamp: stamp.Timestamp, Nonce: c.host.Uint64()}, PartCount: 1,
				Participants: []*wire.Participant{{RegionId: regionID}}, TimeoutMillis: 500, Writes: kv.PackPairs([]kv.Pair{{Key: []byte("c"), Value: []byte("v")}}),
			}
			change(prepare)
			return prepare
		}
		for expectedCode, requests := range map[wire.Failure_Code][]proto.Message{
			wire.Failure_INVALID: {
				&wire.Read{}, &wire.ReadReply{}, &wire.Routes{}, &wire.Bootstrap{ReplicationFactor: 3}, &wire.SystemRequest{},
				&wire.SystemRequest{Change: &wire.SystemRequest_SetStoreState{SetStoreState: &wire.StoreRecord{Id: 1}}},
				&wire.SystemRequest{Change: &wire.SystemRequest_SetStoreState{SetStoreState: &wire.StoreRecord{Id: storeIDs[0], State: 9}}},
				&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Address: "node1"}}},
				&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Id: 1}}},
				newRead(wire.SystemRegionID, "a", ""), newRead(regionID, "b", "a"), &wire.Split{RegionId: wire.SystemRegionID},
				&wire.Split{RegionId: regionID, Keys: [][]byte{[]byte("c"), []byte("b")}},
				&wire.Split{RegionId: regionID, Keys: [][]byte{[]byte(strings.Repeat("c", kv.MaxKeyBytes+1))}},
				&wire.Split{RegionId: regionID, Keys: make([][]byte, 1001)},
				&wire.Operation{RegionId: regionID},
				&wire.Operation{RegionId: regionID, VoterStoreIds: storeIDs[:2], LeaderStoreId: storeIDs[2]},
				&wire.Operation{RegionId: regionID, VoterStoreIds: []uint64{storeIDs[0], storeIDs[0], storeIDs[0]}},
				newPrepare(func(p *wire.Prepare) { p.PartCount = 0 }), newPrepare(func(p *wire.Prepare) { p.PartCount = math.MaxUint32 }),
				newPrepare(func(p *wire.Prepare) { p.Writes = p.Writes[:3] }), newPrepare(func(p *wire.Prepare) { p.Participants = nil }),
			},
			wire.Failure_NOT_LEADER: {newRead(unknownRegionID, "a", ""), newPrepare(func(p *wire.Prepare) { p.Term++ })},
			wire.Failure_WRONG_REGION: {
				newRead(regionID, "a", "n"), newRead(regionID, "", ""), &wire.Changes{RegionId: regionID}, &wire.ReadRequests{RegionId: regionID},
				&wire.ExpireRequests{RegionId: regionID}, &wire.Split{RegionId: regionID, Keys: [][]byte{[]byte("n")}},
				&wire.Operation{RegionId: regionID, Generation: report.Region.Generation + 1, VoterStoreIds: storeIDs},
				newPrepare(func(p *wire.Prepare) { p.Writes = kv.PackPairs([]kv.Pair{{Key: []byte("n")}}) }),
			},
			wire.Failure_UNAVAILABLE:      {&wire.Operation{RegionId: regionID, VoterStoreIds: []uint64{1}}},
			wire.Failure_SNAPSHOT_TOO_OLD: {newPrepare(func(p *wire.Prepare) { p.Id = nil })},
		} {
			for _, request := range requests {
				require.Equal(t, expectedCode, c.call(0, newMessage(request)).GetFailure().GetCode(), "%T %.200v", request, request)
			}
		}
		otherCluster := newMessage(newRead(regionID, "a", ""))
		otherCluster.ClusterId = 2
		require.Equal(t, wire.Failure_NOT_LEADER, c.call(0, otherCluster).GetFailure().GetCode())
		require.Equal(t, wire.Failure_INVALID, c.call(0, &wire.Message{}).GetFailure().GetCode())
		require.Nil(t, c.call(0, newMessage(&wire.Failure{})), "two nodes would answer each other's failures for good")
		require.Equal(t, wire.Failure_NOT_LEADER, c.call(1, newMessage(&wire.StatusRequest{})).GetFailure().GetCode())
		require.Equal(t, "node0", c.call(1, newMessage(newRead(regionID, "a", ""))).GetFailure().GetLeaderAddress())
	})
}

func TestNodeWithoutAClusterFailsRequests(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.dropMessages(func(packet network.Packet, _ *wire.Message) bool { return packet.To == "node3" })
		c.addNode()
		c.sleep(time.Second)
		require.Equal(t, wire.Failure_NOT_LEADER, c.call(3, newMessage(&wire.Read{RegionId: lowerRegionID})).GetFailure().GetCode())
		require.Equal(t, wire.Failure_INVALID, c.call(3, newMessage(&wire.Bootstrap{ReplicationFactor: 2})).GetFailure().GetCode())
		require.Zero(t, c.call(3, newMessage(&wire.ClusterInfoRequest{})).GetClusterInfo().ClusterId)
	})
}

func TestTimestampThatWasNeverIssuedIsRefusedAndChangesNothing(t *testing.T) {
	runWithRows(t, 1, func(c *testCluster) {
		now := c.getStamp().Timestamp
		tomorrow, ranges := now+uint64((24*time.Hour).Microseconds()), []*wire.ReadRange{{Span: newSpan("a", "")}}
		for _, request := range []proto.Message{
			&wire.Read{RegionId: lowerRegionID, Stamp: &wire.Stamp{Timestamp: tomorrow}, Ranges: ranges},
			&wire.Read{RegionId: lowerRegionID, Stamp: &wire.Stamp{Timestamp: now}, RequiredConfirmation: tomorrow, Ranges: ranges},
			&wire.Changes{RegionId: lowerRegionID, Span: ranges[0].Span, From: now, To: tomorrow},
			&wire.ReadRequests{RegionId: lowerRegionID, End: []byte("m"), Timestamp: tomorrow},
		} {
			require.Contains(t, c.call(0, newMessage(request)).GetFailure().GetMessage(), "the newest that was issued", "%T", request)
		}
		c.call(0, newMessage(&wire.Resolve{RegionId: lowerRegionID, CommitTimestamp: tomorrow}))
	})
}

// generator makes messages whose fields are absent, or have a value that might be valid in another message.
type generator struct {
	*rand.Rand
	storeIDs  []uint64
	timestamp kv.Timestamp
	term      uint64
}

func drawOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func (g generator) fill(message protoreflect.Message) {
	for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
		switch field := fields.Get(index); {
		case g.IntN(5) == 0, field.ContainingOneof() != nil && g.IntN(3) > 0:
		case field.IsList():
			for list, count := message.Mutable(field).List(), g.IntN(3); list.Len() <= count; {
				list.Append(g.drawValue(field, list.NewElement()))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field)))
		}
	}
}

func (g generator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fill(empty.Message())
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(g.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(g.IntN(12) - 1))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(g.Int32N(30) - 2)
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(g.Int64())
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(drawOne[uint32](g.Rand, 1, 1, 2, 100, math.MaxUint32))
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(drawOne(g.Rand, -1, math.NaN(), math.Inf(1))))
	case protoreflect.StringKind:
		return protoreflect.ValueOf("nowhere")
	case protoreflect.BytesKind: // none of the lists has a valid value for a row
		return protoreflect.ValueOf([]byte(drawOne(g.Rand, "\x00", "c", "m", "x", "\xff", "\xff\xff", "\x01c\x00", "\x01x\x00\x01c\x00", "\x05c", "0123456789abcdef")))
	}
	switch name := string(field.FullName()); {
	case strings.Contains(name, "store_id") || strings.HasSuffix(name, "StoreRecord.id"):
		return protoreflect.ValueOf(drawOne(g.Rand, append(g.storeIDs, 1)...))
	case strings.Contains(name, "timestamp") || strings.Contains(name, "Changes.") && field.Name() != "region_id":
		return protoreflect.ValueOf(drawOne(g.Rand, 1, g.timestamp-1, g.timestamp))
	case strings.HasSuffix(name, "Region.id"): // an outdated descriptor, with the next case
		return protoreflect.ValueOf(1 + g.Uint64N(3))
	case field.Name() == "generation":
		return protoreflect.ValueOf(uint64(1))
	case field.Name() == "term":
		return protoreflect.ValueOf(drawOne(g.Rand, 1, g.term))
	}
	return protoreflect.ValueOf(drawOne[uint64](g.Rand, 1, 2, 2, 2, 3, unknownRegionID))
}

func TestRandomMessagesOfEveryKindDoNoHarm(t *testing.T) {
	bodies := (&wire.Message{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for seed := range uint64(*seedCount) {
		runWithRows(t, seed, func(c *testCluster) {
			status := c.getStatus()
			g := generator{c.driver.Random, c.getStoreIDs(0, 1, 2), c.getStamp().Timestamp, min(status.Info.SystemTerm, c.findRegion("a").Term)}
			for count := range 150 * bodies.Len() {
				message := &wire.Message{RequestId: g.Uint64N(2), ClusterId: drawOne(g.Rand, status.Info.ClusterId, status.Info.ClusterId, 0)}
				g.fill(message.ProtoReflect().Mutable(bodies.Get(count % bodies.Len())).Message())
				// These would be valid commands or claims, which the node has to obey.
				if request := message.GetSystemRequest(); request.GetJoin() != nil || request.GetSetStoreState() != nil ||
					message.GetRemovalNotice() != nil || message.GetOperation() != nil || message.GetPeerBatch().GetHeard() != nil {
					message.ClusterId++
				}
				c.deliver(drawOne(g.Rand, 0, 0, 1), "nowhere", message)
				c.sleep(time.Millisecond)
			}
		})
	}
}

// sendAsPeer delivers batch to a node with a header that another node has just sent it.
func (c *testCluster) sendAsPeer(fromIndex, toIndex int, batch *wire.PeerBatch) {
	var last *wire.Message
	stop := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
		if message.GetPeerBatch() != nil && packet.From == getAddress(fromIndex) && packet.To == getAddress(toIndex) {
			last = message.CloneVT()
		}
		return false
	})
	c.waitUntil("a heartbeat is sent", time.Second, func() bool { return last != nil })
	stop()
	header := last.GetPeerBatch()
	header.RaftMessages, header.SnapshotChunks, header.SnapshotAcks = batch.RaftMessages, batch.SnapshotChunks, batch.SnapshotAcks
	c.deliver(toIndex, getAddress(fromIndex), last)
}

func TestMalformedRaftMessagesAreDropped(t *testing.T) {
	// Replicas send each other no other type.
	validTypes := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
	}
	runWithRows(t, 1, func(c *testCluster) {
		report, storeIDs := c.findRegion("a"), c.getStoreIDs(0, 1)
		for toIndex := range 2 {
			from, to, batch := report.Region.FindReplica(storeIDs[1-toIndex]).Id, report.Region.FindReplica(storeIDs[toIndex]).Id, &wire.PeerBatch{}
			for messageType := int32(-2); messageType < 30; messageType++ {
				for _, entries := range [][]*wire.LogEntry{nil, {{Term: report.Term, Data: []byte("?")}}} {
					add := func(regionID, from, to, term uint64) {
						batch.RaftMessages = append(batch.RaftMessages, &wire.RaftMessage{RegionId: regionID, Type: messageType, From: from, To: to, Term: term, Commit: 1 << 20, Entries: entries})
					}
					add(lowerRegionID, from, to, 0)
					add(lowerRegionID, 0, to, report.Term)
					add(lowerRegionID, from, 0, report.Term)
					add(0, from, to, report.Term)
					if !slices.Contains(validTypes, raftpb.MessageType(messageType)) {
						add(lowerRegionID, from, to, report.Term)
						add(lowerRegionID, from, to+10, report.Term)
					}
				}
			}
			c.sendAsPeer(1-toIndex, toIndex, batch)
		}
		c.sleep(time.Second)
		require.Equal(t, report.Term, c.findRegion("a").Term)
		require.EqualValues(t, 3, c.getStatus().Stores[0].Report.ReplicaCount)
	})
}

func TestMalformedSnapshotsAreRefused(t *testing.T) {
	newRow := func(key string) kv.Pair {
		return kv.Pair{Key: append(mvcc.AppendBound(nil, []byte(key)), "\x00timestamp"...), Value: []byte("v")}
	}
	prependPairs := func(pairs ...kv.Pair) func(_, last *wire.SnapshotChunk) {
		return func(_, last *wire.SnapshotChunk) { last.Pairs = append(kv.PackPairs(pairs), last.Pairs...) }
	}
	for name, change := range map[string]func(first, last *wire.SnapshotChunk){
		"no header":               func(first, _ *wire.SnapshotChunk) { first.Message = nil },
		"no term":                 func(first, _ *wire.SnapshotChunk) { first.Message.Term = 0 },
		"no descriptor":           func(first, _ *wire.SnapshotChunk) { first.Region = nil },
		"no keys":                 func(first, _ *wire.SnapshotChunk) { first.Region.Start, first.Region.End = []byte("c"), []byte("b") },
		"another region":          func(first, _ *wire.SnapshotChunk) { first.Region.Id++ },
		"overlapping keys":        func(first, _ *wire.SnapshotChunk) { first.Region.End = kv.MaxKey },
		"a gap":                   func(_, last *wire.SnapshotChunk) { last.Sequence++ },
		"no state":                func(_, last *wire.SnapshotChunk) { last.Pairs = nil },
		"a truncated pair":        func(_, last *wire.SnapshotChunk) { last.Pairs = append(last.Pairs, 5) },
		"descending keys":         prependPairs(newRow("d"), newRow("c")),
		"a row of another region": prependPairs(newRow("z")),
		"a key of the store": func(_, last *wire.SnapshotChunk) {
			last.Pairs = kv.PackedPairs(last.Pairs).Append(kv.Pair{Key: keys.StoreIdentity})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRows(t, 1, func(c *testCluster) {
				report, storeIDs := c.findRegion("a"), c.getStoreIDs(0, 1)
				first := &wire.SnapshotChunk{
					RegionId: lowerRegionID, TransferId: 1, Sequence: 1, Region: report.Region, FirstLogIndex: 1000,
					Message: &wire.RaftMessage{
						RegionId: lowerRegionID, From: report.Region.FindReplica(storeIDs[0]).Id, To: report.Region.FindReplica(storeIDs[1]).Id,
						Term: report.Term, LogTerm: report.Term, Index: 1000,
					},
				}
				last, acks := &wire.SnapshotChunk{RegionId: lowerRegionID, TransferId: 1, Sequence: 2, IsLast: true}, []*wire.SnapshotAck{}
				state, err := (&format.RegionState{Region: format.NewRegion(report.Region)}).MarshalVT()
				require.NoError(t, err)
				last.Pairs = kv.PackPairs([]kv.Pair{{Key: keys.GetState(lowerRegionID, keys.RegionState), Value: state}})
				change(first, last)
				c.observeMessages(func(_ network.Packet, message *wire.Message) {
					acks = append(acks, message.GetPeerBatch().GetSnapshotAcks()...)
				})
				c.sendAsPeer(0, 1, &wire.PeerBatch{SnapshotChunks: []*wire.SnapshotChunk{first, last}, SnapshotAcks: []*wire.SnapshotAck{{}, {RegionId: unknownRegionID}}})
				c.sleep(time.Second)
				require.Len(t, acks, 2)
				require.True(t, acks[1].IsRefused)
			})
		})
	}
}
