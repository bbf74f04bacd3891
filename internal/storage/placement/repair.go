package placement

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// resumeCopies continues the interrupted operations of regions of at least minBytes, whose learners have part of a snapshot.
// Waiting for a learner's restart is quicker than starting again elsewhere.
func (c *cluster) resumeCopies(minBytes uint64) {
	for index := range c.regions {
		r := &c.regions[index]
		if !r.isIdle || r.report.ByteCount < minBytes {
			continue
		}
		var learners []*store
		for _, replica := range r.report.Region.Replicas {
			if s := c.getStore(replica.StoreId); replica.IsLearner && s.canResumeCopy && !s.isDead && !s.isDiskFull {
				learners = append(learners, s)
			}
		}
		if slices.ContainsFunc(learners, func(s *store) bool { return !s.isUsable }) {
			r.isIdle = false
		} else if len(learners) > 0 {
			c.moveReplicas(r, c.chooseRepairTarget(r, learners...))
		}
	}
}

// spreadSenders transfers the leadership of a large region that is being copied, from a store that sends several to a voter that sends
// none. Only a leader sends, at a limited rate, and its successor continues the snapshot.
func (c *cluster) spreadSenders() {
	var copied []*region
	sendCounts := map[*store]int{}
	for index := range c.regions {
		r := &c.regions[index]
		if !r.isLarge() || !r.report.IsChanging || !slices.ContainsFunc(r.report.Region.Replicas, (*wire.Replica).GetIsLearner) {
			continue
		}
		if pending := r.history.pending; pending.GetIsLeaderFirst() && pending.LeaderStoreId != r.report.LeaderStoreId {
			sendCounts[r.leader]++
			continue
		}
		sendCounts[c.getStore(r.report.LeaderStoreId)]++
		if r.history.pending != nil { // otherwise its target is unknown
			copied = append(copied, r)
		}
	}
	for _, r := range copied {
		sender := c.getStore(r.report.LeaderStoreId)
		successor := findLeastLeaderLoad(r.copyset, func(s *store) bool {
			return sendCounts[s] == 0 && s.isStable && r.hasVoter(s) && !slices.Contains(r.report.LaggingStoreIds, s.id)
		})
		if sendCounts[sender] < 2 || successor == nil {
			continue
		}
		sendCounts[sender]--
		sendCounts[successor]++
		operation := r.history.pending.CloneVT()
		operation.Generation, operation.LeaderStoreId, operation.IsLeaderFirst = r.report.Region.Generation, successor.id, true
		c.operations, r.history.pending = append(c.operations, operation), operation
	}
}

// repairRegions restores the replication factor, replaces the voters on stores that must vacate,
// removes learners that an interrupted operation left behind, and spreads voters over zones. Only the last respects pinned voters.
func (c *cluster) repairRegions() {
	var large []*region
	for index := range c.regions {
		if r := &c.regions[index]; r.isLarge() {
			large = append(large, r)
		} else {
			c.repairRegion(r)
		}
	}
	// With the largest first, the senders finish at about the same time.
	slices.SortStableFunc(large, func(a, b *region) int { return cmp.Compare(b.report.ByteCount, a.report.ByteCount) })
	for _, r := range large {
		c.repairRegion(r)
	}
}

func (c *cluster) repairRegion(r *region) {
	if !r.isIdle {
		return
	}
	target := r.copyset
	if target.needsRepair {
		if r.leader.sendCost >= maxCopyCost {
			return
		}
		target = c.chooseRepairTarget(r)
	} else if !target.isWellFormed && !r.report.HasPinnedVoters() && r.leader.sendCost < maxCopyCost {
		target = c.chooseSpreadTarget(r)
	}
	hasLearner := slices.ContainsFunc(r.report.Region.Replicas, (*wire.Replica).GetIsLearner)
	if (target != r.copyset || hasLearner) && r.canCopy(target) {
		c.moveReplicas(r, target)
	}
}

