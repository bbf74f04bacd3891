package peer

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

// A link delivers in order, so heartbeats and the messages of other regions would wait behind large appends and snapshots. Those travel as
// fragments instead, and only as many bytes are unacknowledged as the link carries in maxQueueDelay.
const (
	// DefaultFragmentBytes is the size of a fragment, and the size from which an append is fragmented.
	DefaultFragmentBytes = 64 << 10
	// A snapshot fills its link for long, during which even the longest round trips must stay below minLag. So it has smaller
	// fragments, a lower maxQueueDelay, and a window of at most maxChunkWindowGrowth times what has been in flight.
	maxChunkWindowGrowth = 2
	chunkFragmentDivisor = 4
	maxChunkQueueDelay   = maxQueueDelay / 2
	// maxQueueDelay is below minLag, so a busy link does not make its store count as lagging.
	maxQueueDelay  = 40 * time.Millisecond
	minWindowCount = 2 // of fragments
	maxWindowBytes = 16 << 20
	// The window falls only by a decay, since one late acknowledgement more often comes from a busy process than from a slower link.
	windowHalfLife = time.Second
	// Jitter, or a path that has become longer, looks like a queue, and would keep the window closed. So after a late acknowledgement
	// a snapshot drains its window, and a fragment of probeBytes measures the path. Appends do not, since a probe includes the queues
	// of other streams on its link, which would then add up to more than minLag.
	probeBytes = 1
	// Probes are apart by minProbeInterval, and by probeIntervalFactor round trips.
	minProbeInterval    = time.Second
	probeIntervalFactor = 20
	// fragmentTimeout is the time without an acknowledgement after which the fragments in flight count as lost.
	fragmentTimeout = downTicks * TickInterval
	// maxStreamBytes bounds the appends that wait for one peer, and the size of one. Raft repeats those that are dropped.
	maxStreamBytes = 128 << 20
)

// outgoingStream holds the appends to one boot of a peer that have yet to leave entirely.
type outgoingStream struct {
	appends fifo.Queue[*queuedAppend]
	// byRegionID has the same appends. Later appends of those regions must follow them, however small they are.
	byRegionID      map[uint64][]*queuedAppend
	queuedByteCount int
	// queuedChunks has the snapshot chunks among appends.
	queuedChunks map[*wire.SnapshotChunk]bool

	inFlight          fifo.Queue[sentFragment]
	inFlightByteCount int
	progressTime      time.Duration
	// windowBytes is the result of getWindow at windowTime.
	windowBytes float64
	windowTime  time.Duration
	// isProbing lasts from a late acknowledgement until that of its probe.
	isProbing     bool
	nextProbeTime time.Duration
	// probeRoundTrips are those of the last probes, or 0. The shorter one counts, so a pause of a process opens no window.
	probeRoundTrips [2]time.Duration
}

type queuedAppend struct {
	*wire.RaftMessage // nil if chunk is not
	chunk             *wire.SnapshotChunk
	encoded           []byte
	sentCount         int // of its bytes
}

type sentFragment struct {
	sequence  uint64
	byteCount int
	// windowByteCount is what was in flight with it, and so had arrived by its acknowledgement.
	windowByteCount int
	sendTime        time.Duration
	isSnapshotChunk bool
	isProbe         bool
}

// incomingStream assembles the append whose fragments are arriving.
type incomingStream struct {
	lastSequence uint64
	encoded      []byte // nil after a gap
}

func (t *Table) needsStream(p *Peer, message *wire.RaftMessage, byteCount int) bool {
	return raftpb.MessageType(message.Type) == raftpb.MsgApp && (byteCount >= t.config.FragmentBytes || len(p.outgoing.byRegionID[message.RegionId]) > 0) &&
		t.info.GetClusterVersion() >= clusterversion.Fragments
}

