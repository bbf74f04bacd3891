package kvclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// prepareTimeout is how long a Prepare may go unanswered, with no sign of a failure, before it is
	// in doubt. Doubt costs a retry, so this is well above the latency of a loaded node.
	prepareTimeout = 500 * time.Millisecond
	// prepareTimePerByte extends prepareTimeout for large transactions.
	prepareTimePerByte = 250 * time.Nanosecond
	// maxExtraPrepareTimeout bounds how far a slow node extends it.
	maxExtraPrepareTimeout = 5 * time.Second
	queryInterval          = 100 * time.Millisecond
	// homeSearchTimeout is how long a newly split region may take to be announced.
	homeSearchTimeout = time.Second
	// unusedCatalogVersion is never in force: versions are timestamps, perhaps with kv.RestoringFlag.
	unusedCatalogVersion = 1 << 63
)

// errMisrouted is the outcome of an attempt that aborted only because a route was out of date.
var errMisrouted = errors.New("transaction was sent to a former leader")

// attempt coordinates one transaction id. The comment of wire/transaction.proto specifies how.
type attempt struct {
	*operation
	plan
	id       *wire.TransactionID
	sendTime time.Duration
	// doubtTime is when a participant that has not answered is in doubt, if no failure shows sooner.
	doubtTime time.Duration
}

// commit is one call of Commit or StartCommit.
type commit struct {
	attempt     // the current one
	transaction *kv.Transaction
	byteCount   int
	anchor      []byte // see findAnchor
	isSent      bool   // the attempt awaits its outcome
}

// Commit implements kv.Store. It sends nothing until every participant has a leader, so a region
// that is down leaves no locks in the others.
func (c *Client) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	byteCount, err := measureTransaction(transaction)
	if err != nil {
		return kv.CommitResult{}, err
	}
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	current := commit{attempt: attempt{operation: operation}, transaction: transaction, byteCount: byteCount}
	return current.run()
}

func (m *commit) startAttempt() {
	m.attempt = attempt{operation: m.operation, plan: planTransaction(&m.client.follower.table, m.transaction, m.anchor)}
	if m.isSent = m.problem == ""; m.isSent {
		m.sendPrepares(m.transaction, prepareTimeout+time.Duration(m.byteCount)*prepareTimePerByte)
	}
}

// run blocks until the commit has an outcome. Its first attempt may have been sent already.
func (m *commit) run() (_ kv.CommitResult, err error) {
	if !m.isSent {
		if m.anchor, err = m.findAnchor(&m.transaction.Request); err != nil {
			return kv.CommitResult{}, err
		}
		m.startAttempt()
	}
	for ; ; m.startAttempt() {
		wakeTime := host.Forever
		if m.isSent {
			result, err := m.awaitOutcome()
			m.adaptTimeouts()
			if !errors.Is(err, errMisrouted) {
				m.recordOutcome(m.transaction, result, err)
				return result, err
			}
			m.forgetRequests()
			m.problem, wakeTime = err.Error(), m.getRetryTime()
		}
		if !m.waitUntil(wakeTime) || m.now >= m.deadline {
			return kv.CommitResult{}, m.newTimeoutError(m.problem)
		}
	}
}

// FindRequest implements kv.Store with a transaction that cannot commit. The leader checks its catalog
// version last, after it has locked the request and found no record; the zero priority waits for any lock.
func (c *Client) FindRequest(request kv.Request, timeout time.Duration) (kv.CommitResult, error) {
	snapshot := kv.Stamp{Timestamp: c.GetNewestStamp().Timestamp, CatalogVersion: unusedCatalogVersion}
	result, err := c.Commit(&kv.Transaction{Snapshot: snapshot, Request: request}, timeout)
	if errors.Is(err, kv.ErrCatalogChanged) {
		return kv.CommitResult{}, nil
	}
	return result, err
}

// getAnchor is findAnchor without waiting: it also returns nil if the request's home is not known.
func (c *Client) getAnchor(request *kv.Request) []byte {
	switch {
	case request.Hash == [16]byte{}:
		return nil
	case request.Home == 0:
		return []byte{kv.RequestPrefix, request.Hash[0]}
	}
	return c.follower.regionStarts[request.Home]
}

