package snapshot

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// Target is the replica that receives a snapshot.
type Target struct {
	Engine   engine.Engine
	Replaced *wire.Region // its descriptor, or nil if it is empty

	// For a resumable snapshot, Partial must be empty unless Partial.CanResume.
	Partial *Partial
	// ReplaceRows calls commit, which blocks until a piece has replaced the replica's rows.
	ReplaceRows func(commit func())
}

// stager keeps the chunks of one kind of snapshot.
type stager interface {
	// stageChunk reports false for a malformed chunk.
	stageChunk(*wire.SnapshotChunk) bool
	install(*format.LogState)
	discard()
}

// Receiver is one incoming transfer. The replica keeps its old state and log until Install. It is not safe for concurrent use.
type Receiver struct {
	// First is the first chunk, with the descriptor and the log position of the state that Install will store.
	First *wire.SnapshotChunk
	// Resumption belongs in the acknowledgement of the first chunk. It may be nil.
	Resumption *wire.SnapshotResumption

	limits   *Limits
	stager   stager
	sequence uint64
}

// NewReceiver starts the transfer of first. It returns nil if the node is receiving too many.
func NewReceiver(limits *Limits, target Target, first *wire.SnapshotChunk) *Receiver {
	if !limits.addTransfers(&limits.incomingCount, 1) {
		return nil
	}
	r := &Receiver{First: first, limits: limits}
	if !first.IsResumable {
		r.stager = newWholeStager(limits, target, first)
		return r
	}
	if stored := target.Partial.stored; stored != nil {
		r.First, r.Resumption = first.CloneVT(), &wire.SnapshotResumption{Index: stored.Index, EngineKey: stored.ResumeKey}
		r.First.Region, r.First.Message.Index, r.First.Message.LogTerm = stored.Region.ToWire(), stored.Index, stored.LogTerm
	}
	r.stager = &pieceStager{Target: target, first: r.First, maxPieceBytes: limits.PieceBytes}
	return r
}

// Receive stages the next chunk. It reports false for any other, and refuses one that comes too early or is malformed.
func (r *Receiver) Receive(chunk *wire.SnapshotChunk) (isNext, isRefused bool) {
	// After a delayed copy of the first chunk, the sender may have acted on the acknowledgement of another Receiver.
	hasOtherStart := chunk.Sequence == 2 && !proto.Equal(chunk.Resumption, r.Resumption)
	if chunk.Sequence != r.sequence+1 || hasOtherStart || !r.stager.stageChunk(chunk) {
		return false, chunk.Sequence > r.sequence
	}
	r.sequence = chunk.Sequence
	return true, false
}

// Install follows the last chunk. It replaces the replica's state and log in one step, and blocks until that is durable.
func (r *Receiver) Install(logState *format.LogState) { r.stager.install(logState) }

// Close releases the transfer's resources. The pieces of a resumable snapshot stay.
func (r *Receiver) Close() {
	r.stager.discard()
	r.limits.addTransfers(&r.limits.incomingCount, -1)
}

// keyChecker validates the keys of successive chunks.
type keyChecker struct {
	lastKey        []byte
	hasRegionState bool
}

// checkPairs reports whether the keys of chunk ascend, and lie in spans.
func (c *keyChecker) checkPairs(chunk *wire.SnapshotChunk, spans []kv.Span) bool {
	stateKey := keys.GetState(chunk.RegionId, keys.RegionState)
	return kv.PackedPairs(chunk.Pairs).IsValid(func(pair kv.Pair) bool {
		if bytes.Compare(pair.Key, c.lastKey) <= 0 || !slices.ContainsFunc(spans, func(span kv.Span) bool { return span.Contains(pair.Key) }) {
			return false
		}
		c.lastKey, c.hasRegionState = pair.Key, c.hasRegionState || bytes.Equal(pair.Key, stateKey)
		return true
	})
}
