package snapshot

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// Partial is what a replica has stored of a resumable snapshot, which may be nothing. It outlasts transfers and restarts.
//
// It must be discarded before the replica applies an entry. That entry could write a version whose tombstone the pieces lack, because
// their sender has swept both, and the snapshot's state would then skip the entry of the tombstone.
type Partial struct {
	disk     *disk.Disk
	regionID uint64
	stored   *format.PartialSnapshot // or nil
}

// NewPartial returns an empty Partial that writes to d.
func NewPartial(d *disk.Disk, regionID uint64) Partial { return Partial{disk: d, regionID: regionID} }

// Load reads what an earlier run of the store has left.
func (p *Partial) Load() {
	if stored := (&format.PartialSnapshot{}); p.disk.Load(keys.GetPartialSnapshot(p.regionID), stored) {
		p.stored = stored
	}
}

// IsEmpty reports whether nothing is stored.
func (p *Partial) IsEmpty() bool { return p.stored == nil }

// GetRegion returns the descriptor of the snapshot, or nil if IsEmpty.
func (p *Partial) GetRegion() *wire.Region {
	if p.IsEmpty() {
		return nil
	}
	return p.stored.Region.ToWire()
}

// CanResume reports whether the sender of first has applied the stored state's index, and has the log after it and all of its keys.
func (p *Partial) CanResume(first *wire.SnapshotChunk) bool {
	return !p.IsEmpty() && first.IsResumable && first.FirstLogIndex <= p.stored.Index+1 && p.stored.Index <= first.Message.Index &&
		bytes.Equal(first.Region.End, p.stored.Region.End)
}

// Discard forgets the snapshot. The rows of its pieces stay.
func (p *Partial) Discard() { p.deleteKeys(p.disk) }

func (p *Partial) deleteKeys(d *disk.Disk) {
	d.Delete(keys.GetPartialSnapshot(p.regionID))
	d.Delete(keys.GetPartialSnapshotState(p.regionID))
	p.stored = nil
}

func (p *Partial) setResumeKey(resumeKey []byte) {
	p.stored.ResumeKey = resumeKey
	p.disk.Put(keys.GetPartialSnapshot(p.regionID), p.stored)
}

// pieceStager adds the chunks of a resumable snapshot to its Partial.
type pieceStager struct {
	Target
	keyChecker
	first         *wire.SnapshotChunk
	maxPieceBytes int
	statePairs    kv.PackedPairs   // until the state is complete
	piece         engine.Ingestion // or nil
	pieceBytes    int
}

func (s *pieceStager) stageChunk(chunk *wire.SnapshotChunk) bool {
	if s.Partial.IsEmpty() {
		return s.stageState(chunk)
	}
	return s.stageRows(chunk)
}

func (s *pieceStager) stageState(chunk *wire.SnapshotChunk) bool {
	if !s.checkPairs(chunk, []kv.Span{keys.GetStateSpan(s.first.RegionId)}) || chunk.IsLast || chunk.EndsState && !s.hasRegionState {
		return false
	}
	s.statePairs = append(s.statePairs, chunk.Pairs...)
	if chunk.EndsState {
		header := s.first.Message
		s.Partial.disk.Set(keys.GetPartialSnapshotState(s.first.RegionId), s.statePairs)
		s.Partial.stored = &format.PartialSnapshot{Region: format.NewRegion(s.first.Region), Index: header.Index, LogTerm: header.LogTerm}
		s.Partial.setResumeKey(nil)
		s.statePairs, s.lastKey = nil, nil
	}
	return true
}

func (s *pieceStager) stageRows(chunk *wire.SnapshotChunk) bool {
	spans := listRowSpans(s.first.Region.GetSpan(), s.Partial.stored.ResumeKey)
	if !s.checkPairs(chunk, spans) {
		return false
	}
	if len(spans) == 0 { // an earlier transfer ended just before Install
		return true
	}
	if s.piece == nil {
		var err error
		s.piece, err = s.Engine.NewIngestion(spans)
		disk.Check(err)
	}
	for pair := range kv.PackedPairs(chunk.Pairs).All() {
		disk.Check(s.piece.Set(pair.Key, pair.Value))
	}
	s.pieceBytes += len(chunk.Pairs)
	if chunk.IsLast {
		s.commitPiece(spans[len(spans)-1].End)
	} else if s.pieceBytes >= s.maxPieceBytes {
		s.commitPiece(kv.GetSuccessor(bytes.Clone(s.lastKey)))
	}
	return true
}

// commitPiece does not sync the new resume key. A crash that loses it only repeats the piece.
func (s *pieceStager) commitPiece(end []byte) {
	s.piece.Truncate(end)
	s.Partial.disk.Flush() // so that the Partial, by which a restart finds the rows, is durable before them
	s.ReplaceRows(func() { disk.Check(s.piece.Commit()) })
	s.Partial.setResumeKey(end)
	s.piece, s.pieceBytes = nil, 0
}

func (s *pieceStager) install(logState *format.LogState) {
	d, regionID := disk.New(s.Engine), s.first.RegionId
	statePairs, err := s.Engine.Get(keys.GetPartialSnapshotState(regionID))
	disk.Check(err)
	obsolete := []kv.Span{keys.GetLogSpan(regionID), keys.GetStateSpan(regionID)}
	if end := s.first.Region.End; bytes.Compare(s.Replaced.GetEnd(), end) > 0 { // the replica has missed splits
		obsolete = append(obsolete, listRowSpans(kv.Span{Start: end, End: s.Replaced.End}, nil)...)
	}
	for _, span := range obsolete {
		d.DeleteRange(span.Start, span.End)
	}
	s.Partial.deleteKeys(d)
	d.Put(keys.GetLogState(regionID), logState)
	writeDurably(d, statePairs)
}

func (s *pieceStager) discard() {
	if s.piece != nil {
		s.piece.Discard()
	}
}
