package storage

import (
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// roundTimeout is how long a frame waits for a region's quorum before it holds the region back.
	roundTimeout = 25 * time.Millisecond
	// idleRoundInterval is the period of frames while nobody asks for progress.
	idleRoundInterval = 100 * time.Millisecond
	// idleRoundMargin is how late another node's idle round may be before this one takes over.
	idleRoundMargin = 100 * time.Millisecond
	// Every commit makes the followers ask every node for progress, and every round sends each of them a
	// frame. So these rounds send at most progressFrameCount frames per Tuning.ResolveInterval on average, or
	// as many as those of a busy node if that is more. Up to progressBurstCount rounds are not delayed.
	progressFrameCount = 3
	progressBurstCount = 4
	// maxNoticeBytes bounds the prepares whose writes the feed carries twice.
	maxNoticeBytes = 16 << 10
)

// rounds resolves timestamps. A round takes the node's newest stamp, probes the peers, and ends with
// a frame once every leader is closed at that stamp. Rounds start on demand: after a commit, for a
// read, or at a follower's request.
//
// Without demand, a node asks the oracle and starts an idle round, which each node that is probed
// joins and passes on. The node with the newest stamp remains as the only starter among those that are
// linked by shared regions.
// The oracle's work then does not grow with the cluster, and a node's probes share
// envelopes and wake-ups with its replies.
type rounds struct {
	isRequested        bool
	isBatchReady       bool // the pacer has a new batch, whose round starts at once
	isConfirmed        bool
	isRunning          bool
	hasNewConfirmation bool
	hasLaggingRegion   bool // the last frame held a region back, or could not announce it
	isAwaitingOracle   bool
	startTime          time.Duration
	stamp              kv.Stamp

	idleTickCount int          // since stamp rose, or an idle round was due
	idleTimestamp kv.Timestamp // of the newest idle round that the node started or joined
	hasJoined     bool         // another node started that round

	progressTimestamp kv.Timestamp  // the highest that a follower has asked for
	progressTime      time.Duration // from which the rate limit allows a round for it
}

// requestRound ensures that a round at or above stamp runs.
func (n *Node) requestRound(stamp kv.Stamp) {
	n.observeStamp(stamp)
	n.rounds.isRequested = n.rounds.isRequested || stamp.Timestamp > n.rounds.stamp.Timestamp
}

// getRoundDeadline returns when the running round must end, or the next must start.
func (n *Node) getRoundDeadline() time.Duration {
	switch r := &n.rounds; {
	case r.isRunning && r.isConfirmed:
		return r.startTime + n.tuning.BatchInterval/2
	case r.isRunning:
		return r.startTime + roundTimeout
	case r.isBatchReady:
		return 0
	case (r.isRequested || r.progressTimestamp > r.stamp.Timestamp) && n.pacer.isPacing:
		return r.startTime + n.tuning.BatchInterval + roundTimeout // the next batch comes sooner, unless the oracle has stalled
	case r.isRequested:
		return r.startTime + n.tuning.ResolveInterval
	case r.progressTimestamp > r.stamp.Timestamp:
		return max(r.startTime+n.tuning.ResolveInterval, r.progressTime)
	}
	return host.Forever
}

func (r *rounds) getIdleTickLimit() int {
	if r.hasJoined {
		return countTicks(idleRoundInterval + idleRoundMargin)
	}
	return countTicks(idleRoundInterval)
}

func (n *Node) tickRounds() {
	r := &n.rounds
	if r.idleTickCount++; r.idleTickCount < r.getIdleTickLimit() {
		return
	}
	r.idleTickCount, r.hasJoined = 0, false
	if r.isAwaitingOracle {
		r.isRequested = true // followers take a silent stream for a broken one
		return
	}
	r.isAwaitingOracle = true
	n.oracle.Request(func(stamp kv.Stamp) {
		if r.isAwaitingOracle = false; !r.hasJoined { // otherwise another node was faster
			r.idleTimestamp = max(r.idleTimestamp, stamp.Timestamp)
			n.requestRound(stamp)
		}
	})
}

