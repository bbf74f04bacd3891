package scheduler

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	maxClaimSetCount = 4
	cellPageSize     = 1 << 12
	// maxPrefetchBytes bounds the part of a read set or a result that is prefetched.
	maxPrefetchBytes = 4 << 10
)

// profile is what the scheduler has learned about one function.
type profile struct {
	name           string
	class          batch.Class
	runCount       atomic.Uint64
	runNanoseconds atomic.Int64
	// claimSets are the distinct Outcome.ClaimsRead of recent runs, newest first. It is guarded by
	// Scheduler.mutex.
	claimSets [][]string
}

func (s *Scheduler) getProfile(name string) *profile {
	if s.profiles[name] == nil {
		s.profiles[name] = &profile{name: name, claimSets: [][]string{nil}}
	}
	return s.profiles[name]
}

func (p *profile) recordClaimSet(names []string) {
	others := slices.DeleteFunc(p.claimSets, func(other []string) bool { return slices.Equal(other, names) })
	p.claimSets = slices.Insert(others[:min(len(others), maxClaimSetCount-1)], 0, names)
}

func mergeClaimNames(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// invocation is the part of a query's key that does not depend on the caller's identity.
type invocation struct {
	profile      *profile
	arguments    []byte
	argumentsKey []byte // see getArgumentsKey
	// argumentsVersion is the version of the function that validated arguments.
	argumentsVersion uint64
	isAdmin          bool
}

// formatKey returns a key that is equal for the callers who agree on the named claims.
func (i invocation) formatKey(claimNames []string, identity function.Identity) string {
	appendField := func(key []byte, field string) []byte {
		return append(binary.AppendUvarint(key, uint64(len(field))), field...)
	}
	key := make([]byte, 1, 256)
	if i.isAdmin {
		key[0] = 1
	}
	key = appendField(appendField(key, i.profile.name), string(i.argumentsKey))
	for _, name := range claimNames {
		key = appendField(appendField(key, name), identity[name]) // JSON is never empty
	}
	return string(key)
}

type queryState uint8

const (
	idle       queryState = iota // the result is current, as far as the feed has reported
	parked                       // waiting for a frontier
	queued                       // waiting for a worker
	running                      // with a worker, until its result is delivered
	throttled                    // waiting for throttleEndTime
	backingOff                   // waiting for retryTimer
)

// queryCell is the part of a query that is stored in a dense array, so that marking a herd or
// looking for late queries does not touch the memory of every query.
type queryCell struct {
	// changedAt is the newest commit that hit the read set. Above the label, it requires a run.
	changedAt atomic.Uint64
	// isPending is false only if the query is idle and owes its members no label.
	isPending atomic.Bool
	// The oldest and the newest change that await the pass of a herd, or nil. A query is in one pass at a time, however many
	// writes and herds mark it. Scheduler.mutex guards both.
	firstDeferred, lastDeferred *change
}

type queryCells []*[cellPageSize]queryCell

func (c queryCells) getCell(id uint32) *queryCell { return &c[id/cellPageSize][id%cellPageSize] }

func (c *queryCells) resetCell(id uint32) *queryCell {
	if int(id/cellPageSize) == len(*c) {
		*c = append(*c, new([cellPageSize]queryCell))
	}
	cell := c.getCell(id)
	cell.changedAt.Store(0)
	return cell
}

// query is the shared state of subscriptions that have the same result.
type query struct {
	scheduler *Scheduler
	id        uint32
	invocation
	isRemoved atomic.Bool
	cell      *queryCell // passes to another query once this one is removed

	// mutex guards the fields below. Those up to memberCount, and intervalCount, change only under
	// Scheduler.mutex too.
	mutex sync.Mutex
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

	// current.result is nil before the first run.
	current         labeledResult
	functionVersion uint64
	readSet         cache.ReadSet // immutable; the index covers it by the end of the refresh
	isIndexWider    bool          // some of the ranges in the index exceed those of readSet
	intervalCount   int

	lastChange Change // without its Interval
	// firstChangedAt is the oldest commit that awaits a push, or 0.
	firstChangedAt kv.Timestamp
	// changedBeforeRun is cell.changedAt when the last refresh began, and nextChangedAt the first commit above that, or 0.
	changedBeforeRun, nextChangedAt kv.Timestamp
	// target is the stamp that the label has to reach.
	target kv.Stamp
	// minBackoffTimestamp is the target as of the last new member or deploy. A run that fails below it answers neither.
	minBackoffTimestamp kv.Timestamp

	state        queryState
	cause        cause
	charged      callerSet     // while it is queued for a run
	level        int           // at which it was queued last; batch.MaxLevel in a flow without levels
	herd         *herd         // the last one that the query was part of
	pendingSince time.Duration // when the query last left the state idle, or got a label
	// pinned is the lowest stamp of the next label. Unlike target it stays fixed while the query
	// waits, so that a frontier can reach it under constant writes. It and the next four fields
	// belong to the holder of the list that a parked query is in.
	pinned     kv.Stamp
	unresolved cache.ReadSet // the spans not yet seen at pinned
	parkTime   time.Duration
	wasAborted bool // since the last label, a run has read a span that was not resolved
	isProbing  bool // the next run does not wait for the frontiers of readSet

	// needsBroadcast means that members were told of staleness or an error, which a label ends.
	needsBroadcast bool
	// areMembersNotified means that all but the members in waiting are known to be stale.
	areMembersNotified bool
	failureCount       int
	retryTimer         host.Timer
	slowRunCount       int // consecutive runs above slowRunTime
	throttleEndTime    time.Duration
	needsThrottling    bool
	runCount           uint64
	runTime            time.Duration
}

func (q *query) needsRun() bool {
	return q.current.result == nil || q.cell.changedAt.Load() > q.current.label.Timestamp
}

func (q *query) getLabel() kv.Timestamp {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.current.label.Timestamp
}

// prefetchInputs starts loading what a refresh will read, so that it waits for memory once.
func (q *query) prefetchInputs() {
	memory.PrefetchSlice(q.readSet, maxPrefetchBytes)
	memory.PrefetchSlice(q.arguments, maxPrefetchBytes)
	memory.Prefetch(q.current.result)
	memory.Prefetch(q.caller)
	memory.PrefetchSlice(q.members, 1)
	memory.Prefetch(q.cell)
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
	q := &query{scheduler: s, id: uint32(len(s.queries)), invocation: called, claimNames: claimNames, key: key}
	if last := len(s.freeIDs) - 1; last >= 0 {
		q.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
		s.queries[q.id] = q
	} else {
		s.queries = append(s.queries, q)
	}
	q.cell = s.cells.resetCell(q.id)
	s.queriesByKey[key] = q
	return q
}

func (s *Scheduler) removeQuery(q *query) {
	q.isRemoved.Store(true)
	q.charged.endCharge(0)
	if q.state == backingOff {
		q.retryTimer.Stop()
	}
	q.cell.firstDeferred, q.cell.lastDeferred = nil, nil
	s.index.Remove(q.id)
	s.queries[q.id] = nil
	s.freeIDs = append(s.freeIDs, q.id)
	if s.queriesByKey[q.key] == q {
		delete(s.queriesByKey, q.key)
	}
}

func (s *Scheduler) resizeQuery(q *query, memberCount, intervalCount int) {
	if memberCount < q.memberCount {
		q.caller, q.identity = nil, nil
	}
	s.subscriptionIntervalCount += memberCount*intervalCount - q.memberCount*q.intervalCount
	q.memberCount, q.intervalCount = memberCount, intervalCount
}

func (s *Scheduler) addMember(q *query, u *Subscription, stamp kv.Stamp, reason cause) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u.query, u.isWaiting = q, false
	q.members = append(q.members, u)
	s.resizeQuery(q, q.memberCount+1, q.intervalCount)
	s.addWaiter(u, stamp, reason)
	s.skipBackoff(q)
}

