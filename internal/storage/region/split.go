package region

import (
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

// ApplySplit shrinks the region to the keys below the first split key, and returns the first states
// of the new regions for the caller to Create. No row moves.
//
// A split fails while a prepare has keys in the part that leaves. So every record of a transaction
// stays with the region id that its other participants know, and recovery never follows a split.
func (s *State) ApplySplit(split *wire.SplitCommand) ([]*wire.RegionState, *wire.Failure) {
	if split.Generation != s.Region.Generation {
		return nil, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has generation %d, not %d", s.Region.Id, s.Region.Generation, split.Generation)
	}
	for _, prepared := range s.Prepares {
		if !txn.IsInside(prepared.Prepare, kv.Span{Start: s.Region.Start, End: split.Keys[0]}) {
			return nil, wire.NewFailure(wire.Failure_CONFLICT, "region %d has a prepared transaction beyond the split key", s.Region.Id)
		}
	}
	whole := s.Region.CloneVT()
	whole.Generation++
	byteCount := s.GetByteCount() / uint64(len(split.Keys)+1)
	created := make([]*wire.RegionState, len(split.Keys))
	for index, key := range split.Keys {
		part := whole.CloneVT()
		part.Id, part.Start = split.FirstRegionId+uint64(index), key
		if index+1 < len(split.Keys) {
			part.End = split.Keys[index+1]
		}
		created[index] = &wire.RegionState{Region: part, Floors: s.Floors, MeasuredByteCount: byteCount}
	}
	whole.End = split.Keys[0]
	s.Region, s.MeasuredByteCount, s.MeasuredAtWrittenByteCount = whole, byteCount, s.Applied.WrittenByteCount
	s.saveRegionState()
	return created, nil
}
