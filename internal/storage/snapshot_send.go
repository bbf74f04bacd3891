package storage

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/wire"
)

const (
	// maxSnapshotCount bounds the snapshots that a node sends, and those that it receives, at once.
	maxSnapshotCount = 8
	// chunkResendInterval is how long a chunk may go unacknowledged before it is sent again.
	chunkResendInterval = 500 * time.Millisecond
	// snapshotTimeout abandons a transfer that has made no progress.
	snapshotTimeout = 10 * time.Second
)

// snapshotTransfers holds the snapshots in progress, in both directions.
type snapshotTransfers struct {
	outgoing []*outgoingSnapshot // the first maxSnapshotCount run
	incoming []*incomingSnapshot
	// byteBudget may be negative; no chunk is read until ticks have refilled it.
	byteBudget int
	rate       snapshotRate
	// installing is the complete snapshot that is being stepped into Raft.
	installing *incomingSnapshot
}

type outgoingSnapshot struct {
	replica   *replica
	term      uint64
	replicaID uint64 // the recipient's
	peer      *peerLink

	source       engine.Snapshot // nil until the transfer starts
	spans        []kv.Span       // not yet read
	chunk        *wire.SnapshotChunk
	isAcked      bool
	progressTime time.Duration
	sendTime     time.Duration
}

func (n *Node) queueSnapshot(r *replica, replicaID uint64) {
	n.transfer.outgoing = append(n.transfer.outgoing, &outgoingSnapshot{replica: r, term: r.term, replicaID: replicaID, peer: r.findPeer(replicaID), isAcked: true})
	n.advanceSnapshots()
}

func (n *Node) tickSnapshots() {
	refill := int(float64(n.tuning.SnapshotBytesPerSecond) * peer.TickInterval.Seconds() * n.transfer.rate.advanceTick(len(n.transfer.outgoing) > 0))
	n.transfer.byteBudget = min(n.transfer.byteBudget+refill, refill)
	for _, s := range slices.Clone(n.transfer.outgoing) {
		r := s.replica
		switch {
		case !s.isNeeded() || !s.isAcked && n.now-s.progressTime > snapshotTimeout:
			n.endOutgoingSnapshot(s, raft.SnapshotFailure)
		case !s.isAcked && n.now-s.sendTime > chunkResendInterval:
			n.sendChunk(s)
		case s.isAcked && s.source != nil && n.now-s.sendTime > snapshotTimeout/2:
			// At a low rate, the recipient would abandon a transfer that waits for its turn.
			n.startChunk(s, s.newEmptyChunk())
		case r.operation != nil:
			r.operation.progressTime = n.now
		}
	}
	n.advanceSnapshots()
	for _, s := range slices.Clone(n.transfer.incoming) {
		if n.now-s.progressTime > snapshotTimeout {
			n.endIncomingSnapshot(s)
		}
	}
}

func (s *outgoingSnapshot) isNeeded() bool {
	r := s.replica
	return !r.isDestroyed && r.role == raft.StateLeader && r.term == s.term && r.findMemberByID(s.replicaID) != nil && s.peer.IsLive()
}

// advanceSnapshots sends the next chunk of each running transfer whose last one is acknowledged.
func (n *Node) advanceSnapshots() {
	running := n.transfer.outgoing[:min(len(n.transfer.outgoing), maxSnapshotCount)]
	for range running {
		// The transfer that has waited longest goes first, so that a large one starves no other.
		var next *outgoingSnapshot
		for _, s := range running {
			if s.isAcked && s.isNeeded() && (next == nil || s.sendTime < next.sendTime) {
				next = s
			}
		}
		if next == nil || n.transfer.byteBudget < 0 {
			return
		}
		if next.source == nil {
			n.startChunk(next, n.openSnapshot(next))
		} else {
			n.startChunk(next, n.readChunk(next))
		}
	}
}

