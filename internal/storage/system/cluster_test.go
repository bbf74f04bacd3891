package system

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/placement"
)

// outbox collects what a state machine sends.
type outbox []sentMessage

type sentMessage struct {
	address string
	*wire.Message
}

func (o *outbox) send(address string, message *wire.Message) {
	*o = append(*o, sentMessage{address, message})
}

// take empties the outbox, and returns the bodies of one type with their addresses.
func take[Body any](o *outbox, getBody func(*wire.Message) *Body) (bodies []*Body, addresses []string) {
	for _, sent := range *o {
		if body := getBody(sent.Message); body != nil {
			bodies, addresses = append(bodies, body), append(addresses, sent.address)
		}
	}
	*o = nil
	return bodies, addresses
}

func getAddress(storeID uint64) string { return fmt.Sprint("store", storeID) }

// newInfo describes a formed cluster that store 1 leads.
func newInfo(storeCount uint64) *wire.ClusterInfo {
	info := &wire.ClusterInfo{
		ClusterId: 1, SystemTerm: 2, Version: 1, SystemLeaderAddress: getAddress(1), ReplicationFactor: 3, IsFormed: true,
		SystemRegion: newRegion(wire.SystemRegionID, 1, 1, 2, 3),
	}
	for id := uint64(1); id <= storeCount; id++ {
		info.Stores = append(info.Stores, &wire.StoreRecord{Id: id, Address: getAddress(id)})
	}
	return info
}

// newRegion returns a region whose keys ascend with its id, and whose replicas have the ids of their stores.
func newRegion(id, generation uint64, storeIDs ...uint64) *wire.Region {
	region := &wire.Region{Id: id, Start: fmt.Appendf(nil, "%05d", id), End: fmt.Appendf(nil, "%05d", id+1), Generation: generation, NextReplicaId: 10}
	for _, storeID := range storeIDs {
		region.Replicas = append(region.Replicas, &wire.Replica{Id: storeID, StoreId: storeID})
	}
	return region
}

type testReporter struct {
	Reporter
	state                 StoreState
	replicas              []*ReplicaStatus
	sent, sentUnmonitored outbox
	monitoredAddresses    []string
}

func newReporter(info *wire.ClusterInfo, storeID uint64) *testReporter {
	r := &testReporter{}
	r.Reporter = Reporter{
		Record: &wire.StoreRecord{Id: storeID, Address: getAddress(storeID)}, Random: rand.NewPCG(storeID, 0), Send: r.sent.send,
		SendUnmonitored: func(address string, message *wire.Message) {
			r.sent.send(address, message)
			r.sentUnmonitored.send(address, message)
		},
		FindAddress: getAddress,
		Monitor:     func(address string) { r.monitoredAddresses = append(r.monitoredAddresses, address) },
	}
	r.state = StoreState{Info: info, OracleAddress: info.SystemLeaderAddress, IsDiskVerified: true, ListReplicas: func() []*ReplicaStatus { return r.replicas }}
	return r
}

func (r *testReporter) runTicks(count int) {
	for range count {
		r.Tick(r.state)
		r.state.IsChanged = false
	}
}

type testDirectory struct {
	*Directory
	sent outbox
	now  time.Duration
}

func newDirectory(info *wire.ClusterInfo) *testDirectory {
	d := &testDirectory{now: time.Hour}
	d.Directory = NewDirectory(info, placement.Options{RepairDelay: 5 * time.Second}, d.sent.send, d.now)
	return d
}

func (d *testDirectory) report(storeID uint64, entries ...*wire.RegionReport) bool {
	report := &wire.StoreReport{StoreId: storeID, Id: 1, InfoTerm: d.Info.SystemTerm, InfoVersion: d.Info.Version, Regions: entries}
	return d.ReceiveReport(getAddress(storeID), report, d.now)
}

// run ticks for duration, while each of storeIDs reports the entries that it leads.
func (d *testDirectory) run(duration time.Duration, entries []*wire.RegionReport, storeIDs ...uint64) {
	for endTime := d.now + duration; d.now < endTime; d.now += TickInterval {
		for _, storeID := range storeIDs {
			var led []*wire.RegionReport
			for _, entry := range entries {
				if entry.LeaderStoreId == storeID {
					led = append(led, entry)
				}
			}
			d.report(storeID, led...)
		}
		d.Tick(d.now)
	}
}

func (d *testDirectory) listRegions() []*wire.RegionReport {
	return d.AnswerStatusRequest(0, d.now).GetStatus().Regions
}
