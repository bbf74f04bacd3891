package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

func TestStatusHasTheNewestDescriptorAndThenTheNewestLeader(t *testing.T) {
	d := newDirectory(newInfo(4))
	requireBest := func(expectedGeneration, expectedLeaderID uint64) {
		t.Helper()
		best := d.listRegions()[0]
		require.Equal(t, []uint64{expectedGeneration, expectedLeaderID}, []uint64{best.Region.Generation, best.LeaderStoreId})
	}
	d.report(1, &wire.RegionReport{Region: newRegion(2, 1, 1, 2, 3), Term: 9})
	d.report(2, &wire.RegionReport{Region: newRegion(2, 1, 1, 2, 3), Term: 4, LeaderStoreId: 2})
	d.report(3, &wire.RegionReport{Region: newRegion(2, 1, 1, 2, 3), Term: 3, LeaderStoreId: 3})
	requireBest(1, 2)
	d.report(4, &wire.RegionReport{Region: newRegion(2, 2, 1, 2, 3, 4), Term: 5, LeaderStoreId: 4})
	requireBest(2, 4)

	d.now += reportTimeout + 1
	d.report(2, &wire.RegionReport{Region: newRegion(2, 1, 1, 2, 3), Term: 4, LeaderStoreId: 2})
	requireBest(2, 0)
}

func TestReportOfAnUnknownStoreOrWithoutADescriptorIsIgnored(t *testing.T) {
	d := newDirectory(newInfo(3))
	require.False(t, d.report(4))
	for _, region := range []*wire.Region{nil, newRegion(0, 1, 1), newRegion(2, 0, 1), newRegion(2, 1)} {
		require.False(t, d.report(1, &wire.RegionReport{Region: region}))
	}
	require.Empty(t, d.reports)
}

func TestStoreWithAnOutdatedDescriptionGetsTheNewest(t *testing.T) {
	d := newDirectory(newInfo(3))
	d.report(2)
	d.ReceiveReport("outdated", &wire.StoreReport{StoreId: 3, InfoTerm: d.Info.SystemTerm - 1, InfoVersion: d.Info.Version + 1}, d.now)
	_, addresses := take(&d.sent, (*wire.Message).GetClusterInfo)
	require.Equal(t, []string{"outdated"}, addresses)
}

func TestOnlyARemovedReplicaGetsANoticeAndOnlyOnceThatIsSettled(t *testing.T) {
	d := newDirectory(newInfo(4))
	isRemoved := func(storeID, regionID, replicaID uint64) bool {
		d.sent = nil
		d.ReceiveReport("", &wire.StoreReport{StoreId: storeID, AuditedReplicas: []*wire.ReplicaName{{RegionId: regionID, ReplicaId: replicaID}}}, d.now)
		notices, _ := take(&d.sent, (*wire.Message).GetRemovalNotice)
		return len(notices) > 0
	}
	d.run(2*time.Second, []*wire.RegionReport{{Region: newRegion(2, 1, 1, 2, 3, 4), LeaderStoreId: 1}}, 1, 2, 3, 4)
	require.False(t, isRemoved(4, 2, 4))
	removed := newRegion(2, 2, 1, 2, 3)
	for _, entry := range []*wire.RegionReport{{Region: removed, LeaderStoreId: 1, IsChanging: true}, {Region: removed}} {
		d.run(2*time.Second, []*wire.RegionReport{entry}, 1, 2, 3, 4)
		require.False(t, isRemoved(4, 2, 4), "the others may not have heard of the removal")
	}
	d.report(1, &wire.RegionReport{Region: removed, LeaderStoreId: 1})
	require.True(t, isRemoved(4, 2, 4))
	require.True(t, isRemoved(3, 2, 1), "an earlier replica on a store that has one")
	require.False(t, isRemoved(3, 2, 3))
	require.False(t, isRemoved(4, 2, 10), "a replica that is newer than the descriptor")
	require.False(t, isRemoved(4, 3, 4), "a region that nobody has reported")
}

func TestRepairWaitsForTheDelayAndGoesToTheLeader(t *testing.T) {
	d, entries := newDirectory(newInfo(4)), []*wire.RegionReport{{Region: newRegion(2, 1, 1, 2, 3), LeaderStoreId: 2}}
	d.run(4*time.Second, entries, 1, 2, 4)
	require.Empty(t, d.sent)
	d.run(2*time.Second, entries, 1, 2, 4)
	operations, addresses := take(&d.sent, (*wire.Message).GetOperation)
	require.ElementsMatch(t, []uint64{1, 2, 4}, operations[0].VoterStoreIds)
	require.Equal(t, getAddress(2), addresses[0])
}

func TestNewDirectoryGivesNoWorkToAStoreThatItHasNeverHeard(t *testing.T) {
	d := newDirectory(newInfo(4))
	var entries []*wire.RegionReport
	for id := uint64(2); id < 30; id++ {
		entries = append(entries, &wire.RegionReport{Region: newRegion(id, 1, 1, 2, 3), LeaderStoreId: 1})
	}
	d.run(4*time.Second, entries, 1, 2, 3)
	operations, _ := take(&d.sent, (*wire.Message).GetOperation)
	require.NotEmpty(t, operations)
	for _, operation := range operations {
		require.NotContains(t, operation.VoterStoreIds, uint64(4))
	}
}