// joinIdleRound requires that the node has observed a stamp at or above timestamp.
func (n *Node) joinIdleRound(timestamp kv.Timestamp) {
	if r := &n.rounds; timestamp > max(r.stamp.Timestamp, r.idleTimestamp) {
		r.isRequested, r.idleTimestamp, r.hasJoined = true, timestamp, true
	}
}

func (n *Node) flushRound() {
	r := &n.rounds
	if r.hasNewConfirmation {
		r.hasNewConfirmation = false
		r.isConfirmed = r.isConfirmed || r.isRunning && n.isRoundConfirmed()
		n.retryReads()
	}
	n.finishRoundIfDue()
	if !r.isRunning && n.now >= n.getRoundDeadline() {
		n.startRound()
		n.finishRoundIfDue()
	}
}

func (n *Node) startRound() {
	r := &n.rounds
	if n.newest.Timestamp > r.stamp.Timestamp {
		r.idleTickCount = 0
	}
	if r.progressTimestamp > r.stamp.Timestamp {
		interval := min(n.tuning.ResolveInterval*time.Duration(n.publisher.CountFollowers())/progressFrameCount, n.tuning.BatchInterval)
		r.progressTime = min(max(r.progressTime, n.now-(progressBurstCount-1)*interval), n.now) + interval
	}
	isIdleRound := r.idleTimestamp > r.stamp.Timestamp
	r.isRequested, r.isBatchReady, r.isRunning, r.startTime, r.stamp = false, false, true, n.now, n.newest
	n.peers.probeSequence++
	for _, p := range n.peers.all {
		if p.leadCount > 0 && p.IsLive() && (p.Confirmed.Timestamp < r.stamp.Timestamp || p.HasUnacceptedClaims) {
			canWait := n.pacer.isPacing && p.GetOutbox().Probe == nil
			n.sendProbe(p)
			p.GetOutbox().Probe.CanWait = canWait
			if isIdleRound {
				p.GetOutbox().Probe.IdleRoundTimestamp = r.idleTimestamp
			}
		}
	}
	r.isConfirmed = n.isRoundConfirmed()
}

// finishRoundIfDue publishes the frame. That of a batch also waits for the batch's commits.
func (n *Node) finishRoundIfDue() {
	r := &n.rounds
	isComplete := r.isConfirmed && (!n.pacer.isPacing || n.pacer.unappliedCount == 0 || r.isBatchReady)
	if !r.isRunning || !isComplete && n.now < n.getRoundDeadline() {
		return
	}
	r.isRunning, r.hasLaggingRegion = false, false
	for _, l := range n.replicas.leaders {
		if l.regionID != wire.SystemRegionID {
			l.prepareFrame(r.stamp.Timestamp)
		}
	}
	n.publisher.Publish(r.stamp, n.pacer.getSchedule(), n.now)
	n.metrics.frameCount.Inc()
}

// isRoundConfirmed ignores the regions that have not even caught up with the last frame, so that a
// region without a quorum delays no other.
func (n *Node) isRoundConfirmed() bool {
	for _, l := range n.replicas.leaders {
		if !l.isClosed(n.rounds.stamp.Timestamp) && l.closedTimestamp >= n.publisher.GetStamp().Timestamp {
			return false
		}
	}
	return true
}

// prepareFrame announces the region, and holds back each of its keys that is not resolved at timestamp.
func (l *leader) prepareFrame(timestamp kv.Timestamp) {
	publisher := l.node.publisher
	isClosed := l.isClosed(timestamp)
	l.node.rounds.hasLaggingRegion = l.node.rounds.hasLaggingRegion || !isClosed
	if l.announcementID == 0 {
		if l.closedTimestamp == 0 {
			return
		}
		l.announcementID = publisher.Announce(l.state.Region, l.term)
	}
	if isClosed || l.quorumHoldBound < l.closedTimestamp {
		publisher.Release(&l.quorumHoldID)
	}
	if !isClosed && l.quorumHoldID == 0 {
		l.quorumHoldBound = l.closedTimestamp
		l.quorumHoldID = l.hold(wire.Hold_NO_QUORUM, l.closedTimestamp, nil, l.state.Region.GetSpan())
		l.node.metrics.quorumHoldCount.Inc()
	}
	for _, t := range l.transactions {
		if t.holdID == 0 && t.Blocks(timestamp) {
			t.holdID = l.hold(wire.Hold_LOCK, t.LowerBound, t.prepare.Id, t.Writes...)
		}
	}
	if s := l.split; s != nil && s.holdID == 0 && s.blocks(timestamp) {
		s.holdID = l.hold(wire.Hold_SPLIT, s.lowerBound, nil, s.leavingSpan)
	}
}

