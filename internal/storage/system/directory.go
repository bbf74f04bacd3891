package system

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/placement"
)

const (
	// reportTimeout is the silence after which a store's report no longer shows who leads. A new system
	// leader collects reports for as long before it plans.
	reportTimeout = 3 * reportInterval
	planInterval  = 2*TickInterval - 10*time.Millisecond // every second tick
	// A plan visits every region. After settleDelay with no change but of sizes and loads, plans are spaced
	// to visit settledPlanRate regions a second, so that their cost does not grow with idle regions.
	settleDelay     = 3 * time.Second
	settledPlanRate = 2000
	// maxPlanRate spaces plans in the same way during changes.
	maxPlanRate = 40_000
	// maxStatusRate bounds the regions a second that statuses list. Callers repeat a request until it is
	// answered, so slow answers would otherwise keep the directory busy for good.
	maxStatusRate = 20_000
	statusBurst   = 100 * time.Millisecond
)

// Directory is the system leader's view of the cluster, rebuilt from store reports in each term. Servers ask the
// stores for routes instead, so no commit or push waits for it. It is not safe for concurrent use.
type Directory struct {
	// MaxRegionBytes is the field of wire.ReportAck, as of the last plan.
	MaxRegionBytes uint64

	Info      *wire.ClusterInfo
	now       time.Duration
	send      func(address string, message *wire.Message)
	planner   *placement.Planner
	startTime time.Duration
	reports   map[uint64]receivedReport // by store id
	// regions holds the best report of each region: the newest descriptor, and then a live leader.
	regions map[uint64]*wire.RegionReport
	// sortedIDs holds the keys of regions by start key, which no region changes.
	sortedIDs []uint64
	// absorbedIDs are the regions whose end this term has seen.
	absorbedIDs map[uint64]bool
	// settledRegions are the newest descriptors that a leader has reported with no change in progress. Removal notices use
	// these, so that a removed replica exists for as long as an election may need its vote.
	settledRegions map[uint64]*wire.Region

	statusTime  time.Duration // until which the statuses sent have used maxStatusRate
	planTime    time.Duration
	planVersion uint64        // of the system state at planTime
	changeTime  time.Duration // of the last operation, or change that may call for one
	upgrade     upgradeState
}

type receivedReport struct {
	*wire.StoreReport
	time    time.Duration
	entries map[uint64]*wire.RegionReport // by region id, with those of the report's base
}

// NewDirectory returns the directory of a term that starts now.
func NewDirectory(info *wire.ClusterInfo, options placement.Options, send func(address string, message *wire.Message), now time.Duration) *Directory {
	return &Directory{
		Info: info, send: send, planner: placement.New(options), startTime: now, changeTime: now,
		reports: map[uint64]receivedReport{}, regions: map[uint64]*wire.RegionReport{}, settledRegions: map[uint64]*wire.Region{},
		absorbedIDs: map[uint64]bool{},
	}
}

// ReceiveReport returns false if it lacks the report's base or its store, or if an entry has no descriptor.
func (d *Directory) ReceiveReport(from string, report *wire.StoreReport, now time.Duration) bool {
	if d.now = now; d.Info.IsNewer(&wire.ClusterInfo{SystemTerm: report.GetInfoTerm(), Version: report.GetInfoVersion()}) {
		d.send(from, &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: d.Info}})
	}
	isMalformed := func(entry *wire.RegionReport) bool {
		return entry.Region.GetId() == 0 || entry.Region.Generation == 0 || len(entry.Region.Replicas) == 0
	}
	if d.Info.FindStore(report.GetStoreId()) == nil || slices.ContainsFunc(report.Regions, isMalformed) {
		return false
	}
	notice := &wire.RemovalNotice{}
	for _, name := range report.GetAuditedReplicas() {
		descriptor := d.settledRegions[name.RegionId]
		if d.isAbsorbed(name) {
			notice.AbsorbedRegionIds = append(notice.AbsorbedRegionIds, name.RegionId)
		} else if name.ReplicaId < descriptor.GetNextReplicaId() && descriptor.FindReplica(report.StoreId).GetId() != name.ReplicaId {
			notice.Replicas = append(notice.Replicas, name)
		}
	}
	if len(notice.Replicas)+len(notice.AbsorbedRegionIds) > 0 {
		d.send(from, &wire.Message{Body: &wire.Message_RemovalNotice{RemovalNotice: notice}})
	}
	return d.applyReport(report)
}

