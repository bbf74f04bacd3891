package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// fault breaks one machine, or its links, until heal is called.
type fault[Target any] struct {
	name   string
	inject func(w *world, target Target) (heal func())
}

func findFault[Target any](faults []fault[Target], name string) fault[Target] {
	return faults[slices.IndexFunc(faults, func(f fault[Target]) bool { return f.name == name })]
}

// nodeFaults may overlap without losing anything that was synced.
var nodeFaults = []fault[*node]{
	{"power-loss", func(_ *world, n *node) func() {
		n.losePower()
		return n.start
	}},
	{"pause", func(_ *world, n *node) func() {
		n.process.Pause()
		return n.process.Resume
	}},
	{"partition", func(w *world, n *node) func() { return w.isolate(n.address, choose(w, dropVerdict, deferVerdict)) }},
	{"one-way-partition", func(w *world, n *node) func() {
		isOutgoing := w.DrawBool(0.5)
		return w.addRule(choose(w, dropVerdict, deferVerdict), func(packet network.Packet) bool {
			return isOutgoing && packet.From == n.address || !isOutgoing && packet.To == n.address
		})
	}},
	{"partial-partition", func(w *world, n *node) func() {
		others := slices.DeleteFunc(w.listNodeAddresses(), func(address string) bool { return address == n.address })
		other := choose(w, choose(w, others...), choose(w, w.servers...).address)
		isOneWay := w.DrawBool(0.3)
		w.logger.Info("cut link", "peer", other, "is_one_way", isOneWay)
		return w.addRule(choose(w, dropVerdict, deferVerdict), func(packet network.Packet) bool {
			return packet.From == n.address && packet.To == other || !isOneWay && packet.From == other && packet.To == n.address
		})
	}},
	{"stalled-disk", func(_ *world, n *node) func() {
		disk := n.engine
		disk.SetStalled(true)
		return func() { disk.SetStalled(false) }
	}},
	{"stalled-reads", func(_ *world, n *node) func() {
		disk := n.engine
		disk.SetReadsStalled(true)
		return func() { disk.SetReadsStalled(false) }
	}},
	{"slow-disk", func(w *world, n *node) func() {
		disk := n.engine
		disk.SetSyncDelay(choose(w, 30*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond))
		return func() { disk.SetSyncDelay(w.config.syncDelay) }
	}},
	{"full-disk", func(_ *world, n *node) func() {
		n.engine.FailWrites(errDiskFull)
		return func() {
			n.losePower()
			n.start()
		}
	}},
}

// exclusiveNodeFaults are tolerated on only one node at a time.
var exclusiveNodeFaults = []fault[*node]{
	{"clock-step", func(w *world, n *node) func() {
		n.setClockOffset(choose[time.Duration](w, -1, 1) * choose(w, time.Second, time.Minute, 1000*time.Hour))
		return func() { n.setClockOffset(0) }
	}},
	{"empty-disk", func(_ *world, n *node) func() {
		n.eraseDisk()
		return n.start
	}},
	{"old-disk", func(w *world, n *node) func() {
		image := n.engine.GetImage()
		if w.sleepBetween(0, time.Second); w.DrawBool(0.5) { // makes image one of an earlier boot
			n.losePower()
			n.start()
			w.sleepBetween(0, 2*time.Second)
		}
		n.losePower()
		n.image, n.mayBeBehind = image, true
		return n.start
	}},
	{"shutdown", func(_ *world, n *node) func() {
		n.shutDown()
		return n.start
	}},
	{"drain", func(w *world, n *node) func() {
		setState := func(state wire.StoreRecord_State) {
			w.requireSuccess("set a store's state", w.admin.SetStoreState(w.getStoreID(n), state, recoveryTimeout))
		}
		setState(wire.StoreRecord_DRAINING)
		return func() { setState(wire.StoreRecord_ACTIVE) }
	}},
}

