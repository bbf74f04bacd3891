// Package replica is the local member of one region's Raft group: its log, its elections, and the changes of its
// membership. What the entries mean is up to its Machine.
//
// A replica is created empty by the first message to it, so that it can vote before it has the region's state. The
// state then comes from a snapshot, or from the split that creates the region.
package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/wal"
)

const (
	maxAppendBytes     = 1 << 20
	maxInflightAppends = 1024
	maxInflightBytes   = 8 << 20
	// Only a leader with a follower to catch up ticks Raft, once per heartbeatInterval. Raft's own election timer never
	// runs, so its ElectionTick only bounds a leadership transfer.
	heartbeatInterval = 100 * time.Millisecond
	transferTicks     = 5
)

// Machine is what a Replica drives. Only Post may be called from another task.
type Machine interface {
	Now() time.Duration
	// WakeBy leads to a call of Replica.Tick at about that time, or earlier.
	WakeBy(time.Duration)
	// Post runs call, which may be nil, before a later Replica.Process. Unless it is urgent, that may be much later.
	Post(call func(), isUrgent bool)
	Uint64() uint64
	// AdmitElection reports whether the store's limit allows one more campaign or leadership transfer now. Otherwise
	// Replica.Tick is called once it does.
	AdmitElection() bool

	// StartTask runs read on another task, and then onDone before a later Replica.Process.
	StartTask(read func() error, onDone func())

	// Apply executes a committed entry other than a change of membership, and advances the applied index.
	Apply(*raftpb.Entry)
	// ObserveMembership follows a change of membership, of Replica.IsRemovalSettled, or of a follower's lag.
	ObserveMembership()
	// ObserveRole follows a change of the term, the role or the leader, before any message in the new state leaves.
	// A leader has then stopped leading.
	ObserveRole()
	// StartLeading says that the replica has applied an entry of a term in which it still leads.
	StartLeading()
	// Confirm answers Replica.RequestConfirmation.
	Confirm(kv.Timestamp)
	// StartSnapshot sends the state to a follower, and ends with Replica.ReportSnapshot.
	StartSnapshot(replicaID uint64, to *peer.Peer)
	// InstallSnapshot makes the state that Replica.StepSnapshot offered durable, and calls Replica.SetState.
	InstallSnapshot(term, vote uint64)
}

// Config holds the dependencies of a Replica.
type Config struct {
	Machine  Machine
	Peers    *peer.Table
	WAL      *wal.Writer
	RegionID uint64
}

// Replica is not safe for concurrent use.
type Replica struct {
	Config
	ID    uint64
	Log   *raftlog.Log
	State *region.State // nil while the replica is empty
	raft  *raft.RawNode

	members []member // of the applied descriptor
	// senders are the stores of the replicas heard from that the descriptor does not list. They are not retained: a sender
	// that lists this replica asks for heartbeats itself.
	senders map[uint64]*peer.Peer

	// Raft's state as of the last step.
	Term       uint64
	role       raft.StateType
	leaderID   uint64
	LeaderPeer *peer.Peer
	isLeading  bool // see Machine.StartLeading

	isRecovering bool // see recovery.go

	election  election
	following following
	operation *operation
}

type member struct {
	*wire.Replica
	peer *peer.Peer // nil for the local replica
	// hasResponded means that it follows the local leader, as far as that knows.
	hasResponded bool
	// reportedCommit is the highest commit index in its responses, and offeredCommit that in Raft's last append to it.
	reportedCommit, offeredCommit uint64
	// rejectedTerm is the last term in which it refused the local replica its vote.
	rejectedTerm uint64
	// logPosition is from its last pre-vote or answer to one while the local replica was recovering, or nil.
	logPosition *logPosition
	lag         followerLag
}

func (m *member) isLive() bool { return m.peer == nil || m.peer.IsLive() }

