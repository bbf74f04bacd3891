package replica_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
	"github.com/readset/readset/internal/storage/wal"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// regionID makes the first of two or three live voters the one that campaigns first.
const regionID = 6

// group is the replicas of one region, in virtual time. It checks the safety of Raft as they run.
type group struct {
	t      *testing.T
	driver *machine.Driver
	host   host.Host
	stores []*store
	zones  []string // of the stores, in turn

	// isCut drops whole batches, and isDropped single messages.
	isCut     func(from, to int) bool
	isDropped func(from, to int, message *wire.RaftMessage) bool
	maxDelay  time.Duration
	sent      []raftpb.MessageType

	committed map[uint64]string // by log index
	leaders   map[uint64]int    // by term
}

// store is one boot of a store, and the replica.Machine of its replica. Its id is its index plus 1.
type store struct {
	*machine.Process
	group *group
	index int
	// checkpoints never blocks, and log may.
	checkpoints, log *engine.Memory
	disk             *disk.Disk
	peers            *peer.Table
	wal              *wal.Writer
	replica          *replica.Replica // or nil

	deadline   time.Duration
	lazyCalls  []func()
	offered    *wire.SnapshotChunk
	isLeading  bool
	confirmed  []kv.Timestamp
	lastData   string
	dropsState bool // snapshots for it are lost
}

// runGroup starts storeCount stores, the first voterCount of which have a replica, and waits until store 0 leads.
func runGroup(t *testing.T, seed uint64, storeCount, voterCount int, test func(*group)) {
	runGroupInZones(t, seed, []string{""}, storeCount, voterCount, test)
}

