package storage

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/batching"
	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	// A node paces its commits while Tuning.MinOverlapCount transactions per pacingWindow arrive during
	// another's commit. A caller that waits for each of its commits never causes that. If half the nodes do, the
	// others follow, since each of their unbatched commits would cost a busy node a sync and an oracle round.
	pacingWindow = 200 * time.Millisecond
	// turnsPerBatch divides the batch interval into the shortest time between two turns of a busy loop.
	turnsPerBatch = 12
)

// pacer batches the commits of a busy node. A message, a sync or a wake-up costs far more than the
// commit that it carries, so requests wait in the inbox for the next batch, and the node asks the oracle
// once for all of them. Every later step is then batched with no further wait: one envelope takes the
// appends and the round's probe to each peer, one sync covers them, and one frame takes the commits to
// each server.
//
// All nodes start their batches together, so they share each other's syncs, and the oracle answers them
// together. Each then resolves the newest stamp of all their batches, so a server gets a commit and
// every frontier that it needs for it at the same time.
type pacer struct {
	isPacing    bool
	schedule    batching.Schedule
	sleeper     host.Signal // never notified
	isBatchOpen bool        // a batch has started in this turn
	isEarly     bool        // the last batch started before its time

	prepares []waitingPrepare // of this turn
	// resolves wait for the timestamps of their batch, to share its appends and its sync.
	resolves    []waitingResolve
	resolveTime time.Duration // of the first
	// syncTime delays the sync of a batch's own entries until those of the peers have arrived.
	syncTime time.Duration

	isClusterBusy bool
	overlapCount  int
	lastID        txn.ID
	// unappliedCount is the number of commands proposed since batchNumber last rose and not yet applied.
	batchNumber    uint64
	unappliedCount int
}

type waitingPrepare struct {
	to      requester
	prepare *wire.Prepare
}

type waitingResolve struct {
	to      requester
	resolve *wire.Resolve
}

// deferredInbox holds the messages that wait for the next batch. Node.mutex guards it.
type deferredInbox struct {
	isEnabled    bool
	events       []event
	prepareCount int
	// wakeCount is the prepareCount at which the loop is woken, to consider an early batch.
	wakeCount int
}

// deferEvent reports whether it has kept all of an event's messages for the next batch, and whether
// the loop should wake nevertheless.
func (d *deferredInbox) deferEvent(e event) (isDeferred, mustWake bool) {
	if !d.isEnabled || len(e.messages) == 0 || len(d.events) >= maxInboxLength {
		return false, true
	}
	prepareCount := d.prepareCount
	for _, message := range e.messages {
		switch body := message.Body.(type) {
		case *wire.Message_Prepare:
			prepareCount++
		case *wire.Message_FollowFeed:
		case *wire.Message_Resolve:
			if body.Resolve.GetCommitTimestamp() == 0 {
				return false, true // the transaction that won is probably waiting for these locks
			}
		case *wire.Message_TimestampsRequest:
			if !body.TimestampsRequest.GetCanWait() {
				return false, true
			}
		default:
			return false, true
		}
	}
	mustWake = prepareCount >= d.wakeCount
	d.events, d.prepareCount = append(d.events, e), prepareCount
	return true, mustWake
}

// takeBatch starts a batch if one is due, and appends its events. The caller holds Node.mutex.
func (n *Node) takeBatch(events []event) []event {
	p, d := &n.pacer, &n.deferred
	isEarly := n.now < p.schedule.GetNextTime()
	d.isEnabled = p.isPacing
	if !p.isPacing || !isEarly || d.prepareCount >= p.schedule.GetEarlySize(n.now) {
		events = append(events, d.events...)
		if p.isPacing {
			p.schedule.Start(d.prepareCount, n.now)
			p.isBatchOpen, p.isEarly = true, isEarly
			p.forgetProposals()
		}
		clear(d.events)
		d.events, d.prepareCount = d.events[:0], 0
	}
	d.wakeCount = p.schedule.GetEarlySize(n.now)
	return events
}

// getSchedule returns nil while the node commits each transaction as it arrives.
func (p *pacer) getSchedule() *batching.Schedule {
	if !p.isPacing {
		return nil
	}
	return &p.schedule
}