func (s *Scheduler) addWaiter(u *Subscription, stamp kv.Stamp, reason cause) {
	u.requiredLabel = max(u.requiredLabel, stamp.Timestamp)
	if !u.isWaiting {
		u.isWaiting = true
		u.query.waiting = append(u.query.waiting, u)
	}
	s.raiseTarget(u.query, stamp, reason)
}

func (s *Scheduler) removeMember(u *Subscription) {
	q := u.query
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u.query = nil
	if s.resizeQuery(q, q.memberCount-1, q.intervalCount); q.memberCount == 0 {
		s.removeQuery(q)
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

// regroupMembers handles a run for identity that read other claims than q.claimNames. It returns
// the members whose claims are the same, to whom alone the result applies, and moves the others to
// their own queries. If a query for the same claims exists, all members move and q is removed.
func (s *Scheduler) regroupMembers(q *query, claimNames []string, identity function.Identity, label kv.Stamp) []*Subscription {
	q.profile.recordClaimSet(claimNames)
	delete(s.queriesByKey, q.key)
	q.claimNames, q.key = claimNames, q.formatKey(claimNames, identity)
	if s.queriesByKey[q.key] == nil {
		s.queriesByKey[q.key] = q
	}
	pendingSince := s.getChangeTime(pendingChange{q.pendingSince, q.getOldestChange()})
	var matching []*Subscription
	for _, u := range q.filterMembers(q.members) {
		destination := s.findQueryByClaims(q.invocation, claimNames, u.request.Identity)
		if destination.key == q.key {
			matching = append(matching, u)
		}
		if destination != q {
			s.resizeQuery(q, q.memberCount-1, q.intervalCount)
			reason := q.cause
			if reason.flow.IsNewWork { // and so perhaps the flow of another caller
				reason = s.getFirstRunCause(u)
			}
			s.addMember(destination, u, chooseNewer(label, q.target), reason)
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
