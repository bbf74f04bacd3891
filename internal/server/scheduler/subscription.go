package scheduler

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
)

// removalChunkSize subscriptions hold Scheduler.mutex for about 200 µs.
const removalChunkSize = 16

// Request names a query and its caller.
type Request struct {
	Function  string
	Arguments []byte // a JSON object, which the caller must not modify afterwards
	Identity  function.Identity
	IsAdmin   bool // permits internal functions
	// IsResumed means that the caller has had a label, so that overload delays the request instead of refusing it.
	IsResumed bool
	// MinInterval is the least time between two results for commits, and is added to each deadline. The query does not run meanwhile.
	// The first result, the answer to Advance and the end of staleness or of an error do not wait.
	MinInterval time.Duration
	// Flow is the caller's, and pays for its runs. The callers without one share a flow.
	Flow *batch.Flow
	// Holds may be nil.
	Holds *HoldSummary
}

// Result is the outcome of a run, shared by all subscribers. A re-run with an equal outcome keeps
// the same *Result, unless its read set or trace has grown a lot.
type Result struct {
	Value  []byte // JSON; nil if the function threw
	Thrown *function.Error
	// IsLowPriority marks one of very many different results that one write has changed.
	IsLowPriority bool
	// Encoding belongs to the sinks, which cache their wire form in it.
	Encoding atomic.Value

	runBytes int // the memory of the read set and the trace when the result was made
}

// PatchEncoder is a Result.Encoding that derives the encoding of a patched result from its edits.
type PatchEncoder interface {
	// EncodePatch may set patched.Encoding. The receiver is base.Encoding. It must not block, or retain edits.
	EncodePatch(base, patched *Result, edits []protocol.Edit)
}

func (r *Result) isEqual(outcome *function.Outcome) bool {
	if r.Thrown == nil || outcome.Thrown == nil {
		return r.Thrown == outcome.Thrown && bytes.Equal(r.Value, outcome.Value)
	}
	return r.Thrown.Code == outcome.Thrown.Code && r.Thrown.Message == outcome.Thrown.Message &&
		r.Thrown.Detail == outcome.Thrown.Detail && bytes.Equal(r.Thrown.Data, outcome.Thrown.Data)
}

// StatusSink receives what a subscription reports besides results. The next result ends both states.
type StatusSink interface {
	// DeliverStale reports that the label cannot advance. holder names the cause, for operators.
	DeliverStale(holder string)
	// DeliverError reports a failure that is not a result. If isFinal, the subscription is closed.
	// Otherwise the query is retried.
	DeliverError(failure *function.Error, isFinal bool)
}

// Sink receives the output of one subscription. Its methods must not block, and may call Close and
// Advance. Calls are serialized and never made from inside a call to this package. One call may
// race with Close.
type Sink interface {
	// DeliverResult reports the exact result at label. Labels strictly increase. timeLeft is what the wait so far has left of
	// staleDelay, and may be negative. A sink that holds the result back for longer must report it as stale.
	DeliverResult(result *Result, label kv.Timestamp, timeLeft time.Duration)
	StatusSink
}

// labeledResult is a result that is exact at every timestamp from since to label.
type labeledResult struct {
	result *Result
	since  kv.Timestamp
	label  kv.Stamp
	// pendingSince is when the query began to wait for this label.
	pendingSince time.Duration
	// firstChangedAt is the oldest commit that the query had yet to push then, or 0.
	firstChangedAt kv.Timestamp
}

