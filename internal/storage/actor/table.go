// Package actor runs the regions of a store. Each region is an actor: it owns the state machines of its replica, takes
// events from a mailbox, and runs on whichever worker is free. So regions use all cores, and none waits for another.
package actor

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
	"github.com/readset/readset/internal/storage/snapshot"
	"github.com/readset/readset/internal/storage/system"
	"github.com/readset/readset/internal/storage/txn"
)

const (
	// maxMailboxLength bounds the messages that wait for a region. Further ones are dropped, which the protocol treats
	// like any other loss.
	maxMailboxLength = 1 << 16
	// visitGroupSize is the number of regions that work on a checkpoint at a time.
	visitGroupSize = 16
)

// Table holds the actor of every region that the store has had a replica of. It is safe for concurrent use.
type Table struct {
	*Environment
	snapshotLimits    snapshot.Limits
	transactionMemory *txn.Memory
	elections         electionLimiter
	// electionRefill adds tokens from the pool of the regions, so a store with a backlog skips ticks and starts fewer elections.
	electionRefill *batch.Mailbox[struct{}]
	// The store runs one sweep and one measurement at a time.
	isSweeping, isMeasuring atomic.Bool
	placementRegionBytes    atomic.Uint64
	historyByteCount        atomic.Int64
	backlogByteCount        atomic.Int64 // see backlog.go
	// maxRequestMillis is about the latest time of a request that any region of the store has recorded: the clients' clock.
	maxRequestMillis  atomic.Uint64
	isClosed          atomic.Bool
	hasAbsorbedActors atomic.Bool // in all
	immutableReadFlow batch.Flow

	mutex      sync.RWMutex
	byRegionID map[uint64]*actor
	all        []*actor // replaced when it loses the actors of absorbed regions
	// absorbers holds the last local actor that was seen to have absorbed each region.
	absorbers map[uint64]*actor
	// spans holds the keys that each region has in the engine, or is about to. They never overlap.
	spans map[uint64]kv.Span

	timerMutex sync.Mutex
	timers     map[int64][]*actor // by the tick at which they are due
	lastTick   int64
}

// NewTable returns an empty Table. Load follows.
func NewTable(environment *Environment) *Table {
	t := &Table{Environment: environment, byRegionID: map[uint64]*actor{}, absorbers: map[uint64]*actor{}, spans: map[uint64]kv.Span{}, timers: map[int64][]*actor{}}
	t.snapshotLimits = snapshot.Limits{ChunkBytes: t.Tuning.SnapshotChunkBytes, BytesPerSecond: t.Tuning.SnapshotBytesPerSecond, PieceBytes: t.Tuning.SnapshotPieceBytes}
	t.transactionMemory = txn.NewMemory(t.Tuning.MaxTransactionMemoryBytes)
	t.lastTick = getTick(t.Host.Now())
	t.elections.addTokens(electionBurst)
	t.electionRefill = batch.NewMailbox(t.Pool, func([]struct{}) { t.elections.addTokens(electionsPerTick) })
	return t
}

// Load restores the replicas from their checkpoints, and from records, which holds the write-ahead log by region id.
// They start with TickAll.
func (t *Table) Load(records map[uint64][]*format.LogRecord) {
	d, regionIDs := disk.New(t.Engine), slices.Collect(maps.Keys(records))
	for _, span := range []kv.Span{keys.LogStates, keys.RegionStates} {
		for start := span.Start; start != nil; {
			rest := kv.Span{Start: start, End: span.End}
			start = nil
			d.Scan(rest, func(key, _ []byte) bool {
				regionIDs = append(regionIDs, keys.GetRegionID(key))
				start = binary.BigEndian.AppendUint64(key[:1:1], keys.GetRegionID(key)+1)
				return false
			})
		}
	}
	slices.Sort(regionIDs)
	for _, regionID := range slices.Compact(regionIDs) {
		t.getActor(regionID).load(records[regionID])
	}
	for _, a := range t.listActors() {
		a.resumeSourceDeletion()
	}
}

// Close releases what the regions hold of the engine. Their pools must be closed first.
func (t *Table) Close() {
	for _, a := range t.listActors() {
		a.closeTransfers()
	}
}

