package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// scriptedScenarios aim at interleavings that random faults seldom produce. Most restate a bug that
// a comparable system has shipped.
var scriptedScenarios = []scenario{
	{"split-with-lagging-replica", useFixedLayout, runSplitWithLaggingReplica},
	{"split-with-lagging-leader", useFixedLayout, runSplitWithLaggingLeader},
	{"split-with-orphaned-lock", useFixedLayout, runSplitWithOrphanedLock},
	{"splits-with-locks-in-doubt", useSmallLimits, runSplitsWithLocksInDoubt},
	{"splits-under-load", nil, runSplitsUnderLoad},
	{"parked-write", useFixedLayout, runParkedWrite},
	{"idle-reelection", useFixedLayout, runIdleReelection},
	{"frozen-follower", expectNoDelay, runFrozenFollower},
	{"deposed-leader", useFixedLayout, func(w *world) { l := w.arrangeRegions(); w.runDeposedLeader(l.a, true) }},
	{"deposed-oracle", useFixedLayout, func(w *world) { l := w.arrangeRegions(); w.runDeposedLeader(l.c, false) }},
	{"removed-witness", useScriptedCommits, runRemovedWitness},
	{"stale-leader", useScriptedCommits, func(w *world) { w.runStaleLeader(commitAfterReelection) }},
	{"stale-leader-failed-grant", useScriptedCommits, func(w *world) { w.runStaleLeader(commitAfterFailedGrant) }},
	{"stale-leader-lost-request", useScriptedCommits, func(w *world) { w.runStaleLeader(commitAfterLostRequest) }},
	{"stale-leader-split", useScriptedCommits, func(w *world) { w.runStaleLeader(commitAfterSplit) }},
	{"stale-leader-new-oracle", useScriptedCommits, func(w *world) { w.runStaleLeader(commitBeforeOracleElection) }},
	{"stale-leader-late-confirmations", useScriptedCommits, runLateConfirmations},
	{"stale-leader-in-doubt", useShortRetention, runStaleLeaderInDoubt},
	{"stale-leader-beside-doubt", useShortRetention, runStaleLeaderBesideDoubt},
	{"blocked-first-entry", useFixedLayout, runBlockedFirstEntry},
	{"removal-with-pending-proposals", useFixedLayout, runRemovalWithPendingProposals},
	{"removed-leader", useNoCollection, runRemovedLeader},
	{"removal-on-stalled-leader", useNoCollection, runRemovalOnStalledLeader},
	{"unannounced-removal", useNoCollection, runUnannouncedRemoval},
	{"leader-without-followers", useNoCollection, runLeaderWithoutFollowers},
	{"power-loss-after-removal", useNoCheckpoints, runPowerLossAfterRemoval},
	{"lost-commit-index", useNoCollection, runLostCommitIndex},
	{"abandoned-leader", useFixedLayout, runAbandonedLeader},
	{"leadership-on-slow-disk", useFixedLayout, runLeadershipOnSlowDisk},
	{"stalled-actor", useSmallLimits, runStalledActor},
	{"oracle-returns", useFixedLayout, runOracleReturns},
	{"oracle-ceiling", useFixedLayout, runOracleCeiling},
	{"failure-during-catch-up", useFixedLayout, runFailureDuringCatchUp},
	{"lock-in-gap", useLongHistory, runLockInGap},
	{"late-value", useLongHistory, runLateValue},
	{"late-fill", useLongHistory, func(w *world) { w.runLateFill(changeRowLongAgo) }},
	{"late-fill-after-gap", useLongHistory, func(w *world) { w.runLateFill(changeRowInGap) }},
	{"late-fill-after-reset", useNoHistory, func(w *world) { w.runLateFill(changeRowInGap) }},
	{"leadership-after-snapshot", useSmallLimits, runLeadershipAfterSnapshot},
	{"lagging-server", nil, runLaggingServer},
	{"consumer-behind-collection", expectReset, runConsumerBehindCollection},
	{"recovery-after-collection", useSmallLimits, runRecoveryAfterCollection},
	{"reader-in-doubt", useShortRetention, runReaderInDoubt},
	{"coordinator-in-doubt", useShortRetention, runCoordinatorInDoubt},
	{"unlogged-resolve", useShortRetention, runUnloggedResolve},
	{"refused-prepare-returns", useScriptedCommits, runRefusedPrepareReturns},
	{"validation-after-delete", useNoHistory, runValidationAfterDelete},
	{"held-lock", useFixedLayout, runHeldLock},
	{"coordinator-kills", useFixedLayout, runCoordinatorKills},
	{"late-and-repeated-requests", useSmallLimits, runLateAndRepeatedRequests},
	{"lost-majority", useIndependentTables, runLostMajority},
	{"group-with-lost-majority", useIndependentTables, runGroupWithLostMajority},
	{"first-runs-with-lost-majority", useFastQueries, runFirstRunsWithLostMajority},
	{"total-power-loss", nil, runTotalPowerLoss},
	{"power-loss-during-checkpoint", useSlowCheckpoints, runTotalPowerLoss},
	{"rolling-restart", nil, runRollingRestart},
	{"decommission", useFixedLayout, runDecommission},
	{"expired-requests", followClockSteps, runExpiredRequests},
	{"subscription-churn", useHeavyWrites, func(w *world) { w.sleep(3 * time.Second) }},
	{"faults-under-load", useBusyNodes, runFaultsUnderLoad},
	{"hot-row", useHotRows, runHotRowFaults},
	{"herd", useManySubscribers, func(w *world) { w.runNodeFault(choose(w, nodeFaults...), w.chooseNode(), time.Second) }},
	{"reconnect-storm", useManySubscribers, runReconnectStorm},
	{"overload", useFewWorkers, runOverload},
	{"single-node", useSingleNode, runTotalPowerLoss},
	{"subscriptions-during-growth", useManyRegions, runSubscriptionsDuringGrowth},
	{"congested-feed", useBusyNodes, runCongestedFeed},
	{"storage-overload", useSlowStorage, runStorageOverload},
	{"old-copy-without-witness", useFixedLayout, runOldCopyWithoutWitness},
	{"copied-cluster", useFixedLayout, func(w *world) { w.runCopiedCluster(false) }},
	{"copied-cluster-with-lost-disk", useFixedLayout, runCopiedClusterWithLostDisk},
	{"copied-cluster-with-old-copy", useFixedLayout, func(w *world) { w.runCopiedCluster(true) }},
	{"stalled-commits", nil, runStalledCommits},
	{"zone-loss-during-move", useThreeZones, runZoneLossDuringMove},
	{"long-outage-with-locks", useLongOutage, runLongOutageWithLocks},
	{"interrupted-snapshots", useSlowSnapshots, runInterruptedSnapshots},
	{"merges-under-load", nil, runMergesUnderLoad},
	{"automatic-merges", useAutomaticMerges, runAutomaticMerges},
	{"faults-during-merges", useAutomaticMerges, runFaultsDuringMerges},
	{"merge-after-abort", useFixedLayout, runMergeAfterAbort},
	{"merge-races-abort", useFixedLayout, runMergeRacesAbort},
	{"merge-with-slow-target", useSmallLimits, runMergeWithSlowTarget},
	{"merge-skipped-by-snapshot", useShortLogs, runMergeSkippedBySnapshot},
	{"merge-after-abandoned-snapshot", useShortLogs, runMergeAfterAbandonedSnapshot},
	{"merge-beside-doubt", useShortRetention, runMergeBesideDoubt},
	{"merge-with-lagging-leader", useScriptedCommits, runMergeWithLaggingLeader},
	{"stale-leader-merge", useScriptedCommits, runStaleLeaderOfSource},
}

