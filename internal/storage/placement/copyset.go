package placement

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// targetPeerCount is the number of other stores with which a store should share regions. More
// peers spread the load of a failed store further; fewer mean less traffic between stores.
const targetPeerCount = 6

// copyset is a set of stores that are, or may become, the voters of regions.
type copyset struct {
	stores []*store // by id
	// isWellFormed means the right size, the best spread over zones and no store that must vacate.
	isWellFormed bool
	needsRepair  bool // it has the wrong size, or a store that must vacate
	isStable     bool // all its stores are
	isSettled    bool // balance has found that no region gains from leaving
	isRedundant  bool
	regionCount  int // before this plan's operations
}

func (set *copyset) contains(s *store) bool { return slices.Contains(set.stores, s) }

// findCopyset sorts voters, and returns their copyset or nil.
func (c *cluster) findCopyset(voters []*store) *copyset {
	slices.SortFunc(voters, compareStoreIDs)
	c.keyBuffer = c.keyBuffer[:0]
	for _, s := range voters {
		c.keyBuffer = binary.BigEndian.AppendUint64(c.keyBuffer, s.id)
	}
	return c.copysetsByKey[string(c.keyBuffer)]
}

// getCopyset sorts voters, and returns their copyset, which it registers if it is new.
func (c *cluster) getCopyset(voters []*store) *copyset {
	if set := c.findCopyset(voters); set != nil {
		return set
	}
	set := c.describeCopyset(voters)
	c.copysetsByKey[string(c.keyBuffer)] = set
	c.copysets = append(c.copysets, set)
	if set.isWellFormed {
		for _, s := range voters {
			s.copysetCount++
		}
	}
	return set
}

func (c *cluster) describeCopyset(voters []*store) *copyset {
	set := &copyset{stores: slices.Clone(voters)}
	set.needsRepair = len(voters) != c.replicationFactor || slices.ContainsFunc(voters, func(s *store) bool { return s.mustVacate })
	set.isWellFormed = !set.needsRepair && getZoneCost(voters) <= c.bestZoneCost
	set.isStable = !slices.ContainsFunc(voters, func(s *store) bool { return !s.isStable })
	return set
}

func countInZone(voters []*store, zone string) (count int) {
	for _, s := range voters {
		if s.zone == zone {
			count++
		}
	}
	return count
}

// getZoneCost returns the sum of the squared voter counts of the zones.
func getZoneCost(voters []*store) (cost int) {
	for _, s := range voters {
		cost += countInZone(voters, s.zone)
	}
	return cost
}

// extendVoters appends eligible stores up to the replication factor, if there are enough. It
// prefers the least used zone, then the smallest store by compare.
func (c *cluster) extendVoters(voters []*store, isEligible func(*store) bool, compare func(a, b *store) int) []*store {
	for len(voters) < c.replicationFactor {
		var best *store
		for _, s := range c.stores {
			if !isEligible(s) || slices.Contains(voters, s) {
				continue
			}
			if best == nil || cmp.Or(countInZone(voters, s.zone)-countInZone(voters, best.zone), compare(s, best)) < 0 {
				best = s
			}
		}
		if best == nil {
			break
		}
		voters = append(voters, best)
	}
	return voters
}

func (c *cluster) getTargetCopysetCount() int {
	return max(2, targetPeerCount/max(1, c.replicationFactor-1))
}

// addMissingCopysets offers empty copysets to each store that is in too few. One that receives no
// region is forgotten when the Plan call ends.
func (c *cluster) addMissingCopysets() {
	for range c.getTargetCopysetCount() {
		for _, s := range c.stores {
			if !s.isStable || s.copysetCount >= c.getTargetCopysetCount() {
				continue
			}
			sharedCounts := map[*store]int{}
			for _, set := range c.copysets {
				if set.isWellFormed && set.contains(s) {
					for _, peer := range set.stores {
						sharedCounts[peer]++
					}
				}
			}
			c.getCopyset(c.extendVoters([]*store{s}, func(peer *store) bool { return peer.isStable }, func(a, b *store) int {
				return cmp.Or(sharedCounts[a]-sharedCounts[b], a.copysetCount-b.copysetCount, compareReplicaLoads(a, b))
			}))
		}
	}
}

// markRedundantCopysets marks those without which every member has enough copysets. Repairs and joins
// leave them behind. The smallest go first, and then no longer count, so that others remain to take their regions.
func (c *cluster) markRedundantCopysets() {
	for _, set := range slices.SortedStableFunc(slices.Values(c.copysets), func(a, b *copyset) int { return a.regionCount - b.regionCount }) {
		if set.isWellFormed && !slices.ContainsFunc(set.stores, func(s *store) bool { return s.copysetCount <= c.getTargetCopysetCount()+1 }) {
			set.isRedundant = true
			for _, s := range set.stores {
				s.copysetCount--
			}
		}
	}
}
