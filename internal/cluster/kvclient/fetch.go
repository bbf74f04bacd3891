package kvclient

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// A leader answers when the lock ends, so an unanswered request is repeated only after a delay between these.
	minFetchResendDelay = 250 * time.Millisecond
	maxFetchResendDelay = time.Second
	// A refused request is repeated after the time since its first refusal divided by this, between tickInterval and
	// minFetchResendDelay. Doubling would add more to the delay of pushes after a short refusal.
	refusalBackoffDivisor = 4
)

// fetch asks a leader for the changes of span in (from, to], until it has them. That of a point is for FetchValue. That of
// a range stands in for intents that are missing or name no keys, and holds the range's frontier meanwhile.
type fetch struct {
	span       kv.Span
	from, to   kv.Timestamp
	intent     kv.Stamp       // of a point
	lockedKeys kv.SpanSet     // of a range, as of the last answer
	index      int            // in its list
	commits    []*wire.Commit // of its answer, that are not in an update yet
	// isLockSearch means that it asks only for the locks at to, and holds their keys at from. See searchLocks.
	isLockSearch bool

	requestID uint64 // 0 while no request is in flight
	route     *route // of the last request
	lossCount uint64
	// sendTime is when to send it again.
	sendTime, resendDelay time.Duration
	firstSendTime         time.Duration // of requestID
	firstRefusalTime      time.Duration // of requestID, or 0
}

// feedAnswers tells requests whose answers are queued on a slow link from those that are lost. Copies of the former would
// lengthen that queue until it never empties.
type feedAnswers struct {
	arrivalTime time.Duration // of the last, which may be a copy
	requestTime time.Duration // the latest at which a request was first sent that has been answered
}

// record takes a requestTime of 0 for a copy.
func (a *feedAnswers) record(requestTime, now time.Duration) {
	a.arrivalTime, a.requestTime = now, max(a.requestTime, requestTime)
}

// areQueuedAt reports whether answers are still arriving, but only for requests from before sendTime.
func (a *feedAnswers) areQueuedAt(sendTime, now time.Duration) bool {
	return a.requestTime <= sendTime && now-a.arrivalTime < minFetchResendDelay
}

type fetchTable struct {
	points, spans []*fetch
	byRequestID   map[uint64]*fetch
}

func (t *fetchTable) getList(f *fetch) *[]*fetch {
	if f.span.IsPoint() {
		return &t.points
	}
	return &t.spans
}

func (t *fetchTable) add(f *fetch) {
	list := t.getList(f)
	f.index, *list = len(*list), append(*list, f)
}

func (t *fetchTable) remove(f *fetch) {
	list := *t.getList(f)
	last := list[len(list)-1]
	list[f.index], last.index = last, f.index
	list[len(list)-1] = nil
	*t.getList(f) = list[:len(list)-1]
}

// FetchValue implements kv.Store.
func (c *Client) FetchValue(key []byte, intent kv.Stamp) {
	f := &fetch{span: kv.Span{Start: key}, from: intent.Timestamp - 1, to: intent.Timestamp, intent: intent}
	now := c.host.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.metrics.valueFetches.Inc()
	c.fetches.add(f)
	c.sendFetch(f, now)
}

// startSpanFetch gives each segment of the span a fetch of its own, so that none waits for another.
func (c *Client) startSpanFetch(whole *fetch, now time.Duration) {
	first, end := c.table.findSegments(whole.span)
	for index := first; index < end; index++ {
		part := &fetch{span: whole.span.Intersect(c.table.getSegmentSpan(index)), from: whole.from, to: whole.to, isLockSearch: whole.isLockSearch}
		if part.lockedKeys = whole.lockedKeys.FindOverlap(part.span); whole.lockedKeys != nil && len(part.lockedKeys) == 0 {
			continue
		}
		c.fetches.add(part)
		c.sendFetch(part, now)
	}
	c.follower.haveHoldsChanged = true
}

// searchLocks holds the frontier of the keys of region that are locked at timestamp, until their locks end. The feed does not
// show a lock whose intent came before it began, or whose value nobody has asked for.
func (c *Client) searchLocks(region kv.Span, timestamp kv.Timestamp, now time.Duration) {
	isSearching := func(f *fetch) bool { return !f.holdsFrontier() && f.span.Overlaps(region) }
	if c.follower.observer != nil && !slices.ContainsFunc(c.fetches.spans, isSearching) {
		c.startSpanFetch(&fetch{span: region, from: timestamp, to: timestamp, isLockSearch: true}, now)
	}
}

// holdsFrontier requires that f is of a range.
func (f *fetch) holdsFrontier() bool { return !f.isLockSearch || f.lockedKeys != nil }

// removeHeldKeys returns the keys that no earlier search holds.
func (c *Client) removeHeldKeys(keys kv.SpanSet) kv.SpanSet {
	for _, f := range c.fetches.spans {
		if f.isLockSearch {
			keys = slices.DeleteFunc(keys, f.lockedKeys.Overlaps)
		}
	}
	return keys
}

