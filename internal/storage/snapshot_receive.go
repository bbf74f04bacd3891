package storage

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/wire"
)

// incomingSnapshot is staged outside the engine. Until it is installed, in one atomic step, the
// replica keeps its old state and log.
type incomingSnapshot struct {
	replica      *replica
	first        *wire.SnapshotChunk
	replacedEnd  []byte // the replica's end key when the transfer began
	ingestion    engine.Ingestion
	sequence     uint64
	progressTime time.Duration
}

func (n *Node) receiveSnapshotChunk(p *peerLink, chunk *wire.SnapshotChunk) {
	outbox := n.getUrgentOutbox(p)
	ack := &wire.SnapshotAck{TransferId: chunk.TransferId, Sequence: chunk.Sequence}
	outbox.SnapshotAcks = append(outbox.SnapshotAcks, ack)
	var s *incomingSnapshot
	if index := slices.IndexFunc(n.transfer.incoming, func(s *incomingSnapshot) bool { return s.first.TransferId == chunk.TransferId }); index >= 0 {
		s = n.transfer.incoming[index]
	} else if chunk.Sequence == 1 {
		s = n.startIncomingSnapshot(p, chunk)
	}
	if s == nil || chunk.Sequence != s.sequence+1 {
		ack.IsRefused = s == nil || chunk.Sequence > s.sequence
		return
	}
	s.sequence, s.progressTime = chunk.Sequence, n.now
	for _, pair := range chunk.Pairs {
		disk.Check(s.ingestion.Set(pair.Key, pair.Value))
	}
	if !chunk.IsLast {
		return
	}
	r, header := s.replica, s.first.Message
	r.processAllReady()
	// If the replica has split during the transfer, the snapshot would erase the other parts.
	ack.IsRefused = r.isDestroyed || !bytes.Equal(r.getRegion().GetEnd(), s.replacedEnd) || n.findOverlap(s.first.Region) != nil
	if !ack.IsRefused {
		message := toRaftMessage(header, raftpb.MsgSnap)
		message.Snapshot = newRaftSnapshot(s.first.Region, header.Index, header.LogTerm)
		n.transfer.installing = s
		r.step(message)
		r.processAllReady()
		n.transfer.installing = nil
	}
	n.endIncomingSnapshot(s)
}

// startIncomingSnapshot returns nil to refuse the snapshot.
func (n *Node) startIncomingSnapshot(p *peerLink, first *wire.SnapshotChunk) *incomingSnapshot {
	r := n.getRecipient(p, first.Message)
	if r == nil || first.Region.GetId() != r.regionID {
		return nil
	}
	if r.state != nil && r.getAppliedIndex()+1 >= first.FirstLogIndex {
		// The leader's log suffices, as when the split that creates the region has been applied since the
		// leader asked. Raft answers an append below its commit index with that index.
		r.step(toRaftMessage(&wire.RaftMessage{From: first.Message.From, To: r.id, Term: first.Message.Term}, raftpb.MsgApp))
		return nil
	}
	if overlap := n.findOverlap(first.Region); overlap != nil {
		overlap.needsAudit = true // it has yet to apply a split, or was removed without hearing of it
		return nil
	}
	if index := slices.IndexFunc(n.transfer.incoming, func(s *incomingSnapshot) bool { return s.replica == r }); index >= 0 {
		n.endIncomingSnapshot(n.transfer.incoming[index])
	}
	if len(n.transfer.incoming) >= maxSnapshotCount {
		return nil
	}
	s := &incomingSnapshot{replica: r, first: first, replacedEnd: r.getRegion().GetEnd()}
	// A replica that missed splits is wider than the snapshot, and drops the rest as well.
	replaced := first.Region
	if bytes.Compare(s.replacedEnd, replaced.End) > 0 {
		replaced = r.state.Region
	}
	spans := append(keys.GetReplicatedSpans(replaced), keys.GetLogSpan(r.regionID), keys.GetLogStateSpan(r.regionID))
	slices.SortFunc(spans, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	var err error
	s.ingestion, err = n.config.Engine.NewIngestion(spans)
	disk.Check(err)
	if r.state == nil {
		s.ingestion = &batchIngestion{disk: n.disk, fallback: s.ingestion, maxBytes: maxBatchChunkCount * n.tuning.SnapshotChunkBytes}
	}
	n.transfer.incoming = append(n.transfer.incoming, s)
	return s
}

func (n *Node) endIncomingSnapshot(s *incomingSnapshot) {
	s.ingestion.Discard()
	n.transfer.incoming = removeElement(n.transfer.incoming, s)
}

// installSnapshot replaces the replica's state and log with the snapshot that Raft has accepted.
func (r *replica) installSnapshot(message *raftpb.Message) {
	n, metadata := r.node, message.Snapshot.Metadata
	logState := &wire.LogState{
		ReplicaId: r.id, Term: message.GetTerm(), Vote: message.GetVote(), Commit: metadata.GetIndex(),
		TruncatedIndex: metadata.GetIndex(), TruncatedTerm: metadata.GetTerm(),
	}
	encoded, err := logState.MarshalVT()
	disk.Check(err)
	ingestion := n.transfer.installing.ingestion
	disk.Check(ingestion.Set(keys.GetLogState(r.regionID), encoded))
	n.disk.Flush()
	disk.Check(ingestion.Commit())
	r.setState(raftlog.New(n.disk, r.regionID, logState), region.Load(n.disk, r.regionID))
	r.requireSync()
	r.keepTicking()
}

// maxBatchChunkCount is the size, in full chunks, of the largest snapshot that is an ordinary write.
const maxBatchChunkCount = 16

// batchIngestion installs a small snapshot into empty spans as an ordinary write. An ingestion would
// block the loop for five files and their syncs, and make the engine flush its memtable.
type batchIngestion struct {
	disk                *disk.Disk
	fallback            engine.Ingestion // takes over once byteCount exceeds maxBytes
	pairs               []kv.Pair
	byteCount, maxBytes int
}

func (b *batchIngestion) Set(key, value []byte) error {
	b.pairs = append(b.pairs, kv.Pair{Key: key, Value: value})
	if b.byteCount += len(key) + len(value); b.byteCount <= b.maxBytes {
		return nil
	}
	for _, pair := range b.pairs {
		if err := b.fallback.Set(pair.Key, pair.Value); err != nil {
			return err
		}
	}
	b.pairs = b.pairs[:0]
	return nil
}

func (b *batchIngestion) Commit() error {
	if b.byteCount > b.maxBytes {
		return b.fallback.Commit()
	}
	for _, pair := range b.pairs {
		b.disk.Set(pair.Key, pair.Value)
	}
	return nil
}

func (b *batchIngestion) Discard() { b.fallback.Discard() }
