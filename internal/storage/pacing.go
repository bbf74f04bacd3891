package storage

import (
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
)

const (
	// A node paces its commits while minOverlapCount transactions per pacingWindow arrive during
	// another's commit. A caller that waits for each of its commits never causes that.
	pacingWindow    = 100 * time.Millisecond
	minOverlapCount = 25
)

// pacer batches the commits of a busy node. A message or a sync costs far more than the commit that
// it carries, so the node asks the oracle only once per Tuning.BatchInterval. Everything after that
// step then happens in batches with no further wait: one envelope takes the appends and the round's
// probe to each peer, one sync covers them, and one frame takes the commits to each server.
//
// Batches start at multiples of the interval on the wall clock, so nodes with synchronized clocks
// also share the oracle's probes and each other's syncs. Wrong clocks cost only that sharing.
type pacer struct {
	isPacing  bool
	batchTime time.Duration // when the next batch may start

	overlapCount int
	lastID       txn.ID
	// unappliedCount is the number of prepares proposed since batchNumber last rose and not yet applied.
	batchNumber    uint64
	unappliedCount int
}

// recordLock notes that a transaction is about to request its timestamp.
func (n *Node) recordLock(id txn.ID) {
	p := &n.pacer
	if id != p.lastID && (p.unappliedCount > 0 || n.oracle.GetPendingCount() > 0) {
		p.overlapCount++
	}
	p.lastID = id
}

// recordProposal returns the function to call when the prepare is applied or dropped.
func (p *pacer) recordProposal() (finish func()) {
	batchNumber := p.batchNumber
	p.unappliedCount++
	return func() {
		if p.batchNumber == batchNumber {
			p.unappliedCount--
		}
	}
}

func (n *Node) tickPacer() {
	if p := &n.pacer; n.isDue(pacingWindow) {
		p.isPacing, p.overlapCount = p.overlapCount >= minOverlapCount, 0
		if !p.isPacing {
			p.startBatch()
		}
	}
}

// startBatch forgets the prepares in flight, so that a stalled region delays at most one frame.
func (p *pacer) startBatch() {
	p.batchNumber++
	p.unappliedCount = 0
}

func (n *Node) getBatchDeadline() time.Duration {
	if !n.pacer.isPacing || n.oracle.HasRequestInFlight() {
		return host.Forever
	}
	return n.pacer.batchTime
}

func (n *Node) flushOracle() {
	p, interval := &n.pacer, n.tuning.BatchInterval
	if p.isPacing && !n.oracle.HasRequestInFlight() {
		if n.now < p.batchTime {
			return
		}
		p.batchTime = n.now + interval - time.Duration(uint64(n.host.WallClock().UnixNano())%uint64(interval))
		p.startBatch()
		// This stamp is the batch's highest, so the round resolves all its commits.
		n.oracle.Request(func(stamp kv.Stamp) {
			n.observeStamp(stamp)
			n.rounds.isBatchReady = true
		})
	}
	n.oracle.Flush(n.now)
}
