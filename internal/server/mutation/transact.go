package mutation

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// This file has the transactions of the server's own code.

// Body returns the writes of one attempt of a transaction.
type Body = func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error)

// ResultBody is a Body that also returns a result.
type ResultBody[Result any] = func(snapshot function.Snapshot, at kv.Stamp) (Result, []kv.Pair, error)

// Transact commits the writes that body returns, and returns the commit timestamp. body runs on the calling task, perhaps
// several times, each time at a stamp issued after the call began. Its error aborts the transaction
// and is returned as it is; other errors wrap those of package kv. After an attempt with an unknown outcome, the run that
// commits may be another than the last, so a body that has a result needs a Call.
func (t *Transactor) Transact(timeout time.Duration, body Body) (kv.Timestamp, error) {
	return t.transact(timeout, body, false)
}

// TryTransact is Transact, but fails with a BlockedError instead of waiting for a stalled region or a lock in doubt.
func (t *Transactor) TryTransact(timeout time.Duration, body Body) (kv.Timestamp, error) {
	return t.transact(timeout, body, true)
}

func (t *Transactor) transact(timeout time.Duration, body Body, failsIfBlocked bool) (kv.Timestamp, error) {
	call := NewCall(t, func(snapshot function.Snapshot, at kv.Stamp) (struct{}, []kv.Pair, error) {
		writes, err := body(snapshot, at)
		return struct{}{}, writes, err
	})
	call.FailsIfBlocked = failsIfBlocked
	_, err := call.Commit(timeout)
	return call.timestamp, err
}

// Call is a transaction whose body has a result. Each run stores its index in the request record, which thus names the run
// that has committed.
type Call[Result any] struct {
	// FailsIfBlocked selects the behavior of TryTransact.
	FailsIfBlocked bool
	// RunsFunction means that the body runs a function of the app, which gets a final error if it is always late; see lateness.go.
	RunsFunction bool
	// RetryKey, unless it is empty, is equal for the Calls that retry the same work, whose late attempts add up.
	RetryKey string
	// ObserveTurnWait, unless nil, is called before and after each wait behind other Calls that write the same keys; see turn.go.
	ObserveTurnWait func(isWaiting bool)

	transactor       *Transactor
	body             ResultBody[Result]
	request          kv.Request // zero until a Commit has got a stamp
	results          []Result   // by the index of the run
	isOutcomeUnknown bool
	timestamp        kv.Timestamp
}

// NewCall returns a Call that has not run.
func NewCall[Result any](transactor *Transactor, body ResultBody[Result]) *Call[Result] {
	return &Call[Result]{transactor: transactor, body: body}
}

// Commit is Transact, and returns the result of the run that has committed. An error of the body comes with the result of its run.
// Commit may be repeated after an error, and at most one run of all those calls commits.
func (c *Call[Result]) Commit(timeout time.Duration) (result Result, _ error) {
	t := c.transactor
	only := &member{deadline: t.host.Now() + timeout, timeout: timeout, retryKey: c.RetryKey, failsIfBlocked: c.FailsIfBlocked, isOutcomeUnknown: c.isOutcomeUnknown}
	only.observeTurnWait = c.ObserveTurnWait
	stamp, err := t.store.GetFreshStamp(timeout)
	if err != nil && c.isOutcomeUnknown {
		return result, kv.ErrOutcomeUnknown
	} else if err != nil {
		return result, err
	}
	if c.request.TimeMillis == 0 {
		c.request.TimeMillis = stamp.Timestamp / 1000
		binary.LittleEndian.PutUint64(c.request.Hash[:], t.host.Uint64())
		binary.LittleEndian.PutUint64(c.request.Hash[8:], t.host.Uint64())
	}
	only.request = c.request
	committed, err := t.commitMember(only, stamp, c.RunsFunction, func(snapshot function.Snapshot, at kv.Stamp) (reply []byte, writes []kv.Pair, err error) {
		result, writes, err = c.body(snapshot, at)
		c.results = append(c.results, result)
		return binary.AppendUvarint(nil, uint64(len(c.results)-1)), writes, err
	})
	c.isOutcomeUnknown, c.timestamp = only.isOutcomeUnknown, committed.Timestamp
	if err != nil {
		return result, err
	}
	runIndex, _ := binary.Uvarint(committed.Reply)
	return c.results[runIndex], nil
}

