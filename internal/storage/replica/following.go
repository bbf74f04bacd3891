package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// burstHeartbeatCount is how many heartbeats a leader sends when followers must learn something.
	burstHeartbeatCount = 3
	// abandonedTimeout is how long a leader waits for a quorum before it believes that it has been removed.
	abandonedTimeout = 3 * time.Second
	unloggedIndex    = math.MaxUint64
)

// following is how a leader keeps its followers up to date. It sends heartbeats only while one is behind, and no message
// for the sake of a routine entry's commit: no client waits for a follower to apply that.
type following struct {
	// At checkTime, if that is not 0, every live follower should have the log up to checkIndex.
	checkTime           time.Duration
	checkIndex          uint64
	burstHeartbeatsLeft int
	confirmingTimestamp kv.Timestamp  // of the last request, until that is answered
	unconfirmedTime     time.Duration // when responses were last forgotten
	// urgentIndex is that of the last entry that is not routine, unless hasUrgentProposal.
	urgentIndex       uint64
	hasUrgentProposal bool
	// unsettledIndex was the last of the log when a removal was applied in this term, or is 0.
	unsettledIndex uint64
	// repeatIndex is the applied index at the last call of RepeatCommitIndex.
	repeatIndex uint64
	// membershipIndex is at or above the index of the last change of membership that was proposed in this term. It is
	// unloggedIndex until the log has that entry.
	membershipIndex uint64
}

func (r *Replica) observeProposal() {
	if f := &r.following; f.hasUrgentProposal {
		f.urgentIndex, f.hasUrgentProposal = r.Log.GetLastIndex(), false
	}
	if r.following.membershipIndex == unloggedIndex {
		r.following.membershipIndex = r.Log.GetLastIndex()
	}
	r.armCheck(r.Log.GetLastIndex())
}

func (r *Replica) armCheck(index uint64) {
	if f := &r.following; f.checkTime == 0 {
		f.checkTime, f.checkIndex = r.Machine.Now()+heartbeatInterval, index
		r.Machine.WakeBy(f.checkTime)
	}
}

func (r *Replica) sendHeartbeats() {
	r.following.burstHeartbeatsLeft = burstHeartbeatCount
	r.armCheck(0)
}

// forgetResponses sends heartbeats until the selected members have answered one.
func (r *Replica) forgetResponses(isSelected func(*member) bool) {
	for index := range r.members {
		if m := &r.members[index]; isSelected(m) {
			m.hasResponded, r.following.unconfirmedTime = m.peer == nil, r.Machine.Now()
			m.lag = followerLag{targetIndex: r.Log.GetLastIndex()}
			r.sendHeartbeats()
		}
	}
}

// HasRespondingQuorum reports whether a quorum follows this leader, as far as it knows.
func (r *Replica) HasRespondingQuorum() bool {
	return r.hasQuorum(func(m *member) bool { return m.hasResponded })
}

// ObserveRemoval takes the notice that the region has removed the replica, and reports whether it may be destroyed. A
// leader that a quorum still follows may not: its followers would see a live store, and start no election.
func (r *Replica) ObserveRemoval() bool {
	if r.IsLeader() && r.HasRespondingQuorum() {
		r.forgetResponses(func(*member) bool { return true })
	}
	return !r.IsLeader() || !r.HasRespondingQuorum() && r.Machine.Now()-r.following.unconfirmedTime > abandonedTimeout
}

func (r *Replica) tickFollowers() {
	f := &r.following
	if f.checkTime == 0 {
		return
	}
	if r.Machine.Now() < f.checkTime {
		r.Machine.WakeBy(f.checkTime)
		return
	}
	targetID := r.raft.BasicStatus().LeadTransferee
	isNeeded, isPending := f.burstHeartbeatsLeft > 0 || targetID != raft.None || f.confirmingTimestamp != 0 && r.HasLiveQuorum(), false
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		r.checkLag(m, progress.Match)
		isNeeded = isNeeded || m.isLive() && (progress.Match < f.checkIndex || !m.hasResponded)
		isPending = isPending || m.isLive() && progress.Match < r.Log.GetLastIndex()
		// Raft tells the target of a transfer to campaign only once, and one that has yet to apply its own promotion
		// ignores that, while proposals stay blocked.
		if m.Id == targetID && progress.Match == r.Log.GetLastIndex() {
			r.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &targetID, Term: new(r.Term)})
		}
	})
	if f.checkTime, f.burstHeartbeatsLeft = 0, max(0, f.burstHeartbeatsLeft-1); isNeeded {
		r.raft.Tick()
	}
	if isNeeded || isPending {
		r.armCheck(r.Log.GetLastIndex())
	}
}

