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
	// extraPrepareTimeout grows while the node answers slowly, and shrinks when it is fast again.
	extraPrepareTimeout time.Duration

	storeID, bootID, version uint64
	routes                   map[uint64]*route // by region id
	watchTime                time.Duration
}

// requireRoutes starts watching the nodes, which a client that only administers the cluster does not.
func (c *Client) requireRoutes() {
	if !c.needsRoutes {
		c.needsRoutes = true
		c.updateNodes()
	}
}

// updateNodes watches the nodes of the cluster's description, and no others.
func (c *Client) updateNodes() {
	addresses := c.listStoreAddresses()
	for _, address := range addresses {
		if c.nodesByAddress[address] == nil {
			added := &node{address: address, isReachable: true, routes: map[uint64]*route{}}
			c.nodes, c.nodesByAddress[address] = append(c.nodes, added), added
		}
	}
	for _, n := range c.nodes {
		if isMember := slices.Contains(addresses, n.address); isMember != n.isMember {
			n.isMember = isMember
			c.setRoutes(n, &wire.Routes{})
			c.watchRoutes(n, c.host.Now())
		}
	}
}

func (c *Client) watchRoutes(n *node, now time.Duration) {
	if n.watchTime = now; n.isMember {
		c.queueMessage(n.address, &wire.Message{Body: &wire.Message_WatchRoutes{WatchRoutes: &wire.WatchRoutes{BootId: n.bootID, Version: n.version}}})
	}
}

// receiveRoutes may take a delayed message of an earlier boot. The answer to its next request corrects that.
func (c *Client) receiveRoutes(from string, routes *wire.Routes, now time.Duration) {
	if n := c.nodesByAddress[from]; n != nil && n.isMember && (routes.BootId != n.bootID || routes.Version > n.version) {
		c.setRoutes(n, routes)
		c.watchRoutes(n, now)
	}
}

func (c *Client) setRoutes(n *node, routes *wire.Routes) {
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
			c.table.addRoute(current)
		}
		n.routes[regionID] = current
	}
	for withdrawn := range maps.Values(previous) {
		withdrawn.isWithdrawn = true
	}
	c.haveRoutesChanged = true
}

func (c *Client) tickNodes(now time.Duration) {
	interval := watchInterval
	if !c.table.isComplete || now < c.refusalTime+watchInterval {
		interval = shortWatchInterval
	}
	for _, n := range c.nodes {
		isReachable, pathVersion := c.mesh.IsReachable(n.address), c.mesh.GetPathVersion(n.address)
		if pathVersion != n.pathVersion {
			n.lossCount++
		}
		hasChanged := isReachable != n.isReachable || pathVersion != n.pathVersion
		if n.isReachable, n.pathVersion = isReachable, pathVersion; hasChanged || now >= n.watchTime+interval || n.bootID == 0 && now >= n.watchTime+shortWatchInterval {
			c.watchRoutes(n, now)
		}
		c.haveRoutesChanged = c.haveRoutesChanged || hasChanged
	}
	unreachableCount := 0
	for _, store := range c.info.GetStores() {
		isInService := store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING
		if n := c.nodesByAddress[store.Address]; isInService && n != nil && !n.isReachable {
			unreachableCount++
		}
	}
	c.metrics.unreachableNodes.Set(float64(unreachableCount))
}
