package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

const (
	// reportInterval is the period of store reports. After a change, one is sent within changeReportInterval.
	reportInterval       = 500 * time.Millisecond
	changeReportInterval = 100 * time.Millisecond
	// Each report asks the system leader to check a sample of the followers: its share of clusterAuditCount,
	// within these bounds.
	minAuditSampleSize     = 8
	maxAuditSampleSize     = 64
	clusterAuditCount      = 1024
	joinSampleSize         = 2
	reportedHoldCount      = 8
	abandonedLeaderTimeout = 3 * time.Second
)

// reporter paces what the node tells the system leader.
type reporter struct {
	isChanged   bool
	auditCursor int
	joinCursor  int
	isDiskFull  atomic.Bool

	// A report omits the unchanged entries if the one before it was acknowledged.
	lastID, acknowledgedID uint64
	ackTime                time.Duration
	entries                map[uint64]*reportedEntry // by region id
}

type reportedEntry struct {
	*wire.RegionReport
	reportID uint64 // of the last report for which it was current
}

func (n *Node) loadClusterInfo() {
	n.info = &wire.ClusterInfo{}
	if !n.disk.Load(keys.ClusterInfo, n.info) {
		return
	}
	n.oracle.SetClusterInfo(n.info)
	// An old disk does not know which stores it has shared regions with since, so it asks them all.
	for _, store := range n.info.Stores {
		if store.Id != n.getStoreID() && store.State != wire.StoreRecord_REPLACED {
			n.keepPeer(n.getPeer(store.Id))
		}
	}
}

func (n *Node) getOwnRecord() *wire.StoreRecord {
	return &wire.StoreRecord{Id: n.getStoreID(), Address: n.config.Address, Zone: n.config.Zone}
}

// bootstrap creates the system region and one region for all keys, each with this store as its only
// replica. Placement adds the others before the oracle issues its first timestamp.
func (n *Node) bootstrap(request *wire.Bootstrap) *wire.Failure {
	if n.info.ClusterId != 0 {
		return wire.NewFailure(wire.Failure_INVALID, "store at %s already belongs to cluster %016x", n.config.Address, n.info.ClusterId)
	}
	if factor := request.GetReplicationFactor(); factor != 1 && factor != 3 && factor != 5 {
		return wire.NewFailure(wire.Failure_INVALID, "replication factor is %d; it must be 1, 3 or 5", factor)
	}
	newRegion := func(id uint64, span kv.Span) *wire.RegionState {
		return &wire.RegionState{Region: &wire.Region{
			Id: id, Start: span.Start, End: span.End, Generation: 1,
			Replicas: []*wire.Replica{{Id: 1, StoreId: n.getStoreID()}}, NextReplicaId: 2,
		}}
	}
	system := n.createRegion(newRegion(wire.SystemRegionID, kv.Span{}), nil, &wire.SystemState{
		ClusterId: n.newRandomID(), ReplicationFactor: request.ReplicationFactor, Version: 1,
		NextRegionId: wire.SystemRegionID + 2, Stores: []*wire.StoreRecord{n.getOwnRecord()},
	})
	n.createRegion(newRegion(wire.SystemRegionID+1, kv.Span{Start: []byte{0}, End: kv.MaxKey}), nil, nil)
	n.receiveClusterInfo(system.newClusterInfo())
	n.logger.Info("cluster created", "cluster", formatStoreID(n.info.ClusterId), "replication_factor", request.ReplicationFactor)
	return nil
}

func (r *replica) newClusterInfo() *wire.ClusterInfo {
	system := r.state.System
	return &wire.ClusterInfo{
		ClusterId: system.ClusterId, SystemTerm: r.term, Version: system.Version + r.state.Region.Generation,
		SystemLeaderAddress: r.node.config.Address, SystemRegion: r.state.Region, Stores: system.Stores,
		ReplicationFactor: system.ReplicationFactor, IsFormed: system.IsFormed, GarbageHolds: system.GarbageHolds,
	}
}

