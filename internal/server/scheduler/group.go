package scheduler

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// MaxGroupSize limits the members of one group.
const MaxGroupSize = 256

// groupCheckPeriod adds to staleDelay and staleCheckPeriod, since a member's result may come just before its notice.
const groupCheckPeriod = 100 * time.Millisecond

// GroupSink receives the output of a group, under the same rules as a Sink. The staleness or error
// of any member is that of the group.
type GroupSink interface {
	// DeliverResults reports the exact result of every request at label, in the order of the requests.
	DeliverResults(results []*Result, label kv.Timestamp, timeLeft time.Duration)
	StatusSink
}

// Group is a set of subscriptions that move to each label together.
//
// Its members share queries like any subscription. When one of them re-runs, the group starts a
// barrier at the highest label among them, and asks the others for a label at least as high. A member
// normally answers with a result that was already exact at the barrier's stamp. One that has changed
// since then is run again at that stamp, once for all groups, so a barrier ends even under constant writes. If that run fails
// or reads a stalled key, the group skips the barrier.
//
// The waits of a barrier add up, so the group can be stale while no member is.
type Group struct {
	scheduler *Scheduler
	sink      GroupSink
	members   []*groupMember
	isClosed  atomic.Bool
	heldSince atomic.Int64 // a time.Duration before every change that the members have got and the sink has not

	// mutex serializes the calls to sink, and guards the fields below and those of the members.
	mutex         sync.Mutex
	required      kv.Stamp // the next barrier starts if this is above lastLabel
	barrier       kv.Stamp // of the barrier in progress, if above lastLabel
	lastLabel     kv.Timestamp
	isRunning     bool // members are being run at barrier
	isInterrupted bool // the sink was told of staleness or an error since lastLabel
	// The oldest undelivered changes of those that barrier covers, and of those above it.
	barrierChange, requiredChange pendingChange
	isCheckScheduled              bool // checkStaleness is due
}

// pendingChange is the age of a change. A late feed makes its commit older than the time since which it is pending.
type pendingChange struct {
	since           time.Duration
	commitTimestamp kv.Timestamp // math.MaxUint64 if it is not known
}

var noPendingChange = pendingChange{host.Forever, math.MaxUint64}

func (c pendingChange) merge(other pendingChange) pendingChange {
	return pendingChange{min(c.since, other.since), min(c.commitTimestamp, other.commitTimestamp)}
}

type groupMember struct {
	group        *Group
	index        int // in group.members
	subscription *Subscription
	invocation   invocation // set before the first result
	latest       labeledResult
	chosen       labeledResult // the first result with a label at or above the barrier
	// barrierClaimNames are those that a run at the barrier has read for another identity.
	barrierClaimNames []string
	// What the member reported after latest.
	staleHolder string
	failure     *function.Error
}

// SubscribeGroup is Subscribe for a group of 1 to MaxGroupSize requests.
func (s *Scheduler) SubscribeGroup(requests []Request, sink GroupSink) (*Group, error) {
	if len(requests) == 0 || len(requests) > MaxGroupSize {
		return nil, function.NewError(errorcode.LimitExceeded, "a group has 1 to %d queries, not %d", MaxGroupSize, len(requests))
	}
	g := &Group{scheduler: s, sink: sink, barrierChange: noPendingChange, requiredChange: noPendingChange}
	g.publishOldestChange()
	subscriptions := make([]*Subscription, len(requests))
	for index, request := range requests {
		member := &groupMember{group: g, index: index}
		member.subscription = &Subscription{scheduler: s, request: request, member: member, status: member}
		subscriptions[index] = member.subscription
		g.members = append(g.members, member)
	}
	if err := s.enqueueSubscriptions(subscriptions...); err != nil {
		return nil, err
	}
	return g, nil
}

// Close ends the group. It may be called more than once.
func (g *Group) Close() {
	if g.isClosed.Swap(true) {
		return
	}
	subscriptions := make([]*Subscription, len(g.members))
	for index, member := range g.members {
		member.subscription.Close()
		subscriptions[index] = member.subscription
	}
	g.scheduler.host.Go(func() { // the caller may hold g.mutex
		g.scheduler.removeClosed(subscriptions) // waits for a member that is joining, which sets its invocation
		g.releaseMemory()
	})
}

// Advance requests a label above every commit acknowledged before the call.
func (g *Group) Advance() { g.members[0].subscription.Advance() }

func (g *Group) requireLabel(stamp kv.Stamp) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recordChange(stamp.Timestamp, stamp, pendingChange{g.scheduler.host.Now(), math.MaxUint64})
	g.advanceBarriers()
}

// recordChange makes the group deliver a label at or above changedAt, which label is. It requires g.mutex.
func (g *Group) recordChange(changedAt kv.Timestamp, label kv.Stamp, pending pendingChange) {
	switch {
	case changedAt > g.barrier.Timestamp:
		g.required, g.requiredChange = chooseNewer(g.required, label), g.requiredChange.merge(pending)
	case changedAt > g.lastLabel:
		g.barrierChange = g.barrierChange.merge(pending)
	}
	g.publishOldestChange()
	g.scheduleCheck()
}

func (g *Group) publishOldestChange() {
	g.heldSince.Store(int64(g.barrierChange.merge(g.requiredChange).since))
}

