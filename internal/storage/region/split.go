package region

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

// ApplySplit shrinks the region to the keys below the first split key, and returns the first states
// of the new regions, which share its disk. No row moves.
//
// It fails while a prepare has keys in the part that leaves.
func (s *State) ApplySplit(split *format.Split) ([]*State, *wire.Failure) {
	return s.applySplit(split, false)
}

// applySplit accepts such prepares if dividesPrepares, unless they are incomplete or partly resolved.
func (s *State) applySplit(split *format.Split, dividesPrepares bool) ([]*State, *wire.Failure) {
	if failure := s.checkGeneration(split.Generation); failure != nil {
		return nil, failure
	}
	stayingSpan := kv.Span{Start: s.Region.Start, End: split.Keys[0]}
	leaving := slices.DeleteFunc(s.ListPrepares(), func(prepared *Prepared) bool {
		return !slices.ContainsFunc(prepared.Parts, func(part *Part) bool { return !IsInside(part.Prepare, stayingSpan) })
	})
	for _, prepared := range leaving {
		if !dividesPrepares || !prepared.IsComplete() || prepared.Parts[0].PartIndex > 0 {
			return nil, wire.NewFailure(wire.Failure_CONFLICT, "region %d has a prepared transaction beyond the split key", s.Region.Id)
		}
	}
	whole := s.Region.CloneVT()
	whole.Generation++
	s.divideBuckets(split.Keys)
	created := make([]*State, len(split.Keys))
	for index, key := range split.Keys {
		descriptor := whole.CloneVT()
		descriptor.Id, descriptor.Start = split.FirstRegionId+uint64(index), key
		if index+1 < len(split.Keys) {
			descriptor.End = split.Keys[index+1]
		}
		part := New(descriptor, nil)
		part.disk, part.Floors, part.SweepProgress, part.Buckets = s.disk, s.Floors, s.SweepProgress, s.listBuckets(descriptor.GetSpan())
		part.Applied.MaxCommitTimestamp, part.Applied.MaxRequestMillis = s.Applied.MaxCommitTimestamp, s.Applied.MaxRequestMillis
		part.History, part.Load = s.History.Restrict(descriptor.GetSpan()), s.Load.restrictTo(descriptor.GetSpan())
		part.sweepQueue, part.HasManualStart = s.restrictSweepQueue(descriptor.GetSpan()), split.IsManual
		created[index] = part
	}
	s.copyOutcomes(created, split.RetainedOutcomes)
	whole.End = split.Keys[0]
	s.Region, s.Buckets, s.hasUnsavedRegionState = whole, s.listBuckets(stayingSpan), true
	s.History, s.Load = s.History.Restrict(stayingSpan), s.Load.restrictTo(stayingSpan)
	s.sweepQueue = s.restrictSweepQueue(stayingSpan)
	for _, prepared := range leaving {
		s.dividePrepare(prepared, created)
	}
	return created, nil
}

// dividePrepare gives each of children its keys of prepared. The region keeps the prepare even if no key stays, since the other
// participants know only its id. A child polls the region for the outcome, and the region lists the child, so it keeps that outcome.
func (s *State) dividePrepare(prepared *Prepared, children []*State) {
	parts, participants := slices.Clone(prepared.Parts), prepared.Parts[0].Participants
	// A partial list leads to the region with the whole one, which a child has to list too; see wire.Watermarks.
	inherited := []*format.Participant{{RegionId: wire.UnlistedRegionID}}
	childIndex := len(participants)
	if participants[childIndex-1].RegionId == wire.UnlistedRegionID {
		childIndex--
		inherited = slices.DeleteFunc(slices.Clone(participants), func(p *format.Participant) bool { return p.IsChild || p.RegionId == s.Region.Id })
	}
	var storeIDs []uint64
	for _, replica := range s.Region.Replicas {
		storeIDs = append(storeIDs, replica.StoreId)
	}
	for _, child := range children {
		listed := append([]*format.Participant{{RegionId: s.Region.Id, StoreIds: storeIDs}, {RegionId: child.Region.Id}}, inherited...)
		restricted := restrictParts(parts, child.Region.GetSpan(), listed)
		if slices.ContainsFunc(restricted, func(part *Part) bool { return len(part.Reads)+len(part.Writes)+len(part.Records) > 0 }) {
			child.Prepares[prepared.ID] = &Prepared{ID: prepared.ID, Timestamp: prepared.Timestamp, Parts: restricted}
			participants = slices.Insert(slices.Clone(participants), childIndex, &format.Participant{RegionId: child.Region.Id, IsChild: true})
		}
	}
	s.removeParts(prepared, len(parts))
	for _, part := range restrictParts(parts, s.Region.GetSpan(), participants) {
		s.addPart(part)
	}
}

// restrictParts returns a copy of each of parts with only the keys of span. Only the first, whose list counts, gets participants.
func restrictParts(parts []*Part, span kv.Span, participants []*format.Participant) []*Part {
	restricted := make([]*Part, len(parts))
	for index, part := range parts {
		var reads kv.PackedSpans
		for read := range kv.PackedSpans(part.Reads).All() {
			if span.Overlaps(read) {
				reads = reads.Append(read.Intersect(span))
			}
		}
		writes := slices.DeleteFunc(slices.Collect(kv.PackedPairs(part.Writes).All()), func(write kv.Pair) bool { return !span.Contains(write.Key) })
		restricted[index] = &Part{isWritten: part.isWritten, Prepare: &format.Prepare{
			Id: part.Id, Timestamp: part.Timestamp, Priority: part.Priority, CatalogVersion: part.CatalogVersion,
			Participants: part.Participants, PartIndex: part.PartIndex, PartCount: part.PartCount, Reads: reads, Writes: kv.PackPairs(writes),
			GroupVersions: part.GroupVersions,
			Records:       slices.DeleteFunc(slices.Clone(part.Records), func(record *format.RequestRecord) bool { return !span.Contains(record.RoutingKey) }),
		}}
	}
	restricted[0].Participants = participants
	return restricted
}
