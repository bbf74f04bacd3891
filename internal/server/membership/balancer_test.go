package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// runBalancer returns how many clients were asked to move in duration, and how many remain. Those asked leave if canLeave.
func runBalancer(b *Balancer, duration time.Duration, view *View, canLeave bool, getSample func(elapsed time.Duration) Sample) (askedCount, remainingCount int) {
	remainingCount = getSample(0).ConnectionCount
	for elapsed := SampleInterval; elapsed <= duration; elapsed += SampleInterval {
		sample := getSample(elapsed)
		if view.ReadTime != 0 { // the server keeps reading the same leases
			view.ReadTime = elapsed
		}
		sample.ConnectionCount = remainingCount
		moveCount := min(b.Plan(elapsed, sample, view).MoveCount, remainingCount)
		askedCount += moveCount
		for ; canLeave && moveCount > 0; moveCount-- {
			remainingCount--
			b.RecordDeparture(elapsed)
		}
	}
	return askedCount, remainingCount
}

func stopFeed(elapsed time.Duration) Sample { return Sample{Delay: elapsed, ConnectionCount: 30_000} }

// cutOff is stopFeed for a server that detects after 400 ms that it reaches no voter.
func cutOff(elapsed time.Duration) Sample {
	return Sample{Delay: elapsed, IsInMinority: elapsed >= 400*time.Millisecond, ConnectionCount: 30_000}
}

func TestServerWhoseFeedStopsMovesAllClientsInTimeToResume(t *testing.T) {
	_, remainingCount := runBalancer(new(Balancer), 1500*time.Millisecond, &View{Leases: []Lease{{}}}, true, stopFeed)
	require.Zero(t, remainingCount)
}

func TestServerThatIsCutOffMovesAllClientsWithinASecond(t *testing.T) {
	_, remainingCount := runBalancer(new(Balancer), time.Second, &View{Leases: []Lease{{}}}, true, cutOff)
	require.Zero(t, remainingCount)
}

func TestServerIsAvoidedForAMinuteIfItWasSlowOrCutOffRepeatedly(t *testing.T) {
	for name, test := range map[string]struct {
		faultTimes               []time.Duration
		isInMinority, isImpaired bool
	}{
		"slow":               {[]time.Duration{time.Second}, false, true},
		"cut off once":       {[]time.Duration{time.Second}, true, false},
		"cut off repeatedly": {[]time.Duration{time.Second, leaseRetention}, true, true},
		"cut off rarely":     {[]time.Duration{time.Second, 2 * leaseRetention}, true, false},
	} {
		b, view, now := new(Balancer), &View{Leases: []Lease{{}}}, time.Duration(0)
		for _, now = range test.faultTimes {
			b.Plan(now, Sample{Delay: time.Second, IsInMinority: test.isInMinority}, view)
			b.RecordDeparture(now)
			require.Equal(t, b.IsImpaired(now), b.Plan(now+time.Second, Sample{}, view).IsAvoided, name)
		}
		require.Equal(t, test.isImpaired, b.IsImpaired(now+leaseRetention-1), name)
		require.False(t, b.IsImpaired(now+leaseRetention), name)
	}
}

func TestServerThatIsCutOffMovesItsClientsToServersThatWereLate(t *testing.T) {
	_, remainingCount := runBalancer(new(Balancer), time.Second, &View{Leases: []Lease{{WasLate: true}}}, true, cutOff)
	require.Zero(t, remainingCount)
}

func TestServerOfAnIsolatedZoneMovesAllClientsBeforeItsFeedIsLate(t *testing.T) {
	const detectionTime, feedStopTime = 300 * time.Millisecond, 400 * time.Millisecond
	getSample := func(elapsed time.Duration) Sample {
		return Sample{Delay: max(0, elapsed-feedStopTime), IsInMinority: elapsed >= detectionTime, ConnectionCount: 30_000}
	}
	_, remainingCount := runBalancer(new(Balancer), feedStopTime+LateDelay, &View{Leases: []Lease{{}}}, true, getSample)
	require.Zero(t, remainingCount)
}

func TestServersThatDetectAnOutageOfAllStorageAtDifferentTimesAreNoTargetsForEachOther(t *testing.T) {
	const startTime, endTime, skew = 300 * time.Millisecond, 2 * time.Second, 100 * time.Millisecond
	var first, second Balancer
	view := &View{Leases: []Lease{{}}}
	for now := SampleInterval; now <= endTime+time.Second; now += SampleInterval {
		firstPlan := first.Plan(now, Sample{Delay: now, IsInMinority: now >= startTime && now < endTime}, view)
		secondPlan := second.Plan(now, Sample{Delay: now, IsInMinority: now >= startTime+skew && now < endTime+skew}, view)
		require.Less(t, firstPlan.MaxTargetDelay, secondPlan.Delay, "at %v", now)
		require.Less(t, secondPlan.MaxTargetDelay, firstPlan.Delay, "at %v", now)
	}
}

