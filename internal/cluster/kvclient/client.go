// Package kvclient is the client of the storage tier: it implements kv.Store, and administers the
// cluster.
//
// One mutex guards all state. Answers are processed on the task that received them, and a blocked caller is woken only
// when it has something to decide: all its answers have arrived, one is a refusal, a route has changed, or a retry is due.
// Messages collect in an outbox, and leave in one envelope per node when a task has finished its batch or blocks.
package kvclient

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/discovery"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	tickInterval = 25 * time.Millisecond
	// maxPendingStampCount bounds the requests that pile up while the oracle has no majority.
	maxPendingStampCount = 1 << 18
)

// Options configures a Client.
type Options struct {
	// Seeds are addresses of storage nodes. They choose the cluster by a discovery.Vote, and name its other nodes.
	Seeds []string
	// MaxPartItemCount is the number of keys and spans in one part of a transaction; 0 selects the default.
	MaxPartItemCount int
	// MaxListedParticipantCount is the number of participants up to which each gets the list of all; 0 selects the default.
	MaxListedParticipantCount int
	Logger                    *slog.Logger          // may be nil
	Registerer                prometheus.Registerer // may be nil
}

// Client implements kv.Store.
type Client struct {
	host  host.Host
	mesh  *mesh.Mesh
	seeds []string

	maxPartItemCount, maxListedParticipantCount int

	logger  *slog.Logger
	metrics *metrics
	// describeSeeds explains why no seed has answered; it may be nil.
	describeSeeds func() error

	outbox        *mesh.Outbox
	flusher       *batch.Flusher
	oracle        *oracleclient.Client
	clock         oracleclient.Clock
	newestStamp   atomic.Pointer[kv.Stamp]
	lastRequestID atomic.Uint64

	mutex    sync.Mutex
	isClosed bool
	timer    host.Timer

	info              *wire.ClusterInfo // nil until vote has a winner
	vote              *discovery.Vote
	seedWarningTime   time.Duration
	nextDiscoveryTime time.Duration
	discoveryCount    int

	needsRoutes       bool
	nodes             []*node
	nodesByAddress    map[string]*node
	table             routeTable
	haveRoutesChanged bool
	refusalTime       time.Duration // when a node last said that a route was wrong

	follower follower
	fetches  fetchTable

	requests        map[uint64]*request // by request id
	operations      []*operation        // in progress
	idleOperations  []*operation
	finishedCommits []*startedCommit // their callers are told once the mutex is released
}

var _ kv.Store = (*Client)(nil)

// New returns a Client that listens on network and owns it.
func New(h host.Host, network *mesh.Mesh, options Options) *Client {
	c := &Client{
		host: h, mesh: network, seeds: options.Seeds, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		maxPartItemCount:          cmp.Or(options.MaxPartItemCount, defaultMaxPartItemCount),
		maxListedParticipantCount: cmp.Or(options.MaxListedParticipantCount, defaultMaxListedParticipantCount),
		metrics:                   newMetrics(options.Registerer), outbox: mesh.NewOutbox(network.Send), refusalTime: -watchInterval,
		nodesByAddress: map[string]*node{}, table: newRouteTable(), requests: map[uint64]*request{},
		follower: follower{wake: h.NewSignal()}, fetches: fetchTable{byRequestID: map[uint64]*fetch{}},
	}
	c.lastRequestID.Store(h.Uint64() >> 16)
	c.vote, c.seedWarningTime = discovery.NewVote(options.Seeds, c.newRequestID), h.Now()+discovery.WarningInterval
	c.newestStamp.Store(&kv.Stamp{})
	c.oracle = oracleclient.New(oracleclient.Config{Clock: &c.clock, Send: c.outbox.Queue, NewRequestID: c.newRequestID})
	c.flusher = batch.NewFlusher(h, func() {
		c.oracle.Flush(h.Now())
		c.outbox.Flush()
	})
	network.Listen(c.receiveMessages)
	c.runTick()
	return c
}

// Close fails the calls in progress, and closes the mesh.
func (c *Client) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.timer.Stop()
	c.follower.wake.Notify()
	c.wakeOperations()
	c.mutex.Unlock()
	c.outbox.ReleaseDeferred()
	c.Flush()
	c.mesh.Close()
}

