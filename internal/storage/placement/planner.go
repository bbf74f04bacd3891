// Package placement decides which stores hold each region and which of them leads it. It performs
// no I/O and uses no clock or randomness: equal sequences of views give equal operations.
//
// Balance minimizes the sum of squared store loads, where a region weighs one plus its relative
// write rate. A move must lower that sum by a margin, so a steady workload reaches a fixed point.
// Hot regions are spread first, by their write rates alone, and the others are balanced around them.
// The replicas of large regions are balanced in the same way, but by the bytes of each store.
//
// Regions are placed on few distinct voter sets, called copysets, which keeps the number of peers
// of a store constant as the cluster grows. Copysets are derived from the reported regions, so a
// new Planner continues where another stopped.
package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// DefaultRepairDelay is long enough for a restart.
	DefaultRepairDelay = 45 * time.Second
	// DefaultRecoveryDelay keeps a flapping store from receiving leaders.
	DefaultRecoveryDelay = 10 * time.Second
	// SuspectSilence is the silence after which a store receives no replicas or leaders.
	SuspectSilence = 2 * time.Second

	// retryDelay is how long an operation may show no progress before it counts as lost.
	retryDelay = 2 * time.Second
	// writeRateWindow is the time constant of the moving average of write rates.
	writeRateWindow = 30 * time.Second
)

// Options configures a Planner. A zero field selects its default.
type Options struct {
	// RepairDelay is the silence after which a store's replicas are rebuilt elsewhere.
	RepairDelay time.Duration
	// RecoveryDelay is how long a store must be healthy again before balancing uses it.
	RecoveryDelay time.Duration
	// HotWritesPerSecond is the write rate from which a region is hot, until it falls below half of that.
	// By default none is.
	HotWritesPerSecond float64
	// MinResumedBytes is the size from which a region keeps the learner of an interrupted operation until that learner's store has been
	// unhealthy for RepairDelay. By default no region does.
	MinResumedBytes uint64
	// MergeDelay is how long after its last split a region may merge, and the time constant at which its peak load is forgotten.
	MergeDelay time.Duration
	// MaxMergedWritesPerSecond bounds the sum of the peak loads of two regions that merge.
	MaxMergedWritesPerSecond float64
	// MinSplitBytes and MaxSplitBytes bound the size above which a region splits.
	MinSplitBytes, MaxSplitBytes uint64
}

// GetSplitBytes returns the size above which a region splits, for a result of GetMaxRegionBytes.
func (o *Options) GetSplitBytes(maxRegionBytes uint64) uint64 {
	return max(o.MinSplitBytes, min(o.MaxSplitBytes, maxRegionBytes))
}

// View is what the leader of the system region knows about the cluster.
type View struct {
	Now               time.Duration
	ReplicationFactor int
	Stores            []Store
	Regions           []*wire.RegionReport // at most one per region, in a reproducible order
	CanMerge          bool                 // requires that Regions has every region, in key order
}

// Store is the state of one store.
type Store struct {
	Record     *wire.StoreRecord
	Silence    time.Duration // since it was last heard
	IsShedding bool
	IsDiskFull bool            // more replicas could use up its free space
	DiskSpace  *wire.DiskSpace // nil if unknown
	RoundTrip  time.Duration   // to a typical peer, or 0 if unknown
}

// Planner turns views into operations. It is not safe for concurrent use.
type Planner struct {
	options      Options
	lastPlanTime time.Duration
	histories    map[uint64]*regionHistory // by region id
	// recoveryTimes holds, by store id, when a store that was unhealthy may be used for balance.
	recoveryTimes map[uint64]time.Duration
	// failureTimes holds, by store id, since when a store has been unhealthy.
	failureTimes   map[uint64]time.Duration
	slowStoreIDs   []uint64      // as of the last plan
	slowOracleTime time.Duration // since when the oracle has had a much faster voter, or 0
	slowQuorumTime time.Duration // since when the oracle has needed a slow voter that a much faster store could replace, or 0
}

type regionHistory struct {
	writeRate    float64
	isHot        bool
	hotStartTime time.Duration   // since when it has been hot without a split
	endKey       []byte          // of the region that had writeRate
	pending      *wire.Operation // issued, and neither finished nor lost
	progressTime time.Duration   // when pending was issued or last reported in progress
	merge        mergeHistory
}

// New returns a Planner without history.
func New(options Options) *Planner {
	options.RepairDelay = cmp.Or(options.RepairDelay, DefaultRepairDelay)
	options.RecoveryDelay = cmp.Or(options.RecoveryDelay, DefaultRecoveryDelay)
	options.MergeDelay = cmp.Or(options.MergeDelay, DefaultMergeDelay)
	options.HotWritesPerSecond = cmp.Or(options.HotWritesPerSecond, math.Inf(1))
	options.MinResumedBytes = cmp.Or(options.MinResumedBytes, math.MaxUint64)
	return &Planner{
		options: options, histories: map[uint64]*regionHistory{}, recoveryTimes: map[uint64]time.Duration{}, failureTimes: map[uint64]time.Duration{},
	}
}