func TestMinorityDelayStartsFromZeroEachTime(t *testing.T) {
	var b Balancer
	for _, startTime := range []time.Duration{time.Minute, time.Hour} {
		require.Zero(t, b.Plan(startTime, Sample{IsInMinority: true}, &View{}).Delay)
		require.Equal(t, 2*LateDelay, b.Plan(startTime+time.Second, Sample{IsInMinority: true}, &View{}).Delay)
		require.Less(t, b.Plan(startTime+2*time.Second, Sample{}, &View{}).Delay, LateDelay)
	}
}

func TestOutageOfAllStorageCostsOneDialPerSampleAndLeavesNoTrace(t *testing.T) {
	var b Balancer
	view := &View{Leases: []Lease{{}}}
	askedCount, _ := runBalancer(&b, time.Minute, view, false, stopFeed)
	require.LessOrEqual(t, askedCount, int(time.Minute/SampleInterval))
	plan := b.Plan(time.Minute, stopFeed(time.Minute), view)
	require.Zero(t, plan.StreamShare)
	require.Less(t, plan.MaxTargetDelay, plan.Delay, "no server whose feed stopped at the same time qualifies")
	require.Equal(t, Plan{}, b.Plan(time.Minute+MaxDelay, stopFeed(0), view))
}

func TestNobodyMovesWithoutABetterServerOrBecauseOfLoad(t *testing.T) {
	late := Sample{Delay: 2 * time.Second, ConnectionCount: 100}
	for name, test := range map[string]struct {
		sample Sample
		view   View
	}{
		"load":                {Sample{LoadDelay: time.Minute, ConnectionCount: 100}, View{Leases: []Lease{{}}}},
		"no peer":             {late, View{}},
		"late peer":           {late, View{Leases: []Lease{{WasLate: true}}}},
		"most peers are late": {late, View{Leases: []Lease{{WasLate: true}, {WasLate: true}, {}}}},
		"unavailable peer":    {late, View{Leases: []Lease{{IsUnavailable: true}}}},
		"expired lease":       {late, View{Leases: []Lease{{}}, Timestamp: 4e6}},
	} {
		test.view.ReadTime = 1
		askedCount, _ := runBalancer(new(Balancer), time.Minute, &test.view, true, func(time.Duration) Sample { return test.sample })
		require.Zero(t, askedCount, name)
	}
}

func TestMissedSamplesDoNotLowerTheRateOfMoves(t *testing.T) {
	b, view, sample := new(Balancer), &View{Leases: []Lease{{}}}, Sample{Delay: time.Second, ConnectionCount: 1000}
	b.Plan(time.Second, sample, view)
	b.credit = 1000
	require.InDelta(t, 50, b.Plan(time.Second+SampleInterval, sample, view).MoveCount, 1)
	b.credit = 1000
	require.InDelta(t, 500, b.Plan(time.Second+11*SampleInterval, sample, view).MoveCount, 1)
}

func TestServerThatCatchesUpKeepsItsClients(t *testing.T) {
	catchUp := func(elapsed time.Duration) Sample {
		return Sample{Delay: 2*time.Second - elapsed/5, ConnectionCount: 1000}
	}
	askedCount, _ := runBalancer(new(Balancer), 10*time.Second, &View{Leases: []Lease{{}}, ReadTime: 1}, true, catchUp)
	require.Zero(t, askedCount)
}

func TestServerHasNoSpareCapacityForLongerTheLongerItWasLate(t *testing.T) {
	for lateDuration, expected := range map[time.Duration]time.Duration{SampleInterval: 2 * renewalInterval, time.Minute: MaxDelay} {
		var b Balancer
		runBalancer(&b, lateDuration, &View{}, false, func(time.Duration) Sample { return Sample{Delay: time.Second} })
		for offset, wasLate := range map[time.Duration]bool{expected - 1: true, expected: false} {
			require.Equal(t, wasLate, b.DescribeServer(lateDuration+offset).WasLate)
			require.Equal(t, wasLate, b.Plan(lateDuration+offset, Sample{}, &View{}).Delay > maxSpareDelay)
		}
	}
}

