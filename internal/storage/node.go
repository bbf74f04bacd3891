// Package storage is a storage node: the replicas of many regions on one engine, and the services
// that their leaders provide.
//
// One event loop owns all state. Each turn takes the messages and task completions that have
// arrived, then flushes their effects together: one engine batch, at most one sync in flight, and one
// envelope per destination. Reads, syncs and scans run as tasks beside the loop.
package storage

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/feed"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/wire"
)

// maxInboxLength bounds the deliveries that wait for the loop. Further ones are dropped, which the
// protocol treats like any other loss.
const maxInboxLength = 1 << 16

// Node is a running storage node.
type Node struct {
	config  Config
	tuning  Tuning
	host    host.Host
	logger  *slog.Logger
	metrics *metrics

	mutex      sync.Mutex
	inbox      []event
	deferred   deferredInbox
	taskCount  int // the loop included
	isStopping bool
	wakeLoop   host.Signal
	tasksEnded host.Signal

	// Only the loop uses the fields below.
	now       time.Duration
	tickCount int
	nextTick  time.Duration
	disk      *disk.Disk
	identity  *peer.Identity
	info      *wire.ClusterInfo // empty until the store knows its cluster
	// newest is the newest stamp that the node has seen. Every timestamp that the node requests from
	// now on is above it.
	newest    kv.Stamp
	oracle    *oracle.Client
	publisher *feed.Publisher

	deferredTickCount int // from nextTick on

	outbox   outbox
	calls    callTable
	peers    peerTable
	replicas replicaTable
	syncer   syncer
	pacer    pacer
	rounds   rounds
	reads    readPool
	transfer snapshotTransfers
	reporter reporter
	scanner  scanner
	system   *systemService // while the node leads the system region

	outcomeChecks []outcomeCheck // of all regions, oldest first
}

// event is a delivery of messages, or the completion of a task.
type event struct {
	from     string
	messages []*wire.Message
	complete func()
}

// Start opens the store on config.Engine, formatting it if it is empty, and starts serving.
func Start(config Config) (node *Node, err error) {
	defer disk.Recover(&err)
	n := &Node{
		config: config, tuning: config.Tuning.withDefaults(), host: config.Host, logger: config.Logger,
		metrics: newMetrics(config.Registerer), wakeLoop: config.Host.NewSignal(), tasksEnded: config.Host.NewSignal(),
		pacer: pacer{sleeper: config.Host.NewSignal()}, now: config.Host.Now(), disk: disk.New(config.Engine), taskCount: 1,
	}
	n.pacer.schedule.Interval = n.tuning.BatchInterval
	if n.identity, err = peer.OpenIdentity(n.disk, n.newRandomID); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	n.calls = callTable{lastID: n.host.Uint64() >> 1, pending: map[uint64]call{}}
	n.oracle = oracle.NewClient(n.send, n.newRequestID)
	n.publisher = feed.NewPublisher(n.identity.GetBootID(), func(address string, frame *wire.FeedFrame) {
		n.send(address, &wire.Message{Body: &wire.Message_FeedFrame{FeedFrame: frame}})
	})
	n.loadClusterInfo()
	n.loadReplicas()
	n.logger.Info("storage node started", "store", formatStoreID(n.getStoreID()), "address", config.Address, "replica_count", len(n.replicas.all))
	config.Mesh.Listen(func(from string, messages []*wire.Message) { n.post(event{from: from, messages: messages}) })
	n.host.Go(func() {
		err := n.runLoop()
		n.requestStop()
		n.endTask()
		if err != nil {
			config.OnFailure(err)
		}
	})
	return n, nil
}

// Stop returns once the node no longer uses its engine. Like a crash, it hands nothing over.
func (n *Node) Stop() {
	n.requestStop()
	n.tasksEnded.Wait(host.Forever)
	n.tasksEnded.Notify()
}

