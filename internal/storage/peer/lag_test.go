package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTypicalRoundTripIgnoresSlowPeersAndOnePause(t *testing.T) {
	var detector lagDetector
	detector.averageRoundTrips([]time.Duration{time.Second})
	require.Zero(t, detector.typicalRoundTrip)

	detector.averageRoundTrips([]time.Duration{time.Second, time.Second, time.Second, 5 * time.Millisecond, 4 * time.Millisecond})
	require.Equal(t, 5*time.Millisecond, detector.typicalRoundTrip)

	detector.averageRoundTrips([]time.Duration{3 * time.Second, 3 * time.Second})
	require.Less(t, detector.typicalRoundTrip, 6500*time.Microsecond)

	for range 2 * typicalIntervalCount {
		detector.averageRoundTrips([]time.Duration{15 * time.Millisecond, 15 * time.Millisecond})
	}
	require.InDelta(t, 15*time.Millisecond, detector.typicalRoundTrip, float64(2*time.Millisecond))
}
