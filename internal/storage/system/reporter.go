package system

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/region"
)

const (
	// TickInterval is the period of Reporter.Tick and Directory.Tick.
	TickInterval = 100 * time.Millisecond
	// reportInterval is the period of store reports. After a change, the next is sent once the last is acknowledged.
	reportTicks    = 5
	reportInterval = reportTicks * TickInterval
	// maxReportEntryCount bounds the entries of one report, and its audited replicas. The other changes follow in later reports.
	maxReportEntryCount = 1024
	// Each report asks the system leader to check a sample of the replicas: its share of clusterAuditCount,
	// within these bounds.
	minAuditSampleSize = 8
	maxAuditSampleSize = 64
	clusterAuditCount  = 1024
	joinSampleSize     = 2
	// MaxHoldCount is the number of holds that a store reports.
	MaxHoldCount = 8
)

// ReplicaStatus is what a store knows of one of its replicas without asking it. It is immutable.
type ReplicaStatus struct {
	RegionID, ReplicaID uint64
	// Report has no leader unless the replica leads with a live quorum. It is nil while the replica is empty, or
	// once it has applied its own removal.
	Report       *wire.RegionReport
	IsLeaderless bool
	// NeedsAudit means that the replica may have been removed.
	NeedsAudit bool
	IsSmall    bool
	// StoredRegion describes the keys that the replica has, also from a partial snapshot. It is nil without any.
	StoredRegion *wire.Region

	// Of a leader:
	Route                            *wire.Route
	Hold                             *wire.FrontierHold // its oldest, or nil
	Watermark, SettledWatermark      region.Watermark
	AbsorbedIDs                      []uint64 // for which its watermarks stand too
	LiveVoterCount, TransactionCount int
}

func (s *ReplicaStatus) getName() *wire.ReplicaName {
	name := &wire.ReplicaName{RegionId: s.RegionID, ReplicaId: s.ReplicaID}
	if s.NeedsAudit || s.IsLeaderless || s.Route != nil {
		name.Start, name.Generation = s.StoredRegion.GetStart(), s.StoredRegion.GetGeneration()
	}
	return name
}

// ListHolds returns the oldest holds of the replicas.
func ListHolds(replicas []*ReplicaStatus) (holds []*wire.FrontierHold) {
	for _, replica := range replicas {
		if replica.Hold != nil {
			holds = append(holds, replica.Hold)
		}
	}
	slices.SortStableFunc(holds, func(a, b *wire.FrontierHold) int { return cmp.Compare(a.Bound, b.Bound) })
	return holds[:min(len(holds), MaxHoldCount)]
}

// StoreState is what a store reports.
type StoreState struct {
	Info *wire.ClusterInfo
	// OracleAddress is where the store's timestamp requests go, which may be newer than Info.
	OracleAddress                          string
	Timestamp                              kv.Timestamp
	IsDiskVerified, IsShedding, IsDiskFull bool
	DiskSpace                              *wire.DiskSpace // or nil
	RoundTrip                              time.Duration   // to a typical peer, or 0
	IsRecovering                           bool            // the disk is a copy, and some replica has yet to catch up
	// IsChanged means that a replica's placement has changed since the last tick.
	IsChanged    bool
	ListReplicas func() []*ReplicaStatus
	Versions     StoreVersions
}

// Reporter joins its store to the cluster, and tells the system leader about its replicas. It is not safe for
// concurrent use.
type Reporter struct {
	Record *wire.StoreRecord
	// JoinAddresses are storage nodes that may know of a newer system leader.
	JoinAddresses []string
	// FindAddress returns where a store was last heard, or else is registered.
	FindAddress func(storeID uint64) string
	Random      rand.Source
	Send        func(address string, message *wire.Message)
	// SendUnmonitored causes no pings, which spares the system leader those of every store. Monitor starts them.
	SendUnmonitored func(address string, message *wire.Message)
	Monitor         func(address string)

	tickCount, ackTick      int
	info                    *wire.ClusterInfo
	auditCursor, joinCursor int
	// hasUnsentChange is set until a report has had every changed entry. That report starts at entryCursor.
	hasUnsentChange bool
	entryCursor     int
	// unansweredTick is the tick of the first report since the last acknowledgement or report without a base, or 0.
	unansweredTick int
	// A report omits the entries that are unchanged since the report with lastID, unless lastID is 0.
	lastID, acknowledgedID uint64
	entries                map[uint64]*reportedEntry // by region id
}

