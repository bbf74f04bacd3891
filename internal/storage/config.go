package storage

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/wire"
)

// ErrDiskBehind is the failure of a node whose disk has lost acknowledged writes. The node can only
// come back with an empty disk, as a new store.
var ErrDiskBehind = peer.ErrDiskBehind

// Network carries messages between processes, and may lose, delay, reorder or repeat them.
type Network interface {
	// Send does not block, and does not keep the messages.
	Send(address string, messages ...*wire.Message)
	// SendUnmonitored is Send, but causes no pings.
	SendUnmonitored(address string, messages ...*wire.Message)
	Listen(handler func(from string, messages []*wire.Message))
	// IsReachable reports whether the process at address answers pings.
	IsReachable(address string) bool
}

// Config is what a Node runs on.
type Config struct {
	Host   host.Host
	Mesh   Network
	Engine engine.Engine
	// Address is where other processes reach the node.
	Address string
	// Zone is a failure domain. The replicas of a region go to different zones where possible.
	Zone string
	// JoinAddresses are storage nodes from which an empty store learns of its cluster.
	JoinAddresses []string
	Logger        *slog.Logger
	Registerer    prometheus.Registerer // may be nil
	Tuning        Tuning
	// OnFailure is called once, on a task of its own, if the node stops by itself.
	OnFailure func(error)
}

// Tuning holds the limits that trade resources for speed. Safety depends on none. Zero values
// select the defaults.
type Tuning struct {
	// MaxRegionBytes is the size above which a region splits.
	MaxRegionBytes uint64
	// MaxRegionWritesPerSecond is the load above which a region splits, if a key divides the load or
	// the region has enough cold rows.
	MaxRegionWritesPerSecond float64
	// MaxSmallReplicaCount is the number of replicas below an eighth of MaxRegionBytes at which the node
	// stops splitting by load.
	MaxSmallReplicaCount int
	// MinLogBytes is how much Raft log even the smallest region keeps for lagging replicas.
	MinLogBytes int
	// LogRetention is how long applied entries stay in the Raft log while every replica is live.
	LogRetention time.Duration
	// SnapshotChunkBytes is the size of one snapshot message.
	SnapshotChunkBytes int
	// SnapshotBytesPerSecond limits the snapshots that the node sends.
	SnapshotBytesPerSecond int
	// ResolveInterval is the shortest time between two feed frames of a node that is not busy.
	ResolveInterval time.Duration
	// BatchInterval is the time between the batches of commits, and the frames, of a busy node.
	BatchInterval time.Duration
	// MinOverlapCount is how many transactions in 200 ms must arrive during another's commit for the node
	// to count as busy.
	MinOverlapCount int
	// HistoryRetention and MaxHistoryBytes bound the commits that the node keeps for feed catch-up.
	HistoryRetention time.Duration
	MaxHistoryBytes  int
	// TransactionRetention is the greatest age of a transaction's snapshot at its commit.
	TransactionRetention time.Duration
	// VersionRetention is how long overwritten and deleted versions stay readable.
	VersionRetention time.Duration
	// RequestRetention is how long after the time in its id a request can be retried.
	RequestRetention time.Duration
	Placement        placement.Options
}

func (t Tuning) withDefaults() Tuning {
	t.MaxRegionBytes = cmp.Or(t.MaxRegionBytes, 512<<20)
	t.MaxRegionWritesPerSecond = cmp.Or(t.MaxRegionWritesPerSecond, 2500)
	t.MaxSmallReplicaCount = cmp.Or(t.MaxSmallReplicaCount, 2000)
	t.Placement.HotWritesPerSecond = cmp.Or(t.Placement.HotWritesPerSecond, t.MaxRegionWritesPerSecond/4)
	t.MinLogBytes = cmp.Or(t.MinLogBytes, 1<<20)
	t.LogRetention = cmp.Or(t.LogRetention, time.Minute)
	t.SnapshotChunkBytes = cmp.Or(t.SnapshotChunkBytes, 256<<10)
	t.SnapshotBytesPerSecond = cmp.Or(t.SnapshotBytesPerSecond, 32<<20)
	t.ResolveInterval = cmp.Or(t.ResolveInterval, 4*time.Millisecond)
	t.BatchInterval = cmp.Or(t.BatchInterval, 20*time.Millisecond)
	t.MinOverlapCount = cmp.Or(t.MinOverlapCount, 30)
	t.HistoryRetention = cmp.Or(t.HistoryRetention, 10*time.Second)
	t.MaxHistoryBytes = cmp.Or(t.MaxHistoryBytes, 128<<20)
	t.TransactionRetention = cmp.Or(t.TransactionRetention, 20*time.Second)
	t.VersionRetention = cmp.Or(t.VersionRetention, 5*time.Minute)
	t.RequestRetention = cmp.Or(t.RequestRetention, time.Hour)
	return t
}