func TestOverloadedServerHasNoSpareCapacityWhileItsClientsBackOff(t *testing.T) {
	var b Balancer
	b.Plan(time.Second, Sample{LoadDelay: LateDelay, AdmissionDelay: LateDelay}, &View{})
	require.False(t, b.DescribeServer(time.Second).WasLate)
	require.Greater(t, b.Plan(time.Second+leaseDuration-1, Sample{}, &View{}).Delay, maxSpareDelay)
	require.Zero(t, b.Plan(time.Second+leaseDuration, Sample{}, &View{}).Delay)
}

func TestExcessIsRelativeToTheServersThatCanTakeClients(t *testing.T) {
	for name, test := range map[string]struct {
		ownCount          int
		peer              Lease
		isFull            bool
		expectedMoveCount int
	}{
		"even":             {1000, Lease{URL: "b", ConnectionCount: 1000}, false, 0},
		"few clients":      {100, Lease{URL: "b"}, false, 0},
		"full":             {1250, Lease{URL: "b", ConnectionCount: 750}, true, 0},
		"excess":           {2000, Lease{URL: "b"}, true, 12},
		"impaired peer":    {2000, Lease{URL: "b", IsImpaired: true}, false, 0},
		"one URL for both": {2000, Lease{URL: "a"}, false, 0},
	} {
		plan := (&Balancer{URL: "a", credit: 1000, departureTime: time.Second}).Plan(time.Second, Sample{ConnectionCount: test.ownCount}, &View{Leases: []Lease{test.peer}})
		require.Equal(t, test.isFull, plan.IsAvoided, name)
		require.Equal(t, test.expectedMoveCount, plan.MoveCount, name)
	}
}

func TestLeaseIsRenewedOftenOnlyWhileClientsCouldMove(t *testing.T) {
	require.False(t, (&View{Leases: []Lease{{}}}).needsRenewal(Lease{}, Lease{}))
	require.False(t, (&View{}).needsRenewal(Lease{}, Lease{ConnectionCount: 1}))
	require.True(t, (&View{Leases: []Lease{{ConnectionCount: 1}}}).needsRenewal(Lease{}, Lease{}))
	require.True(t, (&View{Timestamp: 30e6}).needsRenewal(Lease{}, Lease{}))
}

func TestServerThatRecoversLastFromAnOutageIsNotAvoided(t *testing.T) {
	for name, test := range map[string]struct {
		view      View
		isAvoided bool
	}{
		"the leases expired":       {View{Leases: []Lease{{}, {}}, Timestamp: 5e6}, false},
		"the others were late too": {View{Leases: []Lease{{WasLate: true}, {WasLate: true}, {}}}, false},
		"one other has failed":     {View{Leases: []Lease{{Timestamp: 5e6}, {}}, Timestamp: 5e6}, true},
	} {
		var b Balancer
		runBalancer(&b, time.Second, &View{Leases: []Lease{{}}}, true, stopFeed)
		require.Equal(t, test.isAvoided, b.Plan(2*time.Second, Sample{}, &test.view).IsAvoided, name)
		require.Equal(t, test.isAvoided, b.Plan(3*time.Second, Sample{}, &View{Leases: []Lease{{}}}).IsAvoided, name)
	}
}

func TestServerThatIsCutOffWhileTheOthersAreLateStillMovesItsClients(t *testing.T) {
	_, remainingCount := runBalancer(new(Balancer), 2*leaseDuration, &View{Leases: []Lease{{}}, Timestamp: 5e6}, true, stopFeed)
	require.Zero(t, remainingCount)
}

// A server without a backlog admits all mutations of its clients, and the slower servers must push those commits too. The samples
// follow a trace at twice the capacity. See journal/overload.md.
func TestOverloadMovesNoClientToTheOneServerWithoutABacklog(t *testing.T) {
	const duration = time.Second
	backlogged := Sample{LoadDelay: 2 * time.Second, AdmissionDelay: 2 * time.Second, ConnectionCount: 4250}
	view := &View{ReadTime: 1}
	var lastPlan Plan
	for _, sample := range []Sample{backlogged, backlogged, {ConnectionCount: 4250}} {
		other := new(Balancer)
		lastPlan = other.Plan(duration, sample, &View{})
		lease := other.DescribeServer(duration)
		lease.ConnectionCount = sample.ConnectionCount
		view.Leases = append(view.Leases, lease)
	}
	_, remainingCount := runBalancer(new(Balancer), duration, view, lastPlan.GetReportedDelay() == 0, func(elapsed time.Duration) Sample {
		sample := backlogged
		sample.Delay = elapsed * 7 / 10
		return sample
	})
	require.Equal(t, backlogged.ConnectionCount, remainingCount)
}

