package kvclient

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	minBackoffDelay = 100 * time.Millisecond
	maxBackoffDelay = 800 * time.Millisecond
	// maxPendingBytes bounds the commits that wait for a slow observer. Beyond it they are dropped,
	// and the whole key space is reset.
	maxPendingBytes = 256 << 20
)

// follower merges the feeds of all storage nodes into routes, commits and one frontier. It does no
// I/O but through send, and is not safe for concurrent use.
type follower struct {
	send         func(address string, message *wire.Message)
	newRequestID func() uint64
	metrics      *metrics

	// newestStamp may be loaded without a lock.
	newestStamp atomic.Pointer[kv.Stamp]

	table             spanTable
	streams           []*stream
	streamsByAddress  map[string]*stream
	regionStarts      map[uint64][]byte // by region id
	haveRoutesChanged bool              // cleared by the owner

	isFollowing  bool // commits are requested, not only routes
	catchUps     []*catchUp
	catchUpsByID map[uint64]*catchUp

	// highestResolved is at or above the frontier of every key, and highestPublished at or above that of
	// every update taken so far.
	highestResolved, highestPublished kv.Timestamp

	outcomes     outcomeTable
	hasUpdate    bool
	pending      kv.FeedUpdate
	pendingBytes int
}

// catchUp fetches the commits that precede a route's announcement. It belongs to one route: after a
// gap in the stream the region gets a new route, for which an earlier reply would not suffice.
type catchUp struct {
	route   *route
	request *wire.Message
	isDone  bool
	backoff
}

// backoff times the repeats of a request of the feed.
type backoff struct {
	delay, retryTime time.Duration
}

func (b *backoff) recordAttempt(now time.Duration) {
	b.delay = min(max(2*b.delay, minBackoffDelay), maxBackoffDelay)
	b.retryTime = now + b.delay
}

func newFollower(send func(string, *wire.Message), newRequestID func() uint64, metrics *metrics) *follower {
	f := &follower{
		send:             send,
		newRequestID:     newRequestID,
		metrics:          metrics,
		table:            newSpanTable(),
		streamsByAddress: map[string]*stream{},
		regionStarts:     map[uint64][]byte{},
		catchUpsByID:     map[uint64]*catchUp{},
	}
	f.newestStamp.Store(&kv.Stamp{})
	return f
}

func (f *follower) observeStamp(stamp kv.Stamp) {
	if stamp.Timestamp > f.newestStamp.Load().Timestamp {
		f.newestStamp.Store(new(stamp))
	}
}

// setAddresses follows the nodes at addresses, and no others.
func (f *follower) setAddresses(addresses []string, now time.Duration) {
	for _, address := range addresses {
		if f.streamsByAddress[address] == nil {
			added := &stream{address: address, index: f.table.addSource(), isReachable: true, routes: map[uint64]*route{}}
			f.streams, f.streamsByAddress[address] = append(f.streams, added), added
		}
	}
	for _, stream := range f.streams {
		if isMember := slices.Contains(addresses, stream.address); isMember != stream.isMember {
			stream.isMember, stream.needsRestart = isMember, true
			f.resetStream(stream)
			f.sendFollow(stream, now)
		}
	}
}

// startFollowing collects the commits above from.
func (f *follower) startFollowing(from kv.Timestamp, now time.Duration) {
	f.isFollowing, f.hasUpdate = true, true
	f.table.setAllFloors(from)
	f.highestResolved = max(f.highestResolved, from)
	f.highestPublished = f.highestResolved
	var previous *route
	for _, segment := range f.table.segments {
		if segment.route != previous && segment.route != nil && !segment.route.isWithdrawn {
			f.startCatchUp(segment.route, now)
		}
		previous = segment.route
	}
}

// runTimers repeats what may have been lost.
func (f *follower) runTimers(now time.Duration) {
	for _, stream := range f.streams {
		f.sendFollow(stream, now)
	}
	f.catchUps = slices.DeleteFunc(f.catchUps, func(pending *catchUp) bool {
		isOver := pending.isDone || pending.route.isWithdrawn
		if isOver {
			delete(f.catchUpsByID, pending.request.RequestId)
		}
		return isOver
	})
	for _, pending := range f.catchUps {
		// While a node's replies keep arriving, the missing ones are probably queued behind them.
		if stream := pending.route.stream; now >= max(pending.retryTime, stream.catchUpTime+minBackoffDelay) {
			// The node answers again only once it knows that a frame has overtaken its reply.
			if stream.sequence != stream.acknowledgedSequence {
				f.sendAcknowledgment(stream, &wire.FollowFeed{}, now)
			}
			f.sendCatchUp(pending, now)
		}
	}
}

