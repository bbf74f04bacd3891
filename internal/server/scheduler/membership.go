package scheduler

import (
	"container/list"
	"slices"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// membership is the subscriptions that share a query. claimNames, key, members and memberCount change only under both
// Scheduler.mutex and query.mutex.
type membership struct {
	// All members agree on the claims in claimNames. These are the claims that the last run read,
	// or a guess before the first. A failed run adds to them.
	claimNames []string
	key        string
	// members and waiting may include closed subscriptions. Their elements are never overwritten,
	// so a copy of the slice may be read without the mutex.
	members     []*Subscription
	memberCount int
	caller      *Subscription     // a member, or nil until one is chosen
	identity    function.Identity // of caller
	waiting     []*Subscription   // members that need a label even if the result does not change

	// detachedEntry is in Scheduler.detached while the query has no members, and otherwise nil.
	detachedEntry *list.Element

	// needsBroadcast means that members were told of staleness or an error, which a label ends.
	needsBroadcast bool
	// areMembersNotified means that all but the members in waiting are known to be stale.
	areMembersNotified bool
}

// takeRecipients returns the subscriptions to which a result at label is to be offered. isForAll selects every member, and
// otherwise only the waiting members are selected.
func (m *membership) takeRecipients(label kv.Timestamp, isForAll bool) []*Subscription {
	recipients := m.waiting
	if isForAll {
		recipients, m.needsBroadcast = m.members, false
	}
	var stillWaiting []*Subscription
	for _, u := range m.waiting {
		u.isWaiting = u.requiredLabel > label
		if u.isWaiting {
			stillWaiting = append(stillWaiting, u)
		}
	}
	m.waiting, m.areMembersNotified = stillWaiting, false
	return recipients
}

// The methods of Scheduler below require Scheduler.mutex. Those that take a query require its mutex
// too, but for addMember. Holding Scheduler.mutex permits locking two queries.

// findQuery returns a query that a caller with identity can join, and creates one if necessary. A
// wrong guess of the claims costs a run but is safe: regroupMembers corrects it before delivery.
func (s *Scheduler) findQuery(called invocation, identity function.Identity) *query {
	for _, names := range called.profile.claimSets[1:] {
		if q := s.queriesByKey[called.formatKey(names, identity)]; q != nil {
			return q
		}
	}
	return s.findQueryByClaims(called, called.profile.claimSets[0], identity)
}

func (s *Scheduler) findQueryByClaims(called invocation, claimNames []string, identity function.Identity) *query {
	key := called.formatKey(claimNames, identity)
	if q := s.queriesByKey[key]; q != nil {
		return q
	}
	return s.addQuery(called, claimNames, key)
}

// addQuery creates a query, which new subscribers join unless another query has its key.
func (s *Scheduler) addQuery(called invocation, claimNames []string, key string) *query {
	q := &query{scheduler: s, id: uint32(len(s.queries)), invocation: called, membership: membership{claimNames: claimNames, key: key}}
	if called.minInterval > 0 {
		q.throttle = &throttle{}
	}
	if last := len(s.freeIDs) - 1; last >= 0 {
		q.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
		s.queries[q.id] = q
	} else {
		s.queries = append(s.queries, q)
	}
	q.cell = s.cells.resetCell(q.id)
	s.listQuery(q)
	return q
}

func (s *Scheduler) listQuery(q *query) {
	if s.queriesByKey[q.key] == nil {
		s.queriesByKey[q.key] = q
	}
}

func (s *Scheduler) unlistQuery(q *query) {
	if s.queriesByKey[q.key] == q {
		delete(s.queriesByKey, q.key)
	}
}

func (s *Scheduler) removeQuery(q *query) {
	q.isRemoved.Store(true)
	if q.state == backingOff {
		q.retryTimer.Stop()
	}
	q.throttle.stopTimer()
	q.cell.firstDeferred, q.cell.lastDeferred = nil, nil
	s.timers.moveTimer(q, 0)
	s.index.Remove(q.id)
	s.queries[q.id] = nil
	s.freeIDs = append(s.freeIDs, q.id)
	s.unlistQuery(q)
}

func (s *Scheduler) resizeQuery(q *query, memberCount, intervalCount int) {
	if memberCount < q.memberCount {
		q.caller, q.identity = nil, nil
	}
	s.subscriptionIntervalCount += memberCount*intervalCount - q.memberCount*q.intervalCount
	q.memberCount, q.intervalCount = memberCount, intervalCount
}

// addMember appends to jobs what the caller has to add to the pool.
func (s *Scheduler) addMember(jobs []batch.RoutedJob, q *query, u *Subscription, stamp kv.Stamp, class batch.Class) []batch.RoutedJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u.query, u.isWaiting = q, false
	q.members = append(q.members, u)
	u.hold.minLabel = max(stamp.Timestamp, q.current.label.Timestamp+1)
	u.holdProgress(s.GetProgress(), u.startTime)
	s.resizeQuery(q, q.memberCount+1, q.intervalCount)
	if q.detachedEntry != nil {
		s.attachQuery(q, stamp)
	}
	if q.state == queued && class.IsNewWork() { // a new subscriber waits neither for a herd nor for the backlog of another caller
		jobs = append(jobs, batch.RoutedJob{Route: batch.Route{Class: class, Cause: &q.profile.flow, Caller: u.request.Flow}, Job: q})
	}
	u.awaitLabel(stamp)
	needsEntry := q.raiseTarget(stamp, class, s.host.Now())
	if needsEntry {
		q.cell.isPending.Store(true)
		jobs = append(jobs, batch.RoutedJob{Route: q.getRoute(), Job: q})
	}
	s.skipBackoff(q)
	return jobs
}

