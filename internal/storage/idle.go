package storage

import (
	"time"

	"github.com/readset/readset/internal/storage/peer"
)

// deferTicks returns when the loop must wake for a tick. Wake-ups are most of what an idle node costs, so
// the ticks that have nothing urgent to do wait for the next turn, which an idle round brings.
func (n *Node) deferTicks() time.Duration {
	n.deferredTickCount = n.countDeferrableTicks()
	return n.nextTick + time.Duration(n.deferredTickCount)*peer.TickInterval
}

// runDeferredTicks precedes the events of a turn, which arrived after these ticks were due.
func (n *Node) runDeferredTicks() {
	for ; n.deferredTickCount > 0 && n.now >= n.nextTick; n.deferredTickCount-- {
		n.nextTick += peer.TickInterval
		n.tick()
	}
}

// countDeferrableTicks leaves every heartbeat, idle round and timeout of a peer at its time.
func (n *Node) countDeferrableTicks() int {
	if n.hasWorkInProgress() {
		return 0
	}
	count := min(peer.HeartbeatTicks, n.rounds.getIdleTickLimit()-n.rounds.idleTickCount)
	for _, p := range n.peers.all {
		if p.HasOutbox() || p.IsLate() {
			return 0
		}
		if n.now < p.heartbeatExpiry {
			count = min(count, p.lastProbeTick+peer.HeartbeatTicks-n.tickCount)
		}
	}
	return max(count-1, 0)
}

func (n *Node) hasWorkInProgress() bool {
	return n.pacer.isPacing || n.pacer.isClusterBusy || len(n.pacer.resolves) > 0 || n.oracle.GetPendingCount() > 0 ||
		len(n.replicas.ticking) > 0 || len(n.reads.waiting) > 0 || len(n.outcomeChecks) > 0 || len(n.scanner.sweeps) > 0 ||
		len(n.transfer.outgoing) > 0 || len(n.transfer.incoming) > 0 ||
		n.syncer.startedCount > n.syncer.finishedCount || n.syncer.hasUnsavedPositions || n.isSheddingLeaders() ||
		n.reporter.isChanged || n.reporter.acknowledgedID != n.reporter.lastID || !n.peers.isVouched
}
