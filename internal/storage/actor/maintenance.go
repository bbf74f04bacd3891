package actor

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/system"
)

const (
	// A replica looks after itself every maintenanceInterval while it has recent commits, and otherwise every
	// idleMaintenanceInterval.
	maintenanceInterval     = time.Second
	idleMaintenanceInterval = 5 * time.Second
	// maxRegionHistoryBytes lets the history hold the largest transaction.
	maxRegionHistoryBytes = 2 * kv.MaxTransactionBytes
	// maxUncountedHistoryBytes is how far the history may grow between two calls of trimHistory.
	maxUncountedHistoryBytes = 2 << 20
	// With minMiddleKeyBucketCount buckets, one of them starts near the middle of the region.
	minMiddleKeyBucketCount = 8
	// minHoldAge is the age from which a lock is reported. Short ones are normal.
	minHoldAge = 150 * time.Millisecond
)

// maintenance is the state of a replica's periodic work.
type maintenance struct {
	dueTime          time.Duration
	loadWindowTime   time.Duration // when the current one began
	busyTime         time.Duration // of the handler, since loadWindowTime
	historyByteCount int           // as counted in Table.historyByteCount
	auditUntil       time.Duration // it may have been removed
	sweep            *sweep        // or nil
}

// resetMaintenance precedes a change of the replica's state to another.
func (a *actor) resetMaintenance() {
	m := &a.maintenance
	a.table.historyByteCount.Add(int64(-m.historyByteCount))
	a.endSweep()
	// Regions start together, and would otherwise always be due together.
	*m = maintenance{dueTime: a.now + time.Duration(a.Uint64()%uint64(maintenanceInterval)), loadWindowTime: a.now}
	a.WakeBy(m.dueTime)
}

func (a *actor) markActive() {
	m := &a.maintenance
	m.dueTime = min(m.dueTime, a.now+maintenanceInterval)
	a.WakeBy(m.dueTime)
}

func (a *actor) requestAudit() {
	if a.replica != nil {
		a.maintenance.auditUntil, a.isStatusChanged = a.now+maintenanceInterval, true
	}
}

func (a *actor) tickMaintenance() {
	m, state := &a.maintenance, a.replica.State
	if a.advanceSweep(); a.now < m.dueTime {
		a.WakeBy(m.dueTime)
		return
	}
	m.dueTime, a.isStatusChanged = a.now+idleMaintenanceInterval, true
	if a.WakeBy(m.dueTime); state == nil {
		return
	}
	isActive := a.leader != nil && a.replica.RepeatCommitIndex()
	if a.regionID != wire.SystemRegionID {
		if millis := state.Applied.MaxRequestMillis; millis > a.table.maxRequestMillis.Load() {
			a.table.maxRequestMillis.Store(millis) // a race loses a value only until its next maintenance
		}
		a.trimHistory()
		a.checkLoad()
		if l := a.leader; l != nil {
			isActive = l.checkSize() || isActive
			isActive = l.collect() || isActive || l.transactions.GetTransactionCount() > 0 || !l.HasLiveQuorum()
			l.splitRecords()
		}
	}
	if isActive || m.historyByteCount > 0 || !state.Load.IsIdle() || m.sweep != nil {
		a.markActive()
	}
}

// trimGrownHistory follows each entry. Large commits would otherwise exceed Tuning.MaxHistoryBytes by the writes of a maintenanceInterval.
func (a *actor) trimGrownHistory() {
	if a.regionID != wire.SystemRegionID && a.replica.State.History.GetByteCount() > a.maintenance.historyByteCount+maxUncountedHistoryBytes {
		a.trimHistory()
	}
}

func (a *actor) trimHistory() {
	t, m, history := a.table, &a.maintenance, a.replica.State.History
	maxBytes := maxRegionHistoryBytes
	if t.historyByteCount.Load() > int64(t.Tuning.MaxHistoryBytes) {
		maxBytes = history.GetByteCount() / 2
	}
	history.Trim(t.Clock.GetTimestampBefore(t.Tuning.HistoryRetention), maxBytes)
	t.historyByteCount.Add(int64(history.GetByteCount() - m.historyByteCount))
	m.historyByteCount = history.GetByteCount()
}