// requestProgress asks the nodes that lead span for a frame at or above the stamp.
func (f *follower) requestProgress(span kv.Span, to kv.Stamp, now time.Duration) {
	f.observeStamp(to)
	request := func(stream *stream) {
		if to.Timestamp > stream.neededTimestamp {
			stream.neededTimestamp = to.Timestamp
			f.sendFollow(stream, now)
		}
	}
	// Listing the leaders of a wide span would cost more than asking all nodes.
	if first, end := f.table.findSegments(span); end-first <= 4*len(f.streams) {
		for _, segment := range f.table.segments[first:end] {
			if segment.route != nil && !segment.route.isWithdrawn {
				request(segment.route.stream)
			}
		}
		return
	}
	for _, stream := range f.streams {
		if len(stream.routes) > 0 {
			request(stream)
		}
	}
}

func (f *follower) startCatchUp(announced *route, now time.Duration) {
	pending := &catchUp{route: announced, request: &wire.Message{
		RequestId: f.newRequestID(),
		Body: &wire.Message_CatchUp{CatchUp: &wire.CatchUp{
			RegionId:       announced.region.Id,
			BootId:         announced.stream.bootID,
			AnnouncementId: announced.announcementID,
			From:           f.table.Get(announced.region.GetSpan()),
		}},
	}}
	f.catchUps, f.catchUpsByID[pending.request.RequestId] = append(f.catchUps, pending), pending
	f.sendCatchUp(pending, now)
}

func (f *follower) sendCatchUp(pending *catchUp, now time.Duration) {
	pending.recordAttempt(now)
	f.send(pending.route.stream.address, pending.request)
}

// receiveCatchUp ignores a reply that comes too late. A Failure needs no handling: the request is
// repeated until the route is withdrawn.
func (f *follower) receiveCatchUp(requestID uint64, reply *wire.CatchUpReply, now time.Duration) {
	pending := f.catchUpsByID[requestID]
	if pending == nil || pending.isDone || pending.route.isWithdrawn {
		return
	}
	pending.isDone, pending.route.stream.catchUpTime, f.hasUpdate = true, now, true
	if reply.IsReset {
		f.metrics.feedResets.Inc()
		f.pending.Resets = append(f.pending.Resets, pending.route.region.GetSpan())
	}
	f.queueCommits(reply.Commits)
	f.table.attachRoute(pending.route)
}

func (f *follower) queueCommits(commits []*wire.Commit) {
	if f.isFollowing {
		for _, commit := range commits {
			f.queueCommit(commit.Stamp.ToKV(), commit.Writes)
		}
	}
}

// queueCommit leaves out writes at or below a published frontier, which have been delivered or reset.
func (f *follower) queueCommit(stamp kv.Stamp, writes []*wire.Pair) {
	f.observeStamp(stamp)
	pairs := make([]kv.Pair, 0, len(writes))
	for _, write := range writes {
		if stamp.Timestamp > f.highestPublished || stamp.Timestamp > f.table.Get(kv.Span{Start: write.Key}) {
			pairs = append(pairs, write.ToKV())
			f.pendingBytes += len(write.Key) + len(write.Value)
		}
	}
	if len(pairs) > 0 {
		f.pending.Commits = append(f.pending.Commits, kv.Commit{Stamp: stamp, Writes: pairs})
	}
	if f.pendingBytes > maxPendingBytes {
		f.metrics.feedResets.Inc()
		f.pending, f.pendingBytes = kv.FeedUpdate{Resets: []kv.Span{KeySpace}}, 0
	}
}

// takeUpdate returns everything since the previous call, or nil.
func (f *follower) takeUpdate() *kv.FeedUpdate {
	if !f.isFollowing || !f.hasUpdate {
		return nil
	}
	update := f.pending
	update.Frontier, f.highestPublished = f.table.publishFrontier(), f.highestResolved
	f.pending, f.pendingBytes, f.hasUpdate = kv.FeedUpdate{}, 0, false
	return &update
}