type reportedEntry struct {
	*wire.RegionReport
	reportID uint64 // of the last report for which it was current
}

// Tick sends what is due.
func (r *Reporter) Tick(state StoreState) {
	info := state.Info
	if info.SystemTerm != r.info.GetSystemTerm() {
		r.lastID, r.acknowledgedID = 0, 0 // the new leader has no base
	}
	r.tickCount++
	isDue := r.tickCount%reportTicks == 0
	r.hasUnsentChange = r.hasUnsentChange || state.IsChanged || info != r.info
	r.info = info
	record := info.FindStore(r.Record.Id)
	isJoined := record != nil && record.Address == r.Record.Address && record.Zone == r.Record.Zone && record.State != wire.StoreRecord_REPLACED
	// Reports are acknowledged, unless the node has lost track of the system leader.
	isInfoStale := r.acknowledgedID != r.lastID && r.tickCount-r.ackTick > reportTicks || state.OracleAddress != info.SystemLeaderAddress
	// A store that still leads a system region which has moved away acknowledges its own reports.
	isAbandoned := func(replica *ReplicaStatus) bool {
		return replica.RegionID == wire.SystemRegionID && replica.NeedsAudit
	}
	if !isJoined || isDue && (isInfoStale || info.SystemLeaderAddress == r.Record.Address && slices.ContainsFunc(state.ListReplicas(), isAbandoned)) {
		r.requestClusterInfo(state.OracleAddress)
	}
	switch {
	case !isJoined && info.ClusterId != 0 && state.IsDiskVerified:
		join := &wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: r.Record}}
		r.Send(info.SystemLeaderAddress, &wire.Message{Body: &wire.Message_SystemRequest{SystemRequest: join}})
	case !isJoined:
	case isDue || r.hasUnsentChange && r.acknowledgedID == r.lastID:
		send := r.Send
		if r.lastID != 0 && r.acknowledgedID == r.lastID {
			send = r.SendUnmonitored
		}
		send(info.SystemLeaderAddress, &wire.Message{Body: &wire.Message_StoreReport{StoreReport: r.newStoreReport(state)}})
	case r.acknowledgedID != r.lastID:
		r.Monitor(info.SystemLeaderAddress) // so that the next report has a relay if it needs one
	}
}

// ReceiveAck takes the answer to a report.
func (r *Reporter) ReceiveAck(ack *wire.ReportAck) {
	r.acknowledgedID, r.ackTick, r.unansweredTick = ack.GetReportId(), r.tickCount, 0
}

// requestClusterInfo asks only a sample of the join addresses, which may list every node: all nodes ask at
// once when the system leader fails.
func (r *Reporter) requestClusterInfo(oracleAddress string) {
	addresses := []string{oracleAddress}
	for range min(len(r.JoinAddresses), joinSampleSize) {
		r.joinCursor = (r.joinCursor + 1) % len(r.JoinAddresses)
		addresses = append(addresses, r.JoinAddresses[r.joinCursor])
	}
	if len(r.JoinAddresses) > joinSampleSize {
		addresses = append(addresses, r.JoinAddresses[0]) // on which a cluster is bootstrapped
	}
	for _, replica := range r.info.SystemRegion.GetReplicas() {
		addresses = append(addresses, r.FindAddress(replica.StoreId))
	}
	if stores := r.info.Stores; len(stores) > 0 {
		addresses = append(addresses, r.FindAddress(stores[r.Random.Uint64()%uint64(len(stores))].Id))
	}
	for _, address := range addresses {
		r.Send(address, &wire.Message{RequestId: 1, Body: &wire.Message_ClusterInfoRequest{ClusterInfoRequest: &wire.ClusterInfoRequest{}}})
	}
}

