// Package health interprets the status of a storage cluster for operators.
package health

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/storage/oracle"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/placement"
)

// maxHealthyLagMillis is the lag above which a hold is a problem, and not a commit in progress.
const maxHealthyLagMillis = 1000

// Cluster is the output of "status --json".
type Cluster struct {
	ClusterID         string   `json:"clusterId"`
	IsHealthy         bool     `json:"healthy"`
	Problems          []string `json:"problems"`
	Timestamp         uint64   `json:"timestamp"`
	ReplicationFactor int      `json:"replicationFactor"`
	// OracleLeader is empty if no leader of the system region has answered. Only Problems and the addresses,
	// states and liveness of Nodes are known then.
	OracleLeader string `json:"oracleLeader"`
	// ClockErrorMillis is how far the storage nodes' clocks are ahead of the timestamps.
	ClockErrorMillis int64 `json:"clockErrorMs"`

	ClusterVersion clusterversion.Version `json:"clusterVersion"`
	// UpgradeBlocker says why ClusterVersion does not rise to the latest that the oracle's binary supports.
	UpgradeBlocker string `json:"upgradeBlocker,omitempty"`

	// HasAllRegions is false if some keys belong to no reported region. All counts may then be too low.
	HasAllRegions              bool `json:"hasAllRegions"`
	RegionCount                int  `json:"regionCount"`
	UnavailableRegionCount     int  `json:"unavailableRegionCount"`
	UnderReplicatedRegionCount int  `json:"underReplicatedRegionCount"`
	// UnsafeRegionCount counts the regions without a majority of voters that are live, caught up, and neither draining nor slow.
	UnsafeRegionCount int `json:"-"`

	laggingRegionCount, drainingRegionCount, unspreadRegionCount, pinnedUnspreadRegionCount int

	FrontierHolders []FrontierHolder `json:"frontierHolders"` // the longest lag first
	Nodes           []Node           `json:"nodes"`

	Regions []Region `json:"-"` // in key order
}

// FrontierHolder is a region or transaction that keeps the resolved timestamp of some keys back.
type FrontierHolder struct {
	RegionID    uint64 `json:"regionId"`
	Description string `json:"description"`
	LagMillis   uint64 `json:"lagMs,omitempty"` // unknown for a region without a leader
}

// Node is a storage node.
type Node struct {
	StoreID       string `json:"storeId"`
	Address       string `json:"address"`
	Zone          string `json:"zone"`
	State         string `json:"state"`
	IsLive        bool   `json:"live"`
	IsDiskSlow    bool   `json:"diskSlow"`
	IsDiskFull    bool   `json:"diskFull"`
	SilenceMillis uint64 `json:"silenceMs"`
	ReplicaCount  int    `json:"replicaCount"`
	LeaderCount   int    `json:"leaderCount"`
	// CriticalRegionCount is the number of its regions that would have no live, caught-up majority if the node stopped, along
	// with all draining and slow nodes, or whose voters a move has yet to settle.
	CriticalRegionCount int `json:"criticalRegionCount"`
	// StoredReplicaCount is a live node's own count. It includes a removed replica while an election may need its vote.
	StoredReplicaCount int                    `json:"-"`
	StoreState         wire.StoreRecord_State `json:"-"`
}

// Region is a region and the addresses of its replicas.
type Region struct {
	ID              uint64   `json:"id"`
	StartKey        string   `json:"startKey"` // hexadecimal; empty for the system region
	EndKey          string   `json:"endKey"`
	Leader          string   `json:"leader"` // empty if there is none
	Voters          []string `json:"voters"`
	Learners        []string `json:"learners"`
	ByteCount       uint64   `json:"bytes"`
	WritesPerSecond float32  `json:"writesPerSecond"`
	IsChanging      bool     `json:"changing"`

	Start []byte `json:"-"`
}

// FormatStoreID returns the form in which operators see a store id.
func FormatStoreID(id uint64) string { return fmt.Sprintf("%016x", id) }

func newCluster(info *wire.ClusterInfo) *Cluster {
	return &Cluster{
		ClusterID: FormatStoreID(info.GetClusterId()), ReplicationFactor: int(info.GetReplicationFactor()), ClusterVersion: info.GetClusterVersion(),
		Problems: []string{}, FrontierHolders: []FrontierHolder{}, Regions: []Region{},
	}
}

func newNode(record *wire.StoreRecord) Node {
	return Node{
		StoreID: FormatStoreID(record.Id), Address: record.Address, Zone: record.Zone, State: strings.ToLower(record.State.String()), StoreState: record.State,
	}
}

// IsInService reports whether the node is meant to keep its replicas.
func (n *Node) IsInService() bool {
	return n.StoreState == wire.StoreRecord_ACTIVE || n.StoreState == wire.StoreRecord_DRAINING
}

