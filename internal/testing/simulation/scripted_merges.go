package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// In a layout, the region of the rows is the source of a merge, and the first region is its target.

// hasStateKey reports whether some store has a selected key of a region's state.
func (w *world) hasStateKey(isSelected func(key []byte) bool) (isFound bool) {
	for _, n := range w.nodes {
		disk.ScanReader(n.engine, keys.RegionStates, func(key, _ []byte) bool {
			isFound = isFound || isSelected(key)
			return !isFound
		})
	}
	return isFound
}

func (w *world) isOfAbsorbedRegion(key []byte) bool {
	return kvclient.FindRegion(w.status, keys.GetRegionID(key)) == nil
}

func (w *world) getFirstRegionID() uint64 { return w.findRegion([]byte{0}).Region.Id }

// startMerge returns a function that waits until the region is absorbed.
func (w *world) startMerge(regionID uint64) (wait func()) {
	done := w.process.NewSignal()
	w.process.Go(func() {
		w.mergeRegion(regionID)
		done.Notify()
	})
	return func() { done.Wait(timeLimit) }
}

func useAutomaticMerges(w *world) {
	w.config.tuning = w.drawSmallTuning()
	useNoSplitsBySize(w)
	tuning := &w.config.tuning
	tuning.WorkerCount, tuning.MaxRegionWritesPerSecond, tuning.Placement.MergeDelay, w.config.splitCount = 2, 0, 200*time.Millisecond, 0
}

func useShortLogs(w *world) {
	useSmallLimits(w)
	tuning := &w.config.tuning
	tuning.MinLogBytes, tuning.MaxLogBytes, tuning.CheckpointInterval = 1, 1, 100*time.Millisecond
}

func runMergesUnderLoad(w *world) {
	for range 5 {
		splitKeys := [][]byte{w.drawSplitKey(), w.drawSplitKey()}
		w.splitRegions(splitKeys...)
		for _, key := range splitKeys {
			if report := w.findRegion(key); report != w.status.Regions[1] && report.HasManualStart {
				w.mergeRegion(report.Region.Id)
			}
		}
	}
}

// runAutomaticMerges requires that placement merges all regions but the one that an operator has started.
func runAutomaticMerges(w *world) {
	w.splitRegions(application.GetRowKey(1, 1))
	splitKeys := application.ListKeys()
	w.logger.Info("split ended", "error", w.admin.PresplitRegions(splitKeys, adminTimeout)) // merges may have begun before it sees all regions
	w.runNodeFault(choose(w, nodeFaults...), w.chooseNode(), w.drawFaultDuration())
	w.waitUntilRecovered()
	startsAmongRows := func(report *wire.RegionReport) bool {
		return slices.ContainsFunc(splitKeys, func(key []byte) bool { return slices.Equal(key, report.Region.Start) }) && !report.HasManualStart
	}
	w.waitUntil("the regions have merged", func() bool { return w.refreshStatus() && !slices.ContainsFunc(w.status.Regions, startsAmongRows) })
	if report := w.findRegion(application.GetRowKey(1, 1)); !slices.Equal(report.Region.Start, application.GetRowKey(1, 1)) {
		w.fail("placement has merged the region that an operator started; its key is now in region %d", report.Region.Id)
	}
}

// runFaultsDuringMerges has chains of regions merge at once, in both of their roles.
func runFaultsDuringMerges(w *world) {
	defer w.beginOutage(history.Outage{})()
	defer w.startAdministration(choose(w, 100*time.Millisecond, time.Second))()
	defer w.startLoop(func() {
		w.logger.Info("split ended", "error", w.admin.PresplitRegions([][]byte{w.drawSplitKey(), w.drawSplitKey(), w.drawSplitKey()}, adminTimeout))
	})()
	for range choose(w, 1, 3) {
		defer w.startLoop(func() {
			if w.sleep(pollInterval); w.refreshStatus() && len(w.status.Regions) > 0 {
				w.logger.Info("merge ended", "error", w.tryMerge(choose(w, w.status.Regions...).Region.Id, adminTimeout))
			}
		})()
	}
	w.injectFaultsAt(freezeCommands, freezeAcks, mergeSteps, mergeCommands, mergeCommands, thawCommands, snapshotChunks)
}