// serverFaults permit delays for that server's own subscribers only.
var serverFaults = []fault[*server]{
	{"server-kill", func(_ *world, s *server) func() {
		s.process.Kill()
		return s.start
	}},
	{"server-pause", func(_ *world, s *server) func() {
		s.process.Pause()
		return s.process.Resume
	}},
	{"server-clock-step", func(w *world, s *server) func() {
		process := s.process
		process.ClockOffset = w.DrawDuration(-time.Hour, time.Hour)
		return func() { process.ClockOffset = 0 }
	}},
	{"server-partition", func(w *world, s *server) func() { return w.isolate(s.address, choose(w, dropVerdict, deferVerdict)) }},
}

// drawFaultDuration covers faults that end before, during and long after a failover.
func (w *world) drawFaultDuration() time.Duration {
	return w.DrawDuration(0, choose(w, 50*time.Millisecond, time.Second, 3*time.Second, 6*time.Second))
}

// waitForRandomMoment often returns in the middle of a protocol step of the process at address.
func (w *world) waitForRandomMoment(address string) {
	if kind := choose(w, messageKinds...); w.DrawBool(0.7) {
		w.waitForMessage(choose(w, messageFilter{kind, address, anyAddress}, messageFilter{kind, anyAddress, address}), 300*time.Millisecond)
		w.sleepBetween(0, choose(w, 0, 2*w.config.syncDelay))
	}
}

// chooseNode prefers the leader of the oracle, and those of the application's keys.
func (w *world) chooseNode() *node {
	anyNode := choose(w, w.nodes...)
	key := choose(w, nil, nil, choose(w, application.ListKeys()...), choose(w, application.ListKeys()...), kv.MaxKey)
	for _, report := range w.status.Regions {
		if key == nil && report.Region.Id == wire.SystemRegionID || key != nil && report.Region.GetSpan().Contains(key) {
			return cmp.Or(w.findNode(report.LeaderStoreId), anyNode)
		}
	}
	return anyNode
}

func (w *world) runNodeFault(f fault[*node], n *node, duration time.Duration) {
	w.waitForRandomMoment(n.address)
	w.applyNodeFault(f, n, duration)
}

func (w *world) applyNodeFault(f fault[*node], n *node, duration time.Duration) {
	w.logger.Info("inject", "fault", f.name, "node", n.address, "duration", duration)
	heal := f.inject(w, n)
	w.sleep(duration)
	w.logger.Info("heal", "fault", f.name, "node", n.address)
	heal()
}

func (w *world) runServerFault(f fault[*server], s *server, duration time.Duration) {
	w.waitForRandomMoment(s.address)
	w.logger.Info("inject", "fault", f.name, "server", s.address, "duration", duration)
	defer w.beginOutage(history.Outage{Server: s.address})()
	heal := f.inject(w, s)
	w.sleep(duration)
	w.logger.Info("heal", "fault", f.name, "server", s.address)
	heal()
}

// waitUntilRecovered gives a node that has come back the time to catch up, or to be found out as
// having an old disk, and for the status to show it.
func (w *world) waitUntilRecovered() {
	w.sleep(2 * time.Second)
	w.waitUntilReplicated()
}

// runMinorityFaults injects one fault at a time, so the bound on push delays holds throughout.
func (w *world) runMinorityFaults() {
	defer w.startAdministration(choose(w, 200*time.Millisecond, time.Second, 5*time.Second))()
	for range 3 {
		if w.DrawBool(0.2) {
			w.runServerFault(choose(w, serverFaults...), choose(w, w.servers...), w.drawFaultDuration())
			continue
		}
		w.runNodeFault(choose(w, slices.Concat(nodeFaults, exclusiveNodeFaults)...), w.chooseNode(), w.drawFaultDuration())
		w.waitUntilRecovered()
	}
}

