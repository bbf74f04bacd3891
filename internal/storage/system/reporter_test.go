package system

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// exchangeReports runs one period of reports, and acknowledges them.
func (r *testReporter) exchangeReports() (reports []*wire.StoreReport) {
	for range reportTicks {
		r.runTicks(1)
		sent, _ := take(&r.sent, (*wire.Message).GetStoreReport)
		for _, report := range sent {
			r.ReceiveAck(&wire.ReportAck{ReportId: report.Id})
		}
		reports = append(reports, sent...)
	}
	return reports
}

// Reports and acknowledgements are lost, repeated and reordered, and the system leader changes.
func TestDirectoryHasExactlyTheEntriesOfEachReportThatItAccepts(t *testing.T) {
	const storeID = 2
	for seed := range uint64(50) {
		random, info := rand.New(rand.NewPCG(seed, 0)), newInfo(3)
		r, d, deltaCount := newReporter(info, storeID), newDirectory(info), 0
		r.replicas = make([]*ReplicaStatus, 10)
		var reports []*wire.StoreReport
		var acks []*wire.ReportAck
		expectedByID := map[uint64]map[uint64]string{}
		drawRecent := func(count int) int { return max(0, count-1-max(0, random.IntN(10)-7)) }
		for range 1000 {
			expected := map[uint64]string{}
			for index, replica := range r.replicas {
				if replica == nil || random.IntN(20) == 0 {
					report := &wire.RegionReport{
						Region: newRegion(uint64(index+1), 1+random.Uint64N(2), 1, 2, 3), LeaderStoreId: storeID * random.Uint64N(2), Term: random.Uint64N(2),
						ByteCount: random.Uint64N(2), WritesPerSecond: float32(random.IntN(2)), IsChanging: random.IntN(8) == 0, IsPinned: random.IntN(8) == 0,
					}
					replica = &ReplicaStatus{RegionID: report.Region.Id, Report: report, IsLeaderless: report.LeaderStoreId == 0 && random.IntN(2) == 0}
					r.replicas[index], r.state.IsChanged = replica, true
				}
				if replica.IsLeaderless || replica.Report.LeaderStoreId != 0 {
					expected[replica.RegionID] = replica.Report.String()
				}
			}
			if random.IntN(100) == 0 {
				r.state.Info = r.state.Info.CloneVT()
				r.state.Info.SystemTerm++
				d = newDirectory(r.state.Info)
			}
			r.runTicks(1)
			sent, _ := take(&r.sent, (*wire.Message).GetStoreReport)
			for _, report := range sent {
				reports, expectedByID[report.Id] = append(reports, report), expected
			}
			if report := reports[drawRecent(len(reports))]; d.ReceiveReport("", report, d.now) {
				actual := map[uint64]string{}
				for regionID, entry := range d.reports[storeID].entries {
					actual[regionID] = entry.String()
				}
				require.Equal(t, expectedByID[report.Id], actual, "seed %d", seed)
				acks, deltaCount = append(acks, &wire.ReportAck{ReportId: report.Id}), deltaCount+int(min(report.BaseId, 1))
			}
			r.ReceiveAck(acks[drawRecent(len(acks))])
		}
		require.Greater(t, deltaCount, 50)
	}
}

func TestReportsAreUnmonitoredAndEmptyWhileTheyAreAcknowledged(t *testing.T) {
	r := newReporter(newInfo(3), 2)
	r.replicas = []*ReplicaStatus{{RegionID: 2, Report: &wire.RegionReport{Region: newRegion(2, 1, 1, 2, 3), LeaderStoreId: 2}}}
	require.Len(t, r.exchangeReports()[0].Regions, 1)
	r.sentUnmonitored = nil
	reports := r.exchangeReports()
	require.Len(t, reports, 1)
	require.Empty(t, reports[0].Regions)
	require.Len(t, r.sentUnmonitored, 1)
	require.Empty(t, r.monitoredAddresses)

	r.runTicks(2 * reportTicks)
	require.Contains(t, r.monitoredAddresses, getAddress(1))
	require.Len(t, r.sent[len(r.sent)-1].GetStoreReport().Regions, 1, "its base may be lost")
	require.Len(t, r.sentUnmonitored, 2)
	_, addresses := take(&r.sent, (*wire.Message).GetClusterInfoRequest)
	require.Subset(t, addresses, []string{getAddress(1), getAddress(3)}, "another voter may lead now")
}

