package placement

import (
	"bytes"
	"math"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// DefaultMergeDelay outlasts a lull in the load for which a region has split.
	DefaultMergeDelay = 5 * time.Minute
	// A merged region has at most mergedSizeShare of the size at which it splits, so it must grow by half before it splits again.
	mergedSizeShare = 2.0 / 3
	// maxMergeCount bounds the merges in progress. Each syncs the engines of its stores, and none is urgent.
	maxMergeCount = 64
)

// mergeHistory is what the planner remembers of a region for the sake of merges.
type mergeHistory struct {
	eligibleTime  time.Duration // before which it takes part in no merge
	peakWriteRate float64
	failureCount  int // of its attempts as a source

	// targetID is the left neighbor that is to absorb it, or 0. Balance leaves both alone until then.
	targetID    uint64
	requestTime time.Duration // of the merge, or 0 while the two are on different stores
}

// update takes the region's last end key, which is nil for a new region, and the time since the last call.
func (h *mergeHistory) update(report *wire.RegionReport, lastEnd []byte, now, elapsed, delay time.Duration) {
	if lastEnd == nil || bytes.Compare(report.Region.End, lastEnd) < 0 {
		h.eligibleTime = now + delay
	}
	h.peakWriteRate = max(float64(report.WritesPerSecond), h.peakWriteRate*math.Exp(-float64(elapsed)/float64(delay)))
}

// mergePolicy decides which neighbors should be one region.
type mergePolicy struct {
	now                time.Duration
	maxBytes           uint64
	maxWritesPerSecond float64
	recordStride       int
}

// newMergePolicy counts the stores that are draining. Their return would split again what a smaller cluster merges.
func newMergePolicy(options *Options, view View) *mergePolicy {
	storeCount, totalBytes := 0, uint64(0)
	for _, s := range view.Stores {
		if s.Record.State == wire.StoreRecord_ACTIVE || s.Record.State == wire.StoreRecord_DRAINING {
			storeCount++
		}
	}
	for _, report := range view.Regions {
		totalBytes += report.ByteCount
	}
	splitBytes := options.GetSplitBytes(GetMaxRegionBytes(totalBytes, storeCount, view.ReplicationFactor))
	return &mergePolicy{view.Now, uint64(mergedSizeShare * float64(splitBytes)), options.MaxMergedWritesPerSecond, GetRecordStride(storeCount)}
}

func (p *mergePolicy) shouldMerge(target, source *region) bool {
	isEligible := func(r *region) bool {
		return p.now >= r.history.merge.eligibleTime && !r.report.IsPinned && r.copyset.isWellFormed && r.copyset.isStable
	}
	start := source.report.Region.Start
	spreadsRecords := len(start) == 2 && start[0] == kv.RequestPrefix && start[1] != 0 && int(start[1])%p.recordStride == 0
	return bytes.Equal(target.report.Region.End, start) && !source.report.HasManualStart && !source.report.HasLegacyRequests &&
		!spreadsRecords && isEligible(target) && isEligible(source) &&
		target.report.ByteCount+source.report.ByteCount <= p.maxBytes &&
		target.history.merge.peakWriteRate+source.history.merge.peakWriteRate <= p.maxWritesPerSecond
}

// mergeRegions continues the planned merges, and then pairs further neighbors: first those on the same stores.
func (c *cluster) mergeRegions(options *Options, policy *mergePolicy) {
	mergeCount := 0
	isPlanned := func(target, source *region) bool { return source.history.merge.targetID == target.report.Region.Id }
	areIdle := func(target, source *region) bool { return mergeCount < maxMergeCount && target.isIdle && source.isIdle }
	areColocated := func(target, source *region) bool { return areIdle(target, source) && target.copyset == source.copyset }
	for _, isSelected := range []func(target, source *region) bool{isPlanned, areColocated, areIdle} {
		for index := 1; index < len(c.regions); index++ {
			target, source := &c.regions[index-1], &c.regions[index]
			if !isSelected(target, source) {
				continue
			}
			history := &source.history.merge
			if !isPlanned(target, source) {
				history.targetID, history.requestTime = 0, 0
			}
			if policy.shouldMerge(target, source) && c.advanceMerge(target, source, options.MergeDelay) {
				history.targetID, target.isIdle, source.isIdle = target.report.Region.Id, false, false
				mergeCount++
			} else {
				history.targetID = 0
			}
		}
	}
}

// advanceMerge moves the smaller region to the stores of the other, or else requests the merge. It reports false if the merge cannot proceed.
func (c *cluster) advanceMerge(target, source *region, maxRetryDelay time.Duration) bool {
	history := &source.history.merge
	smaller, larger := source, target
	if target.report.ByteCount < source.report.ByteCount && !target.isFollowing {
		smaller, larger = target, source
	}
	switch {
	case history.requestTime != 0 && c.now-history.requestTime >= retryDelay:
		history.failureCount++ // each attempt delays the source's transactions
		history.eligibleTime = c.now + time.Duration(min(float64(maxRetryDelay), math.Ldexp(float64(retryDelay), history.failureCount-1)))
		return false
	case history.requestTime != 0 || !target.isIdle || !source.isIdle:
	case len(target.report.LaggingStoreIds)+len(source.report.LaggingStoreIds) > 0:
		return history.targetID != 0 // the voters count as lagging just after a move, which balance would now undo
	case target.copyset == source.copyset:
		history.requestTime = c.now
		target.history.merge.peakWriteRate = max(target.history.merge.peakWriteRate, history.peakWriteRate)
		c.operations = append(c.operations, &wire.Operation{RegionId: source.report.Region.Id, Generation: source.report.Region.Generation, MergeTarget: target.report.Region})
	case smaller.canBalance(larger.copyset):
		c.moveReplicas(smaller, larger.copyset)
	default:
		return false
	}
	return true
}
