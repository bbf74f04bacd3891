package placement

import (
	"math"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// A move must close a load difference of more than this part of the mean load, beyond the
	// weight that it moves.
	balanceTolerance = 0.04
	// newCopysetFactor, divided by the replication factor, multiplies that margin for a move that
	// adds a copyset beyond the target count. Larger copysets leave fewer other ways to balance.
	newCopysetFactor = 12
	// maxTransferCount bounds the leaderships that leave one store at a time for balance.
	maxTransferCount = 128
	// From dedicatedOracleStoreCount stores on, the oracle handles as many messages as a store's leaders, so its store leads
	// nothing else. Every commit waits in its queues.
	dedicatedOracleStoreCount = 16
)

// getMargin returns the gain that a move must exceed, for stores that carry totalLoad together.
func (c *cluster) getMargin(totalLoad float64) float64 {
	return max(0.5, balanceTolerance*totalLoad/float64(max(1, c.countRemainingStores())))
}

// getGain returns the mean load difference between the stores that a region would leave and those
// that it would enter. Moving a weight below it lowers the sum of squared loads.
func getGain(source, target *copyset) float64 {
	difference, copyCount := 0.0, 0
	for _, s := range source.stores {
		difference += s.replicaLoad
	}
	for _, s := range target.stores {
		difference -= s.replicaLoad
		if !source.contains(s) {
			copyCount++
		}
	}
	if copyCount == 0 {
		return math.Inf(-1)
	}
	return difference / float64(copyCount)
}

func (r *region) canMoveForBalance() bool {
	return r.isBalanceable() && !r.history.isHot && !r.isFollowing && r.copyset.isWellFormed && r.copyset.isStable
}

// balanceReplicas moves the selected regions, which must weigh at least 1, between copysets of stable stores, to even out load
// and to empty redundant copysets.
func (c *cluster) balanceReplicas(isSelected func(*region) bool) {
	margin := c.getMargin(c.totalWeight * float64(c.replicationFactor))
	newCopysetMargin := margin * newCopysetFactor / float64(c.replicationFactor)
	for index := range c.regions {
		r := &c.regions[index]
		source := r.copyset
		if !isSelected(r) || !r.canMoveForBalance() || source.isSettled || r.leader.sendCost >= maxCopyCost {
			continue
		}
		requiredGain := margin
		if source.isRedundant && !r.isLarge() { // evenOutBytes could undo the move of a large region
			requiredGain = -margin
		}
		target, gain := c.findBestCopyset(r)
		if gain-r.weight > requiredGain {
			c.moveReplicas(r, target)
			continue
		}
		voters := c.extendVoters(nil, func(s *store) bool { return s.isStable && s.hasSpace(r, minSpareDiskShare) }, compareReplicaLoads)
		target = c.describeCopyset(voters)
		if target.isWellFormed && r.canBalance(target) && getGain(source, target)-r.weight > newCopysetMargin {
			c.moveReplicas(r, c.getCopyset(voters))
			continue
		}
		// Every region weighs at least 1, so only a lighter one could still gain. Large regions also differ in where they fit.
		source.isSettled = gain-1 <= requiredGain && !r.isLarge()
	}
}

// findBestCopyset returns the existing copyset with the highest gain that r may move to now.
func (c *cluster) findBestCopyset(r *region) (best *copyset, bestGain float64) {
	bestGain = math.Inf(-1)
	for _, set := range c.copysets {
		if !set.isWellFormed || !set.isStable {
			continue
		}
		if gain := getGain(r.copyset, set); gain > bestGain && !set.isRedundant && r.canBalance(set) {
			best, bestGain = set, gain
		}
	}
	return best, bestGain
}

// findDedicatedOracle returns the store of the oracle if that should lead nothing else, and otherwise nil.
func (c *cluster) findDedicatedOracle() *store {
	if len(c.stores) < dedicatedOracleStoreCount || len(c.regions) == 0 || c.regions[0].report.Region.Id != wire.SystemRegionID {
		return nil
	}
	return c.regions[0].leader
}

// balanceLeaders takes every leadership from stores that are not usable, prefers stores that are not slow, and evens out the rest.
func (c *cluster) balanceLeaders() {
	margin := c.getMargin(c.totalWeight)
	if oracle := c.findDedicatedOracle(); oracle != nil {
		oracle.leaderLoad += c.totalWeight
	}
	for _, s := range c.slowStores {
		s.leaderLoad += c.totalWeight / 2
	}
	for index := range c.regions {
		r := &c.regions[index]
		if !r.isIdle {
			continue
		}
		var target *store
		if !r.leader.isUsable {
			target = findLeastLeaderLoad(r.copyset, func(s *store) bool { return s.isUsable })
		} else if r.isBalanceable() && r.leader.transferCount < maxTransferCount {
			maxLoad := r.leader.leaderLoad - r.weight - margin
			target = findLeastLeaderLoad(r.copyset, func(s *store) bool {
				joinsHotLeaders := r.history.isHot && s.hotRates.led+r.getHotRate() > r.leader.hotRates.led
				return s.isStable && s.leaderLoad < maxLoad && !joinsHotLeaders
			})
		}
		if target != nil {
			c.issueOperation(r, r.copyset, target)
		}
	}
}
