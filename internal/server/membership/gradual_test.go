package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServerShedsLoadInProportionOnlyIfItsNewWorkAloneWaits(t *testing.T) {
	const clientCount, duration = 100, 5 * time.Second
	for name, test := range map[string]struct {
		admissionDelay, overloadDuration time.Duration
		peers                            []Lease
		expectedCount                    int
	}{
		"long wait":       {2 * time.Second, duration, []Lease{{}, {}, {WasOverloaded: true}}, 27},
		"short wait":      {400 * time.Millisecond, duration, []Lease{{}}, 10},
		"spare capacity":  {maxSpareDelay, duration, []Lease{{}}, 0},
		"one stall":       {2 * time.Second, 1500 * time.Millisecond, []Lease{{}}, 0},
		"common overload": {2 * time.Second, duration, []Lease{{ConnectionCount: 50}, {WasLate: true}, {WasOverloaded: true}}, 0},
		"an idle server":  {2 * time.Second, duration, []Lease{{ConnectionCount: 25}, {WasLate: true}, {WasOverloaded: true}}, 27},
		"no peer":         {2 * time.Second, duration, nil, 0},
	} {
		b, view := new(Balancer), &View{Leases: test.peers, ReadTime: 1}
		getSample := func(elapsed time.Duration) Sample {
			if elapsed > test.overloadDuration {
				return Sample{ConnectionCount: clientCount}
			}
			return Sample{LoadDelay: test.admissionDelay, AdmissionDelay: test.admissionDelay, ConnectionCount: clientCount}
		}
		askedCount, _ := runBalancer(b, duration, view, true, getSample)
		require.Equal(t, test.expectedCount, askedCount, name)
		plan := b.Plan(duration+SampleInterval, getSample(duration), view)
		require.Equal(t, askedCount > 0, plan.IsAvoided, name)
		require.Zero(t, plan.MaxTargetDelay, "%s: a target needs room", name)
		require.False(t, b.IsImpaired(duration), name)
	}
}

func newQueueingView(delayMillis ...time.Duration) *View {
	view := &View{ReadTime: 1}
	for _, delay := range delayMillis {
		view.Leases = append(view.Leases, Lease{QueueingDelay: new(delay * time.Millisecond)})
	}
	return view
}

func TestOnlyAServerThatStaysSlowerThanMostOthersShedsAllClients(t *testing.T) {
	const duration, slowDelay = 25 * time.Second, 30 * time.Millisecond
	withDegraded := newQueueingView(3, 4, 20)
	withDegraded.Leases[2].IsDegraded = true
	for name, test := range map[string]struct {
		view                       *View
		slowDuration               time.Duration
		clientCount, expectedCount int
	}{
		"degraded":             {newQueueingView(3, 4, 20), duration, 100, 0},
		"another is slower":    {newQueueingView(3, 4, 40), duration, 100, 100},
		"another is degraded":  {withDegraded, duration, 100, 100},
		"the second of twenty": {newQueueingView(append(make([]time.Duration, 18), 40)...), duration, 100, 0},
		"short delay":          {newQueueingView(3, 4, 20), 2 * time.Second, 100, 100},
		"most others are slow": {newQueueingView(3, 7, 20), duration, 100, 100},
		"few clients":          {newQueueingView(3), duration, minSheddingCount - 1, minSheddingCount - 1},
		"old peers":            {&View{Leases: []Lease{{}}, ReadTime: 1}, duration, 100, 100},
	} {
		_, remainingCount := runBalancer(new(Balancer), duration, test.view, true, func(elapsed time.Duration) Sample {
			if elapsed > test.slowDuration {
				return Sample{ConnectionCount: test.clientCount}
			}
			return Sample{QueueingDelay: slowDelay, ConnectionCount: test.clientCount}
		})
		require.Equal(t, test.expectedCount, remainingCount, name)
	}
}

func TestDegradedServerShedsSlowlyAndIsAvoidedUntilItIsAsFastAsTheOthers(t *testing.T) {
	b, view, now := new(Balancer), newQueueingView(3, 3), time.Duration(0)
	runFor := func(duration time.Duration, sample Sample) (askedCount int, isAvoided bool) {
		for endTime := now + duration; now < endTime; {
			now += SampleInterval
			plan := b.Plan(now, sample, view)
			require.Zero(t, plan.MaxTargetDelay, "a target needs room")
			askedCount, isAvoided = askedCount+plan.MoveCount, plan.IsAvoided
		}
		require.Equal(t, isAvoided, b.IsImpaired(now))
		return askedCount, isAvoided
	}
	slow := Sample{QueueingDelay: 30 * time.Millisecond, ConnectionCount: 100}
	runFor(10*time.Second, slow)
	askedCount, _ := runFor(2*time.Second, slow)
	require.Equal(t, 10, askedCount)
	_, isAvoided := runFor(time.Hour, Sample{QueueingDelay: 12 * time.Millisecond})
	require.True(t, isAvoided, "it is faster only because it is idle")
	_, isAvoided = runFor(10*time.Second, Sample{QueueingDelay: 3 * time.Millisecond})
	require.False(t, isAvoided)
}
