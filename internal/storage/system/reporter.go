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
	// reportInterval is the period of store reports. After a change, one is sent with the next tick.
	reportTicks    = 5
	reportInterval = reportTicks * TickInterval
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

	// Of a leader:
	Route                            *wire.Route
	Hold                             *wire.FrontierHold // its oldest, or nil
	Watermark, SettledWatermark      region.Watermark
	LiveVoterCount, TransactionCount int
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
	IsRecovering                           bool // the disk is a copy, and some replica has yet to catch up
	// IsChanged means that a replica's placement has changed since the last tick.
	IsChanged    bool
	ListReplicas func() []*ReplicaStatus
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
	// A report omits the unchanged entries if the one before it was acknowledged.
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
		r.lastID = 0 // the new leader has no base
	}
	r.tickCount++
	isChanged, isDue := state.IsChanged || info != r.info, r.tickCount%reportTicks == 0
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
	case isChanged || isDue:
		report, send := r.newStoreReport(state), r.Send
		if report.BaseId != 0 { // which shows that the last exchange worked
			send = r.SendUnmonitored
		}
		send(info.SystemLeaderAddress, &wire.Message{Body: &wire.Message_StoreReport{StoreReport: report}})
	case r.acknowledgedID != r.lastID:
		r.Monitor(info.SystemLeaderAddress) // so that the next report has a relay if it needs one
	}
}

// ReceiveAck takes the answer to a report.
func (r *Reporter) ReceiveAck(ack *wire.ReportAck) {
	r.acknowledgedID, r.ackTick = ack.GetReportId(), r.tickCount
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
		StoreId: r.Record.Id, InfoTerm: r.info.SystemTerm, InfoVersion: r.info.Version, IsShedding: state.IsShedding, IsDiskFull: state.IsDiskFull,
		ResolvedTimestamp: state.Timestamp, ReplicaCount: uint32(count), Holds: ListHolds(replicas), IsDiskUnverified: !state.IsDiskVerified || state.IsRecovering,
	}
	r.startReport(report, r.Random.Uint64()|1)
	auditSampleSize := min(max(clusterAuditCount/max(r.info.CountActiveStores(), 1), minAuditSampleSize), maxAuditSampleSize)
	r.auditCursor = (r.auditCursor + auditSampleSize) % max(count, 1)
	for index, replica := range replicas {
		if replica.NeedsAudit || replica.IsLeaderless || (index+count-r.auditCursor)%count < auditSampleSize {
			report.AuditedReplicas = append(report.AuditedReplicas, &wire.ReplicaName{RegionId: replica.RegionID, ReplicaId: replica.ReplicaID})
		}
		if replica.Report != nil && (replica.Report.LeaderStoreId != 0 || replica.IsLeaderless) {
			r.addEntry(report, replica.Report)
		}
	}
	r.finishReport(report)
	return report
}

func (r *Reporter) startReport(report *wire.StoreReport, id uint64) {
	if r.acknowledgedID == r.lastID {
		report.BaseId = r.lastID
	}
	if report.BaseId == 0 {
		r.entries = map[uint64]*reportedEntry{}
	}
	report.Id, r.lastID = id, id
}

// addEntry adds entry to report, unless the report's base has an equal one.
func (r *Reporter) addEntry(report *wire.StoreReport, entry *wire.RegionReport) {
	if old := r.entries[entry.Region.Id]; old != nil && hasSamePlacement(entry, old.RegionReport) &&
		entry.ByteCount == old.ByteCount && entry.WritesPerSecond == old.WritesPerSecond {
		old.reportID = report.Id
		return
	}
	r.entries[entry.Region.Id] = &reportedEntry{entry, report.Id}
	report.Regions = append(report.Regions, entry)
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
		a.IsChanging == b.IsChanging && a.IsPinned == b.IsPinned && a.IsLeaderPin == b.IsLeaderPin && slices.Equal(a.LaggingStoreIds, b.LaggingStoreIds)
}

// HasSamePlacement reports whether two statuses of one region differ at most in their figures.
func (s *ReplicaStatus) HasSamePlacement(other *ReplicaStatus) bool {
	return s.ReplicaID == other.ReplicaID && s.IsLeaderless == other.IsLeaderless && (s.Report == nil) == (other.Report == nil) &&
		(s.Report == nil || hasSamePlacement(s.Report, other.Report))
}
