package mutation

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// A refusal is an error that is neither retryable nor thrown, such as a timeout or a missing function. It commits like a reply:
// the validation of its reads shows that old data did not cause it, and its record excludes every other attempt of the request.

const (
	// minRefusalTimeout is for the commit of a refusal, after a run that used up the request's timeout.
	minRefusalTimeout = time.Second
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

// newRefusedAttempt returns the snapshot and the reads that the refusal of the only member depends on, or nil if
// only a run at a fresh stamp can confirm it.
func (x *transaction) newRefusedAttempt(snapshot *cache.Snapshot) *kv.Transaction {
	attempt := &kv.Transaction{Snapshot: x.stamp, Priority: x.members[0].priority}
	if x.isStampFresh {
		return attempt // it writes nothing, so it is serialized at its snapshot
	}
	if attempt.Reads = collectReads(snapshot); snapshot.Err() != nil || attempt.GetByteCount() > kv.MaxTransactionBytes-MaxReplyBytes {
		return nil
	}
	return attempt
}

// commitRefusal blocks. It ends the execution with refusal or the reply of an earlier attempt, or restarts it at a fresh stamp.
func (e *execution) commitRefusal(refusal *function.Error) {
	t, m := e.executor.transactor, &e.member
	attempt := m.refusedAttempt
	if attempt == nil {
		e.confirmRefusal()
		return
	}
	if e.callee == nil {
		e.record.fingerprint = e.request.hashUnvalidatedCall()
	}
	stored := *refusal
	stored.Message = stored.Message[:min(len(stored.Message), maxRefusalMessageBytes)]
	m.request.Reply = (&record{fingerprint: e.record.fingerprint, failure: &stored, isRefusal: true}).encode()
	attempt.Requests = []kv.Request{m.request}
	result, err := t.store.Commit(attempt, max(m.deadline-t.host.Now(), minRefusalTimeout))
	m.isOutcomeUnknown = m.isOutcomeUnknown || errors.Is(err, kv.ErrOutcomeUnknown)
	switch {
	case len(result.Duplicates) > 0:
		e.handleDuplicate(result.Duplicates[0])
	case err == nil:
		e.finish(Reply{}, refusal)
	case classifyRetry(err) != "" && t.host.Now() < m.deadline:
		e.confirmRefusal()
	default:
		m.fail(err)
	}
}

// confirmRefusal runs the request again at a fresh stamp. If that run has less time than the last took, it may end with a
// retryable error, so the function's next requests, and with them the retry, need no confirmation.
func (e *execution) confirmRefusal() {
	t := e.executor.transactor
	if now := t.host.Now(); e.callee != nil && now-e.startTime >= e.member.deadline-now {
		e.executor.getClass(e.request.Function).freshUntil.Store(int64(now + freshStartPeriod))
	}
	t.restartMember(&e.member)
}

// hashUnvalidatedCall returns the fingerprint that the request has under any function that accepts its arguments.
func (r *Request) hashUnvalidatedCall() [16]byte {
	arguments := r.Arguments
	if tree, err := value.ParseTree(arguments); err == nil {
		arguments = value.AppendTree(nil, tree)
	}
	return hashFields([]byte(r.Function), arguments)
}