func (c *Client) sendFetch(f *fetch, now time.Duration) {
	leader := c.table.findLeader(f.span.Start)
	if leader != f.route || leader == nil {
		delete(c.fetches.byRequestID, f.requestID)
		f.requestID, f.resendDelay, f.firstRefusalTime = 0, 0, 0
	}
	if f.route, f.sendTime = leader, now+maxFetchResendDelay; leader == nil {
		return
	}
	if f.requestID == 0 {
		f.requestID, f.firstSendTime = c.newRequestID(), now
		c.fetches.byRequestID[f.requestID] = f
	}
	f.resendDelay = min(max(2*f.resendDelay, minFetchResendDelay), maxFetchResendDelay)
	f.lossCount, f.sendTime = leader.node.lossCount, now+f.resendDelay
	c.queueMessage(leader.node.address, &wire.Message{RequestId: f.requestID, ClusterId: c.info.ClusterId, Body: &wire.Message_Changes{Changes: &wire.Changes{
		RegionId: leader.Region.Id, Span: wire.NewSpan(f.span), From: min(f.from, f.to), To: f.to,
		RequiredConfirmation: c.clock.GetRequiredConfirmation(f.to), CanWait: f.span.IsPoint() || f.lockedKeys != nil,
	}}})
}

// resendFetches sends those that are due, and after a change of routes those whose leader or path has changed.
func (c *Client) resendFetches(now time.Duration, haveRoutesChanged bool) {
	for _, f := range slices.Concat(c.fetches.points, c.fetches.spans) {
		if haveRoutesChanged && !f.span.IsPoint() {
			if first, end := c.table.findSegments(f.span); end-first > 1 {
				c.endFetch(f)
				c.startSpanFetch(f, now)
				continue
			}
		}
		isDue := now >= f.sendTime && (f.resendDelay == 0 || !c.follower.answers.areQueuedAt(f.sendTime-f.resendDelay, now))
		if isDue || haveRoutesChanged && (c.table.findLeader(f.span.Start) != f.route || f.route != nil && f.route.node.lossCount != f.lossCount) {
			c.sendFetch(f, now)
		}
	}
}

func (c *Client) endFetch(f *fetch) {
	delete(c.fetches.byRequestID, f.requestID)
	c.fetches.remove(f)
}

func (c *Client) receiveChanges(f *fetch, answer *wire.Message, now time.Duration) {
	reply, update := answer.GetChangesReply(), &c.follower.pending
	if reply == nil {
		f.firstRefusalTime = cmp.Or(f.firstRefusalTime, now)
		backoff := min(max((now-f.firstRefusalTime)/refusalBackoffDivisor, tickInterval), minFetchResendDelay)
		f.sendTime, f.resendDelay = now+backoff, 0
		return
	}
	if c.follower.answers.record(f.firstSendTime, now); f.span.IsPoint() && len(reply.LockedSpans) > 0 {
		c.sendFetch(f, now)
		return
	}
	c.endFetch(f)
	if c.follower.markUpdated(); f.span.IsPoint() {
		update.Values = append(update.Values, newFetchedValue(f, reply))
		return
	}
	c.follower.haveHoldsChanged = true
	keys := f.selectLockedKeys(reply)
	switch {
	case !f.holdsFrontier():
		f.from, keys = c.follower.position, c.removeHeldKeys(keys) // a frontier never falls
	case f.isLockSearch:
	case reply.IsReset:
		if spans := f.listResetSpans(keys); len(spans) > 0 {
			c.metrics.feedResets.Inc()
			update.Resets = append(update.Resets, spans...)
		}
	case len(reply.Commits) > 0:
		f.commits, c.follower.answered = reply.Commits, append(c.follower.answered, f)
	}
	if len(keys) > 0 {
		span := kv.Span{Start: keys[0].Start, End: keys[len(keys)-1].GetEnd()}
		c.startSpanFetch(&fetch{span: span, from: f.from, to: f.to, lockedKeys: keys, isLockSearch: f.isLockSearch}, now)
	}
}

// listResetSpans leaves out the keys that were locked and still are. They stay held, so they are reset once, when their locks end.
func (f *fetch) listResetSpans(lockedKeys kv.SpanSet) []kv.Span {
	if f.lockedKeys == nil {
		return []kv.Span{f.span}
	}
	return slices.DeleteFunc(slices.Clone(f.lockedKeys), func(key kv.Span) bool { return key.IsPoint() && lockedKeys.Contains(key.Start) })
}

// selectLockedKeys leaves out the keys that an earlier answer has settled, and that a later leader has locked again.
func (f *fetch) selectLockedKeys(reply *wire.ChangesReply) (keys kv.SpanSet) {
	for span := range kv.PackedSpans(reply.LockedSpans).All() {
		switch {
		case f.lockedKeys == nil || span.IsPoint() && f.lockedKeys.Contains(span.Start):
			keys = append(keys, span)
		case !span.IsPoint():
			for _, earlier := range f.lockedKeys.FindOverlap(span) {
				keys = append(keys, earlier.Intersect(span))
			}
		}
	}
	return keys
}

func newFetchedValue(f *fetch, reply *wire.ChangesReply) kv.FetchedValue {
	fetched := kv.FetchedValue{Intent: kv.Intent{Stamp: f.intent, Key: f.span.Start}, Outcome: kv.IntentAborted}
	if reply.IsReset {
		fetched.Outcome = kv.IntentUnknown
	}
	for _, commit := range reply.Commits {
		for write := range kv.PackedPairs(commit.Writes).All() {
			if bytes.Equal(write.Key, f.span.Start) {
				fetched.Outcome, fetched.Value = kv.IntentCommitted, write.Value
			}
		}
	}
	return fetched
}
