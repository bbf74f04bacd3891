package kvclient

import (
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// A node tells of a change at once. It is asked again after watchInterval in case that was lost, or after
	// shortWatchInterval while some route is missing or has been refused.
	watchInterval      = time.Second
	shortWatchInterval = 100 * time.Millisecond
)

// node is a storage node, with the regions that it leads.
type node struct {
	address     string
	isMember    bool // the newest ClusterInfo has a store at address
	isReachable bool
	pathVersion uint64
	// lossCount rises whenever requests in flight to the node were probably lost.
	lossCount uint64

	storeID, bootID, version uint64
	routes                   map[uint64]*route // by region id
	watchTime                time.Duration
}

// requireRoutes starts watching the nodes, which a client that only administers the cluster does not.
func (r *router) requireRoutes() {
	if !r.needsRoutes {
		r.needsRoutes = true
		r.updateNodes()
	}
}

// updateNodes watches the nodes of the cluster's description, and no others.
func (r *router) updateNodes() {
	addresses := r.listStoreAddresses()
	for _, address := range addresses {
		if r.nodesByAddress[address] == nil {
			added := &node{address: address, isReachable: true, routes: map[uint64]*route{}}
			r.nodes, r.nodesByAddress[address] = append(r.nodes, added), added
		}
	}
	for _, n := range r.nodes {
		if isMember := slices.Contains(addresses, n.address); isMember != n.isMember {
			n.isMember = isMember
			r.setRoutes(n, &wire.Routes{})
			r.watchRoutes(n, r.host.Now())
		}
	}
}

func (r *router) watchRoutes(n *node, now time.Duration) {
	n.watchTime = now
	if n.isMember {
		r.queueMessage(n.address, &wire.Message{Body: &wire.Message_WatchRoutes{WatchRoutes: &wire.WatchRoutes{BootId: n.bootID, Version: n.version}}})
	}
}

// receiveRoutes may take a delayed message of an earlier boot. The answer to its next request corrects that.
func (r *router) receiveRoutes(from string, routes *wire.Routes, now time.Duration) {
	if n := r.nodesByAddress[from]; n != nil && n.isMember && (routes.BootId != n.bootID || routes.Version > n.version) {
		r.setRoutes(n, routes)
		r.watchRoutes(n, now)
	}
}

func (r *router) setRoutes(n *node, routes *wire.Routes) {
	if routes.BootId != n.bootID {
		n.lossCount++
	}
	previous := n.routes
	n.storeID, n.bootID, n.version, n.routes = routes.StoreId, routes.BootId, routes.Version, make(map[uint64]*route, len(routes.Routes))
	for _, listed := range routes.Routes {
		regionID := listed.GetRegion().GetId()
		current := previous[regionID]
		if current != nil && current.Term == listed.Term && current.Region.Generation == listed.Region.Generation {
			delete(previous, regionID)
		} else {
			current = &route{Route: listed, node: n}
			r.table.addRoute(current)
		}
		n.routes[regionID] = current
	}
	for withdrawn := range maps.Values(previous) {
		withdrawn.isWithdrawn = true
	}
	r.haveRoutesChanged = true
}

func (r *router) tickNodes(now time.Duration) {
	interval := watchInterval
	if !r.table.isComplete || now < r.misroutingTime+watchInterval {
		interval = shortWatchInterval
	}
	for _, n := range r.nodes {
		isReachable, pathVersion := r.mesh.IsReachable(n.address), r.mesh.GetPathVersion(n.address)
		if pathVersion != n.pathVersion {
			n.lossCount++
		}
		hasChanged := isReachable != n.isReachable || pathVersion != n.pathVersion
		n.isReachable, n.pathVersion = isReachable, pathVersion
		if hasChanged || now >= n.watchTime+interval || n.bootID == 0 && now >= n.watchTime+shortWatchInterval {
			r.watchRoutes(n, now)
		}
		r.haveRoutesChanged = r.haveRoutesChanged || hasChanged
	}
	unreachableCount := 0
	for _, store := range r.info.GetStores() {
		isInService := store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING
		if n := r.nodesByAddress[store.Address]; isInService && n != nil && !n.isReachable {
			unreachableCount++
		}
	}
	r.metrics.unreachableNodes.Set(float64(unreachableCount))
}
