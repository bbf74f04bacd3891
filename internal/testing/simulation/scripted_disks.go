package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// runOldCopyWithoutWitness commits on two of three replicas. One of them returns with a copy of its disk from before, and has a
// majority with the third, while the only store that heard of the lost writes is down.
func runOldCopyWithoutWitness(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.sleep(6 * time.Second) // until the stores without replicas no longer hear the others
	l.c.losePower()
	w.sleep(time.Second)
	image := l.a.engine.GetImage()
	w.commitOn(w.servers[0], w.newRowRequest())
	l.a.losePower()
	l.b.losePower()
	image.MarkCopied()
	l.a.image, l.a.mayBeBehind = image, true
	l.c.start()
	for range 2 {
		l.a.losePower()
		l.a.start()
		w.sleep(3 * time.Second)
	}
	l.b.start()
	w.waitUntilRecovered()
}

// runCopiedCluster starts every node on a copy of its disk, which is current unless the node is c and hasOldCopy is set.
func (w *world) runCopiedCluster(hasOldCopy bool) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	oldImage := l.c.engine.GetImage()
	if hasOldCopy {
		w.commitOn(w.servers[0], w.newRowRequest())
		w.sleep(time.Second) // until the peers have saved what they heard
		l.c.losePower()
		l.c.image, l.c.mayBeBehind = oldImage, true
	}
	if w.stopAndCopyNodes(); hasOldCopy {
		w.sleep(time.Second) // a packet from an original would make the others wait for the disk of c
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.waitUntil("no node runs an old copy", func() bool { return !l.c.mayBeBehind })
	w.requireAcceptedCopies(l)
}

// runCopiedClusterWithLostDisk starts c empty, and the others on copies. They wait for the disk of c until the operator accepts them.
func runCopiedClusterWithLostDisk(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	w.stopAndCopyNodes()
	l.c.eraseDisk()
	for _, n := range w.nodes {
		n.start()
	}
	if from, _ := w.waitForMessage(messageFilter{appends, anyAddress, anyAddress}, 5*time.Second); from != "" {
		w.fail("%s leads a region, although a store in service has not verified its copy", from)
	}
	for _, n := range w.nodes {
		n.losePower()
		n.image.IsCopy = false
		n.start()
	}
	w.requireAcceptedCopies(l)
}

func useRollback(w *world) {
	useFixedLayout(w)
	w.config.tuning.OracleRelayCount, w.config.tuning.Placement.MergeDelay = choose(w, 0, 1), 0
}

// runRollback returns all stores to images from before a write, while the servers run on. None may follow the feed of the new history.
// The write is to a key that the application lacks, so the checkers need not forget it.
func runRollback(w *world) {
	const outageDuration = time.Second
	w.stopSubscribers()
	w.stopMutators()
	defer w.beginOutage(history.Outage{})()
	w.waitUntilRecovered()
	restartNodes := func(onStopped func(index int, n *node)) {
		for index, n := range w.nodes {
			n.losePower()
			onStopped(index, n)
		}
		w.sleep(outageDuration)
		for _, n := range w.nodes {
			n.start()
		}
	}
	images := make([]*engine.Image, len(w.nodes))
	if w.DrawBool(0.5) {
		restartNodes(func(index int, n *node) { images[index] = n.image })
	} else {
		for index, n := range w.nodes {
			images[index] = n.engine.GetImage()
		}
	}
	w.waitUntilRecovered()
	w.commitWrites(kv.Pair{Key: getIngestedKey(0), Value: []byte("discarded")})
	w.requireProgress(kv.KeySpace)

	oldFrontier := w.servers[0].cache.GetFrontier().Get(kv.KeySpace)
	restoreInfos := func() {}
	if w.DrawBool(0.5) { // the frames alone must stop the feed
		restoreInfos = w.dropMessages(messageFilter{clusterInfos, anyAddress, w.servers[0].address})
	}
	restartNodes(func(index int, n *node) { n.image = images[index] })
	w.isRolledBack, w.admin = true, w.newClient(w.process, "admin2", nil)
	w.waitUntilRecovered()
	for range choose(w, 0, 4) { // Raft terms reach those that the servers have seen
		for _, report := range w.status.Regions {
			w.moveRegion(report.Region.Id, w.drawNodes(w.config.replicationFactor)...)
		}
	}
	w.sleep(time.Second)
	restoreInfos()
	w.waitUntil("the servers have exited", func() bool {
		return !slices.ContainsFunc(w.servers, func(s *server) bool { return !s.process.IsKilled() })
	})
	frontier := w.servers[0].cache.GetFrontier().Get(kv.KeySpace)
	if kv.SubtractDuration(frontier, outageDuration/2) > oldFrontier { // frames from before the outage may have been in flight
		w.fail("violation of a rollback (no cache outlives it) at %v: a frontier has risen from %d to %d", w.PeekTime(), oldFrontier, frontier)
	}
	w.isRolledBack = false
	for _, s := range w.servers {
		s.start()
	}
}

func (w *world) stopAndCopyNodes() {
	for _, n := range w.nodes {
		n.losePower()
		n.image.MarkCopied()
	}
}

// requireAcceptedCopies requires that the cluster recovers, and then restarts without one node.
func (w *world) requireAcceptedCopies(l layout) {
	w.waitUntilRecovered()
	for _, n := range w.nodes {
		n.losePower()
	}
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.commitOn(w.servers[0], w.newRowRequest())
	l.a.start()
}

// runStalledCommits blocks each region of one node at its next write to the engine. The node's write-ahead log, its reads and its
// heartbeats go on.
func runStalledCommits(w *world) {
	w.waitUntilReplicated()
	w.runNodeFault(fault[*node]{"stalled-commits", func(_ *world, n *node) func() {
		n.engine.SetCommitsStalled(true)
		return func() { n.engine.SetCommitsStalled(false) }
	}}, w.chooseNode(), choose(w, singleFaultDuration, 13*time.Second))
	w.waitUntilRecovered()
}
