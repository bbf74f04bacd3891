package storage

import "time"

const (
	// The rate of snapshots is a number of steps, of which maxRateStepCount make Tuning.SnapshotBytesPerSecond.
	minRateStepCount = 8
	maxRateStepCount = 64
	// slowCommitDelay is how much longer than a batch a commit may take before snapshots yield to it.
	slowCommitDelay = 60 * time.Millisecond
)

// snapshotRate slows a node's snapshots while its commits are slow. Rebuilding a store makes all its peers
// send at once, which takes the processors and disks of a busy cluster from commits. The minimum
// keeps repair going in any case. See journal/admission-control.md.
type snapshotRate struct {
	stepCount            int
	fastCount, slowCount int // commits since the last tick
}

func (s *snapshotRate) recordCommit(duration, batchInterval time.Duration) {
	if duration > batchInterval+slowCommitDelay {
		s.slowCount++
	} else {
		s.fastCount++
	}
}

// advanceTick returns the part of the full rate for the next tick. Each burst of snapshots starts at the
// minimum, since its effect on commits shows only later.
func (s *snapshotRate) advanceTick(isSending bool) float64 {
	switch {
	case !isSending:
		s.stepCount = 0
	case s.slowCount > s.fastCount:
		s.stepCount /= 2
	case s.slowCount == 0:
		s.stepCount++
	}
	*s = snapshotRate{stepCount: min(max(s.stepCount, minRateStepCount), maxRateStepCount)}
	return float64(s.stepCount) / maxRateStepCount
}