// findAnchor returns the key under which the request is recorded, or nil if there is no request.
func (o *operation) findAnchor(request *kv.Request) ([]byte, error) {
	if anchor := o.client.getAnchor(request); anchor != nil || request.Hash == [16]byte{} {
		return anchor, nil
	}
	follower := o.client.follower
	// A home exists before its request does, so routes that are resolved at a later stamp include it.
	// Older routes may only be stale, as while their leader has yet to apply a split.
	startTimestamp := maxTimestamp
	o.client.oracle.Request(func(stamp kv.Stamp) { startTimestamp = stamp.Timestamp })
	o.client.oracle.Flush(o.now)
	searchEndTime := o.now + homeSearchTimeout
	for follower.regionStarts[request.Home] == nil {
		if o.now >= searchEndTime {
			if follower.table.areRoutesResolved(startTimestamp) {
				return nil, fmt.Errorf("%w: home %d is not a region of this cluster", kv.ErrInvalid, request.Home)
			}
			searchEndTime = o.now + homeSearchTimeout
		}
		if !o.waitUntil(searchEndTime) {
			return nil, o.newTimeoutError(fmt.Sprintf("home region %d has not announced a leader", request.Home))
		}
	}
	return follower.regionStarts[request.Home], nil
}

func (a *attempt) sendPrepares(transaction *kv.Transaction, timeout time.Duration) {
	a.sendTime = a.now
	a.id = &wire.TransactionID{SnapshotTimestamp: transaction.Snapshot.Timestamp, Nonce: a.client.host.Uint64()}
	priority := &wire.Priority{Timestamp: transaction.Priority.Timestamp, Nonce: transaction.Priority.Nonce}
	participants := a.listParticipants()
	for _, member := range a.participants {
		prepare := member.prepare
		prepare.Id, prepare.Priority, prepare.Participants = a.id, priority, participants
		prepare.CatalogVersion = transaction.Snapshot.CatalogVersion
		member.request = a.newRequest(&wire.Message{Body: &wire.Message_Prepare{Prepare: prepare}})
		member.sendToLeader(member.leader)
		a.doubtTime = max(a.doubtTime, a.now+timeout+member.leader.stream.extraPrepareTimeout)
	}
}

// adaptTimeouts keeps a node that is slower than prepareTimeout from making every outcome unknown,
// and from getting each transaction twice when it is overloaded.
func (a *attempt) adaptTimeouts() {
	elapsed := a.now - a.sendTime
	for _, member := range a.participants {
		stream := member.leader.stream
		switch {
		case member.answer == nil && a.now >= a.doubtTime:
			stream.extraPrepareTimeout = min(max(stream.extraPrepareTimeout, 2*elapsed-prepareTimeout), maxExtraPrepareTimeout)
		case member.answer.GetTransactionState() != nil && 2*elapsed < stream.extraPrepareTimeout:
			stream.extraPrepareTimeout /= 2
		}
	}
}

func (a *attempt) awaitOutcome() (kv.CommitResult, error) {
	nextQueryTime := time.Duration(0)
	for {
		if result, isDecided, err := a.decideOutcome(); isDecided {
			return result, err
		}
		wakeTime := a.doubtTime
		isQueryDue := a.now >= nextQueryTime
		for _, member := range a.participants {
			if member.answer.GetTransactionState().GetState() == wire.TransactionState_PREPARED ||
				member.answer == nil && a.now < a.doubtTime && !member.isProbablyLost() {
				continue
			}
			if len(a.participants) == 1 || member.answer.GetTransactionState().GetState() == wire.TransactionState_TOO_OLD {
				return kv.CommitResult{}, member.newUnknownOutcomeError()
			}
			if a.queryParticipant(member, isQueryDue) {
				nextQueryTime = a.now + queryInterval
			}
			wakeTime = a.now + queryInterval
		}
		if !a.waitUntil(wakeTime) {
			return kv.CommitResult{}, fmt.Errorf("%w: not every region answered within %v", kv.ErrOutcomeUnknown, a.timeout)
		}
	}
}

// decideOutcome tells the participants the outcome, if their answers determine it.
func (a *attempt) decideOutcome() (result kv.CommitResult, isDecided bool, err error) {
	result.SuggestedHome = a.suggestedHome
	preparedCount := 0
	for _, member := range a.participants {
		state, failure := member.answer.GetTransactionState(), member.answer.GetFailure()
		switch {
		case state.GetState() == wire.TransactionState_PREPARED:
			preparedCount++
			result.Timestamp = max(result.Timestamp, state.Timestamp)
		case state.GetState() == wire.TransactionState_COMMITTED:
			result.Timestamp = state.Timestamp
			a.sendResolves(result.Timestamp)
			return result, true, nil
		case state.GetState() == wire.TransactionState_DUPLICATE:
			result.Timestamp, result.IsDuplicate, result.Reply = state.Timestamp, true, state.Reply
			a.sendResolves(0)
			return result, true, nil
		case state.GetState() == wire.TransactionState_ABORTED && err == nil:
			err = fmt.Errorf("%w: region %d aborted it during recovery", kv.ErrConflict, member.leader.region.Id)
		// An expired request is never refused finally, since kv.ErrRequestExpired leaves its outcome open.
		case failure.GetIsFinal() && !isTransient(failure), len(a.participants) == 1 && failure.GetCode() == wire.Failure_REQUEST_EXPIRED:
			err = convertFailure(failure)
		case failure.GetIsFinal() && err == nil:
			err = fmt.Errorf("%w: region %d: %s", errMisrouted, member.leader.region.Id, failure.Message)
		}
	}
	if err != nil {
		a.sendResolves(0)
		return kv.CommitResult{}, true, err
	}
	if preparedCount < len(a.participants) {
		return kv.CommitResult{}, false, nil
	}
	a.sendResolves(result.Timestamp)
	return result, true, nil
}

