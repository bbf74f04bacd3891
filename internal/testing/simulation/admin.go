package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// adminTimeout bounds an operation that may fail because of a fault.
const adminTimeout = 2 * time.Second

func (w *world) refreshStatus() bool {
	status, err := w.admin.GetStatus(adminTimeout)
	if err == nil {
		w.status = status
	}
	return err == nil
}

// findNode returns the node on which a store runs or ran, or nil.
func (w *world) findNode(storeID uint64) *node {
	index := slices.Index(w.listNodeAddresses(), w.status.GetInfo().FindStore(storeID).GetAddress())
	if index < 0 {
		return nil
	}
	return w.nodes[index]
}

// findStore returns the current store of a node, or nil.
func (w *world) findStore(n *node) *wire.StoreStatus {
	for _, store := range w.status.GetStores() {
		if store.Record.Address == n.address && store.Record.State != wire.StoreRecord_REPLACED {
			return store
		}
	}
	return nil
}

func (w *world) getStoreID(n *node) uint64 { return w.findStore(n).GetRecord().GetId() }

// waitUntilReplicated waits until every node reports, and every region has a leader and exactly its
// voters, all on current stores. One more failure is then a minority again.
func (w *world) waitUntilReplicated() {
	isSilent := func(n *node) bool {
		store := w.findStore(n)
		return store.GetReport() == nil || store.SilenceMillis > 1000
	}
	isMisplaced := func(replica *wire.Replica) bool {
		state := w.status.Info.FindStore(replica.StoreId).GetState()
		return replica.IsLearner || state == wire.StoreRecord_REPLACED || state == wire.StoreRecord_DECOMMISSIONING
	}
	w.waitForSnapshots("every region is fully replicated", func() bool {
		if !w.refreshStatus() || !w.status.Info.IsFormed || len(w.status.Regions) == 0 || slices.ContainsFunc(w.nodes, isSilent) {
			return false
		}
		var end []byte
		for index, report := range w.status.Regions {
			region := report.Region
			if report.LeaderStoreId == 0 || len(region.Replicas) != w.config.replicationFactor ||
				slices.ContainsFunc(region.Replicas, isMisplaced) || index > 1 && !slices.Equal(region.Start, end) {
				return false
			}
			end = region.End
		}
		return slices.Equal(end, kv.MaxKey)
	})
}

// measureSnapshots returns a function that reports whether only the scenario's rate limit can be the cause of a delay: for nine tenths
// of the time since this call, some node has sent snapshots at that rate, and all have sent no more than a copy of each region for each follower.
func (w *world) measureSnapshots() (isRateLimited func() bool, stop func()) {
	startTime, rate, sentBytes := w.Now(), time.Duration(w.config.tuning.SnapshotBytesPerSecond), 0
	// A chunk occupies its sender for its size over the rate. limitedTime is the length of the union of those intervals.
	var limitedTime, limitedUntil time.Duration
	busyUntil := map[string]time.Duration{}
	stop = w.network.AddRule(func(packet network.Packet) network.Verdict {
		for _, message := range packet.Envelope.Messages {
			for _, chunk := range message.GetPeerBatch().GetSnapshotChunks() {
				if sentBytes += len(chunk.Pairs); rate > 0 {
					chunkStart := max(busyUntil[packet.From], w.PeekTime())
					chunkEnd := chunkStart + time.Duration(len(chunk.Pairs))*time.Second/rate
					limitedTime += max(0, chunkEnd-max(chunkStart, limitedUntil))
					busyUntil[packet.From], limitedUntil = chunkEnd, max(limitedUntil, chunkEnd)
				}
			}
		}
		return network.Verdict{}
	})
	return func() bool {
		neededBytes := 0
		for _, report := range w.status.GetRegions() {
			neededBytes += int(report.ByteCount) * (w.config.replicationFactor - 1)
		}
		return rate > 0 && 10*limitedTime >= 9*(w.Now()-startTime) && sentBytes <= neededBytes
	}, stop
}

// waitForSnapshots is waitUntil, but lasts longer while measureSnapshots attributes the whole wait to the rate limit.
func (w *world) waitForSnapshots(description string, condition func() bool) {
	startTime := w.Now()
	isRateLimited, stop := w.measureSnapshots()
	defer stop()
	for ; !condition(); w.sleep(pollInterval) {
		if w.Now()-startTime > recoveryTimeout && !isRateLimited() {
			w.fail("liveness: waited %v until %s\n%s", w.Now()-startTime, description, w.describeStatus())
		}
	}
}

