package gateway

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

// A resumed subscription that the deployed code refuses is tried again after restartDelay, and restartDelayPerByte for the
// arguments that each try validates.
const (
	restartDelay        = 500 * time.Millisecond
	restartDelayPerByte = 10 * time.Microsecond
)

// subscriber is the transport of subscriptions: a WebSocket or an event stream. Its lock guards
// them.
type subscriber interface {
	lock()
	unlock()
	// notify says that the slot of s has an update. It releases the lock, and may write.
	notify(s *subscription, when urgency)
	// end closes s with an error. It releases the lock.
	end(s *subscription, failure *function.Error)
}

// subscription is a query, or a group of them, as one client sees it.
type subscription struct {
	slot
	leaseState
	id        uint64
	isGroup   bool
	isDirty   bool          // it is in its connection's list
	staleTime time.Duration // from when it is stale, while it stays in that list
	nextDirty *subscription
	binding   *binding // nil once closed
	memory    *budget.Account
	retainedValues

	minInterval time.Duration   // see scheduler.Request
	calls       []protocol.Call // nil once closed
	charge      budget.Charge   // for calls

	// The memory of calls and of the first binding, unless isGroup. Each allocation that lives on costs every collection a cache miss.
	singleCall   [1]protocol.Call
	firstBinding binding
}

// schedulerHandle is a *scheduler.Subscription or a *scheduler.Group.
type schedulerHandle interface {
	Advance()
	GetCompleteTime(*scheduler.Progress) time.Duration
	Close()
	Detach()
}

// binding attaches a subscription to the scheduler under one identity. A delivery counts only
// while the binding is the subscription's current one, so none crosses a change of identity.
type binding struct {
	subscriber   subscriber
	subscription *subscription
	isAdmin      bool
	isResumed    bool
	handle       schedulerHandle // guarded by the subscriber's lock
	advanceTimer *time.Timer     // likewise
	hasResult    bool            // likewise
	// restart starts another binding for the same caller. It is set if isResumed.
	restart func(*binding)
	// refusal is the last one that an earlier binding has reported.
	refusal *function.Error

	// Only DeliverResults uses these fields.
	memberIDs  []uint64 // of the values in groupValue
	groupValue *encodedValue
}

// rebind gives s a new binding, which the caller must start, and returns the previous handle,
// which it must close. The caller holds the subscriber's lock.
func (s *subscription) rebind(owner subscriber, principal auth.Principal) schedulerHandle {
	handle := s.unbind()
	if s.binding = &s.firstBinding; s.isGroup || s.firstBinding.subscription != nil {
		s.binding = new(binding)
	}
	*s.binding = binding{subscriber: owner, subscription: s, isAdmin: principal.IsAdmin, isResumed: s.sentLabel != 0}
	return handle
}

// unbind stops deliveries and returns the handle to close. The caller holds the subscriber's lock.
func (s *subscription) unbind() (handle schedulerHandle) {
	if s.binding != nil {
		handle = s.binding.takeHandle()
	}
	s.binding = nil
	s.discardUnsent()
	s.dropUnusedValues()
	s.dropMemberValues()
	s.dropOversizedValue()
	return handle
}

// takeHandle requires the subscriber's lock. It leaves b no reference to its identity, since the subscription may contain b.
func (b *binding) takeHandle() schedulerHandle {
	handle := b.handle
	b.handle, b.restart = nil, nil
	b.stopAdvanceTimer()
	return handle
}

// closeHandles skips nil handles. The caller does not hold a subscriber's lock.
func closeHandles(handles ...schedulerHandle) {
	for _, handle := range handles {
		if handle != nil {
			handle.Close()
		}
	}
}