// Interrupt ends the calls that wait for all regions.
func (t *Table) Interrupt() { t.isClosed.Store(true) }

func (t *Table) findActor(regionID uint64) *actor {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byRegionID[regionID]
}

func (t *Table) getActor(regionID uint64) *actor {
	if a := t.findActor(regionID); a != nil {
		return a
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byRegionID[regionID] == nil {
		a := newActor(t, regionID)
		t.byRegionID[regionID], t.all = a, append(t.all, a)
	}
	return t.byRegionID[regionID]
}

func (t *Table) listActors() []*actor {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clip(t.all)
}

// ListReplicas returns the last status of each replica.
func (t *Table) ListReplicas() []*system.ReplicaStatus {
	actors := t.listActors()
	statuses := make([]*system.ReplicaStatus, 0, len(actors))
	for _, a := range actors {
		if status := a.status.Load(); status != nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// ReceiveRequest passes a message to its region. It fails the request, and reports false, if the store has never had that.
func (t *Table) ReceiveRequest(regionID uint64, to wire.Requester, message *wire.Message) bool {
	a := t.findActor(regionID)
	if message.GetQueryTransaction() != nil || message.GetMergeStep() != nil {
		a = cmp.Or(t.findAbsorber(regionID), a)
	}
	if a != nil {
		a.postRequest(to, message)
	} else {
		t.replyNotLeader(to, message, regionID, "")
	}
	return a != nil
}

// ReceivePeerBatch passes the contents of a batch, whose header has been checked, to their regions.
func (t *Table) ReceivePeerBatch(from *peer.Peer, batch *wire.PeerBatch) {
	for _, message := range batch.RaftMessages {
		if replica.IsWellFormed(message) {
			t.getActor(message.RegionId).mailbox.PostUnlessFull(event{peer: from, raftMessage: message}, maxMailboxLength)
		}
	}
	for _, chunk := range batch.SnapshotChunks {
		a := t.getActor(chunk.RegionId)
		a.Post(func() { a.receiveSnapshotChunk(from, chunk) }, true)
	}
	for _, ack := range batch.SnapshotAcks {
		a := t.getActor(ack.RegionId)
		a.Post(func() { a.receiveSnapshotAck(ack) }, true)
	}
	for _, attempt := range batch.FrozenAttempts {
		if a := t.findActor(attempt.GetSourceId()); a != nil {
			a.Post(func() { a.receiveFreezeAck(from.StoreID, format.NewMergeAttempt(attempt)) }, true)
		}
	}
	t.receiveLeaderChecks(from, batch)
}

// ReceiveRemovalNotice destroys the replicas that their regions have removed, and those of absorbed regions.
func (t *Table) ReceiveRemovalNotice(notice *wire.RemovalNotice) {
	for _, name := range notice.GetReplicas() {
		if a := t.findActor(name.RegionId); a != nil {
			a.Post(func() { a.observeRemoval(name.ReplicaId) }, true)
		}
	}
	for _, regionID := range notice.GetAbsorbedRegionIds() {
		if a := t.findActor(regionID); a != nil {
			a.Post(a.observeAbsorption, true)
		}
	}
}

// ObservePeer tells every replica of a change of a peer.
func (t *Table) ObservePeer(change peer.Change) {
	for _, a := range t.listActors() {
		a.Post(func() { a.observePeer(change) }, true)
	}
}

// TickAll makes every region check its timers, as after a change of peer.Table.IsShedding.
func (t *Table) TickAll() {
	for _, a := range t.listActors() {
		a.Post(func() { a.WakeBy(0) }, true)
	}
}

// visitActors calls visit on each region's actor, and blocks until all are done. It reports false after Interrupt.
func (t *Table) visitActors(visit func(*actor)) bool {
	done := t.Host.NewSignal()
	for group := range slices.Chunk(t.listActors(), visitGroupSize) {
		var remainingCount atomic.Int64
		remainingCount.Store(int64(len(group)))
		for _, a := range group {
			a.Post(func() {
				visit(a)
				if a.disk.Flush(); remainingCount.Add(-1) == 0 {
					done.Notify()
				}
			}, true)
		}
		for !done.Wait(peer.TickInterval) {
			if t.isClosed.Load() {
				return false
			}
		}
	}
	return true
}

// WriteCheckpoints blocks until the engine has what each replica has put in the write-ahead log so far, though not yet
// durably. It reports false after Interrupt.
func (t *Table) WriteCheckpoints() bool { return t.visitActors((*actor).writePeriodicCheckpoint) }

// CanHandOver reports whether the store leads a region that another replica could take. It blocks.
func (t *Table) CanHandOver() bool {
	var isFound atomic.Bool
	t.visitActors(func(a *actor) {
		if a.replica != nil && a.replica.CanHandOver() {
			isFound.Store(true)
		}
	})
	return isFound.Load()
}

// CreateRegions makes the first states of regions durable, and then gives them to their replicas, which may have voted
// already. d holds whatever has to be atomic with them. It does not block.
func (t *Table) CreateRegions(d *disk.Disk, states []*region.State) {
	t.createRegions(d, states, func(*actor) {})
}

func (t *Table) createRegions(d *disk.Disk, states []*region.State, onCreated func(*actor)) {
	t.mutex.Lock()
	for _, state := range states {
		t.spans[state.Region.Id] = state.Region.GetSpan()
	}
	t.mutex.Unlock()
	for _, state := range states {
		state.SetDisk(d)
		state.WriteCheckpoint()
	}
	d.Flush()
	// A replica will acknowledge entries that rest on its first state, so that has to outlast a crash.
	t.Tasks.Go(func() {
		if err := t.Engine.Sync(); err != nil {
			t.Fail(fmt.Errorf("sync new regions: %w", err))
			return
		}
		for _, state := range states {
			a := t.getActor(state.Region.Id)
			a.Post(func() {
				if a.adoptState(state) {
					onCreated(a)
				}
			}, true)
		}
	})
}

// claimSpan reserves the keys of a snapshot. If another region has any of them, it returns that instead. A region
// without a state that has its own is about to get one from a split.
func (t *Table) claimSpan(descriptor *wire.Region, hasState bool) (overlappingID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, hasSpan := t.spans[descriptor.Id]; hasSpan && !hasState {
		return descriptor.Id
	}
	for regionID, span := range t.spans {
		if regionID != descriptor.Id && regionID != wire.SystemRegionID && descriptor.Id != wire.SystemRegionID && span.Overlaps(descriptor.GetSpan()) {
			overlappingID = max(overlappingID, regionID)
		}
	}
	if overlappingID == 0 && !hasState {
		t.spans[descriptor.Id] = descriptor.GetSpan()
	}
	return overlappingID
}

// setSpan records the keys that a region has in the engine. descriptor is nil if it has none.
func (t *Table) setSpan(regionID uint64, descriptor *wire.Region) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if descriptor == nil {
		delete(t.spans, regionID)
	} else {
		t.spans[regionID] = descriptor.GetSpan()
	}
}

func getTick(now time.Duration) int64 { return int64(now / peer.TickInterval) }

// schedule wakes a region with the first tick at or after deadline.
func (t *Table) schedule(a *actor, deadline time.Duration) {
	tick := getTick(deadline-1) + 1
	if scheduled := a.wakeTick.Load(); scheduled != 0 && scheduled <= tick {
		return
	}
	t.timerMutex.Lock()
	defer t.timerMutex.Unlock()
	tick = max(tick, t.lastTick+1)
	a.wakeTick.Store(tick)
	t.timers[tick] = append(t.timers[tick], a)
}

// Tick wakes the regions whose timers are due. Call it just after each multiple of peer.TickInterval.
func (t *Table) Tick(now time.Duration) {
	if !t.elections.isFull() {
		t.electionRefill.Wake()
	}
	if t.hasAbsorbedActors.Swap(false) {
		t.removeAbsorbedActors()
	}
	t.timerMutex.Lock()
	defer t.timerMutex.Unlock()
	for t.lastTick < getTick(now) {
		t.lastTick++
		for _, a := range t.timers[t.lastTick] {
			if a.wakeTick.CompareAndSwap(t.lastTick, 0) {
				a.mailbox.Wake()
			}
		}
		delete(t.timers, t.lastTick)
	}
}
