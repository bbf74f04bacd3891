// Package storage is a storage node: the replicas of many regions on one engine, and the services that their leaders
// provide. It only connects the state machines of its subpackages, none of which knows the node.
//
// Regions run on a pool of workers (package actor). What they produce collects in three shared queues, which a worker
// flushes when it runs out of work: the write-ahead log, the requests to the oracle, and one envelope per destination. The
// oracle and the detection of failures run on the tasks that receive their messages, so no region can delay them.
package storage

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/system"
	"github.com/readset/readset/internal/storage/wal"
)

const (
	// positionSaveTicks is how long a position heard from a peer may stay unsynced on an idle node.
	positionSaveTicks = int(100 * time.Millisecond / peer.TickInterval)
	// A read of the disk that takes slowReadTime makes the disk count as slow.
	slowReadTime = 300 * time.Millisecond
	// A blocked region prevents checkpoints, so after stallTime the node is silent, and its write-ahead log stops growing.
	stallTime = 10 * time.Second
)

// Node is a running storage node. Its methods are safe for concurrent use.
type Node struct {
	actor.Environment
	config      Config
	identity    *peer.Identity
	info        atomic.Pointer[wire.ClusterInfo] // empty until the store knows its cluster
	outbox      *outbox
	flusher     *batch.Flusher
	regions     *actor.Table
	member      *member
	directory   *directoryService
	intentRelay *oracle.IntentRelay
	watermarks  watermarkTable
	copy        copyCheck

	isDraining, isSilent, isStopping atomic.Bool
	tickerSignal, checkpointSignal   host.Signal
	failOnce, stopOnce               sync.Once
}

// Start opens the store on config.Engine, formatting it if it is empty, and starts serving.
func Start(config Config) (_ *Node, err error) {
	defer disk.Recover(&err)
	h := config.Host
	n := &Node{config: config, tickerSignal: h.NewSignal(), checkpointSignal: h.NewSignal()}
	startTime := h.Now()
	records, err := n.openStore()
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	if config.MeasuredTime.Time != 0 {
		config.MeasuredTime.Time += kv.Timestamp((h.Now() - startTime).Microseconds())
	}
	n.connectComponents(config.MeasuredTime)
	n.regions.Load(records)
	if config.ReceiveAsGuest != nil {
		if err := config.ReceiveAsGuest(n.Pool); err != nil {
			return nil, err
		}
	}
	config.Logger.Info("storage node started", "store", formatID(n.identity.GetStoreID()), "address", config.Address)
	config.Mesh.Listen(n.receiveMessages)
	n.regions.TickAll()
	n.startTask(n.WAL.Run)
	n.startTask(n.runTicker)
	n.startTask(n.runCheckpoints)
	if n.copy.isPending.Load() {
		n.startTask(n.acceptVerifiedCopy)
	}
	return n, nil
}

// openStore starts a new boot, and returns the records of the write-ahead log by region id.
func (n *Node) openStore() (records map[uint64][]*format.LogRecord, err error) {
	d := disk.New(n.config.Engine)
	if n.identity, err = peer.LoadIdentity(d, func() uint64 { return n.config.Host.Uint64() | 1 }); err != nil {
		return nil, err
	}
	records = map[uint64][]*format.LogRecord{}
	err = wal.Replay(n.config.Engine.GetLog(), func(frame *format.LogFrame) {
		disk.Check(n.identity.CheckNextFrame(frame.Positions))
		n.identity.ObservePositions(frame.Positions)
		for _, record := range frame.Records {
			records[record.RegionId] = append(records[record.RegionId], record)
		}
	})
	if err != nil {
		return nil, err
	}
	info := &format.ClusterInfo{}
	if d.Load(keys.ClusterInfo, info) && n.identity.GetFormatVersion() < 2 {
		info.MaxLegacyRequestMillis = math.MaxUint64 // unknown until the next leader of the system region announces it
		d.Put(keys.ClusterInfo, info)
	}
	n.info.Store(info.ToWire())
	n.identity.RequireVersion(d, clusterversion.Decode(info.RequiredVersion))
	lastAddress := cmp.Or(n.identity.GetAddress(), n.info.Load().FindStore(n.identity.GetStoreID()).GetAddress(), n.config.Address)
	n.identity.SetAddress(d, lastAddress)
	n.copy.isPending.Store(n.config.Engine.IsCopy() || lastAddress != n.config.Address)
	return records, n.identity.StartBoot(d)
}

