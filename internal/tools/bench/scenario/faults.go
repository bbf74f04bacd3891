package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// grownNodeCount is the number of storage nodes that the fault "grow" adds.
const grownNodeCount = 3

// fault is something that perform does to the cluster and then undoes.
type fault struct {
	name    string
	perform func(*injection, context.Context) error

	// allowsLateUpdates marks a fault outside the condition of P4: some region has no reachable
	// majority, or the cluster is overloaded.
	allowsLateUpdates bool
	boundsOutage      bool // mutations must be answered within outageBound
	failsServer       bool // its clients must be served by another within resumeBound of the injection
	cutsLinks         bool // or impairs them
	failsZone         bool
	// needsCapacity marks a fault under a load near or above the capacity. With addsFault it does more than overload the
	// cluster, and with endsSockets that makes clients reconnect.
	needsCapacity, addsFault, endsSockets bool
	// These replace the time limit of P4 with the bounds of evaluateSlowFault.
	slowsNode, slowsClients bool
	isOptional              bool // changes the cluster or takes long, so it runs only when named
}

type (
	picker   func(*injection) *testbed.Node
	linkRule func(target, other *testbed.Node) []testbed.Link
)

var (
	anyStorageNode picker = (*injection).pickStorageNode
	oracleLeader   picker = (*injection).pickOracleLeader
	busiestServer  picker = (*injection).pickServer

	inbound  linkRule = func(target, other *testbed.Node) []testbed.Link { return []testbed.Link{{From: other, To: target}} }
	outbound linkRule = func(target, other *testbed.Node) []testbed.Link { return inbound(other, target) }
	bothWays linkRule = func(target, other *testbed.Node) []testbed.Link {
		return append(inbound(target, other), outbound(target, other)...)
	}
)