// start subscribes to the scheduler. The caller does not hold the subscriber's lock.
func (b *binding) start(queries *scheduler.Scheduler, principal auth.Principal) {
	if !b.lockIfCurrent() {
		return
	}
	calls := b.subscription.calls
	if !b.subscription.isGroup {
		calls = []protocol.Call{calls[0]} // releaseMemory clears singleCall
	}
	if b.isResumed {
		b.restart = func(next *binding) { next.start(queries, principal) }
	}
	b.subscriber.unlock()
	handle, err := b.subscribe(queries, calls, principal)
	if err != nil {
		handle = nil // it holds a nil pointer
	}
	switch {
	case !b.lockIfCurrent():
		closeHandles(handle)
	case err != nil:
		b.subscriber.end(b.subscription, function.ToError(err))
	default:
		b.handle = handle
		b.subscriber.unlock()
	}
}

func (b *binding) subscribe(queries *scheduler.Scheduler, calls []protocol.Call, principal auth.Principal) (schedulerHandle, error) {
	if !b.subscription.isGroup {
		return queries.Subscribe(b.newRequest(calls[0], principal), b)
	}
	requests := make([]scheduler.Request, len(calls))
	for index, call := range calls {
		requests[index] = b.newRequest(call, principal)
	}
	return queries.SubscribeGroup(requests, b)
}

func (b *binding) newRequest(call protocol.Call, principal auth.Principal) scheduler.Request {
	request := newQueryRequest(call, principal, b.subscription.memory.GetFlow())
	request.IsResumed, request.MinInterval = b.isResumed, b.subscription.minInterval
	if c, isConnection := b.subscriber.(*connection); isConnection {
		request.Holds = &c.holds
	}
	return request
}

func newQueryRequest(call protocol.Call, principal auth.Principal, flow *batch.Flow) scheduler.Request {
	return scheduler.Request{Function: call.Function, Arguments: call.Arguments, Identity: principal.Identity, IsAdmin: principal.IsAdmin, Flow: flow}
}

// lockIfCurrent returns true with the subscriber's lock held, or false without.
func (b *binding) lockIfCurrent() bool {
	memory.Prefetch(b.subscription)
	b.subscriber.lock()
	if b.subscription.binding != b {
		b.subscriber.unlock()
		return false
	}
	return true
}

// DeliverResult implements scheduler.Sink.
func (b *binding) DeliverResult(result *scheduler.Result, label kv.Timestamp, timeLeft time.Duration) {
	b.deliverValue(getEncodedValue(result), label, timeLeft)
}

// ObserveMember implements scheduler.MemberObserver.
func (b *binding) ObserveMember(index int, result *scheduler.Result) {
	value := getEncodedValue(result)
	if b.lockIfCurrent() {
		b.unlockOrEnd(b.subscription.retainMemberValue(index, value))
	}
}

func (b *binding) unlockOrEnd(failure *function.Error) {
	if failure != nil {
		b.subscriber.end(b.subscription, failure)
	} else {
		b.subscriber.unlock()
	}
}

// DeliverResults implements scheduler.GroupSink.
func (b *binding) DeliverResults(results []*scheduler.Result, label kv.Timestamp, timeLeft time.Duration) {
	if slices.EqualFunc(results, b.memberIDs, func(result *scheduler.Result, id uint64) bool { return getEncodedValue(result).id == id }) {
		b.deliverValue(b.groupValue, label, timeLeft)
		return
	}
	if !b.lockIfCurrent() {
		return
	}
	var charge budget.Charge
	account := b.subscription.memory
	failure := account.Resize(&charge, estimateGroupBytes(results), b.subscription.getPurpose())
	if b.unlockOrEnd(failure); failure != nil {
		return
	}
	b.groupValue, b.memberIDs = encodeGroup(results, b.isAdmin), b.memberIDs[:0]
	for _, result := range results {
		b.memberIDs = append(b.memberIDs, getEncodedValue(result).id)
	}
	account.Release(&charge)
	b.deliverValue(b.groupValue, label, timeLeft)
}

