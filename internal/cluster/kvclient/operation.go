package kvclient

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// A refused request is retried as soon as a route changes, or else after a delay between these.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// dispatcher keeps the operations in progress, and gives each answer to the request that it answers.
type dispatcher struct {
	*endpoint
	router         *router
	requestsByID   map[uint64]*request
	operations     []*operation // in progress
	idleOperations []*operation
}

func newDispatcher(r *router) *dispatcher {
	return &dispatcher{endpoint: r.endpoint, router: r, requestsByID: map[uint64]*request{}}
}

// dispatchAnswer reports whether an operation awaits answer.
func (d *dispatcher) dispatchAnswer(answer *wire.Message) bool {
	pending := d.requestsByID[answer.RequestId]
	if pending != nil {
		pending.receiveAnswer(answer)
	}
	return pending != nil
}

// operation is one blocking call. It holds the mutex from begin to end, but for waitUntil.
type operation struct {
	*dispatcher
	signal   host.Signal
	started  *startedCommit // set while no task runs the operation
	index    int            // in dispatcher.operations
	timeout  time.Duration
	deadline time.Duration
	now      time.Duration // as of the last wait
	// isAwaitingAnswers is set during waitForAnswers.
	isAwaitingAnswers bool

	requests        []*request
	unansweredCount int
	retryDelay      time.Duration
}

// request is a message that awaits an answer. It may be sent many times under one id.
type request struct {
	operation *operation
	message   *wire.Message
	answer    *wire.Message // the first that is not a Failure or is final; until then, a Failure

	// onReceiving gets the answers that only acknowledge parts of a Prepare.
	onReceiving func(lockedPartCount int)
	// Of the last copy that went to a region's leader:
	route     *route
	lossCount uint64
}

func (d *dispatcher) beginOperation(timeout time.Duration) *operation {
	d.mutex.Lock()
	return d.addOperation(timeout)
}

// addOperation requires the mutex.
func (d *dispatcher) addOperation(timeout time.Duration) *operation {
	var begun *operation
	if last := len(d.idleOperations) - 1; last >= 0 {
		begun, d.idleOperations = d.idleOperations[last], d.idleOperations[:last]
	} else {
		begun = &operation{dispatcher: d, signal: d.host.NewSignal()}
	}
	begun.now = d.host.Now()
	begun.timeout, begun.deadline = timeout, begun.now+min(timeout, host.Forever-begun.now)
	begun.index, begun.retryDelay = len(d.operations), 0
	d.operations = append(d.operations, begun)
	return begun
}

func (o *operation) end() {
	o.release()
	o.unlockAndFlush()
}

func (o *operation) release() {
	o.forgetRequests()
	last := o.operations[len(o.operations)-1]
	o.operations[o.index], last.index = last, o.index
	o.operations = o.operations[:len(o.operations)-1]
	o.idleOperations = append(o.idleOperations, o)
}

func (o *operation) wake() {
	if o.started != nil {
		o.started.continueOnTask()
	} else {
		o.signal.Notify()
	}
}

func (d *dispatcher) wakeOperations() {
	for _, waiting := range d.operations {
		waiting.wake()
	}
}

// wakeForRouteChange leaves out the operations that only wait for answers from unaffected leaders. They are nearly all, and each
// would wait for the mutex.
func (d *dispatcher) wakeForRouteChange() {
	for _, waiting := range d.operations {
		if waiting.started == nil && !waiting.isAwaitingAnswers || slices.ContainsFunc(waiting.requests, (*request).isProbablyLost) {
			waiting.wake()
		}
	}
}

// waitUntil sends the queued messages, and blocks until something may have changed or wakeTime has
// come. It returns false, without blocking, after the deadline or Close.
func (o *operation) waitUntil(wakeTime time.Duration) bool {
	if o.now >= o.deadline || o.isClosed {
		return false
	}
	o.unlockAndFlush()
	o.signal.Wait(max(min(wakeTime, o.deadline)-o.now, 0))
	o.mutex.Lock()
	o.now = o.host.Now()
	return true
}

// waitForAnswers is waitUntil for an operation that has sent all its requests, each with sendToLeader.
func (o *operation) waitForAnswers(wakeTime time.Duration) bool {
	o.isAwaitingAnswers = true
	defer func() { o.isAwaitingAnswers = false }()
	return o.waitUntil(wakeTime)
}

// sleepUntil is waitUntil, but does not return early for an answer or a change of routes.
func (o *operation) sleepUntil(wakeTime time.Duration) bool {
	for o.now < wakeTime {
		if !o.waitUntil(wakeTime) {
			return false
		}
	}
	return true
}

// getRetryTime returns a time that is further away with each call.
func (o *operation) getRetryTime() time.Duration {
	o.retryDelay = min(max(2*o.retryDelay, minRetryDelay), maxRetryDelay)
	return o.now + o.retryDelay
}

// newRequest gives message an id, and collects its answers.
func (o *operation) newRequest(message *wire.Message) *request {
	message.RequestId, message.ClusterId = o.newRequestID(), o.clusterID
	created := &request{operation: o, message: message}
	o.requestsByID[message.RequestId] = created
	o.requests = append(o.requests, created)
	o.unansweredCount++
	return created
}

// forgetRequests ignores further answers to the operation's requests.
func (o *operation) forgetRequests() {
	for _, forgotten := range o.requests {
		delete(o.requestsByID, forgotten.message.RequestId)
	}
	clear(o.requests)
	o.requests, o.unansweredCount = o.requests[:0], 0
}

func (o *operation) newTimeoutError(cause string) error {
	switch info := o.router.getProbableCluster(); {
	case o.isClosed:
		return fmt.Errorf("%w: the client is closed", kv.ErrUnavailable)
	case info == nil:
		cause = o.router.describeMissingCluster()
	case !info.IsFormed:
		cause = fmt.Sprintf("the cluster is still forming, and has %d of the %d storage nodes that it needs",
			info.CountActiveStores(), info.ReplicationFactor)
	case o.router.info == nil:
		cause += "; " + o.router.vote.DescribeSeeds()
	}
	return fmt.Errorf("%w after %v: %s", kv.ErrUnavailable, o.timeout, cause)
}

func (r *request) sendToLeader(leader *route) {
	r.route, r.lossCount = leader, leader.node.lossCount
	r.operation.queueMessage(leader.node.address, r.message)
}

// abandon stops waiting for an answer.
func (r *request) abandon() {
	delete(r.operation.requestsByID, r.message.RequestId)
	if r.answer == nil {
		r.operation.unansweredCount--
	}
}

// isProbablyLost reports whether the leader or the path to it has failed since sendToLeader. A
// withdrawal alone is no reason: the node that sent it is alive, and answers.
func (r *request) isProbablyLost() bool {
	if r.route.node.lossCount != r.lossCount {
		return true
	}
	if !r.route.isWithdrawn {
		return false
	}
	current := r.operation.router.table.findRoute(r.route.Region.Start)
	return current.Term != r.route.Term || current.Region.Id != r.route.Region.Id
}

func (r *request) receiveAnswer(answer *wire.Message) {
	if state := answer.GetTransactionState(); state.GetState() == wire.TransactionState_RECEIVING {
		if r.onReceiving != nil {
			r.onReceiving(int(state.LockedPartCount))
		}
		return
	}
	isFirst := r.answer == nil
	if isFirst {
		r.operation.unansweredCount--
	} else if failure := r.answer.GetFailure(); failure == nil || failure.IsFinal || isInconclusive(answer) {
		return
	}
	r.answer = answer
	state := answer.GetTransactionState().GetState()
	isExpected := answer.GetFailure() == nil && state != wire.TransactionState_ABORTED && state != wire.TransactionState_DUPLICATE
	switch o := r.operation; {
	case isExpected && o.unansweredCount == 0 && o.started != nil:
		o.started.finishIfCommitted()
	case o.unansweredCount == 0 || !isExpected || !isFirst:
		o.wake()
	}
}

// isInconclusive reports whether another copy of the request may get a better answer.
func isInconclusive(answer *wire.Message) bool {
	failure := answer.GetFailure()
	return failure != nil && !failure.IsFinal && isTransient(failure)
}

// isTransient reports whether a failure concerns the recipient, and not the request.
func isTransient(failure *wire.Failure) bool {
	return failure.Code == wire.Failure_NOT_LEADER || failure.Code == wire.Failure_WRONG_REGION ||
		failure.Code == wire.Failure_UNAVAILABLE
}

var errorsByCode = map[wire.Failure_Code]error{
	wire.Failure_CONFLICT:         kv.ErrConflict,
	wire.Failure_KEY_EXISTS:       kv.ErrKeyExists,
	wire.Failure_CATALOG_CHANGED:  kv.ErrCatalogChanged,
	wire.Failure_TOO_LATE:         kv.ErrTooLate,
	wire.Failure_SNAPSHOT_TOO_OLD: kv.ErrSnapshotTooOld,
	wire.Failure_REQUEST_EXPIRED:  kv.ErrRequestExpired,
	wire.Failure_OVERLOADED:       kv.ErrOverloaded,
	wire.Failure_INVALID:          kv.ErrInvalid,
}

func convertFailure(failure *wire.Failure) error {
	return fmt.Errorf("%w: %s", cmp.Or(errorsByCode[failure.Code], kv.ErrUnavailable), failure.Message)
}

// describeLeaderless names a region by its last route, which may be nil.
func describeLeaderless(last *route) string {
	if last == nil {
		return "a region has not announced a leader"
	}
	return fmt.Sprintf("region %d has no reachable leader", last.Region.Id)
}
