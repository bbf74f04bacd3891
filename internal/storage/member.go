package storage

import (
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/system"
)

const (
	// maxControlMailboxLength bounds the messages that wait for the member, and for the directory.
	maxControlMailboxLength = 1 << 14
	// An update of the routes visits every replica, and sends every route. After a burst of routeBurst, updates are therefore
	// spaced to visit at most maxRouteRate replicas a second.
	maxRouteRate = 50_000
	routeBurst   = time.Second
	// allocationTimeout is how long the store remembers a request for region ids.
	allocationTimeout = 5 * time.Second
)

// member is the store as a member of its cluster: it learns the cluster's description, reports to the system leader, and
// tells servers which regions it leads. It is an actor like a region.
type member struct {
	*actor.Environment
	regions *actor.Table
	outbox  *outbox
	info    *atomic.Pointer[wire.ClusterInfo]
	mailbox *batch.Mailbox[func()]

	checkAddress func(storeID uint64) error // or nil

	isDiskFull, hasUnreportedChange, haveRoutesChanged atomic.Bool
	diskSpace                                          atomic.Pointer[wire.DiskSpace]

	seeds          seedCheck
	founderAddress atomic.Pointer[string] // see wire.ClusterInfo

	// Only the mailbox's handler uses the fields below.
	disk        *disk.Disk
	versions    versionGuard
	reporter    system.Reporter
	routes      system.RoutePublisher
	routeTime   time.Duration         // until which the updates so far have used maxRouteRate
	allocations map[uint64]allocation // by request id
}

type allocation struct {
	expiry time.Duration
	onDone func(firstID uint64)
}

func newMember(environment *actor.Environment, config Config, regions *actor.Table, o *outbox, info *atomic.Pointer[wire.ClusterInfo], identity *peer.Identity) *member {
	storeID := environment.Peers.GetStoreID()
	m := &member{
		Environment: environment, regions: regions, outbox: o, info: info, disk: disk.New(config.Engine), allocations: map[uint64]allocation{},
		checkAddress: config.CheckAddress, versions: newVersionGuard(config, identity),
		routes: system.RoutePublisher{Send: o.queue, Routes: &wire.Routes{BootId: identity.GetBootID(), StoreId: storeID}},
		reporter: system.Reporter{
			Record: &wire.StoreRecord{Id: storeID, Address: config.Address, Zone: config.Zone}, JoinAddresses: config.JoinAddresses,
			FindAddress: environment.Peers.FindAddress, Random: config.Host, Send: o.queue, SendUnmonitored: o.sendUnmonitored,
			Monitor: func(address string) {
				if address != config.Address {
					config.Mesh.Send(address)
				}
			},
		},
	}
	m.startSeedCheck(config.JoinAddresses)
	m.mailbox = batch.NewMailbox(m.Pool, func(calls []func()) {
		if err := m.processBatch(calls); err != nil {
			m.Fail(err)
		}
	})
	return m
}

func (m *member) processBatch(calls []func()) (err error) {
	defer disk.Recover(&err)
	for _, call := range calls {
		call()
	}
	m.updateRoutes()
	m.disk.Flush()
	return nil
}

// updateRoutes leaves a change to a later tick if it would exceed maxRouteRate.
func (m *member) updateRoutes() {
	now := m.Host.Now()
	if now < m.routeTime || !m.haveRoutesChanged.Load() {
		return
	}
	m.haveRoutesChanged.Store(false)
	replicas := m.regions.ListReplicas()
	m.routeTime = max(m.routeTime, now-routeBurst) + time.Duration(len(replicas))*time.Second/maxRouteRate
	m.routes.Update(replicas)
}

func (m *member) observePlacementChange() {
	m.hasUnreportedChange.Store(true)
	if !m.haveRoutesChanged.Swap(true) {
		m.mailbox.Wake()
	}
}

func (m *member) tick() {
	m.mailbox.PostUnlessFull(func() {
		now := m.Host.Now()
		maps.DeleteFunc(m.allocations, func(_ uint64, pending allocation) bool { return pending.expiry < now })
		m.routes.ExpireWatchers(now)
		if m.tickSeedCheck(now); m.info.Load().ClusterId == 0 || m.seeds.isUnconfirmed.Load() {
			return
		}
		if err := m.checkReplacedStore(); err != nil {
			m.Fail(err)
			return
		}
		m.reporter.Tick(system.StoreState{
			Info: m.info.Load(), OracleAddress: m.OracleClient.GetLeaderAddress(), Timestamp: m.Clock.GetTimestamp(),
			IsDiskVerified: m.Peers.IsDiskVerified(), IsShedding: m.Peers.IsShedding(), IsDiskFull: m.isDiskFull.Load(), DiskSpace: m.diskSpace.Load(),
			RoundTrip: m.Peers.GetTypicalRoundTrip(),
			IsChanged: m.hasUnreportedChange.Swap(false), ListReplicas: m.regions.ListReplicas, IsRecovering: m.Peers.RecoveringReplicaCount.Load() > 0,
			Versions: m.versions.getVersions(),
		})
	}, maxControlMailboxLength)
}

// checkReplacedStore precedes a replaced store's request to join again, which would replace its successor.
func (m *member) checkReplacedStore() (err error) {
	if storeID := m.Peers.GetStoreID(); m.checkAddress != nil && m.info.Load().FindStore(storeID).GetState() == wire.StoreRecord_REPLACED {
		m.mailbox.RunBlocking(func() { err = m.checkAddress(storeID) })
	}
	return err
}

