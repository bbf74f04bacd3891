package kvclient

import (
	"fmt"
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
func (r *router) discoverCluster(now time.Duration) {
	if now < r.nextDiscoveryTime {
		return
	}
	addresses := r.seeds
	r.nextDiscoveryTime = now + seedQueryInterval
	if r.info == nil {
		if now >= r.seedWarningTime {
			r.seedWarningTime = now + discovery.WarningInterval
			r.vote.LogAnswers(r.logger)
		}
		r.vote.SendQueries(r.queueMessage)
		return
	}
	if r.info.IsFormed {
		// The seeds stay in the rotation, since every other node that the client knows may be gone.
		addresses = slices.Concat(r.listStoreAddresses(), r.seeds)
		addresses = addresses[r.discoveryCount%len(addresses):][:1]
		r.discoveryCount++
		r.nextDiscoveryTime = now + infoQueryInterval
	}
	for _, address := range addresses {
		query := newClusterInfoQuery()
		query.RequestId = r.newRequestID()
		r.queueMessage(address, query)
	}
}

// adoptClusterInfo keeps the newest description of the cluster that the seeds have chosen, and reports whether that has changed.
func (r *router) adoptClusterInfo(from string, requestID uint64, info *wire.ClusterInfo, now time.Duration) bool {
	if r.info == nil {
		r.vote.Receive(requestID, info, now)
		info = r.vote.FindWinner(now)
	}
	switch {
	case info.GetClusterId() == 0:
	case r.info != nil && info.ClusterId != r.info.ClusterId:
		r.logger.Warn("ignored a storage node of another cluster",
			"address", from, "cluster_id", info.ClusterId, "expected_cluster_id", r.info.ClusterId)
	case r.info == nil || info.IsNewer(r.info):
		r.info, r.clusterID = info, info.ClusterId
		r.activeVersion.Store(info.ActiveVersion)
		if r.needsRoutes {
			r.updateNodes()
		}
		return true
	}
	return false
}

// getProbableCluster returns the client's cluster, or else the only one that its seeds may choose, or nil. It is for
// diagnosis: that cluster may have no majority.
func (r *router) getProbableCluster() *wire.ClusterInfo {
	if r.info != nil {
		return r.info
	}
	if candidates := r.vote.ListCandidates(); len(candidates) == 1 {
		return candidates[0]
	}
	return nil
}

func (r *router) listStoreAddresses() []string {
	var addresses []string
	for _, store := range r.info.GetStores() {
		if store.State != wire.StoreRecord_REPLACED {
			addresses = append(addresses, store.Address)
		}
	}
	return addresses
}

// GetLinkDelay is mesh.Mesh.GetLinkDelay.
func (r *router) GetLinkDelay() time.Duration { return r.mesh.GetLinkDelay() }

// IsIsolated reports whether the client knows the cluster's nodes, and can reach none of them.
func (r *router) IsIsolated() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.info != nil && !slices.ContainsFunc(r.listStoreAddresses(), r.mesh.IsReachable)
}

func (r *router) describeMissingCluster() string {
	if r.vote.HasSeedOutside(0) {
		return "no cluster has a majority of the nodes in --join: " + r.vote.DescribeSeeds()
	}
	description := fmt.Sprintf("no member of an initialized cluster answered at %q", r.seeds)
	if r.describeSeeds != nil {
		if err := r.describeSeeds(); err != nil {
			return description + ": " + err.Error()
		}
	}
	return description
}
