package storage

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/feed"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/wire"
)

const (
	maxAppendBytes     = 1 << 20
	maxInflightAppends = 1024
	maxInflightBytes   = 8 << 20
	// Only leaders with a follower to catch up are ticked. Raft's own election timer never runs, so
	// its ElectionTick only bounds a leadership transfer.
	raftHeartbeatTicks = 4
	raftTransferTicks  = 20
)

// replica is the local member of one region's Raft group.
//
// A replica is created empty by the first message to it, so that it can vote before it has the
// region's state. The state then comes from a snapshot, or from the split that creates the region.
type replica struct {
	node     *Node
	regionID uint64
	id       uint64
	raft     *raft.RawNode
	log      *raftlog.Log
	state    *region.State // nil while the replica is empty
	history  *feed.History // nil while the replica is empty

	members    []member // of the applied descriptor
	quorumSize int
	// senders are the stores of the replicas heard from that the descriptor does not list yet.
	senders map[uint64]*peerLink

	// Raft's state as of the last step.
	term       uint64
	role       raft.StateType
	leaderID   uint64
	leaderPeer *peerLink
	// leader is set once this replica has applied an entry of a term in which it still leads.
	leader *leader

	load              loadSample // kept by followers too, so that placement sees no change when leadership moves
	logAge            logAge
	election          election
	operation         *operation
	confirmedPeer     *peerLink // whose claim to the current term this replica accepted
	requiredSyncCount uint64
	// lastAcknowledgedIndex is the highest index in a MsgAppResp of this term.
	lastAcknowledgedIndex uint64
	heartbeatTicksLeft    int
	isChanged, isTicking  bool
	isDestroyed           bool
	needsMeasurement      bool          // its size is a share of that before a split
	needsAudit            bool          // it may have been removed
	electionTime          time.Duration // when it last became the leader
	membershipTime        time.Duration // when it last applied a change of membership
	pinnedUntil           time.Duration
}

type member struct {
	*wire.Replica
	peer *peerLink // nil for the local replica
	// acceptedGeneration is the peer's generation in which it accepted the local leader's claim.
	acceptedGeneration uint64
	// reportedCommit is the highest commit index in the peer's responses.
	reportedCommit uint64
	// offeredCommit is the commit index in Raft's last append to the peer.
	offeredCommit uint64
}

func (m *member) isLive() bool { return m.peer == nil || m.peer.IsLive() }

// raftStorage completes the replica's log to a raft.Storage.
type raftStorage struct {
	*replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored := s.log.State
	hardState := &raftpb.HardState{Term: new(stored.Term), Vote: new(stored.Vote), Commit: new(max(stored.Commit, s.getAppliedIndex()))}
	return hardState, region.GetConfState(s.getRegion()), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.log.Entries(low, high, maxBytes)
}
func (s raftStorage) Term(index uint64) (uint64, error) { return s.log.Term(index) }
func (s raftStorage) FirstIndex() (uint64, error)       { return s.log.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error)        { return s.log.LastIndex() }

// Snapshot returns only metadata. The transfer reads the state when it starts.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.state.Region, s.getAppliedIndex(), s.getAppliedTerm()), nil
}

func newRaftSnapshot(descriptor *wire.Region, index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: region.GetConfState(descriptor), Index: &index, Term: &term}}
}

func (r *replica) getRegion() *wire.Region {
	if r.state == nil {
		return nil
	}
	return r.state.Region
}

func (r *replica) getAppliedIndex() uint64 {
	if r.state == nil {
		return 0
	}
	return r.state.Applied.Index
}

func (r *replica) getAppliedTerm() uint64 {
	term, err := r.log.Term(r.getAppliedIndex())
	disk.Check(err)
	return term
}

// setState replaces the replica's log and state. state is nil for an empty replica.
func (r *replica) setState(log *raftlog.Log, state *region.State) {
	r.log, r.state = log, state
	if state != nil {
		r.history = feed.NewHistory(state.Applied.MaxCommitTimestamp)
		r.updateMembers()
	}
}

// startRaft creates the Raft state machine from the replica's log and state.
func (r *replica) startRaft() {
	if lastIndex := r.log.GetLastIndex(); r.getAppliedIndex() > lastIndex || r.log.State.Commit > lastIndex {
		disk.Check(fmt.Errorf("corrupt region %d: applied index %d or commit index %d is beyond the last log index %d",
			r.regionID, r.getAppliedIndex(), r.log.State.Commit, lastIndex))
	}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: raftStorage{r}, Applied: r.getAppliedIndex(), Logger: raftLogger{},
		HeartbeatTick: raftHeartbeatTicks, ElectionTick: raftTransferTicks,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true,
	})
	disk.Check(err)
	r.observeRaft()
	r.scheduleCampaign()
}