func runGroupInZones(t *testing.T, seed uint64, zones []string, storeCount, voterCount int, test func(*group)) {
	driver := machine.NewDriver(seed)
	g := &group{
		t: t, driver: driver, host: driver.NewProcess("test"), stores: make([]*store, storeCount), committed: map[uint64]string{}, leaders: map[uint64]int{},
		maxDelay: 500 * time.Microsecond, zones: zones,
	}
	g.heal()
	descriptor := &wire.Region{Id: regionID, Start: []byte("a"), End: []byte("z"), Generation: 1, NextReplicaId: uint64(voterCount + 1)}
	for id := range uint64(voterCount) {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{Id: id + 1, StoreId: id + 1})
	}
	g.host.Go(func() {
		for index := range storeCount {
			checkpoints := engine.NewMemory(g.host, nil)
			d := disk.New(checkpoints)
			if d.Put(keys.StoreIdentity, &format.StoreIdentity{StoreId: uint64(index + 1)}); index < voterCount {
				logState := &format.LogState{ReplicaId: uint64(index + 1), Term: region.InitialTerm, TruncatedIndex: region.InitialIndex, TruncatedTerm: region.InitialTerm}
				writeCheckpoint(d, logState, descriptor)
			}
			d.Flush()
			g.startStore(index, checkpoints.GetImage(), nil)
		}
		g.sleep(time.Second)
		g.move(0, []int{0, 1, 2, 3, 4}[:voterCount]...)
		g.sleep(time.Second)
		g.sent = nil
		test(g)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func writeCheckpoint(d *disk.Disk, logState *format.LogState, descriptor *wire.Region) *region.State {
	state := region.New(descriptor, nil)
	state.Applied.Index = logState.TruncatedIndex
	state.SetDisk(d)
	state.WriteCheckpoint()
	d.Put(keys.GetLogState(regionID), logState)
	d.Flush()
	return state
}

func (g *group) startStore(index int, checkpointImage, logImage *engine.Image) {
	process := g.driver.NewProcess(fmt.Sprint("store", index))
	s := &store{Process: process, group: g, index: index, checkpoints: engine.NewMemory(process, checkpointImage), log: engine.NewMemory(process, logImage)}
	g.stores[index], s.disk = s, disk.New(s.checkpoints)
	s.log.SetSyncDelay(time.Millisecond)
	identity, err := peer.LoadIdentity(s.disk, process.Uint64)
	require.NoError(g.t, err)
	var records []*format.LogRecord
	require.NoError(g.t, wal.Replay(s.log.GetLog(), func(frame *format.LogFrame) {
		identity.ObservePositions(frame.Positions)
		records = append(records, frame.Records...)
	}))
	require.NoError(g.t, identity.StartBoot(s.disk))
	info := &wire.ClusterInfo{}
	for other := range g.stores {
		info.Stores = append(info.Stores, &wire.StoreRecord{Id: uint64(other + 1), Address: strconv.Itoa(other), Zone: g.zones[other%len(g.zones)]})
	}
	s.peers = peer.NewTable(peer.Config{Host: process, Identity: identity, Logger: slog.New(slog.DiscardHandler), Send: s.send, OnChange: func(change peer.Change) {
		s.post(func(r *replica.Replica) { r.ObservePeer(change) })
	}}, info)
	s.wal = wal.NewWriter(wal.Config{Host: process, Log: s.log.GetLog(), Positions: identity, OnSync: func(time.Duration) { s.peers.Flush() }})

	if logState, state := (&format.LogState{}), region.Load(s.disk, regionID); s.disk.Load(keys.GetLogState(regionID), logState) {
		log := raftlog.New(s.disk, regionID, logState)
		for _, record := range records {
			if record.ReplicaId == logState.ReplicaId {
				log.Replay(record)
			}
		}
		s.startReplica(log, state)
	}
	process.Go(func() { _ = s.wal.Run() })
	process.Go(func() {
		for ; ; host.Sleep(process, peer.TickInterval) {
			if s.peers.Tick(); s.Now() >= s.deadline {
				s.processBatch(nil)
			}
			s.peers.Flush()
		}
	})
}

func (g *group) restart(index int) {
	s := g.stores[index]
	s.Kill()
	g.startStore(index, s.checkpoints.GetImage(), s.log.Crash())
}

func (*store) AdmitElection() bool { return true }

func (s *store) startReplica(log *raftlog.Log, state *region.State) {
	s.replica, s.isLeading = replica.New(replica.Config{Machine: s, Peers: s.peers, WAL: s.wal, RegionID: regionID}, log, state), false
	s.replica.Start()
}

// getReplica returns the replica with an id, which replaces an older one, or nil if the store has a newer one.
func (s *store) getReplica(replicaID uint64) *replica.Replica {
	if s.replica == nil || s.replica.ID < replicaID {
		if s.replica != nil {
			s.replica.Close()
		}
		logState, stateSpan := &format.LogState{ReplicaId: replicaID}, keys.GetStateSpan(regionID)
		s.disk.DeleteRange(stateSpan.Start, stateSpan.End)
		s.disk.Put(keys.GetLogState(regionID), logState)
		s.disk.Flush()
		s.startReplica(raftlog.New(s.disk, regionID, logState), nil)
	}
	if s.replica.ID != replicaID {
		return nil
	}
	return s.replica
}

func (s *store) processBatch(call func()) {
	for _, call := range append(s.lazyCalls, call) {
		if call != nil {
			call()
		}
	}
	r := s.replica
	if s.lazyCalls = nil; r != nil && s.Now() >= s.deadline {
		s.deadline = host.Forever
		r.Tick()
	}
	for hasWorked := r != nil; hasWorked; hasWorked = r.Process() {
		if !s.isLeading {
			continue
		}
		if successor, remainder := r.AdvanceOperation(); successor != nil {
			s.group.stores[successor.StoreID-1].post(func(r *replica.Replica) { r.SetOperation(remainder) })
		}
	}
	s.wal.Flush()
	s.peers.Flush()
}

// post calls the replica, if there is one, in a batch of its own.
func (s *store) post(call func(*replica.Replica)) {
	s.Post(func() {
		if s.replica != nil {
			call(s.replica)
		}
	}, true)
}

func (s *store) send(address string, message *wire.Message) {
	g, batch := s.group, message.GetPeerBatch().CloneVT()
	to, _ := strconv.Atoi(address)
	batch.RaftMessages = slices.DeleteFunc(batch.RaftMessages, func(message *wire.RaftMessage) bool {
		require.True(g.t, replica.IsWellFormed(message), "%v", message)
		g.sent = append(g.sent, raftpb.MessageType(message.Type))
		return g.isDropped(s.index, to, message)
	})
	if recipient := g.stores[to]; !g.isCut(s.index, to) {
		recipient.Schedule(g.driver.DrawDuration(g.maxDelay/2, g.maxDelay), func() { recipient.receive(s.index, batch) })
	}
}

func (s *store) receive(from int, batch *wire.PeerBatch) {
	sender, isValid, err := s.peers.Receive(strconv.Itoa(from), batch)
	require.NoError(s.group.t, err)
	for _, message := range batch.RaftMessages {
		s.processBatch(func() {
			if isValid && s.getReplica(message.To) != nil {
				s.replica.Receive(sender, message)
			}
		})
	}
	s.peers.Flush()
}

func (s *store) WakeBy(deadline time.Duration)  { s.deadline = min(s.deadline, deadline) }
func (s *store) ObserveMembership()             {}
func (s *store) ObserveRole()                   { s.isLeading, s.deadline = false, 0 }
func (s *store) Confirm(timestamp kv.Timestamp) { s.confirmed = append(s.confirmed, timestamp) }

func (s *store) Post(call func(), isUrgent bool) {
	if s.lazyCalls = append(s.lazyCalls, call); isUrgent {
		s.Schedule(0, func() { s.processBatch(nil) })
	}
}

func (s *store) StartLeading() {
	g, r := s.group, s.replica
	require.NotContains(g.t, g.leaders, r.Term, "a second leader")
	g.leaders[r.Term], s.isLeading = s.index, true
}

func (s *store) Apply(entry *raftpb.Entry) {
	g, state, description := s.group, s.replica.State, fmt.Sprintf("%q of term %d", entry.Data, entry.GetTerm())
	if expected, isCommitted := g.committed[entry.GetIndex()]; isCommitted {
		require.Equal(g.t, expected, description, "entry %d", entry.GetIndex())
	}
	require.Equal(g.t, state.Applied.Index+1, entry.GetIndex())
	if g.committed[entry.GetIndex()], state.Applied.Index = description, entry.GetIndex(); len(entry.Data) > 0 {
		s.lastData = string(entry.Data)
	}
}

func (s *store) StartTask(read func() error, onDone func()) {
	disk.Check(read())
	s.Post(onDone, true)
}

func (s *store) StartSnapshot(replicaID uint64, to *peer.Peer) {
	g, r := s.group, s.replica
	header := &wire.RaftMessage{From: r.ID, To: replicaID, Term: r.Term, Index: r.GetAppliedIndex(), LogTerm: r.GetAppliedTerm()}
	offered, recipient := &wire.SnapshotChunk{Message: header, Region: r.GetRegion()}, g.stores[to.StoreID-1]
	isInstalled := false
	if !g.isCut(s.index, recipient.index) && !recipient.dropsState {
		recipient.Post(func() {
			if isInstalled = recipient.getReplica(replicaID) != nil; isInstalled {
				recipient.offered = offered
				recipient.replica.AddSender(recipient.peers.GetPeer(s.peers.GetStoreID()), header.From)
				recipient.replica.StepSnapshot(header, offered.Region)
			}
		}, true)
	}
	s.Schedule(5*time.Millisecond, func() {
		s.processBatch(func() {
			if s.replica == r && r.Term == header.Term {
				r.ReportSnapshot(replicaID, isInstalled)
			}
		})
	})
}

func (s *store) InstallSnapshot(term, vote uint64) {
	r, header := s.replica, s.offered.Message
	logState := &format.LogState{
		ReplicaId: r.ID, Term: term, Vote: vote, Commit: header.Index, TruncatedIndex: header.Index, TruncatedTerm: header.LogTerm, Sequence: r.Log.State.Sequence,
	}
	r.SetState(raftlog.New(s.disk, regionID, logState), writeCheckpoint(s.disk, logState, s.offered.Region))
}

func (g *group) heal() {
	g.isCut, g.isDropped = func(int, int) bool { return false }, func(int, int, *wire.RaftMessage) bool { return false }
}

func (g *group) isolate(index int) {
	g.isCut = func(from, to int) bool { return from == index || to == index }
}

func (g *group) sleep(duration time.Duration) { host.Sleep(g.host, duration) }

func (g *group) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	g.t.Helper()
	for deadline := g.host.Now() + timeout; !isDone(); g.sleep(time.Millisecond) {
		require.Less(g.t, g.host.Now(), deadline, "timed out after %v waiting until %s", timeout, description)
	}
}

// findLeader returns the running store that leads in the highest term, or nil.
func (g *group) findLeader() (leader *store) {
	for _, s := range g.stores {
		if s.isLeading && !s.IsKilled() && (leader == nil || s.replica.Term > leader.replica.Term) {
			leader = s
		}
	}
	return leader
}

func (s *store) propose(data string, isRoutine bool) {
	s.processBatch(func() {
		if s.isLeading {
			s.replica.Propose([]byte(data), isRoutine)
		}
	})
}

func (s *store) setOperation(leaderIndex int, voterIndexes ...int) {
	operation := &wire.Operation{LeaderStoreId: uint64(leaderIndex + 1)}
	for _, index := range voterIndexes {
		operation.VoterStoreIds = append(operation.VoterStoreIds, uint64(index+1))
	}
	s.processBatch(func() { s.replica.SetOperation(operation) })
}

// listMembers returns the indexes of the stores of the voters, and of the learners.
func (s *store) listMembers() (voters, learners []int) {
	for _, member := range s.replica.GetRegion().GetReplicas() {
		if member.IsLearner {
			learners = append(learners, int(member.StoreId-1))
		} else {
			voters = append(voters, int(member.StoreId-1))
		}
	}
	slices.Sort(voters)
	return voters, learners
}

// move requires that one operation reaches its target. voterIndexes ascend.
func (g *group) move(leaderIndex int, voterIndexes ...int) {
	g.t.Helper()
	g.findLeader().setOperation(leaderIndex, voterIndexes...)
	g.waitUntil("the operation has ended", time.Second, func() bool {
		s := g.stores[leaderIndex]
		if !s.isLeading {
			return false
		}
		voters, learners := s.listMembers()
		return slices.Equal(voters, voterIndexes) && learners == nil && !s.replica.HasOperation()
	})
}