// publishStatus tells the rest of the store about the replica.
func (a *actor) publishStatus() {
	var status *system.ReplicaStatus
	if a.isStatusChanged = false; a.replica != nil {
		status = a.newStatus()
	}
	if old := a.status.Swap(status); old == nil || status == nil || !status.HasSamePlacement(old) {
		a.table.OnPlacementChange()
	}
}

func (a *actor) newStatus() *system.ReplicaStatus {
	r, l := a.replica, a.leader
	isLeading := l != nil && r.HasLiveQuorum()
	isRemoved := r.State != nil && !r.IsMember(r.ID)
	status := &system.ReplicaStatus{
		RegionID: a.regionID, ReplicaID: r.ID, IsLeaderless: !isLeading && r.LeaderPeer == nil,
		NeedsAudit: isRemoved || a.now < a.maintenance.auditUntil || r.IsLeader() && !r.HasRespondingQuorum(),
	}
	status.StoredRegion = a.getStoredRegion()
	if r.State == nil || isRemoved {
		return status
	}
	status.IsSmall = a.isSmall()
	status.Report = &wire.RegionReport{Region: r.State.Region, Term: r.Term, ByteCount: r.State.GetByteCount(), HasManualStart: r.State.HasManualStart}
	status.Report.IsPinned, status.Report.IsLeaderPin = describePin(r.State, a.table.Host.WallClock())
	if l != nil {
		status.LiveVoterCount, status.TransactionCount = len(r.GetVoterPeers())-len(r.ListLaggingVoters()), l.transactions.GetTransactionCount()
	}
	if l != nil && l.system == nil {
		watermark, hold := l.computeWatermark()
		status.Watermark, status.SettledWatermark = l.state.LimitWatermark(watermark)
		status.Hold, status.AbsorbedIDs = hold, r.State.AbsorbedIDs
	}
	if isLeading {
		report := status.Report
		report.LeaderStoreId, report.WritesPerSecond = a.table.Peers.GetStoreID(), float32(r.State.Load.WritesPerSecond)
		report.IsChanging = r.HasOperation() || l.isResizing() || !r.IsRemovalSettled()
		report.LaggingStoreIds, report.HasLegacyRequests = r.ListLaggingVoters(), l.hasLegacyRequests()
		if len(r.State.Buckets) >= minMiddleKeyBucketCount {
			report.MiddleKey = r.State.FindMiddleBucketKey()
		}
	}
	if isLeading && l.system == nil {
		status.Route = &wire.Route{Region: r.State.Region, Term: r.Term, MaxLegacyRequestMillis: r.State.Applied.MaxLegacyRequestMillis, AcceptsParticipantCount: true}
		status.Report.MaxLegacyRequestMillis = new(r.State.Applied.MaxLegacyRequestMillis)
	}
	return status
}

// computeWatermark returns how far the region's own log has resolved, and what has kept reads waiting for a while, if anything.
func (l *leader) computeWatermark() (_ region.Watermark, hold *wire.FrontierHold) {
	var watermark kv.Timestamp
	clock := l.table.Clock
	if watermark = clock.GetStamp().GetTimestamp(); !l.closed.IsConfirmed(clock.GetRequiredConfirmation(watermark)) {
		watermark = l.closed.GetConfirmed()
	}
	id, lowerBound, isInDoubt := l.transactions.GetOldest()
	switch oldBound := clock.GetTimestampBefore(minHoldAge); {
	case !l.HasLiveQuorum():
		hold = &wire.FrontierHold{Reason: wire.FrontierHold_NO_QUORUM, Bound: min(l.closed.GetConfirmed(), lowerBound), RegionId: l.regionID}
	case isInDoubt && lowerBound < oldBound:
		hold = &wire.FrontierHold{Reason: wire.FrontierHold_LOCK, Bound: lowerBound, RegionId: l.regionID, TransactionId: wire.NewTransactionID(id)}
	case l.leaving.blocks(kv.KeySpace, oldBound):
		hold = &wire.FrontierHold{Reason: l.leaving.reason, Bound: l.leaving.lowerBound, RegionId: l.regionID}
	}
	minSnapshot, recentBound := l.transactions.GetRecentLowerBound()
	return region.Watermark{Timestamp: min(watermark, lowerBound), PartialTimestamp: min(watermark, recentBound), MinSnapshot: minSnapshot}, hold
}
