package region

import (
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/wire"
)

// ApplySplit shrinks the region to the keys below the first split key, and returns the first states
// of the new regions, which share its disk. No row moves.
//
// A split fails while a prepare has keys in the part that leaves. So every record of a transaction
// stays with the region id that its other participants know, and recovery never follows a split.
func (s *State) ApplySplit(split *format.Split) ([]*State, *wire.Failure) {
	if split.Generation != s.Region.Generation {
		return nil, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has generation %d, not %d", s.Region.Id, s.Region.Generation, split.Generation)
	}
	stayingSpan := kv.Span{Start: s.Region.Start, End: split.Keys[0]}
	for _, prepared := range s.Prepares {
		for _, part := range prepared.Parts {
			if !IsInside(part.Prepare, stayingSpan) {
				return nil, wire.NewFailure(wire.Failure_CONFLICT, "region %d has a prepared transaction beyond the split key", s.Region.Id)
			}
		}
	}
	whole := s.Region.CloneVT()
	whole.Generation++
	byteCount := s.GetByteCount() / uint64(len(split.Keys)+1)
	created := make([]*State, len(split.Keys))
	for index, key := range split.Keys {
		descriptor := whole.CloneVT()
		descriptor.Id, descriptor.Start = split.FirstRegionId+uint64(index), key
		if index+1 < len(split.Keys) {
			descriptor.End = split.Keys[index+1]
		}
		part := New(descriptor, nil)
		part.disk, part.Floors, part.MeasuredByteCount = s.disk, s.Floors, byteCount
		part.Applied.MaxCommitTimestamp, part.Applied.MaxRequestMillis = s.Applied.MaxCommitTimestamp, s.Applied.MaxRequestMillis
		part.History, part.Load = s.History.Restrict(descriptor.GetSpan()), s.Load.restrictTo(descriptor.GetSpan())
		created[index] = part
	}
	whole.End = split.Keys[0]
	s.Region, s.MeasuredByteCount, s.MeasuredAtWrittenByteCount, s.hasUnsavedRegionState = whole, byteCount, s.Applied.WrittenByteCount, true
	s.History, s.Load = s.History.Restrict(stayingSpan), s.Load.restrictTo(stayingSpan)
	return created, nil
}
