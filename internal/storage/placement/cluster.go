package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// A store sends, and receives, at most two large regions at a time, or many small ones.
const (
	maxCopyCost      = 2.0
	largeRegionBytes = 64 << 20 // a region of this size or more costs 1
	minCopyCost      = 1.0 / 64
)

// cluster is the working state of one Plan call. Loads are projected: they count each pending or
// newly planned operation as finished.
type cluster struct {
	now               time.Duration
	replicationFactor int
	stores            []*store // by id
	slowStores        []*store // lead a region only if no faster store can
	storesByID        map[uint64]*store
	regions           []region
	copysets          []*copyset // in order of first use
	copysetsByKey     map[string]*copyset
	bestZoneCost      int // the lowest that the remaining stores allow
	totalWeight       float64
	operations        []*wire.Operation

	voterBuffer []*store
	keyBuffer   []byte
}

type store struct {
	id         uint64
	zone       string
	isUsable   bool // may receive replicas and leaders now
	isStable   bool // has been usable for Options.RecoveryDelay
	mustVacate bool
	isDead     bool // must vacate, and has lost its replicas or does not answer
	isDiskFull bool // may lead, but receives no replicas
	// canResumeCopy means that it is active, and has not been silent or shedding for Options.RepairDelay.
	canResumeCopy bool

	roundTrip time.Duration // 0 if unknown

	// Of its disk, or 0 if unknown. availableBytes is projected.
	totalBytes, availableBytes float64

	replicaLoad, leaderLoad float64
	hotRates                hotRates
	sendCost, receiveCost   float64 // of the copies in progress
	transferCount           int     // of leaderships that are leaving
	copysetCount            int     // of the well-formed copysets that contain it
}

func (s *store) canReceive(r *region) bool { return s.isUsable && !s.isDiskFull && s.hasSpace(r, 0) }

func compareStoreIDs(a, b *store) int     { return cmp.Compare(a.id, b.id) }
func compareReplicaLoads(a, b *store) int { return cmp.Compare(a.replicaLoad, b.replicaLoad) }

type region struct {
	report  *wire.RegionReport
	history *regionHistory
	// weight is what the region adds to the loads of its stores in the current step, and loadWeight the value that ignores its size.
	weight, loadWeight float64
	copyset            *copyset // projected
	leader             *store   // projected; nil if there is none
	// isIdle means that the region has a leader and no operation, so it may be given one.
	isIdle bool
	// isFollowing means that its replicas belong with those of the system region.
	isFollowing bool
}

// isBalanceable excludes the system region, since each change of its leader delays every commit.
func (r *region) isBalanceable() bool {
	return r.isIdle && !r.report.IsPinned && r.report.Region.Id != wire.SystemRegionID
}

func (r *region) getCopyCost() float64 {
	return min(1, max(minCopyCost, float64(r.report.ByteCount)/largeRegionBytes))
}

// countRemainingStores returns the number of stores that need not vacate.
func (c *cluster) countRemainingStores() (storeCount int) {
	for _, s := range c.stores {
		if !s.mustVacate {
			storeCount++
		}
	}
	return storeCount
}

// getStore treats a store without a record as silent for a short time: it stays, and receives nothing.
func (c *cluster) getStore(id uint64) *store {
	s := c.storesByID[id]
	if s == nil {
		s = &store{id: id}
		c.storesByID[id] = s
	}
	return s
}

// addRegion counts a reported region, at the target of its pending operation if it has one.
func (c *cluster) addRegion(r *region) {
	voters := c.voterBuffer[:0]
	leaderID := r.report.LeaderStoreId
	if pending := r.history.pending; pending != nil {
		for _, id := range pending.VoterStoreIds {
			voters = append(voters, c.getStore(id))
		}
		leaderID = pending.LeaderStoreId
		c.chargeOperation(r, voters, leaderID)
	} else {
		for _, replica := range r.report.Region.Replicas {
			if !replica.IsLearner {
				voters = append(voters, c.getStore(replica.StoreId))
			} else if r.report.IsChanging {
				c.chargeCopy(r, c.getStore(replica.StoreId))
			}
		}
		r.isIdle = leaderID != 0 && !r.report.IsChanging
	}
	c.voterBuffer = voters
	r.copyset, r.leader = c.getCopyset(voters), c.storesByID[leaderID]
	r.copyset.regionCount++
	r.addLoad(1)
	c.totalWeight += r.weight
}

// addLoad adds r to the loads of its stores if sign is 1, and subtracts it if sign is -1.
func (r *region) addLoad(sign float64) {
	for _, s := range r.copyset.stores {
		s.replicaLoad += sign * r.weight
		s.hotRates.replicated += sign * r.getHotRate()
	}
	if r.leader != nil {
		r.leader.leaderLoad += sign * r.weight
		r.leader.hotRates.led += sign * r.getHotRate()
	}
}

func (r *region) hasVoter(s *store) bool { return r.report.Region.HasVoter(s.id) }

func (c *cluster) chargeOperation(r *region, voters []*store, leaderID uint64) {
	for _, s := range voters {
		if !r.hasVoter(s) {
			c.chargeCopy(r, s)
		}
	}
	for _, replica := range r.report.Region.Replicas {
		if s := c.getStore(replica.StoreId); !slices.Contains(voters, s) {
			s.availableBytes += float64(r.report.ByteCount)
		}
	}
	if leaderID != r.report.LeaderStoreId {
		c.getStore(r.report.LeaderStoreId).transferCount++
	}
}

func (c *cluster) chargeCopy(r *region, destination *store) {
	c.getStore(r.report.LeaderStoreId).sendCost += r.getCopyCost()
	destination.receiveCost += r.getCopyCost()
	destination.availableBytes -= float64(r.report.ByteCount)
}

// canCopy reports whether the idle region r may start copies to the members of target that lack it.
func (r *region) canCopy(target *copyset) bool {
	return !slices.ContainsFunc(target.stores, func(s *store) bool {
		return !r.hasVoter(s) && (s.isDiskFull || !s.hasSpace(r, 0) || s.receiveCost >= maxCopyCost || r.leader.sendCost >= maxCopyCost)
	})
}

// moveReplicas issues an operation that keeps the leader if it can.
func (c *cluster) moveReplicas(r *region, target *copyset) {
	leader := r.leader
	if !leader.isUsable || !target.contains(leader) {
		leader = findLeastLeaderLoad(target, func(s *store) bool { return s.isUsable })
	}
	c.issueOperation(r, target, leader)
}

// issueOperation accepts a nil leader, which means any voter.
func (c *cluster) issueOperation(r *region, target *copyset, leader *store) {
	operation := &wire.Operation{RegionId: r.report.Region.Id, Generation: r.report.Region.Generation}
	for _, s := range target.stores {
		operation.VoterStoreIds = append(operation.VoterStoreIds, s.id)
	}
	if leader != nil {
		operation.LeaderStoreId = leader.id
	}
	c.operations = append(c.operations, operation)
	c.chargeOperation(r, target.stores, operation.LeaderStoreId)
	r.history.pending, r.history.progressTime = operation, c.now
	r.addLoad(-1)
	r.copyset, r.leader, r.isIdle = target, leader, false
	r.addLoad(1)
}

func findLeastLeaderLoad(set *copyset, isEligible func(*store) bool) (best *store) {
	for _, s := range set.stores {
		if isEligible(s) && (best == nil || s.leaderLoad < best.leaderLoad) {
			best = s
		}
	}
	return best
}
