package scheduler

import (
	"cmp"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const storageRetryDelay = 50 * time.Millisecond

// regroupAfterFailure returns the members that agree on the claims that a failed or unfinished run read, and moves
// the others to their own queries. The query keeps its last result, so its claims may only grow.
func (s *Scheduler) regroupAfterFailure(r *refresh, claimsRead []string) []*Subscription {
	q, claimNames := r.query, mergeClaimNames(r.claimNames, claimsRead)
	hasNewClaim := len(claimNames) > len(r.claimNames)
	if hasNewClaim {
		s.mutex.Lock()
		defer s.mutex.Unlock()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRemoved.Load() || !hasNewClaim {
		return q.members
	}
	return s.regroupMembers(q, claimNames, r.identity, r.stamp)
}

// refuseSingleQuery ends a call of Scheduler.Query, whose caller would otherwise wait for its timeout and not learn the cause.
func (u *Subscription) refuseSingleQuery(failure *function.Error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if sink, isSingle := u.status.(*firstResultSink); isSingle && !u.isClosed.Load() {
		sink.DeliverError(failure, true)
	}
}

// failRefresh retries the query after a delay. Storage errors appear to subscribers as staleness.
func (s *Scheduler) failRefresh(r *refresh, err error, claimsRead []string) {
	q := r.query
	failure, isReported := errors.AsType[*function.Error](err)
	delay := storageRetryDelay
	recipients := s.regroupAfterFailure(r, claimsRead)
	isOverloaded := failure != nil && failure.Code == errorcode.Overloaded
	isOversized := isOverloaded && failure.BackgroundFailure != nil
	if isOverloaded {
		for _, u := range recipients {
			u.refuseSingleQuery(failure)
		}
		failure = cmp.Or(failure.BackgroundFailure, failure)
	}
	isReported = isReported && !failure.Code.IsRetryable()
	q.mutex.Lock()
	if isOversized {
		q.wasOversized = true
		q.profile.oversized.recordOversizedRun()
	}
	sharesBackoff := isOverloaded && q.wasOversized // of several oversized runs at a time, only one is recognized
	if isReported {
		delay = q.countFailure()
		q.needsBroadcast = true
	} else if errors.Is(err, kv.ErrTimeUnconfirmed) || errors.Is(err, errRunRefused) || sharesBackoff { // which can last until an operator acts
		delay = q.countFailure()
	}
	isFirstFailure := q.failureCount == 1
	q.mutex.Unlock()
	if isReported {
		s.metrics.failedRuns.Inc()
		if isFirstFailure {
			s.logger.Warn("query failed", "function", q.profile.name, "error", failure.Message, "detail", failure.Detail)
		}
		for _, u := range recipients {
			u.deliverFailure(failure, r.stamp.Timestamp)
		}
	} else {
		s.logger.Debug("query could not read", "function", q.profile.name, "error", err)
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRemoved.Load() {
		return
	}
	q.fail(r.stamp.Timestamp)
	if q.state == queued {
		s.enqueueQuery(q)
		return
	}
	if r.stamp.CatalogVersion != s.store.GetNewestStamp().CatalogVersion {
		delay = storageRetryDelay
	}
	s.scheduleRetry(q, r.stamp, s.host.Now(), delay, sharesBackoff)
}

// scheduleRetry restarts a query that has failed at a stamp. It requires q.mutex.
func (s *Scheduler) scheduleRetry(q *query, failedAt kv.Stamp, failureTime, delay time.Duration, sharesBackoff bool) {
	q.retryTimer = s.host.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		newest := s.store.GetNewestStamp()
		// A commit may have repaired the query. A removal, a new member or a deploy may have come too late to stop this timer.
		isUnchanged := !q.isRemoved.Load() && max(q.cell.changedAt.Load(), q.minBackoffTimestamp) <= failedAt.Timestamp && newest.CatalogVersion == failedAt.CatalogVersion
		if sharesBackoff && isUnchanged && !q.profile.oversized.admitRetry(failureTime, s.host.Now(), delay) {
			s.scheduleRetry(q, failedAt, failureTime, q.countFailure(), true)
			return
		}
		q.target = chooseNewer(q.target, newest)
		q.restart()
		s.enqueueQuery(q)
	})
}