// runMergeAfterAbort aborts an attempt for which a slow replica has not frozen. That replica then applies both attempts late,
// and every message of the first attempt arrives again during the second.
func runMergeAfterAbort(w *world) {
	l := w.arrangeRegions()
	targetID := w.getFirstRegionID()
	defer w.beginOutage(history.Outage{})()
	deliverCopies := w.deferCopies(messageFilter{kind: joinKinds("merge messages", mergeSteps, freezeAcks, operations)})
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{freezeCommands, l.a.address, anyAddress})
	slowID := choose(w, l.rowRegionID, targetID)
	release := w.interceptRaftMessages(slowID, deferVerdict, func(_, to string, _ *wire.RaftMessage) bool { return to == l.c.address })
	restoreAcks := w.dropMessages(messageFilter{freezeAcks, l.c.address, anyAddress})
	w.requireMessage(messageFilter{thawCommands, l.a.address, anyAddress})
	restoreAcks()
	w.sleepBetween(0, time.Second)
	release()
	w.requireMessage(messageFilter{kind: choose(w, freezeAcks, mergeCommits)})
	w.sleepBetween(0, choose(w, 0, 3*w.config.syncDelay))
	deliverCopies()
	w.applyNodeFault(choose(w, nodeFaults...), l.c, w.DrawDuration(0, time.Second))
	wait()
}

// runMergeRacesAbort holds back the request to commit, while a new leader of the source lacks an acknowledgement and asks for the abort.
func runMergeRacesAbort(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	release := w.interceptMessages(messageFilter{kind: choose(w, mergeCommits, mergeCommands)}, deferVerdict)
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{kind: freezeAcks})
	w.sleepBetween(0, 100*time.Millisecond)
	heal := findFault(nodeFaults, choose(w, "partition", "pause", "power-loss", "one-way-partition")).inject(w, choose(w, l.a, l.a, l.b))
	w.waitForMessage(messageFilter{kind: choose(w, mergeSteps, thawCommands)}, time.Second)
	w.sleepBetween(0, choose(w, 0, 3*w.config.syncDelay, time.Second))
	release()
	w.sleepBetween(0, time.Second)
	heal()
	wait()
}

// runMergeWithSlowTarget keeps the merge from one replica of the target, until its store has heard that the source no longer exists.
func runMergeWithSlowTarget(w *world) {
	l := w.arrangeRegions()
	targetID := w.getFirstRegionID()
	defer w.beginOutage(history.Outage{})()
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{freezeAcks, l.c.address, anyAddress})
	heal := w.isolateReplica(targetID, l.c)
	if w.DrawBool(0.5) {
		w.sleepBetween(0, 10*w.config.syncDelay)
		l.c.losePower()
		l.c.start()
	}
	w.sleep(3 * time.Second)
	heal()
	wait()
}

// runMergeSkippedBySnapshot gives a replica of the target a snapshot from after the merge, and perhaps after another split. Its store
// loses power at about the time when it replaces the source.
func runMergeSkippedBySnapshot(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.moveRegion(wire.SystemRegionID, l.d, l.a, l.b)
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{kind: mergeCommits})
	l.c.losePower()
	wait()
	if w.DrawBool(0.5) {
		w.splitRegions(application.GetRowKey(1, w.Random.IntN(application.RowCount)))
	}
	w.sleep(time.Second)
	if w.DrawBool(0.5) {
		w.stopMutators() // later writes would hide a wrong row from the final check of the disks
	}
	l.c.start()
	lastChunks := messageKind{"last snapshot chunks", func(message *wire.Message) bool {
		return slices.ContainsFunc(message.GetPeerBatch().GetSnapshotChunks(), (*wire.SnapshotChunk).GetIsLast)
	}}
	w.requireMessage(messageFilter{choose(w, lastChunks, lastChunks, snapshotChunks), anyAddress, l.c.address})
	w.sleepBetween(0, time.Millisecond+3*w.config.syncDelay)
	l.c.losePower()
	l.c.start()
}

