package peer

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
)

const (
	// verificationTicks is how long a starting store waits for every other store to verify its disk,
	// before it proceeds with those that have.
	verificationTicks = int(500 * time.Millisecond / TickInterval)
	// addressResetTicks is how often a silent peer returns to its registered address.
	addressResetTicks = int(3 * time.Second / TickInterval)
	// maxBatchBytes starts a new batch. One entry may exceed it.
	maxBatchBytes = 256 << 10
)

// Change is a transition of a peer that replicas react to.
type Change struct {
	Peer *Peer
	// HasLostLeaderships is set if the peer is down or has restarted, and HasRecovered if it is live again.
	HasLostLeaderships, HasRecovered bool
}

// Config holds the dependencies of a Table. Its functions must not call the Table.
type Config struct {
	Host     host.Host
	Identity *Identity
	Logger   *slog.Logger
	Send     func(address string, message *wire.Message)
	OnChange func(Change)
	// IsReceiving reports whether one large message from address is arriving. It may be nil.
	IsReceiving func(address string) bool
	// GetStamp returns the newest stamp that the oracle has reported to this store, or nil. It may be nil.
	GetStamp func() *wire.FencedStamp
	// MeasuredTime is the first result of Table.GetMeasuredTime.
	MeasuredTime Measurement
	// FragmentBytes is 0 for DefaultFragmentBytes.
	FragmentBytes int
	// IsCopy means that the store runs on a copy of its files, so that the wait at startup has no timeout.
	IsCopy bool
	// CopyState is the result of Table.GetCopyState in the last run on that copy.
	CopyState engine.CopyState
}

// Table holds the stores that this one has talked to. It is safe for concurrent use.
type Table struct {
	// RecoveringReplicaCount is the number of replicas of a copy that have yet to catch up with a leader.
	RecoveringReplicaCount atomic.Int64

	config Config
	// isDiskVerified ends the wait at startup, during which the store accepts only headers.
	isDiskVerified atomic.Bool
	isShedding     atomic.Bool
	isRecovering   atomic.Bool
	// isClusterCopy means that the store and all that verified it started on copies.
	isClusterCopy atomic.Bool
	measured      measuredClock
	// currentStampTime is the host.Host.Now at which stampSeries.addStamp last returned true.
	currentStampTime atomic.Int64

	mutex              sync.Mutex
	info               *wire.ClusterInfo
	byStoreID          map[uint64]*Peer
	all                []*Peer
	pending            []*Peer // that have an outbox
	tickCount          int
	detector           lagDetector
	stamps             stampSeries
	releaseWarningTick int // from which a node of a release before clusterversion.Initial is logged again
	// outdatedError is the ErrDiskBehind that CheckCopy returns from failureTick on.
	outdatedError error
	failureTick   int
}

// NewTable returns a Table that contacts every store of info. An old disk does not know which stores it has shared
// regions with since, so it asks them all.
func NewTable(config Config, info *wire.ClusterInfo) *Table {
	config.FragmentBytes = cmp.Or(config.FragmentBytes, DefaultFragmentBytes)
	t := &Table{config: config, info: info, byStoreID: map[uint64]*Peer{}}
	for _, store := range info.GetStores() {
		if store.Id != config.Identity.GetStoreID() && store.State != wire.StoreRecord_REPLACED {
			t.getPeer(store.Id).usedUntilTick = retentionTicks
		}
	}
	if config.MeasuredTime.Time != 0 {
		t.measured.set(config.MeasuredTime, config.Host.Now())
	}
	t.isClusterCopy.Store(config.CopyState.IsClusterCopy)
	for _, storeID := range config.CopyState.DiscardedStoreIDs {
		t.getPeer(storeID).isOutdated.Store(true)
	}
	return t
}

// GetStoreID returns the id of the local store.
func (t *Table) GetStoreID() uint64 { return t.config.Identity.GetStoreID() }

// GetBootID returns the random id of this run of the local store.
func (t *Table) GetBootID() uint64 { return t.config.Identity.GetBootID() }