// useNoSplitsBySize selects the default sizes, which no run reaches.
func useNoSplitsBySize(w *world) {
	w.config.tuning.MaxRegionBytes, w.config.tuning.MaxBucketBytes = 0, 0
}

func useFixedLayout(w *world) {
	w.config.nodeCount, w.config.replicationFactor, w.config.splitCount = 5, 3, 0
	useNoSplitsBySize(w)
	w.config.tuning.MaxRegionWritesPerSecond, w.config.tuning.Placement.RepairDelay = 0, 0
}

// useHeavyWrites makes commits arrive between a run's snapshot and the registration of its read set.
func useHeavyWrites(w *world) {
	w.config.mutatorCount, w.config.maxThinkTime, w.config.syncDelay = 8, 10*time.Millisecond, 100*time.Microsecond
	w.config.subscriberCount, w.config.advanceProbability, w.config.maxComputeTime = 30, 0.5, time.Millisecond
	useNoSplitsBySize(w)
}

// useBusyNodes has enough commits that they share messages and log entries.
func useBusyNodes(w *world) {
	w.config.nodeCount, w.config.replicationFactor, w.config.splitCount = 3, 3, choose(w, 0, 3)
	w.config.mutatorCount, w.config.maxThinkTime, w.config.syncDelay = 12, 10*time.Millisecond, time.Millisecond
	useNoSplitsBySize(w)
	w.config.tuning.MaxRegionWritesPerSecond = 0
}