func (l *leader) hold(reason wire.Hold_Reason, bound kv.Timestamp, id *wire.TransactionID, spans ...kv.Span) uint64 {
	hold := &wire.Hold{Reason: reason, Bound: bound, RegionId: l.regionID, TransactionId: id, Spans: make([]*wire.Span, len(spans))}
	for index, span := range spans {
		hold.Spans[index] = wire.NewSpan(span)
	}
	return l.node.publisher.Hold(hold)
}

func (n *Node) releaseHold(holdID *uint64) {
	if n.publisher.Release(holdID) {
		n.rounds.isRequested = true
	}
}

// withdraw removes the region from the feed. While it has a leader, the next round announces it again.
func (l *leader) withdraw() {
	n := l.node
	n.rounds.isRequested = true
	if l.announcementID == 0 {
		return
	}
	n.publisher.Withdraw(l.regionID)
	l.announcementID = 0
	n.releaseHold(&l.quorumHoldID)
	for _, t := range l.transactions {
		n.releaseHold(&t.holdID)
	}
	if l.split != nil {
		n.releaseHold(&l.split.holdID)
	}
}

// publishCommit records an applied commit, which may be nil.
func (r *replica) publishCommit(commit *wire.Commit) {
	if commit == nil {
		return
	}
	r.history.Append(commit)
	r.node.observeStamp(commit.Stamp.ToKV())
	r.load.recordWrites(commit.Writes, r.node.host)
	if l := r.leader; l != nil {
		r.node.metrics.commitCount.Inc()
		if l.announcementID != 0 {
			r.node.publisher.AddCommit(commit)
			r.node.rounds.isRequested = true
		}
	}
}

// publishPrepare lets the followers of a busy node see a small transaction commit in the batch that
// prepared it, and not only in the next, which resolves it.
func (l *leader) publishPrepare(prepare *wire.Prepare, stamp kv.Stamp) {
	if n := l.node; n.pacer.isPacing && prepare.SizeVT() <= maxNoticeBytes {
		n.publisher.AddPrepareNotice(&wire.PrepareNotice{
			Id: prepare.Id, RegionId: l.regionID, ParticipantCount: uint32(len(prepare.Participants)), Stamp: wire.NewStamp(stamp), Writes: prepare.Writes,
		})
	}
}

func (n *Node) receiveFollowFeed(from string, follow *wire.FollowFeed) {
	if n.publisher.Follow(from, follow, n.now) {
		n.rounds.isRequested = true
		n.sendClusterInfo(from)
	}
	progress := follow.GetProgress().ToKV()
	n.observeStamp(progress)
	n.rounds.progressTimestamp = max(n.rounds.progressTimestamp, progress.Timestamp)
}

func (n *Node) receiveCatchUp(to requester, request *wire.CatchUp) {
	r := n.replicas.byRegionID[request.GetRegionId()]
	if r == nil || r.leader == nil || request.BootId != n.identity.GetBootID() || request.AnnouncementId != r.leader.announcementID {
		n.replyFailure(to, wire.NewFailure(wire.Failure_NOT_LEADER, "announcement %d of region %d is withdrawn", request.GetAnnouncementId(), request.GetRegionId()))
		return
	}
	if !n.publisher.AdmitCatchUp(to.address, to.requestID) {
		n.rounds.isRequested = true // its frame shows whether the last reply was lost
		return
	}
	n.reply(to, &wire.Message{Body: &wire.Message_CatchUpReply{CatchUpReply: r.history.CatchUp(request.From)}})
}