func (n *Node) receiveClusterInfo(info *wire.ClusterInfo) {
	if info.GetClusterId() == 0 || n.info.ClusterId != 0 && info.ClusterId != n.info.ClusterId || !info.IsNewer(n.info) {
		return
	}
	if info.SystemTerm != n.info.SystemTerm {
		n.reporter.lastID = 0 // the new leader has no base
	}
	n.info, n.reporter.isChanged = info, true
	n.disk.Put(keys.ClusterInfo, info)
	n.oracle.SetClusterInfo(info)
	for _, p := range n.peers.all {
		if store := info.FindStore(p.StoreID); store != nil && !p.IsLive() {
			p.Address = store.Address
		}
	}
	for _, address := range n.publisher.GetFollowerAddresses() {
		n.sendClusterInfo(address)
	}
}

func (n *Node) sendClusterInfo(address string) {
	n.send(address, &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: n.info}})
}

// callSystem sends a request to the system leader once. onDone may be nil.
func (n *Node) callSystem(request *wire.SystemRequest, onDone func(value uint64)) {
	n.call([]string{n.info.SystemLeaderAddress}, &wire.Message{Body: &wire.Message_SystemRequest{SystemRequest: request}}, func(answer *wire.Message) {
		if onDone != nil {
			onDone(answer.GetDone().GetValue())
		}
	})
}

// SetDiskFull tells placement whether the store lacks the space for more replicas. Any task may call it.
func (n *Node) SetDiskFull(isFull bool) { n.reporter.isDiskFull.Store(isFull) }

func (n *Node) tickReporter() {
	if !n.isDue(changeReportInterval) {
		return
	}
	own, record := n.getOwnRecord(), n.info.FindStore(n.getStoreID())
	isJoined := record != nil && record.Address == own.Address && record.Zone == own.Zone && record.State != wire.StoreRecord_REPLACED
	// Reports are acknowledged, unless the node has lost track of the system leader. The oracle's client
	// follows hints, so it may have found a leader that the info does not name.
	isInfoStale := n.reporter.acknowledgedID != n.reporter.lastID && n.now-n.reporter.ackTime > reportInterval ||
		n.oracle.GetLeaderAddress() != n.info.SystemLeaderAddress
	if !isJoined || isInfoStale && n.isDue(reportInterval) {
		n.requestClusterInfo()
	}
	if !isJoined && n.info.ClusterId != 0 && n.checkVouched() {
		n.callSystem(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: own}}, nil)
	}
	if isJoined && (n.reporter.isChanged || n.isDue(reportInterval)) {
		n.reporter.isChanged = false
		report := n.newStoreReport()
		n.sendForReport(n.info.SystemLeaderAddress, report, &wire.Message{Body: &wire.Message_StoreReport{StoreReport: report}})
	} else if isJoined && n.reporter.acknowledgedID != n.reporter.lastID && n.info.SystemLeaderAddress != n.config.Address {
		n.config.Mesh.Send(n.info.SystemLeaderAddress) // starts monitoring, so that the next report has a relay if it needs one
	}
}

func (n *Node) receiveReportAck(ack *wire.ReportAck) {
	n.reporter.acknowledgedID, n.reporter.ackTime = ack.GetReportId(), n.now
	n.observeOracle(ack.GetOracle())
}

// requestClusterInfo asks only a sample of the join addresses, which may list every node: all nodes ask at
// once when the system leader fails.
func (n *Node) requestClusterInfo() {
	addresses, joinAddresses := []string{n.oracle.GetLeaderAddress()}, n.config.JoinAddresses
	for range min(len(joinAddresses), joinSampleSize) {
		n.reporter.joinCursor = (n.reporter.joinCursor + 1) % len(joinAddresses)
		addresses = append(addresses, joinAddresses[n.reporter.joinCursor])
	}
	if len(joinAddresses) > joinSampleSize {
		addresses = append(addresses, joinAddresses[0]) // on which a cluster is bootstrapped
	}
	for _, replica := range n.info.SystemRegion.GetReplicas() {
		addresses = append(addresses, n.info.FindStore(replica.StoreId).GetAddress())
	}
	if stores := n.info.Stores; len(stores) > 0 {
		addresses = append(addresses, stores[n.host.Uint64()%uint64(len(stores))].Address)
	}
	for _, address := range addresses {
		n.send(address, &wire.Message{RequestId: n.newRequestID(), Body: &wire.Message_ClusterInfoRequest{ClusterInfoRequest: &wire.ClusterInfoRequest{}}})
	}
}