// isAbsorbed reports whether the region of a replica no longer exists. A region keeps its start key, so a later descriptor of another
// region with that key proves it.
func (d *Directory) isAbsorbed(name *wire.ReplicaName) bool {
	if d.absorbedIDs[name.RegionId] || len(name.Start) == 0 {
		return d.absorbedIDs[name.RegionId]
	}
	count := sort.Search(len(d.sortedIDs), func(index int) bool { return bytes.Compare(d.regions[d.sortedIDs[index]].Region.Start, name.Start) > 0 })
	return count > 0 && supersedes(d.regions[d.sortedIDs[count-1]].Region, &wire.Region{Id: name.RegionId, Start: name.Start, Generation: name.Generation})
}

func supersedes(later, earlier *wire.Region) bool {
	return later.Id != earlier.Id && later.Generation > earlier.Generation && len(earlier.Start) > 0 && later.GetSpan().Contains(earlier.Start)
}

func (d *Directory) applyReport(report *wire.StoreReport) bool {
	last := d.reports[report.GetStoreId()]
	entries := last.entries
	if report.GetBaseId() == 0 {
		entries = make(map[uint64]*wire.RegionReport, len(report.GetRegions()))
	} else if report.BaseId != last.GetId() {
		return false
	}
	isChanged := report.GetBaseId() == 0 || len(report.RemovedRegionIds) > 0 ||
		report.IsShedding != last.IsShedding || report.IsDiskFull != last.IsDiskFull
	for _, regionID := range report.GetRemovedRegionIds() {
		delete(entries, regionID)
	}
	for _, entry := range report.GetRegions() {
		old := entries[entry.Region.GetId()]
		isChanged = isChanged || old == nil || !hasSamePlacement(entry, old)
		entries[entry.Region.GetId()] = entry
		if entry.LeaderStoreId != 0 && !entry.IsChanging && entry.Region.Generation > d.settledRegions[entry.Region.Id].GetGeneration() {
			d.settledRegions[entry.Region.Id] = entry.Region
		}
	}
	if isChanged {
		d.changeTime = d.now
	}
	d.reports[report.GetStoreId()] = receivedReport{report, d.now, entries}
	return true
}

func (d *Directory) getSilence(storeID uint64) time.Duration {
	return d.now - max(d.reports[storeID].time, d.startTime)
}