// New returns a replica with a log, and a state or nil. Start follows.
func New(config Config, log *raftlog.Log, state *region.State) *Replica {
	r := &Replica{Config: config, ID: log.State.ReplicaId, senders: map[uint64]*peer.Peer{}}
	r.SetState(log, state)
	r.setRecovering(state != nil && r.Peers.IsUnverifiedCopy())
	return r
}

// SetState replaces the replica's log and state.
func (r *Replica) SetState(log *raftlog.Log, state *region.State) {
	if r.Log, r.State = log, state; state != nil {
		r.UpdateMembers()
	}
}

// Start creates the Raft state machine from the replica's log and state.
func (r *Replica) Start() {
	if lastIndex := r.Log.GetLastIndex(); r.GetAppliedIndex() > lastIndex || r.Log.State.Commit > lastIndex {
		disk.Check(fmt.Errorf("corrupt region %d: applied index %d or commit index %d is beyond the last log index %d",
			r.RegionID, r.GetAppliedIndex(), r.Log.State.Commit, lastIndex))
	}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.ID, Storage: raftStorage{r}, Applied: r.GetAppliedIndex(), Logger: raftLogger{},
		HeartbeatTick: 1, ElectionTick: transferTicks,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true,
	})
	disk.Check(err)
	r.observeRaft()
	r.scheduleCampaign()
}

// Close ends the replica's use of its peers. It must not be called again.
func (r *Replica) Close() {
	r.releasePeers(r.members)
	r.setRecovering(false)
	r.raft = nil
}

// GetRegion returns the applied descriptor, or nil.
func (r *Replica) GetRegion() *wire.Region {
	if r.State == nil {
		return nil
	}
	return r.State.Region
}

// GetAppliedIndex returns 0 while the replica is empty.
func (r *Replica) GetAppliedIndex() uint64 {
	if r.State == nil {
		return 0
	}
	return r.State.Applied.Index
}

// GetAppliedTerm returns the term of the entry at the applied index.
func (r *Replica) GetAppliedTerm() uint64 {
	term, err := r.Log.Term(r.GetAppliedIndex())
	disk.Check(err)
	return term
}

// IsLeader reports whether the replica has won its term's election.
func (r *Replica) IsLeader() bool { return r.role == raft.StateLeader }

// KnowsLeader reports whether the replica follows a leader, or is one.
func (r *Replica) KnowsLeader() bool { return r.leaderID != raft.None }

// IsMember reports whether the applied descriptor lists a replica.
func (r *Replica) IsMember(replicaID uint64) bool { return r.findMemberByID(replicaID) != nil }

// UpdateMembers follows a change of the descriptor.
func (r *Replica) UpdateMembers() {
	members := make([]member, len(r.State.Region.Replicas))
	for index, descriptor := range r.State.Region.Replicas {
		m := &members[index]
		if old := r.findMemberByID(descriptor.Id); old != nil {
			*m = *old
		}
		if m.Replica = descriptor; descriptor.StoreId != r.Peers.GetStoreID() {
			m.peer = r.Peers.GetPeer(descriptor.StoreId)
			m.peer.Retain()
		}
	}
	r.releasePeers(r.members)
	if r.members = members; r.IsLeader() {
		r.sendHeartbeats()
	}
}

func (r *Replica) releasePeers(members []member) {
	for _, m := range members {
		if m.peer != nil {
			m.peer.Release()
		}
	}
}

func (r *Replica) findMemberFunc(isMatch func(member) bool) *member {
	if index := slices.IndexFunc(r.members, isMatch); index >= 0 {
		return &r.members[index]
	}
	return nil
}

func (r *Replica) findMemberByID(replicaID uint64) *member {
	for index := range r.members {
		if r.members[index].Id == replicaID {
			return &r.members[index]
		}
	}
	return nil
}

func (r *Replica) findPeer(replicaID uint64) *peer.Peer {
	if m := r.findMemberByID(replicaID); m != nil {
		return m.peer
	}
	return r.senders[replicaID]
}

