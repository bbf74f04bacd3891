// Package region is the replicated state machine of one region. Every replica applies the same
// commands in the same order, so nothing here may depend on time, leadership or the local store.
package region

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

// A new region's log starts above zero, so that a replica with an empty log needs a snapshot.
const (
	InitialIndex = 1
	InitialTerm  = 1
)

// State is a region as of one log index. Its descriptor, floors and system state are replaced, never
// modified, so messages and other tasks may share them.
type State struct {
	disk *disk.Disk
	*wire.RegionState
	Applied  *wire.AppliedState
	System   *wire.SystemState // of the system region only
	Prepares map[txn.ID]*wire.PreparedTransaction
	Outcomes map[txn.ID]*wire.TransactionOutcome

	isAppliedUnsaved bool
}

func newState(d *disk.Disk) *State {
	return &State{
		disk: d, RegionState: &wire.RegionState{}, Applied: &wire.AppliedState{},
		Prepares: map[txn.ID]*wire.PreparedTransaction{}, Outcomes: map[txn.ID]*wire.TransactionOutcome{},
	}
}

// Create writes the first state of a region. parent is that of the region that split, or nil. system
// is nil but for the system region.
func Create(d *disk.Disk, stored *wire.RegionState, parent *wire.AppliedState, system *wire.SystemState) *State {
	s := newState(d)
	s.RegionState = stored
	s.Applied.MaxCommitTimestamp, s.Applied.MaxRequestMillis = parent.GetMaxCommitTimestamp(), parent.GetMaxRequestMillis()
	s.saveRegionState()
	s.SaveAppliedAt(InitialIndex)
	if system != nil {
		s.saveSystem(system)
	}
	return s
}

// Load reads a region's state, or returns nil if the store has none.
func Load(d *disk.Disk, regionID uint64) *State {
	s := newState(d)
	d.Scan(keys.GetStateSpan(regionID), func(key, value []byte) bool {
		switch keys.GetStateKind(key) {
		case keys.AppliedState:
			disk.Decode(key, value, s.Applied)
		case keys.RegionState:
			disk.Decode(key, value, s.RegionState)
		case keys.SystemState:
			s.System = &wire.SystemState{}
			disk.Decode(key, value, s.System)
		case keys.Prepare:
			prepared := &wire.PreparedTransaction{}
			disk.Decode(key, value, prepared)
			s.Prepares[txn.NewID(prepared.Prepare.GetId())] = prepared
		case keys.Outcome:
			outcome := &wire.TransactionOutcome{}
			disk.Decode(key, value, outcome)
			s.Outcomes[txn.NewID(outcome.Id)] = outcome
		default:
			disk.Check(fmt.Errorf("corrupt region %d: unknown engine key %q", regionID, key))
		}
		return true
	})
	if s.Region == nil {
		return nil
	}
	if regionID != wire.SystemRegionID {
		s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, s.findMaxRequestMillis())
	}
	return s
}

// SetApplied notes that the entries up to index are applied. Call SaveApplied before the disk commits
// their writes.
func (s *State) SetApplied(index uint64) { s.Applied.Index, s.isAppliedUnsaved = index, true }

// SaveApplied writes Applied, if it has changed.
func (s *State) SaveApplied() {
	if s.isAppliedUnsaved {
		s.isAppliedUnsaved = false
		s.disk.Put(keys.GetState(s.Region.Id, keys.AppliedState), s.Applied)
	}
}

// SaveAppliedAt is SetApplied and SaveApplied in one step.
func (s *State) SaveAppliedAt(index uint64) {
	s.SetApplied(index)
	s.SaveApplied()
}

func (s *State) saveRegionState() {
	s.disk.Put(keys.GetState(s.Region.Id, keys.RegionState), s.RegionState)
}

// GetByteCount estimates the size of the region. It counts overwritten and deleted data until the
// next measurement.
func (s *State) GetByteCount() uint64 {
	return s.MeasuredByteCount + s.Applied.WrittenByteCount - s.MeasuredAtWrittenByteCount
}

// GetConfState returns a region's members in Raft's form. region may be nil.
func GetConfState(region *wire.Region) *raftpb.ConfState {
	members := raftpb.EnsureConfState(nil)
	for _, replica := range region.GetReplicas() {
		if replica.IsLearner {
			members.Learners = append(members.Learners, replica.Id)
		} else {
			members.Voters = append(members.Voters, replica.Id)
		}
	}
	return members
}

// ApplyMembership replaces the descriptor with that of a membership change, unless another change or
// a split came first.
func (s *State) ApplyMembership(next *wire.Region) bool {
	if next.Generation != s.Region.Generation+1 {
		return false
	}
	s.Region = next
	s.saveRegionState()
	return true
}
