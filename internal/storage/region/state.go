// Package region is the replicated state machine of one region. Every replica applies the same
// commands in the same order, so no result may depend on time, leadership or the local store.
//
// Rows and request records go to the engine as they commit. The rest of the state stays in memory until
// WriteCheckpoint, and a restart recovers it by applying the log again.
package region

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/history"
	"github.com/readset/readset/internal/storage/keys"
)

// A new region's log starts above zero, so that a replica with an empty log needs a snapshot.
const (
	InitialIndex = 1
	InitialTerm  = 1
)

// State is a region as of one log index. Its descriptor, floors and system state are replaced, never
// modified, so messages and other tasks may share them.
type State struct {
	disk    *disk.Disk
	Region  *wire.Region
	Floors  *format.Floors
	Applied *format.AppliedState
	System  *format.SystemState // of the system region only
	// Buckets has at least one element. Unlike the fields above, it is modified in place.
	Buckets          []*format.Bucket
	SweepProgress    *format.SweepProgress // or nil
	sweepQueue       []kv.Span             // see format.SweepQueue
	RetainedLogIndex uint64                // see format.RegionState
	HasManualStart   bool                  // see format.RegionState
	Freeze           *format.Freeze        // nil unless the region is frozen
	AbsorbedIDs      []uint64              // see format.AbsorbedRegions; replaced, never modified

	Prepares map[kv.TransactionID]*Prepared
	outcomes outcomeTable
	History  *history.History
	Load     LoadSample
	lookups  map[string][]*Lookup // of a leader, by watched key
	// watchedWrites is nil unless a sweep is reading; see WatchWrites.
	watchedWrites [][]byte

	hasUnsavedRegionState bool
	hasUnsavedAbsorbedIDs bool
	obsoleteKeys          [][]byte // for the next checkpoint to delete
}

// New returns the first state of a region, and writes nothing. system is nil but for the system region.
func New(descriptor *wire.Region, system *format.SystemState) *State {
	return &State{
		Region: descriptor, System: system, Applied: &format.AppliedState{Index: InitialIndex, FormatVersion: format.Version},
		Prepares: map[kv.TransactionID]*Prepared{}, History: history.New(0), hasUnsavedRegionState: true,
		Buckets: []*format.Bucket{{Start: descriptor.GetStart()}},
	}
}

// SetDisk hands the state to the task that uses d.
func (s *State) SetDisk(d *disk.Disk) { s.disk = d }

// Load reads a region's last checkpoint, or returns nil if the store has none.
func Load(d *disk.Disk, regionID uint64) *State {
	s, stored := New(nil, nil), &format.RegionState{}
	s.disk, s.Applied = d, &format.AppliedState{}
	d.Scan(keys.GetStateSpan(regionID), func(key, value []byte) bool {
		switch keys.GetStateKind(key) {
		case keys.AppliedState:
			disk.Decode(key, value, s.Applied)
		case keys.RegionState:
			disk.Decode(key, value, stored)
		case keys.AbsorbedRegions:
			absorbed := &format.AbsorbedRegions{}
			disk.Decode(key, value, absorbed)
			s.AbsorbedIDs = absorbed.RegionIds
		case keys.SystemState:
			s.System = &format.SystemState{}
			disk.Decode(key, value, s.System)
		case keys.Prepare:
			prepare := &format.Prepare{}
			disk.Decode(key, value, prepare)
			s.addPart(&Part{Prepare: prepare, isStored: true})
		case keys.Outcomes:
			s.outcomes.loadChunk(key, value)
		case keys.LegacyPrepare, keys.LegacyOutcome:
			s.loadLegacyTransaction(key, value)
		default:
			disk.Check(fmt.Errorf("corrupt region %d: unknown engine key %q", regionID, key))
		}
		return true
	})
	if stored.Region == nil {
		return nil
	}
	s.Region, s.Floors, s.History = stored.Region.ToWire(), stored.Floors, history.New(s.Applied.MaxCommitTimestamp)
	s.loadBuckets(stored)
	s.SweepProgress, s.RetainedLogIndex = stored.SweepProgress, stored.RetainedLogIndex
	s.HasManualStart, s.Freeze = stored.HasManualStart, stored.Freeze
	s.loadSweepQueue(stored.SweepQueue)
	s.dropRepeatedOutcomes() // an earlier release kept them at a merge
	if s.hasUnsavedRegionState = false; s.Applied.FormatVersion < format.Version {
		s.upgradeLegacyState()
	}
	return s
}

// WriteCheckpoint writes what has changed in memory to the disk's batch.
func (s *State) WriteCheckpoint() {
	id := s.Region.Id
	for _, key := range s.obsoleteKeys {
		s.disk.Delete(key)
	}
	s.obsoleteKeys = nil
	s.disk.Put(keys.GetState(id, keys.AppliedState), s.Applied)
	if s.hasUnsavedRegionState {
		s.hasUnsavedRegionState = false
		s.disk.Put(keys.GetState(id, keys.RegionState), &format.RegionState{
			Region: format.NewRegion(s.Region), Floors: s.Floors, SweepProgress: s.SweepProgress, SweepQueue: s.encodeSweepQueue(),
			Buckets: s.Buckets, MeasuredByteCount: s.GetByteCount(), MeasuredAtWrittenByteCount: s.Applied.WrittenByteCount, RetainedLogIndex: s.RetainedLogIndex,
			HasManualStart: s.HasManualStart, Freeze: s.Freeze,
		})
	}
	if s.hasUnsavedAbsorbedIDs {
		s.hasUnsavedAbsorbedIDs = false
		s.disk.Put(keys.GetState(id, keys.AbsorbedRegions), &format.AbsorbedRegions{RegionIds: s.AbsorbedIDs})
	}
	if s.System != nil {
		s.disk.Put(keys.GetState(id, keys.SystemState), s.System)
	}
	for transactionID, prepared := range s.Prepares {
		for _, part := range prepared.Parts {
			if !part.isStored {
				part.isStored = true
				s.disk.Put(keys.GetPrepare(id, transactionID, part.PartIndex), part.Prepare)
			}
		}
	}
	s.outcomes.writeChunks(s.disk, id)
}