// updateMembers follows a change of the descriptor.
func (r *replica) updateMembers() {
	n := r.node
	if r.leader != nil {
		r.leader.countLeads(-1)
	}
	members, voterCount := make([]member, len(r.state.Region.Replicas)), 0
	for index, descriptor := range r.state.Region.Replicas {
		members[index].Replica = descriptor
		if old := r.findMemberByID(descriptor.Id); old != nil {
			members[index].acceptedGeneration, members[index].reportedCommit = old.acceptedGeneration, old.reportedCommit
		}
		if descriptor.StoreId != n.getStoreID() {
			members[index].peer = n.getPeer(descriptor.StoreId)
			n.keepPeer(members[index].peer)
		}
		if !descriptor.IsLearner {
			voterCount++
		}
	}
	r.members, r.quorumSize = members, voterCount/2+1
	if r.leader != nil {
		r.leader.countLeads(1)
		r.leader.withdraw()
	}
	if r.role == raft.StateLeader {
		r.sendHeartbeats()
	}
	n.reporter.isChanged = true
}

func (r *replica) findMemberFunc(isMatch func(member) bool) *member {
	if index := slices.IndexFunc(r.members, isMatch); index >= 0 {
		return &r.members[index]
	}
	return nil
}

func (r *replica) findMember(p *peerLink) *member {
	return r.findMemberFunc(func(m member) bool { return m.peer == p })
}

func (r *replica) findMemberByID(replicaID uint64) *member {
	return r.findMemberFunc(func(m member) bool { return m.Id == replicaID })
}

func (r *replica) findPeer(replicaID uint64) *peerLink {
	if m := r.findMemberByID(replicaID); m != nil {
		return m.peer
	}
	return r.senders[replicaID]
}

func (r *replica) countLiveVoters() int {
	count := 0
	for index := range r.members {
		if m := &r.members[index]; !m.IsLearner && m.isLive() {
			count++
		}
	}
	return count
}

func (r *replica) hasLiveQuorum() bool { return r.state != nil && r.countLiveVoters() >= r.quorumSize }

// step passes a message to Raft. Raft fails it only if its sender is no longer a member.
func (r *replica) step(message *raftpb.Message) {
	_ = r.raft.Step(message)
	if r.isRoutine(message) {
		r.markChanged()
	} else {
		r.observeRaft()
	}
}

// isRoutine reports whether a message leaves Raft's term, role and leader as they are. Reading them allocates.
func (r *replica) isRoutine(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgStorageApplyResp:
		return true
	case raftpb.MsgAppResp, raftpb.MsgStorageAppendResp:
		return message.GetTerm() == r.term
	case raftpb.MsgApp:
		return message.GetTerm() == r.term && message.GetFrom() == r.leaderID
	default:
		return false
	}
}

// observeRaft follows every call that may change Raft's term or role, before any resulting message
// is sent.
func (r *replica) observeRaft() {
	r.markChanged()
	status := r.raft.BasicStatus()
	term := status.GetTerm()
	if term == r.term && status.RaftState == r.role && status.Lead == r.leaderID {
		return
	}
	if r.leader != nil {
		r.leader.stop()
	}
	if term != r.term {
		r.revokeConfirmation()
		r.lastAcknowledgedIndex = 0
	}
	hadLeader := r.leaderID != raft.None
	r.term, r.role, r.leaderID, r.leaderPeer = term, status.RaftState, status.Lead, r.findPeer(status.Lead)
	switch {
	case r.role == raft.StateLeader:
		r.electionTime = r.node.now
		r.sendHeartbeats()
	case r.leaderID != raft.None:
		r.election = election{}
	case hadLeader:
		r.scheduleCampaign()
	}
}

func (r *replica) markChanged() {
	if !r.isChanged {
		r.isChanged, r.node.replicas.changed = true, append(r.node.replicas.changed, r)
	}
}

func (n *Node) processChangedReplicas() {
	for index := 0; index < len(n.replicas.changed); index++ {
		r := n.replicas.changed[index]
		r.processAllReady()
		r.isChanged = false
		if r.leader != nil {
			r.leader.resumeWaiters()
		}
	}
	clear(n.replicas.changed)
	n.replicas.changed = n.replicas.changed[:0]
}

func (r *replica) processAllReady() {
	for !r.isDestroyed && r.raft.HasReady() {
		r.processReady()
	}
}