var faults = []fault{
	{name: "kill-storage", perform: newKillInjector(anyStorageNode), boundsOutage: true},
	{name: "kill-oracle", perform: newKillInjector(oracleLeader), boundsOutage: true},
	{name: "kill-server", perform: newKillInjector(busiestServer), boundsOutage: true, failsServer: true},
	{name: "kill-all", perform: (*injection).killAll, allowsLateUpdates: true},
	{name: "pause-storage", perform: newPauseInjector(anyStorageNode), boundsOutage: true},
	{name: "pause-oracle", perform: newPauseInjector(oracleLeader), boundsOutage: true},
	{name: "pause-server", perform: newPauseInjector(busiestServer), boundsOutage: true, failsServer: true},
	{name: "pause-all", perform: (*injection).pauseAll, allowsLateUpdates: true},
	{name: "empty-disk", perform: (*injection).restartOnEmptyDisk, boundsOutage: true},
	{name: "old-disk", perform: (*injection).restartOnOldDisk, boundsOutage: true},
	{name: "corrupt-file", perform: (*injection).corruptFile, boundsOutage: true},
	{name: "full-disk", perform: (*injection).failWrites, boundsOutage: true},
	{name: "isolate-storage", perform: cutFromAll(anyStorageNode, bothWays), boundsOutage: true, cutsLinks: true},
	{name: "isolate-oracle", perform: cutFromAll(oracleLeader, bothWays), boundsOutage: true, cutsLinks: true},
	{name: "isolate-server", perform: cutFromAll(busiestServer, bothWays), boundsOutage: true, failsServer: true, cutsLinks: true},
	{name: "drop-inbound", perform: cutFromAll(oracleLeader, inbound), boundsOutage: true, cutsLinks: true},
	{name: "drop-outbound", perform: cutFromAll(anyStorageNode, outbound), boundsOutage: true, cutsLinks: true},
	{name: "cut-storage-pair", perform: cutPair(oracleLeader, anyStorageNode), boundsOutage: true, cutsLinks: true},
	{name: "cut-server-from-oracle", perform: cutPair(oracleLeader, busiestServer), boundsOutage: true, cutsLinks: true},
	{name: "lose-majority", perform: (*injection).loseMajority, allowsLateUpdates: true},
	{name: "split-and-move", perform: (*injection).splitAndMove, boundsOutage: true},
	{name: "rolling-restart", perform: (*injection).restartSequentially, boundsOutage: true},
	{name: "overload", perform: newOverloadInjector(nil), allowsLateUpdates: true, needsCapacity: true},

	newLoadFault("overload-kill-storage", newOverloadInjector(newKillInjector(anyStorageNode)), false),
	newLoadFault("overload-kill-server", newOverloadInjector(newKillInjector(busiestServer)), true),
	newLoadFault("overload-reset-sockets", newOverloadInjector((*injection).resetSockets), true),
	newLoadFault("busy-reset-sockets", newBusyInjector((*injection).resetSockets), true),
	newLoadFault("busy-pause-all", newBusyInjector((*injection).pauseAll), false),

	{name: "slow-cpu-server", perform: newCPUThrottler(busiestServer), slowsNode: true, isOptional: true},
	{name: "slow-cpu-storage", perform: newCPUThrottler(anyStorageNode), slowsNode: true, isOptional: true},
	{name: "slow-cpu-oracle", perform: newCPUThrottler(oracleLeader), slowsNode: true, isOptional: true},
	{name: "slow-link-server", perform: newLinkThrottler(busiestServer, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "slow-link-storage", perform: newLinkThrottler(anyStorageNode, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "slow-link-oracle", perform: newLinkThrottler(oracleLeader, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "slow-link-pair", perform: (*injection).throttlePair, slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "lossy-link-server", perform: newPacketDropper(busiestServer, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "lossy-link-storage", perform: newPacketDropper(anyStorageNode, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "lossy-link-oracle", perform: newPacketDropper(oracleLeader, testbed.AnyPeer), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "slow-link-to-clients", perform: newLinkThrottler(busiestServer, target.ClientHosts), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "lossy-link-to-clients", perform: newPacketDropper(busiestServer, target.ClientHosts), slowsNode: true, cutsLinks: true, isOptional: true},
	{name: "mobile-clients", perform: (*injection).impairClients, slowsClients: true, cutsLinks: true, isOptional: true},
	{name: "kill-zone", perform: (*injection).killZone, boundsOutage: true, failsServer: true, failsZone: true, isOptional: true},
	{name: "isolate-zone", perform: (*injection).isolateZone, boundsOutage: true, failsServer: true, failsZone: true, cutsLinks: true, isOptional: true},
	{name: "lose-request-region", perform: (*injection).loseRequestRegion, allowsLateUpdates: true, failsZone: true, isOptional: true},

	{name: "grow", perform: (*injection).grow, boundsOutage: true, isOptional: true},
	{name: "destroy", perform: (*injection).destroy, boundsOutage: true, isOptional: true},
	{name: "decommission", perform: (*injection).decommission, boundsOutage: true, isOptional: true},
	{name: "backup", perform: (*injection).takeBackup, boundsOutage: true, isOptional: true},
}

// ListFaults returns the names that ChaosOptions.Faults accepts.
func ListFaults() []string {
	names := slices.Sorted(maps.Keys(faultSets))
	for _, fault := range faults {
		names = append(names, fault.name)
	}
	return names
}

// faultSets holds the names that stand for several faults.
var faultSets = map[string]func(fault) bool{
	"default":   func(f fault) bool { return !f.isOptional },
	"minority":  func(f fault) bool { return f.boundsOutage && !f.isOptional },
	"load":      func(f fault) bool { return f.needsCapacity },
	"slow-node": func(f fault) bool { return f.slowsNode },
}

func findFaults(names []string) (found []fault) {
	for _, name := range names {
		for _, fault := range faults {
			if isInSet := faultSets[name]; fault.name == name || isInSet != nil && isInSet(fault) {
				found = append(found, fault)
			}
		}
	}
	return found
}

func (i *injection) waitFaultDuration(ctx context.Context) error {
	if i.fault.failsServer {
		// Clients that merely outwait the fault must not meet the bound.
		return sleep(ctx, max(i.options.FaultDuration, 2*resumeBound))
	}
	return sleep(ctx, i.options.FaultDuration)
}

func (i *injection) addDetail(format string, arguments ...any) {
	i.detail = strings.TrimPrefix(i.detail+", "+fmt.Sprintf(format, arguments...), ", ")
}

// pickStorageNode returns one that does not lead the oracle, if there is any, and marks the regions
// that it leads as impaired.
func (i *injection) pickStorageNode() *testbed.Node {
	nodes := i.cluster.ListStorageNodes()
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(nodes, i.leadsOracle)
	}
	node := nodes[i.random.IntN(len(nodes))]
	if i.detail == "" {
		i.window.ImpairedRanges = i.regions.ListRanges(i.status, func(region testbed.Region) bool { return region.Leader == node.GetAddress() })
	}
	i.addDetail("%s", node)
	return node
}

func (i *injection) leadsOracle(node *testbed.Node) bool {
	return node.GetAddress() == i.status.System.Leader
}

func (i *injection) pickOracleLeader() *testbed.Node {
	nodes := i.cluster.ListStorageNodes()
	node := nodes[max(slices.IndexFunc(nodes, i.leadsOracle), 0)]
	i.addDetail("%s", node)
	return node
}

func (i *injection) pickServer() *testbed.Node {
	server := i.findBusiestServer()
	i.addDetail("%s", server)
	return server
}

func newKillInjector(pick picker) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error { return i.killTemporarily(ctx, pick(i)) }
}

func (i *injection) killAll(ctx context.Context) error {
	return i.killTemporarily(ctx, i.cluster.ListNodes()...)
}

// pickZone returns the nodes in the zone of the oracle's leader.
func (i *injection) pickZone() []*testbed.Node {
	nodes := i.cluster.ListZone(i.pickOracleLeader())
	i.addDetail("in the zone of %s", nodes)
	return nodes
}

func (i *injection) killZone(ctx context.Context) error {
	return i.killTemporarily(ctx, i.pickZone()...)
}

func (i *injection) isolateZone(ctx context.Context) error {
	return i.cutTemporarily(ctx, i.listLinksToOthers(bothWays, i.pickZone()...))
}

func (i *injection) killTemporarily(ctx context.Context, nodes ...*testbed.Node) error {
	testbed.KillNodes(nodes...)
	if err := i.waitFaultDuration(ctx); err != nil {
		return err
	}
	return testbed.StartNodes(ctx, nodes...)
}

func newPauseInjector(pick picker) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error { return i.pauseTemporarily(ctx, pick(i)) }
}

func (i *injection) pauseAll(ctx context.Context) error {
	return i.pauseTemporarily(ctx, i.cluster.ListNodes()...)
}

func (i *injection) pauseTemporarily(ctx context.Context, nodes ...*testbed.Node) error {
	for _, node := range nodes {
		node.Pause()
		defer node.Resume()
	}
	return i.waitFaultDuration(ctx)
}

// pickDiskFaultTarget returns the oracle's leader half of the time, whose disk also holds the timestamp ceiling.
func (i *injection) pickDiskFaultTarget() *testbed.Node {
	return []picker{anyStorageNode, oracleLeader}[i.random.IntN(2)](i)
}

func (i *injection) restartOnEmptyDisk(ctx context.Context) error {
	return restartWithEmptyDisk(ctx, i.pickDiskFaultTarget())
}

func restartWithEmptyDisk(ctx context.Context, node *testbed.Node) error {
	node.Kill()
	if err := node.EraseDisk(); err != nil {
		return err
	}
	return testbed.StartNodes(ctx, node)
}

// restartOnOldDisk rolls a node back to an image of the same boot, or of the previous one.
func (i *injection) restartOnOldDisk(ctx context.Context) (err error) {
	node := i.pickDiskFaultTarget()
	if i.random.IntN(2) == 0 {
		i.addDetail("same boot")
		node.Pause()
		err = node.SaveDiskImage()
		node.Resume()
	} else {
		i.addDetail("earlier boot")
		node.Kill()
		err = errors.Join(node.SaveDiskImage(), testbed.StartNodes(ctx, node))
	}
	if err := errors.Join(err, i.waitFaultDuration(ctx)); err != nil {
		return err
	}
	node.Kill()
	if err := node.RestoreDiskImage(); err != nil {
		return err
	}
	return testbed.StartNodes(ctx, node)
}

// corruptFile lets a node run on a damaged file. It stops if it reads the damage, and is replaced either way.
func (i *injection) corruptFile(ctx context.Context) error {
	node := i.pickDiskFaultTarget()
	node.Kill()
	name, err := node.CorruptFile(i.random)
	if err != nil {
		return err
	}
	if err := errors.Join(node.StartDamaged(), i.waitFaultDuration(ctx)); err != nil {
		return err
	}
	i.addDetail("%s, stopped by itself: %t", name, !node.IsRunning())
	return restartWithEmptyDisk(ctx, node)
}

func (i *injection) failWrites(ctx context.Context) error {
	node := i.pickDiskFaultTarget()
	if err := errors.Join(node.FailWrites(), i.waitFaultDuration(ctx)); err != nil {
		return err
	}
	if node.IsRunning() {
		i.missedBounds = append(i.missedBounds, node.String()+" kept running although its writes failed")
	}
	return i.cluster.CrashAndRestart(ctx, node)
}

func cutFromAll(pick picker, rule linkRule) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		return i.cutTemporarily(ctx, i.listLinksToOthers(rule, pick(i)))
	}
}