// ListPrepares returns the transactions that have parts in the state, oldest first.
func (s *State) ListPrepares() []*Prepared {
	prepares := make([]*Prepared, 0, len(s.Prepares))
	for _, prepared := range s.Prepares {
		prepares = append(prepares, prepared)
	}
	slices.SortFunc(prepares, comparePrepares)
	return prepares
}

// GetConfState returns a region's members in Raft's form. region may be nil.
func GetConfState(region *wire.Region) *raftpb.ConfState {
	members := raftpb.EnsureConfState(nil)
	isJoint := slices.ContainsFunc(region.GetReplicas(), (*wire.Replica).GetIsOutgoing)
	for _, replica := range region.GetReplicas() {
		if isJoint && !replica.IsLearner && !replica.IsIncoming {
			members.VotersOutgoing = append(members.VotersOutgoing, replica.Id)
		}
		if replica.IsLearner {
			members.Learners = append(members.Learners, replica.Id)
		} else if !replica.IsOutgoing {
			members.Voters = append(members.Voters, replica.Id)
		}
	}
	return members
}

// ApplyCommand applies one command of a log entry. created holds the new regions of a split. After a merge without a failure, the
// caller must call Absorb.
func (s *State) ApplyCommand(command *format.Command) (created []*State, failure *wire.Failure) {
	if s.Freeze != nil && !isAllowedWhileFrozen(command) {
		return nil, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d is merging into region %d", s.Region.Id, s.Freeze.Attempt.TargetId)
	}
	switch body := command.Body.(type) {
	case *format.Command_Prepare:
		failure = s.ApplyPrepare(body.Prepare)
	case *format.Command_Resolve:
		s.ApplyResolve(body.Resolve)
	case *format.Command_Refuse:
		s.ApplyRefuse(body.Refuse.ToKV())
	case *format.Command_Split:
		created, failure = s.ApplySplit(body.Split)
	case *format.Command_SplitWithPrepares:
		created, failure = s.applySplit(body.SplitWithPrepares, true)
	case *format.Command_Ingest:
		failure = s.applyIngest(body.Ingest)
	case *format.Command_Collect:
		s.ApplyCollect(body.Collect)
	case *format.Command_System:
		failure = s.ApplySystem(body.System)
	case *format.Command_Freeze:
		failure = s.applyFreeze(body.Freeze)
	case *format.Command_Thaw:
		s.applyThaw(body.Thaw)
	case *format.Command_Merge:
		failure = s.checkGeneration(body.Merge.Attempt.TargetGeneration)
	case *format.Command_AbortMerge:
		s.applyAbortMerge(body.AbortMerge)
	default:
		disk.Check(fmt.Errorf("region %d: the log holds a command that this release does not know", s.Region.Id))
	}
	return created, failure
}

// ApplyMembership replaces the descriptor with that of a membership change, unless another change of the
// descriptor came first, or the region is frozen.
func (s *State) ApplyMembership(next *wire.Region) bool {
	if next.Generation != s.Region.Generation+1 || s.Freeze != nil {
		return false
	}
	s.Region, s.hasUnsavedRegionState = next, true
	return true
}

// ApplyCollect raises the floors, and records a measurement and the progress of sweeps.
func (s *State) ApplyCollect(collect *format.Collect) {
	versionFloor := collect.Floors.GetVersion()
	if !collect.PassesPrepares {
		for _, prepared := range s.Prepares {
			versionFloor = min(versionFloor, prepared.Timestamp-1)
		}
	}
	s.hasUnsavedRegionState, s.Floors = true, &format.Floors{
		Transaction:   max(s.Floors.GetTransaction(), collect.Floors.GetTransaction()),
		Version:       max(s.Floors.GetVersion(), versionFloor),
		RequestMillis: max(s.Floors.GetRequestMillis(), collect.Floors.GetRequestMillis()),

		UnrecordedRequestMillis: max(s.Floors.GetUnrecordedRequestMillis(), collect.Floors.GetUnrecordedRequestMillis()),
		PinnedUntilMillis:       s.Floors.GetPinnedUntilMillis(),
		PinnedVoters:            s.Floors.GetPinnedVoters(),
	}
	if collect.PinnedUntilMillis != nil {
		s.Floors.PinnedUntilMillis, s.Floors.PinnedVoters = *collect.PinnedUntilMillis, collect.PinnedVoters
	}
	if collect.RetainedLogIndex != nil {
		s.RetainedLogIndex = *collect.RetainedLogIndex
	}
	s.HasManualStart = s.HasManualStart || collect.SetsManualStart
	if collect.Sweep {
		s.startSweep(collect)
	}
	if collect.SweepProgress != nil {
		s.startSweepPeriod(collect.SweepProgress)
	}
	if collect.BucketMeasurement != nil {
		s.applyMeasurement(collect.BucketMeasurement)
	}
	if measurement := collect.Measurement; measurement.GetGeneration() == s.Region.Generation && len(s.Buckets) == 1 {
		s.setWholeMeasurement(measurement.ByteCount, measurement.AtWrittenByteCount)
	}
}
