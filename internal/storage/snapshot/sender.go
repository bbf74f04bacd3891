package snapshot

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
)

const (
	// resendInterval is how long a chunk may go unacknowledged before it is sent again.
	resendInterval = 500 * time.Millisecond
	// pollInterval is how often a Sender looks for room among the node's transfers.
	pollInterval = 50 * time.Millisecond
)

// Sender is one outgoing transfer, with one chunk in flight. It is not safe for concurrent use.
type Sender struct {
	Limits *Limits
	// Open returns the state to send, and the first chunk, which has no data. A recipient refuses that while it is
	// busy, and Raft tries again, so it must cost the accepted transfers nothing.
	Open func() (engine.Snapshot, *wire.SnapshotChunk)
	Send func(*wire.SnapshotChunk)

	source                           engine.Snapshot // nil until the transfer starts
	spans                            []kv.Span       // not yet read
	chunk                            *wire.SnapshotChunk
	isAcknowledged                   bool
	progressTime, sendTime, readTime time.Duration
}

// Advance sends what is due. It returns when it should be called again, or false if the transfer has timed out.
func (s *Sender) Advance(now time.Duration) (wakeTime time.Duration, isAlive bool) {
	switch {
	case s.source == nil && !s.Limits.addTransfers(&s.Limits.outgoingCount, 1):
		return now + pollInterval, true
	case s.source == nil:
		var first *wire.SnapshotChunk
		s.source, first = s.Open()
		s.spans = keys.GetReplicatedSpans(first.Region)
		s.startChunk(first, now)
	case !s.isAcknowledged && now-s.progressTime > Timeout:
		return 0, false
	case !s.isAcknowledged && now-s.sendTime >= resendInterval:
		s.sendTime = now
		s.Send(s.chunk)
	case s.isAcknowledged && now >= s.readTime:
		chunk := s.readChunk()
		s.readTime = s.Limits.reserveBytes(len(chunk.Pairs), now)
		s.startChunk(chunk, now)
	case s.isAcknowledged && now-s.sendTime >= Timeout/2: // at a low rate, the recipient would abandon the transfer
		s.startChunk(s.newEmptyChunk(), now)
	}
	if s.isAcknowledged {
		return min(s.readTime, s.sendTime+Timeout/2), true
	}
	return s.sendTime + resendInterval, true
}

func (s *Sender) newEmptyChunk() *wire.SnapshotChunk {
	return &wire.SnapshotChunk{RegionId: s.chunk.RegionId, TransferId: s.chunk.TransferId, Sequence: s.chunk.Sequence + 1}
}

func (s *Sender) readChunk() *wire.SnapshotChunk {
	var pairs kv.PackedPairs
	for len(s.spans) > 0 && len(pairs) < s.Limits.ChunkBytes {
		var resumeKey []byte
		disk.ScanReader(s.source, s.spans[0], func(key, value []byte) bool {
			if pairs = pairs.Append(kv.Pair{Key: key, Value: value}); len(pairs) >= s.Limits.ChunkBytes {
				resumeKey = kv.GetSuccessor(bytes.Clone(key))
			}
			return resumeKey == nil
		})
		if s.spans[0].Start = resumeKey; resumeKey == nil {
			s.spans = s.spans[1:]
		}
	}
	chunk := s.newEmptyChunk()
	chunk.Pairs, chunk.IsLast = pairs, len(s.spans) == 0
	return chunk
}

func (s *Sender) startChunk(chunk *wire.SnapshotChunk, now time.Duration) {
	s.chunk, s.isAcknowledged, s.progressTime, s.sendTime = chunk, false, now, now
	s.Send(chunk)
}

// ReceiveAck reports whether ack ends the transfer. Advance follows otherwise.
func (s *Sender) ReceiveAck(ack *wire.SnapshotAck) (hasEnded bool) {
	if s.chunk == nil || s.chunk.TransferId != ack.TransferId || s.chunk.Sequence != ack.Sequence {
		return false
	}
	s.isAcknowledged = true
	return ack.IsRefused || s.chunk.IsLast
}

// Close releases the transfer's resources.
func (s *Sender) Close() {
	if s.source != nil {
		_ = s.source.Close() // nothing was written through it
		s.Limits.addTransfers(&s.Limits.outgoingCount, -1)
	}
}
