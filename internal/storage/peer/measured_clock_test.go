package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestStampIsCurrentOnlyInASeriesWithoutGapOrLag(t *testing.T) {
	var series stampSeries
	var timestamp uint64
	now := time.Hour
	addStamp := func(delay time.Duration, unconfirmedTime uint64) bool {
		now, timestamp = now+delay, timestamp+1
		return series.addStamp(&wire.FencedStamp{Timestamp: timestamp, UnconfirmedTime: unconfirmedTime}, now)
	}
	requireNewSeries := func() {
		require.False(t, addStamp(maxStampGap/2, 0))
		require.True(t, addStamp(maxStampGap/2, 0))
	}
	require.False(t, series.addStamp(nil, now))
	require.False(t, addStamp(0, 0))
	requireNewSeries()
	require.False(t, series.addStamp(&wire.FencedStamp{Timestamp: timestamp}, now), "the same stamp")
	require.False(t, addStamp(time.Minute, 0), "after a pause")
	requireNewSeries()
	require.False(t, addStamp(time.Second, 1<<50), "behind the time of day")
	requireNewSeries()
}
