package placement

import (
	"cmp"
	"slices"
	"time"
)

// A commit waits for the slowest of its leaders, but only for the faster followers. So a store on a busy host or a long path
// keeps its replicas, and leads none of them. See journal/slow-leaders.md.
const (
	// A store becomes slow when its round trip is slowPercent of the median store's and minSlowExcess above it. It stays slow
	// down to recoveredPercent.
	slowPercent      = 150
	recoveredPercent = 120
	minSlowExcess    = time.Millisecond
	// At most one in slowStoreDivisor is slow, so the others lead no more than after the loss of one of three zones.
	slowStoreDivisor = 3
	// With fewer stores, the median says little, and a store's own load sets its round trip.
	minComparedStoreCount = 16
	// The oracle's own load lengthens its round trip by up to 70%, and each of its moves delays every commit. So it leaves a slow
	// store only once that has had slowOracleFactor times the round trip of another voter for slowOracleDelay.
	slowOracleFactor = 2
	slowOracleDelay  = 20 * time.Second
)

// GetMaxSlowStoreCount returns how many of storeCount stores may lead nothing because they are slow.
func GetMaxSlowStoreCount(storeCount int) int {
	if storeCount < minComparedStoreCount {
		return 0
	}
	return storeCount / slowStoreDivisor
}

// CanBeSlow reports whether a store with roundTrip may count as slow, given the round trip of the median store.
func CanBeSlow(roundTrip, median time.Duration) bool {
	return roundTrip > median && roundTrip*slowPercent/recoveredPercent >= getSlowThreshold(median)
}

func getSlowThreshold(median time.Duration) time.Duration {
	return max(median*slowPercent/100, median+minSlowExcess)
}

// findSlowStores follows loadRegions.
func (p *Planner) findSlowStores(c *cluster, stores []Store) {
	previousIDs := p.slowStoreIDs
	p.slowStoreIDs = nil
	compared := slices.DeleteFunc(slices.Clone(stores), func(input Store) bool {
		return input.RoundTrip == 0 || !c.storesByID[input.Record.Id].isUsable
	})
	if len(compared) < minComparedStoreCount {
		return
	}
	slices.SortStableFunc(compared, func(a, b Store) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	median := compared[len(compared)/2].RoundTrip
	// getRank is the round trip, raised for a store that is slow already so that no slightly slower one displaces it.
	getRank := func(input Store) time.Duration {
		if slices.Contains(previousIDs, input.Record.Id) {
			return input.RoundTrip * slowPercent / recoveredPercent
		}
		return input.RoundTrip
	}
	slices.SortStableFunc(compared, func(a, b Store) int { return cmp.Compare(getRank(b), getRank(a)) })
	// A store that is not usable leads nothing either, and so counts against the bound.
	activeCount := c.countRemainingStores()
	maxSlowCount := max(0, GetMaxSlowStoreCount(activeCount)-(activeCount-len(compared)))
	// A region that outweighs the share of a store may be what slows its leader, and would then circle.
	busyLeaders := map[*store]bool{}
	for index := range c.regions {
		if r := &c.regions[index]; r.weight*float64(activeCount) > c.totalWeight && r.history.isHot {
			busyLeaders[r.leader] = true
		}
	}
	for _, input := range compared[:maxSlowCount] {
		s := c.storesByID[input.Record.Id]
		if getRank(input) >= getSlowThreshold(median) && input.RoundTrip > median && !busyLeaders[s] {
			p.slowStoreIDs, c.slowStores = append(p.slowStoreIDs, s.id), append(c.slowStores, s)
		}
	}
}

// moveSlowOracle follows findSlowStores.
func (p *Planner) moveSlowOracle(c *cluster) {
	oracle, startTime := c.findDedicatedOracle(), cmp.Or(p.slowOracleTime, c.now)
	p.slowOracleTime = 0
	if !slices.Contains(c.slowStores, oracle) {
		return
	}
	system := &c.regions[0]
	candidates := slices.DeleteFunc(slices.Clone(system.copyset.stores), func(s *store) bool {
		return !s.isStable || s.roundTrip == 0 || slowOracleFactor*s.roundTrip > oracle.roundTrip
	})
	if len(candidates) == 0 {
		return
	}
	p.slowOracleTime = startTime
	if c.now-startTime >= slowOracleDelay && system.isIdle && !system.report.IsPinned {
		c.issueOperation(system, system.copyset, slices.MinFunc(candidates, func(a, b *store) int { return cmp.Compare(a.roundTrip, b.roundTrip) }))
	}
}

// replaceSlowSystemVoter follows findSlowStores. Every timestamp waits for a quorum of the system region, so a slow follower that the
// fastest quorum needs is replaced, by the rule for a slow oracle.
func (p *Planner) replaceSlowSystemVoter(c *cluster) {
	oracle, startTime := c.findDedicatedOracle(), cmp.Or(p.slowQuorumTime, c.now)
	p.slowQuorumTime = 0
	if oracle == nil || !c.regions[0].copyset.isWellFormed || !c.regions[0].copyset.isStable {
		return
	}
	system := &c.regions[0]
	slowFollowers := slices.DeleteFunc(slices.Clone(c.slowStores), func(s *store) bool { return s == oracle || !system.copyset.contains(s) })
	if fastVoterCount := c.replicationFactor - len(slowFollowers); fastVoterCount > c.replicationFactor/2 {
		return
	}
	for _, slow := range slowFollowers {
		voters := slices.DeleteFunc(slices.Clone(system.copyset.stores), func(s *store) bool { return s == slow })
		voters = c.extendVoters(voters, func(s *store) bool {
			return s.isStable && s.canReceive(system) && s.roundTrip != 0 && slowOracleFactor*s.roundTrip <= slow.roundTrip && !slices.Contains(c.slowStores, s)
		}, func(a, b *store) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
		if !c.describeCopyset(voters).isWellFormed {
			continue
		}
		p.slowQuorumTime = startTime
		if c.now-startTime >= slowOracleDelay && system.isIdle && !system.report.IsPinned {
			c.moveReplicas(system, c.getCopyset(voters))
		}
		return
	}
}
