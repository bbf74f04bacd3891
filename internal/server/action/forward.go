package action

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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
// one other server, which makes it once, or the sender, which then knows that it was not made. Through lease.go each of
// the two learns of the other's end.

const (
	// maxCallAge is above the time for which a sender stores a call and then waits for another server to take it.
	maxCallAge = callRetryTimeout + maxConsecutiveRenewalCount*renewalInterval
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

var (
	errReplyMissing = function.NewError(errorcode.OutcomeUnknown, "the server with the current Go version has not answered; the call may have had effects")
	errSenderEnded  = function.NewError(errorcode.OutcomeUnknown, "the calling action on another server has ended or does not answer; the call may have had effects")
)

// forwardCall returns a nil reply and no error if no server has made the call, or will.
func (h *runHost) forwardCall(call *hostCall) (*forwardedReply, *function.Error) {
	if h.Store.GetClusterVersion() < clusterversion.SearchTerms {
		return nil, nil
	}
	isRepeatable := call.Operation == operationQuery || call.Operation == operationMutation // which commits once for its MutationID
	for startTime, wasLost := time.Now(), false; ; wasLost = true {
		result, failure := h.sendCall(call)
		switch {
		case result.reply != nil:
			return result.reply, nil
		case result.isWithdrawn && !wasLost:
			return nil, nil
		case failure != nil && !wasLost:
			return nil, failure
		case result.isWithdrawn || failure != nil || !isRepeatable || time.Since(startTime) > callRetryTimeout:
			return nil, errReplyMissing
		}
		call.IsInDoubt = true
	}
}

// forwardingResult is zero if another server may have made the call.
type forwardingResult struct {
	reply       *forwardedReply
	isWithdrawn bool
}

// sendCall stores call once, and closes it when its lease or the action has ended.
func (h *runHost) sendCall(call *hostCall) (forwardingResult, *function.Error) {
	if !h.sendingLock.TryRLock() {
		return forwardingResult{}, ErrInterrupted
	}
	defer h.sendingLock.RUnlock()
	id, request := newMessageID(h.Store.GetNewestStamp().Timestamp), &h.request
	writes, err := forwardedCalls.encodeMessage(id,
		forwardedCall{*call, request.Principal.Identity, request.Principal.IsAdmin, request.Caller, request.depth, request.logID})
	if err != nil {
		return forwardingResult{}, function.ToError(err)
	}
	failure := h.storeWrites(append(writes, callLease{LastHolder: holderSender}.encodeWrites(id)...))
	if failure == nil && h.holdLease(id, holderSender) != nil {
		failure = errReplyMissing
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	if failure != nil { // storage has had its callRetryTimeout
		cancel()
	}
	closingHost, release := h.newLingeringHost(ctx)
	defer release()
	result, isClosed := closingHost.closeCall(id)
	if !isClosed {
		failure = cmp.Or(failure, errReplyMissing)
	}
	return result, failure
}

// newLingeringHost returns a runHost whose context ends storageTimeout after ctx.
func (r *Runner) newLingeringHost(ctx context.Context) (_ *runHost, release func()) {
	lingering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(storageTimeout, cancel) })
	return &runHost{Runner: r, ctx: lingering}, func() { stop(); cancel() }
}

// closeCall deletes all that is stored of a call. So no server takes it later, and one that has taken it ends it.
func (h *runHost) closeCall(id messageID) (result forwardingResult, isClosed bool) {
	transaction := mutation.NewCall(h.Transactor, func(snapshot function.Snapshot, _ kv.Stamp) (isWithdrawn bool, _ []kv.Pair, _ error) {
		replyDeletions, replyErr := forwardedReplies.readMessage(snapshot, id, &result.reply)
		callDeletions, callErr := forwardedCalls.readMessage(snapshot, id, new(struct{}))
		return callDeletions != nil, slices.Concat(replyDeletions, callDeletions, []kv.Pair{newLeaseDeletion(id)}), cmp.Or(replyErr, callErr)
	})
	failure, _ := h.retryCall("", func() error {
		isWithdrawn, err := transaction.Commit(storageTimeout)
		if result.isWithdrawn = isWithdrawn && err == nil; result.reply != nil {
			return nil // after an error, a sweep deletes it
		}
		return convertCommitError(err, "the call may have been closed")
	})
	return result, failure == nil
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
func (h *runHost) takeCall(id messageID, holder leaseHolder) (call *forwardedCall, _ *function.Error) {
	transaction := mutation.NewCall(h.Transactor, func(snapshot function.Snapshot, _ kv.Stamp) (call *forwardedCall, deletions []kv.Pair, err error) {
		if deletions, err = forwardedCalls.readMessage(snapshot, id, &call); err == nil && deletions == nil {
			err = errCallAbsent
		}
		return call, append(deletions, callLease{LastHolder: holder}.encodeWrites(id)...), err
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
		ids, err = forwardedCalls.listMessages(snapshot, at, maxCallAge, maxCount)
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
	ctx, cancel := context.WithCancelCause(r.lifetime)
	defer cancel(errEnded)
	host := &runHost{Runner: r, ctx: ctx}
	holder := leaseHolder(rand.Uint64() | 1)
	go func() { // from the start, since taking a large call can be slow
		_ = host.holdLease(id, holder) // without storage, this server cannot tell whether the sender is alive
		cancel(errSenderEnded)
	}()
	call, failure := host.takeCall(id, holder)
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
	replyHost, release := r.newLingeringHost(r.lifetime) // the sender also needs to learn of an interruption
	defer release()
	if failure := replyHost.storeWrites(append(writes, newLeaseDeletion(id))); failure != nil {
		r.Logger.Warn("could not store the reply to a call of an action on another server", "function", call.Name, "request_id", call.LogID, "error", failure)
	}
}