func (i *injection) listLinksToOthers(rule linkRule, targets ...*testbed.Node) (links []testbed.Link) {
	for _, other := range i.cluster.ListNodes() {
		for _, target := range targets {
			if !slices.Contains(targets, other) {
				links = append(links, rule(target, other)...)
			}
		}
	}
	return links
}

func cutPair(pickFirst, pickSecond picker) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		return i.cutTemporarily(ctx, bothWays(pickFirst(i), pickSecond(i)))
	}
}

func (i *injection) cutTemporarily(ctx context.Context, links []testbed.Link) error {
	if err := testbed.CutLinks(ctx, links); err != nil {
		return err
	}
	return errors.Join(i.waitFaultDuration(ctx), testbed.HealLinks(ctx))
}

// loseMajority kills two storage nodes, and measures the queries that read none of the regions which
// thereby lose their majority, once the other regions have failed over.
func (i *injection) loseMajority(ctx context.Context) error {
	pair, err := i.pickMajorityPair()
	if err != nil {
		return err
	}
	isLost := func(region testbed.Region) bool { return countVoters(region, pair) == len(pair) }
	testbed.KillNodes(pair...)
	if err := sleep(ctx, checker.MaxPushDelay); err != nil {
		return err
	}
	isolation, err := i.measurePeriod(ctx, func(window *checker.Window) error {
		window.ImpairedRanges = i.regions.ListRanges(i.status, isLost)
		i.addDetail("%s and %s, %d partitions lost", pair[0], pair[1], len(window.ImpairedRanges))
		return i.waitFaultDuration(ctx)
	})
	i.isolation = &isolation
	return errors.Join(err, testbed.StartNodes(ctx, pair...))
}

