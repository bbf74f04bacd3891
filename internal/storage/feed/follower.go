package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/wire"
)

// Frames wait for a slow follower in the backlog, and not in its connection, where they would delay every
// reply. See journal/first-result-timeout.md.
const (
	// followerTimeout is how long a stream lasts without a wire.FollowFeed.
	followerTimeout = 5 * time.Second
	// windowDuration is how much newer a sent frame may be than the oldest unacknowledged one with writes.
	windowDuration = time.Second
	// A follower that is behind by more than maxBacklogAge or maxBacklogBytes gets an initial frame.
	maxBacklogAge   = 15 * time.Second
	maxBacklogBytes = 64 << 20 // encoded
)

type follower struct {
	address      string
	expiry       time.Duration
	needsInitial bool
	// initialSequence <= acknowledgedSequence <= sentSequence. An initial frame counts as acknowledged.
	initialSequence, acknowledgedSequence, sentSequence uint64
	// windowStart is the first unacknowledged frame with writes, or a lower bound of it.
	windowStart uint64
	// catchUpSequences holds, by request id, the sentSequence at each catch-up reply that may be in flight.
	catchUpSequences map[uint64]uint64
}

// backlog holds the consecutive frames that some follower has not acknowledged.
type backlog struct {
	frames    []publishedFrame
	byteCount int
}

type publishedFrame struct {
	*wire.FeedFrame
	time      time.Duration
	byteCount int
}

func (b *backlog) appendFrame(frame *wire.FeedFrame, now time.Duration) {
	byteCount := frame.SizeVT()
	b.frames, b.byteCount = append(b.frames, publishedFrame{frame, now, byteCount}), b.byteCount+byteCount
}

// findFrame returns nil if the frame has been discarded, or is not published yet.
func (b *backlog) findFrame(sequence uint64) *publishedFrame {
	if len(b.frames) == 0 || sequence < b.frames[0].Sequence || sequence > b.frames[len(b.frames)-1].Sequence {
		return nil
	}
	return &b.frames[sequence-b.frames[0].Sequence]
}

// discardFrames drops the frames up to sequence, and those beyond the limits.
func (b *backlog) discardFrames(sequence uint64, now time.Duration) {
	for len(b.frames) > 0 && (b.frames[0].Sequence <= sequence || now-b.frames[0].time > maxBacklogAge || b.byteCount > maxBacklogBytes) {
		b.byteCount -= b.frames[0].byteCount
		b.frames[0], b.frames = publishedFrame{}, b.frames[1:]
	}
}

func (p *Publisher) findFollower(address string) *follower {
	if index := slices.IndexFunc(p.followers, func(f *follower) bool { return f.address == address }); index >= 0 {
		return p.followers[index]
	}
	return nil
}

// Follow starts or extends a stream, and sends the frames that request asks for or makes room for. It
// reports whether the follower awaits an initial frame.
func (p *Publisher) Follow(address string, request *wire.FollowFeed, now time.Duration) bool {
	f := p.findFollower(address)
	if f == nil {
		f = &follower{address: address, needsInitial: true, catchUpSequences: map[uint64]uint64{}}
		p.followers = append(p.followers, f)
	}
	f.expiry, f.needsInitial = now+followerTimeout, f.needsInitial || request.GetRestart()
	if f.needsInitial {
		return true
	}
	var applied uint64
	if request.GetBootId() == p.bootID {
		applied = min(request.AppliedSequence, f.sentSequence)
	}
	hasProgressed := applied > f.acknowledgedSequence
	if hasProgressed {
		f.acknowledgedSequence = applied
		maps.DeleteFunc(f.catchUpSequences, func(_, sequence uint64) bool { return sequence < applied })
	}
	switch {
	case request.GetResendCount() > 0 && applied < f.initialSequence:
		f.needsInitial = true
	case request.GetResendCount() > 0 && applied == f.acknowledgedSequence:
		p.resendFrames(f, min(applied+uint64(request.ResendCount), f.sentSequence))
	case !hasProgressed && f.sentSequence < p.sequence:
		// The window is full, so no later frame would reveal that the last ones were lost.
		p.send(address, &wire.FeedFrame{BootId: p.bootID, Sequence: f.sentSequence, IsProbe: true})
	}
	p.sendFrames(f)
	return f.needsInitial
}

// resendFrames repeats the unacknowledged frames up to lastSequence.
func (p *Publisher) resendFrames(f *follower, lastSequence uint64) {
	for sequence := f.acknowledgedSequence + 1; sequence <= lastSequence; sequence++ {
		frame := p.backlog.findFrame(sequence)
		if frame == nil {
			f.needsInitial = true
			return
		}
		p.send(f.address, frame.FeedFrame)
	}
}

// sendFrames sends the frames that the window has room for.
func (p *Publisher) sendFrames(f *follower) {
	for !f.needsInitial && f.sentSequence < p.sequence {
		next := p.backlog.findFrame(f.sentSequence + 1)
		if next == nil {
			f.needsInitial = f.acknowledgedSequence == f.sentSequence
			return
		}
		if !p.isInWindow(f, next) {
			return
		}
		p.send(f.address, next.FeedFrame)
		f.sentSequence++
	}
}

func (p *Publisher) isInWindow(f *follower, next *publishedFrame) bool {
	if f.sentSequence-f.acknowledgedSequence >= wire.MaxUnacknowledgedFrameCount {
		return false
	}
	for f.windowStart = max(f.windowStart, f.acknowledgedSequence+1); f.windowStart <= f.sentSequence; f.windowStart++ {
		if first := p.backlog.findFrame(f.windowStart); first == nil || first.HasWrites() {
			return first != nil && next.time-first.time <= windowDuration
		}
	}
	return true
}

// AdmitCatchUp reports whether to answer a catch-up request. A repeated one is answered only after the
// follower has acknowledged a frame that was sent after the last reply, which shows that reply to be lost.
func (p *Publisher) AdmitCatchUp(address string, requestID uint64) bool {
	f := p.findFollower(address)
	if f == nil {
		return false // it will get an initial frame, which voids its catch-ups
	}
	_, isInFlight := f.catchUpSequences[requestID]
	if !isInFlight {
		f.catchUpSequences[requestID] = f.sentSequence
	}
	return !isInFlight
}
