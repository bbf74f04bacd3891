package simulation

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func runSplitWithLaggingReplica(w *world) {
	l := w.arrangeRegions()
	filter := choose(w, messageFilter{appends, anyAddress, l.b.address}, messageFilter{appendReplies, anyAddress, l.a.address})
	endOutage := w.beginOutage(history.Outage{})
	release := w.interceptMessages(filter, deferVerdict)
	w.process.AfterFunc(w.DrawDuration(100*time.Millisecond, time.Second), func() {
		if w.DrawBool(0.5) {
			l.a.losePower()
			l.a.start()
		}
		release()
		endOutage()
	})
	w.splitRegions(application.GetRowKey(1, application.RowCount/2))
	w.sleep(2 * time.Second)
}

// runSplitWithLaggingLeader lets the followers apply a split and commit in the new region, while the
// leader, which one server still follows for those keys, keeps resolving.
func runSplitWithLaggingLeader(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.process.Go(func() { w.splitRegions(application.GetRowKey(1, 1)) })
	w.requireMessage(messageFilter{splitCommands, l.a.address, anyAddress})
	defer findFault(nodeFaults, "stalled-disk").inject(w, l.a)()
	defer w.interceptMessages(messageFilter{votes, l.a.address, anyAddress}, dropVerdict)()
	for _, follower := range []*node{l.b, l.c} {
		defer w.interceptMessages(messageFilter{joinKinds("routes and changes", routes, changeReplies), follower.address, w.servers[0].address}, deferVerdict)()
	}
	w.sleep(3 * time.Second)
}

func runSplitWithOrphanedLock(w *world) {
	w.separateRegions()
	w.stopMutators()
	defer w.subscribeUntilPush(w.servers[1], application.Call{Operation: application.Dump, Table: 1}).close()
	coordinator, r := w.servers[0], w.newRowRequest()
	endOutage := w.beginOutage(history.Outage{})
	restoreQueries := w.interceptMessages(messageFilter{kind: recoveryQueries}, dropVerdict)
	w.startAttempt(r, coordinator, time.Second)
	w.waitForMessage(messageFilter{prepares, coordinator.address, anyAddress}, time.Second)
	w.beginOutage(history.Outage{Server: coordinator.address}) // that process never returns
	coordinator.process.Kill()
	w.process.AfterFunc(time.Second, func() {
		restoreQueries()
		endOutage()
	})
	w.splitRegions(application.GetRowKey(1, application.RowCount/2))
	w.sleep(time.Second)
	coordinator.start()
	w.requireProgress(application.GetTableSpan(1))
	w.completeRequest(r)
}

// runSplitsWithLocksInDoubt divides prepares twice, and keeps some regions in doubt for longer than outcomes are usually kept.
func runSplitsWithLocksInDoubt(w *world) {
	w.separateRegions()
	defer w.beginOutage(history.Outage{})()
	restoreResolves := w.interceptMessages(messageFilter{kind: resolves}, dropVerdict)
	restoreQueries := w.interceptMessages(messageFilter{kind: recoveryQueries}, dropVerdict)
	w.sleep(time.Second)
	for range 2 {
		w.splitRegions(w.drawSplitKey(), w.drawSplitKey(), application.GetRowKey(1, 1+w.Random.IntN(application.RowCount-1)))
	}
	defer w.interceptMessages(messageFilter{recoveryQueries, w.chooseNode().address, anyAddress}, dropVerdict)()
	restoreResolves()
	restoreQueries()
	w.runAnyFault(w.DrawDuration(0, time.Second))
	w.sleep(3*w.config.tuning.TransactionRetention + 3*time.Second)
}

func runSplitsUnderLoad(w *world) {
	for range 10 {
		w.splitRegions(w.drawSplitKey(), w.drawSplitKey())
	}
}

// runParkedWrite lets timestamps reach a leader only after it has lost and regained leadership.
func runParkedWrite(w *world) {
	l := w.arrangeRegions()
	endOutage := w.beginOutage(history.Outage{})
	isParking := true
	release := w.addRule(deferVerdict, func(packet network.Packet) bool {
		return isParking && messageFilter{stampReplies, anyAddress, l.a.address}.matches(packet)
	})
	w.sleep(200 * time.Millisecond)
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
	isParking = w.DrawBool(0.5)
	w.sleep(300 * time.Millisecond)
	w.moveRegion(l.rowRegionID, l.a, l.b, l.c)
	release()
	endOutage()
	w.sleep(time.Second)
}