// GetFreshStamp implements kv.Store.
func (c *Client) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	operation := c.beginOperation(timeout)
	defer operation.end()
	if c.oracle.GetPendingCount() >= maxPendingStampCount {
		return kv.Stamp{}, fmt.Errorf("%w: %d requests wait for the timestamp oracle", kv.ErrOverloaded, maxPendingStampCount)
	}
	var stamp kv.Stamp
	signal := operation.signal // a late notification only wakes the signal's next user needlessly
	c.oracle.RequestStamp(func(issued kv.Stamp) {
		stamp = issued
		c.observeStamp(issued)
		signal.Notify()
	})
	for stamp.Timestamp == 0 {
		if !operation.waitUntil(host.Forever) {
			return kv.Stamp{}, operation.newTimeoutError("the timestamp oracle did not answer")
		}
	}
	return stamp, nil
}

// GetNewestStamp implements kv.Store.
func (c *Client) GetNewestStamp() kv.Stamp { return *c.newestStamp.Load() }

// observeStamp requires c.mutex.
func (c *Client) observeStamp(stamp kv.Stamp) {
	if stamp.Timestamp > c.newestStamp.Load().Timestamp {
		c.newestStamp.Store(new(stamp))
	}
}

// Flush implements kv.Store.
func (c *Client) Flush() { c.flusher.Flush() }

func (c *Client) newRequestID() uint64 { return c.lastRequestID.Add(1) }

// queueMessage may be called again with the same message, while an earlier copy is being marshaled.
func (c *Client) queueMessage(address string, message *wire.Message) {
	if clusterID := c.info.GetClusterId(); message.ClusterId != clusterID {
		message = &wire.Message{RequestId: message.RequestId, ClusterId: clusterID, Body: message.Body}
	}
	c.outbox.Queue(address, message)
}

// unlockAndFlush releases the mutex, sends the queued messages, and reports the finished commits.
func (c *Client) unlockAndFlush() {
	finishedCommits := c.finishedCommits
	c.finishedCommits = nil
	c.mutex.Unlock()
	c.Flush()
	for _, finished := range finishedCommits {
		finished.done(finished.result, nil)
	}
}

func (c *Client) receiveMessages(from string, messages []*wire.Message) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	now := c.host.Now()
	for _, message := range messages {
		c.receiveMessage(from, message, now)
	}
	c.observeRoutes(now)
}

func (c *Client) receiveMessage(from string, message *wire.Message, now time.Duration) {
	switch body := message.Body.(type) {
	case *wire.Message_IntentFrame:
		c.receiveFrame(message.RequestId, body.IntentFrame, now)
		return
	case *wire.Message_Timestamps:
		c.oracle.Receive(from, message.RequestId, body.Timestamps, now)
		c.checkFollow(now)
		return
	case *wire.Message_Routes:
		c.receiveRoutes(from, body.Routes, now)
		return
	case *wire.Message_ClusterInfo:
		c.adoptClusterInfo(from, message.RequestId, body.ClusterInfo, now)
	case *wire.Message_Failure:
		if code := body.Failure.GetCode(); code == wire.Failure_NOT_LEADER || code == wire.Failure_WRONG_REGION {
			c.refusalTime = now
		}
	}
	if pending := c.requests[message.RequestId]; pending != nil {
		pending.receiveAnswer(message)
	} else if f := c.fetches.byRequestID[message.RequestId]; f != nil {
		c.receiveChanges(f, message, now)
	} else if message.GetChangesReply() != nil {
		c.follower.answers.record(0, now)
	}
}

func (c *Client) runTick() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.isClosed {
		return
	}
	c.timer = c.host.AfterFunc(tickInterval, c.runTick)
	now := c.host.Now()
	c.outbox.ReleaseDeferred()
	c.discoverCluster(now)
	c.tickNodes(now)
	c.oracle.Tick(now)
	c.checkFollow(now)
	c.continueLateCommits(now)
	c.observeRoutes(now)
	c.resendFetches(now, false)
}

// observeRoutes continues whatever waited for a change of the routes, if there was one.
func (c *Client) observeRoutes(now time.Duration) {
	if !c.haveRoutesChanged {
		return
	}
	c.haveRoutesChanged, c.follower.haveHoldsChanged = false, true
	c.table.summarize(c.follower.position)
	c.resendFetches(now, true)
	c.follower.markUpdated()
	c.wakeOperations()
}
