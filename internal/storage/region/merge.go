package region

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// isAllowedWhileFrozen reports whether command leaves the rows, the floors, the buckets and the outcomes as they are. The replicas of the
// target absorb those of the source at different indexes of its log, and must end with the same state.
func isAllowedWhileFrozen(command *format.Command) bool {
	collect := command.GetCollect()
	if collect == nil {
		return command.GetThaw() != nil
	}
	return collect.Floors == nil && !collect.SetsManualStart && collect.BucketMeasurement == nil && collect.SweepProgress == nil
}

func (s *State) checkGeneration(generation uint64) *wire.Failure {
	if generation != s.Region.Generation {
		return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has generation %d, not %d", s.Region.Id, s.Region.Generation, generation)
	}
	return nil
}

func (s *State) applyFreeze(freeze *format.Freeze) *wire.Failure {
	switch failure := s.checkGeneration(freeze.SourceGeneration); {
	case failure != nil:
		return failure
	case len(s.Prepares) > 0: // the target may have a prepare of the same transaction
		return wire.NewFailure(wire.Failure_CONFLICT, "region %d has a prepared transaction", s.Region.Id)
	case s.HasManualStart && !freeze.IsManual:
		return wire.NewFailure(wire.Failure_CONFLICT, "an operator has split at the start of region %d", s.Region.Id)
	}
	s.Freeze, s.hasUnsavedRegionState = freeze, true
	return nil
}

// IsFrozenFor reports whether the region is frozen for attempt.
func (s *State) IsFrozenFor(attempt *format.MergeAttempt) bool {
	return s.Freeze != nil && proto.Equal(s.Freeze.Attempt, attempt)
}

func (s *State) applyThaw(attempt *format.MergeAttempt) {
	if s.IsFrozenFor(attempt) {
		s.Freeze, s.hasUnsavedRegionState = nil, true
	}
}

func (s *State) applyAbortMerge(attempt *format.MergeAttempt) {
	if attempt.TargetGeneration == s.Region.Generation {
		next := s.Region.CloneVT()
		next.Generation++
		s.Region, s.hasUnsavedRegionState = next, true
	}
}

// HasAbsorbed reports whether a region has ended in a merge with this region, or with a region that this region has absorbed.
func (s *State) HasAbsorbed(regionID uint64) bool {
	_, isFound := slices.BinarySearch(s.AbsorbedIDs, regionID)
	return isFound
}

// IsAttemptAborted reports whether this region, as the target of attempt or its absorber, shows that attempt will never commit.
func (s *State) IsAttemptAborted(attempt *format.MergeAttempt) bool {
	isDecided := attempt.TargetId == s.Region.Id && attempt.TargetGeneration < s.Region.Generation || s.HasAbsorbed(attempt.TargetId)
	return isDecided && !s.HasAbsorbed(attempt.SourceId)
}

// FindAbsorbedTransaction is FindTransaction for a region that this region has absorbed. That region had no prepare and accepts
// none, so the prepares of this region do not count.
func (s *State) FindAbsorbedTransaction(id kv.TransactionID) *wire.TransactionState {
	switch commitTimestamp, hasOutcome := s.outcomes.find(id); {
	case commitTimestamp != 0:
		return &wire.TransactionState{State: wire.TransactionState_COMMITTED, Timestamp: commitTimestamp}
	case !hasOutcome && id.SnapshotTimestamp < s.Floors.GetTransaction():
		return &wire.TransactionState{State: wire.TransactionState_TOO_OLD}
	}
	return &wire.TransactionState{State: wire.TransactionState_ABORTED}
}

// DeleteCheckpoint adds the deletion of a frozen state to the batch of d. It must follow WriteCheckpoint. A range deletion for each of
// thousands of merges would slow every read of the engine.
func (s *State) DeleteCheckpoint(d *disk.Disk) {
	for _, kind := range []keys.StateKind{keys.AppliedState, keys.RegionState, keys.AbsorbedRegions} {
		d.Delete(keys.GetState(s.Region.Id, kind))
	}
	for _, chunk := range s.outcomes.chunks {
		d.Delete(keys.GetOutcomes(s.Region.Id, chunk.number))
	}
}

// Absorb extends the region by its right neighbor source, which no other task may use. No row moves. A checkpoint has to follow.
func (s *State) Absorb(source *State, merge *format.Merge) {
	merged := s.Region.CloneVT()
	merged.End, merged.Generation = source.Region.End, max(s.Region.Generation, source.Region.Generation)+1
	s.Region, s.hasUnsavedRegionState = merged, true
	s.AbsorbedIDs, s.hasUnsavedAbsorbedIDs = slices.Concat(s.AbsorbedIDs, source.AbsorbedIDs, []uint64{source.Region.Id}), true
	slices.Sort(s.AbsorbedIDs)

	s.absorbFloors(source)
	s.Applied.MaxCommitTimestamp = max(s.Applied.MaxCommitTimestamp, source.Applied.MaxCommitTimestamp)
	s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, source.Applied.MaxRequestMillis)
	s.Applied.MaxLegacyRequestMillis = max(s.Applied.MaxLegacyRequestMillis, source.Applied.MaxLegacyRequestMillis)
	for _, chunk := range source.outcomes.chunks {
		outcomes := chunk.getOutcomes()
		s.outcomes.addChunk(s.outcomes.lastNumber+1, outcomes).unsaved = outcomes
	}
	s.dropRepeatedOutcomes()
	s.appendBuckets(source.Buckets, merge.MaxJoinedBucketBytes)
	s.sweepQueue = append(s.sweepQueue, source.sweepQueue...)
	s.History.Absorb(source.History)
	s.Load.absorb(&source.Load)
	for _, lookups := range s.lookups { // a delayed prepare may have looked up keys of the source, from before an earlier split
		for _, lookup := range lookups {
			lookup.IsOutdated = true
		}
	}
}

// absorbFloors also expires the source's records of format version 1, which requests find only at the start of a region.
func (s *State) absorbFloors(source *State) {
	floors := cmp.Or(s.Floors, &format.Floors{}).CloneVT()
	floors.Transaction = max(floors.Transaction, source.Floors.GetTransaction())
	floors.Version = max(floors.Version, source.Floors.GetVersion())
	floors.RequestMillis = max(floors.RequestMillis, source.Floors.GetRequestMillis())
	floors.UnrecordedRequestMillis = max(floors.UnrecordedRequestMillis, source.Floors.GetUnrecordedRequestMillis())
	if legacyMillis := source.Applied.MaxLegacyRequestMillis; legacyMillis != 0 {
		floors.RequestMillis = max(floors.RequestMillis, legacyMillis+1)
	}
	s.Floors = floors
}