// Drain hands the node's leaderships to other replicas, so that stopping it delays no request. It
// returns when none is left that another replica could take, or after timeout.
func (n *Node) Drain(timeout time.Duration) {
	done := n.host.NewSignal()
	n.post(event{complete: func() { n.syncer.onDrained = done.Notify }})
	done.Wait(timeout)
}

func (n *Node) requestStop() {
	n.mutex.Lock()
	n.isStopping = true
	n.mutex.Unlock()
	n.wakeLoop.Notify()
}

func (n *Node) post(e event) {
	n.mutex.Lock()
	isDeferred, mustWake := n.deferred.deferEvent(e)
	if !isDeferred && !n.isStopping && (e.complete != nil || len(n.inbox) < maxInboxLength) {
		n.inbox = append(n.inbox, e)
	}
	n.mutex.Unlock()
	if mustWake {
		n.wakeLoop.Notify()
	}
}

// startTask runs work beside the loop, and then the function that it returns on the loop.
func (n *Node) startTask(work func() (complete func())) {
	n.mutex.Lock()
	n.taskCount++
	n.mutex.Unlock()
	n.host.Go(func() {
		n.post(event{complete: work()})
		n.endTask()
	})
}

func (n *Node) endTask() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.taskCount--; n.taskCount == 0 {
		n.tasksEnded.Notify()
	}
}

func (n *Node) runLoop() (err error) {
	defer disk.Recover(&err)
	defer n.abortSnapshots()
	var events []event
	for {
		n.now = n.host.Now()
		n.mutex.Lock()
		events, n.inbox = n.takeBatch(n.inbox), events[:0]
		isStopping := n.isStopping
		n.mutex.Unlock()
		if isStopping {
			return nil
		}
		n.runDeferredTicks()
		for _, e := range events {
			if e.complete != nil {
				e.complete()
			}
			for _, message := range e.messages {
				n.receive(e.from, message)
			}
		}
		clear(events)
		n.releasePrepares()
		if n.now >= n.nextTick {
			n.nextTick = n.now + peer.TickInterval
			n.tick()
		}
		n.flush()
		n.pauseAfterTurn()
		n.wakeLoop.Wait(min(n.deferTicks(), n.getRoundDeadline(), n.getBatchDeadline(), n.system.getProbeDeadline()) - n.host.Now())
	}
}

func (n *Node) tick() {
	n.tickCount++
	n.tickPeers()
	n.tickReplicas()
	n.tickSyncer()
	n.tickPacer()
	n.tickRounds()
	n.retryReads()
	n.tickSnapshots()
	n.tickReporter()
	n.tickMaintenance()
	if n.system != nil {
		n.system.tick()
	}
	if n.isDue(time.Second) {
		n.expireCalls()
		n.metrics.update(n)
	}
}

// isDue is true in one tick of every interval.
func (n *Node) isDue(interval time.Duration) bool {
	return n.tickCount%max(1, int(interval/peer.TickInterval)) == 0
}

func (n *Node) flush() {
	for {
		n.processChangedReplicas()
		if n.system != nil {
			n.system.flush()
		}
		n.flushRound()
		n.flushOracle()
		if !n.deliverLocalMessages() && len(n.replicas.changed) == 0 {
			break
		}
	}
	n.flushReads()
	n.flushPeers()
	n.flushOutbox()
	n.flushDisk()
}

func (n *Node) observeStamp(stamp kv.Stamp) {
	if stamp.Timestamp > n.newest.Timestamp {
		n.newest = stamp
	}
}

// getTimestampBefore returns the timestamp that was current duration ago, going by the oracle.
func (n *Node) getTimestampBefore(duration time.Duration) kv.Timestamp {
	return n.newest.Timestamp - min(n.newest.Timestamp, kv.Timestamp(duration.Microseconds()))
}

func (n *Node) getStoreID() uint64 { return n.identity.GetStoreID() }

func (n *Node) newRandomID() uint64 { return n.host.Uint64() | 1 }

func formatStoreID(storeID uint64) string { return fmt.Sprintf("%016x", storeID) }