// chooseRepairTarget keeps as many voters and learners as it can. A voter that must vacate stays until a store
// can replace it, since it may still return. Dead ones are replaced first.
func (c *cluster) chooseRepairTarget(r *region, learners ...*store) *copyset {
	voters := slices.DeleteFunc(slices.Concat(r.copyset.stores, learners), func(s *store) bool { return s.mustVacate })
	for len(voters) > c.replicationFactor {
		// A voter that is down may be the only one of its zone, so it stays unless the quorum needs the others.
		usableCount := len(slices.DeleteFunc(slices.Clone(voters), func(s *store) bool { return !s.isUsable }))
		worst := slices.MaxFunc(voters, func(a, b *store) int {
			byZone, byHealth := countInZone(voters, a.zone)-countInZone(voters, b.zone), compareBools(b.isUsable, a.isUsable)
			if usableCount-1 <= c.replicationFactor/2 {
				return cmp.Or(byHealth, byZone, compareReplicaLoads(a, b))
			}
			return cmp.Or(byZone, byHealth, compareReplicaLoads(a, b))
		})
		voters = slices.DeleteFunc(voters, func(s *store) bool { return s == worst })
	}
	return c.completeVoters(r, voters)
}

// chooseSpreadTarget replaces one voter of the zone that has the most, if a store of another zone can receive it.
func (c *cluster) chooseSpreadTarget(r *region) *copyset {
	voters := r.copyset.stores
	worst := slices.MaxFunc(voters, func(a, b *store) int {
		return cmp.Or(countInZone(voters, a.zone)-countInZone(voters, b.zone), compareBools(b.isUsable, a.isUsable),
			compareBools(b == r.leader, a == r.leader), compareReplicaLoads(a, b))
	})
	kept := slices.DeleteFunc(slices.Clone(voters), func(s *store) bool { return s == worst })
	if !slices.ContainsFunc(c.stores, func(s *store) bool {
		return s.canReceive(r) && !r.copyset.contains(s) && countInZone(kept, s.zone) < countInZone(kept, worst.zone)
	}) {
		return r.copyset
	}
	return c.completeVoters(r, kept)
}

// completeVoters extends voters to the replication factor, with stores that can receive or else with those that r has.
func (c *cluster) completeVoters(r *region, voters []*store) *copyset {
	if set := c.findExtension(r, voters); set != nil {
		return set
	}
	voters = c.extendVoters(voters, func(s *store) bool { return s.canReceive(r) }, func(a, b *store) int {
		return cmp.Or(a.copysetCount-b.copysetCount, compareReplicaLoads(a, b))
	})
	voters = c.extendVoters(voters, func(s *store) bool { return r.copyset.contains(s) && !s.isDead }, compareStoreIDs)
	return c.getCopyset(c.extendVoters(voters, r.copyset.contains, compareStoreIDs))
}

// findExtension returns the least loaded well-formed copyset that adds to voters only stores that can receive.
func (c *cluster) findExtension(r *region, voters []*store) (best *copyset) {
	var bestLoad float64
	for _, set := range c.copysets {
		keptCount, isUsable, load := 0, set.isWellFormed, 0.0
		for _, s := range set.stores {
			if slices.Contains(voters, s) {
				keptCount++
			} else {
				isUsable, load = isUsable && s.canReceive(r), load+s.replicaLoad
			}
		}
		if isUsable && keptCount == len(voters) && (best == nil || load < bestLoad) {
			best, bestLoad = set, load
		}
	}
	return best
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// MinSpreadStoreCount is the size from which a cluster can commit much more than one region, and so spreads its request records.
const MinSpreadStoreCount = 6

// RecordKeyCount is the number of keys at which requests without a home are recorded.
const RecordKeyCount = 256

// GetRecordStride returns how many of those keys one region may have. Powers of two keep the earlier boundaries useful.
func GetRecordStride(storeCount int) int {
	if storeCount < MinSpreadStoreCount {
		return RecordKeyCount
	}
	return max(1, RecordKeyCount>>bits.Len(uint(storeCount*3/4-1)))
}

// followSystemRegion gives the first regions of a smaller cluster the voters of the system region. They hold the request records,
// and every commit needs one. So the cluster has a single majority that all depend on.
func (c *cluster) followSystemRegion() {
	if len(c.regions) < 2 || c.countRemainingStores() >= MinSpreadStoreCount {
		return
	}
	system := &c.regions[0]
	for index := 1; index < len(c.regions) && system.report.Region.Id == wire.SystemRegionID; index++ {
		r := &c.regions[index]
		if r.isFollowing = r.report.Region.GetSpan().Overlaps(kv.RequestRecordSpan); !r.isFollowing {
			return
		}
		if target := system.copyset; r.isBalanceable() && target != r.copyset && target.isWellFormed && target.isStable && r.canBalance(target) {
			c.moveReplicas(r, target)
		}
	}
}
