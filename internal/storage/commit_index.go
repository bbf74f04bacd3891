package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/readset/readset/internal/wire"
)

// No client waits for a follower to apply a transaction. So a busy leader sends no message for the sake
// of its commit index, and raises the index in its appends only now and then. That halves Raft's
// messages, and followers apply several entries at once. A follower can always be told a lower index
// than the true one, as if the message had been sent earlier.
const (
	commitIndexInterval = 500 * time.Millisecond
	// maxWithheldBytes bounds what a follower keeps in memory, and must apply if it becomes the leader.
	// Each entry counts for withheldEntryBytes more than its size.
	maxWithheldBytes   = 128 << 10
	withheldEntryBytes = 2 << 10
)

// publishedCommit is the commit index that a leader tells its followers.
type publishedCommit struct {
	index         uint64
	time          time.Duration
	withheldBytes int // proposed since then
	// visitIndex is the applied index at the previous visit of maintenance.
	visitIndex uint64
}

// withholdCommitIndex may lower the commit index of an append, and reports whether the append is then useless.
func (l *leader) withholdCommitIndex(message *wire.RaftMessage) bool {
	m, published := l.findMemberByID(message.To), &l.publishedCommit
	if m == nil {
		return false
	}
	// Raft's other empty appends probe the follower's log.
	isNotice := len(message.Entries) == 0 && message.Commit > m.offeredCommit
	m.offeredCommit = message.Commit
	isRoutine := l.node.pacer.isPacing && l.regionID != wire.SystemRegionID && l.split == nil && l.operation == nil &&
		l.heartbeatTicksLeft == 0 && published.withheldBytes < maxWithheldBytes
	if !isRoutine || !isNotice && l.node.now-published.time >= commitIndexInterval {
		published.index, published.time, published.withheldBytes = message.Commit, l.node.now, 0
	}
	if message.Commit <= published.index {
		return false
	}
	message.Commit = published.index
	return isNotice
}

// repeatCommitIndex tells each follower that lacks it the commit index of a region that has become idle.
// That follower would otherwise leave entries unapplied, a split perhaps among them.
func (l *leader) repeatCommitIndex() {
	published, appliedIndex := &l.publishedCommit, l.getAppliedIndex()
	isBehind := func(m member) bool { return m.peer != nil && m.isLive() && m.reportedCommit < published.visitIndex }
	if slices.ContainsFunc(l.members, isBehind) { // spares idle regions the copy of Raft's progress
		l.visitFollowers(func(m *member, progress *tracker.Progress) {
			if isBehind(*m) {
				l.sendRaftMessage(&raftpb.Message{
					Type: raftpb.MsgHeartbeat.Enum(), To: &m.Id, Term: &l.term, Commit: new(min(progress.Match, appliedIndex)),
				})
			}
		})
	}
	published.visitIndex = appliedIndex
}