// runOverlappingFaults injects any faults at once, so only safety holds until they are healed.
func (w *world) runOverlappingFaults() {
	defer w.startAdministration(choose(w, 200*time.Millisecond, time.Second, 5*time.Second))()
	defer w.beginOutage(history.Outage{})()
	isStopped := false
	var stops []func()
	for range choose(w, 1, 2, 2, 3) {
		maxInterval := choose(w, 100*time.Millisecond, time.Second, 3*time.Second)
		stops = append(stops, w.startLoop(func() {
			if w.sleepBetween(0, maxInterval); !isStopped {
				w.runAnyFault(w.drawFaultDuration() / 2)
			}
		}))
	}
	const duration = 10 * time.Second
	eraseTime := w.DrawDuration(0, duration)
	w.sleep(eraseTime)
	if w.DrawBool(0.3) { // a second lost disk could take a region's majority for good
		n := w.chooseNode()
		w.logger.Info("erase disk", "node", n.address)
		n.eraseDisk()
		n.start()
	}
	w.sleep(duration - eraseTime)
	isStopped = true
	for _, stop := range stops {
		stop()
	}
}

// runFaultsDuringChanges keeps regions splitting, merging and moving, and hits the nodes in the middle of it.
func (w *world) runFaultsDuringChanges() {
	defer w.startAdministration(20 * time.Millisecond)()
	defer w.beginOutage(history.Outage{})()
	w.injectFaultsAt(membershipChanges, membershipChanges, splitCommands, snapshotChunks, votes, freezeCommands, mergeCommands)
}

// injectFaultsAt hits the senders and the recipients of kinds for some seconds.
func (w *world) injectFaultsAt(kinds ...messageKind) {
	injectFault := func() {
		kind := choose(w, kinds...)
		from, to := w.waitForMessage(messageFilter{kind: kind}, time.Second)
		if index := slices.Index(w.listNodeAddresses(), choose(w, from, from, to)); index >= 0 {
			w.sleepBetween(0, choose(w, 0, 0, 3*w.config.syncDelay))
			w.applyNodeFault(choose(w, nodeFaults...), w.nodes[index], choose(w, 0, w.drawFaultDuration()/2))
		}
		w.sleepBetween(0, 300*time.Millisecond)
	}
	for range choose(w, 1, 2) {
		defer w.startLoop(injectFault)()
	}
	w.sleep(8 * time.Second)
}

func (w *world) runAnyFault(duration time.Duration) {
	var heal func()
	switch n := w.chooseNode(); w.Random.IntN(20) {
	case 0, 1, 2:
		w.runServerFault(choose(w, serverFaults...), choose(w, w.servers...), duration)
		return
	case 3:
		heal = w.cutAllPower()
	case 4:
		w.logger.Info("step all clocks")
		for _, n := range w.nodes {
			n.setClockOffset(w.DrawDuration(-30*time.Second, 30*time.Second))
		}
		return
	case 5, 6, 7:
		heal = w.degradeNetwork()
	case 8:
		heal = w.splitNetwork()
	case 9, 10, 11, 12:
		filter := messageFilter{choose(w, messageKinds...), choose(w, anyAddress, n.address), anyAddress}
		if w.DrawBool(0.5) {
			filter.from, filter.to = filter.to, filter.from
		}
		heal = w.interceptMessages(filter, choose(w, dropVerdict, deferVerdict, network.Verdict{DuplicateDelay: w.DrawDuration(1, 3*time.Second)}))
	default:
		w.runNodeFault(choose(w, nodeFaults...), n, duration)
		return
	}
	w.sleep(duration)
	w.logger.Info("heal")
	heal()
}

func (w *world) cutAllPower() (restore func()) {
	w.logger.Info("all nodes lose power")
	for _, n := range w.nodes {
		n.losePower()
	}
	return func() {
		for _, n := range w.drawNodes(len(w.nodes)) {
			n.start()
			w.sleepBetween(0, 200*time.Millisecond)
		}
	}
}

// splitNetwork puts each node and server on one of two sides.
func (w *world) splitNetwork() (heal func()) {
	sides := map[string]bool{}
	for _, n := range w.nodes {
		sides[n.address] = w.DrawBool(0.5)
	}
	for _, s := range w.servers {
		sides[s.address] = w.DrawBool(0.5)
	}
	w.logger.Info("split network", "sides", sides)
	return w.addRule(choose(w, dropVerdict, deferVerdict), func(packet network.Packet) bool { return sides[packet.From] != sides[packet.To] })
}
