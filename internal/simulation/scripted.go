package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/simulation/application"
	"github.com/readset/readset/internal/simulation/history"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/wire"
)

// scriptedScenarios aim at interleavings that random faults seldom produce. Most restate a bug that
// a comparable system has shipped.
var scriptedScenarios = []scenario{
	{"split-with-lagging-replica", useFixedLayout, runSplitWithLaggingReplica},
	{"split-with-orphaned-lock", useFixedLayout, runSplitWithOrphanedLock},
	{"splits-under-load", nil, runSplitsUnderLoad},
	{"parked-write", useFixedLayout, runParkedWrite},
	{"idle-reelection", useFixedLayout, runIdleReelection},
	{"frozen-follower", expectNoDelay, runFrozenFollower},
	{"deposed-leader", useFixedLayout, func(w *world) { l := w.arrangeRegions(); w.runDeposedLeader(l.a, true) }},
	{"deposed-oracle", useFixedLayout, func(w *world) { l := w.arrangeRegions(); w.runDeposedLeader(l.c, false) }},
	{"blocked-first-entry", useFixedLayout, runBlockedFirstEntry},
	{"removal-with-pending-proposals", useFixedLayout, runRemovalWithPendingProposals},
	{"leadership-on-slow-disk", useFixedLayout, runLeadershipOnSlowDisk},
	{"oracle-returns", useFixedLayout, runOracleReturns},
	{"oracle-ceiling", useFixedLayout, runOracleCeiling},
	{"failure-during-catch-up", useFixedLayout, runFailureDuringCatchUp},
	{"leadership-after-snapshot", useSmallLimits, runLeadershipAfterSnapshot},
	{"lagging-server", nil, runLaggingServer},
	{"consumer-behind-collection", expectReset, runConsumerBehindCollection},
	{"recovery-after-collection", useSmallLimits, runRecoveryAfterCollection},
	{"held-lock", useFixedLayout, runHeldLock},
	{"coordinator-kills", useFixedLayout, runCoordinatorKills},
	{"late-and-repeated-requests", useSmallLimits, runLateAndRepeatedRequests},
	{"lost-majority", useIndependentTables, runLostMajority},
	{"total-power-loss", nil, runTotalPowerLoss},
	{"rolling-restart", nil, runRollingRestart},
	{"decommission", useFixedLayout, runDecommission},
	{"expired-requests", useSmallLimits, runExpiredRequests},
	{"subscription-churn", useHeavyWrites, func(w *world) { w.sleep(3 * time.Second) }},
	{"herd", useManySubscribers, func(w *world) { w.runNodeFault(choose(w, nodeFaults...), w.chooseNode(), time.Second) }},
	{"reconnect-storm", useManySubscribers, runReconnectStorm},
	{"overload", useManySubscribers, runOverload},
	{"single-node", useSingleNode, runTotalPowerLoss},
}

func useFixedLayout(w *world) {
	w.config.nodeCount, w.config.replicationFactor, w.config.splitCount = 5, 3, 0
	w.config.tuning.MaxRegionBytes, w.config.tuning.MaxRegionWritesPerSecond, w.config.tuning.Placement.RepairDelay = 0, 0, 0
}

// useHeavyWrites makes commits arrive between a run's snapshot and the registration of its read set.
func useHeavyWrites(w *world) {
	w.config.mutatorCount, w.config.maxThinkTime, w.config.syncDelay = 8, 10*time.Millisecond, 100*time.Microsecond
	w.config.subscriberCount, w.config.advanceProbability, w.config.maxComputeTime = 30, 0.5, time.Millisecond
	w.config.tuning.ResolveInterval, w.config.tuning.MaxRegionBytes = time.Microsecond, 0
}

func useSingleNode(w *world) { w.config.nodeCount, w.config.replicationFactor = 1, 1 }