func (g *Group) scheduleCheck() {
	if !g.isCheckScheduled && !g.isInterrupted && g.barrierChange.merge(g.requiredChange) != noPendingChange {
		g.isCheckScheduled = true
		g.scheduler.host.AfterFunc(groupCheckPeriod, g.checkStaleness)
	}
}

// checkStaleness tells the sink if a change has been pending for staleDelay.
func (g *Group) checkStaleness() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isCheckScheduled = false
	g.reportDelay()
}

// reportDelay is checkStaleness for a caller that holds g.mutex.
func (g *Group) reportDelay() {
	switch s, oldest := g.scheduler, g.barrierChange.merge(g.requiredChange); {
	case g.isInterrupted || g.isClosed.Load() || s.isClosed.Load():
	case oldest.since <= s.host.Now()-staleDelay || oldest.commitTimestamp <= s.overdue.Load():
		g.isInterrupted = true
		s.metrics.staleNotices.Inc()
		g.sink.DeliverStale("the group is waiting for its members to reach one label")
	default:
		g.scheduleCheck()
	}
}

func (m *groupMember) receiveResult(labeled labeledResult, pending pendingChange) {
	g := m.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A relabeling starts no barrier, or the answers to one barrier would start the next.
	changedAt := labeled.since
	if m.staleHolder != "" || m.failure != nil {
		changedAt = labeled.label.Timestamp
	}
	pending.since = min(pending.since, m.subscription.GetCompleteTime(g.scheduler.GetProgress()))
	g.recordChange(changedAt, labeled.label, pending)
	m.observeResult(labeled.result)
	m.latest, m.staleHolder, m.failure = labeled, "", nil
	if m.chosen.label.Timestamp < g.barrier.Timestamp {
		m.chosen = labeled
	}
	g.advanceBarriers()
}

func (m *groupMember) DeliverStale(holder string) {
	g := m.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m.staleHolder = holder
	g.reportStatus(m)
}

func (m *groupMember) DeliverError(failure *function.Error, isFinal bool) {
	g := m.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !isFinal {
		m.failure = failure
		g.reportStatus(m)
	} else if !g.isClosed.Load() {
		g.Close()
		g.sink.DeliverError(failure, true)
	}
}

// reportStatus passes on the error or staleness of a member, if it has any. It requires g.mutex.
func (g *Group) reportStatus(m *groupMember) {
	switch {
	case g.isClosed.Load():
	case m.failure != nil:
		g.isInterrupted = true
		g.sink.DeliverError(m.failure, false)
	case m.staleHolder != "" && !g.isInterrupted:
		g.isInterrupted = true
		g.sink.DeliverStale(m.staleHolder)
	}
}

// advanceBarriers starts and completes barriers as far as it can. It requires g.mutex.
func (g *Group) advanceBarriers() {
	for !g.isRunning && !g.isClosed.Load() {
		if g.barrier.Timestamp <= g.lastLabel && !g.startBarrier() {
			return
		}
		barrier := g.barrier.Timestamp
		if slices.ContainsFunc(g.members, func(m *groupMember) bool { return m.chosen.label.Timestamp < barrier }) {
			return
		}
		if index := slices.IndexFunc(g.members, func(m *groupMember) bool { return m.chosen.since > barrier }); index >= 0 {
			finished := g.scheduler.joinBarrierRun(g.members[index])
			if g.isRunning = finished == nil; finished != nil {
				g.members[index].adoptRun(finished)
			}
			continue
		}
		results := make([]*Result, len(g.members))
		for index, member := range g.members {
			results[index] = member.chosen.result
		}
		timeLeft := g.scheduler.getTimeLeft(g.barrierChange)
		g.lastLabel, g.isInterrupted, g.barrierChange = barrier, false, noPendingChange
		g.sink.DeliverResults(results, barrier, timeLeft)
		g.publishOldestChange()
		for _, member := range g.members {
			g.reportStatus(member) // the barrier may have begun before the member's report
		}
		g.reportDelay()
	}
}

func (g *Group) startBarrier() bool {
	if g.required.Timestamp <= g.lastLabel || slices.ContainsFunc(g.members, func(m *groupMember) bool { return m.latest.result == nil }) {
		return false
	}
	g.barrier, g.barrierChange, g.requiredChange = g.required, g.barrierChange.merge(g.requiredChange), noPendingChange
	for _, member := range g.members {
		g.barrier = chooseNewer(g.barrier, member.latest.label)
	}
	for _, member := range g.members {
		if member.chosen = member.latest; member.chosen.label.Timestamp < g.barrier.Timestamp {
			g.scheduler.requireLabel(member.subscription, g.barrier, batch.Update)
		}
	}
	return true
}

// resumeGroup continues after the run that m has waited for.
func (m *groupMember) resumeGroup(finished *barrierRun) {
	g := m.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isRunning = false; g.isClosed.Load() {
		g.scheduler.host.Go(g.releaseMemory)
	}
	m.adoptRun(finished)
	g.advanceBarriers()
}

// adoptRun requires the group's mutex.
func (m *groupMember) adoptRun(finished *barrierRun) {
	g := m.group
	switch m.barrierClaimNames = nil; {
	case !finished.appliesTo(m):
		m.barrierClaimNames = finished.claimNames
	case finished.result == nil:
		// The member has a result at a higher label, where the next barrier starts.
		g.lastLabel = g.barrier.Timestamp
	default:
		m.chosen = labeledResult{result: finished.result, since: g.barrier.Timestamp, label: g.barrier}
	}
}
