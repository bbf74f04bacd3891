// Package simulation runs a whole cluster of production code in one thread: storage nodes, their
// clients, and the cache, scheduler and mutation executor of each subscription server. The clock,
// the network and the disks are simulated, so a seed replays a run exactly.
//
// Every run forms a cluster, starts a workload, injects the faults of one scenario, heals them,
// requires the cluster to recover, and then checks the history that the clients recorded.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/machine"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const (
	// recoveryTimeout bounds each wait for a healthy cluster to do something.
	recoveryTimeout = 30 * time.Second
	pollInterval    = 20 * time.Millisecond
	timeLimit       = 10 * time.Minute
)

// Options selects a run.
type Options struct {
	Scenario string
	Seed     uint64
	// Log receives the faults and the logs of all processes; it may be nil.
	Log io.Writer
	// IsTracing adds every message and every client observation to Log.
	IsTracing bool
}

// Result describes a run.
type Result struct {
	history.Report
	Seed      uint64
	TraceHash uint64
	Duration  time.Duration // virtual
}

// world is one simulation. Its methods run in the tasks of its process, which never fails.
type world struct {
	*machine.Driver
	options Options
	config  config
	process *machine.Process
	logger  *slog.Logger
	network *network.Network
	history history.History
	groups  groupLog

	nodes   []*node
	servers []*server
	admin   *kvclient.Client
	status  *wire.Status // the last that admin got
	// isRolledBack is set while a scenario expects servers to exit.
	isRolledBack bool
	workload
}

// config is the shape of a cluster and its load. It is drawn from the seed, and a scenario may
// override parts of it.
type config struct {
	nodeCount, serverCount, replicationFactor int
	tuning                                    storage.Tuning
	syncDelay                                 time.Duration
	cacheBytes                                int
	maxPartItemCount                          int
	splitCount                                int // before the workload starts
	mutatorCount, subscriberCount             int
	mutations                                 []application.Operation
	maxThinkTime                              time.Duration // between the mutations of one client
	advanceProbability                        float64       // that a subscriber asks for a new label after a push
	maxComputeTime                            time.Duration
	maxWorkerCount                            int // of each server's scheduler
	// hasShortTimeouts makes servers abandon some commits, which storage must then recover.
	hasShortTimeouts     bool
	zones                []string // of the nodes, in turn
	areTablesIndependent bool
	hasColdKeys          bool // see withColdKeys
	// check states what a scenario requires beyond the promises; it may be nil.
	check func(history.Report) error
}