func (b *binding) deliverValue(value *encodedValue, label kv.Timestamp, timeLeft time.Duration) {
	if !b.lockIfCurrent() {
		return
	}
	s := b.subscription
	if failure := checkOutputFits(s.memory, len(value.text), len(value.text)); failure != nil {
		b.reportOversizedAndUnlock(value, failure)
		return
	}
	s.dropOversizedValue()
	var when urgency
	failure := s.retainValue(value)
	if failure == nil {
		when, failure = s.setResult(value, label)
	}
	if failure != nil {
		b.subscriber.end(s, failure)
		return
	}
	s.dropUnusedValues()
	b.hasResult = true
	if label < s.awaitedLabel {
		b.scheduleAdvance(s.awaitedLabel - label)
	}
	// An event stream writes at once, and has no other output to wait for.
	if c, isConnection := b.subscriber.(*connection); isConnection && when != atNextTick {
		c.markDirtyWithDeadline(s, timeLeft)
	}
	b.subscriber.notify(s, when)
}

// reportOversizedAndUnlock keeps the subscription open, since a later result may fit.
func (b *binding) reportOversizedAndUnlock(value *encodedValue, failure *function.Error) {
	s := b.subscription
	if s.oversizedValue == nil {
		s.failure, s.awaitsIdentity = failure, false
	}
	if replaceValue(s.memory, &s.oversizedValue, value, budget.ForSubscription) != nil {
		b.subscriber.end(s, failure)
		return
	}
	b.subscriber.notify(s, promptly)
}

// scheduleAdvance asks for another label once the cluster's timestamps have risen by distance. The caller holds the
// subscriber's lock.
func (b *binding) scheduleAdvance(distance kv.Timestamp) {
	const minDelay, maxDistance = 50 * time.Millisecond, kv.Timestamp(time.Minute / time.Microsecond) // timestamps may pause or jump
	b.stopAdvanceTimer()
	b.advanceTimer = time.AfterFunc(minDelay+time.Duration(min(distance, maxDistance))*time.Microsecond, func() {
		if !b.lockIfCurrent() {
			return
		}
		handle := b.handle
		if handle == nil { // start has yet to store it
			b.scheduleAdvance(0)
		}
		if b.subscriber.unlock(); handle != nil {
			handle.Advance()
		}
	})
}

func (b *binding) stopAdvanceTimer() {
	if b.advanceTimer != nil {
		b.advanceTimer.Stop()
	}
}

// DeliverStale implements scheduler.Sink.
func (b *binding) DeliverStale(string) {
	if b.lockIfCurrent() {
		b.subscription.isStale = true
		b.subscriber.notify(b.subscription, promptly)
	}
}

// DeliverError implements scheduler.Sink.
func (b *binding) DeliverError(failure *function.Error, isFinal bool) {
	switch {
	case !b.lockIfCurrent():
	case isFinal && b.isResumed && (failure.Code == errorcode.NotFound || failure.Code == errorcode.InvalidArguments):
		b.scheduleRestartAndUnlock(failure)
	case isFinal:
		b.subscriber.end(b.subscription, failure)
	default:
		b.subscription.failure, b.subscription.awaitsIdentity = failure, false
		b.subscriber.notify(b.subscription, promptly)
	}
}

// scheduleRestartAndUnlock keeps a subscription open that was valid before a deploy, since the next deploy may restore it.
func (b *binding) scheduleRestartAndUnlock(refusal *function.Error) {
	s, delay := b.subscription, restartDelay
	for _, call := range s.calls {
		delay += time.Duration(len(call.Arguments)) * restartDelayPerByte
	}
	time.AfterFunc(delay, func() {
		if !b.lockIfCurrent() {
			return
		}
		next := &binding{subscriber: b.subscriber, subscription: s, isAdmin: b.isAdmin, isResumed: true, refusal: refusal}
		restart := b.restart
		handle := b.takeHandle()
		s.binding = next
		b.subscriber.unlock()
		closeHandles(handle)
		restart(next)
	})
	if b.refusal != nil && b.refusal.Message == refusal.Message {
		b.subscriber.unlock()
		return
	}
	s.failure = refusal
	b.subscriber.notify(s, promptly)
}
