package kvclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// followTimeout is a few of the intervals at which an idle oracle answers. The request then goes to all its voters.
const followTimeout = 250 * time.Millisecond

// maxUpdateWriteCount ends an update after the part of a transaction that reaches it, so that the other keys do not wait while
// the observer applies a large one.
const maxUpdateWriteCount = 512

// maxSpanBacklog bounds the parts of large transactions that a server has yet to fetch or apply. Beyond it their spans are
// reset, which costs the same however fast the cluster imports.
const maxSpanBacklog = 512

// follower turns the oracle's intents into the updates of the change feed. One request for them is in flight at a time, and
// the next leaves only when the observer takes the last answer, so a slow observer gets larger updates and no backlog.
type follower struct {
	observer func(*kv.FeedUpdate) // nil until Follow
	wake     host.Signal
	// Every intent at or below position is in an update, or covered by a fetch.
	position kv.Timestamp
	stamp    kv.Stamp // of position, from the first frame on

	request     *wire.Message // nil while its answer waits for the observer
	address     string
	requestTime time.Duration
	answers     feedAnswers

	pending          kv.FeedUpdate
	answered         []*fetch // of ranges, which are held until their commits are in an update
	hasUpdate        bool
	haveHoldsChanged bool
}

// Follow implements kv.Store.
func (c *Client) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	f := &c.follower
	if f.observer != nil {
		panic("kvclient: Follow was called twice")
	}
	f.observer, f.position, f.hasUpdate, c.haveRoutesChanged = observer, from, true, true
	c.requireRoutes()
	c.observeRoutes(c.host.Now())
	c.host.Go(c.deliverUpdates)
}

func (c *Client) deliverUpdates() {
	f := &c.follower
	var index *holdIndex
	for c.mutex.Lock(); !c.isClosed; c.mutex.Lock() {
		if !f.hasUpdate {
			c.unlockAndFlush()
			f.wake.Wait(host.Forever)
			continue
		}
		f.takeCommits()
		update := f.pending
		update.Stamp = f.stamp
		f.pending, f.hasUpdate = kv.FeedUpdate{}, len(f.answered) > 0
		position, haveHoldsChanged := f.position, f.haveHoldsChanged
		var holds []frontierHold
		if f.haveHoldsChanged = false; haveHoldsChanged {
			holds = c.listHolds()
		}
		if f.request == nil {
			f.request = &wire.Message{RequestId: c.newRequestID(), Body: &wire.Message_FollowIntents{FollowIntents: &wire.FollowIntents{From: position}}}
			c.sendFollow(c.host.Now(), c.oracle.GetLeaderAddress())
		}
		if c.mutex.Unlock(); haveHoldsChanged {
			index = newHoldIndex(holds) // during a gap there is one for each region
		}
		update.Frontier = &frontier{position, index}
		f.observer(&update)
		c.Flush() // the request for intents shares its envelope with those for values
	}
	c.mutex.Unlock()
}

// takeCommits moves up to maxUpdateWriteCount writes to the pending update. The fetches with more are served round-robin.
func (f *follower) takeCommits() {
	for writeCount := 0; len(f.answered) > 0 && writeCount < maxUpdateWriteCount; {
		next := f.answered[0]
		for ; len(next.commits) > 0 && writeCount < maxUpdateWriteCount; next.commits = next.commits[1:] {
			writes := slices.Collect(kv.PackedPairs(next.commits[0].Writes).All())
			f.pending.Commits, writeCount = append(f.pending.Commits, kv.Commit{Stamp: next.commits[0].Stamp.ToKV(), Writes: writes}), writeCount+len(writes)
		}
		if f.answered[0], f.answered = nil, f.answered[1:]; len(next.commits) > 0 {
			f.answered = append(f.answered, next)
		} else {
			f.haveHoldsChanged = true
		}
	}
}

func (f *follower) markUpdated() {
	if !f.hasUpdate && f.observer != nil {
		f.hasUpdate = true
		f.wake.Notify()
	}
}

// listHolds also holds the keys of a region without a leader. Nothing changes there, but their readers have to learn that
// they could not be read either.
func (c *Client) listHolds() (holds []frontierHold) {
	for index, s := range c.table.segments {
		if s.heldAt != 0 {
			holds = append(holds, frontierHold{span: c.table.getSegmentSpan(index), bound: s.heldAt, regionID: s.route.getRegionID(), isLeaderless: true})
		}
	}
	for _, f := range slices.Concat(c.fetches.spans, c.follower.answered) {
		if !f.holdsFrontier() {
			continue
		}
		leader := f.route
		if !leader.isUsable() {
			leader = c.table.findRoute(f.span.Start)
		}
		holds = append(holds, frontierHold{span: f.span, keys: f.lockedKeys, bound: f.from, regionID: leader.getRegionID(), isLeaderless: !leader.isUsable()})
	}
	return holds
}

// getRegionID returns 0 if r is nil.
func (r *route) getRegionID() uint64 {
	if r == nil {
		return 0
	}
	return r.Region.Id
}

func (c *Client) sendFollow(now time.Duration, addresses ...string) {
	f := &c.follower
	f.address, f.requestTime = c.oracle.GetLeaderAddress(), now
	for _, address := range addresses {
		c.queueMessage(address, f.request)
	}
}

// checkFollow repeats the request if the oracle has changed, or has not answered.
func (c *Client) checkFollow(now time.Duration) {
	switch f := &c.follower; {
	case f.request == nil:
	case f.address != c.oracle.GetLeaderAddress():
		c.sendFollow(now, c.oracle.GetLeaderAddress())
	case now >= f.requestTime+followTimeout:
		isQueued := func(address string) bool { return address == f.address && f.answers.areQueuedAt(f.requestTime, now) }
		c.sendFollow(now, slices.DeleteFunc(c.oracle.GetVoterAddresses(), isQueued)...)
	}
}

func (c *Client) receiveFrame(requestID uint64, frame *wire.IntentFrame, now time.Duration) {
	f, to := &c.follower, frame.GetTo().ToKV()
	if f.request == nil || requestID != f.request.RequestId || to.Timestamp <= f.position {
		f.answers.record(0, now)
		return
	}
	c.clock.ObserveStamp(frame.To)
	c.observeStamp(to)
	if frame.From > f.position {
		c.metrics.feedGaps.Inc()
		c.startSpanFetch(&fetch{span: kv.KeySpace, from: f.position, to: frame.From}, now)
	}
	for timestamp, spans := range kv.PackedIntents(frame.Intents).All() {
		for span := range spans.All() {
			switch {
			case span.IsPoint():
				f.pending.Intents = append(f.pending.Intents, kv.Intent{Stamp: kv.Stamp{Timestamp: timestamp, CatalogVersion: to.CatalogVersion}, Key: span.Start})
			case len(c.fetches.spans)+len(f.answered) >= maxSpanBacklog:
				c.metrics.feedResets.Inc()
				f.pending.Resets = append(f.pending.Resets, span)
			default:
				c.startSpanFetch(&fetch{span: span, from: timestamp - 1, to: timestamp}, now)
			}
		}
	}
	f.position, f.stamp, f.request = to.Timestamp, to, nil
	f.markUpdated()
}