func (w *world) drawConfig() config {
	c := config{
		nodeCount:          choose(w, 3, 3, 3, 4, 4, 5, 5, 7),
		serverCount:        choose(w, 2, 2, 3),
		replicationFactor:  3,
		syncDelay:          choose(w, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		cacheBytes:         choose(w, 0, 0, 4<<10, 64<<10),
		maxPartItemCount:   choose(w, 0, 0, 0, 1, 3),
		splitCount:         choose(w, 0, 2, 4, 8),
		mutatorCount:       choose(w, 2, 4, 8),
		mutations:          application.Mutations,
		subscriberCount:    choose(w, 4, 10),
		advanceProbability: choose(w, 0, 0.05, 0.5),
		maxComputeTime:     choose(w, 0, 100*time.Microsecond, 2*time.Millisecond),
		maxWorkerCount:     4,
		hasShortTimeouts:   w.DrawBool(0.5),
		zones:              choose(w, []string{""}, []string{"a", "b", "c"}),
	}
	c.maxThinkTime = time.Duration(c.mutatorCount) * choose(w, 10*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond)
	if c.nodeCount >= 5 && w.DrawBool(0.3) {
		c.replicationFactor = 5
	}
	if w.DrawBool(0.6) {
		c.tuning = w.drawSmallTuning()
	}
	c.tuning.WorkerCount = choose(w, 1, 2, 4)
	w.LongDelayProbability, w.MaxLongDelay = choose(w, 0, 0.002, 0.02), choose(w, 2*time.Millisecond, 20*time.Millisecond)
	return c
}

// drawSmallTuning returns limits at which a run of seconds splits, truncates, snapshots and collects.
func (w *world) drawSmallTuning() storage.Tuning {
	tuning := storage.Tuning{
		MaxRegionBytes:           choose[uint64](w, 0, 2<<10),
		MaxRegionWritesPerSecond: choose[float64](w, 0, 10),
		CheckpointInterval:       choose(w, 100*time.Millisecond, 500*time.Millisecond),
		MinLogBytes:              choose(w, 1, 4<<10),
		SnapshotChunkBytes:       choose(w, 0, 1<<10),
		HistoryRetention:         choose(w, time.Millisecond, time.Second),
		MaxHistoryBytes:          choose(w, 0, 8<<10),
		TransactionRetention:     choose(w, time.Second, 2*time.Second),
		VersionRetention:         choose(w, time.Second, 2*time.Second),
		Placement:                placement.Options{RepairDelay: choose(w, 0, 2*time.Second), RecoveryDelay: time.Second, MergeDelay: choose(w, 0, 500*time.Millisecond)},
	}
	tuning.SnapshotPieceBytes, tuning.MaxBucketBytes = tuning.SnapshotChunkBytes, uint64(tuning.SnapshotChunkBytes)
	if tuning.VersionRetention == time.Second {
		tuning.MinRangeDeletionCount = 2
	}
	return tuning
}

func choose[T any](w *world, choices ...T) T { return choices[w.Random.IntN(len(choices))] }

// Run returns the first violation, panic or failure to recover. It leaks the stacks of the
// simulated tasks, so a process should call it only a few times.
func Run(options Options) (Result, error) {
	selected, isFound := findScenario(options.Scenario)
	if !isFound {
		return Result{}, fmt.Errorf("unknown scenario %q; the scenarios are %v", options.Scenario, ListScenarios())
	}
	driver := machine.NewDriver(options.Seed)
	w := &world{Driver: driver, options: options, process: driver.NewProcess("world"), network: network.New(driver)}
	w.groups = groupLog{recorded: map[[16]byte]kv.Timestamp{}, acknowledged: map[[16]byte]bool{}}
	w.logger, w.config = w.newLogger("world"), w.drawConfig()
	if selected.configure != nil {
		selected.configure(w)
	}
	w.logger.Info("start", "config", fmt.Sprintf("%+v", w.config))
	if options.IsTracing {
		w.network.AddRule(w.tracePacket)
	}
	w.network.AddRule(newOutcomeChecker(w).observePacket)
	w.process.Go(func() {
		w.formCluster()
		w.startWorkload()
		w.sleep(500 * time.Millisecond)
		selected.run(w)
		w.checkRecovery()
		driver.Stop(nil)
	})
	err := driver.Run(timeLimit)
	result := Result{Seed: options.Seed, TraceHash: driver.GetTraceHash(), Duration: driver.PeekTime()}
	if err == nil {
		w.history.CommitGroups = w.groups.listCommitted()
		result.Report, err = w.history.Check()
	}
	if err == nil && w.config.check != nil {
		err = w.config.check(result.Report)
	}
	return result, err
}

func (w *world) formCluster() {
	for index := range w.config.nodeCount {
		w.nodes = append(w.nodes, &node{world: w, address: fmt.Sprintf("node%d:1", index), zone: w.config.zones[index%len(w.config.zones)]})
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.admin = w.newClient(w.process, "admin", nil)
	w.requireSuccess("bootstrap", w.admin.Bootstrap(uint32(w.config.replicationFactor), recoveryTimeout))
	w.waitUntilReplicated()
	var splitKeys [][]byte
	for range w.config.splitCount {
		splitKeys = append(splitKeys, w.drawSplitKey())
	}
	w.splitRegions(splitKeys...)
	for index := range w.config.serverCount {
		w.servers = append(w.servers, &server{world: w, index: index})
		w.servers[index].start()
	}
}

// checkRecovery requires that the healed cluster answers every request, restores its replicas,
// resolves every key, and forgets the subscriptions that have ended.
func (w *world) checkRecovery() {
	w.logger.Info("all faults are healed")
	w.stopMutators()
	w.waitUntilReplicated()
	for _, s := range w.servers {
		for table := range application.TableCount {
			w.requireQuery(s, application.Call{Operation: application.Dump, Table: table})
		}
	}
	w.requireProgress(kv.KeySpace)
	w.stopSubscribers()
	w.checkReplicas()
	w.waitUntil("no store has the state of an absorbed region", func() bool { return w.refreshStatus() && !w.hasStateKey(w.isOfAbsorbedRegion) })
	w.waitUntil("servers forget closed subscriptions", func() bool {
		return !slices.ContainsFunc(w.servers, func(s *server) bool { return !s.isIdle() })
	})
	w.waitUntil("no store holds a lock", func() bool {
		return w.refreshStatus() && !slices.ContainsFunc(w.status.Stores, func(store *wire.StoreStatus) bool {
			return store.Record.State != wire.StoreRecord_REPLACED && len(store.Report.GetHolds()) > 0
		})
	})
}

// checkReplicas requires that each store comes to hold the keys of its replicas and no others. It
// adds their contents to the history as reads, which checks the replicas that never led.
func (w *world) checkReplicas() {
	stamp, err := w.admin.GetFreshStamp(recoveryTimeout)
	w.requireSuccess("get a stamp", err)
	readDisk := func(n *node, span kv.Span) history.Read {
		readRange := kv.ReadRange{Span: span}
		results, err := mvcc.ReadAll(n.engine, stamp.Timestamp, []kv.ReadRange{readRange}, math.MaxInt)
		w.requireSuccess("read a disk", err)
		return history.Read{Time: w.Now(), Stamp: stamp, Range: readRange, Result: results[0]}
	}
	var reads []history.Read
	w.waitForSnapshots("every store holds exactly the data of its replicas", func() bool {
		w.waitUntilReplicated()
		reads = nil
		// These reads bypass the floors, so their stamp must stay above what sweeps remove during the wait.
		if newest := w.history.Stamps[len(w.history.Stamps)-1].Stamp; newest.Timestamp > stamp.Timestamp {
			stamp = newest
		}
		for _, report := range w.status.Regions[1:] {
			expected := readDisk(w.findNode(report.LeaderStoreId), report.Region.GetSpan())
			for _, n := range w.nodes {
				pairs := readDisk(n, expected.Range.Span).Result.Pairs
				if isMember := report.Region.FindReplica(w.getStoreID(n)) != nil; isMember && !reflect.DeepEqual(pairs, expected.Result.Pairs) || !isMember && len(pairs) > 0 {
					w.logger.Debug("disk differs", "node", n.address, "region", report.Region.Id, "is_member", isMember,
						"pairs", fmt.Sprintf("%q", pairs), "leader_pairs", fmt.Sprintf("%q", expected.Result.Pairs))
					return false
				}
			}
			reads = append(reads, expected)
		}
		return true
	})
	w.history.Reads = append(w.history.Reads, reads...)
}

// requireProgress requires that every server's frontier of span passes a fresh stamp, unasked.
func (w *world) requireProgress(span kv.Span) {
	stamp, err := w.admin.GetFreshStamp(recoveryTimeout)
	w.requireSuccess("get a stamp", err)
	for _, s := range w.servers {
		w.waitUntil(fmt.Sprintf("the frontier of %v on %s reaches %d", span, s.address, stamp.Timestamp), func() bool {
			return s.cache.GetFrontier().Get(span) >= stamp.Timestamp
		})
	}
}

// fail ends the run, and never returns.
func (w *world) fail(format string, arguments ...any) {
	w.Stop(fmt.Errorf("at %v: %w", w.PeekTime(), fmt.Errorf(format, arguments...)))
	w.sleep(host.Forever)
}

func (w *world) requireSuccess(action string, err error) {
	if err != nil {
		w.fail("failed to %s: %w", action, err)
	}
}

func (w *world) sleep(duration time.Duration) { host.Sleep(w.process, duration) }

func (w *world) sleepBetween(minimum, maximum time.Duration) {
	w.sleep(w.DrawDuration(minimum, maximum))
}

// pollUntil reports whether condition became true within timeout.
func (w *world) pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := w.Now() + timeout; !condition(); w.sleep(pollInterval) {
		if w.Now() > deadline {
			return false
		}
	}
	return true
}

func (w *world) waitUntil(description string, condition func() bool) {
	if !w.pollUntil(recoveryTimeout, condition) {
		w.fail("liveness: waited %v until %s\n%s", recoveryTimeout, description, w.describeStatus())
	}
}