// useHotRows makes most mutations update a counter, so that they commit in groups.
func useHotRows(w *world) {
	w.config.mutatorCount, w.config.maxThinkTime = 16, 200*time.Millisecond
	w.config.mutations = append(slices.Repeat([]application.Operation{application.Increment}, 16), application.Mutations...)
	w.config.check = func(report history.Report) error {
		if report.GroupCount == 0 {
			return errors.New("no mutations committed as a group")
		}
		return nil
	}
}

// runHotRowFaults adds bursts to the mutators, whose requests form a group only if three meet on one server by chance.
func runHotRowFaults(w *world) {
	defer w.startLoop(func() {
		s, call := w.chooseServer(), w.drawCall([]application.Operation{application.Increment})
		for range 4 {
			call.Row = w.Random.IntN(application.RowCount)
			r := w.newRequest(call)
			w.mutatorCount++
			w.process.Go(func() {
				if w.startAttempt(r, s, time.Second).Wait(time.Second); !r.isAcknowledged() {
					w.completeRequest(r)
				}
				w.mutatorCount--
			})
		}
		w.sleepBetween(0, time.Second)
	})()
	w.runMinorityFaults()
}

// useNoCollection keeps an idle region's log from growing.
func useNoCollection(w *world) {
	useFixedLayout(w)
	w.config.tuning.TransactionRetention, w.config.tuning.VersionRetention = time.Hour, time.Hour
}

// useNoCheckpoints leaves a restarted replica only what it has put in the write-ahead log.
func useNoCheckpoints(w *world) {
	useNoCollection(w)
	w.config.tuning.CheckpointInterval = time.Hour
}

// useSlowCheckpoints makes the nodes spend much of their time between writing a checkpoint and syncing it.
func useSlowCheckpoints(w *world) {
	w.config.syncDelay, w.config.tuning.CheckpointInterval = 10*time.Millisecond, 10*time.Millisecond
}

func useSingleNode(w *world) { w.config.nodeCount, w.config.replicationFactor = 1, 1 }

// useManySubscribers exceeds the sizes above which the scheduler divides matching and fan-out.
func useManySubscribers(w *world) {
	w.config.serverCount, w.config.subscriberCount, w.config.maxComputeTime = 1, 1000, 20*time.Microsecond
	w.config.mutatorCount, w.config.maxThinkTime, w.config.advanceProbability = 2, 200*time.Millisecond, 0.01
}

// useFewWorkers lets slow queries overload the server.
func useFewWorkers(w *world) {
	useManySubscribers(w)
	w.config.maxWorkerCount = 2
}

// followClockSteps is useSmallLimits for a scenario that lets time pass by a step of all clocks.
func followClockSteps(w *world) {
	useSmallLimits(w)
	w.config.tuning.FollowsClockSteps = true
}

func useSmallLimits(w *world) {
	w.config.tuning = w.drawSmallTuning()
	w.config.tuning.WorkerCount = 2
	useFixedLayout(w)
}

// useScriptedCommits gives each transaction one part per region, and keeps what servers have cached.
func useScriptedCommits(w *world) {
	useFixedLayout(w)
	w.config.maxPartItemCount, w.config.cacheBytes, w.config.tuning.TransactionRetention = 0, 0, 0
}

// outcomeLifetime is how long outcomes may outlast their last resolve under useShortRetention.
const outcomeLifetime = 9 * time.Second

func useShortRetention(w *world) {
	useScriptedCommits(w)
	w.config.tuning.TransactionRetention, w.config.tuning.CheckpointInterval = time.Second, 200*time.Millisecond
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
		// A stall that also delays the acknowledgement does not count as a push delay.
		if limit := 300 * time.Millisecond; report.MaxMutationDelay > limit {
			return fmt.Errorf("a mutation took %v; the limit of this scenario is %v", report.MaxMutationDelay, limit)
		}
		return nil
	}
}

func expectReset(w *world) {
	useSmallLimits(w)
	w.config.mutatorCount, w.config.maxThinkTime, w.config.tuning.MaxHistoryBytes = 8, 30*time.Millisecond, 512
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

// stopWorkloadOnSeparateRegions returns the layout of separateRegions, once no transaction is left.
func (w *world) stopWorkloadOnSeparateRegions() layout {
	l := w.separateRegions()
	w.stopSubscribers()
	w.stopMutators()
	w.sleep(time.Second)
	return l
}

// commitOn returns once s has acknowledged r.
func (w *world) commitOn(s *server, r *request) {
	for deadline := w.Now() + recoveryTimeout; !r.isAcknowledged(); w.sleep(time.Millisecond) {
		if !w.startAttempt(r, s, history.MaxMutationDelay).Wait(deadline-w.Now()) || w.Now() > deadline {
			w.fail("liveness: %s did not commit %+v within %v", s.address, r.record.Call, recoveryTimeout)
		}
	}
}