func runIdleReelection(w *world) {
	l := w.arrangeRegions()
	w.stopMutators()
	l.a.losePower()
	l.a.start()
	w.sleep(time.Second)
	w.moveRegion(l.rowRegionID, l.a, l.b, l.c)
	w.requireProgress(application.GetTableSpan(1))
}

func runFrozenFollower(w *world) {
	l := w.arrangeRegions()
	endOutage := w.beginOutage(history.Outage{})
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
	w.sleep(500 * time.Millisecond)
	endOutage()
	l.a.process.Pause()
	w.sleep(singleFaultDuration)
	l.a.process.Resume()
}

// runDeposedLeader replaces a leader without its knowledge, and then gives it confirmations from before
// its successor's writes. One server hears nothing but that leader, and the oracle if hearsOracle.
func (w *world) runDeposedLeader(deposed *node, hearsOracle bool) {
	defer w.beginOutage(history.Outage{})()
	release := w.interceptMessages(messageFilter{confirmations, anyAddress, deposed.address}, deferVerdict)
	w.sleepBetween(0, 150*time.Millisecond)
	defer w.interceptMessages(messageFilter{peerBatches, deposed.address, anyAddress}, dropVerdict)()
	defer w.interceptMessages(messageFilter{peerBatches, anyAddress, deposed.address}, dropVerdict)()
	defer w.addRule(dropVerdict, func(packet network.Packet) bool {
		return packet.To == w.servers[0].address && (packet.From != deposed.address || packet.Envelope.Source != "") &&
			(!hearsOracle || !messageFilter{kind: joinKinds("stamps and intents", stampReplies, intentFrames)}.matches(packet))
	})()
	if w.DrawBool(0.7) { // a paused node does not notice that its peers are silent
		deposed.process.Pause()
	}
	w.sleep(time.Second)
	deposed.process.Resume()
	w.sleepBetween(0, 500*time.Millisecond)
	release()
	w.sleep(time.Second)
}

// runBlockedFirstEntry elects leaders that cannot commit an entry of their term.
func runBlockedFirstEntry(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.waitForMessage(messageFilter{transactionStates, l.a.address, anyAddress}, time.Second)
	defer w.interceptMessages(messageFilter{kind: appends}, dropVerdict)()
	l.a.losePower()
	w.sleep(3 * time.Second)
	l.a.start()
}

func runRemovalWithPendingProposals(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{appendReplies, anyAddress, l.a.address}, network.Verdict{Delay: 50 * time.Millisecond})()
	w.moveRegion(l.rowRegionID, l.d, l.e, l.b)
}

// runLostCommitIndex lets followers store the last entry before a region goes idle, but not learn that
// it is committed.
func runLostCommitIndex(w *world) {
	l := w.arrangeRegions()
	w.stopMutators()
	w.sleep(time.Second)
	defer w.beginOutage(history.Outage{})()
	defer w.interceptRaftMessages(l.rowRegionID, dropVerdict, func(from, _ string, message *wire.RaftMessage) bool {
		return from == l.a.address && len(message.Entries) == 0
	})()
	w.completeRequest(w.newRowRequest())
	w.sleep(4 * time.Second) // the resolve is logged late, and its commit is announced up to two seconds after that
}

// runAbandonedLeader moves a region off all its stores while its leader is cut off. No replica is left
// to tell that leader of a higher term.
func runAbandonedLeader(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	heal := w.isolate(l.a.address, dropVerdict)
	w.moveRegion(l.rowRegionID, l.d, l.e, l.b)
	w.moveRegion(l.rowRegionID, l.d, l.e, l.c)
	w.sleep(2 * time.Second)
	heal()
}

func runLeadershipOnSlowDisk(w *world) {
	l := w.arrangeRegions()
	l.b.engine.SetSyncDelay(choose(w, 50*time.Millisecond, 450*time.Millisecond))
	w.logger.Info("move ended", "error", w.tryMove(l.rowRegionID, adminTimeout, l.b, l.a, l.c)) // refusing is correct too
	w.sleep(singleFaultDuration)
	l.b.engine.SetSyncDelay(w.config.syncDelay)
}

