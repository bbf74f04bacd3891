package snapshot

import (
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

// Sender is one outgoing transfer. It reads the next chunk while one is in flight. It is not safe for concurrent use.
type Sender struct {
	Limits *Limits
	// Open returns an engine that has the region's checkpoint, and the first chunk, which has no data. A recipient refuses that
	// chunk while it is busy, and Raft tries again, so it must cost the accepted transfers nothing.
	Open func() (engine.Engine, *wire.SnapshotChunk)
	// MaxCommitTimestamp must be that of the checkpoint once Open has returned. A resumable snapshot omits later versions, which the log
	// brings. Otherwise it would never pass a key at which rows are appended faster than it sends them.
	MaxCommitTimestamp kv.Timestamp
	Send               func(*wire.SnapshotChunk)
	// StartRead runs read on another task, and then onDone on the sender's task. Advance follows.
	StartRead func(read func() error, onDone func())

	store      engine.Engine
	first      *wire.SnapshotChunk // nil until the transfer starts
	isAccepted bool
	resumption *wire.SnapshotResumption // or nil

	source    *source
	isReading bool
	// isSourceState is set while source is the state of a resumable snapshot.
	isSourceState bool

	sent, next                           *wire.SnapshotChunk // next may be nil
	isAcknowledged, isClosed             bool
	progressTime, sendTime, nextSendTime time.Duration
}

// GetRetainedLogIndex returns the index of the recipient's state once it has accepted a resumable snapshot, and otherwise 0.
func (s *Sender) GetRetainedLogIndex() uint64 {
	switch {
	case !s.isAccepted || !s.IsResumable():
		return 0
	case s.resumption != nil:
		return s.resumption.Index
	}
	return s.first.Message.Index
}

// IsResumable reports whether the transfer has started, and reads the current rows. It must then end before the region splits.
func (s *Sender) IsResumable() bool { return s.first.GetIsResumable() }

// Advance sends what is due. It returns when it should be called again, or false if the transfer has timed out.
func (s *Sender) Advance(now time.Duration) (wakeTime time.Duration, isAlive bool) {
	switch {
	case s.first == nil && !s.Limits.addTransfers(&s.Limits.outgoingCount, 1):
		return now + pollInterval, true
	case s.first == nil:
		s.openSource()
		s.startChunk(s.first, now)
	case !s.isAcknowledged && now-s.progressTime > Timeout:
		return 0, false
	case !s.isAcknowledged && now-s.sendTime >= resendInterval:
		s.sendTime = now
		s.Send(s.sent)
	case s.isAcknowledged && s.next != nil && now >= s.nextSendTime:
		s.nextSendTime = s.Limits.reserveBytes(len(s.next.Pairs), now)
		s.startNextChunk(s.next, now)
		s.next = nil
	case s.isAcknowledged && now-s.sendTime >= Timeout/2: // at a low rate, the recipient would abandon the transfer
		s.startNextChunk(&wire.SnapshotChunk{}, now)
	}
	if s.isAccepted && s.next == nil && !s.isReading && !s.sent.IsLast {
		s.readNextChunk()
	}
	switch {
	case !s.isAcknowledged:
		return s.sendTime + resendInterval, true
	case s.next == nil:
		return s.sendTime + Timeout/2, true
	}
	return min(s.nextSendTime, s.sendTime+Timeout/2), true
}

func (s *Sender) openSource() {
	s.store, s.first = s.Open()
	spans := keys.GetReplicatedSpans(s.first.Region)
	if s.IsResumable() {
		spans, s.isSourceState = []kv.Span{keys.GetStateSpan(s.first.RegionId)}, true
	}
	s.source = newPinnedSource(s.store, spans)
}

func (s *Sender) switchToRows() {
	s.source.release()
	s.source, s.isSourceState = newLiveSource(s.store, listRowSpans(s.first.Region.GetSpan(), s.resumption.GetEngineKey()), s.MaxCommitTimestamp), false
}

func (s *Sender) readNextChunk() {
	chunk, source := &wire.SnapshotChunk{}, s.source
	s.isReading = true
	source.retain()
	s.StartRead(func() (err error) {
		defer disk.Recover(&err)
		defer source.release()
		chunk.Pairs = source.readPairs(s.Limits.ChunkBytes)
		return nil
	}, func() {
		s.isReading, s.next = false, chunk
		switch {
		case s.isClosed || len(source.spans) > 0:
		case s.isSourceState:
			chunk.EndsState = true
			s.switchToRows()
		default:
			chunk.IsLast = true
		}
	})
}

func (s *Sender) startNextChunk(chunk *wire.SnapshotChunk, now time.Duration) {
	chunk.RegionId, chunk.TransferId, chunk.Sequence = s.first.RegionId, s.first.TransferId, s.sent.Sequence+1
	if s.sent == s.first {
		chunk.Resumption = s.resumption
	}
	s.startChunk(chunk, now)
}

func (s *Sender) startChunk(chunk *wire.SnapshotChunk, now time.Duration) {
	s.sent, s.isAcknowledged, s.progressTime, s.sendTime = chunk, false, now, now
	s.Send(chunk)
}

// ReceiveAck reports whether ack ends the transfer. Advance follows otherwise.
func (s *Sender) ReceiveAck(ack *wire.SnapshotAck) (hasEnded bool) {
	if s.sent == nil || s.sent.TransferId != ack.TransferId || s.sent.Sequence != ack.Sequence {
		return false
	}
	if !s.isAccepted && s.IsResumable() && ack.Resumption != nil {
		s.resumption = ack.Resumption
		s.switchToRows()
	}
	s.isAcknowledged, s.isAccepted = true, true
	return ack.IsRefused || s.sent.IsLast
}

// Close releases the transfer's resources.
func (s *Sender) Close() {
	s.isClosed = true
	if s.first != nil {
		s.source.release()
		s.Limits.addTransfers(&s.Limits.outgoingCount, -1)
	}
}
