package kvclient

import (
	"time"

	"github.com/readset/readset/internal/wire"
)

// ProbeStores asks every storage node directly, and so needs no majority. It returns the newest description
// of the cluster, which is nil if the seeds name none, and the addresses whose stores answered within timeout.
func (c *Client) ProbeStores(timeout time.Duration) (info *wire.ClusterInfo, hasAnswered map[string]bool) {
	operation := c.beginOperation(timeout)
	defer operation.end()
	probes, hasAnswered := map[string]*request{}, map[string]bool{}
	for isWaiting := true; isWaiting; {
		isWaiting, info = false, c.getProbableCluster()
		for _, store := range info.GetStores() {
			address := store.Address
			if store.State == wire.StoreRecord_REPLACED {
				continue
			}
			if probes[address] == nil {
				probes[address] = operation.newRequest(newClusterInfoQuery())
				probes[address].message.GetClusterInfoRequest().StoreId = store.Id
			}
			if hasAnswered[address] = probes[address].answer.GetClusterInfo().GetClusterId() == info.ClusterId; !hasAnswered[address] {
				isWaiting = true
				c.queueMessage(address, probes[address].message)
			}
		}
		isWaiting = isWaiting && operation.sleepUntil(operation.now+adminRetryInterval)
	}
	return info, hasAnswered
}
