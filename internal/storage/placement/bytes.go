package placement

import (
	"slices"
)

const (
	// Large regions leave a store whose available space is below fillingDiskShare of its disk.
	fillingDiskShare = 0.10
	// Only repair may leave a store less than minSpareDiskShare. The gap keeps regions from returning.
	minSpareDiskShare = 0.15
	// minReplicasPerStore is the number of large replicas with which the bytes of the stores can be balanced.
	minReplicasPerStore = 12

	// DefaultBucketBytes is the size above which a bucket is divided. No region splits by size below it.
	DefaultBucketBytes = 512 << 20
	// DefaultMaxRegionBytes is what one sender repairs in about an hour, at the default rate.
	DefaultMaxRegionBytes = 128 << 30
)

// GetMaxRegionBytes returns the size above which a region must split for the sake of placement, in a cluster with totalBytes of data.
// If every store has every region, it suffices that the remaining stores can all send at once during a repair.
func GetMaxRegionBytes(totalBytes uint64, storeCount, replicationFactor int) uint64 {
	if storeCount <= replicationFactor {
		return totalBytes / uint64(max(2, storeCount-1))
	}
	return totalBytes * uint64(replicationFactor) / uint64(storeCount*minReplicasPerStore)
}

func (r *region) isLarge() bool { return r.report.ByteCount >= largeRegionBytes }

func (r *region) getByteWeight() float64 { return float64(r.report.ByteCount) / largeRegionBytes }

// weighRegions replaces the weights of the regions, and so the loads of the stores.
func (c *cluster) weighRegions(getWeight func(*region) float64) {
	c.totalWeight = 0
	for _, s := range c.storesByID {
		s.replicaLoad, s.leaderLoad, s.hotRates = 0, 0, hotRates{}
	}
	for index := range c.regions {
		r := &c.regions[index]
		r.weight = getWeight(r)
		r.addLoad(1)
		c.totalWeight += r.weight
	}
}

// hasSpace reports whether spareShare of the disk stays available with a replica of r. Small regions count as no space.
func (s *store) hasSpace(r *region, spareShare float64) bool {
	return !r.isLarge() || s.totalBytes == 0 || r.report.Region.FindReplica(s.id) != nil || s.availableBytes-float64(r.report.ByteCount) >= spareShare*s.totalBytes
}

// canBalance is canCopy for a move that is optional.
func (r *region) canBalance(target *copyset) bool {
	return r.canCopy(target) && !slices.ContainsFunc(target.stores, func(s *store) bool { return !s.hasSpace(r, minSpareDiskShare) })
}

// relieveFillingDisks moves large regions off the stores that are short of space. A full disk ends its node, so this ignores pins.
func (c *cluster) relieveFillingDisks() {
	isFilling := func(s *store) bool { return s.totalBytes > 0 && s.availableBytes < fillingDiskShare*s.totalBytes }
	for index := range c.regions {
		r := &c.regions[index]
		fillingIndex := slices.IndexFunc(r.copyset.stores, isFilling)
		if fillingIndex < 0 || !r.isLarge() || !r.isIdle || r.copyset.needsRepair {
			continue
		}
		if target := c.findReplacement(r, r.copyset.stores[fillingIndex]); target != nil {
			c.moveReplicas(r, c.getCopyset(target.stores))
		}
	}
}

// evenOutBytes moves single replicas of large regions, once the moves between copysets have ended. Those compare the sums of
// several stores, and so leave single stores further apart.
func (c *cluster) evenOutBytes() {
	if slices.ContainsFunc(c.stores, func(s *store) bool { return s.receiveCost >= 1 }) {
		return
	}
	margin := c.getMargin(c.totalWeight * float64(c.replicationFactor))
	for index := range c.regions {
		r := &c.regions[index]
		if !r.isLarge() || !r.canMoveForBalance() {
			continue
		}
		target := c.findReplacement(r, slices.MaxFunc(r.copyset.stores, compareReplicaLoads))
		if target != nil && getGain(r.copyset, target)-r.weight > margin {
			c.moveReplicas(r, c.getCopyset(target.stores))
		}
	}
}

// findReplacement returns the voters of r with the least loaded store instead of leaving, or nil if r cannot move there now.
func (c *cluster) findReplacement(r *region, leaving *store) *copyset {
	voters := slices.DeleteFunc(slices.Clone(r.copyset.stores), func(s *store) bool { return s == leaving })
	target := c.describeCopyset(c.extendVoters(voters, func(s *store) bool {
		return s.isStable && !s.isDiskFull && s != leaving && s.hasSpace(r, minSpareDiskShare)
	}, compareReplicaLoads))
	if !target.isWellFormed || !r.canCopy(target) {
		return nil
	}
	return target
}
