package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// These scenarios make two of a region's sweeps, snapshots, splits, merges, aborts and moves meet. They run beside cold keys.

func useColdKeysInPieces(w *world) {
	useColdKeys(w)
	w.config.tuning.SnapshotPieceBytes, w.config.tuning.SweepStepCount = 256, 3
}

// useRegionPairs leaves merges to the scenario, and has nodes to which a region can move.
func useRegionPairs(w *world) {
	useColdKeys(w)
	w.config.nodeCount, w.config.zones = choose(w, 4, 5), []string{""}
	w.config.tuning.MaxLogBytes, w.config.tuning.Placement.MergeDelay = 1, 0
}

func useRegionPairsWithoutPieces(w *world) {
	useRegionPairs(w)
	w.config.tuning.SnapshotPieceBytes, w.config.tuning.SnapshotBytesPerSecond = 1<<20, 32<<10
}

// runSweepsDuringSnapshots stops replicas whose sweeps are unfinished, until they need a resumable snapshot.
func runSweepsDuringSnapshots(w *world) {
	defer w.beginOutage(history.Outage{})()
	w.sleep(2 * time.Second)
	for range 4 {
		recipient := choose(w, w.nodes...)
		w.applyNodeFault(findFault(nodeFaults, choose(w, "power-loss", "partition")), recipient, w.DrawDuration(time.Second, 2*time.Second))
		sender, _ := w.waitForMessage(messageFilter{snapshotChunks, anyAddress, recipient.address}, time.Second)
		w.sleepBetween(0, time.Second)
		if index := slices.Index(w.listNodeAddresses(), choose(w, sender, recipient.address, anyAddress)); index >= 0 {
			w.applyNodeFault(choose(w, findFault(nodeFaults, "power-loss"), choose(w, nodeFaults...)), w.nodes[index], w.DrawDuration(0, time.Second))
		}
		w.sleepBetween(time.Second, 2*time.Second)
	}
}

// regionPair is a region of cold keys and its right neighbor, on the same voters.
type regionPair struct {
	leftID, rightID uint64
	// splitKey lies inside the left region, and boundary starts the right region.
	splitKey, boundary []byte
	voters             []*node // the first leads the left region, and the second the right region
}

func (w *world) arrangeRegionPair() regionPair {
	index := w.Random.IntN(coldPrefixCount - 1)
	p := regionPair{boundary: getIngestedKey(index + 1), voters: w.drawNodes(w.config.replicationFactor)}
	p.splitKey = append(getIngestedKey(index), 0xff)
	w.splitRegions(p.boundary)
	p.leftID, p.rightID = w.findRegion(p.splitKey).Region.Id, w.findRegion(p.boundary).Region.Id
	w.moveRegion(p.leftID, p.voters...)
	w.moveRegion(p.rightID, p.voters[1], p.voters[0], p.voters[2]) // the network does not see the messages between leaders on one node
	return p
}

// regionChange is one operation on a regionPair. A leader starts it when a message of trigger arrives.
type regionChange struct {
	name    string
	trigger messageKind
	run     func(*world, regionPair) error
}

var (
	leftSplit = regionChange{"split left", splitRequests, func(w *world, p regionPair) error {
		return w.admin.SplitRegions([][]byte{p.splitKey}, adminTimeout)
	}}
	rightSplit = regionChange{"split right", splitRequests, func(w *world, p regionPair) error {
		return w.admin.SplitRegions([][]byte{append(slices.Clip(p.boundary), 0xff)}, adminTimeout)
	}}
	leftMerge    = regionChange{"merge left", mergeSteps, func(w *world, p regionPair) error { return w.tryMerge(p.leftID, adminTimeout) }}
	rightMerge   = regionChange{"merge right", mergeSteps, func(w *world, p regionPair) error { return w.tryMerge(p.rightID, adminTimeout) }}
	abortedMerge = regionChange{"abort", mergeSteps, func(w *world, p regionPair) error {
		defer w.dropMessages(messageFilter{kind: freezeAcks})()
		return w.tryMerge(p.rightID, time.Second)
	}}
	leftMove  = regionChange{"move left", moveRequests, func(w *world, p regionPair) error { return w.tryReplaceVoter(p.leftID, p.voters, adminTimeout) }}
	rightMove = regionChange{"move right", moveRequests, func(w *world, p regionPair) error { return w.tryReplaceVoter(p.rightID, p.voters, adminTimeout) }}
	catchUp   = regionChange{"snapshot", snapshotChunks, func(w *world, p regionPair) error {
		defer w.isolateReplica(choose(w, p.leftID, p.rightID), p.voters[2])()
		w.sleep(time.Second)
		return nil
	}}

	regionChanges = []regionChange{leftSplit, rightSplit, leftMerge, rightMerge, abortedMerge, leftMove, rightMove, catchUp}
)

// tryReplaceVoter replaces the last of voters by another node. The first leads.
func (w *world) tryReplaceVoter(regionID uint64, voters []*node, timeout time.Duration) error {
	spareNodes := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(voters, n) })
	return w.tryMove(regionID, timeout, append(slices.Clone(voters[:len(voters)-1]), choose(w, spareNodes...))...)
}