// Plan returns at most one new operation per region, each for the leader named in the region's
// report. It plans again for a region whose operation was lost.
func (p *Planner) Plan(view View) []*wire.Operation {
	c := &cluster{now: view.Now, replicationFactor: view.ReplicationFactor, copysetsByKey: map[string]*copyset{}}
	p.loadStores(c, view.Stores)
	p.loadRegions(c, view.Regions)
	p.findSlowStores(c, view.Stores)
	p.lastPlanTime = view.Now

	c.addMissingCopysets()
	c.weighRegions(func(r *region) float64 { return r.loadWeight + r.getByteWeight() })
	c.resumeCopies(p.options.MinResumedBytes)
	c.spreadSenders()
	c.repairRegions()
	p.moveSlowOracle(c)
	p.replaceSlowSystemVoter(c)
	c.followSystemRegion()
	if view.CanMerge {
		c.mergeRegions(&p.options, newMergePolicy(&p.options, view))
	}
	c.markRedundantCopysets()
	c.weighRegions((*region).getByteWeight)
	c.relieveFillingDisks()
	c.balanceReplicas((*region).isLarge)
	c.evenOutBytes()
	c.weighRegions(func(r *region) float64 { return r.loadWeight })
	c.spreadHotRegions()
	c.balanceReplicas(func(r *region) bool { return !r.isLarge() })
	c.balanceLeaders()
	return c.operations
}

func (p *Planner) loadStores(c *cluster, stores []Store) {
	c.storesByID = make(map[uint64]*store, len(stores))
	for _, input := range stores {
		id, state := input.Record.Id, input.Record.State
		isHealthy := input.Silence < min(SuspectSilence, p.options.RepairDelay) && !input.IsShedding
		failureTime := c.now
		if isHealthy {
			delete(p.failureTimes, id)
		} else {
			failureTime = cmp.Or(p.failureTimes[id], c.now)
			p.recoveryTimes[id], p.failureTimes[id] = c.now+p.options.RecoveryDelay, failureTime
		}
		s := &store{id: id, zone: input.Record.Zone, roundTrip: input.RoundTrip, isUsable: isHealthy && state == wire.StoreRecord_ACTIVE}
		s.canResumeCopy = state == wire.StoreRecord_ACTIVE && c.now-failureTime < p.options.RepairDelay
		s.isStable = s.isUsable && c.now >= p.recoveryTimes[id]
		s.isDead = input.Silence >= p.options.RepairDelay || state == wire.StoreRecord_REPLACED
		s.mustVacate, s.isDiskFull = s.isDead || state == wire.StoreRecord_DECOMMISSIONING, input.IsDiskFull
		s.totalBytes, s.availableBytes = float64(input.DiskSpace.GetTotalBytes()), float64(input.DiskSpace.GetAvailableBytes())
		c.stores = append(c.stores, s)
		c.storesByID[id] = s
	}
	slices.SortFunc(c.stores, compareStoreIDs)
	c.bestZoneCost = c.computeBestZoneCost()
}

func (p *Planner) loadRegions(c *cluster, reports []*wire.RegionReport) {
	smoothing := min(1, float64(c.now-p.lastPlanTime)/float64(writeRateWindow))
	totalWriteRate := 0.0
	c.regions = make([]region, len(reports))
	for index, report := range reports {
		history := p.histories[report.Region.Id]
		if history == nil {
			history = &regionHistory{writeRate: float64(report.WritesPerSecond)}
			p.histories[report.Region.Id] = history
		}
		history.merge.update(report, history.endKey, c.now, c.now-p.lastPlanTime, p.options.MergeDelay)
		history.updateWriteRate(report, c.now, smoothing, p.options.HotWritesPerSecond)
		history.updatePending(report, c.now)
		totalWriteRate += history.writeRate
		c.regions[index] = region{report: report, history: history}
	}
	if len(p.histories) > len(reports) { // some regions were absorbed
		clear(p.histories)
		for _, r := range c.regions {
			p.histories[r.report.Region.Id] = r.history
		}
	}
	// Rates below minWriteRate say little about cost, however uneven they are.
	const minWriteRate = 5
	unitWriteRate := max(minWriteRate, totalWriteRate/float64(max(1, len(reports))))
	for index := range c.regions {
		r := &c.regions[index]
		r.loadWeight = 1 + r.history.writeRate/unitWriteRate
		r.weight = r.loadWeight
		c.addRegion(r)
	}
}

func (h *regionHistory) updateWriteRate(report *wire.RegionReport, now time.Duration, smoothing, hotWritesPerSecond float64) {
	hasSplit := !bytes.Equal(h.endKey, report.Region.End)
	if hasSplit {
		h.endKey, smoothing = bytes.Clone(report.Region.End), 1
	}
	if hasSplit || !h.isHot {
		h.hotStartTime = now
	}
	h.writeRate += smoothing * (float64(report.WritesPerSecond) - h.writeRate)
	h.isHot = h.writeRate >= hotWritesPerSecond || h.isHot && h.writeRate >= hotWritesPerSecond/2
}

// updatePending forgets the pending operation if it has finished or is lost.
func (h *regionHistory) updatePending(report *wire.RegionReport, now time.Duration) {
	switch {
	case h.pending == nil:
	case report.IsChanging:
		h.progressTime = now
	case now-h.progressTime >= retryDelay || isAtTarget(report, h.pending):
		h.pending = nil
	}
}

func isAtTarget(report *wire.RegionReport, operation *wire.Operation) bool {
	return report.Region.HasMembership(operation.VoterStoreIds) && (operation.LeaderStoreId == 0 || operation.LeaderStoreId == report.LeaderStoreId)
}
