package actor

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/snapshot"
)

// A leader of 9c81c87 does not report its lagging followers, so their store infers that from what it receives. It cannot
// tell which replicas lag: one whose snapshot is queued at the leader gets the same heartbeats as one that is caught up.
const (
	// maxAppendGap exceeds the time until a leader sends its next append, or a first chunk, to a follower that lags.
	maxAppendGap = 2 * time.Second
	// maxChunkGap does the same for the next chunk of a snapshot.
	maxChunkGap = snapshot.Timeout/2 + time.Second
)

// IsCatchingUp reports whether some voter of the store may lag behind a leader that does not report it.
func (t *Table) IsCatchingUp() bool {
	t.timerMutex.Lock()
	defer t.timerMutex.Unlock()
	return t.Host.Now() < t.catchUpEndTime
}

// extendCatchUp keeps IsCatchingUp true for duration, unless the release of leader reports lag itself.
func (t *Table) extendCatchUp(leader *peer.Peer, duration time.Duration) {
	if !leader.HasJointConsensus() { // the same release added both
		t.timerMutex.Lock()
		defer t.timerMutex.Unlock()
		t.catchUpEndTime = max(t.catchUpEndTime, t.Host.Now()+duration)
	}
}

// observeAppend detects an append that ends below the leader's commit index.
func (a *actor) observeAppend(from *peer.Peer, message *wire.RaftMessage) {
	if raftpb.MessageType(message.Type) == raftpb.MsgApp && message.Index+uint64(len(message.Entries)) < message.Commit && a.isVoterOf(a.replica.GetRegion()) {
		a.table.extendCatchUp(from, maxAppendGap)
	}
}

// observeSnapshot follows each chunk of a snapshot of descriptor.
func (a *actor) observeSnapshot(from *peer.Peer, descriptor *wire.Region) {
	if a.isVoterOf(descriptor) {
		a.table.extendCatchUp(from, maxChunkGap)
	}
}

func (a *actor) isVoterOf(descriptor *wire.Region) bool {
	return descriptor.HasVoter(a.table.Peers.GetStoreID())
}
