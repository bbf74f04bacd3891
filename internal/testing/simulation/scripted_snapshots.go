package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// useSlowSnapshots gives a snapshot many pieces, between which the workload writes and sweeps.
func useSlowSnapshots(w *world) {
	useSmallLimits(w)
	w.config.nodeCount = choose(w, 3, 4)
	tuning := &w.config.tuning
	tuning.MinLogBytes, tuning.SnapshotChunkBytes, tuning.SnapshotPieceBytes, tuning.SnapshotBytesPerSecond = 1, 256, 1<<10, 8<<10
}

// runInterruptedSnapshots hits the sender or the recipient of a resumable snapshot, or splits its region.
func runInterruptedSnapshots(w *world) {
	defer w.beginOutage(history.Outage{})()
	// A region does not split during a snapshot. A split may outlast recoveryTimeout only by the rate limit, measured from the last fault.
	isRateLimited := func() bool { return false }
	splitRegion := func() {
		keys := [][]byte{w.drawSplitKey()}
		w.logger.Info("split", "keys", keys)
		err := w.admin.SplitRegions(keys, recoveryTimeout)
		for errors.Is(err, kv.ErrUnavailable) && isRateLimited() {
			err = w.admin.SplitRegions(keys, time.Second)
		}
		w.requireSuccess("split regions", err)
	}
	w.sleep(time.Second)
	for remainingCount := choose(w, 1, 2, 3); remainingCount > 0; remainingCount-- {
		recipient := w.chooseNode()
		recipient.losePower()
		w.sleep(1500 * time.Millisecond)
		recipient.start()
		for faultIndex := range 3 {
			from, to := w.waitForMessage(messageFilter{kind: snapshotChunks}, time.Second)
			w.sleepBetween(0, 500*time.Millisecond)
			if remainingCount == 1 && faultIndex == 0 {
				w.process.Go(w.stopMutators) // later writes would hide a wrong row from the final check of the disks
			}
			if w.DrawBool(0.2) {
				w.process.Go(splitRegion)
			}
			if index := slices.Index(w.listNodeAddresses(), choose(w, from, to)); index >= 0 {
				fault := choose(w, findFault(nodeFaults, "power-loss"), choose(w, nodeFaults...))
				w.applyNodeFault(fault, w.nodes[index], w.DrawDuration(0, time.Second))
			}
		}
	}
	isRateLimited, _ = w.measureSnapshots()
}