// openSnapshot returns the first chunk, which has no data. A recipient refuses it while it is busy, and
// Raft tries again, so it must take nothing of byteBudget from the accepted transfers.
func (n *Node) openSnapshot(s *outgoingSnapshot) *wire.SnapshotChunk {
	r := s.replica
	s.source, s.spans = n.disk.Flush().NewSnapshot(), keys.GetReplicatedSpans(r.state.Region)
	return &wire.SnapshotChunk{
		TransferId: n.newRandomID(), Sequence: 1, Region: r.state.Region, FirstLogIndex: r.log.State.TruncatedIndex + 1,
		Message: &wire.RaftMessage{RegionId: r.regionID, From: r.id, To: s.replicaID, Term: s.term, Index: r.getAppliedIndex(), LogTerm: r.getAppliedTerm()},
	}
}

func (s *outgoingSnapshot) newEmptyChunk() *wire.SnapshotChunk {
	return &wire.SnapshotChunk{TransferId: s.chunk.TransferId, Sequence: s.chunk.Sequence + 1}
}

func (n *Node) readChunk(s *outgoingSnapshot) *wire.SnapshotChunk {
	chunk, byteCount := s.newEmptyChunk(), 0
	for len(s.spans) > 0 && byteCount < n.tuning.SnapshotChunkBytes {
		disk.ScanReader(s.source, s.spans[0], func(key, value []byte) bool {
			chunk.Pairs = append(chunk.Pairs, &wire.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			byteCount += len(key) + len(value)
			return byteCount < n.tuning.SnapshotChunkBytes
		})
		if byteCount < n.tuning.SnapshotChunkBytes {
			s.spans = s.spans[1:]
		} else {
			s.spans[0].Start = kv.GetSuccessor(chunk.Pairs[len(chunk.Pairs)-1].Key)
		}
	}
	chunk.IsLast = len(s.spans) == 0
	n.transfer.byteBudget -= byteCount
	n.metrics.snapshotBytes.Add(float64(byteCount))
	return chunk
}

func (n *Node) startChunk(s *outgoingSnapshot, chunk *wire.SnapshotChunk) {
	s.chunk, s.isAcked, s.progressTime = chunk, false, n.now
	n.sendChunk(s)
}

func (n *Node) sendChunk(s *outgoingSnapshot) {
	s.sendTime = n.now
	outbox := n.getUrgentOutbox(s.peer)
	outbox.SnapshotChunks = append(outbox.SnapshotChunks, s.chunk)
}

func (n *Node) receiveSnapshotAck(ack *wire.SnapshotAck) {
	index := slices.IndexFunc(n.transfer.outgoing, func(s *outgoingSnapshot) bool {
		return s.chunk != nil && s.chunk.TransferId == ack.TransferId && s.chunk.Sequence == ack.Sequence
	})
	if index < 0 {
		return
	}
	switch s := n.transfer.outgoing[index]; {
	case ack.IsRefused:
		n.endOutgoingSnapshot(s, raft.SnapshotFailure)
	case s.chunk.IsLast:
		n.endOutgoingSnapshot(s, raft.SnapshotFinish)
	default:
		s.isAcked = true
	}
	n.advanceSnapshots()
}

func (n *Node) endOutgoingSnapshot(s *outgoingSnapshot, status raft.SnapshotStatus) {
	n.transfer.outgoing = removeElement(n.transfer.outgoing, s)
	if s.source != nil {
		disk.Check(s.source.Close())
	}
	if r := s.replica; !r.isDestroyed && r.term == s.term {
		r.raft.ReportSnapshot(s.replicaID, status)
		r.keepTicking()
	}
}

// abortSnapshots releases the engine resources of all transfers when the node stops.
func (n *Node) abortSnapshots() {
	for _, s := range n.transfer.outgoing {
		if s.source != nil {
			_ = s.source.Close() // nothing was written through it
		}
	}
	for _, s := range n.transfer.incoming {
		s.ingestion.Discard()
	}
}