// runStalledActor blocks a lookup by the leader of the request records. Its node must hand over, and then stop
// adding to its write-ahead log.
func runStalledActor(w *world) {
	l := w.arrangeRegions()
	getLogByteCount := func() (byteCount int) {
		w.requireSuccess("read a log", l.b.engine.GetLog().Replay(func(frame []byte) error {
			byteCount += len(frame)
			return nil
		}))
		return byteCount
	}
	r := w.newRowRequest()
	w.commitOn(w.servers[0], r)
	defer findFault(nodeFaults, "stalled-reads").inject(w, l.b)()
	w.startAttempt(r, w.servers[0], recoveryTimeout) // which finds the record of the first
	w.sleep(12 * time.Second)
	byteCount := getLogByteCount()
	if w.sleep(2 * time.Second); getLogByteCount() > byteCount {
		w.fail("the write-ahead log of a node without checkpoints has grown from %d to %d bytes", byteCount, getLogByteCount())
	}
}

// runOracleReturns moves the oracle away and back while its requests or its answers are in flight.
func runOracleReturns(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(choose(w, messageFilter{stampRequests, anyAddress, l.c.address}, messageFilter{stampReplies, l.c.address, anyAddress}), deferVerdict)()
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c)
	w.sleep(500 * time.Millisecond)
	w.moveRegion(wire.SystemRegionID, l.c, l.a, l.b)
}

// runOracleCeiling makes the oracle need a new ceiling, stops it before it has stored one, and
// gives its successor a clock that is far behind.
func runOracleCeiling(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{appends, l.c.address, anyAddress}, deferVerdict)()
	for _, n := range w.nodes {
		n.setClockOffset(15 * time.Second)
	}
	w.sleepBetween(0, 300*time.Millisecond)
	l.c.process.Pause()
	for _, n := range w.nodes {
		n.setClockOffset(-time.Hour)
	}
	w.sleep(2 * time.Second)
	l.c.process.Resume()
}

// runLostMajority takes the majority from table 1. Table 0 keeps its bound on push delays.
func runLostMajority(w *world) {
	l := w.arrangeRegions()
	lostSpan := application.GetTableSpan(1)
	w.moveRegion(l.rowRegionID, choose(w, []*node{l.a, l.d, l.e}, []*node{l.d, l.a, l.e})...)
	u := w.subscribeUntilPush(w.servers[0], application.Call{Operation: application.Dump, Table: 1})
	defer u.close()
	endOutage := w.beginOutage(history.Outage{Span: &lostSpan})
	f := findFault(nodeFaults, choose(w, "power-loss", "pause", "partition"))
	healD, healE := f.inject(w, l.d), f.inject(w, l.e)
	w.sleep(6 * time.Second)
	if len(u.record.StaleTimes) == 0 {
		w.fail("a subscription to a region without a majority was not told that it is stale")
	}
	w.requireProgress(application.GetTableSpan(0))
	healD()
	healE()
	endOutage()
	w.sleep(3 * time.Second)
}

func runTotalPowerLoss(w *world) {
	for range 3 {
		w.sleepBetween(time.Second, 2*time.Second)
		w.waitForMessage(messageFilter{kind: transactionStates}, time.Second)
		endOutage := w.beginOutage(history.Outage{})
		w.cutAllPower()()
		endOutage()
	}
}

func runRollingRestart(w *world) {
	for _, n := range w.nodes {
		w.runNodeFault(choose(w, findFault(nodeFaults, "power-loss"), findFault(exclusiveNodeFaults, "shutdown")), n, w.DrawDuration(0, time.Second))
		w.waitUntilRecovered()
	}
	for _, s := range w.servers {
		w.runServerFault(findFault(serverFaults, "server-kill"), s, 0)
	}
}

func runDecommission(w *world) {
	l := w.arrangeRegions()
	storeID := w.getStoreID(choose(w, l.a, l.b, l.c))
	w.requireSuccess("decommission", w.admin.SetStoreState(storeID, wire.StoreRecord_DECOMMISSIONING, recoveryTimeout))
	w.waitUntilRecovered()
}
