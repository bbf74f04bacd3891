package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// useThreeZones puts d in the zone of a, and e in that of b.
func useThreeZones(w *world) {
	useFixedLayout(w)
	w.config.zones = []string{"a", "b", "c"}
}

// runZoneLossDuringMove fails a whole zone just after a region has begun to make d a voter in place of a.
func runZoneLossDuringMove(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	regionID := choose(w, l.rowRegionID, wire.SystemRegionID)
	voters := choose(w, []*node{l.c, l.d, l.b}, []*node{l.d, l.b, l.c}, []*node{l.e, l.d, l.c})
	w.process.Go(func() { w.logger.Info("move ended", "error", w.tryMove(regionID, time.Second, voters...)) })
	w.requireMessage(messageFilter{promotions, anyAddress, anyAddress})
	w.sleepBetween(0, 2*w.config.syncDelay+time.Millisecond)
	zone := choose(w, "a", "a", "a", "b", "c")
	w.logger.Info("zone fails", "zone", zone)
	failed := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.zone != zone })
	for _, n := range failed {
		n.losePower()
	}
	w.requireFailover()
	for _, n := range failed {
		n.start()
	}
}
