package actor

import (
	"cmp"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/storage/wal"
)

// Environment is what the regions of a store share. All of it is safe for concurrent use.
type Environment struct {
	Host    host.Host
	Logger  *slog.Logger
	Address string
	Tuning  Tuning
	Metrics Metrics

	Engine engine.Engine
	WAL    *wal.Writer
	Peers  *peer.Table
	// Pool runs the regions, ReadPool their reads, and Tasks their long scans and syncs.
	Pool, ReadPool *batch.Pool
	// BulkPool runs the reads of bulk jobs, and the regions that take large writes. Each of its jobs runs for milliseconds, during which
	// the other pools would start no further worker, and Pool would read no connection. journal/bulk-work.md has the measurements.
	BulkPool *batch.Pool
	Tasks    *host.Group

	Clock        *oracleclient.Clock
	OracleClient *oracleclient.Client
	OracleServer *oracle.Server

	// Send queues a message for the end of the worker's batch.
	Send func(address string, message *wire.Message)
	// SendNow sends a message on the caller's task. One task at a time sends what is queued, so a large message would delay all of that.
	SendNow func(address string, message *wire.Message)
	// SendUnmonitored sends a message at once, and causes no pings.
	SendUnmonitored func(address string, message *wire.Message)
	GetClusterInfo  func() *wire.ClusterInfo
	// GetWatermark returns the highest timestamp that a leader of a region has reported in wire.Watermarks, for the
	// transactions with a snapshot at or above minSnapshot. GetSettledWatermark does the same for its field settled.
	GetWatermark, GetSettledWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp
	// AllocateRegionIDs asks the system region once. onDone must not block.
	AllocateRegionIDs func(count int, onDone func(firstID uint64))
	// OnPlacementChange follows a change of a replica's status, other than of its figures.
	OnPlacementChange func()
	// OnSystemChange gets each description of the cluster while the store leads the system region, and then nil.
	OnSystemChange func(*wire.ClusterInfo)
	// Fail stops the node.
	Fail func(error)

	readJobCount atomic.Int32 // of those that run
}

// Metrics are those that regions count.
type Metrics struct {
	Transactions                                               txn.Metrics
	ReadCount, ElectionCount, SnapshotBytes, SweptVersionCount prometheus.Counter
	MergeCount, AbortedMergeCount                              prometheus.Counter
	ConfirmationCount                                          prometheus.Counter
}

// Tuning holds the limits that trade resources for speed. Safety depends on none. Zero values
// select the defaults.
type Tuning struct {
	// WorkerCount is the number of regions that work at a time.
	WorkerCount int
	// MaxRegionBytes is the size above which a region splits even if placement does not need that.
	MaxRegionBytes uint64
	// MaxBucketBytes is the size above which a bucket, the unit of sweeps and measurements, is divided.
	MaxBucketBytes uint64
	// MaxRegionWritesPerSecond is the load above which a region splits, if a key divides the load or
	// the region has enough cold rows. An eighth of it suffices while the actor of the leader is busy.
	MaxRegionWritesPerSecond float64
	// MaxSmallReplicaCount is the number of replicas below an eighth of MaxBucketBytes at which the node
	// stops splitting by load.
	MaxSmallReplicaCount int
	// MinLogBytes is how much Raft log even the smallest region keeps for a replica that is down.
	MinLogBytes int
	// MaxLogBytes is how much Raft log a region keeps for a replica that lags, besides the backlog of a snapshot.
	MaxLogBytes int
	// CheckpointInterval is the longest time between two checkpoints. Applied entries stay in the Raft log for one more
	// while every replica is live.
	CheckpointInterval time.Duration
	// CheckpointBytes of write-ahead log start a checkpoint earlier. That bounds the time of a restart, and the entries in memory, which
	// stay there for two checkpoints.
	CheckpointBytes int
	// ReadReplyMemoryBytes is what the reads that run at one time divide among their replies.
	ReadReplyMemoryBytes int
	// SweepStepCount is the number of versions that one step of a sweep deletes, at most once per tick.
	SweepStepCount int
	// MinRangeDeletionCount is the number of adjacent versions from which a sweep deletes their range. Each such deletion slows reads until a flush.
	MinRangeDeletionCount int
	// FragmentBytes is the size from which an append travels in fragments, and their size.
	FragmentBytes int
	// SnapshotChunkBytes is the size of one snapshot message.
	SnapshotChunkBytes int
	// SnapshotPieceBytes is the size above which a region gets a resumable snapshot, and the most that an interruption repeats.
	SnapshotPieceBytes int
	// SnapshotBytesPerSecond limits the snapshots that the node sends.
	SnapshotBytesPerSecond int
	// HistoryRetention and MaxHistoryBytes bound the recent commits that the node keeps in memory. The oracle keeps an
	// eighth as many bytes of intents.
	HistoryRetention time.Duration
	MaxHistoryBytes  int
	// MaxTransactionMemoryBytes is the limit of txn.Memory.
	MaxTransactionMemoryBytes int
	// TransactionRetention is the greatest age of a transaction's snapshot at its commit.
	TransactionRetention time.Duration
	// VersionRetention is how long overwritten and deleted versions stay readable.
	VersionRetention time.Duration
	// RequestRetention is how long after the time in its id a request can be retried.
	RequestRetention time.Duration
	// OracleRelayCount is the number of relays while the node leads the system region. The default depends on the size of
	// the cluster, and a negative number means none.
	OracleRelayCount int
	// FollowsClockSteps needs no confirmation of a step of the time of day, even if rows expire. A wrong clock then removes rows for
	// good, so only `readset dev` sets it, whose machine is often suspended. See journal/oracle-clock.md.
	FollowsClockSteps bool
	Placement         placement.Options
}

