package kvclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// maxUpdateWriteCount ends an update after the part of a transaction that reaches it, so that the other keys do not wait while
// the observers apply a large transaction.
const maxUpdateWriteCount = 512

// maxSpanBacklog bounds the parts of large transactions that a server has yet to fetch or apply. Beyond it their spans are
// reset, which costs the same however fast the cluster imports.
const maxSpanBacklog = 512

// typicalIntentBytes is the size of a short key with its timestamp in a frame.
const typicalIntentBytes = 32

// feed turns the oracle's intents into the updates of the change feed, and calls its observers with each, one after another.
// One request for intents is in flight at a time, and the next leaves only when the observers take the last answer, so slow
// observers get larger updates and no backlog.
type feed struct {
	*endpoint
	router *router
	stamps *stampSource

	observers []*observer
	filter    kv.FeedFilter // may be nil
	wake      host.Signal
	// Every intent at or below position is in an update, or covered by a fetch. It is 0 until the feed starts.
	position kv.Timestamp
	stamp    kv.Stamp // of position, from the first frame on

	follower   *oracleclient.Follower // not waiting while its answer waits for the observers
	answers    feedAnswers
	fetches    fetchTable
	ownCommits ownCommitTable

	pending          kv.FeedUpdate // what all observers get next
	answered         []*fetch      // of ranges, which are held until their commits are in an update
	hasUpdate        bool
	haveHoldsChanged bool
}

// observer is one caller of Follow.
type observer struct {
	observe    func(*kv.FeedUpdate)
	fetchValue func(kv.Intent)
	// requested has the arguments of fetchValue during the current update, whose caller may hold a lock and so must not wait for the mutex.
	requested  []kv.Intent
	values     []kv.FetchedValue // for its next update
	needsReset bool              // it follows from a timestamp that the feed had passed
}

func newFeed(r *router, stamps *stampSource) *feed {
	f := &feed{endpoint: r.endpoint, router: r, stamps: stamps, wake: r.host.NewSignal(), fetches: fetchTable{byRequestID: map[uint64]*fetch{}}}
	f.ownCommits = ownCommitTable{byKeyHash: map[uint64]*ownCommit{}, finished: map[kv.Timestamp]kv.PackedPairs{}}
	f.follower = oracleclient.NewFollower(stamps.oracle)
	f.follower.IsAnswerQueued = f.answers.areQueuedAt
	return f
}

// Follow implements kv.Store.
func (f *feed) Follow(from kv.Timestamp, observe func(*kv.FeedUpdate)) {
	f.mutex.Lock()
	defer f.unlockAndFlush()
	if !f.isStarted() && from != 0 {
		f.position = from
		f.router.requireRoutes()
		f.applyRouteChange(f.host.Now())
		f.host.Go(f.deliverUpdates)
	}
	added := &observer{observe: observe, needsReset: from == 0 || from < f.position}
	added.fetchValue = func(intent kv.Intent) { added.requested = append(added.requested, intent) }
	f.observers = append(f.observers, added)
	f.markUpdated()
}

// SetFeedFilter implements kv.Store.
func (f *feed) SetFeedFilter(filter kv.FeedFilter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.filter = filter
}

func (f *feed) requestIntents(now time.Duration) {
	if f.filter != nil {
		f.follower.UnreadIndexes = f.filter.GetUnreadIndexes()
	}
	f.follower.Request(f.position, now)
}

func (f *feed) isStarted() bool { return f.position != 0 }

// applyRouteChange holds the keys that have lost their leader, and sends fetches to new leaders.
func (f *feed) applyRouteChange(now time.Duration) {
	f.router.table.updateHolds(f.position)
	f.haveHoldsChanged = true
	f.resendFetches(now, true)
	f.markUpdated()
}

func (f *feed) deliverUpdates() {
	var index *holdIndex
	var position kv.Timestamp // of the last update
	for f.mutex.Lock(); !f.isClosed; f.mutex.Lock() {
		f.ownCommits.forgetObserved(position)
		if !f.hasUpdate {
			f.unlockAndFlush()
			f.wake.Wait(host.Forever)
			continue
		}
		observers, updates := f.observers, f.takeUpdates()
		position = f.position
		haveHoldsChanged := f.haveHoldsChanged
		var holds []frontierHold
		if haveHoldsChanged {
			holds, f.haveHoldsChanged = f.listHolds(), false
		}
		if !f.follower.IsWaiting() {
			f.requestIntents(f.host.Now())
		}
		f.mutex.Unlock()
		if haveHoldsChanged {
			index = newHoldIndex(holds) // during a gap there is a hold for each region
		}
		resolved := &frontier{position, index}
		for observerIndex, next := range observers {
			updates[observerIndex].Frontier = resolved
			next.observe(&updates[observerIndex])
			f.fetchValues(next)
		}
		f.Flush() // the request for intents shares its envelope with the requests for values
	}
	f.mutex.Unlock()
}

