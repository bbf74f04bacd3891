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

// fetch asks a leader for the changes of span in (from, to], until it has them. The fetch of a point gets an
// observer the value of an intent. The fetch of a range stands in for intents that are missing or name no keys, and holds
// the range's frontier meanwhile.
type fetch struct {
	span       kv.Span
	from, to   kv.Timestamp
	intent     kv.Stamp       // of a point
	requester  *observer      // of a point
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

// isAnswerQueued requires that current is in flight. One large value may take longer than minFetchResendDelay to arrive.
func (f *feed) isAnswerQueued(current *fetch, now time.Duration) bool {
	sendTime := current.sendTime - current.resendDelay
	return f.answers.areQueuedAt(sendTime, now) || f.answers.requestTime <= sendTime && f.mesh.IsReceiving(current.route.node.address)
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

func (t *fetchTable) contains(f *fetch) bool {
	list := *t.getList(f)
	return f.index < len(list) && list[f.index] == f
}

func (t *fetchTable) remove(f *fetch) {
	list := *t.getList(f)
	last := list[len(list)-1]
	list[f.index], last.index = last, f.index
	list[len(list)-1] = nil
	*t.getList(f) = list[:len(list)-1]
}

// fetchValues starts the fetches that requester has asked for during an update.
func (f *feed) fetchValues(requester *observer) {
	if len(requester.requested) == 0 {
		return
	}
	f.metrics.valueFetches.Add(float64(len(requester.requested)))
	now := f.host.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, intent := range requester.requested {
		current := &fetch{span: kv.Span{Start: intent.Key}, from: intent.Stamp.Timestamp - 1, to: intent.Stamp.Timestamp, intent: intent.Stamp, requester: requester}
		if f.fetches.add(current); !f.awaitOwnCommit(current, now) {
			f.sendFetch(current, now)
		}
	}
	clear(requester.requested)
	requester.requested = requester.requested[:0]
}

// startSpanFetch gives each segment of the span a fetch of its own, so that none waits for another.
func (f *feed) startSpanFetch(whole *fetch, now time.Duration) {
	first, end := f.router.table.findSegments(whole.span)
	for index := first; index < end; index++ {
		part := &fetch{span: whole.span.Intersect(f.router.table.getSegmentSpan(index)), from: whole.from, to: whole.to, isLockSearch: whole.isLockSearch}
		if part.lockedKeys = whole.lockedKeys.FindOverlap(part.span); whole.lockedKeys != nil && len(part.lockedKeys) == 0 {
			continue
		}
		f.fetches.add(part)
		f.sendFetch(part, now)
	}
	f.haveHoldsChanged = true
}

// searchLocks holds the frontier of the keys of region that are locked at timestamp, until their locks end. The feed does not
// show a lock whose intent came before it began, or whose value nobody has asked for.
func (f *feed) searchLocks(region kv.Span, timestamp kv.Timestamp, now time.Duration) {
	isSearching := func(current *fetch) bool { return !current.holdsFrontier() && current.span.Overlaps(region) }
	if f.isStarted() && !slices.ContainsFunc(f.fetches.spans, isSearching) {
		f.startSpanFetch(&fetch{span: region, from: timestamp, to: timestamp, isLockSearch: true}, now)
	}
}

// holdsFrontier requires that f is of a range.
func (f *fetch) holdsFrontier() bool { return !f.isLockSearch || f.lockedKeys != nil }

// removeHeldKeys returns the keys that no earlier search holds.
func (f *feed) removeHeldKeys(keys kv.SpanSet) kv.SpanSet {
	for _, current := range f.fetches.spans {
		if current.isLockSearch {
			keys = slices.DeleteFunc(keys, current.lockedKeys.Overlaps)
		}
	}
	return keys
}

func (f *feed) sendFetch(current *fetch, now time.Duration) {
	leader := f.router.table.findLeader(current.span.Start)
	if leader != current.route || leader == nil {
		delete(f.fetches.byRequestID, current.requestID)
		current.requestID, current.resendDelay, current.firstRefusalTime = 0, 0, 0
	}
	if current.route, current.sendTime = leader, now+maxFetchResendDelay; leader == nil {
		return
	}
	if current.requestID == 0 {
		current.requestID, current.firstSendTime = f.newRequestID(), now
		f.fetches.byRequestID[current.requestID] = current
	}
	current.resendDelay = min(max(2*current.resendDelay, minFetchResendDelay), maxFetchResendDelay)
	current.lossCount, current.sendTime = leader.node.lossCount, now+current.resendDelay
	f.queueMessage(leader.node.address, &wire.Message{RequestId: current.requestID, ClusterId: f.clusterID, Body: &wire.Message_Changes{Changes: &wire.Changes{
		RegionId: leader.Region.Id, Span: wire.NewSpan(current.span), From: min(current.from, current.to), To: current.to,
		RequiredConfirmation: f.stamps.clock.GetRequiredConfirmation(current.to), CanWait: current.span.IsPoint() || current.lockedKeys != nil,
	}}})
}

// resendFetches sends those that are due, and after a change of routes those whose leader or path has changed.
func (f *feed) resendFetches(now time.Duration, haveRoutesChanged bool) {
	for _, current := range slices.Concat(f.fetches.points, f.fetches.spans) {
		if haveRoutesChanged && !current.span.IsPoint() {
			if first, end := f.router.table.findSegments(current.span); end-first > 1 {
				f.endFetch(current)
				f.startSpanFetch(current, now)
				continue
			}
		}
		isDue := now >= current.sendTime && (current.resendDelay == 0 || !f.isAnswerQueued(current, now))
		if isDue || haveRoutesChanged && (f.router.table.findLeader(current.span.Start) != current.route || current.route != nil && current.route.node.lossCount != current.lossCount) {
			f.sendFetch(current, now)
		}
	}
}

func (f *feed) endFetch(current *fetch) {
	delete(f.fetches.byRequestID, current.requestID)
	f.fetches.remove(current)
}

// receiveFetchAnswer takes the answers that no operation awaits.
func (f *feed) receiveFetchAnswer(answer *wire.Message, now time.Duration) {
	if answered := f.fetches.byRequestID[answer.RequestId]; answered != nil {
		f.receiveChanges(answered, answer, now)
	} else if answer.GetChangesReply() != nil {
		f.answers.record(0, now)
	}
}

func (f *feed) receiveChanges(current *fetch, answer *wire.Message, now time.Duration) {
	reply := answer.GetChangesReply()
	if reply == nil {
		current.firstRefusalTime = cmp.Or(current.firstRefusalTime, now)
		backoff := min(max((now-current.firstRefusalTime)/refusalBackoffDivisor, tickInterval), minFetchResendDelay)
		current.sendTime, current.resendDelay = now+backoff, 0
		return
	}
	f.answers.record(current.firstSendTime, now)
	if current.span.IsPoint() && len(reply.LockedSpans) > 0 {
		f.sendFetch(current, now)
		return
	}
	f.endFetch(current)
	f.markUpdated()
	if current.span.IsPoint() {
		current.requester.values = append(current.requester.values, newFetchedValue(current, reply))
		return
	}
	f.haveHoldsChanged = true
	keys := current.selectLockedKeys(reply)
	switch {
	case !current.holdsFrontier():
		current.from, keys = f.position, f.removeHeldKeys(keys) // a frontier never falls
	case current.isLockSearch:
	case reply.IsReset:
		if spans := current.listResetSpans(keys); len(spans) > 0 {
			f.metrics.feedResets.Inc()
			f.pending.Resets = append(f.pending.Resets, spans...)
		}
	case len(reply.Commits) > 0:
		current.commits, f.answered = reply.Commits, append(f.answered, current)
	}
	if len(keys) > 0 {
		span := kv.Span{Start: keys[0].Start, End: keys[len(keys)-1].GetEnd()}
		f.startSpanFetch(&fetch{span: span, from: current.from, to: current.to, lockedKeys: keys, isLockSearch: current.isLockSearch}, now)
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

// getIntent requires that f is of a point.
func (f *fetch) getIntent() kv.Intent { return kv.Intent{Stamp: f.intent, Key: f.span.Start} }

func newFetchedValue(f *fetch, reply *wire.ChangesReply) kv.FetchedValue {
	fetched := kv.FetchedValue{Intent: f.getIntent(), Outcome: kv.IntentAborted}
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