// sendResolves aborts if commitTimestamp is 0. It skips the participants that know the outcome.
func (a *attempt) sendResolves(commitTimestamp kv.Timestamp) {
	for _, member := range a.participants {
		state := member.answer.GetTransactionState()
		if member.answer.GetFailure().GetIsFinal() || state != nil && state.State != wire.TransactionState_PREPARED {
			continue
		}
		region := member.leader.region
		if leader := a.client.findLeader(region.Start); leader != nil {
			resolve := &wire.Resolve{RegionId: region.Id, Id: a.id, CommitTimestamp: commitTimestamp}
			a.client.queueMessage(leader.stream.address, &wire.Message{
				ClusterId: a.client.info.ClusterId, Body: &wire.Message_Resolve{Resolve: resolve},
			})
		}
	}
}

// queryParticipant asks a new leader at once, and the same leader again if isDue. It reports whether
// it asked. The query has the request id of the Prepare, since either answer will do.
func (a *attempt) queryParticipant(member *participant, isDue bool) bool {
	region := member.leader.region
	leader := a.client.findLeader(region.Start)
	if leader == nil || leader == member.queriedRoute && !isDue {
		return false
	}
	member.queriedRoute = leader
	a.client.queueMessage(leader.stream.address, &wire.Message{
		RequestId: member.message.RequestId,
		Body:      &wire.Message_QueryTransaction{QueryTransaction: &wire.QueryTransaction{RegionId: region.Id, Id: a.id}},
	})
	return true
}

func (p *participant) newUnknownOutcomeError() error {
	cause := "no answer"
	if failure := p.answer.GetFailure(); failure != nil {
		cause = failure.Message
	} else if p.answer != nil {
		cause = "its record of the transaction has expired"
	}
	return fmt.Errorf("%w: region %d: %s", kv.ErrOutcomeUnknown, p.leader.region.Id, cause)
}

func (a *attempt) recordOutcome(transaction *kv.Transaction, result kv.CommitResult, err error) {
	c := a.client
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		c.metrics.unknownOutcomes.Inc()
	}
	if err != nil || result.IsDuplicate {
		return
	}
	// Participants refuse a timestamp of another catalog version than the transaction's.
	c.follower.observeStamp(kv.Stamp{Timestamp: result.Timestamp, CatalogVersion: transaction.Snapshot.CatalogVersion})
	if len(a.participants) == 1 {
		c.metrics.singleRegionCommits.Inc()
	} else {
		c.metrics.multiRegionCommits.Inc()
	}
}

// Reserve implements kv.Store. A reservation that a leader refuses or loses is not repeated.
func (c *Client) Reserve(priority kv.Priority, spans []kv.Span, duration, timeout time.Duration) error {
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	reservation := plan{table: &c.follower.table}
	for !reservation.addReads(spans) {
		if !operation.waitUntil(host.Forever) {
			return operation.newTimeoutError(reservation.problem)
		}
		reservation = plan{table: &c.follower.table}
	}
	for _, member := range reservation.participants {
		operation.newRequest(&wire.Message{Body: &wire.Message_Reserve{Reserve: &wire.Reserve{
			RegionId:       member.leader.region.Id,
			Priority:       &wire.Priority{Timestamp: priority.Timestamp, Nonce: priority.Nonce},
			Spans:          member.prepare.Reads,
			DurationMillis: uint32(duration.Milliseconds()),
		}}}).sendToLeader(member.leader)
	}
	isAwaited := func(sent *request) bool { return sent.answer == nil && !sent.isProbablyLost() }
	for endTime := operation.now + prepareTimeout; operation.now < endTime && slices.ContainsFunc(operation.requests, isAwaited); {
		if !operation.waitUntil(endTime) {
			return operation.newTimeoutError("a region did not answer a reservation")
		}
	}
	return nil
}