// recordLock notes that a transaction is about to request its timestamp.
func (n *Node) recordLock(id txn.ID) {
	p := &n.pacer
	if id != p.lastID && (p.unappliedCount > 0 || n.oracle.GetPendingCount() > 0) {
		p.overlapCount++
	}
	p.lastID = id
}

// recordProposal returns the function to call when the command is applied or dropped.
func (p *pacer) recordProposal() (finish func()) {
	batchNumber := p.batchNumber
	p.unappliedCount++
	return func() {
		if p.batchNumber == batchNumber {
			p.unappliedCount--
		}
	}
}

// forgetProposals keeps a stalled region from delaying more than one frame.
func (p *pacer) forgetProposals() {
	p.batchNumber++
	p.unappliedCount = 0
}

func (n *Node) tickPacer() {
	if n.now-n.pacer.resolveTime > n.tuning.BatchInterval {
		n.releaseResolves() // the oracle has stalled
	}
	if p := &n.pacer; n.isDue(pacingWindow) {
		if !p.isPacing {
			p.forgetProposals()
		}
		n.rounds.isRequested = n.rounds.isRequested || p.isPacing // followers must learn if frames stop being periodic
		n.oracle.IsBusy, p.overlapCount = p.overlapCount >= n.tuning.MinOverlapCount, 0
		p.isPacing = n.oracle.IsBusy || p.isClusterBusy
		n.wakeLoop.Notify() // takeBatch applies the change
	}
}

// pauseAfterTurn lets the appends of all peers, and then their acknowledgements, arrive before the next
// turn, so that they share its sync and its envelopes. The oracle's exchange, which every node waits for,
// is not slowed, and neither are callers that start batches early.
func (n *Node) pauseAfterTurn() {
	p := &n.pacer
	if p.isPacing && !p.isEarly && n.oracle.GetPendingCount() == 0 && (n.system == nil || len(n.system.requests) == 0) {
		p.sleeper.Wait(min(n.now+n.tuning.BatchInterval/turnsPerBatch, p.schedule.GetNextTime()) - n.host.Now())
	}
}

// releasePrepares handles the prepares of a turn after its resolves, and oldest first. Every region then
// gives its locks to the same contender, which would otherwise wait for the others to abort.
func (n *Node) releasePrepares() {
	slices.SortStableFunc(n.pacer.prepares, func(a, b waitingPrepare) int {
		return a.prepare.GetPriority().ToKV().Compare(b.prepare.GetPriority().ToKV())
	})
	for _, waiting := range n.pacer.prepares {
		if l := n.findDataLeader(waiting.to, waiting.prepare.GetRegionId()); l != nil {
			l.receivePrepare(waiting.to, waiting.prepare)
		}
	}
	clear(n.pacer.prepares)
	n.pacer.prepares = n.pacer.prepares[:0]
}

func (n *Node) releaseResolves() {
	for _, waiting := range n.pacer.resolves {
		n.executeResolve(waiting.to, waiting.resolve)
	}
	clear(n.pacer.resolves)
	n.pacer.resolves = n.pacer.resolves[:0]
}

func (n *Node) getBatchDeadline() time.Duration {
	switch {
	case n.now < n.pacer.syncTime:
		return n.pacer.syncTime
	case !n.pacer.isPacing:
		return host.Forever
	}
	return n.pacer.schedule.GetNextTime()
}

// deferResolve reports whether it has kept a resolve until the batch has its timestamps.
func (n *Node) deferResolve(to requester, resolve *wire.Resolve) bool {
	if !n.pacer.isBatchOpen || resolve.GetCommitTimestamp() == 0 {
		return false
	}
	if len(n.pacer.resolves) == 0 {
		n.pacer.resolveTime = n.now
	}
	n.pacer.resolves = append(n.pacer.resolves, waitingResolve{to, resolve})
	return true
}

func (n *Node) flushOracle() {
	if n.pacer.isBatchOpen && n.oracle.GetPendingCount() < maxPendingTimestampCount {
		n.oracle.Request(func(kv.Stamp) {
			n.rounds.isBatchReady = true
			n.releaseResolves()
			if !n.pacer.isEarly {
				n.pacer.syncTime = n.now + n.tuning.BatchInterval/turnsPerBatch
			}
		})
	}
	n.oracle.IsBatch, n.pacer.isBatchOpen = n.pacer.isBatchOpen, false
	n.oracle.Flush(n.now)
}
