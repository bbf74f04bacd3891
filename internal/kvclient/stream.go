package kvclient

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	keepaliveInterval = time.Second
	// silenceTimeout is a few of a node's idle frame intervals.
	silenceTimeout = 400 * time.Millisecond
	// acknowledgmentMicroseconds is how far a stream's stamps pass a frame with writes before that is
	// acknowledged: a quarter of the node's window. A backlog is thus acknowledged as fast as it arrives.
	acknowledgmentMicroseconds = 250_000
	// maxResendCount bounds the frames that one request asks for again. They may only be delayed.
	maxResendCount = 16
)

// stream is the feed of one storage node.
type stream struct {
	address string // immutable
	index   int    // immutable; of its source in the frontier

	isMember    bool // the newest ClusterInfo has a store at address
	isReachable bool
	pathVersion uint64
	// lossCount rises whenever requests in flight to the node were probably lost.
	lossCount uint64
	// extraPrepareTimeout grows while the node answers slowly, and shrinks when it is fast again.
	extraPrepareTimeout time.Duration

	hasInitialFrame bool
	isPeriodic      bool // of the last frame
	bootID          uint64
	sequence        uint64
	highestSequence uint64 // that the node is known to have sent
	earlyFrames     []*wire.FeedFrame
	routes          map[uint64]*route // by region id
	holds           []*wire.Hold

	needsRestart   bool
	frameTime      time.Duration
	catchUpTime    time.Duration // of the last reply to a catch-up
	restartBackoff backoff
	resendBackoff  backoff
	resendSequence uint64        // of the last frame that was asked for again
	followTime     time.Duration // of the last FollowFeed
	// unacknowledgedTimestamp is the stamp of the first frame with writes after acknowledgedSequence, or 0.
	unacknowledgedTimestamp kv.Timestamp
	acknowledgedSequence    uint64
	// One request for progress is in flight at a time. It ends when a frame reaches requestedTimestamp.
	requestedTimestamp kv.Timestamp
	neededTimestamp    kv.Timestamp
}

// receiveFrame applies frames in sequence, and asks again for missing ones. Until a gap is closed,
// the stream's routes stay usable and its frontier stays where it is.
func (f *follower) receiveFrame(from string, frame *wire.FeedFrame, now time.Duration) {
	stream := f.streamsByAddress[from]
	if stream == nil || !stream.isMember {
		return
	}
	isSameBoot := stream.hasInitialFrame && frame.BootId == stream.bootID
	switch {
	case isSameBoot && frame.Sequence <= stream.sequence:
		return
	case frame.IsProbe || !frame.IsInitial && (!isSameBoot || frame.Sequence != stream.sequence+1):
		stream.recordGap(frame, isSameBoot)
	default:
		for ; frame != nil; frame = stream.takeNextFrame() {
			f.applyFrame(stream, frame, now)
		}
		stream.frameTime, stream.needsRestart = now, false
	}
	f.sendFollow(stream, now)
}

// recordGap handles a frame that cannot be applied yet, or a probe.
func (s *stream) recordGap(frame *wire.FeedFrame, isSameBoot bool) {
	if isSameBoot {
		s.highestSequence = max(s.highestSequence, frame.Sequence)
	} else {
		s.needsRestart = true
	}
	isCopy := func(early *wire.FeedFrame) bool {
		return early.BootId == frame.BootId && early.Sequence == frame.Sequence
	}
	if frame.IsProbe || slices.ContainsFunc(s.earlyFrames, isCopy) {
		return
	}
	if len(s.earlyFrames) == wire.MaxUnacknowledgedFrameCount { // only with frames of several boots, or after a lost initial frame
		s.earlyFrames = slices.Delete(s.earlyFrames, 0, 1)
	}
	s.earlyFrames = append(s.earlyFrames, frame)
}

// countMissingFrames returns the length of the gap after the last applied frame.
func (s *stream) countMissingFrames() uint64 {
	lastMissing := max(s.highestSequence, s.sequence)
	for _, early := range s.earlyFrames {
		if early.BootId == s.bootID && early.Sequence > s.sequence {
			lastMissing = min(lastMissing, early.Sequence-1)
		}
	}
	return lastMissing - s.sequence
}

// takeNextFrame returns the early frame that follows the last applied one, or nil.
func (s *stream) takeNextFrame() *wire.FeedFrame {
	var next *wire.FeedFrame
	s.earlyFrames = slices.DeleteFunc(s.earlyFrames, func(early *wire.FeedFrame) bool {
		if early.BootId == s.bootID && early.Sequence == s.sequence+1 {
			next = early
		}
		return early.BootId != s.bootID || early.Sequence <= s.sequence+1
	})
	return next
}

func (f *follower) applyFrame(stream *stream, frame *wire.FeedFrame, now time.Duration) {
	if frame.IsInitial {
		if stream.hasInitialFrame {
			f.metrics.feedRestarts.Inc()
			if frame.BootId != stream.bootID {
				stream.lossCount++
			}
		}
		f.resetStream(stream)
		stream.restartBackoff.delay = 0
	}
	stream.hasInitialFrame, stream.bootID, stream.sequence = true, frame.BootId, frame.Sequence
	stream.isPeriodic = frame.BatchIntervalMicros > 0
	if stream.unacknowledgedTimestamp == 0 && frame.HasWrites() {
		stream.unacknowledgedTimestamp = frame.Stamp.GetTimestamp()
	}
	for _, regionID := range frame.WithdrawnRegionIds {
		f.withdrawRegion(stream, regionID)
	}
	for _, announcement := range frame.Announcements {
		f.announceRegion(stream, announcement, now)
	}
	f.queueCommits(frame.Commits)
	f.receivePrepareNotices(stream, frame.PrepareNotices, now)

	previous := f.table.sources[stream.index]
	next := &source{timestamp: frame.Stamp.GetTimestamp(), holds: previous.holds}
	if len(frame.ReleasedHoldIds) > 0 || len(frame.Holds) > 0 {
		f.updateHolds(stream, frame, previous.timestamp)
		next.holds = newHoldIndex(stream.holds)
	}
	f.table.sources[stream.index], f.highestResolved = next, max(f.highestResolved, next.timestamp)
	f.observeStamp(frame.Stamp.ToKV())
	f.hasUpdate = true
}