// addAppend drops a repetition of an append that is still waiting. Raft repeats a probe after each answer to a heartbeat.
func (s *outgoingStream) addAppend(message *wire.RaftMessage, encoded []byte) {
	isRepeated := func(other *queuedAppend) bool {
		return other.To == message.To && other.Term == message.Term && other.Index == message.Index && len(other.Entries) >= len(message.Entries) && len(message.Entries) > 0
	}
	if s.queuedByteCount+len(encoded) > maxStreamBytes || slices.ContainsFunc(s.byRegionID[message.RegionId], isRepeated) {
		return
	}
	if s.byRegionID == nil {
		s.byRegionID = map[uint64][]*queuedAppend{}
	}
	queued := &queuedAppend{RaftMessage: message, encoded: encoded}
	s.appends.Push(queued)
	s.byRegionID[message.RegionId] = append(s.byRegionID[message.RegionId], queued)
	s.queuedByteCount += len(encoded)
}

// addChunk drops a repetition of a chunk that is still waiting.
func (s *outgoingStream) addChunk(chunk *wire.SnapshotChunk, encoded []byte) {
	if s.queuedByteCount+len(encoded) > maxStreamBytes || s.queuedChunks[chunk] {
		return
	}
	if s.queuedChunks == nil {
		s.queuedChunks = map[*wire.SnapshotChunk]bool{}
	}
	s.appends.Push(&queuedAppend{chunk: chunk, encoded: encoded})
	s.queuedChunks[chunk], s.queuedByteCount = true, s.queuedByteCount+len(encoded)
}

func (s *outgoingStream) takeFragment(maxBytes int) *wire.Fragment {
	first := s.appends.GetFirst()
	fragment := &wire.Fragment{Data: first.encoded[first.sentCount:min(first.sentCount+maxBytes, len(first.encoded))], IsFirst: first.sentCount == 0}
	first.sentCount += len(fragment.Data)
	fragment.IsLast, fragment.IsSnapshotChunk = first.sentCount == len(first.encoded), first.chunk != nil
	if fragment.IsLast {
		s.appends.Pop()
		s.queuedByteCount -= len(first.encoded)
		if fragment.IsSnapshotChunk {
			delete(s.queuedChunks, first.chunk)
			return fragment
		}
		s.byRegionID[first.RegionId] = slices.Delete(s.byRegionID[first.RegionId], 0, 1)
		if len(s.byRegionID[first.RegionId]) == 0 {
			delete(s.byRegionID, first.RegionId)
		}
	}
	return fragment
}

func (s *outgoingStream) getWindow(now time.Duration) float64 {
	return s.windowBytes * math.Exp2(-float64(now-s.windowTime)/float64(windowHalfLife))
}

// sendFragments fills the window.
func (t *Table) sendFragments(p *Peer) {
	s, now := &p.outgoing, t.config.Host.Now()
	if s.inFlightByteCount == 0 || now-s.progressTime > fragmentTimeout {
		s.inFlight, s.inFlightByteCount, s.progressTime = fifo.Queue[sentFragment]{}, 0, now
	}
	for s.appends.GetLength() > 0 {
		fragmentBytes, windowBytes := t.config.FragmentBytes, int(s.getWindow(now))
		minWindowBytes, isChunk := minWindowCount*fragmentBytes, s.appends.GetFirst().chunk != nil
		// On a long path, the window grows by less than a fragment in a round trip.
		if isChunk || p.roundTrips.shortest > maxQueueDelay {
			fragmentBytes = max(1, fragmentBytes/chunkFragmentDivisor)
			if windowBytes += fragmentBytes - 1; isChunk {
				minWindowBytes = minWindowCount * fragmentBytes
			}
		}
		if s.inFlightByteCount+fragmentBytes > max(minWindowBytes, windowBytes) {
			return
		}
		isProbe := isChunk && s.isProbing
		if isProbe {
			if s.inFlightByteCount > 0 {
				return
			}
			fragmentBytes = probeBytes
		}
		if count := len(p.outbox); count > 0 && len(p.outbox[count-1].RaftMessages) > 0 {
			p.outboxByteCount = maxBatchBytes // the recipient handles the fragments of a batch first
		}
		fragment := s.takeFragment(fragmentBytes)
		p.lastFragmentSequence++
		fragment.Sequence = p.lastFragmentSequence
		s.inFlightByteCount += len(fragment.Data)
		s.inFlight.Push(sentFragment{fragment.Sequence, len(fragment.Data), s.inFlightByteCount, now, fragment.IsSnapshotChunk, isProbe})
		batch := t.getOutbox(p, len(fragment.Data))
		batch.Fragments = append(batch.Fragments, fragment)
	}
}