// fetchEntries reads the entries that Raft has lacked for a follower, and then has Raft send them.
func (r *Replica) fetchEntries() {
	log := r.Log
	read, finish := log.StartFetch()
	if read == nil {
		return
	}
	r.Machine.StartTask(read, func() {
		if r.raft == nil || r.Log != log { // the entries were deleted with their log
			return
		}
		finish()
		var laggingIDs []uint64
		r.visitFollowers(func(m *member, progress *tracker.Progress) {
			if r.IsLeader() && m.isLive() && m.hasResponded && progress.Next <= r.GetAppliedIndex() {
				laggingIDs = append(laggingIDs, m.Id)
			}
		})
		for _, id := range laggingIDs { // without a context, this confirms no read
			r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &r.ID, Term: new(r.Term)})
		}
	})
}

func (r *Replica) visitFollowers(visit func(*member, *tracker.Progress)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := r.findMemberByID(id); m != nil && m.peer != nil {
			visit(m, &progress)
		}
	})
}

// isRoutineNotice reports whether message would only tell a follower that routine entries are committed.
func (r *Replica) isRoutineNotice(message *raftpb.Message) bool {
	m := r.findMemberByID(message.GetTo())
	if message.GetType() != raftpb.MsgApp || m == nil {
		return false
	}
	// Raft's other empty appends probe the follower's log.
	isRoutine := len(message.Entries) == 0 && message.GetCommit() > m.offeredCommit && m.offeredCommit >= r.following.urgentIndex
	m.offeredCommit = message.GetCommit()
	return isRoutine && r.following.burstHeartbeatsLeft == 0
}

// RepeatCommitIndex tells the followers what the leader had applied at the previous call, if they have not heard
// since. It reports whether a later call may have more to tell.
func (r *Replica) RepeatCommitIndex() bool {
	f, appliedIndex := &r.following, r.GetAppliedIndex()
	isBehind := func(index uint64) func(member) bool {
		return func(m member) bool { return m.peer != nil && m.isLive() && m.reportedCommit < index }
	}
	if r.findMemberFunc(isBehind(f.repeatIndex)) != nil { // spares idle regions the copy of Raft's progress
		r.visitFollowers(func(m *member, progress *tracker.Progress) {
			if isBehind(f.repeatIndex)(*m) {
				r.send(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &m.Id, Term: &r.Term, Commit: new(min(progress.Match, appliedIndex))})
			}
		})
	}
	f.repeatIndex = appliedIndex
	return r.findMemberFunc(isBehind(appliedIndex)) != nil
}

// HasFollowerBelow reports whether some member has not acknowledged the log up to index to this leader.
func (r *Replica) HasFollowerBelow(index uint64) (isFound bool) {
	r.visitFollowers(func(_ *member, progress *tracker.Progress) { isFound = isFound || progress.Match < index })
	return isFound
}

// IsLogNeeded reports whether a member that is down or behind may need entries up to index, and whether one that is live does.
func (r *Replica) IsLogNeeded(index uint64) (isNeeded, isNeededNow bool) {
	if r.IsLeader() && index > r.Log.State.TruncatedIndex {
		r.visitFollowers(func(m *member, progress *tracker.Progress) {
			isNeededNow = isNeededNow || m.isLive() && max(progress.Match, progress.PendingSnapshot) < index
		})
	}
	return isNeededNow || r.findMemberFunc(func(m member) bool { return !m.isLive() }) != nil, isNeededNow
}