// TransactRequest is Transact for a request that other servers may receive too, and whose first run is at the stamp at. The result
// of body is stored as the reply of request. It returns the reply of the one run, on any server, that has committed.
func (t *Transactor) TransactRequest(request kv.Request, at kv.Stamp, timeout time.Duration, body ResultBody[[]byte]) ([]byte, error) {
	committed, err := t.commitMember(&member{request: request, deadline: t.host.Now() + timeout, timeout: timeout}, at, false, body)
	return committed.Reply, err
}

// commitMember returns a record of which only Timestamp and Reply are certain to be set.
func (t *Transactor) commitMember(only *member, stamp kv.Stamp, runsFunction bool, body ResultBody[[]byte]) (kv.CommittedRequest, error) {
	call := &transactCall{body: body, runsFunction: runsFunction, signal: t.host.NewSignal()}
	only.operation, only.isBatchingDisabled, only.priority = call, true, t.newPriority()
	x := &transaction{Transactor: t, members: []*member{only}, stamp: stamp}
	for isDone := false; !isDone; isDone = call.isDone {
		x.runAttempt(nil)
		t.store.Flush()
		call.signal.Wait(host.Forever)
	}
	// A run that sees the writes of such an attempt may fail for that reason, without reaching the request's record.
	if remaining := only.deadline - t.host.Now(); errors.Is(call.err, kv.ErrOutcomeUnknown) && remaining > 0 {
		if committed, _ := t.store.FindRequest(only.request, remaining); committed != nil {
			return *committed, nil
		}
	}
	return call.committed, call.err
}

// transactCall is the operation of one call of commitMember. Its member never changes its transaction.
type transactCall struct {
	body         ResultBody[[]byte]
	signal       host.Signal // wakes the calling task for another run, or once isDone
	runsFunction bool
	skipFailure  *function.Error
	lastReply    []byte
	isDone       bool
	committed    kv.CommittedRequest
	err          error
}

func (c *transactCall) scheduleRun(*transaction) { c.signal.Notify() }

func (c *transactCall) runBody(snapshot function.Snapshot, at kv.Stamp, _ *timedBlocker) (writes []kv.Pair, reply []byte, err error) {
	if c.skipFailure != nil {
		return nil, nil, c.skipFailure
	}
	c.lastReply, writes, err = c.body(snapshot, at)
	return writes, c.lastReply, err
}

func (*transactCall) encodeRefusal(*function.Error) []byte       { return nil }
func (*transactCall) hasUnstoredCharge() bool                    { return false }
func (*transactCall) needsRecord() bool                          { return true }
func (*transactCall) observeFailure(attemptFailure)              {}
func (*transactCall) observeWait(*kv.Transaction, time.Duration) {}
func (*transactCall) setGrouped(bool)                            {}

func (c *transactCall) skipFunction(failure *function.Error) {
	if c.runsFunction {
		c.skipFailure = failure
	}
}

func (c *transactCall) handleCommit(timestamp kv.Timestamp) {
	c.finish(kv.CommittedRequest{Timestamp: timestamp, Reply: c.lastReply}, nil)
}

func (c *transactCall) handleDuplicate(record kv.CommittedRequest) { c.finish(record, nil) }
func (c *transactCall) handleFailure(err error)                    { c.finish(kv.CommittedRequest{}, err) }

func (c *transactCall) finish(committed kv.CommittedRequest, err error) {
	c.isDone, c.committed, c.err = true, committed, err
	c.signal.Notify()
}