// resetStream withdraws everything that the stream has announced.
func (f *follower) resetStream(stream *stream) {
	for _, regionID := range slices.Sorted(maps.Keys(stream.routes)) {
		f.withdrawRegion(stream, regionID)
	}
	stream.hasInitialFrame, stream.holds, stream.requestedTimestamp = false, nil, 0
	stream.highestSequence, stream.resendSequence = 0, 0
	f.table.sources[stream.index] = &source{}
}

func (f *follower) withdrawRegion(stream *stream, regionID uint64) {
	if withdrawn := stream.routes[regionID]; withdrawn != nil {
		delete(stream.routes, regionID)
		f.table.withdrawRoute(withdrawn)
		f.haveRoutesChanged = true
	}
}

func (f *follower) announceRegion(stream *stream, announcement *wire.Announcement, now time.Duration) {
	region := announcement.Region
	f.withdrawRegion(stream, region.GetId())
	added := &route{region: region, term: announcement.Term, stream: stream, announcementID: announcement.Id}
	if !isValidRange(region.GetSpan()) || !f.table.addRoute(added) {
		return
	}
	stream.routes[region.Id] = added
	f.regionStarts[region.Id] = region.Start
	f.haveRoutesChanged = true
	if f.isFollowing {
		f.startCatchUp(added, now)
	}
}

func isValidRange(span kv.Span) bool {
	return KeySpace.Covers(span) && bytes.Compare(span.Start, span.End) < 0
}

// updateHolds runs while the previous frame's source, at previousTimestamp, is still in the table.
func (f *follower) updateHolds(stream *stream, frame *wire.FeedFrame, previousTimestamp kv.Timestamp) {
	removedIDs := slices.Clone(frame.ReleasedHoldIds)
	for _, hold := range frame.Holds {
		removedIDs = append(removedIDs, hold.Id)
		if held := stream.routes[hold.RegionId]; held != nil && hold.Bound < previousTimestamp {
			f.table.raiseFloors(held.region.GetSpan())
		}
	}
	slices.Sort(removedIDs)
	stream.holds = slices.DeleteFunc(stream.holds, func(hold *wire.Hold) bool {
		_, isRemoved := slices.BinarySearch(removedIDs, hold.Id)
		return isRemoved
	})
	for _, hold := range frame.Holds {
		if !f.outcomes.isObsolete(hold) {
			stream.holds = append(stream.holds, hold)
		}
	}
}

// sendFollow sends a FollowFeed if the stream needs a restart, missing frames, progress, an acknowledgment or
// a keepalive.
func (f *follower) sendFollow(stream *stream, now time.Duration) {
	resolved := f.table.sources[stream.index].timestamp
	needsRestart := stream.needsRestart && stream.isReachable && now >= stream.restartBackoff.retryTime
	if stream.sequence >= stream.resendSequence {
		stream.resendBackoff = backoff{}
	}
	needsResend := stream.highestSequence > stream.sequence && stream.isReachable && now >= stream.resendBackoff.retryTime
	needsAcknowledgment := stream.unacknowledgedTimestamp != 0 && resolved >= stream.unacknowledgedTimestamp+acknowledgmentMicroseconds ||
		stream.sequence >= stream.acknowledgedSequence+wire.MaxUnacknowledgedFrameCount/4
	needsProgress := !stream.isPeriodic && stream.neededTimestamp > resolved && stream.requestedTimestamp <= resolved
	// Silence asks for no restart, since the frames may only be queued on a slow link. A node that has
	// forgotten the stream answers a keepalive with an initial frame, and a later frame reveals a gap.
	interval := keepaliveInterval
	if stream.isReachable && now-stream.frameTime > silenceTimeout {
		interval = minBackoffDelay
	}
	if !stream.isMember || !needsRestart && !needsResend && !needsProgress && !needsAcknowledgment && now < stream.followTime+interval {
		return
	}
	request := &wire.FollowFeed{Restart: needsRestart}
	if needsRestart {
		stream.restartBackoff.recordAttempt(now)
	}
	if needsResend {
		count := min(stream.countMissingFrames(), maxResendCount)
		request.ResendCount, stream.resendSequence = uint32(count), stream.sequence+count
		stream.resendBackoff.recordAttempt(now)
	}
	if needsProgress {
		// The newest stamp costs the node no more, and also serves the requests that are about to come.
		newest := *f.newestStamp.Load()
		request.Progress, stream.requestedTimestamp = wire.NewStamp(newest), newest.Timestamp
	}
	f.sendAcknowledgment(stream, request, now)
}

// sendAcknowledgment adds the last applied frame to request, and sends it.
func (f *follower) sendAcknowledgment(stream *stream, request *wire.FollowFeed, now time.Duration) {
	request.BootId, request.AppliedSequence = stream.bootID, stream.sequence
	stream.followTime, stream.acknowledgedSequence, stream.unacknowledgedTimestamp = now, stream.sequence, 0
	f.send(stream.address, &wire.Message{Body: &wire.Message_FollowFeed{FollowFeed: request}})
}
