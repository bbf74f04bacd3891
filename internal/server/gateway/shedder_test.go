package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/testing/knownissue"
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
		"late in two stages": {Delays{Local: lateDelay / 2, Pool: lateDelay / 2}, []bool{true}, 0, 50},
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

func TestMissedSamplesDoNotLowerTheShedRate(t *testing.T) {
	var s shedder
	s.addVerdict(0, true)
	s.addSample(shedInterval, Delays{}, 10_000)
	_, moveCount := s.addSample(5*shedInterval, Delays{Local: lateDelay}, 10_000)
	require.Equal(t, 4*50, moveCount)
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
			if pings.add(sentPing{c, budget.CallerKey{Name: fmt.Sprint(index)}, now}); index%answeredStride == 0 {
				c.lastPongTime.Store(int64(now))
			}
		}
		require.InDelta(t, expectedDelay, pings.measureDelay((pingCount+1)*shedInterval, pingCount), float64(2*shedInterval), answeredStride)
	}
}

func TestServerThatFirstDetectsAStorageOutageIsNotAvoidedAfterIt(t *testing.T) {
	const clientCount = 100
	var s shedder
	s.addVerdict(0, true) // the other server has not detected the outage yet
	_, moveCount := s.addSample(shedInterval, Delays{Local: 1350 * time.Millisecond, IsInMinority: true}, clientCount)
	require.Equal(t, clientCount, moveCount, "the server may be the only one that is cut off")
	require.True(t, s.isAvoided(shedInterval))
	require.True(t, s.isImpaired(shedInterval))

	_, moveCount = s.addSample(time.Second, Delays{Local: time.Second}, clientCount) // the feed resumes later
	require.Zero(t, moveCount)
	require.False(t, s.isAvoided(time.Second))
	require.False(t, s.isImpaired(time.Second))
}

func TestServerInAMinorityPrefersABusyServer(t *testing.T) {
	var own, busy, sameZone shedder
	delay, _ := own.addSample(0, Delays{Local: 300 * time.Millisecond, Pool: time.Millisecond, IsInMinority: true}, 100)
	busy.addSample(0, Delays{Pool: 1200 * time.Millisecond}, 100)
	sameZone.addSample(0, Delays{IsInMinority: true}, 100)
	require.LessOrEqual(t, busy.getReportedDelay(), delay/betterFactor)
	require.Greater(t, sameZone.getReportedDelay(), delay/betterFactor)
}

func TestServerThatRecoversLastFromAStorageOutageIsNotAvoidedAfterIt(t *testing.T) {
	for _, lateDelays := range []Delays{{Local: 5 * time.Second}, {Shared: 5 * time.Second}} {
		var s shedder
		now := 5 * time.Second
		s.addSample(now, Delays{Local: 6 * time.Second, Shared: 5 * time.Second, IsInMinority: true}, 100)
		s.addSample(now+shedInterval, lateDelays, 100)
		s.addVerdict(now+shedInterval, true) // the feed of the other server has resumed
		_, moveCount := s.addSample(now+2*shedInterval, lateDelays, 100)
		require.Positive(t, moveCount)
		require.True(t, s.isAvoided(now+2*shedInterval))

		s.addSample(now+time.Second, Delays{}, 100)
		require.False(t, s.isAvoided(now+time.Second))

		s.addVerdict(2*now, true)
		s.addSample(2*now, Delays{Local: time.Second}, 100)
		s.addSample(2*now+time.Second, Delays{}, 100)
		require.True(t, s.isAvoided(2*now+time.Second), "a later delay may depend on the load")
	}
}

// The clients of a server that is still in a minority move only to one that reports less than maxDelay.
func TestKnownIssueRecoveredServerStillReportsItsOutage(t *testing.T) {
	var s shedder
	for range s.recentDelays {
		s.addSample(0, Delays{IsInMinority: true}, 0)
	}
	for range 2 * samplesPerSecond {
		s.addSample(0, Delays{}, 0)
	}
	var violation error
	if delay := s.getReportedDelay(); delay >= maxDelay {
		violation = fmt.Errorf("the server reports a delay of %v when it has been healthy for 2 s", delay)
	}
	knownissue.ExpectFailure(t, violation)
}

// The first server cannot tell this from being cut off alone, and waiting for the other would delay pushes in that case.
func TestKnownIssueServerThatFirstDetectsAStorageOutageMovesClients(t *testing.T) {
	const feedDelay = 300 * time.Millisecond
	var own, other shedder
	delays := Delays{Local: feedDelay, IsInMinority: true}
	other.addSample(0, Delays{Local: feedDelay}, 100)
	delay, _ := own.addSample(0, delays, 100)
	own.addVerdict(0, other.getReportedDelay() <= delay/betterFactor)
	var violation error
	if _, moveCount := own.addSample(shedInterval, delays, 100); moveCount > 0 {
		violation = fmt.Errorf("%d clients were asked to move, although both feeds are equally late", moveCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// The frontier of one server stops at time 0, as on a slow link to one region, and every probe finds a better server.
func TestKnownIssueSlowServerKeepsClientsBeyondThePushDeadline(t *testing.T) {
	const pushDeadline = 2 * time.Second
	var s shedder
	clientCount := 1000
	for now := time.Duration(0); now <= pushDeadline; now += shedInterval {
		s.addVerdict(now, true)
		_, moveCount := s.addSample(now, Delays{Shared: now}, clientCount)
		clientCount -= moveCount
	}
	var violation error
	if clientCount > 0 {
		violation = fmt.Errorf("%d clients were not asked to move within %v", clientCount, pushDeadline)
	}
	knownissue.ExpectFailure(t, violation)
}
