package kvclient

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	spreadRegionsPerStore = 2
	minSpreadRegionBytes  = 16 << 20
)

// SpreadSpans implements kv.Spreader.
func (a *admin) SpreadSpans(spans []kv.Span, sample []kv.Pair, byteCount int64, timeout time.Duration) error {
	status, err := a.GetStatus(timeout)
	if err != nil {
		return err
	}
	var starts, splitKeys [][]byte
	for _, report := range status.Regions {
		starts = append(starts, report.Region.Start)
	}
	for _, span := range spans {
		splitKeys = append(splitKeys, span.Start, span.End)
	}
	regionCount := min(spreadRegionsPerStore*status.Info.CountActiveStores(), int(byteCount/minSpreadRegionBytes))
	splitKeys = append(splitKeys, chooseSplitKeys(sample, slices.Concat(starts, splitKeys), regionCount)...)
	if err := a.PresplitRegions(splitKeys, timeout); err != nil {
		return err
	}
	a.AwaitBalance(timeout)
	return nil
}

// chooseSplitKeys divides each region that has more than its share of sample evenly. starts are the first keys of the regions. A write
// costs about the same whatever its size, so each counts as one.
func chooseSplitKeys(sample []kv.Pair, starts [][]byte, regionCount int) (splitKeys [][]byte) {
	keys := make([][]byte, len(sample))
	for index, pair := range sample {
		keys[index] = pair.Key
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, end := range append(slices.SortedFunc(slices.Values(starts), bytes.Compare), kv.MaxKey) {
		keyCount, _ := slices.BinarySearchFunc(keys, end, bytes.Compare)
		partCount := (keyCount*regionCount + len(sample)/2) / max(1, len(sample))
		for index := 1; index < partCount; index++ {
			splitKeys = append(splitKeys, keys[index*keyCount/partCount])
		}
		keys = keys[keyCount:]
	}
	return splitKeys
}

// AwaitBalance returns once no region is moving and every active store has about as many replicas, or placement has changed nothing
// for reportCollectionTime. It also returns after timeout, since balance affects only speed.
func (a *admin) AwaitBalance(timeout time.Duration) {
	var lastGenerationSum uint64
	var changeTime time.Duration
	_ = a.convergeStatus(timeout, func(status *wire.Status) (remaining string, _ []regionCommand, _ error) {
		generationSum, isChanging, replicaCounts := uint64(0), false, map[uint64]int{}
		for _, report := range status.Regions {
			generationSum, isChanging = generationSum+report.Region.Generation, isChanging || report.IsChanging
			for _, replica := range report.Region.Replicas {
				replicaCounts[replica.StoreId]++
			}
		}
		if isChanging || generationSum != lastGenerationSum {
			lastGenerationSum, changeTime = generationSum, a.host.Now()
		}
		minCount, maxCount := len(status.Regions), 0
		for _, store := range status.Info.GetStores() {
			if store.State == wire.StoreRecord_ACTIVE {
				minCount, maxCount = min(minCount, replicaCounts[store.Id]), max(maxCount, replicaCounts[store.Id])
			}
		}
		if isChanging || 4*minCount < 3*maxCount && a.host.Now() < changeTime+reportCollectionTime {
			remaining = "the replicas are uneven"
		}
		return remaining, nil, nil
	})
}
