package peer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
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

// A slow store is slow to all its peers, so one short round trip shows that the local store is not. See journal/slow-leaders.md.
func TestKnownIssueStoreWithMostlySlowPeersReportsTheirRoundTrip(t *testing.T) {
	const shortRoundTrip, longRoundTrip = time.Millisecond, 20 * time.Millisecond
	var detector lagDetector
	for range 10 * typicalIntervalCount {
		detector.averageRoundTrips([]time.Duration{shortRoundTrip, shortRoundTrip, longRoundTrip, longRoundTrip, longRoundTrip})
	}
	var violation error
	if detector.typicalRoundTrip > 2*shortRoundTrip {
		violation = fmt.Errorf("the store reports %v, although two peers answer in %v", detector.typicalRoundTrip, shortRoundTrip)
	}
	knownissue.ExpectFailure(t, violation)
}