// connectComponents takes Config.MeasuredTime as of now.
func (n *Node) connectComponents(initialTime peer.Measurement) {
	config, h, tuning := n.config, n.config.Host, n.config.Tuning.WithDefaults()
	metrics := newMetrics(config.Registerer)
	n.outbox = newOutbox(config, n.info.Load)
	n.flusher = batch.NewFlusher(h, n.sendQueued)
	n.Environment = actor.Environment{
		Host: h, Logger: config.Logger, Address: config.Address, Tuning: tuning, Metrics: metrics.regions, Engine: config.Engine,
		Pool: batch.NewPool(h, tuning.WorkerCount, n.flush), ReadPool: batch.NewPool(h, 2*tuning.WorkerCount, n.flusher.Flush), Tasks: host.NewGroup(h),
		Clock: &oracleclient.Clock{}, OracleServer: oracle.NewServer(h, n.outbox.queue),
		Send: n.outbox.queue, SendNow: n.outbox.sendNow, SendUnmonitored: n.outbox.sendUnmonitored, GetClusterInfo: n.info.Load,
		GetWatermark: n.watermarks.get, GetSettledWatermark: n.watermarks.getSettled, Fail: n.fail,
	}
	n.Pool.OwnProcessors()
	config.Engine.SetDiskWaitObserver(n.ReadPool)
	n.BulkPool = batch.NewPool(h, max(1, tuning.WorkerCount*3/4), n.flush)
	n.BulkPool.ExpectLongJobs()
	n.WAL = wal.NewWriter(wal.Config{Host: h, Wake: config.LogSignal, Log: config.Engine.GetLog(), Positions: n.identity, OnSync: func(duration time.Duration) {
		if n.flusher.Flush(); duration > 0 {
			metrics.syncSeconds.Observe(duration.Seconds())
		}
	}})
	n.OracleClient = oracleclient.New(oracleclient.Config{Clock: n.Clock, Address: config.Address, Send: n.outbox.queue, NewRequestID: n.outbox.newRequestID})
	if info := n.info.Load(); info.ClusterId != 0 {
		n.OracleClient.SetClusterInfo(info)
	}
	n.intentRelay = &oracle.IntentRelay{
		Send: n.outbox.queue, NewRequestID: n.outbox.newRequestID, GetOracleAddress: n.OracleClient.GetLeaderAddress, MaxIntentBytes: tuning.MaxHistoryBytes / 8,
	}
	n.regions = actor.NewTable(&n.Environment)
	n.Peers = peer.NewTable(peer.Config{
		Host: h, Identity: n.identity, Logger: config.Logger, Send: n.outbox.queue, OnChange: n.regions.ObservePeer,
		GetStamp: n.Clock.GetStamp, MeasuredTime: initialTime,
		FragmentBytes: tuning.FragmentBytes, IsReceiving: config.Mesh.IsReceiving, IsCopy: n.copy.isPending.Load(), CopyState: config.Engine.GetCopyState(),
	}, n.info.Load())
	n.member = newMember(&n.Environment, config, n.regions, n.outbox, &n.info, n.identity)
	n.directory = newDirectoryService(&n.Environment, n.outbox)
	n.AllocateRegionIDs, n.OnPlacementChange = n.member.allocateRegionIDs, n.member.observePlacementChange
	n.OnSystemChange = func(info *wire.ClusterInfo) {
		if n.directory.setClusterInfo(info); info != nil {
			n.member.announceClusterInfo(info)
		}
	}
	metrics.registerGauges(config.Registerer, &n.Environment, n.regions.ListReplicas)
}

// GetMeasuredTime returns this node's measurement of the time.
func (n *Node) GetMeasuredTime() peer.Measurement { return n.Peers.GetMeasuredTime(n.Host.Now()) }

func (n *Node) flush() {
	n.WAL.Flush()
	n.flusher.Flush()
}

func (n *Node) sendQueued() {
	for hasDelivered := true; hasDelivered; {
		n.OracleClient.Flush(n.Host.Now())
		n.OracleServer.Flush()
		n.intentRelay.Flush()
		n.Peers.Flush()
		hasDelivered = n.outbox.deliverLocal(n.receiveMessage)
	}
	n.outbox.remote.Flush()
}

func (n *Node) startTask(run func() error) {
	n.Tasks.Go(func() {
		if err := func() (err error) {
			defer disk.Recover(&err)
			return run()
		}(); err != nil {
			n.fail(err)
		}
	})
}

