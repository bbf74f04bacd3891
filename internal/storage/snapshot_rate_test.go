package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotRateYieldsToSlowCommits(t *testing.T) {
	const batchInterval, minRate = 20 * time.Millisecond, float64(minRateStepCount) / maxRateStepCount
	var rate snapshotRate
	runTicks := func(tickCount int, commitDuration time.Duration) (last float64) {
		for range tickCount {
			rate.recordCommit(commitDuration, batchInterval)
			last = rate.advanceTick(true)
		}
		return last
	}
	require.InDelta(t, minRate, runTicks(1, batchInterval), 0)
	require.InDelta(t, 1, runTicks(maxRateStepCount, batchInterval), 0)
	require.InDelta(t, 0.5, runTicks(1, time.Second), 0)
	require.InDelta(t, minRate, runTicks(100, time.Second), 0)
	require.InDelta(t, 1, runTicks(maxRateStepCount, batchInterval), 0)
	require.InDelta(t, minRate, rate.advanceTick(false), 0)
}
