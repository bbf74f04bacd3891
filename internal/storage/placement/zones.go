package placement

// ZoneSpread judges the zones of a region's voters as a Planner does.
type ZoneSpread struct {
	replicationFactor, bestCost int
}

// NewZoneSpread takes the zone of each store that may hold replicas.
func NewZoneSpread(storeZones []string, replicationFactor int) ZoneSpread {
	if len(storeZones) < replicationFactor {
		return ZoneSpread{}
	}
	c := cluster{replicationFactor: replicationFactor, stores: newStoresInZones(storeZones)}
	return ZoneSpread{replicationFactor, c.computeBestZoneCost()}
}

// CanImprove reports whether the stores allow a better spread than voterZones. It is false for a region with too few or too
// many voters.
func (z ZoneSpread) CanImprove(voterZones []string) bool {
	return len(voterZones) == z.replicationFactor && getZoneCost(newStoresInZones(voterZones)) > z.bestCost
}

func newStoresInZones(zones []string) []*store {
	stores := make([]*store, len(zones))
	for index, zone := range zones {
		stores[index] = &store{zone: zone}
	}
	return stores
}

func (c *cluster) computeBestZoneCost() int {
	return getZoneCost(c.extendVoters(nil, func(s *store) bool { return !s.mustVacate }, compareStoreIDs))
}
