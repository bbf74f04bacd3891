package mutation

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// A refusal is an error that is neither retryable nor thrown, such as a timeout or a missing function. It is confirmed by a commit,
// like a reply: the validation of its reads shows that old data did not cause it, and its record excludes every other attempt of the
// request. A request whose id no client knows has no other attempt, so its refusal or thrown error is validated without a commit.

const (
	// minConfirmationTimeout is for the confirmation of an error, after a run that used up the request's timeout.
	minConfirmationTimeout = time.Second
	// freshStartPeriod outlasts the delay of a client's retry.
	freshStartPeriod = time.Minute
	// maxRefusalMessageBytes bounds the stored message, which may quote the request.
	maxRefusalMessageBytes = 16 << 10
)

// findRefusal returns nil unless err is a refusal.
func findRefusal(err error) *function.Error {
	if failure, isFound := errors.AsType[*function.Error](err); isFound && !failure.Code.IsRetryable() {
		return failure
	}
	return nil
}

// errUnconfirmed means that only a run at a fresh stamp can confirm the error of a run.
var errUnconfirmed = errors.New("old data may have caused the error of the run")

// buildRefusal returns the attempt that confirms the refusal of the only member. runError wraps refusal.
func (x *transaction) buildRefusal(refusal *function.Error, runError error, snapshot *cache.Snapshot) (*kv.Transaction, error) {
	only := x.members[0]
	if only.hasUnstoredCharge() && refusal.Code != errorcode.Internal {
		// The reads of the run may be too large to validate, so a fresh stamp confirms the error. The next attempt stores it with the charge.
		if x.isStampFresh {
			only.endWithFailure(refusal, x.host.Now())
		}
		x.isConfirmation = true
		return nil, errUnconfirmed
	}
	only.request.Reply = only.encodeRefusal(refusal)
	if only.request.Reply == nil {
		return nil, runError
	}
	x.isConfirmation = true
	attempt := &kv.Transaction{Snapshot: x.stamp, Priority: only.priority, Requests: []kv.Request{only.request}}
	if x.isStampFresh {
		return attempt, nil // it writes nothing, so it is serialized at its snapshot
	}
	attempt.Reads, attempt.ValidUntil = collectReads(snapshot), snapshot.GetClock().ValidUntil
	if snapshot.Err() != nil || attempt.GetByteCount() > kv.MaxTransactionBytes {
		return nil, errUnconfirmed
	}
	return attempt, nil
}

// endWithFailure makes the next attempt of m store failure, also if the last run has used up its timeout.
func (m *member) endWithFailure(failure *function.Error, now time.Duration) {
	m.skipFunction(failure)
	m.deadline = max(m.deadline, now+minConfirmationTimeout)
}

// needsRecord reports whether another attempt of the only member may have committed, or may follow.
func (x *transaction) needsRecord() bool {
	return x.members[0].isOutcomeUnknown || x.members[0].needsRecord()
}

// validateAttempt stands in for the commit of an attempt that has nothing to store. It returns a timestamp, issued after the
// request arrived, at which the attempt's reads are unchanged. It blocks.
func (x *transaction) validateAttempt() (kv.CommitResult, error) {
	if x.isStampFresh {
		return kv.CommitResult{Timestamp: x.stamp.Timestamp}, nil
	}
	timeout := max(x.getTimeout(), minConfirmationTimeout)
	fresh, err := x.store.GetFreshStamp(timeout)
	if err != nil {
		return kv.CommitResult{}, err
	}
	snapshot := x.takeSnapshot()
	defer x.returnSnapshot(snapshot)
	snapshot.Begin(cache.Options{At: fresh, Timeout: timeout})
	isTooLate := x.attempt.ValidUntil != 0 && max(fresh.Timestamp, x.store.GetUnconfirmedTime()) >= x.attempt.ValidUntil
	if isTooLate || fresh.CatalogVersion != x.stamp.CatalogVersion || !snapshot.IsUnchangedSince(x.unconfirmedReads, x.stamp.Timestamp) {
		return kv.CommitResult{}, errUnconfirmed
	}
	return kv.CommitResult{Timestamp: fresh.Timestamp}, nil
}

func (e *execution) encodeRefusal(refusal *function.Error) []byte {
	if e.callee == nil {
		e.record.fingerprint = e.request.hashUnvalidatedCall()
	}
	e.record.value, e.record.failure, e.record.isRefusal = nil, refusal, true
	stored, truncated := e.record, *refusal
	truncated.Message = truncated.Message[:min(len(truncated.Message), maxRefusalMessageBytes)]
	stored.failure = &truncated
	return stored.encode()
}

func (e *execution) skipFunction(failure *function.Error) { e.skipFailure = failure }

func (e *execution) hasUnstoredCharge() bool {
	return e.isCharged && e.callee != nil && e.skipFailure == nil
}

// needsRecord also holds once the caller has got a retryable error, which tells it the request's id.
func (e *execution) needsRecord() bool {
	return e.record.failure == nil || e.isCharged && !e.record.isRefusal || !e.request.IsIDGenerated || e.isAnswered.Load()
}

// preferFreshStarts follows a failed confirmation. If the run at a fresh stamp has less time than the last run took, it may end
// with a retryable error, so the function's next requests, and with them the retry, start at a fresh stamp.
func (e *execution) preferFreshStarts() {
	if now := e.executor.transactor.host.Now(); e.callee != nil && now-e.startTime >= e.member.deadline-now {
		e.executor.getClass(e.request.Function).freshUntil.Store(int64(now + freshStartPeriod))
	}
}

// hashUnvalidatedCall returns the fingerprint that the request has under any function that accepts its arguments.
func (r *Request) hashUnvalidatedCall() [16]byte {
	arguments := r.Arguments
	if tree, err := value.ParseTree(arguments); err == nil {
		arguments = value.AppendTree(nil, tree)
	}
	return hashFields([]byte(r.Function), arguments)
}