// startChange returns once the trigger of change has been sent, if it will be. The change may fail.
func (w *world) startChange(change regionChange, p regionPair) (wait func()) {
	done := w.process.NewSignal()
	w.logger.Info("start change", "change", change.name)
	w.process.Go(func() {
		w.logger.Info("change ended", "change", change.name, "error", change.run(w, p))
		done.Notify()
	})
	w.waitForMessage(messageFilter{kind: change.trigger}, 1500*time.Millisecond)
	return func() { done.Wait(timeLimit) }
}

// runDelayedChange holds back the Raft messages with a change of the left region from one replica, which then misses a split. They
// arrive while it receives a snapshot.
func (w *world) runDelayedChange(change regionChange, drawSplitKey func(regionPair) []byte) {
	p, isDelaying := w.arrangeRegionPair(), true
	recipient := p.voters[2]
	wait := w.startChange(change, p)
	deliver := w.interceptRaftMessages(p.leftID, deferVerdict, func(_, to string, _ *wire.RaftMessage) bool { return isDelaying && to == recipient.address })
	wait()
	isDelaying = false
	heal := w.isolate(recipient.address, dropVerdict)
	w.logger.Info("split ended", "error", w.admin.SplitRegions([][]byte{drawSplitKey(p)}, adminTimeout))
	w.sleepBetween(2*time.Second, 4*time.Second)
	heal()
	w.waitForMessage(messageFilter{newLaterChunkKind(p.leftID), anyAddress, recipient.address}, 2*time.Second)
	deliver()
	if w.DrawBool(0.3) {
		w.sleepBetween(0, 100*time.Millisecond)
		w.applyNodeFault(findFault(nodeFaults, "power-loss"), choose(w, recipient, choose(w, w.nodes...)), w.DrawDuration(0, time.Second))
	}
	w.waitUntilRecovered()
}

func runDelayedEntries(w *world) {
	defer w.beginOutage(history.Outage{})()
	for range 3 {
		w.runDelayedChange(choose(w, rightMerge, rightMerge, abortedMerge, leftSplit), func(p regionPair) []byte {
			return choose(w, p.boundary, p.splitKey, w.drawColdPrefix())
		})
	}
}

// runDelayedMerges gives a replica that has just applied a merge a snapshot without the keys of the source.
func runDelayedMerges(w *world) {
	defer w.beginOutage(history.Outage{})()
	w.sleep(time.Second)
	for range 3 {
		w.runDelayedChange(rightMerge, func(p regionPair) []byte { return p.boundary })
	}
}

// runChangePair holds back the triggers of two changes, and delivers them within one round trip of each other. The regions must
// then still accept a change of their voters, under the leaders that they have.
func (w *world) runChangePair(isReversed bool, changes ...regionChange) {
	const roundTripTime = 40 * time.Millisecond
	p := w.arrangeRegionPair()
	removeDelay := w.interceptMessages(messageFilter{kind: appendReplies}, network.Verdict{Delay: roundTripTime})
	var waits, releases []func()
	for _, change := range changes {
		releases = append(releases, w.deferMessages(messageFilter{kind: change.trigger}))
		waits = append(waits, w.startChange(change, p))
	}
	if isReversed {
		slices.Reverse(releases)
	}
	for _, release := range releases {
		release()
		w.sleepBetween(0, roundTripTime)
	}
	for _, wait := range waits {
		wait()
	}
	removeDelay()
	w.requireReplaceableFollower(p.leftID)
	w.requireReplaceableFollower(p.rightID)
}

func runPairedChanges(w *world) {
	defer w.beginOutage(history.Outage{})()
	for range 4 {
		w.runChangePair(w.DrawBool(0.5), choose(w, regionChanges...), choose(w, regionChanges...))
	}
}

// runMovesBesideMerges has the leader of a target propose a learner while the merge, or its abort, awaits the log.
func runMovesBesideMerges(w *world) {
	defer w.beginOutage(history.Outage{})()
	for _, decision := range []regionChange{rightMerge, abortedMerge, rightMerge} {
		w.runChangePair(false, leftMove, decision)
	}
}

// requireReplaceableFollower moves one follower of a region, unless that region is absorbed.
func (w *world) requireReplaceableFollower(regionID uint64) {
	w.waitUntil("no region is changing", func() bool {
		w.waitUntilReplicated()
		return !slices.ContainsFunc(w.status.Regions, (*wire.RegionReport).GetIsChanging)
	})
	report := kvclient.FindRegion(w.status, regionID)
	if report == nil {
		return
	}
	voters := []*node{w.findNode(report.LeaderStoreId)}
	for _, replica := range report.Region.Replicas {
		if replica.StoreId != report.LeaderStoreId {
			voters = append(voters, w.findNode(replica.StoreId))
		}
	}
	err := w.tryReplaceVoter(regionID, voters, recoveryTimeout)
	w.waitUntilReplicated()
	if err != nil && kvclient.FindRegion(w.status, regionID) != nil {
		w.fail("liveness: the voters of a healthy region do not change at %v: %w", w.PeekTime(), err)
	}
}
