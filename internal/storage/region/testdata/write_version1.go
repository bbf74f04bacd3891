// This program wrote version1.json. It compiles only at commit a97cea8:
//
//	go run ./internal/storage/region/testdata/write_version1.go >version1.json
package main

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/txn"
)

type entry struct {
	RegionID uint64
	Data     []byte
}

func newID(nonce uint64) *wire.TransactionID {
	return &wire.TransactionID{SnapshotTimestamp: 100 + nonce, Nonce: nonce}
}

// newPrepare has unsorted writes and overlapping reads, which version 1 accepted.
func newPrepare(nonce uint64, hasParticipants bool) *wire.Command {
	key := func(letter byte) []byte { return []byte{letter, byte(nonce)} }
	prepare := &wire.Prepare{
		RegionId: 2, Term: 1, Id: newID(nonce), Priority: &wire.Priority{Timestamp: nonce, Nonce: 7}, CatalogVersion: 9,
		Reads:  []*wire.Span{{Start: key('d')}, {Start: []byte("c"), End: key('e')}},
		Writes: []*wire.Pair{{Key: key('c'), Value: key('v')}, {Key: key('b')}},
		Record: &wire.RequestRecord{Anchor: []byte("b"), Hash: bytes.Repeat([]byte{byte(nonce)}, 16), TimeMillis: 1000 + nonce, Reply: key('r')},
	}
	if hasParticipants {
		prepare.Participants = []*wire.Participant{{RegionId: 2, StoreIds: []uint64{11, 12}}, {RegionId: 5, StoreIds: []uint64{13}}}
	}
	return &wire.Command{Body: &wire.Command_Prepare{Prepare: &wire.PreparedTransaction{Prepare: prepare, Timestamp: 200 + nonce}}}
}

func newResolve(nonce, commitTimestamp uint64) *wire.Command {
	return &wire.Command{Body: &wire.Command_Resolve{Resolve: &wire.Resolve{RegionId: 2, Id: newID(nonce), CommitTimestamp: commitTimestamp}}}
}

func newRefusal(nonce uint64) *wire.Command {
	return &wire.Command{Body: &wire.Command_Refuse{Refuse: &wire.QueryTransaction{RegionId: 2, Id: newID(nonce)}}}
}

func newSystem(request *wire.SystemRequest) *wire.Command {
	return &wire.Command{Body: &wire.Command_System{System: request}}
}

func main() {
	var fixture struct {
		Before, After []kv.Pair
		Entries       []entry
		Transactions  map[uint64]*wire.TransactionState
	}
	d := disk.New(engine.NewMemory(host.NewSystem(), nil))
	replicas := []*wire.Replica{{Id: 1, StoreId: 11}, {Id: 3, StoreId: 12, IsLearner: true}}
	system := region.Create(d, &wire.RegionState{Region: &wire.Region{Id: 1, Generation: 1, Replicas: replicas}}, nil,
		&wire.SystemState{ClusterId: 77, ReplicationFactor: 3, Ceiling: 5_000_000, NextRegionId: 6})
	data := region.Create(d, &wire.RegionState{Region: &wire.Region{Id: 2, Start: []byte("b"), End: []byte("z"), Generation: 4, Replicas: replicas, NextReplicaId: 4}}, nil, nil)
	applyAndList := func(commands ...*wire.Command) (pairs []kv.Pair) {
		fixture.Entries = nil
		for _, command := range commands {
			state := data
			switch body := command.Body.(type) {
			case *wire.Command_Prepare:
				data.ApplyPrepare(body.Prepare)
			case *wire.Command_Resolve:
				data.ApplyResolve(body.Resolve)
			case *wire.Command_Refuse:
				data.ApplyRefuse(body.Refuse.Id)
			case *wire.Command_Collect:
				data.ApplyCollect(body.Collect)
			case *wire.Command_Split:
				data.ApplySplit(body.Split)
			case *wire.Command_System:
				state = system
				system.ApplySystem(body.System)
			}
			command.Term = 1
			state.SaveAppliedAt(state.Applied.Index + 1)
			encoded, _ := command.MarshalVT()
			fixture.Entries = append(fixture.Entries, entry{state.Region.Id, encoded})
		}
		d.Scan(kv.Span{Start: []byte{0}, End: kv.MaxKey}, func(key, value []byte) bool {
			pairs = append(pairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return true
		})
		return pairs
	}
	fixture.Before = applyAndList(newPrepare(1, false), newPrepare(2, true), newResolve(2, 250), newPrepare(3, true), newResolve(3, 0), newRefusal(4),
		newPrepare(5, true), newPrepare(6, true), newPrepare(7, true))
	fixture.After = applyAndList(newPrepare(4, true), newResolve(5, 260), newResolve(6, 0), newPrepare(8, false), newRefusal(9), newPrepare(10, true),
		&wire.Command{Body: &wire.Command_Collect{Collect: &wire.Collect{
			Floors: &wire.Floors{Transaction: 102, Version: 101, RequestMillis: 900}, ResolvedIds: []*wire.TransactionID{newID(1)},
			Measurement: &wire.Measurement{Generation: 4, ByteCount: 500, AtWrittenByteCount: 30},
		}}},
		&wire.Command{Body: &wire.Command_Split{Split: &wire.SplitCommand{Generation: 4, Keys: [][]byte{[]byte("m")}, FirstRegionId: 6, LeaderStoreId: 11}}},
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Id: 11, Address: "node", Zone: "zone"}}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_SetStoreState{SetStoreState: &wire.StoreRecord{Id: 11, State: wire.StoreRecord_REPLACED}}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_AllocateRegionIds{AllocateRegionIds: 3}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_ActivateCatalog{ActivateCatalog: &wire.ActivateCatalog{Version: 9}}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_HoldGarbage{HoldGarbage: &wire.GarbageHold{Id: 1, Timestamp: 2, Expiry: 3}}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_SkipToTimestamp{SkipToTimestamp: 6_000_000}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_RaiseCeiling{RaiseCeiling: 7_000_000}}),
		newSystem(&wire.SystemRequest{Change: &wire.SystemRequest_MarkFormed{MarkFormed: true}}))
	fixture.Transactions = map[uint64]*wire.TransactionState{}
	for nonce := uint64(1); nonce <= 11; nonce++ {
		fixture.Transactions[nonce] = data.FindTransaction(txn.NewID(newID(nonce)))
	}
	json.NewEncoder(os.Stdout).Encode(fixture)
}
