package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/peer"
)

// IsWellFormed reports whether a replica could have sent message. Raft takes any other for a local call, or panics.
func IsWellFormed(message *wire.RaftMessage) bool {
	switch raftpb.MessageType(message.GetType()) {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return IsAddressed(message)
	default:
		return false
	}
}

// IsAddressed reports whether message, which may be nil, names a region, two replicas and a term.
func IsAddressed(message *wire.RaftMessage) bool {
	return min(message.GetRegionId(), message.GetFrom(), message.GetTo(), message.GetTerm()) > 0
}

// Receive takes a well-formed message for this replica.
func (r *Replica) Receive(from *peer.Peer, message *wire.RaftMessage) {
	r.AddSender(from, message.From)
	messageType := raftpb.MessageType(message.Type)
	if messageType == raftpb.MsgPreVote && !r.admitPreVote(message) || r.isRecovering && !r.admitDuringRecovery(message) {
		return
	}
	if messageType == raftpb.MsgTimeoutNow {
		r.Process() // Raft does not campaign while a membership change awaits apply
		r.scheduleVoteResend()
	}
	if isFollowerResponse(messageType) && message.Term == r.Term {
		if m := r.findMemberByID(message.From); m != nil {
			m.hasResponded, m.reportedCommit = true, max(m.reportedCommit, message.Commit)
		}
	}
	converted := toRaftMessage(message)
	indexes := make([]uint64, len(message.Entries))
	for offset, entry := range message.Entries {
		indexes[offset] = message.Index + 1 + uint64(offset)
		converted.Entries = append(converted.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &indexes[offset], Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		})
	}
	isNewVoteRequest := messageType == raftpb.MsgVote && (message.Term != r.Term || r.raft.BasicStatus().GetVote() != message.From)
	r.step(converted)
	if isNewVoteRequest {
		r.PostponeCampaign()
	}
	if messageType == raftpb.MsgVoteResp && message.Reject {
		r.observeRejectedVote(message)
	}
}

// AddSender notes where answers to a replica go.
func (r *Replica) AddSender(from *peer.Peer, replicaID uint64) {
	if r.findPeer(replicaID) == nil {
		r.senders[replicaID] = from
	}
}

// StepSnapshot offers Raft a snapshot that is ready for Machine.InstallSnapshot.
func (r *Replica) StepSnapshot(header *wire.RaftMessage, descriptor *wire.Region) {
	message := toRaftMessage(header)
	message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), newRaftSnapshot(descriptor, header.Index, header.LogTerm)
	r.Process()
	r.step(message)
	r.Process()
}

// DeclineSnapshot tells the sender of header how far the replica's log is committed.
func (r *Replica) DeclineSnapshot(header *wire.RaftMessage) {
	// Raft answers an append below its commit index with that index.
	r.step(toRaftMessage(&wire.RaftMessage{Type: int32(raftpb.MsgApp), From: header.From, To: r.ID, Term: header.Term}))
}

func isFollowerResponse(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgAppResp || messageType == raftpb.MsgHeartbeatResp
}

func toRaftMessage(message *wire.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &message.From, To: &message.To, Term: &message.Term, LogTerm: &message.LogTerm,
		Index: &message.Index, Commit: &message.Commit, Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
	}
}

// step passes a message to Raft. Raft fails it only if its sender is no longer a member.
func (r *Replica) step(message *raftpb.Message) {
	if _ = r.raft.Step(message); !r.isRoutine(message) {
		r.observeRaft()
	}
}

// isRoutine reports whether a message leaves Raft's term, role and leader as they are. Reading them allocates.
func (r *Replica) isRoutine(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgStorageApplyResp:
		return true
	case raftpb.MsgAppResp, raftpb.MsgStorageAppendResp:
		return message.GetTerm() == r.Term
	case raftpb.MsgApp:
		return message.GetTerm() == r.Term && message.GetFrom() == r.leaderID
	default:
		return false
	}
}

// Process carries out what the calls since the last one have led to, and reports whether there was anything.
func (r *Replica) Process() (hasWorked bool) {
	for ; r.raft.HasReady(); hasWorked = true {
		ready := r.raft.Ready()
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend {
				r.appendToLog(message) // first, since the others depend on the last index
			}
		}
		for _, message := range ready.Messages {
			r.processMessage(message)
		}
		for _, confirmation := range ready.ReadStates {
			timestamp := binary.LittleEndian.Uint64(confirmation.RequestCtx)
			if timestamp >= r.following.confirmingTimestamp {
				r.following.confirmingTimestamp = 0
			}
			if r.isLeading {
				r.Machine.Confirm(timestamp)
			}
		}
	}
	r.fetchEntries()
	if r.isRecovering && r.KnowsLeader() && r.GetAppliedTerm() == r.Term && r.isVerifiedByVoters() {
		r.setRecovering(false)
	}
	if hasWorked && !r.IsLeader() && r.Log.State.Commit > r.GetAppliedIndex() {
		r.WAL.Append(nil, &durableResponses{machine: r.Machine, isUrgent: true}) // they are applied once they are durable
	}
	return hasWorked
}