// isAbandonedLeader reports whether no quorum has followed this leader for long, as when the region has
// moved to other stores without it. No other leader may be destroyed: its followers would see a live
// store, and start no election.
func (r *replica) isAbandonedLeader() bool {
	return r.role == raft.StateLeader && r.node.now-r.electionTime > abandonedLeaderTimeout &&
		(r.leader == nil || !r.leader.isClosed(r.node.getTimestampBefore(abandonedLeaderTimeout)))
}

func (n *Node) newStoreReport() *wire.StoreReport {
	report := &wire.StoreReport{
		StoreId: n.getStoreID(), InfoTerm: n.info.SystemTerm, InfoVersion: n.info.Version, IsDiskSlow: n.isSheddingLeaders(),
		ResolvedTimestamp: n.publisher.GetStamp().Timestamp, ReplicaCount: uint32(len(n.replicas.all)), IsDiskFull: n.reporter.isDiskFull.Load(),
	}
	n.reporter.startReport(report, n.newRequestID())
	holds := n.publisher.GetHolds()
	for _, hold := range holds[:min(len(holds), reportedHoldCount)] {
		report.Holds = append(report.Holds, &wire.Hold{Bound: hold.Bound, Reason: hold.Reason, RegionId: hold.RegionId, TransactionId: hold.TransactionId})
	}
	count := len(n.replicas.all)
	auditSampleSize := min(max(clusterAuditCount/max(n.countActiveStores(), 1), minAuditSampleSize), maxAuditSampleSize)
	n.reporter.auditCursor = (n.reporter.auditCursor + auditSampleSize) % max(count, 1)
	for index, r := range n.replicas.all {
		isLeading := r.leader != nil && r.hasLiveQuorum()
		isRemoved := r.state != nil && r.findMemberByID(r.id) == nil
		isLeaderless := !isLeading && r.leaderPeer == nil
		isSampled := (index+count-n.reporter.auditCursor)%count < auditSampleSize
		if r.role != raft.StateLeader && (isRemoved || isLeaderless || r.needsAudit || isSampled) || r.isAbandonedLeader() {
			r.needsAudit = false
			report.AuditedReplicas = append(report.AuditedReplicas, &wire.ReplicaName{RegionId: r.regionID, ReplicaId: r.id})
		}
		if r.state == nil || isRemoved || !isLeading && !isLeaderless {
			continue
		}
		entry := &wire.RegionReport{Region: r.state.Region, Term: r.term, ByteCount: r.state.GetByteCount(), IsPinned: n.now < r.pinnedUntil}
		if isLeading {
			entry.LeaderStoreId, entry.WritesPerSecond = n.getStoreID(), float32(r.load.writesPerSecond)
			entry.IsChanging = r.operation != nil || r.leader.split != nil
		}
		n.reporter.addEntry(report, entry)
	}
	n.reporter.finishReport(report)
	return report
}

func (r *reporter) startReport(report *wire.StoreReport, id uint64) {
	if r.acknowledgedID == r.lastID {
		report.BaseId = r.lastID
	}
	if report.BaseId == 0 {
		r.entries = map[uint64]*reportedEntry{}
	}
	report.Id, r.lastID = id, id
}

// addEntry adds entry to report, unless the report's base has an equal one.
func (r *reporter) addEntry(report *wire.StoreReport, entry *wire.RegionReport) {
	if old := r.entries[entry.Region.Id]; old != nil && hasSamePlacement(entry, old.RegionReport) &&
		entry.ByteCount == old.ByteCount && entry.WritesPerSecond == old.WritesPerSecond {
		old.reportID = report.Id
		return
	}
	r.entries[entry.Region.Id] = &reportedEntry{entry, report.Id}
	report.Regions = append(report.Regions, entry)
}

func (r *reporter) finishReport(report *wire.StoreReport) {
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
		a.IsChanging == b.IsChanging && a.IsPinned == b.IsPinned
}

func (n *Node) countActiveStores() int {
	count := 0
	for _, store := range n.info.Stores {
		if store.State == wire.StoreRecord_ACTIVE {
			count++
		}
	}
	return count
}