func (r *Replica) countVoters(isCounted func(*member) bool) int {
	count := 0
	for index := range r.members {
		if m := &r.members[index]; !m.IsLearner && isCounted(m) {
			count++
		}
	}
	return count
}

// CountLiveVoters counts the local replica too.
func (r *Replica) CountLiveVoters() int { return r.countVoters((*member).isLive) }

// HasLiveQuorum reports whether the stores of a quorum are live.
func (r *Replica) HasLiveQuorum() bool { return r.State != nil && r.hasQuorum((*member).isLive) }

// GetVoterPeers returns the stores of the voters, with nil for the local one.
func (r *Replica) GetVoterPeers() (peers []*peer.Peer) {
	for _, m := range r.members {
		if !m.IsLearner {
			peers = append(peers, m.peer)
		}
	}
	return peers
}

// Propose appends an entry, and reports false during a leadership transfer. Followers hear of the commit of a routine
// entry only along with a later one.
func (r *Replica) Propose(data []byte, isRoutine bool) bool {
	if r.raft.Propose(data) != nil {
		return false
	}
	r.following.hasUrgentProposal = r.following.hasUrgentProposal || !isRoutine
	return true
}

// RequestConfirmation asks a quorum whether the replica still leads. The answer to a request also stands for the earlier ones.
func (r *Replica) RequestConfirmation(timestamp kv.Timestamp) {
	if r.IsMember(r.ID) { // Raft would not count the last voter of a region that has removed its leader
		r.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, timestamp))
		r.following.confirmingTimestamp = timestamp
		r.armCheck(0)
	}
}

// ReportSnapshot ends the transfer that Machine.StartSnapshot began in the current term.
func (r *Replica) ReportSnapshot(replicaID uint64, isInstalled bool) {
	status := raft.SnapshotFailure
	if isInstalled {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(replicaID, status)
	r.armCheck(r.Log.GetLastIndex())
}

// observeRaft follows every call that may change Raft's term or role, before any resulting message is sent.
func (r *Replica) observeRaft() {
	status := r.raft.BasicStatus()
	term := status.GetTerm()
	if term == r.Term && status.RaftState == r.role && status.Lead == r.leaderID {
		return
	}
	hadLeader := r.KnowsLeader()
	if r.isLeading {
		r.operation = nil
	}
	r.Term, r.role, r.leaderID, r.LeaderPeer, r.isLeading = term, status.RaftState, status.Lead, r.findPeer(status.Lead), false
	r.following = following{}
	r.Machine.ObserveRole()
	switch {
	case r.IsLeader():
		r.following.hasUrgentProposal = true // its first entry
		r.forgetResponses(func(*member) bool { return true })
	case r.KnowsLeader():
		r.election = election{}
	case hadLeader:
		r.scheduleCampaign()
	}
}

// raftStorage completes the replica's log to a raft.Storage.
type raftStorage struct {
	*Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored := s.Log.State
	hardState := &raftpb.HardState{Term: new(stored.Term), Vote: new(stored.Vote), Commit: new(max(stored.Commit, s.GetAppliedIndex()))}
	return hardState, region.GetConfState(s.GetRegion()), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.Log.Entries(low, high, maxBytes)
}
func (s raftStorage) Term(index uint64) (uint64, error) { return s.Log.Term(index) }
func (s raftStorage) FirstIndex() (uint64, error)       { return s.Log.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error)        { return s.Log.LastIndex() }

// Snapshot returns only metadata. The transfer reads the state when it starts.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.State.Region, s.GetAppliedIndex(), s.GetAppliedTerm()), nil
}

func newRaftSnapshot(descriptor *wire.Region, index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: region.GetConfState(descriptor), Index: &index, Term: &term}}
}

// raftLogger drops Raft's informational messages, which are several lines per region and election.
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