// runMergeAfterAbandonedSnapshot begins a snapshot from after the merge, and then lets another leader catch the replica up from its log.
func runMergeAfterAbandonedSnapshot(w *world) {
	defer w.beginOutage(history.Outage{})()
	w.config.tuning.CheckpointInterval = time.Hour // for the nodes that restart, which so keep their logs
	w.applyNodeFault(findFault(nodeFaults, "power-loss"), w.nodes[0], 0)
	w.waitUntilRecovered()
	l := w.arrangeRegions()
	w.moveRegion(wire.SystemRegionID, l.d, l.a, l.e)
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{kind: mergeCommits})
	l.c.losePower()
	wait()
	w.sleep(time.Second)
	l.c.start()
	w.requireMessage(messageFilter{snapshotChunks, l.b.address, l.c.address})
	w.sleepBetween(0, choose(w, 0, 50*time.Millisecond))
	l.b.losePower()
	if w.DrawBool(0.3) {
		w.sleepBetween(0, 10*time.Millisecond)
		l.c.losePower()
		l.c.start()
	}
	w.sleep(2 * time.Second)
	l.b.start()
}

// runMergeBesideDoubt absorbs one participant of a transaction while the other is in doubt, into that participant or into a third region.
// The transaction has committed, or else the source has never prepared it. In the end every outcome must be dropped.
func runMergeBesideDoubt(w *world) {
	l, r := w.arrangeRegions(), w.newRowRequest()
	w.stopSubscribers()
	w.stopMutators()
	defer w.beginOutage(history.Outage{})()
	sourceID, doubtful := l.rowRegionID, l.b
	if w.DrawBool(0.5) {
		w.splitRegions(application.GetRowKey(1, 1))
		sourceID, doubtful = w.findRegion(application.GetRowKey(1, 1)).Region.Id, l.d
		w.moveRegion(sourceID, l.a, l.b, l.c)
		w.moveRegion(w.getFirstRegionID(), l.d, l.e, l.a)
	}
	w.commitOn(w.servers[0], w.newRowRequest())
	w.sleep(time.Second)
	heals := []func(){w.dropMessages(messageFilter{resolves, anyAddress, doubtful.address}), w.dropMessages(messageFilter{recoveryQueries, doubtful.address, anyAddress})}
	restoreGrants := func() {}
	if w.DrawBool(0.5) {
		restoreGrants = w.dropMessages(messageFilter{stampReplies, anyAddress, l.a.address})
	}
	w.startAttempt(r, w.servers[0], staleReadTimeout)
	w.sleep(time.Second)
	restoreGrants()
	w.mergeRegion(sourceID)
	w.sleep(choose(w, 0, outcomeLifetime))
	for _, heal := range heals {
		heal()
	}
	w.commitOn(w.servers[1], r)
	w.waitUntil("every outcome is dropped", func() bool {
		return !w.hasStateKey(func(key []byte) bool { return keys.GetStateKind(key) == keys.Outcomes })
	})
}

// runMergeWithLaggingLeader asks the source's frozen leader for a row that the target is changing. Only the target's leader has learned
// that the merge is committed, so the source still has a quorum.
func runMergeWithLaggingLeader(w *world) {
	l := w.arrangeRegions()
	targetID, r := w.getFirstRegionID(), w.newRowRequest()
	w.stopSubscribers()
	w.stopMutators()
	w.commitOn(w.servers[1], w.newRowRequest())
	w.emptyCache(w.servers[0])
	defer w.beginOutage(history.Outage{})()
	defer w.dropMessages(messageFilter{routes, l.b.address, w.servers[0].address})()
	wait := w.startMerge(l.rowRegionID)
	w.requireMessage(messageFilter{mergeCommands, l.b.address, l.c.address})
	heal := w.interceptRaftMessages(targetID, dropVerdict, func(from, _ string, _ *wire.RaftMessage) bool { return from == l.b.address })
	wait()
	w.startAttempt(r, w.servers[1], recoveryTimeout)
	w.sleep(100 * time.Millisecond)
	w.tryRead(w.servers[0])
	heal()
	w.commitOn(w.servers[1], r)
}

// runStaleLeaderOfSource asks a stale leader, whose replica was removed, for a row that only the target of a merge has changed. The target's
// leader has had timestamps before, and the stale leader's successor has never had one.
func runStaleLeaderOfSource(w *world) {
	l := w.prepareStaleLeader()
	defer w.beginOutage(history.Outage{})()
	for _, n := range []*node{l.a, l.b, l.c} {
		defer w.dropMessages(messageFilter{routes, n.address, w.servers[0].address})()
	}
	defer w.dropMessages(messageFilter{removalNotices, anyAddress, l.d.address})()
	defer w.deposeRowLeader(l)()
	w.mergeRegion(l.rowRegionID)
	w.commitOn(w.servers[1], w.newRowRequest())
	w.tryRead(w.servers[0])
}
