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

func TestServerThatIsCutOffMovesAllClientsWithinASecond(t *testing.T) {
	var b Balancer
	_, remainingCount := runBalancer(&b, time.Second, &View{Leases: []Lease{{}}}, true, stopFeed)
	require.Zero(t, remainingCount)
	require.True(t, b.IsImpaired(leaseRetention))
	require.False(t, b.IsImpaired(2*leaseRetention))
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
		require.Equal(t, maxMinorityDelay, b.Plan(startTime+time.Second, Sample{IsInMinority: true}, &View{}).Delay)
		require.Zero(t, b.Plan(startTime+2*time.Second, Sample{}, &View{}).Delay)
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
	require.Equal(t, Plan{}, b.Plan(time.Minute+SampleInterval, stopFeed(0), view))
}

func TestNobodyMovesWithoutABetterServerOrBecauseOfLoad(t *testing.T) {
	late := Sample{Delay: 2 * time.Second, ConnectionCount: 100}
	for name, test := range map[string]struct {
		sample Sample
		view   View
	}{
		"load":               {Sample{LoadDelay: time.Minute, ConnectionCount: 100}, View{Leases: []Lease{{}}}},
		"all are busy":       {Sample{Delay: 4 * time.Second, BusyDelay: 2 * time.Second, ConnectionCount: 100}, View{Leases: []Lease{{DelayMillis: 600}}}},
		"peer has a backlog": {Sample{Delay: 4 * time.Second, BusyDelay: 2 * time.Second, ConnectionCount: 100}, View{Leases: []Lease{{DelayMillis: maxLoadDelay.Milliseconds()}}}},
		"no peer":            {late, View{}},
		"late peer":          {late, View{Leases: []Lease{{DelayMillis: 1001}}}},
		"unavailable peer":   {late, View{Leases: []Lease{{IsUnavailable: true}}}},
		"expired lease":      {late, View{Leases: []Lease{{}}, Timestamp: 4e6}},
	} {
		test.view.ReadTime = 1
		askedCount, _ := runBalancer(new(Balancer), time.Minute, &test.view, true, func(time.Duration) Sample { return test.sample })
		require.Zero(t, askedCount, name)
	}
}

func TestMissedSamplesDoNotLowerTheRateOfMoves(t *testing.T) {
	b, view, sample := &Balancer{credit: 1000, departureTime: time.Second}, &View{Leases: []Lease{{}}}, Sample{Delay: 600 * time.Millisecond, ConnectionCount: 1000}
	require.InDelta(t, 40, b.Plan(time.Second, sample, view).MoveCount, 1)
	require.InDelta(t, 400, b.Plan(time.Second+10*SampleInterval, sample, view).MoveCount, 1)
}

func TestLeaseReportsAStallThatHasEnded(t *testing.T) {
	var b Balancer
	b.Plan(time.Second, Sample{Delay: time.Second}, &View{})
	b.Plan(2*time.Second, Sample{}, &View{})
	require.Equal(t, Lease{DelayMillis: 1000, HadOutage: true}, b.StartLease(2*time.Second))
	require.Equal(t, Lease{HadOutage: true}, b.StartLease(3*time.Second))
	b.Plan(5*time.Second, Sample{Delay: time.Second, BusyDelay: time.Second / 2}, &View{})
	require.Equal(t, Lease{DelayMillis: 1000}, b.StartLease(5*time.Second))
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
		"the leases expired":         {View{Leases: []Lease{{}, {}}, Timestamp: 5e6}, false},
		"the others were late too":   {View{Leases: []Lease{{HadOutage: true}, {HadOutage: true}, {}}}, false},
		"its clients made them late": {View{Leases: []Lease{{DelayMillis: 900}}}, true},
		"one other has failed":       {View{Leases: []Lease{{Timestamp: 5e6}, {}}, Timestamp: 5e6}, true},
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

func TestKnownIssueServerThatMissesOneRegionKeepsItsClients(t *testing.T) {
	stopFrontier := func(elapsed time.Duration) Sample { return Sample{LoadDelay: elapsed, ConnectionCount: 1000} }
	_, remainingCount := runBalancer(new(Balancer), time.Minute, &View{Leases: []Lease{{}}, ReadTime: 1}, true, stopFrontier)
	var violation error
	if remainingCount > 0 {
		violation = fmt.Errorf("%d clients stayed for a minute, although another server was timely", remainingCount)
	}
	knownissue.ExpectFailure(t, violation)
}