// awaitLabel precedes a raise of the query's target to stamp.
func (u *Subscription) awaitLabel(stamp kv.Stamp) {
	u.requiredLabel = max(u.requiredLabel, stamp.Timestamp)
	if !u.isWaiting {
		u.isWaiting = true
		u.query.waiting = append(u.query.waiting, u)
	}
}

func (s *Scheduler) removeMember(u *Subscription) {
	q := u.query
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u.query = nil
	s.resizeQuery(q, q.memberCount-1, q.intervalCount)
	if q.memberCount == 0 {
		isKept := u.isDetached.Load() && s.detachQuery(q)
		if !isKept {
			s.removeQuery(q)
		}
	} else if len(q.members) > 2*q.memberCount {
		q.members, q.waiting = q.filterMembers(q.members), q.filterMembers(q.waiting)
	}
}

// filterMembers returns a new slice without the subscriptions that left q.
func (q *query) filterMembers(subscriptions []*Subscription) []*Subscription {
	var kept []*Subscription
	for _, u := range subscriptions {
		if u.query == q {
			kept = append(kept, u)
		}
	}
	return kept
}

// chooseCaller returns a member, and sets q.identity.
func (q *query) chooseCaller() *Subscription {
	if q.caller == nil {
		q.caller = q.members[slices.IndexFunc(q.members, func(u *Subscription) bool { return u.query == q })]
		q.identity = q.caller.request.Identity
	}
	return q.caller
}

// findPayer returns the caller that a refresh is charged to. A query that several callers share waits for none of them, and so
// is a caller by itself, under their common parent if they have one.
func (q *query) findPayer() (payer *batch.Flow) {
	for _, u := range q.members {
		switch flow := u.request.Flow; {
		case u.query != q || flow == payer:
		case payer == nil:
			payer = flow
		case payer.Parent != nil && payer.Parent == flow.Parent:
			return &batch.Flow{Parent: payer.Parent}
		default:
			return nil
		}
	}
	return payer
}

// regroupMembers handles a run for identity that read other claims than q.claimNames. It returns
// the members whose claims are the same, to whom alone the result applies, and moves the others to
// their own queries. If a query for the same claims exists, all members move and q is removed. Members with a
// minimum interval that have had a result join no existing query, since its next push would be too early for them.
func (s *Scheduler) regroupMembers(q *query, claimNames []string, identity function.Identity, label kv.Stamp) []*Subscription {
	q.profile.recordClaimSet(claimNames)
	s.unlistQuery(q)
	q.claimNames, q.key = claimNames, q.formatKey(claimNames, identity)
	s.listQuery(q)
	destinations := s.queriesByKey
	if q.throttle != nil && q.current.result != nil {
		destinations = map[string]*query{q.key: q}
	}
	pendingSince := s.getChangeTime(pendingChange{q.pendingSince, q.getOldestChange()})
	var matching []*Subscription
	for _, u := range q.filterMembers(q.members) {
		key := q.formatKey(claimNames, u.request.Identity)
		destination := destinations[key]
		if destination == nil {
			destination = s.addQuery(q.invocation, claimNames, key)
			destinations[key] = destination
		}
		if destination.key == q.key {
			matching = append(matching, u)
		}
		if destination != q {
			s.resizeQuery(q, q.memberCount-1, q.intervalCount)
			class := q.class
			if class.IsNewWork() {
				class = u.getFirstRunClass()
			}
			s.pool.AddAll(s.addMember(nil, destination, u, chooseNewer(label, q.target), class))
		}
		if destination.key != q.key { // u has waited since then for the result that it still lacks
			destination.mutex.Lock()
			destination.pendingSince = min(destination.pendingSince, pendingSince)
			destination.mutex.Unlock()
		}
	}
	q.members, q.waiting = q.filterMembers(q.members), q.filterMembers(q.waiting)
	if q.memberCount == 0 {
		s.removeQuery(q)
	}
	return matching
}
