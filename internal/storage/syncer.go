package storage

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/peer"
)

const (
	// slowSyncDuration marks the disk as slow, for slowDiskPenalty. A leader cannot apply an entry
	// before its own disk has it, so a node with a slow disk hands its leaderships to healthy peers.
	slowSyncDuration = 300 * time.Millisecond
	// So does a run of syncs that each take laggingSyncDuration, once it has lasted laggingRunDuration.
	laggingSyncDuration = 75 * time.Millisecond
	laggingRunDuration  = time.Second
	slowDiskPenalty     = 10 * time.Second
	// positionSaveInterval is how long a position heard from a peer may stay unsynced on an idle node.
	positionSaveInterval = 100 * time.Millisecond
)

// syncer is the group commit of all replicas. One sync is in flight; the writes made meanwhile share
// the next.
type syncer struct {
	startedCount, finishedCount uint64
	startTime                   time.Duration
	// startTick measures slowness, so that a pause of the whole process is not blamed on its disk.
	startTick        int
	laggingTickCount int // of the current run of lagging syncs
	// The responses that wait for the sync in flight, and for the one after it.
	current, next []pendingResponses

	hasUnsyncedRaftState bool
	hasUnsavedPositions  bool
	slowUntil            time.Duration
	onDrained            func() // set by Node.Drain
}

type pendingResponses struct {
	replica  *replica
	raft     *raft.RawNode
	messages []*raftpb.Message
}

// requireSync makes the replica's later responses wait until what it has written is durable.
func (r *replica) requireSync() {
	r.node.syncer.hasUnsyncedRaftState = true
	r.requiredSyncCount = r.node.syncer.startedCount + 1
}

// deliverAfterSync sends votes and acknowledgements, in order, once the replica's writes are durable.
func (r *replica) deliverAfterSync(messages []*raftpb.Message) {
	s, responses := &r.node.syncer, pendingResponses{r, r.raft, messages}
	switch {
	case len(messages) == 0:
	case r.requiredSyncCount <= s.finishedCount:
		responses.deliver()
	case r.requiredSyncCount <= s.startedCount:
		s.current = append(s.current, responses)
	default:
		s.next = append(s.next, responses)
	}
}

func (p pendingResponses) deliver() {
	r := p.replica
	for _, message := range p.messages {
		switch {
		case r.isDestroyed:
		case message.GetTo() != r.id:
			r.sendRaftMessage(message)
		case p.raft == r.raft:
			r.step(message)
		}
	}
}

func (n *Node) flushDisk() {
	s := &n.syncer
	isPositionSaveDue := s.hasUnsavedPositions && n.now-s.startTime >= positionSaveInterval
	if s.startedCount > s.finishedCount || !s.hasUnsyncedRaftState && !isPositionSaveDue || n.now < n.pacer.syncTime {
		// A busy node leaves its writes for the next sync or read: they cost less in one batch.
		if !n.pacer.isPacing {
			n.disk.Flush()
		}
		return
	}
	n.identity.BeginSync(s.hasUnsyncedRaftState)
	s.hasUnsyncedRaftState, s.hasUnsavedPositions, s.startTime = false, false, n.now
	s.current, s.next = s.next, s.current
	s.startedCount++
	s.startTick = n.tickCount
	store := n.disk.Flush()
	n.startTask(func() func() {
		err := store.Sync()
		return func() { n.finishSync(err) }
	})
}

func (n *Node) finishSync(err error) {
	disk.Check(err)
	s := &n.syncer
	s.finishedCount++
	if tickCount := n.tickCount - s.startTick; tickCount >= countTicks(laggingSyncDuration) {
		s.laggingTickCount += tickCount
	} else {
		s.laggingTickCount = 0
	}
	n.identity.FinishSync()
	n.metrics.syncSeconds.Observe((n.now - s.startTime).Seconds())
	for _, responses := range s.current {
		responses.deliver()
	}
	clear(s.current)
	s.current = s.current[:0]
}

func countTicks(duration time.Duration) int { return int(duration / peer.TickInterval) }

func (n *Node) isSheddingLeaders() bool {
	return n.now < n.syncer.slowUntil || n.syncer.onDrained != nil
}

func (n *Node) tickSyncer() {
	s := &n.syncer
	if s.startedCount > s.finishedCount && (n.tickCount-s.startTick >= countTicks(slowSyncDuration) || s.laggingTickCount >= countTicks(laggingRunDuration)) {
		if !n.isSheddingLeaders() {
			n.logger.Warn("disk is slow; handing over leaderships", "sync_duration", n.now-s.startTime)
		}
		s.slowUntil = n.now + slowDiskPenalty
	}
	if !n.isSheddingLeaders() {
		return
	}
	isDrained := true
	// A replica can win an election without its disk, and then never apply the entry that starts its leader.
	for _, r := range n.replicas.all {
		if r.role == raft.StateLeader && r.transferLeadership(func(*member) bool { return true }) != nil {
			isDrained = false
		}
	}
	if isDrained && s.onDrained != nil {
		s.onDrained()
	}
}