const defaultMaxHistoryBytes, defaultCheckpointBytes = 128 << 20, 64 << 20

// FitToMemory sets the limits that depend on spareBytes, the memory of the node beside its block cache.
func (t *Tuning) FitToMemory(spareBytes int) {
	// A node also follows about two transactions for each that it leads, and has up to four copies of each: as a message, in the
	// Raft log, in a buffer of the write-ahead log and in a batch of the engine.
	t.MaxTransactionMemoryBytes = spareBytes / 32
	// A reply has three copies: as read, as packed and as a frame. The reads that started before others have larger shares.
	t.ReadReplyMemoryBytes = spareBytes / 64
	t.MaxHistoryBytes = min(defaultMaxHistoryBytes, spareBytes/16)
	t.CheckpointBytes = min(defaultCheckpointBytes, spareBytes/32)
}

// WithDefaults replaces the zero values.
func (t Tuning) WithDefaults() Tuning {
	t.ReadReplyMemoryBytes = cmp.Or(t.ReadReplyMemoryBytes, 256<<20)
	t.SweepStepCount = cmp.Or(t.SweepStepCount, 4096)
	t.MinRangeDeletionCount = cmp.Or(t.MinRangeDeletionCount, 256)
	t.WorkerCount = cmp.Or(t.WorkerCount, max(2, runtime.GOMAXPROCS(0)))
	t.MaxRegionBytes = cmp.Or(t.MaxRegionBytes, placement.DefaultMaxRegionBytes)
	t.MaxBucketBytes = min(t.MaxRegionBytes, cmp.Or(t.MaxBucketBytes, placement.DefaultBucketBytes))
	t.MaxRegionWritesPerSecond = cmp.Or(t.MaxRegionWritesPerSecond, 20_000)
	t.MaxSmallReplicaCount = cmp.Or(t.MaxSmallReplicaCount, 2000)
	t.Placement.HotWritesPerSecond = cmp.Or(t.Placement.HotWritesPerSecond, min(625, t.MaxRegionWritesPerSecond/4))
	t.Placement.MinSplitBytes, t.Placement.MaxSplitBytes = t.MaxBucketBytes, t.MaxRegionBytes
	t.Placement.MaxMergedWritesPerSecond = t.MaxRegionWritesPerSecond / 16 // half of the lowest rate at which a region splits
	t.MinLogBytes = cmp.Or(t.MinLogBytes, 1<<20)
	t.MaxLogBytes = cmp.Or(t.MaxLogBytes, 256<<20)
	t.CheckpointInterval = cmp.Or(t.CheckpointInterval, 10*time.Second)
	t.CheckpointBytes = cmp.Or(t.CheckpointBytes, defaultCheckpointBytes)
	t.SnapshotChunkBytes = cmp.Or(t.SnapshotChunkBytes, 256<<10)
	t.SnapshotPieceBytes = cmp.Or(t.SnapshotPieceBytes, 64<<20)
	t.SnapshotBytesPerSecond = cmp.Or(t.SnapshotBytesPerSecond, 32<<20)
	t.Placement.MinResumedBytes = uint64(t.SnapshotPieceBytes)
	t.HistoryRetention = cmp.Or(t.HistoryRetention, 10*time.Second)
	t.MaxHistoryBytes = cmp.Or(t.MaxHistoryBytes, defaultMaxHistoryBytes)
	t.MaxTransactionMemoryBytes = cmp.Or(t.MaxTransactionMemoryBytes, 256<<20)
	t.TransactionRetention = cmp.Or(t.TransactionRetention, kv.MaxSnapshotAge)
	t.VersionRetention = cmp.Or(t.VersionRetention, 5*time.Minute)
	t.RequestRetention = cmp.Or(t.RequestRetention, 24*time.Hour)
	return t
}

// Reply answers a request, unless its sender expects no answer.
func (e *Environment) Reply(to wire.Requester, message *wire.Message) {
	if to.RequestID != 0 {
		message.RequestId = to.RequestID
		e.Send(to.Address, message)
	}
}

// replyNotLeader fails a request. Recovery asks many stores, and needs no answer from those that do not know.
func (e *Environment) replyNotLeader(to wire.Requester, request *wire.Message, regionID uint64, leaderAddress string) {
	if request.GetQueryTransaction().GetAskingRegionId() == 0 && request.GetRecoveryAnswer() == nil {
		failure := wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s does not lead region %d with a quorum", e.Address, regionID)
		failure.LeaderAddress = leaderAddress
		e.Reply(to, failure.ToMessage())
	}
}