// findRegion returns the region that contained key at the last status.
func (w *world) findRegion(key []byte) *wire.RegionReport {
	w.waitUntilReplicated()
	return w.status.Regions[slices.IndexFunc(w.status.Regions, func(report *wire.RegionReport) bool {
		return report.Region.Id != wire.SystemRegionID && report.Region.GetSpan().Contains(key)
	})]
}

// drawSplitKey returns a key of the application, a key between two, or one among the request records or the cold keys.
func (w *world) drawSplitKey() []byte {
	if w.config.hasColdKeys && w.DrawBool(0.75) {
		return w.drawColdPrefix()
	}
	key := choose(w, application.ListKeys()...)
	return choose(w, key, key, key, kv.GetSuccessor(key), []byte{kv.RequestPrefix, byte(w.Random.Uint32())})
}

func (w *world) splitRegions(keys ...[]byte) {
	w.logger.Info("split", "keys", keys)
	w.requireSuccess("split regions", w.admin.SplitRegions(keys, recoveryTimeout))
}

// trySplit splits at random keys, at which placement may or may not merge again.
func (w *world) trySplit() error {
	keys := [][]byte{w.drawSplitKey(), w.drawSplitKey()}[:choose(w, 1, 2)]
	w.logger.Info("split", "keys", keys)
	return choose(w, w.admin.SplitRegions, w.admin.PresplitRegions)(keys, adminTimeout)
}

func (w *world) tryMerge(regionID uint64, timeout time.Duration) error {
	w.logger.Info("merge", "region", regionID)
	return w.admin.MergeRegion(regionID, timeout)
}

func (w *world) mergeRegion(regionID uint64) {
	w.requireSuccess("merge a region", w.tryMerge(regionID, recoveryTimeout))
}

// tryMove gives a region the voters, the first of which leads it.
func (w *world) tryMove(regionID uint64, timeout time.Duration, voters ...*node) error {
	var storeIDs []uint64
	var addresses []string
	for _, n := range voters {
		storeIDs, addresses = append(storeIDs, w.getStoreID(n)), append(addresses, n.address)
	}
	w.logger.Info("move", "region", regionID, "voters", addresses)
	return w.admin.MoveRegion(regionID, storeIDs, storeIDs[0], timeout)
}

func (w *world) moveRegion(regionID uint64, voters ...*node) {
	w.requireSuccess("move a region", w.tryMove(regionID, recoveryTimeout, voters...))
}

func (w *world) drawNodes(count int) []*node {
	nodes := slices.Clone(w.nodes)
	w.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

// activateCatalog deploys the next version, and retries until that is acknowledged.
func (w *world) activateCatalog() {
	version := uint64(len(w.history.Activations)) + 1
	w.logger.Info("activate catalog", "version", version)
	w.requireSuccess("activate a catalog", w.admin.ActivateCatalog(version-1, version, 0, timeLimit))
	w.history.Activations = append(w.history.Activations, history.Activation{Time: w.Now(), CatalogVersion: version})
}

// startAdministration splits, merges, moves and deploys at random, whatever else happens, until stop is called.
func (w *world) startAdministration(maxInterval time.Duration) (stop func()) {
	return w.startLoop(func() {
		w.sleepBetween(0, maxInterval)
		if !w.refreshStatus() || len(w.status.Regions) == 0 {
			return
		}
		// Splits, merges and moves may fail during a fault; the checkers judge what they did.
		var err error
		switch w.Random.IntN(10) {
		case 0:
			w.activateCatalog()
		case 1, 2:
			err = w.trySplit()
		case 3, 4:
			err = w.tryMerge(choose(w, w.status.Regions...).Region.Id, adminTimeout)
		default:
			err = w.tryMove(choose(w, w.status.Regions...).Region.Id, adminTimeout, w.drawNodes(w.config.replicationFactor)...)
		}
		w.logger.Info("administration step ended", "error", err)
	})
}

// startLoop repeats step in a new task. stop returns when the last step has ended.
func (w *world) startLoop(step func()) (stop func()) {
	isStopped, done := false, w.process.NewSignal()
	w.process.Go(func() {
		for !isStopped {
			step()
		}
		done.Notify()
	})
	return func() {
		isStopped = true
		done.Wait(timeLimit)
	}
}
