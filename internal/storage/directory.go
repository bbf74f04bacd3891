package storage

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/wire"
)

const (
	// reportTimeout is the silence after which a store's report no longer shows who leads. A new system
	// leader collects reports for as long before it plans.
	reportTimeout = 3 * reportInterval
	planInterval  = 200 * time.Millisecond
)

// directory is the system leader's picture of the cluster, rebuilt from store reports in each term.
// Servers route by the feed instead, so no commit or push waits for it.
type directory struct {
	*leader
	planner   *placement.Planner
	startTime time.Duration
	reports   map[uint64]receivedReport // by store id
	// regions holds the best report of each region: the newest descriptor, and then a live leader.
	regions map[uint64]*wire.RegionReport
	// settledRegions are the descriptors as of the plan before the last. Removal notices use these, so
	// that a removed replica still votes until the others have surely heard of its removal.
	settledRegions map[uint64]*wire.RegionReport
}

type receivedReport struct {
	*wire.StoreReport
	time time.Duration
}

func newDirectory(l *leader) *directory {
	return &directory{
		leader: l, planner: placement.New(l.node.tuning.Placement), startTime: l.node.now,
		reports: map[uint64]receivedReport{}, regions: map[uint64]*wire.RegionReport{},
	}
}

func (d *directory) receiveReport(from string, report *wire.StoreReport) {
	n := d.node
	d.reports[report.GetStoreId()] = receivedReport{report, n.now}
	if n.info.IsNewer(&wire.ClusterInfo{SystemTerm: report.GetInfoTerm(), Version: report.GetInfoVersion()}) {
		n.sendClusterInfo(from)
	}
	notice := &wire.RemovalNotice{}
	for _, name := range report.GetAuditedReplicas() {
		descriptor := d.settledRegions[name.RegionId].GetRegion()
		if name.ReplicaId < descriptor.GetNextReplicaId() && descriptor.FindReplica(report.StoreId).GetId() != name.ReplicaId {
			notice.Replicas = append(notice.Replicas, name)
		}
	}
	if len(notice.Replicas) > 0 {
		n.send(from, &wire.Message{Body: &wire.Message_RemovalNotice{RemovalNotice: notice}})
	}
}

func (d *directory) getSilence(storeID uint64) time.Duration {
	return d.node.now - max(d.reports[storeID].time, d.startTime)
}

// mergeReports returns every known region: the system region, then by start key.
func (d *directory) mergeReports() []*wire.RegionReport {
	merged := make(map[uint64]*wire.RegionReport, len(d.regions))
	for _, store := range d.state.System.Stores {
		if d.getSilence(store.Id) > reportTimeout {
			continue
		}
		for _, entry := range d.reports[store.Id].GetRegions() {
			if best := merged[entry.Region.GetId()]; best == nil || isBetterReport(entry, best) {
				merged[entry.Region.GetId()] = entry
			}
		}
	}
	for id, old := range d.regions {
		if merged[id].GetRegion().GetGeneration() < old.Region.GetGeneration() {
			merged[id] = &wire.RegionReport{Region: old.Region, Term: old.Term, ByteCount: old.ByteCount}
		}
	}
	d.regions = merged
	return slices.SortedFunc(maps.Values(merged), func(a, b *wire.RegionReport) int {
		return bytes.Compare(a.Region.GetStart(), b.Region.GetStart())
	})
}

func isBetterReport(entry, best *wire.RegionReport) bool {
	if generation := entry.Region.GetGeneration(); generation != best.Region.GetGeneration() {
		return generation > best.Region.GetGeneration()
	}
	return entry.LeaderStoreId != 0 && (best.LeaderStoreId == 0 || entry.Term > best.Term)
}

func (d *directory) tick() {
	n, system := d.node, d.state.System
	if !n.isDue(planInterval) || system.IsFormed && n.now-d.startTime < reportTimeout {
		return
	}
	d.settledRegions = d.regions
	view := placement.View{Now: n.now, ReplicationFactor: int(system.ReplicationFactor), Regions: d.mergeReports()}
	for _, store := range system.Stores {
		report := d.reports[store.Id]
		view.Stores = append(view.Stores, placement.Store{
			Record: store, Silence: d.getSilence(store.Id), IsDiskSlow: report.GetIsDiskSlow(),
			IsDiskFull: report.GetIsDiskFull() && system.IsFormed, // the first regions are empty
		})
	}
	for _, operation := range d.planner.Plan(view) {
		address := n.info.FindStore(d.regions[operation.RegionId].GetLeaderStoreId()).GetAddress()
		n.send(address, &wire.Message{Body: &wire.Message_Operation{Operation: operation}})
	}
	isUnderReplicated := func(entry *wire.RegionReport) bool {
		replicas := entry.Region.Replicas
		return len(replicas) < view.ReplicationFactor || slices.ContainsFunc(replicas, (*wire.Replica).GetIsLearner)
	}
	if !system.IsFormed && len(view.Regions) > 1 && !slices.ContainsFunc(view.Regions, isUnderReplicated) {
		d.proposeRequest(&wire.SystemRequest{Change: &wire.SystemRequest_MarkFormed{MarkFormed: true}}, nil)
	}
}

func (d *directory) getStatus(timestamp kv.Timestamp) *wire.Status {
	status := &wire.Status{Info: d.node.info, Timestamp: timestamp, Regions: d.mergeReports()}
	for _, store := range d.state.System.Stores {
		entry := &wire.StoreStatus{Record: store, SilenceMillis: uint64(d.getSilence(store.Id).Milliseconds())}
		if report := d.reports[store.Id].StoreReport; report != nil {
			entry.Report = &wire.StoreReport{
				StoreId: store.Id, IsDiskSlow: report.IsDiskSlow, IsDiskFull: report.IsDiskFull, Holds: report.Holds,
				ResolvedTimestamp: report.ResolvedTimestamp, ReplicaCount: report.ReplicaCount,
			}
		}
		status.Stores = append(status.Stores, entry)
	}
	return status
}