// IsDiskVerified reports whether the wait at startup is over. Raft messages pass only between stores that have verified
// each other's disks, so the wait is for the stores that would not be in the first quorum.
func (t *Table) IsDiskVerified() bool { return t.isDiskVerified.Load() }

// IsUnverifiedCopy reports whether the store is a copy that still waits at startup.
func (t *Table) IsUnverifiedCopy() bool { return t.config.IsCopy && !t.IsDiskVerified() }

// SetShedding says whether the local store is giving up its leaderships, and returns the previous value.
func (t *Table) SetShedding(isShedding bool) bool { return t.isShedding.Swap(isShedding) }

// IsShedding returns the value of SetShedding.
func (t *Table) IsShedding() bool { return t.isShedding.Load() }

// SetRecovering says whether the local store is shedding only because its disk was slow earlier.
func (t *Table) SetRecovering(isRecovering bool) { t.isRecovering.Store(isRecovering) }

// IsRecovering returns the value of SetRecovering.
func (t *Table) IsRecovering() bool { return t.isRecovering.Load() }

// SetClusterInfo supplies the addresses of the stores that have not been heard.
func (t *Table) SetClusterInfo(info *wire.ClusterInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.info = info
	for _, p := range t.all {
		if store := info.FindStore(p.StoreID); store != nil && !p.IsLive() {
			p.setAddress(store.Address)
		}
	}
}

// FindAddress returns where a store was last heard, or else is registered.
func (t *Table) FindAddress(storeID uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.byStoreID[storeID]; p != nil {
		return p.GetAddress()
	}
	return t.info.FindStore(storeID).GetAddress()
}

// GetZone returns the failure domain of a store, or "" if it has none or is unknown.
func (t *Table) GetZone(storeID uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.info.FindStore(storeID).GetZone()
}

// IsDraining reports whether the cluster's description has a store in the state DRAINING.
func (t *Table) IsDraining(storeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.info.FindStore(storeID).GetState() == wire.StoreRecord_DRAINING
}

// GetPeer returns a store, which counts as down until it is heard.
func (t *Table) GetPeer(storeID uint64) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getPeer(storeID)
}

func (t *Table) getPeer(storeID uint64) *Peer {
	p := t.byStoreID[storeID]
	if p == nil {
		p = &Peer{StoreID: storeID, heard: t.config.Identity.getHeard(storeID), silentTicks: downTicks, sendTick: -heartbeatTicks}
		p.setAddress(t.info.FindStore(storeID).GetAddress())
		p.unheardTicks.Store(downTicks)
		t.byStoreID[storeID], t.all = p, append(t.all, p)
	}
	return p
}

