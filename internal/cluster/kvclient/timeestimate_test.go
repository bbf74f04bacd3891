package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestTimeEstimateIncludesAPauseAndFollowsAStandstill(t *testing.T) {
	const interval = 100 * time.Millisecond
	getTimestamp := func(now time.Duration) kv.Timestamp { return 1<<50 + kv.Timestamp(now.Microseconds()) }
	var estimate timeEstimate
	now := time.Hour
	require.Zero(t, estimate.getTime(now))
	for range 25 {
		now += interval
		estimate.addTimestamp(getTimestamp(now), now)
	}
	pauseTime := now
	now += time.Minute
	require.Equal(t, getTimestamp(now), estimate.getTime(now))
	for issueTime := pauseTime + interval; issueTime <= now; issueTime += interval {
		now += time.Millisecond
		estimate.addTimestamp(getTimestamp(issueTime), now)
		require.Equal(t, getTimestamp(now), estimate.getTime(now), "while the stamps of the pause arrive")
	}
	last := getTimestamp(now)
	for range 600 {
		now, last = now+interval, last+1
		estimate.addTimestamp(last, now)
		require.LessOrEqual(t, estimate.getTime(now), last+kv.Timestamp((2*estimatePeriod).Microseconds()))
	}
}