// useManySubscribers exceeds the sizes above which the scheduler divides matching and fan-out.
func useManySubscribers(w *world) {
	w.config.serverCount, w.config.subscriberCount, w.config.maxComputeTime = 1, 1000, 20*time.Microsecond
	w.config.mutatorCount, w.config.maxThinkTime, w.config.advanceProbability = 2, 200*time.Millisecond, 0.01
}

func useSmallLimits(w *world) {
	w.config.tuning = w.drawSmallTuning()
	useFixedLayout(w)
}

func useIndependentTables(w *world) {
	useFixedLayout(w)
	w.config.areTablesIndependent, w.config.mutatorCount = true, 8
}

// expectNoDelay leaves out the other causes of delays: recovery of abandoned commits and slow tasks.
func expectNoDelay(w *world) {
	useFixedLayout(w)
	w.config.hasShortTimeouts, w.LongDelayProbability = false, 0
	w.config.check = func(report history.Report) error {
		if limit := 200 * time.Millisecond; report.MaxPushDelay > limit {
			return fmt.Errorf("the push at %v took %v; the limit of this scenario is %v", report.MaxPushDelayTime, report.MaxPushDelay, limit)
		}
		return nil
	}
}

func expectReset(w *world) {
	useSmallLimits(w)
	w.config.mutatorCount, w.config.maxThinkTime = 8, 30*time.Millisecond
	w.config.check = func(report history.Report) error {
		if report.ResetCount == 0 {
			return errors.New("no feed was reset")
		}
		return nil
	}
}

// layout is the placement that scripts start from. The rows of table 1 are one region, led by a.
// Its index and everything else is led by b, and the oracle by c, so most commits span regions.
type layout struct {
	a, b, c, d, e *node // d and e hold nothing
	rowRegionID   uint64
}

func (w *world) arrangeRegions() layout {
	defer w.beginOutage(history.Outage{})()
	l := layout{a: w.nodes[0], b: w.nodes[1], c: w.nodes[2], d: w.nodes[3], e: w.nodes[4]}
	w.splitRegions(application.GetRowKey(1, 0))
	l.rowRegionID = w.findRegion(application.GetRowKey(1, 0)).Region.Id
	w.moveRegion(wire.SystemRegionID, l.c, l.a, l.b)
	w.moveRegion(w.findRegion([]byte{0}).Region.Id, l.b, l.a, l.c)
	w.moveRegion(l.rowRegionID, l.a, l.b, l.c)
	w.sleep(500 * time.Millisecond)
	return l
}

// separateRegions returns a layout in which d leads the rows. Neither leader has a replica of the
// other's region then, from which it would learn outcomes without a message.
func (w *world) separateRegions() layout {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.moveRegion(l.rowRegionID, l.d, l.e, l.a)
	return l
}

// newRowRequest returns a mutation that writes both regions of a layout.
func (w *world) newRowRequest() *request {
	return w.newRequest(application.Call{Operation: application.Put, Table: 1, Row: application.RowCount - 1})
}