func (r *Reporter) newStoreReport(state StoreState) *wire.StoreReport {
	replicas := state.ListReplicas()
	count := len(replicas)
	report := &wire.StoreReport{
		StoreId: r.Record.Id, InfoTerm: r.info.SystemTerm, InfoVersion: r.info.Version, IsShedding: state.IsShedding, IsDiskFull: state.IsDiskFull, DiskSpace: state.DiskSpace,
		ResolvedTimestamp: state.Timestamp, ReplicaCount: uint32(count), Holds: ListHolds(replicas), IsDiskUnverified: !state.IsDiskVerified || state.IsRecovering,
		RequiredVersion: uint32(state.Versions.Required), MaxVersion: uint32(state.Versions.Limit.MaxVersion), OlderProcessAddress: state.Versions.Limit.Address,
		RoundTripMicros: uint32(state.RoundTrip.Microseconds()),
	}
	r.startReport(report)
	auditSampleSize := min(max(clusterAuditCount/max(r.info.CountActiveStores(), 1), minAuditSampleSize), maxAuditSampleSize)
	r.auditCursor = (r.auditCursor + auditSampleSize) % max(count, 1)
	for offset := range count {
		index := (r.entryCursor + offset) % count
		replica := replicas[index]
		isAudited := replica.NeedsAudit || replica.IsLeaderless || (index+count-r.auditCursor)%count < auditSampleSize
		if isAudited && len(report.AuditedReplicas) < maxReportEntryCount {
			report.AuditedReplicas = append(report.AuditedReplicas, replica.getName())
		}
		if replica.Report != nil && (replica.Report.LeaderStoreId != 0 || replica.IsLeaderless) {
			r.addEntry(report, replica.Report)
		}
	}
	if count > maxReportEntryCount {
		r.entryCursor = (r.entryCursor + maxReportEntryCount) % count
	}
	r.finishReport(report)
	return report
}

// startReport drops the base once the system leader seems to lack it. Starting again costs more with more replicas, and
// a busy leader would only get busier, so the timeout grows with their number.
func (r *Reporter) startReport(report *wire.StoreReport) {
	timeoutTicks := reportTicks * (1 + int(report.ReplicaCount)/maxReportEntryCount)
	if r.unansweredTick == 0 || r.tickCount-r.unansweredTick < timeoutTicks {
		report.BaseId = r.lastID
	}
	if report.BaseId == 0 {
		r.entries, r.unansweredTick = map[uint64]*reportedEntry{}, 0
	}
	report.Id = r.Random.Uint64() | 1
	r.lastID, r.hasUnsentChange, r.unansweredTick = report.Id, false, cmp.Or(r.unansweredTick, r.tickCount)
}

// addEntry adds entry to report, unless the report's base has an equal entry, or the report is full.
func (r *Reporter) addEntry(report *wire.StoreReport, entry *wire.RegionReport) {
	old := r.entries[entry.Region.Id]
	isChanged := old == nil || !hasSamePlacement(entry, old.RegionReport) || entry.ByteCount != old.ByteCount || entry.WritesPerSecond != old.WritesPerSecond
	if isChanged && len(report.Regions) < maxReportEntryCount {
		r.entries[entry.Region.Id] = &reportedEntry{entry, report.Id}
		report.Regions = append(report.Regions, entry)
		return
	}
	r.hasUnsentChange = r.hasUnsentChange || isChanged
	if old != nil {
		old.reportID = report.Id
	}
}

func (r *Reporter) finishReport(report *wire.StoreReport) {
	for regionID, entry := range r.entries {
		if entry.reportID != report.Id {
			delete(r.entries, regionID)
			report.RemovedRegionIds = append(report.RemovedRegionIds, regionID)
		}
	}
	slices.Sort(report.RemovedRegionIds)
}

// hasSamePlacement reports whether two entries of one region differ at most in size and load.
func hasSamePlacement(a, b *wire.RegionReport) bool {
	return a.Region.GetGeneration() == b.Region.GetGeneration() && a.LeaderStoreId == b.LeaderStoreId && a.Term == b.Term &&
		a.IsChanging == b.IsChanging && a.IsPinned == b.IsPinned && a.IsLeaderPin == b.IsLeaderPin && a.HasManualStart == b.HasManualStart &&
		a.HasLegacyRequests == b.HasLegacyRequests && slices.Equal(a.LaggingStoreIds, b.LaggingStoreIds)
}

// HasSamePlacement reports whether two statuses of one region differ at most in their figures.
func (s *ReplicaStatus) HasSamePlacement(other *ReplicaStatus) bool {
	return s.ReplicaID == other.ReplicaID && s.IsLeaderless == other.IsLeaderless && (s.Report == nil) == (other.Report == nil) &&
		(s.Report == nil || hasSamePlacement(s.Report, other.Report))
}