// mergeReports returns every known region: the system region, then by start key.
func (d *Directory) mergeReports() []*wire.RegionReport {
	merged := make(map[uint64]*wire.RegionReport, len(d.regions))
	for _, store := range d.Info.Stores {
		if d.getSilence(store.Id) > reportTimeout {
			continue
		}
		for _, entry := range d.reports[store.Id].entries {
			if best := merged[entry.Region.GetId()]; (best == nil || isBetterReport(entry, best)) && !d.absorbedIDs[entry.Region.Id] {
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
	if len(d.sortedIDs) != len(merged) {
		d.sortedIDs = d.sortedIDs[:0]
		for _, entry := range slices.SortedFunc(maps.Values(merged), func(a, b *wire.RegionReport) int {
			return cmp.Or(bytes.Compare(a.Region.GetStart(), b.Region.GetStart()), cmp.Compare(b.Region.Generation, a.Region.Generation), cmp.Compare(a.Region.Id, b.Region.Id))
		}) {
			d.sortedIDs = append(d.sortedIDs, entry.Region.GetId())
		}
	}
	d.removeAbsorbedRegions()
	sorted := make([]*wire.RegionReport, len(merged))
	for index, id := range d.sortedIDs {
		sorted[index] = merged[id]
	}
	return sorted
}

func (d *Directory) removeAbsorbedRegions() {
	var earlier []*wire.Region // that reach beyond the last start key; several only while some report is outdated
	d.sortedIDs = slices.DeleteFunc(d.sortedIDs, func(id uint64) bool {
		descriptor := d.regions[id].Region
		if slices.ContainsFunc(earlier, func(other *wire.Region) bool { return supersedes(other, descriptor) }) {
			d.absorbedIDs[id] = true
			delete(d.regions, id)
			delete(d.settledRegions, id)
			return true
		}
		earlier = append(slices.DeleteFunc(earlier, func(other *wire.Region) bool { return bytes.Compare(other.End, descriptor.Start) <= 0 }), descriptor)
		return false
	})
}

func isBetterReport(entry, best *wire.RegionReport) bool {
	if generation := entry.Region.GetGeneration(); generation != best.Region.GetGeneration() {
		return generation > best.Region.GetGeneration()
	}
	return entry.LeaderStoreId != 0 && (best.LeaderStoreId == 0 || entry.Term > best.Term)
}

func (d *Directory) isPlanDue() bool {
	now, system := d.now, d.Info
	isSilent := func(store *wire.StoreRecord) bool {
		return store.State != wire.StoreRecord_REPLACED && d.getSilence(store.Id) > reportTimeout
	}
	return now-d.changeTime < settleDelay || system.Version != d.planVersion || slices.ContainsFunc(system.Stores, isSilent) ||
		now-d.planTime >= time.Duration(len(d.regions))*time.Second/settledPlanRate
}

// Tick plans placement when that is due. Call it every TickInterval. The first plan waits until the stores that failed
// along with the previous leader count as silent.
func (d *Directory) Tick(now time.Duration) {
	system := d.Info
	d.now = now
	d.continueUpgrade()
	interval := max(planInterval, time.Duration(len(d.regions))*time.Second/maxPlanRate)
	if now-d.planTime < interval || system.IsFormed && (now-d.startTime < placement.SuspectSilence || !d.isPlanDue()) {
		return
	}
	d.planTime, d.planVersion = now, system.Version
	view := placement.View{Now: now, ReplicationFactor: int(system.ReplicationFactor), Regions: d.mergeReports()}
	for _, store := range system.Stores {
		report := d.reports[store.Id]
		view.Stores = append(view.Stores, placement.Store{
			Record: store, Silence: d.getSilence(store.Id), IsShedding: report.GetIsShedding(), DiskSpace: report.GetDiskSpace(),
			IsDiskFull: report.GetIsDiskFull() && system.IsFormed, // the first regions are empty
			RoundTrip:  time.Duration(report.GetRoundTripMicros()) * time.Microsecond,
		})
	}
	maxRegionBytes, isComplete := computeMaxRegionBytes(view.Regions, system)
	d.MaxRegionBytes, view.CanMerge = maxRegionBytes, isComplete && system.GetClusterVersion() >= clusterversion.Merges
	for _, operation := range d.planner.Plan(view) {
		d.changeTime = d.now
		address := d.Info.FindStore(d.regions[operation.RegionId].GetLeaderStoreId()).GetAddress()
		d.send(address, &wire.Message{Body: &wire.Message_Operation{Operation: operation}})
	}
	isUnderReplicated := func(entry *wire.RegionReport) bool {
		replicas := entry.Region.Replicas
		return len(replicas) < view.ReplicationFactor || slices.ContainsFunc(replicas, (*wire.Replica).GetIsLearner)
	}
	legacyMillis := findMaxLegacyRequestMillis(view.Regions)
	if !system.IsFormed && len(view.Regions) > 1 && !slices.ContainsFunc(view.Regions, isUnderReplicated) ||
		system.IsFormed && legacyMillis != nil && *legacyMillis < system.MaxLegacyRequestMillis {
		d.sendSystemRequest(&wire.SystemRequest{Change: &wire.SystemRequest_MarkFormed{MarkFormed: true}, MaxLegacyRequestMillis: legacyMillis})
	}
}

func (d *Directory) sendSystemRequest(request *wire.SystemRequest) {
	d.send(d.Info.SystemLeaderAddress, &wire.Message{Body: &wire.Message_SystemRequest{SystemRequest: request}})
}

// computeMaxRegionBytes returns 0 unless the sorted reports cover every key. A partial sum would cause needless splits.
func computeMaxRegionBytes(reports []*wire.RegionReport, info *wire.ClusterInfo) (maxBytes uint64, isComplete bool) {
	var totalBytes uint64
	nextKey := kv.KeySpace.Start
	for _, report := range reports {
		if report.Region.Id != wire.SystemRegionID && bytes.Equal(report.Region.Start, nextKey) {
			totalBytes, nextKey = totalBytes+report.ByteCount, report.Region.End
		}
	}
	if !bytes.Equal(nextKey, kv.KeySpace.End) {
		return 0, false
	}
	return placement.GetMaxRegionBytes(totalBytes, info.CountActiveStores(), int(info.ReplicationFactor)), true
}

// findMaxLegacyRequestMillis returns the highest of the sorted reports, or nil unless leaders have reported one for every key.
// With it in wire.ClusterInfo, a server can rule out a record of format version 1 without hearing from each region.
func findMaxLegacyRequestMillis(reports []*wire.RegionReport) *uint64 {
	var maxMillis uint64
	nextKey := kv.KeySpace.Start
	for _, report := range reports {
		if report.MaxLegacyRequestMillis != nil && bytes.Equal(report.Region.Start, nextKey) {
			maxMillis, nextKey = max(maxMillis, *report.MaxLegacyRequestMillis), report.Region.End
		}
	}
	if !bytes.Equal(nextKey, kv.KeySpace.End) {
		return nil
	}
	return &maxMillis
}

// AnswerStatusRequest returns a Status with the newest timestamp, or a Failure.
func (d *Directory) AnswerStatusRequest(timestamp kv.Timestamp, now time.Duration) *wire.Message {
	if d.now = now; d.statusTime > now+statusBurst {
		return wire.NewFailure(wire.Failure_UNAVAILABLE, "statuses have reached the limit of %d regions a second", maxStatusRate).ToMessage()
	}
	status := d.getStatus(timestamp)
	d.statusTime = max(d.statusTime, now) + time.Duration(len(status.Regions))*time.Second/maxStatusRate
	return &wire.Message{Body: &wire.Message_Status{Status: status}}
}

func (d *Directory) getStatus(timestamp kv.Timestamp) *wire.Status {
	status := &wire.Status{Info: d.Info, Timestamp: timestamp, Regions: d.mergeReports(), UpgradeBlocker: d.upgrade.blocker}
	for _, store := range d.Info.Stores {
		entry := &wire.StoreStatus{Record: store, SilenceMillis: uint64(d.getSilence(store.Id).Milliseconds())}
		if report := d.reports[store.Id].StoreReport; report != nil {
			entry.Report = &wire.StoreReport{
				StoreId: store.Id, IsShedding: report.IsShedding, IsDiskFull: report.IsDiskFull, Holds: report.Holds,
				ResolvedTimestamp: report.ResolvedTimestamp, ReplicaCount: report.ReplicaCount, IsDiskUnverified: report.IsDiskUnverified,
				RoundTripMicros: report.RoundTripMicros,
			}
		}
		status.Stores = append(status.Stores, entry)
	}
	return status
}
