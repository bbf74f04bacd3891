package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// ProbeTimeout is how long a node gets to answer for itself.
const ProbeTimeout = 500 * time.Millisecond

// ProbeResult is how a node answered for the store that is registered at its address.
type ProbeResult uint8

// The values of ProbeResult.
const (
	ProbeUnanswered ProbeResult = iota
	ProbeAnswered
	ProbeWaitingCopy // see wire.ClusterInfo.IsWaitingCopy
	ProbeOtherStore
)

// HasStore reports whether the registered store answered.
func (r ProbeResult) HasStore() bool { return r != ProbeUnanswered && r != ProbeOtherStore }

func classifyProbeAnswer(answer *wire.Message, clusterID uint64) ProbeResult {
	switch info := answer.GetClusterInfo(); {
	case answer.GetFailure() != nil:
		return ProbeOtherStore
	case info.GetClusterId() != clusterID:
		return ProbeUnanswered
	case info.GetIsWaitingCopy():
		return ProbeWaitingCopy
	}
	return ProbeAnswered
}

// ProbeStores asks every storage node directly, and so needs no majority. It returns the newest description
// of the cluster, which is nil if the seeds name none, and the result for each address after at most timeout.
func (a *admin) ProbeStores(timeout time.Duration) (info *wire.ClusterInfo, results map[string]ProbeResult) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	probes, results := map[string]*request{}, map[string]ProbeResult{}
	for isWaiting := true; isWaiting; {
		isWaiting, info = false, a.router.getProbableCluster()
		for _, store := range info.GetStores() {
			address := store.Address
			if store.State == wire.StoreRecord_REPLACED {
				continue
			}
			if probes[address] == nil {
				probes[address] = operation.newRequest(newClusterInfoQuery())
				probes[address].message.GetClusterInfoRequest().StoreId = store.Id
			}
			results[address] = classifyProbeAnswer(probes[address].answer, info.ClusterId)
			if !results[address].HasStore() {
				isWaiting = true
				a.queueMessage(address, probes[address].message)
			}
		}
		isWaiting = isWaiting && operation.sleepUntil(operation.now+adminRetryInterval)
	}
	return info, results
}