func (r *replica) processReady() {
	for _, message := range r.raft.Ready().Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			if message.Snapshot != nil {
				r.installSnapshot(message)
			}
			if r.log.Append(message) {
				r.requireSync()
			}
			r.deliverAfterSync(message.Responses)
		case raftpb.MsgStorageApply:
			for _, entry := range message.Entries {
				r.apply(entry)
			}
			r.state.SaveApplied()
			r.log.ReleaseApplied(r.getAppliedIndex())
			r.truncateLog()
			for _, response := range message.Responses {
				r.step(response)
			}
		case raftpb.MsgSnap:
			r.node.queueSnapshot(r, message.GetTo())
		default:
			r.sendRaftMessage(message)
		}
	}
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	p := r.findPeer(message.GetTo())
	if p == nil {
		return
	}
	converted := &wire.RaftMessage{
		RegionId: r.regionID, Type: int32(message.GetType()), From: r.id, To: message.GetTo(), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	if isFollowerResponse(message.GetType()) {
		converted.Commit = r.log.State.Commit // Raft does not use the field in these
	}
	for _, entry := range message.Entries {
		converted.Entries = append(converted.Entries, raftlog.ToWireEntry(entry))
		p.outboxBytes += len(entry.Data)
	}
	if message.GetType() == raftpb.MsgApp && r.leader != nil && r.leader.withholdCommitIndex(converted) {
		return
	}
	outbox := p.GetOutbox()
	outbox.RaftMessages = append(outbox.RaftMessages, converted)
	p.isUrgent = r.isUrgent(message) || p.isUrgent
	if p.outboxBytes >= maxEnvelopeBytes {
		r.node.flushPeer(p)
	}
}

// isUrgent is false for the messages that only spread the commit index, which no client waits for.
func (r *replica) isUrgent(message *raftpb.Message) bool {
	switch {
	case message.GetType() == raftpb.MsgApp:
		return len(message.Entries) > 0 || r.heartbeatTicksLeft > 0
	case message.GetType() == raftpb.MsgHeartbeat:
		return r.heartbeatTicksLeft > 0
	case message.GetType() == raftpb.MsgHeartbeatResp:
		return !r.node.pacer.isPacing
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject():
		isNew := message.GetIndex() > r.lastAcknowledgedIndex
		r.lastAcknowledgedIndex = max(r.lastAcknowledgedIndex, message.GetIndex())
		return isNew
	}
	return true
}

func (n *Node) receiveRaftMessage(p *peerLink, message *wire.RaftMessage) {
	r := n.getRecipient(p, message)
	messageType := raftpb.MessageType(message.Type)
	if r == nil || raft.IsLocalMsg(messageType) || messageType == raftpb.MsgSnap ||
		messageType == raftpb.MsgPreVote && !r.admitPreVote(message) {
		return
	}
	if messageType == raftpb.MsgTimeoutNow {
		r.processAllReady() // Raft does not campaign while a membership change awaits apply
	}
	if isFollowerResponse(messageType) {
		if m := r.findMemberByID(message.From); m != nil {
			m.reportedCommit = max(m.reportedCommit, message.Commit)
		}
	}
	converted := toRaftMessage(message, messageType)
	for offset, entry := range message.Entries {
		n.announceLargeEntry(len(entry.Data))
		converted.Entries = append(converted.Entries, raftlog.ToRaftEntry(entry, message.Index+1+uint64(offset)))
	}
	r.step(converted)
	if messageType == raftpb.MsgVote {
		r.postponeCampaign()
	}
}

func isFollowerResponse(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgAppResp || messageType == raftpb.MsgHeartbeatResp
}

func toRaftMessage(message *wire.RaftMessage, messageType raftpb.MessageType) *raftpb.Message {
	return &raftpb.Message{
		Type: &messageType, From: &message.From, To: &message.To, Term: &message.Term, LogTerm: &message.LogTerm,
		Index: &message.Index, Commit: &message.Commit, Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
	}
}

// raftLogger drops Raft's narration, which is several lines per region and election.
type raftLogger struct{}

func (raftLogger) Debug(...any)                           {}
func (raftLogger) Debugf(string, ...any)                  {}
func (raftLogger) Info(...any)                            {}
func (raftLogger) Infof(string, ...any)                   {}
func (raftLogger) Warning(...any)                         {}
func (raftLogger) Warningf(string, ...any)                {}
func (raftLogger) Error(...any)                           {}
func (raftLogger) Errorf(string, ...any)                  {}
func (raftLogger) Fatal(values ...any)                    { panic(fmt.Sprint(values...)) }
func (raftLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
func (raftLogger) Panic(values ...any)                    { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
