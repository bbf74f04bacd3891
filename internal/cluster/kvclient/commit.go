package kvclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// prepareTimeout is how long a leader lets a transaction wait for its locks and its timestamp. The leader of
	// another participant may be dead, and the locks block others meanwhile.
	prepareTimeout = 500 * time.Millisecond
	// These extend it for large transactions.
	prepareTimePerByte = 250 * time.Nanosecond
	prepareTimePerItem = 20 * time.Microsecond
	// maxExtraPrepareTimeout bounds how far a slow node extends it.
	maxExtraPrepareTimeout = 5 * time.Second
	// doubtMargin is how much longer a Prepare may go unanswered, with no sign of a failure, before it is in doubt.
	doubtMargin   = 100 * time.Millisecond
	queryInterval = 100 * time.Millisecond
	// partWindow is the number of parts that are in flight to a leader. More would delay the link's other messages.
	partWindow = 4
	// Above defaultMaxListedParticipantCount, only the first participant gets the list of all. Memory and the queries of a
	// recovery would otherwise be quadratic.
	defaultMaxListedParticipantCount = 16
	// maxNoticeParticipantCount bounds the notices of a transaction, whose number is quadratic in its participants.
	maxNoticeParticipantCount = 4
)

// errMisrouted is the outcome of an attempt that aborted only because a route was out of date.
var errMisrouted = errors.New("transaction was sent to a former leader")

// committer coordinates transactions, and reserves their keys.
type committer struct {
	*dispatcher
	stamps                                      *stampSource
	feed                                        *feed
	maxPartItemCount, maxListedParticipantCount int
	// extraPrepareTimeouts has the nodes that answer slowly. A timeout shrinks when its node is fast again.
	extraPrepareTimeouts map[*node]time.Duration
	// partWindowDelay is the round trip that a slow link had when a large transaction timed out. It shrinks when one commits faster.
	partWindowDelay time.Duration
	queued          commitQueue
	finishedCommits []*startedCommit // their callers are told once the mutex is released
}

func newCommitter(d *dispatcher, stamps *stampSource, feed *feed, options Options) *committer {
	return &committer{
		dispatcher: d, stamps: stamps, feed: feed, extraPrepareTimeouts: map[*node]time.Duration{},
		maxPartItemCount:          cmp.Or(options.MaxPartItemCount, defaultMaxPartItemCount),
		maxListedParticipantCount: cmp.Or(options.MaxListedParticipantCount, defaultMaxListedParticipantCount),
	}
}

// attempt coordinates one transaction id. The comment of wire/transaction.proto specifies how.
type attempt struct {
	*operation
	plan
	committer             *committer
	id                    *wire.TransactionID
	sendTime, lockTimeout time.Duration
	baseTimeout           time.Duration // for the size of the transaction and gracePeriod, on a fast node
	// partWindowCount is how many windows of parts the largest participant needs, or 0 for a transaction below maxPartBytes.
	partWindowCount int
	// gracePeriod is the time that a slow link adds. Leaders allow it only while no other request needs the locks.
	gracePeriod time.Duration
	// doubtTime is when a participant that has not answered is in doubt, if no failure shows sooner.
	doubtTime time.Duration
	// hasNotices means that the participants with keys learn of a commit from the other participants.
	hasNotices bool
	own        *ownCommit // may be nil
}

// commit is one call of Commit or StartCommit.
type commit struct {
	attempt         // the current one
	transaction     *kv.Transaction
	byteCount       int
	listRoutingKeys func(*kv.Request) [][]byte
	isSent          bool // the attempt awaits its outcome
}

// Commit implements kv.Store. It sends nothing until every participant has a leader, so a region
// that is down leaves no locks in the others.
func (c *committer) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	byteCount, err := measureTransaction(transaction)
	if err != nil {
		return kv.CommitResult{}, err
	}
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.router.requireRoutes()
	current := commit{attempt: attempt{operation: operation, committer: c}, transaction: transaction, byteCount: byteCount, listRoutingKeys: listOwnRoutingKey}
	return current.run()
}

func (m *commit) startAttempt() {
	transaction := m.transaction
	m.attempt = attempt{operation: m.operation, committer: m.committer, plan: m.committer.planTransaction(transaction, m.listRoutingKeys)}
	m.isSent = m.problem == ""
	if m.isSent {
		itemCount := len(transaction.Reads) + len(transaction.Writes)
		if m.byteCount >= maxPartBytes {
			m.partWindowCount = m.countPartWindows()
			m.gracePeriod = 2 * time.Duration(m.partWindowCount) * m.committer.partWindowDelay
		}
		m.sendPrepares(transaction, prepareTimeout+time.Duration(m.byteCount)*prepareTimePerByte+time.Duration(itemCount)*prepareTimePerItem)
		if m.commitsAlone() {
			m.own = m.committer.feed.beginOwnCommit(m.participants[0].parts[0].Writes)
		}
	}
}

