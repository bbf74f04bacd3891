package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/testing/simulation/application"
)

// scenario injects faults under the workload, and heals them all before run returns.
type scenario struct {
	name      string
	configure func(*world) // may be nil
	run       func(*world)
}

// The names of the random scenarios.
const (
	MinorityFaults      = "minority-faults"
	OverlappingFaults   = "overlapping-faults"
	FaultsDuringChanges = "faults-during-changes"
)

// singleFaultDuration outlasts the bound on push delays, so that healing cannot hide a failure to recover.
const singleFaultDuration = 4 * time.Second

func listScenarios() []scenario {
	scenarios := []scenario{
		{name: "no-faults", run: func(w *world) { w.sleep(3 * time.Second) }},
		{name: MinorityFaults, run: (*world).runMinorityFaults},
		{name: OverlappingFaults, run: (*world).runOverlappingFaults},
		{name: FaultsDuringChanges, run: (*world).runFaultsDuringChanges},
	}
	for _, f := range slices.Concat(nodeFaults, exclusiveNodeFaults) {
		scenarios = append(scenarios, scenario{name: f.name, run: func(w *world) {
			w.waitUntilReplicated()
			w.runNodeFault(f, w.chooseNode(), singleFaultDuration)
			w.waitUntilRecovered()
		}})
	}
	for _, f := range serverFaults {
		scenarios = append(scenarios, scenario{name: f.name, run: func(w *world) {
			w.runServerFault(f, choose(w, w.servers...), singleFaultDuration)
		}})
	}
	useRelays := func(w *world) { w.config.tuning.OracleRelayCount = choose(w, 1, 2, 2) }
	useTime := func(w *world) { w.config.mutations, w.config.tuning = application.TimedMutations, w.drawSmallTuning() }
	useFragments := func(w *world) { w.config.tuning.FragmentBytes = choose(w, 32, 256) }
	return slices.Concat(scenarios, scriptedScenarios, []scenario{
		{name: "fragments-under-minority", configure: useFragments, run: (*world).runMinorityFaults},
		{name: "fragments-under-overlapping", configure: useFragments, run: (*world).runOverlappingFaults},
		{name: "relays-under-minority", configure: useRelays, run: (*world).runMinorityFaults},
		{name: "relays-under-overlapping", configure: useRelays, run: (*world).runOverlappingFaults},
		{name: "relays-under-changes", configure: useRelays, run: (*world).runFaultsDuringChanges},
		{name: "relay-faults", configure: useRelays, run: runRelayFaults},
		{name: "expiry-under-minority", configure: useTime, run: (*world).runMinorityFaults},
		{name: "expiry-under-changes", configure: useTime, run: (*world).runFaultsDuringChanges},
		{name: "change-log-under-overlapping", configure: useTime, run: withChangeReader((*world).runOverlappingFaults)},
		{name: "change-log-under-changes", configure: useTime, run: withChangeReader((*world).runFaultsDuringChanges)},
		{name: "ingestion-under-overlapping", configure: useTime, run: withRestorer((*world).runOverlappingFaults)},
		{name: "ingestion-under-changes", configure: useTime, run: withRestorer((*world).runFaultsDuringChanges)},
		{name: "cold-keys-under-overlapping", configure: useColdKeys, run: withColdKeys((*world).runOverlappingFaults)},
		{name: "cold-keys-under-changes", configure: useColdKeys, run: withColdKeys((*world).runFaultsDuringChanges)},
		{name: "sweeps-during-snapshots", configure: useColdKeysInPieces, run: withColdKeys(runSweepsDuringSnapshots)},
		{name: "delayed-entries", configure: useRegionPairs, run: withColdKeys(runDelayedEntries)},
		{name: "delayed-merges", configure: useRegionPairsWithoutPieces, run: withColdKeys(runDelayedMerges)},
		{name: "paired-changes", configure: useRegionPairs, run: withColdKeys(runPairedChanges)},
		{name: "moves-beside-merges", configure: useRegionPairs, run: withColdKeys(runMovesBesideMerges)},
		{name: "stale-leader-ingestion", configure: useScriptedCommits, run: runStaleLeaderOfIngestion},
		{name: "rollback", configure: useRollback, run: runRollback},
		{name: "catalog-under-overlapping", run: withCatalogRecords((*world).runOverlappingFaults)},
		{name: "catalog-under-changes", run: withCatalogRecords((*world).runFaultsDuringChanges)},
		{name: "catalog-without-majority", configure: useNoCollection, run: runCatalogWithoutMajority},
	})
}

// ListScenarios returns the names that Options.Scenario accepts.
func ListScenarios() (names []string) {
	for _, s := range listScenarios() {
		names = append(names, s.name)
	}
	return names
}

func findScenario(name string) (scenario, bool) {
	if index := slices.Index(ListScenarios(), name); index >= 0 {
		return listScenarios()[index], true
	}
	return scenario{}, false
}