// Assess finds the problems in status.
func Assess(status *wire.Status) *Cluster {
	info := status.Info
	health := newCluster(info)
	health.Timestamp, health.OracleLeader, health.UpgradeBlocker = status.Timestamp, info.GetSystemLeaderAddress(), status.UpgradeBlocker
	health.RegionCount, health.HasAllRegions = len(status.Regions), kvclient.HasAllRegions(status)
	health.Nodes = make([]Node, len(status.Stores))
	nodesByID := map[uint64]*Node{}
	var zones []string
	for index, store := range status.Stores {
		node := &health.Nodes[index]
		*node = newNode(store.Record)
		// The silence of a store without a report counts only from the start of the system leader's term.
		node.IsLive = store.Report != nil && store.SilenceMillis <= uint64(kvclient.MaxLiveSilence.Milliseconds()) && store.Record.State != wire.StoreRecord_REPLACED
		if node.IsLive {
			node.StoredReplicaCount = int(store.Report.ReplicaCount)
		}
		if node.IsInService() {
			zones = append(zones, node.Zone)
		}
		node.IsDiskSlow, node.IsDiskFull, node.SilenceMillis = store.Report.GetIsShedding(), store.Report.GetIsDiskFull(), store.SilenceMillis
		nodesByID[store.Record.Id] = node
	}
	spread := placement.NewZoneSpread(zones, health.ReplicationFactor)
	for _, report := range status.Regions {
		health.addRegion(report, nodesByID, spread)
	}
	for index, store := range status.Stores {
		health.assessNode(&health.Nodes[index], store)
	}
	health.Nodes = slices.DeleteFunc(health.Nodes, func(node Node) bool { return node.State == "replaced" && node.ReplicaCount == 0 })
	slices.SortStableFunc(health.FrontierHolders, func(a, b FrontierHolder) int {
		return cmp.Compare(b.LagMillis-1, a.LagMillis-1) // an unknown lag wraps around, and comes first
	})
	if !info.GetIsFormed() {
		health.addProblem("the cluster is forming: it needs %d storage nodes", health.ReplicationFactor)
	}
	if !health.HasAllRegions {
		health.addProblem("some regions have not reported: all their replicas may be down")
	}
	if count := health.UnavailableRegionCount; count > 0 {
		health.addProblem("%d of %d regions have no leader", count, health.RegionCount)
	}
	if count := health.UnderReplicatedRegionCount; count > 0 {
		health.addProblem("%d of %d regions have fewer than %d live replicas", count, health.RegionCount, health.ReplicationFactor)
	}
	if count := health.laggingRegionCount; count > 0 {
		health.addProblem("%d of %d regions have a replica that has not caught up", count, health.RegionCount)
	}
	if count := health.drainingRegionCount; count > 0 {
		health.addProblem("%d of %d regions need a draining node for their majority", count, health.RegionCount)
	}
	if count := health.unspreadRegionCount; count > 0 {
		health.addProblem("%d of %d regions have more voters in one zone than necessary", count, health.RegionCount)
	}
	if count := health.pinnedUnspreadRegionCount; count > 0 {
		health.addProblem("%d of those keep their voters for up to ten minutes, since `region move --to` has set them", count)
	}
	health.assessClock(status.ClockErrorMillis)
	health.IsHealthy = len(health.Problems) == 0
	return health
}

func (h *Cluster) assessClock(errorMillis int64) {
	h.ClockErrorMillis = errorMillis
	switch lead := time.Duration(errorMillis) * time.Millisecond; {
	case lead > oracle.MaxClockError:
		h.addProblem("the storage nodes' clocks are %v ahead of the database's time, so jobs are late and functions that depend on the time fail; correct the clocks, or if they are right, "+
			"run `readset cluster confirm-clock`", lead.Round(time.Second))
	case lead < -oracle.MaxClockError:
		h.addProblem("the storage nodes' clocks are %v behind the database's time, so a row dated by such a clock expires early; correct the clocks, or if they are right, wait that long", -lead.Round(time.Second))
	}
}

func (h *Cluster) addProblem(format string, arguments ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, arguments...))
}