// Receive checks the header of a batch, and returns its sender if the contents may be used. The error is
// ErrDiskBehind.
func (t *Table) Receive(from string, batch *wire.PeerBatch) (sender *Peer, isValid bool, _ error) {
	if batch.GetFromStoreId() == t.GetStoreID() {
		return nil, false, nil // the store would answer its own answers without end
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !batch.HasJointConsensus {
		if t.tickCount >= t.releaseWarningTick {
			t.releaseWarningTick = t.tickCount + warningTicks
			t.config.Logger.Warn("ignoring a storage node whose release is too old to run beside this one; upgrade it", "address", from)
		}
		return nil, false, nil
	}
	// Such a batch is meant for the store that had this address before. It still shows where its sender is.
	if batch.GetToStoreId() != t.GetStoreID() {
		if p := t.byStoreID[batch.GetFromStoreId()]; p != nil && p.silentTicks >= downTicks {
			p.setAddress(from)
			p.neededUntilTick = t.tickCount + downTicks
		}
		return nil, false, nil
	}
	p := t.getPeer(batch.FromStoreId)
	wasLive := p.IsLive()
	if err := t.config.Identity.checkHeard(batch.Heard, p.StoreID); err != nil && t.outdatedError == nil {
		if !t.IsUnverifiedCopy() || !batch.IsCopy {
			return nil, false, err
		}
		t.outdatedError, t.failureTick = err, math.MaxInt
	}
	h := p.receiveHeader(t.config.Identity, batch)
	p.setAddress(from)
	if batch.NeedsHeartbeats {
		p.neededUntilTick = t.tickCount + downTicks
	}
	if t.receiveMovedStores(batch.MovedStores); t.outdatedError != nil {
		if h.isValid { // p is an original, or a copy that has heard every store in service
			t.failureTick = min(t.failureTick, t.tickCount+outdatedTicks)
		}
		return nil, false, nil
	}
	now := t.config.Host.Now()
	p.measured.set(readMeasurement(batch), now)
	if p.clockOffset.Store(int64(batch.WallClockMicros) - now.Microseconds()); h.isValid {
		if p.isBacklogged = p.roundTrips.observe(batch, now, t.detector.lag); batch.IsHearing && !p.isBacklogged {
			p.unheardTicks.Store(0)
		}
		t.receiveFragments(p, batch, now)
	}
	// Two unverified copies would answer each other without end, so Tick sends their headers.
	if h.needsAnswer && (!batch.IsCopy || !t.IsUnverifiedCopy()) {
		t.getOutbox(p, 0)
	}
	change := Change{Peer: p, HasLostLeaderships: h.hasRestarted, HasRecovered: (!wasLive || h.hasRestarted) && p.IsLive()}
	if change.HasRecovered {
		t.config.Logger.Info("peer is up", "address", from)
	}
	if change.HasLostLeaderships || change.HasRecovered {
		t.config.OnChange(change)
	}
	return p, h.isValid && t.updateDiskVerification(), nil
}

func (t *Table) updateDiskVerification() bool {
	switch {
	case t.IsDiskVerified():
	case t.config.IsCopy:
		t.updateCopyVerification()
	default:
		t.isDiskVerified.Store(t.tickCount >= verificationTicks || !slices.ContainsFunc(t.all, func(p *Peer) bool { return !p.HasVerifiedDisk() }))
	}
	return t.IsDiskVerified()
}

// Tick declares silent peers down, and queues heartbeats.
func (t *Table) Tick() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tickCount++
	t.detectLag(t.config.Host.Now())
	t.observeTimestamp()
	isDiskVerified := t.updateDiskVerification()
	if t.IsUnverifiedCopy() || t.RecoveringReplicaCount.Load() > 0 {
		t.contactMissingWitnesses()
	}
	for _, p := range t.all {
		if p.useCount.Load() > 0 {
			p.usedUntilTick = t.tickCount + retentionTicks
		}
		t.countSilentTick(p)
		t.tickStream(p)
		if t.tickCount < max(p.usedUntilTick, p.neededUntilTick) && (t.tickCount-p.sendTick >= heartbeatTicks || !isDiskVerified) {
			t.getOutbox(p, 0)
		}
	}
}

func (t *Table) countSilentTick(p *Peer) {
	// Heartbeats wait behind a large message, such as a relayed prepare.
	if p.silentTicks >= heartbeatTicks && p.IsLive() && !p.isBacklogged && t.config.IsReceiving != nil && t.config.IsReceiving(p.GetAddress()) {
		return
	}
	// The address at which the peer was last heard may be that of a copy of its store.
	if p.silentTicks++; p.silentTicks%addressResetTicks == downTicks {
		if store := t.info.FindStore(p.StoreID); store != nil {
			p.setAddress(store.Address)
		}
	}
	if p.unheardTicks.Add(1) == downTicks {
		if t.tickCount < p.usedUntilTick { // otherwise no region is shared, and silence is expected
			t.config.Logger.Warn("peer is down", "address", p.GetAddress())
		}
		t.config.OnChange(Change{Peer: p, HasLostLeaderships: true})
	}
}

// getOutbox returns the batch that takes a message of byteCount.
func (t *Table) getOutbox(p *Peer, byteCount int) *wire.PeerBatch {
	if len(p.outbox) == 0 {
		t.pending = append(t.pending, p)
	}
	if len(p.outbox) == 0 || p.outboxByteCount >= maxBatchBytes {
		p.outbox, p.outboxByteCount = append(p.outbox, &wire.PeerBatch{}), 0
	}
	p.outboxByteCount += byteCount
	return p.outbox[len(p.outbox)-1]
}