// runTicker drives every timeout of the node.
func (n *Node) runTicker() error {
	blockedTime, isBlocked := time.Duration(0), false
	for tickCount := 1; !n.tickerSignal.Wait(peer.TickInterval - n.Host.Now()%peer.TickInterval); tickCount++ {
		now, readTime := n.Host.Now(), time.Duration(n.Engine.TickReads())*peer.TickInterval
		if tickCount%int(actor.ProgressCheckInterval/peer.TickInterval) == 0 {
			blockedTime, isBlocked = n.regions.CheckProgress(readTime >= slowReadTime)
		}
		if tickCount%int(actor.LeaderCheckInterval/peer.TickInterval) == 0 {
			n.regions.CheckLeaders()
		}
		if isStalled := max(readTime, blockedTime) >= stallTime; !n.isSilent.Swap(isStalled) && isStalled {
			n.Logger.Error("a region or a read of the disk is blocked; the node is silent until it continues", "region_time", blockedTime, "read_time", readTime)
		}
		isDiskSlow, isLagging := n.WAL.Tick(isBlocked), n.Peers.IsLagging()
		hasOtherCause := isLagging || n.isDraining.Load() || n.Peers.IsUnverifiedCopy()
		n.Peers.SetRecovering(isDiskSlow && !hasOtherCause && n.WAL.IsRecovering())
		if isShedding := isDiskSlow || hasOtherCause; n.Peers.SetShedding(isShedding) != isShedding {
			if n.regions.TickAll(); isDiskSlow {
				n.Logger.Warn("disk is slow; handing over leaderships")
			} else if isLagging {
				n.Logger.Warn("round trips to peers are slow; handing over leaderships")
			}
			n.OnPlacementChange()
		}
		n.Peers.Tick()
		n.OracleClient.Tick(now)
		n.intentRelay.Tick(now)
		n.regions.Tick(now)
		if tickCount%positionSaveTicks == 0 && n.identity.HasUnsavedPositions() {
			n.WAL.RequestSync()
		}
		if tickCount%int(system.TickInterval/peer.TickInterval) == 0 && !n.isSilent.Load() {
			n.member.tick()
			n.directory.tick()
			n.watermarks.tick(&n.Environment, n.outbox.sendUnmonitored)
		}
		n.flush()
	}
	return nil
}

// runCheckpoints moves what the write-ahead log holds to the engine, so that its segments can go.
func (n *Node) runCheckpoints() error {
	log, d := n.Engine.GetLog(), disk.New(n.Engine)
	for {
		dueTime, dueByteCount := n.Host.Now()+n.Tuning.CheckpointInterval, n.WAL.GetByteCount()+n.Tuning.CheckpointBytes
		for n.Host.Now() < dueTime && n.WAL.GetByteCount() < dueByteCount {
			if n.checkpointSignal.Wait(min(n.Tuning.CheckpointInterval, time.Second/4)); n.isStopping.Load() {
				return nil
			}
		}
		segment, err := log.StartSegment()
		if err != nil {
			return err
		}
		// The positions must include the last frame of the earlier segments.
		var isSynced atomic.Bool
		n.WAL.Append(nil, wal.WaiterFunc(func() {
			isSynced.Store(true)
			n.checkpointSignal.Notify()
		}))
		for n.WAL.Flush(); !isSynced.Load() && !n.isStopping.Load(); {
			n.checkpointSignal.Wait(host.Forever)
		}
		if n.identity.WriteCheckpoint(d); n.isStopping.Load() || !n.regions.WriteCheckpoints() {
			return nil
		}
		disk.Check(d.Flush().Sync())
		disk.Check(log.RemoveSegments(segment))
	}
}

// SetDiskSpace tells placement the size and the free space of the store's file system, and whether it must get no more replicas.
func (n *Node) SetDiskSpace(totalBytes, availableBytes uint64, isFull bool) {
	n.member.diskSpace.Store(&wire.DiskSpace{TotalBytes: totalBytes, AvailableBytes: availableBytes})
	n.member.isDiskFull.Store(isFull)
}

// Drain hands the node's leaderships to other replicas, so that stopping it delays no request. It
// returns when none is left that another replica could take, or after timeout.
func (n *Node) Drain(timeout time.Duration) {
	n.isDraining.Store(true)
	deadline, done := n.Host.Now()+timeout, n.Host.NewSignal()
	n.Tasks.Go(func() {
		for n.Host.Now() < deadline && n.regions.CanHandOver() {
			host.Sleep(n.Host, peer.TickInterval)
		}
		done.Notify()
	})
	done.Wait(timeout)
}

// Stop returns once the node no longer uses its engine. Like a crash, it hands nothing over.
func (n *Node) Stop() {
	n.interrupt()
	n.stopOnce.Do(func() {
		n.Pool.Close()
		n.BulkPool.Close()
		n.ReadPool.Close()
		n.Tasks.Close()
		n.regions.Close()
	})
}

// interrupt makes the node fall silent. It does not block.
func (n *Node) interrupt() {
	n.isStopping.Store(true)
	n.outbox.isClosed.Store(true)
	n.regions.Interrupt()
	n.WAL.Stop()
	n.tickerSignal.Notify()
	n.checkpointSignal.Notify()
}

func (n *Node) fail(err error) {
	n.failOnce.Do(func() {
		if !n.isStopping.Load() {
			n.interrupt()
			n.Host.Go(func() { n.config.OnFailure(err) })
		}
	})
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }
