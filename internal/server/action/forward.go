package action

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
)

// A client's action cannot move, so after a Go upgrade its server has to pass its calls to one that has the new code. Servers do
// not reach each other, so a call and its reply go through storage. The transaction that deletes a stored call decides who has it:
// one other server, which makes it once, or the sender, which then knows that it was not made.

const (
	// claimTimeout is how long a sender waits for another server to take its call.
	claimTimeout = 10 * time.Second
	// replyTimeout is above the time for which the other server repeats a call and the storing of its reply.
	replyTimeout = claimTimeout + 2*(callRetryTimeout+storageTimeout)
	// Polls read the cache. A server polls faster for a second after it has found a call, since an action usually makes several.
	idlePollInterval, busyPollInterval = 100 * time.Millisecond, 5 * time.Millisecond
	maxForwardedCallCount              = 1024 // in progress on the server that makes them
)

// operation is a method of function.ActionHost that needs the code of a function. Its values are stored.
type operation string

const (
	operationQuery    operation = "query"
	operationMutation operation = "mutation"
	operationAction   operation = "action"
	operationSchedule operation = "schedule"
)

// hostCall is one call of an operation.
type hostCall struct {
	Operation operation `json:"operation"`
	Name      string    `json:"name"`
	Arguments []byte    `json:"arguments"`
	// IsInDoubt means that an attempt may have committed.
	IsInDoubt bool `json:"isInDoubt,omitzero"`

	// These are the due time of operationSchedule, since the Unix epoch.
	DueSeconds     int64     `json:"dueSeconds,omitzero"`
	DueNanoseconds int       `json:"dueNanoseconds,omitzero"`
	DelayStart     time.Time `json:"delayStart,omitzero"`

	// These belong to operationMutation.
	MutationID     uuid.UUID `json:"mutationId,omitzero"`
	IdempotencyKey []byte    `json:"idempotencyKey,omitzero"`
}

// forwardedCall adds what a hostCall needs of the Request of its action.
type forwardedCall struct {
	hostCall
	Identity function.Identity `json:"identity"`
	IsAdmin  bool              `json:"isAdmin"`
	Caller   budget.CallerKey  `json:"caller"`
	Depth    int               `json:"depth"`
	LogID    logID             `json:"logId"`
}

type forwardedReply struct {
	Value []byte          `json:"value"`
	Error *function.Error `json:"error"`
}

var errReplyMissing = function.NewError(errorcode.OutcomeUnknown, "the server with the current Go version has not answered; the call may have had effects")

// forwardCall returns a nil reply and no error if no server has made the call, or will.
func (h *runHost) forwardCall(call *hostCall) (reply *forwardedReply, _ *function.Error) {
	if h.Store.GetClusterVersion() < clusterversion.SearchTerms {
		return nil, nil
	}
	id, request := newMessageID(h.Store.GetNewestStamp().Timestamp), &h.request
	writes, err := forwardedCalls.encodeMessage(id,
		forwardedCall{*call, request.Principal.Identity, request.Principal.IsAdmin, request.Caller, request.depth, request.logID})
	if err != nil {
		return nil, function.ToError(err)
	}
	if failure := h.storeWrites(writes); failure != nil {
		return nil, failure
	}
	if reply = h.waitForReply(id, claimTimeout); reply != nil {
		return reply, nil
	}
	if withdrawn, err := h.takeCall(id); withdrawn != nil && err == nil {
		return nil, nil
	}
	timeout := replyTimeout
	if call.Operation == operationAction {
		timeout += function.MaxActionTimeout
	}
	if reply = h.waitForReply(id, timeout); reply == nil {
		return nil, errReplyMissing
	}
	return reply, nil
}

// storeWrites commits writes at most once.
func (h *runHost) storeWrites(writes []kv.Pair) *function.Error {
	transaction := mutation.NewCall(h.Transactor, func(function.Snapshot, kv.Stamp) (struct{}, []kv.Pair, error) { return struct{}{}, writes, nil })
	failure, _ := h.retryCall("", func() error {
		_, err := transaction.Commit(storageTimeout)
		return convertCommitError(err, "the call may have been made by a server with the current Go version")
	})
	return failure
}

// waitForReply deletes and returns a reply. It returns nil after timeout, or at the end of the action.
func (h *runHost) waitForReply(id messageID, timeout time.Duration) (reply *forwardedReply) {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	for interval := busyPollInterval; sleepUnlessDone(ctx, interval); interval = min(interval+time.Millisecond, idlePollInterval) {
		var deletions []kv.Pair
		err := h.Cache.View(h.Cache.GetRecentStamp(), storageTimeout, func(snapshot function.Snapshot) (err error) {
			deletions, err = forwardedReplies.readMessage(snapshot, id, &reply)
			return err
		})
		if err == nil && deletions != nil {
			_, _ = h.Transactor.Transact(storageTimeout, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) { return deletions, nil }) // or else a sweep does
			return reply
		}
	}
	return nil
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) (hasSlept bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

var errCallAbsent = errors.New("the forwarded call is taken")

// takeCall deletes and returns a stored call. It returns nil if another transaction has done so.
func (h *runHost) takeCall(id messageID) (call *forwardedCall, _ *function.Error) {
	transaction := mutation.NewCall(h.Transactor, func(snapshot function.Snapshot, _ kv.Stamp) (call *forwardedCall, deletions []kv.Pair, err error) {
		if deletions, err = forwardedCalls.readMessage(snapshot, id, &call); err == nil && deletions == nil {
			err = errCallAbsent
		}
		return call, deletions, err
	})
	failure, _ := h.retryCall("", func() (err error) {
		if call, err = transaction.Commit(storageTimeout); errors.Is(err, errCallAbsent) {
			return nil
		}
		return convertCommitError(err, "the call may have been taken")
	})
	return call, failure
}

// ServeForwardedCalls makes the calls of the actions on other servers whenever this server has the active Go code, until ctx ends.
func (r *Runner) ServeForwardedCalls(ctx context.Context) {
	var inProgress sync.Map // by messageID
	slots := make(chan struct{}, maxForwardedCallCount)
	var lastCallTime time.Time
	for interval := idlePollInterval; sleepUnlessDone(ctx, interval); {
		for _, id := range r.listForwardedCalls(cap(slots) - len(slots)) {
			if _, isKnown := inProgress.LoadOrStore(id, nil); isKnown {
				continue
			}
			slots <- struct{}{}
			lastCallTime = time.Now()
			go func() {
				defer func() { inProgress.Delete(id); <-slots }()
				r.serveForwardedCall(id)
			}()
		}
		if interval = idlePollInterval; time.Since(lastCallTime) < time.Second {
			interval = busyPollInterval
		}
	}
}

// listForwardedCalls returns nil after an error, since the next poll repeats it.
func (r *Runner) listForwardedCalls(maxCount int) (ids []messageID) {
	if maxCount == 0 || !r.Cache.IsReady() {
		return nil
	}
	at := r.Cache.GetRecentStamp()
	err := r.Cache.View(at, storageTimeout, func(snapshot function.Snapshot) (err error) {
		ids, err = forwardedCalls.listMessages(snapshot, at, callRetryTimeout+claimTimeout, maxCount)
		return err
	})
	if err != nil || len(ids) == 0 || cmp.Or(function.CheckNotRestoring(at), r.Catalog.CheckGoCode(at)) != nil {
		return nil
	}
	return ids
}

func (r *Runner) serveForwardedCall(id messageID) {
	if !r.forwardingLock.TryRLock() {
		return
	}
	defer r.forwardingLock.RUnlock()
	host := &runHost{Runner: r, ctx: r.lifetime}
	call, failure := host.takeCall(id)
	if call == nil || failure != nil {
		return
	}
	host.request = Request{
		Principal: auth.Principal{Identity: call.Identity, IsAdmin: call.IsAdmin}, Caller: call.Caller, Flow: &r.jobFlow, depth: call.Depth, logID: call.LogID,
	}
	var reply forwardedReply
	var err error
	if reply.Value, err = host.makeCall(&call.hostCall); err != nil {
		reply.Error = function.ToError(err)
	}
	writes, err := forwardedReplies.encodeMessage(id, reply)
	if err != nil {
		writes, _ = forwardedReplies.encodeMessage(id, forwardedReply{Error: function.ToError(err)}) // it is small
	}
	ctx, cancel := context.WithCancel(context.Background()) // the sender also needs to learn of an interruption
	defer cancel()
	defer context.AfterFunc(r.lifetime, func() { time.AfterFunc(storageTimeout, cancel) })()
	if failure := (&runHost{Runner: r, ctx: ctx}).storeWrites(writes); failure != nil {
		r.Logger.Warn("could not store the reply to a call of an action on another server", "function", call.Name, "request_id", call.LogID, "error", failure)
	}
}