// Every replica changes with each tick at first, and each acknowledgement takes a second.
func TestReportsOfManyReplicasAreBoundedAndConvergeBesideASlowLeader(t *testing.T) {
	const replicaCount, ackDelayTicks = 5 * maxReportEntryCount, 10
	info := newInfo(3)
	r, d := newReporter(info, 2), newDirectory(info)
	r.replicas = make([]*ReplicaStatus, replicaCount)
	acksByTick, reportCount := map[int]*wire.ReportAck{}, 0
	const lastChangeTick, tickCount = 20, 60
	for tick := range tickCount {
		r.state.IsChanged = tick <= lastChangeTick
		if r.state.IsChanged {
			for index := range r.replicas {
				report := &wire.RegionReport{Region: newRegion(uint64(index+2), 1, 1, 2, 3), LeaderStoreId: 2, Term: uint64(tick)}
				r.replicas[index] = &ReplicaStatus{RegionID: report.Region.Id, Report: report, NeedsAudit: true}
			}
		}
		if ack := acksByTick[tick]; ack != nil {
			r.ReceiveAck(ack)
		}
		r.runTicks(1)
		sent, _ := take(&r.sent, (*wire.Message).GetStoreReport)
		for _, report := range sent {
			require.LessOrEqual(t, max(len(report.Regions), len(report.AuditedReplicas)), maxReportEntryCount)
			require.True(t, d.ReceiveReport("", report, d.now))
			acksByTick[tick+ackDelayTicks] = &wire.ReportAck{ReportId: report.Id}
			reportCount++
		}
	}
	require.LessOrEqual(t, reportCount, 1+tickCount/reportTicks)
	require.Len(t, d.reports[2].entries, replicaCount)
	for _, entry := range d.reports[2].entries {
		require.EqualValues(t, lastChangeTick, entry.Term)
	}
}

func TestStoreJoinsOnceItKnowsTheClusterAndItsDiskIsVerified(t *testing.T) {
	r := newReporter(&wire.ClusterInfo{}, 4)
	r.JoinAddresses, r.state.IsDiskVerified = []string{"a", "b", "c", "d", "e"}, false
	askedCounts := map[string]int{}
	for range 5 {
		r.runTicks(1)
		_, addresses := take(&r.sent, (*wire.Message).GetClusterInfoRequest)
		for _, address := range slices.DeleteFunc(addresses, func(address string) bool { return address == "" }) {
			askedCounts[address]++
		}
	}
	require.Equal(t, map[string]int{"a": 5 + joinSampleSize, "b": joinSampleSize, "c": joinSampleSize, "d": joinSampleSize, "e": joinSampleSize}, askedCounts)

	isJoining := func(info *wire.ClusterInfo) bool {
		r.state.Info = info
		r.runTicks(1)
		requests, _ := take(&r.sent, (*wire.Message).GetSystemRequest)
		return len(requests) == 1 && requests[0].GetJoin() == r.Record
	}
	require.False(t, isJoining(newInfo(3)))
	r.state.IsDiskVerified = true
	require.True(t, isJoining(newInfo(3)))
	require.False(t, isJoining(newInfo(4)))
	for _, record := range []*wire.StoreRecord{{Address: "former"}, {Address: getAddress(4), Zone: "former"}, {Address: getAddress(4), State: wire.StoreRecord_REPLACED}} {
		info := newInfo(4)
		info.Stores[3], record.Id = record, 4
		require.True(t, isJoining(info), "%v", record)
	}
}

func TestEveryReplicaIsAuditedRoundRobinAndASuspectOneAlways(t *testing.T) {
	const replicaCount = 1000
	r := newReporter(newInfo(3), 2)
	for regionID := range uint64(replicaCount) {
		r.replicas = append(r.replicas, &ReplicaStatus{RegionID: regionID + 2, NeedsAudit: regionID == 10, IsLeaderless: regionID == 20})
	}
	auditCounts, reportCount := map[uint64]int{}, 0
	for range replicaCount/maxAuditSampleSize + 1 {
		for _, report := range r.exchangeReports() {
			require.LessOrEqual(t, len(report.AuditedReplicas), maxAuditSampleSize+2)
			for _, name := range report.AuditedReplicas {
				auditCounts[name.RegionId]++
			}
			reportCount++
		}
	}
	require.Len(t, auditCounts, replicaCount)
	require.Equal(t, []int{reportCount, reportCount}, []int{auditCounts[12], auditCounts[22]})
}

func TestOnlyTheOldestHoldsAreListed(t *testing.T) {
	replicas := []*ReplicaStatus{{}}
	for _, bound := range rand.New(rand.NewPCG(1, 1)).Perm(3 * MaxHoldCount) {
		replicas = append(replicas, &ReplicaStatus{Hold: &wire.FrontierHold{Bound: kv.Timestamp(bound)}})
	}
	holds := ListHolds(replicas)
	require.Len(t, holds, MaxHoldCount)
	for index, hold := range holds {
		require.EqualValues(t, index, hold.Bound)
	}
}
