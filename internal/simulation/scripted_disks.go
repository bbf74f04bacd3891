package simulation

import (
	"time"

	"github.com/readset/readset/internal/simulation/history"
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
	image.IsCopy, l.a.image, l.a.mayBeBehind = true, image, true
	l.c.start()
	for range 2 {
		l.a.losePower()
		l.a.start()
		w.sleep(3 * time.Second)
	}
	l.b.start()
	w.waitUntilRecovered()
}

// runCopiedCluster starts every node on a current copy of its disk. Once they have verified each other, they restart without one.
func (w *world) runCopiedCluster(hasLostDisk bool) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	for _, n := range w.nodes {
		n.losePower()
		n.image.IsCopy = true
	}
	if hasLostDisk {
		l.c.eraseDisk()
	}
	for _, n := range w.nodes {
		n.start()
	}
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
