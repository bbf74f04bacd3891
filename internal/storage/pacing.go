package storage

import (
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	// A node paces its commits while Tuning.MinOverlapCount transactions per pacingWindow arrive during
	// another's commit. A caller that waits for each of its commits never causes that.
	pacingWindow = 200 * time.Millisecond
	// fullBatchSize is the number of prepares beyond which waiting for more saves little.
	fullBatchSize = 48
	// turnsPerBatch divides the batch interval into the shortest time between two turns of a busy loop.
	turnsPerBatch = 12
)

// pacer batches the commits of a busy node. A message, a sync or a wake-up costs far more than the
// commit that it carries, so requests wait in the inbox for the next batch, and the node asks the oracle
// once for all of them. Every later step is then batched with no further wait: one envelope takes the
// appends and the round's probe to each peer, one sync covers them, and one frame takes the commits to
// each server.
//
// Batches start at multiples of Tuning.BatchInterval on the wall clock, so nodes with synchronized
// clocks share each other's syncs, and the oracle answers them together. Each then resolves the newest
// stamp of all their batches, so a server gets a commit and every frontier that it needs for it at the
// same time. Wrong clocks cost only that sharing.
//
// Callers that each wait for their last commit all return right after a batch, and nothing more would
// come. So a batch starts early if it reaches the usual size in the first half of the interval.
type pacer struct {
	isPacing       bool
	sleeper        host.Signal // never notified
	batchStartTime time.Duration
	nextBatchTime  time.Duration
	isBatchOpen    bool    // a batch has started in this turn
	isEarly        bool    // the last batch started before its time
	meanBatchSize  float64 // in prepares

	overlapCount int
	lastID       txn.ID
	// unappliedCount is the number of commands proposed since batchNumber last rose and not yet applied.
	batchNumber    uint64
	unappliedCount int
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
	mustWake = d.prepareCount < d.wakeCount && prepareCount >= d.wakeCount || prepareCount >= fullBatchSize
	d.events, d.prepareCount = append(d.events, e), prepareCount
	return true, mustWake
}

// takeBatch starts a batch if one is due, and appends its events. The caller holds Node.mutex.
func (n *Node) takeBatch(events []event) []event {
	p, d, interval := &n.pacer, &n.deferred, n.tuning.BatchInterval
	isFull := d.prepareCount >= fullBatchSize || d.prepareCount >= d.wakeCount && n.now-p.batchStartTime < interval/2
	d.isEnabled = p.isPacing
	if p.isPacing && n.now < p.nextBatchTime && !isFull {
		return events
	}
	events = append(events, d.events...)
	if p.isPacing {
		p.meanBatchSize += (float64(d.prepareCount) - p.meanBatchSize) / 8
		p.isBatchOpen, p.batchStartTime, p.isEarly = true, n.now, n.now < p.nextBatchTime
		p.nextBatchTime = n.now + interval - time.Duration(uint64(n.host.WallClock().UnixNano())%uint64(interval))
		p.forgetProposals()
	}
	clear(d.events)
	d.events, d.prepareCount, d.wakeCount = d.events[:0], 0, max(2, int(p.meanBatchSize+0.9))
	return events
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
	if p := &n.pacer; n.isDue(pacingWindow) {
		if !p.isPacing {
			p.forgetProposals()
		}
		n.rounds.isRequested = n.rounds.isRequested || p.isPacing // followers must learn if frames stop being periodic
		p.isPacing, p.overlapCount = p.overlapCount >= n.tuning.MinOverlapCount, 0
		n.wakeLoop.Notify() // takeBatch applies the change
	}
}

// pauseAfterTurn lets the appends of all peers, and then their acknowledgements, arrive before the next
// turn, so that they share its sync and its envelopes. The oracle's exchange, which every node waits for,
// is not slowed, and neither are callers that start batches early.
func (n *Node) pauseAfterTurn() {
	p := &n.pacer
	if p.isPacing && !p.isEarly && n.oracle.GetPendingCount() == 0 && (n.system == nil || len(n.system.requests) == 0) {
		p.sleeper.Wait(min(n.now+n.tuning.BatchInterval/turnsPerBatch, p.nextBatchTime) - n.host.Now())
	}
}

func (n *Node) getBatchDeadline() time.Duration {
	if !n.pacer.isPacing {
		return host.Forever
	}
	return n.pacer.nextBatchTime
}

func (n *Node) flushOracle() {
	if n.pacer.isBatchOpen && n.oracle.GetPendingCount() < maxPendingTimestampCount {
		n.oracle.Request(func(kv.Stamp) { n.rounds.isBatchReady = true })
	}
	n.oracle.IsBatch, n.pacer.isBatchOpen = n.pacer.isBatchOpen, false
	n.oracle.Flush(n.now)
}