// QueueRaftMessage adds a message to the next Flush.
func (t *Table) QueueRaftMessage(p *Peer, message *wire.RaftMessage) {
	byteCount := 0
	for _, entry := range message.Entries {
		byteCount += len(entry.Data)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.needsStream(p, message, byteCount) {
		batch := t.getOutbox(p, byteCount)
		batch.RaftMessages = append(batch.RaftMessages, message)
		return
	}
	t.mutex.Unlock() // only the caller queues appends of this region, so they stay in order
	encoded, err := message.MarshalVT()
	t.mutex.Lock()
	if err == nil {
		p.outgoing.addAppend(message, encoded)
		t.sendFragments(p)
	}
}

// QueueSnapshotChunk adds a chunk to the next Flush, or to the stream of fragments. A repetition must pass the same pointer.
func (t *Table) QueueSnapshotChunk(p *Peer, chunk *wire.SnapshotChunk) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(chunk.Pairs) < t.config.FragmentBytes || t.info.GetClusterVersion() < clusterversion.SearchTerms {
		batch := t.getOutbox(p, len(chunk.Pairs))
		batch.SnapshotChunks = append(batch.SnapshotChunks, chunk)
		return
	}
	t.mutex.Unlock()
	encoded, err := chunk.MarshalVT()
	t.mutex.Lock()
	if err == nil {
		p.outgoing.addChunk(chunk, encoded)
		t.sendFragments(p)
	}
}

// QueueSnapshotAck adds an acknowledgement to the next Flush.
func (t *Table) QueueSnapshotAck(p *Peer, ack *wire.SnapshotAck) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batch := t.getOutbox(p, 0)
	batch.SnapshotAcks = append(batch.SnapshotAcks, ack)
}

// QueueFrozenAttempt adds the acknowledgement of a freeze to the next Flush.
func (t *Table) QueueFrozenAttempt(p *Peer, attempt *wire.MergeAttempt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batch := t.getOutbox(p, 0)
	batch.FrozenAttempts = append(batch.FrozenAttempts, attempt)
}

// SetFollowedRegions adds region ids to the next batch to each peer, but causes none.
func (t *Table) SetFollowedRegions(regionIDs map[*Peer][]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.all {
		p.followedRegionIDs = regionIDs[p]
	}
}

// QueueUnledRegion tells a follower with the next Flush that the local store does not lead a region.
func (t *Table) QueueUnledRegion(p *Peer, regionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batch := t.getOutbox(p, 0)
	batch.UnledRegionIds = append(batch.UnledRegionIds, regionID)
}

// Flush sends the queued batches.
func (t *Table) Flush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) == 0 {
		return
	}
	now, wallClock := t.config.Host.Now(), uint64(max(0, t.config.Host.WallClock().UnixMicro()))
	measurement := t.GetMeasuredTime(now)
	for _, p := range t.pending {
		for _, batch := range p.outbox {
			batch.FollowedRegionIds, p.followedRegionIDs = p.followedRegionIDs, nil
			p.writeHeader(t.config.Identity, batch, t.IsUnverifiedCopy())
			batch.IsOutdated, batch.IsRecovering = t.outdatedError != nil, t.IsRecovering()
			t.writeTimes(p, batch, now)
			measurement.writeTo(batch)
			if batch.IsCopy = t.isUnusedCopy(); p.needsAddresses {
				batch.MovedStores = t.listMovedStores()
			}
			batch.IsShedding, batch.NeedsHeartbeats, batch.WallClockMicros = t.IsShedding(), t.tickCount < p.usedUntilTick, wallClock
			t.config.Send(p.GetAddress(), &wire.Message{Body: &wire.Message_PeerBatch{PeerBatch: batch}})
		}
		clear(p.outbox)
		p.outbox, p.sendTick = p.outbox[:0], t.tickCount
	}
	t.pending = t.pending[:0]
}
