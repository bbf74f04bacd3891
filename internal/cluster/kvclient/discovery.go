package kvclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/discovery"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	seedQueryInterval = 100 * time.Millisecond
	// infoQueryInterval is how often one node is asked for changes. Nodes also send them unasked to
	// those who watch their routes, but may lose them.
	infoQueryInterval = 500 * time.Millisecond
)

func newClusterInfoQuery() *wire.Message {
	return &wire.Message{Body: &wire.Message_ClusterInfoRequest{ClusterInfoRequest: &wire.ClusterInfoRequest{}}}
}

// discoverCluster asks all seeds until the cluster is formed, and then each known node in turn.
func (c *Client) discoverCluster(now time.Duration) {
	if now < c.nextDiscoveryTime {
		return
	}
	addresses := c.seeds
	c.nextDiscoveryTime = now + seedQueryInterval
	if c.info == nil {
		if now >= c.seedWarningTime {
			c.seedWarningTime = now + discovery.WarningInterval
			c.vote.LogAnswers(c.logger)
		}
		c.vote.SendQueries(c.queueMessage)
		return
	}
	if c.info.IsFormed {
		// The seeds stay in the rotation, since every other node that the client knows may be gone.
		addresses = slices.Concat(c.listStoreAddresses(), c.seeds)
		addresses = addresses[c.discoveryCount%len(addresses):][:1]
		c.discoveryCount++
		c.nextDiscoveryTime = now + infoQueryInterval
	}
	for _, address := range addresses {
		query := newClusterInfoQuery()
		query.RequestId = c.newRequestID()
		c.queueMessage(address, query)
	}
}

// adoptClusterInfo keeps the newest description of the cluster that the seeds have chosen.
func (c *Client) adoptClusterInfo(from string, requestID uint64, info *wire.ClusterInfo, now time.Duration) {
	if c.info == nil {
		c.vote.Receive(requestID, info, now)
		info = c.vote.FindWinner(now)
	}
	switch {
	case info.GetClusterId() == 0:
	case c.info != nil && info.ClusterId != c.info.ClusterId:
		c.logger.Warn("ignored a storage node of another cluster",
			"address", from, "cluster_id", info.ClusterId, "expected_cluster_id", c.info.ClusterId)
	case c.info == nil || info.IsNewer(c.info):
		c.info = info
		c.oracle.SetClusterInfo(info)
		if c.needsRoutes {
			c.updateNodes()
		}
		c.checkFollow(now)
		c.wakeOperations()
	}
}

// getProbableCluster returns the client's cluster, or else the only one that its seeds may choose, or nil. It is for
// diagnosis: that cluster may have no majority.
func (c *Client) getProbableCluster() *wire.ClusterInfo {
	if c.info != nil {
		return c.info
	}
	if candidates := c.vote.ListCandidates(); len(candidates) == 1 {
		return candidates[0]
	}
	return nil
}

func (c *Client) listStoreAddresses() []string {
	var addresses []string
	for _, store := range c.info.GetStores() {
		if store.State != wire.StoreRecord_REPLACED {
			addresses = append(addresses, store.Address)
		}
	}
	return addresses
}

// IsIsolated reports whether the client knows the cluster's nodes, and can reach none of them.
func (c *Client) IsIsolated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.info != nil && !slices.ContainsFunc(c.listStoreAddresses(), c.mesh.IsReachable)
}

// IsInMinority reports whether the client cannot reach a majority of the system region's voters.
func (c *Client) IsInMinority() bool {
	voters := c.oracle.GetVoterAddresses()
	voterCount := len(voters)
	return voterCount > 0 && 2*len(slices.DeleteFunc(voters, c.mesh.IsReachable)) >= voterCount
}