// Subscription is one subscriber's membership in a query.
type Subscription struct {
	scheduler  *Scheduler
	request    Request
	sink       Sink         // nil for a member of a group
	member     *groupMember // nil otherwise
	status     StatusSink
	startTime  time.Duration
	isClosed   atomic.Bool
	isDetached atomic.Bool // set before isClosed
	hold       progressHold

	// query is nil before admission, and from shortly after Close. A change holds both Scheduler.mutex and the
	// query's mutex, which guards the next two fields.
	query         *query
	requiredLabel kv.Timestamp
	isWaiting     bool // for requiredLabel, in query.waiting
	isAdvancing   bool // a stamp request of Advance is queued; guarded by stampQueue.mutex

	// mutex serializes the calls to the sink and guards the fields below.
	mutex     sync.Mutex
	lastLabel kv.Timestamp // before the first result, one below the lowest permitted label
	hasResult bool
	isStale   bool
	failure   *function.Error // reported since the last result
}

// Subscribe starts a subscription without blocking. To resume one, subscribe again. An error is a
// retryable *function.Error; an invalid request is reported to the sink.
func (s *Scheduler) Subscribe(request Request, sink Sink) (*Subscription, error) {
	subscription := &Subscription{scheduler: s, request: request, sink: sink, status: sink}
	if err := s.enqueueSubscriptions(subscription); err != nil {
		return nil, err
	}
	return subscription, nil
}

// Close ends the subscription. It may be called more than once.
func (u *Subscription) Close() {
	if u.isClosed.Swap(true) {
		return
	}
	u.scheduler.subscriptionCount.Add(-1)
	u.scheduler.closed.Post(u)
}

// removeClosed takes subscriptions out of their queries. A query that ends leaves the index, under the mutex that the feed needs.
// If each caller of Close did that, a mass disconnect would make all workers wait for the mutex.
func (s *Scheduler) removeClosed(closed []*Subscription) {
	for chunk := range slices.Chunk(closed, removalChunkSize) {
		s.mutex.Lock()
		for _, u := range chunk {
			if u.query != nil {
				s.removeMember(u)
			}
		}
		s.mutex.Unlock()
	}
}

// Advance requests a label above every commit acknowledged before the call.
func (u *Subscription) Advance() { u.scheduler.enqueueAdvance(u) }

func (u *Subscription) deliverResult(labeled labeledResult) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// A subscription that joined or changed queries is offered labels that it has passed.
	if labeled.label.Timestamp <= u.lastLabel || u.isClosed.Load() {
		return
	}
	pending := pendingChange{labeled.pendingSince, math.MaxUint64}
	if u.hasResult && labeled.firstChangedAt > u.lastLabel {
		pending.commitTimestamp = labeled.firstChangedAt
	}
	if !u.hasResult {
		u.scheduler.metrics.firstResultSeconds.Observe((u.scheduler.host.Now() - u.startTime).Seconds())
	}
	u.lastLabel, u.hasResult, u.isStale, u.failure = labeled.label.Timestamp, true, false, nil
	if u.member != nil {
		u.member.receiveResult(labeled, pending)
	} else {
		u.sink.DeliverResult(labeled.result, labeled.label.Timestamp, u.scheduler.getTimeLeft(pending))
	}
}

// deliverStale reports that the subscription has not advanced beyond label, unless it now has. If label is
// that of q, then q must have advanced too: a subscription that has changed queries may be ahead of it.
func (u *Subscription) deliverStale(q *query, label kv.Timestamp, holder string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isStale || u.failure != nil || u.isClosed.Load() {
		return
	}
	if u.hasResult && u.lastLabel > label && (q == nil || q.getLabel() > label) {
		return
	}
	u.isStale = true
	u.scheduler.metrics.staleNotices.Inc()
	u.status.DeliverStale(holder)
}

// deliverFailure reports the failure of a run at timestamp, unless a result with that label would be too old.
func (u *Subscription) deliverFailure(failure *function.Error, timestamp kv.Timestamp) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if timestamp <= u.lastLabel || u.isClosed.Load() || u.failure != nil && u.failure.Message == failure.Message {
		return
	}
	u.failure = failure
	u.status.DeliverError(failure, false)
}

func (u *Subscription) closeWithError(failure *function.Error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isClosed.Load() {
		u.Close()
		u.status.DeliverError(failure, true)
	}
}