func runSplitWithLaggingReplica(w *world) {
	l := w.arrangeRegions()
	filter := choose(w, messageFilter{appends, anyAddress, l.b.address}, messageFilter{appendReplies, anyAddress, l.a.address})
	endOutage := w.beginOutage(history.Outage{})
	release := w.interceptMessages(filter, holdVerdict)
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
	release := w.addRule(holdVerdict, func(packet network.Packet) bool {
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
// its successor's writes. One server hears nothing but that leader, and timestamps if hearsOracle.
func (w *world) runDeposedLeader(deposed *node, hearsOracle bool) {
	defer w.beginOutage(history.Outage{})()
	release := w.interceptMessages(messageFilter{probeReplies, anyAddress, deposed.address}, holdVerdict)
	w.sleepBetween(0, 150*time.Millisecond)
	defer w.interceptMessages(messageFilter{peerBatches, deposed.address, anyAddress}, dropVerdict)()
	defer w.interceptMessages(messageFilter{peerBatches, anyAddress, deposed.address}, dropVerdict)()
	defer w.addRule(dropVerdict, func(packet network.Packet) bool {
		return packet.To == w.servers[0].address && (packet.From != deposed.address || packet.Envelope.Source != "") &&
			(!hearsOracle || !messageFilter{kind: stampReplies}.matches(packet))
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

func runLeadershipOnSlowDisk(w *world) {
	l := w.arrangeRegions()
	l.b.engine.SetSyncDelay(choose(w, 50*time.Millisecond, 450*time.Millisecond))
	w.logger.Info("move ended", "error", w.tryMove(l.rowRegionID, adminTimeout, l.b, l.a, l.c)) // refusing is correct too
	w.sleep(singleFaultDuration)
	l.b.engine.SetSyncDelay(w.config.syncDelay)
}

// runOracleReturns moves the oracle away and back while its requests or its answers are in flight.
func runOracleReturns(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(choose(w, messageFilter{stampRequests, anyAddress, l.c.address}, messageFilter{stampReplies, l.c.address, anyAddress}), holdVerdict)()
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c)
	w.sleep(500 * time.Millisecond)
	w.moveRegion(wire.SystemRegionID, l.c, l.a, l.b)
}

// runOracleCeiling makes the oracle need a new ceiling, stops it before it has stored one, and
// gives its successor a clock that is far behind.
func runOracleCeiling(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{appends, l.c.address, anyAddress}, holdVerdict)()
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

func runFailureDuringCatchUp(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{catchUpReplies, l.b.address, anyAddress}, holdVerdict)()
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
	w.sleep(300 * time.Millisecond)
	l.b.losePower()
	w.sleep(time.Second)
	l.b.start()
}

// runLeadershipAfterSnapshot makes a replica lead that has no history, for a server that is behind.
func runLeadershipAfterSnapshot(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{Server: w.servers[0].address})()
	defer w.interceptMessages(messageFilter{feedFrames, anyAddress, w.servers[0].address}, dropVerdict)()
	heal := w.isolate(l.b.address, dropVerdict)
	w.sleep(3 * time.Second)
	heal()
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
}

// runLaggingServer has subscribers arrive with labels that the server's feed has not reached.
func runLaggingServer(w *world) {
	defer w.beginOutage(history.Outage{Server: w.servers[0].address})()
	defer w.interceptMessages(messageFilter{feedFrames, anyAddress, w.servers[0].address}, network.Verdict{Delay: w.DrawDuration(0, time.Second)})()
	w.sleep(singleFaultDuration)
}

func runConsumerBehindCollection(w *world) {
	w.runServerFault(findFault(serverFaults, "server-partition"), w.servers[0], w.config.tuning.VersionRetention+8*time.Second)
}

// runRecoveryAfterCollection keeps one participant in doubt for longer than outcomes are usually kept.
func runRecoveryAfterCollection(w *world) {
	l := w.separateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{resolves, anyAddress, l.d.address}, dropVerdict)()
	defer w.interceptMessages(messageFilter{recoveryQueries, l.d.address, anyAddress}, dropVerdict)()
	w.sleep(3*w.config.tuning.TransactionRetention + 3*time.Second)
}

// runHeldLock requires that a lock holds back only its own keys.
func runHeldLock(w *world) {
	w.separateRegions()
	w.stopMutators()
	w.requireProgress(application.GetTableSpan(1))
	defer w.beginOutage(history.Outage{Span: new(application.GetTableSpan(1))})()
	defer w.interceptMessages(messageFilter{kind: resolves}, dropVerdict)()
	defer w.interceptMessages(messageFilter{kind: recoveryQueries}, dropVerdict)()
	r := w.newRowRequest()
	w.waitUntil("a mutation is acknowledged", func() bool {
		w.completeRequest(r)
		return r.isAcknowledged()
	})
	w.sleep(time.Second)
	lockedSpan := kv.Span{Start: application.GetRowKey(1, application.RowCount-1)}
	if frontier := w.servers[1].cache.GetFrontier(); frontier.Get(lockedSpan) >= r.record.Replies[0].Timestamp {
		w.fail("the scenario holds no lock on %v", lockedSpan)
	}
	w.requireProgress(kv.Span{Start: application.GetRowKey(1, 0), End: application.GetRowKey(1, application.RowCount-1)})
	w.requireQuery(w.servers[1], application.Call{Operation: application.GetRow, Table: 1, Row: 1})
}

// runCoordinatorKills kills a server at each step of a commit, with only some of its messages sent.
func runCoordinatorKills(w *world) {
	l := w.separateRegions()
	coordinator := w.servers[0]
	for _, kind := range []messageKind{prepares, transactionStates, resolves, prepares} {
		endOutage := w.beginOutage(history.Outage{Server: coordinator.address})
		filter := messageFilter{kind, coordinator.address, choose(w, l.d, l.b).address}
		if kind.name == transactionStates.name {
			filter.from, filter.to = filter.to, filter.from
		}
		isDropping, r := w.DrawBool(0.5), w.newRowRequest()
		restore := w.addRule(dropVerdict, func(packet network.Packet) bool {
			if !filter.matches(packet) {
				return false
			}
			coordinator.process.Kill()
			return isDropping
		})
		w.startAttempt(r, coordinator, time.Second)
		w.sleep(500 * time.Millisecond)
		restore()
		coordinator.start()
		w.sleep(2 * time.Second)
		endOutage()
		w.completeRequest(r)
	}
}

// runLateAndRepeatedRequests delivers prepares after recovery has aborted them, and every commit
// message again after its transaction has ended or been forgotten.
func runLateAndRepeatedRequests(w *world) {
	choose(w, w.arrangeRegions, w.separateRegions)()
	endOutage := w.beginOutage(history.Outage{})
	maxDelay := 2*w.config.tuning.TransactionRetention + time.Second
	remove := w.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
		isMatch := func(kind messageKind) bool { return messageFilter{kind: kind}.matches(packet) }
		if slices.ContainsFunc([]messageKind{prepares, resolves, recoveryQueries, transactionStates}, isMatch) {
			verdict.DuplicateDelay = w.DrawDuration(1, maxDelay)
			if w.DrawBool(0.1) {
				verdict.Delay = w.DrawDuration(0, maxDelay)
			}
		}
		return verdict
	})
	w.sleep(3 * time.Second)
	remove()
	endOutage()
	w.sleep(maxDelay)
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

// runExpiredRequests repeats requests whose records are being dropped. None may run again.
func runExpiredRequests(w *world) {
	w.sleep(time.Second)
	w.stopMutators()
	oldRequests := slices.Clone(w.requests)
	const clockStep = 1000 * time.Hour
	w.process.ClockOffset = clockStep
	for _, n := range w.nodes {
		n.setClockOffset(clockStep)
	}
	for _, s := range w.servers {
		s.process.ClockOffset = clockStep
	}
	w.startMutators()
	w.waitUntil("repeated requests are refused as expired", func() bool {
		if r := choose(w, oldRequests...); r.isAcknowledged() {
			w.startAttempt(r, w.chooseServer(), time.Second)
		}
		return w.expiredCount >= 20
	})
}

func runReconnectStorm(w *world) {
	w.runServerFault(findFault(serverFaults, "server-kill"), w.servers[0], 500*time.Millisecond)
	w.sleep(history.MaxPushDelay + time.Second)
}

// runOverload slows functions until the server cannot keep up. It must refuse work explicitly, and
// keep its bounds again afterwards.
func runOverload(w *world) {
	endOutage, usualTime := w.beginOutage(history.Outage{}), w.config.maxComputeTime
	w.config.maxComputeTime = 40 * time.Millisecond
	w.sleep(singleFaultDuration)
	w.waitUntil("the server refuses subscriptions", func() bool { return w.refusalCount > 0 })
	w.config.maxComputeTime = usualTime
	endOutage()
	w.sleep(history.MaxPushDelay + time.Second)
}