func (m *member) receive(to wire.Requester, message *wire.Message) {
	m.mailbox.PostUnlessFull(func() {
		switch body := message.Body.(type) {
		case *wire.Message_ClusterInfo:
			m.receiveClusterInfo(to, body.ClusterInfo)
		case *wire.Message_PeerBatch:
			m.observeFormerPeer(to.Address)
		case *wire.Message_Bootstrap:
			m.Reply(to, wire.NewDone(0, m.bootstrap(body.Bootstrap)))
		case *wire.Message_Done:
			if pending, isPending := m.allocations[to.RequestID]; isPending {
				delete(m.allocations, to.RequestID)
				pending.onDone(body.Done.GetValue())
			}
		case *wire.Message_WatchRoutes:
			m.routes.Watch(to.Address, body.WatchRoutes, m.Host.Now())
		case *wire.Message_ReportAck:
			m.Clock.ObserveStamp(body.ReportAck.GetNewest())
			m.reporter.ReceiveAck(body.ReportAck)
			m.regions.SetPlacementRegionBytes(body.ReportAck.GetMaxRegionBytes())
		}
	}, maxControlMailboxLength)
}

func (m *member) allocateRegionIDs(count int, onDone func(firstID uint64)) {
	m.mailbox.Post(func() {
		requestID, request := m.outbox.newRequestID(), &wire.SystemRequest{Change: &wire.SystemRequest_AllocateRegionIds{AllocateRegionIds: uint32(count)}}
		m.allocations[requestID] = allocation{m.Host.Now() + allocationTimeout, onDone}
		m.Send(m.info.Load().SystemLeaderAddress, &wire.Message{RequestId: requestID, Body: &wire.Message_SystemRequest{SystemRequest: request}})
	})
}

// announceClusterInfo tells every store of a new leader or a change. A store that misses it gets it in answer to its next
// report.
func (m *member) announceClusterInfo(info *wire.ClusterInfo) {
	m.mailbox.Post(func() {
		m.adoptClusterInfo(info)
		for _, store := range info.Stores {
			if store.Address != m.Address && store.State != wire.StoreRecord_REPLACED {
				m.Send(store.Address, &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: info}})
			}
		}
	})
}

func (m *member) adoptClusterInfo(info *wire.ClusterInfo) {
	old := m.info.Load()
	if info.GetClusterId() == 0 || old.ClusterId != 0 && info.ClusterId != old.ClusterId || !info.IsNewer(old) {
		return
	}
	// A store counts as replaced once another has had its address. It then joins again in the state that it had, unless
	// the system leader has a record of that state.
	if own := old.FindStore(m.reporter.Record.Id); own != nil && own.State != wire.StoreRecord_REPLACED {
		m.reporter.Record = m.reporter.Record.CloneVT()
		m.reporter.Record.State = own.State
	}
	m.disk.Put(keys.ClusterInfo, format.NewClusterInfo(info))
	m.versions.identity.RequireVersion(m.disk, clusterversion.Decode(info.RequiredVersion))
	store := m.disk.Flush()
	// No replica may become durable before the store's cluster does, and no report may name a required version before that is durable.
	if old.ClusterId == 0 || info.RequiredVersion > old.RequiredVersion {
		m.mailbox.RunBlocking(func() { disk.Check(store.Sync()) })
		m.versions.refuseOlderProcesses()
	} else {
		// The next start needs the addresses and voters of info. A slow disk must not delay the switch to a new system leader.
		m.Tasks.Go(func() {
			if err := store.Sync(); err != nil {
				m.Fail(fmt.Errorf("sync version %d of the cluster's description: %w", info.Version, err))
			}
		})
	}
	if old.ClusterId != 0 && info.GetClusterVersion() > old.GetClusterVersion() {
		m.Logger.Info("the cluster version has risen", "cluster_version", info.GetClusterVersion())
	}
	m.info.Store(info)
	m.OracleClient.SetClusterInfo(info)
	m.Peers.SetClusterInfo(info)
	m.routes.Broadcast(info)
}

// bootstrap creates the system region and one region for all keys, each with this store as its only
// replica. Placement adds the others before the oracle issues its first timestamp.
func (m *member) bootstrap(request *wire.Bootstrap) *wire.Failure {
	if clusterID := m.info.Load().ClusterId; clusterID != 0 {
		return wire.NewFailure(wire.Failure_INVALID, "store at %s already belongs to cluster %016x", m.Address, clusterID)
	}
	if factor := request.GetReplicationFactor(); factor != 1 && factor != 3 && factor != 5 {
		return wire.NewFailure(wire.Failure_INVALID, "replication factor is %d; it must be 1, 3 or 5", factor)
	}
	record := m.reporter.Record
	newRegion := func(id uint64, span kv.Span) *wire.Region {
		return &wire.Region{Id: id, Start: span.Start, End: span.End, Generation: 1, Replicas: []*wire.Replica{{Id: 1, StoreId: record.Id}}, NextReplicaId: 2}
	}
	systemRegion := region.New(newRegion(wire.SystemRegionID, kv.Span{}), &format.SystemState{
		ClusterId: m.Host.Uint64() | 1, ReplicationFactor: request.ReplicationFactor, Version: 1,
		NextRegionId: wire.SystemRegionID + 2, Stores: []*format.StoreRecord{format.NewStoreRecord(record)},
		ActiveVersion: uint32(m.versions.maxVersion), RequiredVersion: uint32(m.versions.maxVersion),
	})
	info := systemRegion.NewClusterInfo(region.InitialTerm, m.Address)
	m.disk.Put(keys.ClusterInfo, format.NewClusterInfo(info)) // in one batch with the regions
	m.regions.CreateRegions(m.disk, []*region.State{systemRegion, region.New(newRegion(wire.SystemRegionID+1, kv.KeySpace), nil)})
	m.adoptClusterInfo(info)
	m.Logger.Info("cluster created", "cluster", formatID(info.ClusterId), "replication_factor", request.ReplicationFactor)
	return nil
}