// The leases show an overload up to two renewals after its start. Until then a late server cannot tell it from its own slowness.
func TestKnownIssueStartOfAnOverloadMovesClients(t *testing.T) {
	askedCount, _ := runBalancer(new(Balancer), time.Second, &View{Leases: []Lease{{}, {}, {}}}, true, func(elapsed time.Duration) Sample {
		return Sample{Delay: elapsed * 7 / 10, LoadDelay: elapsed, AdmissionDelay: elapsed, ConnectionCount: 4250}
	})
	var violation error
	if askedCount > 0 {
		violation = fmt.Errorf("%d clients left before any lease could show the overload", askedCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// A server without CPU samples rarely, and each round of moves waits for the departures of the last.
func TestStarvedServerMovesMostClientsWithinTwoSeconds(t *testing.T) {
	const starvedInterval = 500 * time.Millisecond
	b, remainingCount := new(Balancer), 8500
	for now := starvedInterval; now <= 2*time.Second; now += starvedInterval {
		plan := b.Plan(now, Sample{Delay: now * 3 / 4, ConnectionCount: remainingCount}, &View{Leases: []Lease{{}}, ReadTime: now})
		for range min(plan.MoveCount, remainingCount) {
			remainingCount--
			b.RecordDeparture(now)
		}
	}
	require.LessOrEqual(t, remainingCount, 8500/4, "the server has the CPU for a quarter of its clients")
}

func TestDeparturesCountForMoreWhileSamplesAreMissedButNotAfterOneStall(t *testing.T) {
	for previousInterval, expectedCount := range map[time.Duration]int{SampleInterval: 10 + creditPerDeparture, 4 * SampleInterval: 500} {
		b, view, sample := new(Balancer), &View{Leases: []Lease{{}}}, Sample{Delay: time.Second, ConnectionCount: 1000}
		b.Plan(time.Second-previousInterval, sample, view)
		b.Plan(time.Second, sample, view)
		b.RecordDeparture(time.Second)
		require.Equal(t, expectedCount, b.Plan(time.Second+10*SampleInterval, sample, view).MoveCount)
	}
}

// Each round of moves waits for the departures of the last, and on a slow link those take long.
func TestKnownIssueServerOnASlowLinkMovesItsClientsSlowly(t *testing.T) {
	const clientCount, departureDelay, deadline = 8500, 700 * time.Millisecond, 2 * time.Second
	b, remainingCount, departureCounts := new(Balancer), clientCount, map[time.Duration]int{}
	for now := SampleInterval; now <= deadline; now += SampleInterval {
		for range min(departureCounts[now], remainingCount) {
			remainingCount--
			b.RecordDeparture(now)
		}
		plan := b.Plan(now, Sample{Delay: now, ConnectionCount: remainingCount}, &View{Leases: []Lease{{}}, ReadTime: now})
		departureCounts[now+departureDelay] = plan.MoveCount
	}
	var violation error
	if remainingCount > 0 {
		violation = fmt.Errorf("%d of %d clients remain when pushes are %v late", remainingCount, clientCount, deadline)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestServerOfAReturnedZoneHasRoomSoonIfItsClientsHaveLeft(t *testing.T) {
	const clientCount, healTime, catchUpTime = 100, 12 * time.Second, 14 * time.Second
	for remainingCount, expectedDelay := range map[int]time.Duration{0: 2 * renewalInterval, clientCount: MaxDelay} {
		b, view := new(Balancer), &View{Leases: []Lease{{}}}
		for now := SampleInterval; now < catchUpTime; now += SampleInterval {
			// Its links return one at a time, and the sockets of its former clients then end.
			b.Plan(now, Sample{Delay: now, IsInMinority: now < healTime || now == healTime+time.Second, ConnectionCount: clientCount}, view)
			if now >= healTime {
				b.RecordDeparture(now)
			}
		}
		now := catchUpTime
		for plan := b.Plan(now, Sample{ConnectionCount: remainingCount}, view); plan.IsAvoided || plan.GetReportedDelay() > 0; {
			now += SampleInterval
			plan = b.Plan(now, Sample{ConnectionCount: remainingCount}, view)
		}
		require.InDelta(t, expectedDelay, now-catchUpTime, float64(SampleInterval), "remainingCount is %d", remainingCount)
	}
}