// receiveFragmentAck sizes the window by the rate at which the link has delivered, for baseRoundTrip and maxQueueDelay.
func (s *outgoingStream) receiveFragmentAck(sequence uint64, now, baseRoundTrip time.Duration) {
	for s.inFlight.GetLength() > 0 && s.inFlight.GetFirst().sequence <= sequence {
		sent := s.inFlight.Pop()
		roundTrip := float64(max(now-sent.sendTime, time.Microsecond))
		if sent.isProbe {
			s.isProbing, s.nextProbeTime = false, now+max(minProbeInterval, probeIntervalFactor*baseRoundTrip)
			s.probeRoundTrips = [...]time.Duration{s.probeRoundTrips[1], now - sent.sendTime}
		}
		growth := float64(baseRoundTrip+maxQueueDelay) / roundTrip
		if sent.isSnapshotChunk { // the link is idle before each chunk, and a shaper then passes a burst
			s.isProbing = s.isProbing || now >= s.nextProbeTime && now-sent.sendTime > baseRoundTrip+maxChunkQueueDelay
			pathRoundTrip := max(baseRoundTrip, slices.Min(s.probeRoundTrips[:]))
			growth = min(float64(pathRoundTrip+maxChunkQueueDelay)/roundTrip, maxChunkWindowGrowth)
		}
		sampleBytes := float64(sent.windowByteCount) * growth
		s.windowBytes, s.windowTime = min(maxWindowBytes, max(s.getWindow(now), sampleBytes)), now
		s.inFlightByteCount, s.progressTime = s.inFlightByteCount-sent.byteCount, now
	}
}

// addFragment returns the encoded message that fragment completes, or nil. A message that lacks a fragment is lost.
func (s *incomingStream) addFragment(fragment *wire.Fragment) []byte {
	switch {
	case fragment.Sequence <= s.lastSequence:
		return nil
	case fragment.IsFirst:
		s.encoded = slices.Clone(fragment.Data)
	case fragment.Sequence == s.lastSequence+1 && s.encoded != nil && len(s.encoded) < maxStreamBytes:
		s.encoded = append(s.encoded, fragment.Data...)
	default:
		s.encoded = nil
	}
	s.lastSequence = fragment.Sequence
	if !fragment.IsLast || s.encoded == nil {
		return nil
	}
	encoded := s.encoded
	s.encoded = nil
	return encoded
}

// receiveFragments adds the appends and snapshot chunks that a valid batch completes to it, and continues the stream to its sender.
func (t *Table) receiveFragments(p *Peer, batch *wire.PeerBatch, now time.Duration) {
	var completed []*wire.RaftMessage
	for _, fragment := range batch.Fragments {
		switch encoded := p.incoming.addFragment(fragment); {
		case encoded == nil:
		case fragment.IsSnapshotChunk:
			if chunk := new(wire.SnapshotChunk); chunk.UnmarshalVT(encoded) == nil {
				batch.SnapshotChunks = append(batch.SnapshotChunks, chunk)
			}
		default:
			if message := new(wire.RaftMessage); message.UnmarshalVT(encoded) == nil {
				completed = append(completed, message)
			}
		}
	}
	if len(batch.Fragments) > 0 {
		batch.RaftMessages = append(completed, batch.RaftMessages...)
		t.getOutbox(p, 0).FragmentAck = p.incoming.lastSequence
	}
	if batch.FragmentAck != 0 {
		p.outgoing.receiveFragmentAck(batch.FragmentAck, now, p.roundTrips.shortest)
		t.sendFragments(p)
	}
}

func (t *Table) tickStream(p *Peer) {
	switch {
	case p.outgoing.appends.GetLength() == 0:
	case p.IsLive():
		t.sendFragments(p)
	default:
		p.outgoing = outgoingStream{}
	}
}