func (r *Replica) processMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
	case raftpb.MsgStorageApply:
		for _, entry := range message.Entries {
			r.apply(entry)
		}
		for _, response := range message.Responses {
			r.step(response)
		}
	case raftpb.MsgSnap:
		r.Machine.StartSnapshot(message.GetTo(), r.findPeer(message.GetTo()))
	default:
		if !r.isRoutineNotice(message) {
			r.send(message)
		}
	}
}

func (r *Replica) apply(entry *raftpb.Entry) {
	if entry.GetType() != raftpb.EntryNormal {
		r.applyMembership(entry)
	} else {
		r.Machine.Apply(entry)
	}
	if entry.GetIndex() == r.following.unsettledIndex+1 {
		r.Machine.ObserveMembership()
	}
	if r.IsLeader() && !r.isLeading && entry.GetTerm() == r.Term {
		r.isLeading, r.election = true, election{}
		r.Machine.StartLeading()
	}
}

func (r *Replica) send(message *raftpb.Message) {
	if to := r.findPeer(message.GetTo()); to != nil {
		r.Peers.QueueRaftMessage(to, r.toWireMessage(message))
	}
}

func (r *Replica) toWireMessage(message *raftpb.Message) *wire.RaftMessage {
	converted := &wire.RaftMessage{
		RegionId: r.RegionID, Type: int32(message.GetType()), From: r.ID, To: message.GetTo(), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	if isFollowerResponse(message.GetType()) {
		converted.Commit = r.Log.State.Commit // Raft does not use the field in these
	}
	if message.GetType() == raftpb.MsgPreVoteResp { // nor these, which a recovering replica needs
		position := r.getLogPosition()
		converted.LogTerm, converted.Index = position.term, position.index
	}
	if message.GetType() == raftpb.MsgPreVote || message.GetType() == raftpb.MsgVote { // nor this
		converted.Commit = r.getCoveredGeneration()
	}
	for _, entry := range message.Entries {
		converted.Entries = append(converted.Entries, &wire.LogEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data})
	}
	return converted
}

// durableResponses are the votes and acknowledgements that wait for a sync. Those for peers leave from the task of the
// write-ahead log, and a follower's own can wait, so a sync wakes no follower.
type durableResponses struct {
	machine   Machine
	peers     *peer.Table
	remote    []addressedMessage
	stepLocal func()
	isUrgent  bool
}

type addressedMessage struct {
	to      *peer.Peer
	message *wire.RaftMessage
}

// ObserveDurable implements wal.Waiter.
func (d *durableResponses) ObserveDurable() {
	for _, response := range d.remote {
		d.peers.QueueRaftMessage(response.to, response.message)
	}
	d.machine.Post(d.stepLocal, d.isUrgent)
}

func (r *Replica) appendToLog(message *raftpb.Message) {
	if message.Snapshot != nil {
		r.Machine.InstallSnapshot(message.GetTerm(), message.GetVote())
		r.Machine.WakeBy(r.Machine.Now())
	}
	record := r.Log.Append(message)
	if record == nil && message.Snapshot != nil {
		record = r.Log.RecordCommit() // its sync tells this disk from an older one, which lacks the snapshot
	}
	if r.IsLeader() && len(message.Entries) > 0 {
		r.observeProposal()
	}
	if record == nil && len(message.Responses) == 0 {
		return
	}
	responses, owner := &durableResponses{machine: r.Machine, peers: r.Peers, isUrgent: r.role != raft.StateFollower || message.Snapshot != nil}, r.raft
	for _, response := range message.Responses {
		if to := r.findPeer(response.GetTo()); to != nil {
			responses.remote = append(responses.remote, addressedMessage{to, r.toWireMessage(response)})
		}
	}
	responses.stepLocal = func() {
		for _, response := range message.Responses {
			if response.GetTo() == r.ID && r.raft == owner {
				r.step(response)
			}
		}
	}
	r.WAL.Append(record, responses)
}
