package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// hotTolerance is the part of a store's hot write rate by which a move must lower it. Rates are noisy.
	hotTolerance = 0.15
	// hotCopyDelay lets a large hot region split off its cold rows before it is copied. It cannot split meanwhile.
	hotCopyDelay = 12 * time.Second
)

// hotRates are the write rates of a store's hot regions. Loads alone would be even with all hot regions on
// one store and all cold ones on the others, so hot regions are spread first, by these.
type hotRates struct {
	replicated, led float64
}

// getHotRate returns the write rate of a hot region, and 0 for any other.
func (r *region) getHotRate() float64 {
	if r.history.isHot {
		return r.history.writeRate
	}
	return 0
}

// relieves reports whether moving r leaves its target clearly below the rate that its source had.
func (r *region) relieves(sourceRate, targetRate float64) bool {
	return targetRate+r.getHotRate() < (1-hotTolerance)*sourceRate
}

func (c *cluster) isAboutToSplit(r *region) bool {
	return r.history.isHot && r.report.ByteCount >= largeRegionBytes && c.now < r.history.hotStartTime+hotCopyDelay
}

func (c *cluster) spreadHotRegions() {
	totalRate := 0.0
	for index := range c.regions {
		totalRate += c.regions[index].getHotRate()
	}
	if oracle := c.findDedicatedOracle(); oracle != nil {
		oracle.hotRates.led += 4 * totalRate // more than any other store can have
	}
	for _, s := range c.slowStores {
		s.hotRates.led += 2 * totalRate
	}
	var unmoved []*region
	for index := range c.regions {
		r := &c.regions[index]
		if !r.history.isHot || !r.isBalanceable() || !r.copyset.isWellFormed || !r.copyset.isStable {
			continue
		}
		if leader := findLeastHotLeader(r.copyset); r.relieves(r.leader.hotRates.led, leader.hotRates.led) {
			c.issueOperation(r, r.copyset, leader)
		} else if target := c.findHotTarget(r); target != nil {
			if leader = findLeastHotLeader(target); target.contains(r.leader) && !r.relieves(r.leader.hotRates.led, leader.hotRates.led) {
				leader = r.leader
			}
			c.issueOperation(r, target, leader)
		} else {
			unmoved = append(unmoved, r)
		}
	}
	c.issueTransferPairs(unmoved)
}

// issueTransferPairs transfers a hot region to a store that in turn transfers one of its own hot regions, where neither
// transfer would help by itself.
func (c *cluster) issueTransferPairs(hotRegions []*region) {
	regionsByLeader := map[*store][]*region{}
	for _, r := range hotRegions {
		regionsByLeader[r.leader] = append(regionsByLeader[r.leader], r)
	}
	for _, first := range hotRegions {
		for _, middle := range first.copyset.stores {
			for _, second := range regionsByLeader[middle] {
				sourceRate, last := first.leader.hotRates.led, findLeastHotLeader(second.copyset)
				if first.isIdle && second.isIdle && middle != first.leader && last != middle &&
					first.relieves(sourceRate, middle.hotRates.led-second.getHotRate()) && second.relieves(sourceRate, last.hotRates.led) {
					c.issueOperation(second, second.copyset, last)
					c.issueOperation(first, first.copyset, middle)
				}
			}
		}
	}
}

func findLeastHotLeader(set *copyset) *store {
	return slices.MinFunc(set.stores, func(a, b *store) int {
		return cmp.Or(cmp.Compare(a.hotRates.led, b.hotRates.led), cmp.Compare(a.leaderLoad, b.leaderLoad))
	})
}

// findHotTarget returns the voters of r with one replaced, or nil if no replacement that r may start now
// relieves a store. It prefers the largest difference in hot rates, and then the least loaded store.
func (c *cluster) findHotTarget(r *region) *copyset {
	if c.isAboutToSplit(r) || r.isFollowing {
		return nil
	}
	var best *copyset
	var bestDifference, bestLoad float64
	for index, source := range r.copyset.stores {
		voters := slices.Clone(r.copyset.stores)
		for _, s := range c.stores {
			difference := source.hotRates.replicated - s.hotRates.replicated
			if !s.isStable || r.copyset.contains(s) || !r.relieves(source.hotRates.replicated, s.hotRates.replicated) ||
				best != nil && cmp.Or(cmp.Compare(difference, bestDifference), cmp.Compare(bestLoad, s.replicaLoad)) <= 0 {
				continue
			}
			voters[index] = s
			if set := c.describeCopyset(voters); set.isWellFormed && r.canBalance(set) {
				best, bestDifference, bestLoad = set, difference, s.replicaLoad
			}
		}
	}
	if best == nil {
		return nil
	}
	return c.getCopyset(best.stores)
}
