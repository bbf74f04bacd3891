package health

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/peer"
)

// Source is the part of a kvclient.Client that describes nodes and regions.
type Source interface {
	GetStatus(timeout time.Duration) (*wire.Status, error)
	ProbeStores(timeout time.Duration) (info *wire.ClusterInfo, results map[string]kvclient.ProbeResult)
}

// Inspect assesses the status of the cluster. If the system region gives none within timeout, it asks the
// nodes themselves, and knows nothing of regions. It fails only if the seeds name no single cluster.
func Inspect(source Source, timeout time.Duration) (*Cluster, error) {
	status, err := source.GetStatus(timeout)
	if err == nil {
		return Assess(status), nil
	}
	if !errors.Is(err, kv.ErrUnavailable) {
		return nil, err
	}
	info, results := source.ProbeStores(kvclient.ProbeTimeout)
	if info == nil {
		return nil, err
	}
	return assessProbes(info, results), nil
}

func assessProbes(info *wire.ClusterInfo, results map[string]kvclient.ProbeResult) *Cluster {
	health := newCluster(info)
	voterCount, liveVoterCount := 0, 0
	for _, replica := range info.SystemRegion.GetReplicas() {
		if store := info.FindStore(replica.StoreId); !replica.IsLearner {
			if voterCount++; results[store.GetAddress()].HasStore() && store.State != wire.StoreRecord_REPLACED {
				liveVoterCount++
			}
		}
	}
	if liveVoterCount > voterCount/2 {
		health.addProblem("no leader of the system region answers, although %d of its %d voters do", liveVoterCount, voterCount)
	} else {
		health.addProblem("the system region has no majority, so nothing can be read or committed: %d of its %d voters answer", liveVoterCount, voterCount)
	}
	for _, record := range info.Stores {
		if record.State == wire.StoreRecord_REPLACED {
			continue
		}
		node := newNode(record)
		node.IsLive = results[record.Address].HasStore()
		switch results[record.Address] {
		case kvclient.ProbeUnanswered:
			health.addProblem("node %s does not answer", node.Address)
		case kvclient.ProbeOtherStore:
			health.addProblem("node %s no longer has store %s: it started with an empty or outdated data directory, or that of another node", node.Address, node.StoreID)
		case kvclient.ProbeWaitingCopy:
			health.addProblem("node %s runs on a copy of its store, which may be outdated, and waits for the other stores: %s", node.Address, peer.CopyRemedy)
		case kvclient.ProbeAnswered:
		}
		health.Nodes = append(health.Nodes, node)
	}
	return health
}
