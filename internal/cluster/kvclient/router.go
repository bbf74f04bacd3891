package kvclient

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/discovery"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// router finds the cluster (discovery.go), watches which regions each of its nodes leads (nodes.go), and maps keys to those
// leaders (routes.go).
type router struct {
	*endpoint
	logger *slog.Logger
	seeds  []string
	// describeSeeds explains why no seed has answered; it may be nil.
	describeSeeds func() error

	info              *wire.ClusterInfo // nil until vote has a winner
	activeVersion     atomic.Uint32     // info.ActiveVersion, for readers without the mutex
	vote              *discovery.Vote
	seedWarningTime   time.Duration
	nextDiscoveryTime time.Duration
	discoveryCount    int

	needsRoutes       bool
	nodes             []*node
	nodesByAddress    map[string]*node
	table             routeTable
	haveRoutesChanged bool
	misroutingTime    time.Duration // when a node last said that a route was wrong
}

func newRouter(e *endpoint, seeds []string, logger *slog.Logger) *router {
	return &router{
		endpoint: e, logger: logger, seeds: seeds,
		vote: discovery.NewVote(seeds, e.newRequestID), seedWarningTime: e.host.Now() + discovery.WarningInterval,
		nodesByAddress: map[string]*node{}, table: newRouteTable(), misroutingTime: -watchInterval,
	}
}

// GetClusterVersion implements kv.Store.
func (r *router) GetClusterVersion() clusterversion.Version {
	return clusterversion.Decode(r.activeVersion.Load())
}

// GetClusterInfo returns the newest that the client has learned, which is immutable, or nil until it has found the cluster.
func (r *router) GetClusterInfo() *wire.ClusterInfo {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.info
}

// ListRegionSpans returns ascending spans that tile kv.KeySpace, and that end where the client knows of the end of a region.
func (r *router) ListRegionSpans() (spans []kv.Span) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	end := kv.KeySpace.End
	for _, known := range slices.Backward(r.table.segments) {
		spans, end = append(spans, kv.Span{Start: known.start, End: end}), known.start
	}
	slices.Reverse(spans)
	return spans
}

// observeFailure makes the router ask for routes more often if failure shows that a route was wrong.
func (r *router) observeFailure(failure *wire.Failure, now time.Duration) {
	if code := failure.GetCode(); code == wire.Failure_NOT_LEADER || code == wire.Failure_WRONG_REGION {
		r.misroutingTime = now
	}
}

// takeRouteChange reports whether a route or the reachability of a node has changed since its last call.
func (r *router) takeRouteChange() bool {
	if !r.haveRoutesChanged {
		return false
	}
	r.haveRoutesChanged = false
	r.table.summarize()
	return true
}

// FindLeaderlessEnd returns nil if the region of key has a reachable leader. Otherwise it returns where that region ends, as far as is known.
func (r *router) FindLeaderlessEnd(key []byte) []byte {
	r.mutex.Lock()
	defer r.unlockAndFlush()
	r.requireRoutes()
	if r.table.findLeader(key) != nil {
		return nil
	}
	return r.table.getSegmentSpan(r.table.findSegment(key)).End
}
