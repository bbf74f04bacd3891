package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShedRateGrowsWithDelayAndEvidence(t *testing.T) {
	const clientCount = 10_000
	for name, test := range map[string]struct {
		delays            Delays
		verdicts          []bool
		verdictAge        time.Duration
		expectedMoveCount int
	}{
		"not late":           {Delays{Local: lateDelay - 1}, []bool{true}, 0, 0},
		"late":               {Delays{Local: lateDelay}, []bool{true}, 0, 50},
		"later":              {Delays{Local: lateDelay + 2*shareDoublingDelay}, []bool{true}, 0, 200},
		"stalled":            {Delays{Local: time.Hour}, []bool{true}, 0, clientCount},
		"no other server":    {Delays{Local: time.Hour}, nil, 0, 0},
		"all equally late":   {Delays{Local: time.Hour}, []bool{true, false, false, false, false}, 0, 0},
		"few better servers": {Delays{Local: time.Hour}, []bool{true, false, false, false}, 0, clientCount / 4},
		"expired probe":      {Delays{Local: time.Hour}, []bool{true}, verdictLifetime, 0},
		"brief shared delay": {Delays{Shared: time.Hour}, []bool{true}, 0, 0},
		"only resumes wait":  {Delays{Resume: time.Hour}, []bool{true}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var s shedder
			for _, isBetter := range test.verdicts {
				s.addVerdict(0, isBetter)
			}
			_, moveCount := s.addSample(test.verdictAge, test.delays, clientCount)
			require.Equal(t, test.expectedMoveCount, moveCount)
			require.Equal(t, moveCount > 0, s.isAvoided(impairmentDuration-1))
			require.False(t, s.isAvoided(impairmentDuration))
		})
	}
}

func TestLastingSharedDelayMovesClientsSlowly(t *testing.T) {
	var s shedder
	s.addVerdict(minSharedDuration, true)
	_, moveCount := s.addSample(minSharedDuration, Delays{Shared: time.Hour}, 10_000)
	require.Equal(t, 100, moveCount)
	s.addSample(minSharedDuration, Delays{}, 10_000)
	_, moveCount = s.addSample(minSharedDuration+time.Second, Delays{Shared: time.Hour}, 10_000)
	require.Zero(t, moveCount)
}

func TestReportedDelayOutlastsOnlyStallsThatRecur(t *testing.T) {
	var s shedder
	addSamples := func(count int, delays Delays) time.Duration {
		for range count {
			s.addSample(0, delays, 0)
		}
		return s.getReportedDelay()
	}
	require.Equal(t, maxSharedDelay, addSamples(1, Delays{Resume: time.Hour}), "a server that is busy with resumes takes no more")
	require.Equal(t, time.Second, addSamples(samplesPerSecond-1, Delays{Local: time.Second}))
	require.Equal(t, time.Second, addSamples(peakSampleCount-1, Delays{}))
	require.Zero(t, addSamples(1, Delays{}))
	for range peakSecondCount {
		addSamples(1, Delays{Local: 2 * time.Second})
		addSamples(samplesPerSecond-1, Delays{})
	}
	require.Equal(t, 2*time.Second, addSamples(samplesPerSecond, Delays{}))
	require.Zero(t, addSamples(2*samplesPerSecond, Delays{}))
}

func TestLinkDelayIgnoresAMinorityOfSlowClients(t *testing.T) {
	const pingCount = 100
	for answeredStride, expectedDelay := range map[int]time.Duration{1: 0, 2: shedInterval, 5: (pingCount - 1) * shedInterval} {
		var pings pingLog
		for index := range pingCount {
			c, now := new(connection), time.Duration(1+index)*shedInterval
			if pings.add(c, now); index%answeredStride == 0 {
				c.lastPongTime.Store(int64(now))
			}
		}
		require.InDelta(t, expectedDelay, pings.measureDelay((pingCount+1)*shedInterval), float64(2*shedInterval), answeredStride)
	}
}