func TestClusterIsFormedOnceEveryRegionHasItsVoters(t *testing.T) {
	info := newInfo(3)
	info.IsFormed = false
	d, system, withLearner := newDirectory(info), &wire.RegionReport{Region: info.SystemRegion, LeaderStoreId: 1}, newRegion(2, 3, 1, 2, 3)
	withLearner.Replicas[2].IsLearner = true
	for index, region := range []*wire.Region{nil, newRegion(2, 2, 1, 2), withLearner, newRegion(2, 4, 1, 2, 3)} {
		d.run(time.Second, []*wire.RegionReport{system, {Region: region, LeaderStoreId: uint64(min(index, 1))}}, 1, 2, 3)
		requests, _ := take(&d.sent, (*wire.Message).GetSystemRequest)
		require.Equal(t, index == 3, slices.ContainsFunc(requests, (*wire.SystemRequest).GetMarkFormed))
	}
}

func TestIdleRegionsArePlannedAtALimitedRate(t *testing.T) {
	const regionCount = 3 * settledPlanRate
	d := newDirectory(newInfo(3))
	for storeID := uint64(1); storeID <= 3; storeID++ {
		var entries []*wire.RegionReport
		for regionID := storeID; regionID <= regionCount; regionID += 3 {
			entries = append(entries, &wire.RegionReport{Region: newRegion(regionID, 1, 1, 2, 3), LeaderStoreId: storeID})
		}
		d.report(storeID, entries...)
	}
	countPlans := func(duration time.Duration, isDiskFull bool) (count int) {
		for endTime := d.now + duration; d.now < endTime; d.now += TickInterval {
			for storeID := uint64(1); storeID <= 3; storeID++ {
				require.True(t, d.ReceiveReport("", &wire.StoreReport{StoreId: storeID, Id: 1, BaseId: 1, IsDiskFull: isDiskFull}, d.now))
			}
			if d.Tick(d.now); d.planTime == d.now {
				count++
			}
		}
		return count
	}
	require.Zero(t, countPlans(reportTimeout, false), "not every store need have reported")
	countPlans(settleDelay, false)
	require.Equal(t, 3, countPlans(9*time.Second, false))
	require.Equal(t, 5, countPlans(time.Second, true))
}

func TestStatusesAreLimitedByTheirRegions(t *testing.T) {
	const regionCount = maxStatusRate / 20
	d, entries := newDirectory(newInfo(3)), []*wire.RegionReport{}
	for regionID := range uint64(regionCount) {
		entries = append(entries, &wire.RegionReport{Region: newRegion(regionID+1, 1, 1, 2, 3)})
	}
	d.report(1, entries...)
	statusCount := 0
	for endTime := d.now + time.Second; d.now < endTime; d.now += time.Millisecond {
		if answer := d.AnswerStatusRequest(0, d.now); answer.GetFailure().GetCode() != wire.Failure_UNAVAILABLE {
			require.Equal(t, entries, answer.GetStatus().Regions)
			statusCount++
		}
	}
	require.InDelta(t, 20, statusCount, 2)
}

func TestLegacyBoundIsLoweredOnceALeaderHasReportedForEveryKey(t *testing.T) {
	d := newDirectory(newInfo(3))
	d.Info.MaxLegacyRequestMillis = 1000
	bounds := [][]byte{kv.KeySpace.Start, []byte("g"), []byte("m"), kv.KeySpace.End}
	var entries []*wire.RegionReport
	for index, millis := range []uint64{10, 30, 0} {
		region := newRegion(uint64(2+index), 1, 1, 2, 3)
		region.Start, region.End = bounds[index], bounds[index+1]
		entries = append(entries, &wire.RegionReport{Region: region, LeaderStoreId: 1, MaxLegacyRequestMillis: &millis})
	}
	d.run(4*time.Second, []*wire.RegionReport{entries[0], entries[2]}, 1, 2, 3)
	requests, _ := take(&d.sent, (*wire.Message).GetSystemRequest)
	require.Empty(t, requests)
	d.run(time.Second, entries, 1, 2, 3)
	requests, _ = take(&d.sent, (*wire.Message).GetSystemRequest)
	require.NotEmpty(t, requests)

	state := region.New(newRegion(wire.SystemRegionID, 1, 1, 2, 3), &format.SystemState{IsFormed: true})
	state.Applied.MaxLegacyRequestMillis = d.Info.MaxLegacyRequestMillis
	previous := state.NewClusterInfo(1, "")
	require.Nil(t, state.ApplySystem(format.NewSystemChange(requests[0])))
	require.True(t, state.NewClusterInfo(1, "").IsNewer(previous))
	require.EqualValues(t, 30, state.NewClusterInfo(1, "").MaxLegacyRequestMillis)
}

func TestAbsorbedRegionLeavesTheStatusAndItsReplicasGetANotice(t *testing.T) {
	source, merged := newRegion(3, 5, 1, 2, 3), newRegion(2, 6, 1, 2, 3)
	merged.End = source.End
	isAbsorbed := func(d *testDirectory, generation uint64) bool {
		d.sent = nil
		name := &wire.ReplicaName{RegionId: source.Id, ReplicaId: 3, Start: source.Start, Generation: generation}
		d.ReceiveReport("", &wire.StoreReport{StoreId: 3, AuditedReplicas: []*wire.ReplicaName{name}}, d.now)
		notices, _ := take(&d.sent, (*wire.Message).GetRemovalNotice)
		return len(notices) > 0 && slices.Equal(notices[0].AbsorbedRegionIds, []uint64{source.Id})
	}
	d := newDirectory(newInfo(3))
	d.report(1, &wire.RegionReport{Region: merged, LeaderStoreId: 1})
	require.Len(t, d.listRegions(), 1)
	require.True(t, isAbsorbed(d, source.Generation))
	require.False(t, isAbsorbed(d, merged.Generation+1), "a later split may have created it")
	d.report(2, &wire.RegionReport{Region: source, LeaderStoreId: 2})
	require.Len(t, d.listRegions(), 1)
}
