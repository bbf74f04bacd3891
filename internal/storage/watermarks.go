package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/system"
)

// watermarkTable holds how far each region of the cluster has resolved its transactions, as far as the store has heard.
// It asks all stores, and only while some replica has outcomes to drop. It is safe for concurrent use.
type watermarkTable struct {
	isNeeded atomic.Bool
	askTime  time.Duration

	resolved, settled watermarkSet
}

type watermarkSet struct {
	mutex             sync.Mutex
	byRegionID        map[uint64]kv.Timestamp
	partialByRegionID map[uint64]*wire.PartialWatermark
	// The regions that were looked up, and those that were reported, since the last request.
	neededIDs, reportedIDs map[uint64]bool
}

// takeMissingIDs appends the regions that were looked up but not reported, and starts the next period.
func (t *watermarkSet) takeMissingIDs(regionIDs []uint64) []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for regionID := range t.neededIDs {
		if !t.reportedIDs[regionID] {
			regionIDs = append(regionIDs, regionID)
		}
	}
	clear(t.neededIDs)
	clear(t.reportedIDs)
	return regionIDs
}

func (t *watermarkTable) get(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp {
	t.isNeeded.Store(true)
	return t.resolved.get(regionID, minSnapshot)
}

func (t *watermarkTable) getSettled(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp {
	t.isNeeded.Store(true)
	return t.settled.get(regionID, minSnapshot)
}

func (t *watermarkTable) observe(watermarks *wire.Watermarks) {
	t.resolved.observe(watermarks)
	t.settled.observe(watermarks.GetSettled())
}

func (t *watermarkSet) get(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.initialize()
	t.neededIDs[regionID] = true
	if partial := t.partialByRegionID[regionID]; partial != nil && minSnapshot >= partial.MinSnapshotTimestamp {
		return max(t.byRegionID[regionID], partial.Timestamp)
	}
	return t.byRegionID[regionID]
}

func (t *watermarkSet) initialize() {
	if t.byRegionID == nil {
		t.byRegionID, t.partialByRegionID = map[uint64]kv.Timestamp{}, map[uint64]*wire.PartialWatermark{}
		t.neededIDs, t.reportedIDs = map[uint64]bool{}, map[uint64]bool{}
	}
}

func (t *watermarkSet) observe(watermarks *wire.Watermarks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.initialize()
	for _, partial := range watermarks.GetPartialWatermarks() {
		if partial.GetTimestamp() > t.partialByRegionID[partial.GetRegionId()].GetTimestamp() {
			t.partialByRegionID[partial.RegionId] = partial
		}
	}
	for index, regionID := range watermarks.GetRegionIds()[:min(len(watermarks.GetRegionIds()), len(watermarks.GetTimestamps()))] {
		t.byRegionID[regionID], t.reportedIDs[regionID] = max(t.byRegionID[regionID], watermarks.Timestamps[index]), true
	}
}

// tick asks half a checkpoint interval after a replica last looked, so that the answers are fresh at the next checkpoint.
func (t *watermarkTable) tick(e *actor.Environment, send func(address string, message *wire.Message)) {
	switch now := e.Host.Now(); {
	case t.askTime == 0 && t.isNeeded.Load():
		t.askTime = now + e.Tuning.CheckpointInterval/2
	case t.askTime != 0 && now >= t.askTime:
		t.askTime = 0
		t.isNeeded.Store(false)
		missingIDs := t.settled.takeMissingIDs(t.resolved.takeMissingIDs(nil))
		slices.Sort(missingIDs)
		request := &wire.WatermarksRequest{MissingRegionIds: slices.Compact(missingIDs)}
		for _, store := range e.GetClusterInfo().Stores {
			if store.State != wire.StoreRecord_REPLACED {
				send(store.Address, &wire.Message{Body: &wire.Message_WatermarksRequest{WatermarksRequest: request}})
			}
		}
	}
}

func newWatermarksMessage(regions *actor.Table, request *wire.WatermarksRequest) *wire.Message {
	watermarks := &wire.Watermarks{Settled: &wire.Watermarks{}}
	addRegion := func(regionID uint64, replica *system.ReplicaStatus) {
		appendWatermark(watermarks, regionID, replica.Watermark)
		appendWatermark(watermarks.Settled, regionID, replica.SettledWatermark)
	}
	for _, replica := range regions.ListReplicas() {
		addRegion(replica.RegionID, replica)
	}
	for _, regionID := range request.GetMissingRegionIds() {
		if absorber := regions.FindAbsorber(regionID); absorber != nil {
			addRegion(regionID, absorber)
			watermarks.AbsorbedRegionIds = append(watermarks.AbsorbedRegionIds, regionID)
		}
	}
	return &wire.Message{Body: &wire.Message_Watermarks{Watermarks: watermarks}}
}

func appendWatermark(watermarks *wire.Watermarks, regionID uint64, watermark region.Watermark) {
	if watermark.MinSnapshot != 0 {
		partial := &wire.PartialWatermark{RegionId: regionID, Timestamp: watermark.PartialTimestamp, MinSnapshotTimestamp: watermark.MinSnapshot}
		watermarks.PartialWatermarks = append(watermarks.PartialWatermarks, partial)
	}
	if watermark.Timestamp != 0 {
		watermarks.RegionIds, watermarks.Timestamps = append(watermarks.RegionIds, regionID), append(watermarks.Timestamps, watermark.Timestamp)
	}
}