// takeUpdates returns the next update of each observer, without its frontier.
func (f *feed) takeUpdates() []kv.FeedUpdate {
	f.takeCommits()
	updates := make([]kv.FeedUpdate, len(f.observers))
	for index, next := range f.observers {
		update := f.pending
		update.Stamp, update.Values, update.FetchValue = f.stamp, next.values, next.fetchValue
		if next.needsReset {
			update.Resets = []kv.Span{kv.KeySpace}
		}
		updates[index], next.values, next.needsReset = update, nil, false
	}
	f.pending, f.hasUpdate = kv.FeedUpdate{}, len(f.answered) > 0
	return updates
}

// takeCommits moves up to maxUpdateWriteCount writes to the pending update. The fetches with more are served round-robin.
func (f *feed) takeCommits() {
	for writeCount := 0; len(f.answered) > 0 && writeCount < maxUpdateWriteCount; {
		next := f.answered[0]
		for ; len(next.commits) > 0 && writeCount < maxUpdateWriteCount; next.commits = next.commits[1:] {
			writes := slices.Collect(kv.PackedPairs(next.commits[0].Writes).All())
			f.pending.Commits, writeCount = append(f.pending.Commits, kv.Commit{Stamp: next.commits[0].Stamp.ToKV(), Writes: writes}), writeCount+len(writes)
		}
		f.answered[0], f.answered = nil, f.answered[1:]
		if len(next.commits) > 0 {
			f.answered = append(f.answered, next)
		} else {
			f.haveHoldsChanged = true
		}
	}
}

func (f *feed) markUpdated() {
	if !f.hasUpdate && f.isStarted() {
		f.hasUpdate = true
		f.wake.Notify()
	}
}

// listHolds also holds the keys of a region without a leader. Nothing changes there, but their readers have to learn that
// they could not be read either.
func (f *feed) listHolds() (holds []frontierHold) {
	for index, s := range f.router.table.segments {
		if s.heldAt != 0 {
			holds = append(holds, frontierHold{span: f.router.table.getSegmentSpan(index), bound: s.heldAt, regionID: s.route.getRegionID(), isLeaderless: true})
		}
	}
	for _, held := range slices.Concat(f.fetches.spans, f.answered) {
		if !held.holdsFrontier() {
			continue
		}
		leader := held.route
		if !leader.isUsable() {
			leader = f.router.table.findRoute(held.span.Start)
		}
		holds = append(holds, frontierHold{span: held.span, keys: held.lockedKeys, bound: held.from, regionID: leader.getRegionID(), isLeaderless: !leader.isUsable()})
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

func (f *feed) receiveFrame(requestID uint64, frame *wire.IntentFrame, now time.Duration) {
	to := frame.GetTo().ToKV()
	if !f.follower.Receive(requestID, frame, now) {
		f.answers.record(0, now)
		return
	}
	f.stamps.clock.ObserveStamp(frame.To)
	f.stamps.observeStamp(to)
	if f.filter != nil && len(frame.OmittedIndexes) > 0 && !f.filter.SkipIndexes(kv.DecodeIndexSet(frame.OmittedIndexes), to) {
		f.requestIntents(now)
		return
	}
	if frame.From > f.position {
		f.metrics.feedGaps.Inc()
		f.startSpanFetch(&fetch{span: kv.KeySpace, from: f.position, to: frame.From}, now)
	}
	f.pending.Intents = slices.Grow(f.pending.Intents, len(frame.Intents)/typicalIntentBytes)
	for timestamp, spans := range kv.PackedIntents(frame.Intents).All() {
		for span := range spans.All() {
			switch stamp := (kv.Stamp{Timestamp: timestamp, CatalogVersion: to.CatalogVersion}); {
			case span.IsPoint():
				f.pending.Intents = append(f.pending.Intents, kv.Intent{Stamp: stamp, Key: span.Start})
			case f.filter != nil && f.filter.SkipSpan(span, stamp):
				f.metrics.skippedSpans.Inc()
			case len(f.fetches.spans)+len(f.answered) >= maxSpanBacklog:
				f.metrics.feedResets.Inc()
				f.pending.Resets = append(f.pending.Resets, span)
			default:
				f.startSpanFetch(&fetch{span: span, from: timestamp - 1, to: timestamp}, now)
			}
		}
	}
	f.position, f.stamp = to.Timestamp, to
	f.markUpdated()
}