// loseRequestRegion takes the majority of one region of request records, and of no other. It moves two of that region's
// voters to one zone, and kills the storage nodes there.
func (i *injection) loseRequestRegion(ctx context.Context) error {
	targetNode, oracle := i.cluster.ListStorageNodes()[0], i.pickOracleLeader()
	if slices.Contains(i.cluster.ListZone(oracle), targetNode) {
		targetNode = i.cluster.ListStorageNodes()[1]
	}
	pair := i.cluster.ListZone(targetNode)[:2]
	regionCount, err := i.regions.MoveRequestRegion(pair[0], pair[1], oracle)
	if err != nil {
		return err
	}
	i.detail = fmt.Sprintf("%s and %s, 1 of %d request regions lost", pair[0], pair[1], regionCount)
	return i.killTemporarily(ctx, pair...)
}

// pickMajorityPair returns the two nodes that share the fewest regions, but one of the busiest table and not the oracle's.
func (i *injection) pickMajorityPair() (best []*testbed.Node, err error) {
	nodes, bestCount := i.cluster.ListStorageNodes(), len(i.status.Regions)+1
	for position, first := range nodes {
		for _, second := range nodes[:position] {
			pair, sharedCount := []*testbed.Node{first, second}, 0
			for _, region := range i.status.Regions {
				sharedCount += countVoters(region, pair) / len(pair)
			}
			lost := i.regions.ListRanges(i.status, func(region testbed.Region) bool { return countVoters(region, pair) == len(pair) })
			isBusy := slices.ContainsFunc(lost, func(partition workload.KeyRange) bool { return partition.Index == "checkpoints" })
			if isBusy && sharedCount < bestCount && countVoters(i.status.System, pair) < len(pair) {
				best, bestCount = pair, sharedCount
			}
		}
	}
	if best == nil {
		return nil, errors.New("no two storage nodes hold the majority of a region of checkpoints without that of the oracle")
	}
	return best, nil
}