func (h *Cluster) addRegion(report *wire.RegionReport, nodesByID map[uint64]*Node, spread placement.ZoneSpread) {
	region := Region{
		ID: report.Region.Id, StartKey: hex.EncodeToString(report.Region.Start), EndKey: hex.EncodeToString(report.Region.End),
		ByteCount: report.ByteCount, WritesPerSecond: report.WritesPerSecond, IsChanging: report.IsChanging,
		Voters: []string{}, Learners: []string{}, Start: report.Region.Start,
	}
	var voters, caughtUpVoters []*Node
	liveVoterCount := 0
	var zones []string
	leader := nodesByID[report.LeaderStoreId]
	hasLeader := leader != nil && leader.IsLive
	for _, replica := range report.Region.Replicas {
		node := cmp.Or(nodesByID[replica.StoreId], &Node{Address: FormatStoreID(replica.StoreId)})
		node.ReplicaCount++
		if replica.IsLearner {
			region.Learners = append(region.Learners, node.Address)
			node.CriticalRegionCount++ // its promotion may have been proposed
			continue
		}
		region.Voters, zones = append(region.Voters, node.Address), append(zones, node.Zone)
		if node.IsLive && hasLeader && !slices.Contains(report.LaggingStoreIds, replica.StoreId) {
			caughtUpVoters = append(caughtUpVoters, node)
		}
		if voters = append(voters, node); node.IsLive {
			liveVoterCount++
		}
	}
	h.assessMajority(voters, caughtUpVoters)
	if spread.CanImprove(zones) {
		if h.unspreadRegionCount++; report.HasPinnedVoters() {
			h.pinnedUnspreadRegionCount++
		}
	}
	if hasLeader {
		leader.LeaderCount++
		region.Leader = leader.Address
	} else {
		h.UnavailableRegionCount++
		h.FrontierHolders = append(h.FrontierHolders, FrontierHolder{RegionID: region.ID, Description: fmt.Sprintf(
			"region %d, which has no leader; %d of its %d voters are live", region.ID, liveVoterCount, len(region.Voters))})
	}
	if liveVoterCount < h.ReplicationFactor {
		h.UnderReplicatedRegionCount++
	} else if hasLeader && len(caughtUpVoters) < len(region.Voters) {
		h.laggingRegionCount++
	}
	h.Regions = append(h.Regions, region)
}

// assessMajority finds the nodes that one region depends on. A draining node may stop at any time, so it does not count. Neither
// does a slow one, whose replicas of idle regions are caught up only because they have nothing to write.
func (h *Cluster) assessMajority(voters, caughtUpVoters []*Node) {
	quorumSize := len(voters)/2 + 1
	responsive := slices.DeleteFunc(slices.Clone(caughtUpVoters), func(node *Node) bool { return node.IsDiskSlow })
	staying := slices.DeleteFunc(slices.Clone(responsive), func(node *Node) bool { return node.StoreState == wire.StoreRecord_DRAINING })
	// The report does not say which of the surplus voters a move will remove.
	hasSurplusVoter := len(voters) > h.ReplicationFactor
	for _, node := range voters { // a silent one may be running
		if hasSurplusVoter || len(staying) < quorumSize || len(staying) == quorumSize && slices.Contains(staying, node) {
			node.CriticalRegionCount++
		}
	}
	if len(staying) < quorumSize {
		if h.UnsafeRegionCount++; len(responsive) >= quorumSize {
			h.drainingRegionCount++
		}
	}
}

// assessNode runs after the node's replicas have been counted.
func (h *Cluster) assessNode(node *Node, store *wire.StoreStatus) {
	switch state := store.Record.State; {
	case state == wire.StoreRecord_DECOMMISSIONING && node.ReplicaCount == 0 && node.StoredReplicaCount == 0 && h.HasAllRegions:
		node.State = "decommissioned"
		return
	case state == wire.StoreRecord_REPLACED:
		return
	case !node.IsLive:
		h.addProblem("node %s has been silent for %.1f s%s", node.Address, float64(node.SilenceMillis)/1000, describeRemoval(node))
		return
	case store.Report.IsDiskUnverified:
		h.addProblem("node %s waits for its peers to verify its disk", node.Address)
	case node.IsDiskSlow:
		h.addProblem("node %s has a slow disk, CPU or network", node.Address)
	case node.IsDiskFull:
		h.addProblem("node %s has a nearly full disk, and receives no replicas", node.Address)
	}
	// A hold is compared with its own report, which is older than the status.
	resolved := store.Report.GetResolvedTimestamp()
	for _, hold := range store.Report.GetHolds() {
		if hold.Bound >= resolved {
			continue
		}
		holder := FrontierHolder{
			RegionID: hold.RegionId, Description: kvclient.DescribeFrontierHold(hold), LagMillis: (resolved - hold.Bound + 999) / 1000,
		}
		h.FrontierHolders = append(h.FrontierHolders, holder)
		if holder.LagMillis > maxHealthyLagMillis {
			h.addProblem("a frontier is held %d ms back by %s", holder.LagMillis, holder.Description)
		}
	}
}

// describeRemoval tells how to remove a silent node that is in service. Only an operator knows whether it will return: a node that starts
// elsewhere with an empty or outdated disk is a new node, and says nothing about the one at the old address.
func describeRemoval(node *Node) string {
	if !node.IsInService() {
		return ""
	}
	return fmt.Sprintf("; if no node will run at that address again, run `readset node decommission %s`", node.Address)
}