// run blocks until the commit has an outcome. Its first attempt may have been sent already.
func (m *commit) run() (kv.CommitResult, error) {
	if !m.isSent {
		if result, err := m.findLegacyRequests(m.transaction.Requests); err != nil || len(result.Duplicates) > 0 {
			return result, err
		}
	}
	return m.runAttempts()
}

func (m *commit) runAttempts() (kv.CommitResult, error) {
	if !m.isSent {
		m.startAttempt()
	}
	for ; ; m.startAttempt() {
		wakeTime := host.Forever
		if m.isSent {
			result, err := m.awaitOutcome()
			m.adaptTimeouts()
			m.committer.feed.endOwnCommit(m.own, result.Timestamp, m.now)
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

func (a *attempt) sendPrepares(transaction *kv.Transaction, timeout time.Duration) {
	a.id = &wire.TransactionID{SnapshotTimestamp: transaction.Snapshot.Timestamp, Nonce: a.host.Uint64()}
	priority, participants := wire.NewPriority(transaction.Priority), make([]*wire.Participant, len(a.participants))
	var extraTimeout time.Duration
	a.hasNotices = len(participants) <= min(maxNoticeParticipantCount, a.committer.maxListedParticipantCount) && a.router.info.GetClusterVersion() >= clusterversion.PrepareNotices
	for index, member := range a.participants {
		participants[index] = &wire.Participant{RegionId: member.leader.Region.Id, StoreId: member.leader.node.storeID, NeedsNotices: a.hasNotices && member.hasKeys}
		extraTimeout = max(extraTimeout, a.committer.extraPrepareTimeouts[member.leader.node])
	}
	a.sendTime, a.baseTimeout, a.lockTimeout = a.now, timeout+a.gracePeriod, timeout+min(extraTimeout, prepareTimeout)
	a.doubtTime = a.now + a.baseTimeout + extraTimeout + doubtMargin
	leaseMillis := uint32(a.startLease().Milliseconds())
	isWide := len(participants) > a.committer.maxListedParticipantCount
	for index, member := range a.participants {
		for _, part := range member.parts {
			part.Id, part.Priority, part.Participants, part.PartCount = a.id, priority, participants, uint32(len(member.parts))
			if isWide && (index > 0 || part.PartIndex > 0) {
				part.Participants = []*wire.Participant{participants[0], participants[index], {RegionId: wire.UnlistedRegionID}}
				part.ParticipantCount = uint32(len(participants))
			}
			part.CatalogVersion, part.TimestampCount = transaction.Snapshot.CatalogVersion, uint32(len(transaction.Requests))
			part.ValidUntil = transaction.ValidUntil
			part.WallClockMillis = uint64(a.host.WallClock().UnixMilli())
			part.TimeoutMillis, part.LeaseMillis, part.GraceMillis = uint32(a.lockTimeout.Milliseconds()), leaseMillis, uint32(a.gracePeriod.Milliseconds())
		}
		member.request, member.sentCount = a.newRequest(&wire.Message{Body: &wire.Message_Prepare{Prepare: member.parts[0].packPrepare()}}), 1
		member.sendToLeader(member.leader)
		if len(member.parts) > 1 {
			member.onReceiving = member.sendParts
			member.sendParts(0)
		}
	}
}

// sendParts fills the window. All parts have the request id of the first.
func (p *participant) sendParts(lockedPartCount int) {
	for ; p.sentCount < min(len(p.parts), lockedPartCount+partWindow); p.sentCount++ {
		p.operation.queueMessage(p.leader.node.address, &wire.Message{RequestId: p.message.RequestId, Body: &wire.Message_Prepare{Prepare: p.parts[p.sentCount].packPrepare()}})
	}
}

// adaptTimeouts keeps a node that is slower than prepareTimeout from making every outcome unknown,
// and from getting each transaction twice when it is overloaded. The timeout becomes twice the latency of a slow answer,
// so a latency that rises gradually causes no timeout.
func (a *attempt) adaptTimeouts() {
	elapsed, extraTimeouts := a.now-a.sendTime, a.committer.extraPrepareTimeouts
	for _, member := range a.participants {
		node := member.leader.node
		switch isAnswered := member.answer.GetTransactionState() != nil; {
		case !isAnswered && elapsed >= a.lockTimeout+a.gracePeriod:
			extraTimeouts[node] = min(max(extraTimeouts[node], 2*elapsed-prepareTimeout), maxExtraPrepareTimeout)
		case isAnswered && 2*elapsed > a.baseTimeout:
			extraTimeouts[node] = min(max(extraTimeouts[node], 2*elapsed-a.baseTimeout), maxExtraPrepareTimeout)
		case isAnswered && 2*elapsed < extraTimeouts[node]:
			extraTimeouts[node] /= 2
		}
	}
	if a.partWindowCount > 0 {
		a.adaptPartWindowDelay(elapsed)
	}
}

// adaptPartWindowDelay lets the retry of a large transaction outlast a link that is slower than prepareTimePerByte. A wait for
// locks or for the oracle delays no link, and so extends no timeout.
func (a *attempt) adaptPartWindowDelay(elapsed time.Duration) {
	switch c := a.committer; {
	case !slices.ContainsFunc(a.participants, (*participant).isUnprepared):
		c.partWindowDelay = min(c.partWindowDelay, elapsed/time.Duration(a.partWindowCount))
	case elapsed >= prepareTimeout:
		c.partWindowDelay = max(c.partWindowDelay, min(a.router.GetLinkDelay(), elapsed))
	}
}

func (p *participant) isUnprepared() bool {
	state := p.answer.GetTransactionState().GetState()
	return state != wire.TransactionState_PREPARED && state != wire.TransactionState_COMMITTED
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
			if a.commitsAlone() || member.answer.GetTransactionState().GetState() == wire.TransactionState_TOO_OLD {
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
			a.sendResolves(0)
			return kv.CommitResult{Duplicates: appendCommittedRequests(nil, state.Duplicates)}, true, nil
		case state.GetState() == wire.TransactionState_ABORTED && err == nil:
			err = fmt.Errorf("%w: region %d aborted it during recovery, or after a conflict in another region", kv.ErrConflict, member.leader.Region.Id)
		// An expired request is never refused finally, since kv.ErrRequestExpired leaves its outcome open.
		case failure.GetIsFinal() && !isTransient(failure), a.commitsAlone() && failure.GetCode() == wire.Failure_REQUEST_EXPIRED:
			err = convertFailure(failure)
		case failure.GetIsFinal() && err == nil:
			err = fmt.Errorf("%w: region %d: %s", errMisrouted, member.leader.Region.Id, failure.Message)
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
		region := member.leader.Region
		leader := a.router.table.findLeader(region.Start)
		if leader == nil {
			continue
		}
		resolve := &wire.Resolve{RegionId: region.Id, Id: a.id, CommitTimestamp: commitTimestamp}
		message := &wire.Message{ClusterId: a.clusterID, Body: &wire.Message_Resolve{Resolve: resolve}}
		// Without keys, only a second attempt of the request would wait for it. A leader that has changed got no notices.
		if commitTimestamp != 0 && (!member.hasKeys || a.hasNotices && len(a.participants) > 1 && leader == member.leader) {
			a.outbox.QueueDeferred(leader.node.address, message)
		} else {
			a.outbox.Queue(leader.node.address, message)
		}
	}
}

// queryParticipant asks a new leader at once, and the same leader again if isDue. It reports whether
// it asked. The query has the request id of the Prepare, since either answer will do.
func (a *attempt) queryParticipant(member *participant, isDue bool) bool {
	region := member.leader.Region
	leader := a.router.table.findLeader(region.Start)
	if leader == nil || leader == member.queriedRoute && !isDue {
		return false
	}
	member.queriedRoute = leader
	a.queueMessage(leader.node.address, &wire.Message{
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
	return fmt.Errorf("%w: region %d: %s", kv.ErrOutcomeUnknown, p.leader.Region.Id, cause)
}

func (a *attempt) recordOutcome(transaction *kv.Transaction, result kv.CommitResult, err error) {
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		a.metrics.unknownOutcomes.Inc()
	}
	if err != nil || len(result.Duplicates) > 0 {
		return
	}
	// Participants refuse a timestamp of another catalog version than the transaction's.
	a.committer.stamps.observeStamp(kv.Stamp{Timestamp: result.Timestamp, CatalogVersion: transaction.Snapshot.CatalogVersion})
	if len(a.participants) == 1 {
		a.metrics.singleRegionCommits.Inc()
	} else {
		a.metrics.multiRegionCommits.Inc()
	}
}