func countVoters(region testbed.Region, nodes []*testbed.Node) (count int) {
	for _, node := range nodes {
		if slices.Contains(region.Voters, node.GetAddress()) {
			count++
		}
	}
	return count
}

// splitAndMove splits and moves regions at keys that the traffic writes, one after another. It merges every second region again.
func (i *injection) splitAndMove(ctx context.Context) error {
	count := 0
	for deadline := time.Now().Add(i.options.FaultDuration); time.Now().Before(deadline) && ctx.Err() == nil; count++ {
		ranges := i.fleet.ListWriteRanges(workload.Mutation{
			Kind:     workload.MutationKind(i.random.IntN(int(workload.MutationKindCount))),
			District: int16(i.random.IntN(i.fleet.DistrictCount)),
			Subject:  i.random.Int32N(workload.TruckCount), Object: i.random.Int32N(workload.DepotCount),
		})
		keyRange := ranges[i.random.IntN(len(ranges))]
		if err := errors.Join(i.regions.SplitAt(keyRange), i.regions.MoveRandomly(i.random, keyRange)); err != nil {
			return err
		}
		if count%2 == 0 {
			if err := i.regions.MergeAt(keyRange); err != nil {
				return err
			}
		}
	}
	i.addDetail("%d of each, and %d merges", count, (count+1)/2)
	return nil
}

func (i *injection) restartSequentially(ctx context.Context) error {
	for _, node := range i.cluster.ListNodes() {
		node.Terminate()
		if err := errors.Join(testbed.StartNodes(ctx, node), i.waitForRecovery(ctx)); err != nil {
			return fmt.Errorf("restart %s: %w", node, err)
		}
	}
	return nil
}

func (i *injection) grow(ctx context.Context) error {
	for range grownNodeCount {
		if err := i.cluster.AddStorageNode(ctx); err != nil {
			return err
		}
	}
	i.addDetail("to %d nodes", len(i.cluster.ListStorageNodes()))
	if err := i.waitForRecovery(ctx); err != nil {
		return err
	}
	return i.timeRecovery(func() error { return i.regions.WaitUntilBalanced(ctx) })
}

func (i *injection) destroy(context.Context) error { return i.cluster.DestroyNode(i.pickStorageNode()) }

func (i *injection) decommission(ctx context.Context) error {
	node := i.pickStorageNode()
	if err := i.timeRecovery(func() error { return i.regions.Decommission(ctx, node) }); err != nil {
		return err
	}
	return i.cluster.DestroyNode(node)
}

func (i *injection) takeBackup(ctx context.Context) error {
	start := time.Now()
	backup, err := i.cluster.TakeBackup(ctx)
	if err != nil {
		return err
	}
	i.addDetail("%.1f s, at timestamp %d", time.Since(start).Seconds(), backup.Timestamp)
	i.backups = append(i.backups, backup)
	return nil
}
