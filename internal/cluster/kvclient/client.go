// Package kvclient is the client of the storage tier: it implements kv.Store, and administers the cluster.
//
// A Client is composed of parts that each own their state. A part uses only those listed before it:
//
//	endpoint     sends messages
//	router       knows the cluster's nodes, and the leader of each key
//	dispatcher   runs blocking operations, and gives each answer to its request
//	stampSource  gets timestamps from the oracle
//	feed         delivers the change feed to its observers
//	committer    coordinates transactions and reservations
//	admin        inspects and changes the cluster
//
// The Client passes messages, ticks and changes of routes to the parts. The endpoint's mutex serializes those events, so a
// batch of answers takes one lock. Answers are processed on the task that received them, and a blocked caller is woken only
// when it has something to decide: all its answers have arrived, one is a refusal, a route has changed, or a retry is due.
// Messages collect in an outbox, and leave in one envelope per node when a task has finished its batch or blocks.
package kvclient

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
)

const tickInterval = 25 * time.Millisecond

// Options configures a Client.
type Options struct {
	// Seeds are addresses of storage nodes. They choose the cluster by a discovery.Vote, and name its other nodes.
	Seeds []string
	// MaxPartItemCount is the number of keys and spans in one part of a transaction; 0 selects the default.
	MaxPartItemCount int
	// MaxListedParticipantCount is the number of participants up to which each gets the list of all; 0 selects the default.
	MaxListedParticipantCount int
	// OnRollback is called, unless it is nil, after a client that follows the feed has closed itself with ErrRolledBack.
	OnRollback func(error)
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Client implements kv.Store.
type Client struct {
	*endpoint
	*router
	*stampSource
	*feed
	*committer
	*admin
	dispatcher *dispatcher
	tried      triedReads
	timer      host.Timer
	carrier    *transport.TCP // nil unless Dial has made the Client

	onRollback   func(error)
	isRolledBack bool
}

var _ kv.Store = (*Client)(nil)

// New returns a Client that listens on network and owns it.
func New(h host.Host, network *mesh.Mesh, options Options) *Client {
	c := &Client{endpoint: newEndpoint(h, network, newMetrics(options.Registerer)), tried: triedReads{pending: map[uint64]*triedRead{}}}
	c.onRollback = options.OnRollback
	c.router = newRouter(c.endpoint, options.Seeds, cmp.Or(options.Logger, slog.New(slog.DiscardHandler)))
	c.dispatcher = newDispatcher(c.router)
	c.stampSource = newStampSource(c.dispatcher)
	c.feed = newFeed(c.router, c.stampSource)
	c.committer = newCommitter(c.dispatcher, c.stampSource, c.feed, options)
	c.admin = &admin{dispatcher: c.dispatcher, stamps: c.stampSource}
	c.flusher = batch.NewFlusher(h, func() {
		c.flushQueuedCommits()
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
	c.wake.Notify()
	c.dispatcher.wakeOperations()
	c.tried.expire(host.Forever)
	c.outbox.ReleaseDeferred()
	c.unlockAndReport()
	c.mesh.Close()
}

func (c *Client) receiveMessages(from string, messages []*wire.Message) {
	c.mutex.Lock()
	now := c.host.Now()
	for _, message := range messages {
		c.checkHistory(message)
		if !c.isRolledBack {
			c.receiveMessage(from, message, now)
		}
	}
	c.observeRoutes(now)
	c.unlockAndReport()
}

// unlockAndReport is unlockAndFlush, and then calls the callbacks of the commits and reads that have finished.
func (c *Client) unlockAndReport() {
	finishedCommits, finishedReads := c.takeFinishedCommits(), c.tried.takeFinished()
	c.unlockAndFlush()
	for _, finished := range finishedCommits {
		finished.done(finished.result, nil)
	}
	for _, finished := range finishedReads {
		finished.report()
	}
}

func (c *Client) receiveMessage(from string, message *wire.Message, now time.Duration) {
	switch body := message.Body.(type) {
	case *wire.Message_IntentFrame:
		c.receiveFrame(message.RequestId, body.IntentFrame, now)
		return
	case *wire.Message_Timestamps:
		c.oracle.Receive(from, message.RequestId, body.Timestamps, now)
		c.follower.Tick(now)
		return
	case *wire.Message_Routes:
		c.receiveRoutes(from, body.Routes, now)
		return
	case *wire.Message_ClusterInfo:
		if c.adoptClusterInfo(from, message.RequestId, body.ClusterInfo, now) {
			c.oracle.SetClusterInfo(c.info)
			c.follower.SetClusterInfo(c.info)
			c.follower.Tick(now)
			c.dispatcher.wakeOperations()
		}
	case *wire.Message_Failure:
		c.observeFailure(body.Failure, now)
	}
	if !c.dispatcher.dispatchAnswer(message) && !c.tried.receiveAnswer(message) {
		c.receiveFetchAnswer(message, now)
	}
}

func (c *Client) runTick() {
	c.mutex.Lock()
	defer c.unlockAndReport()
	if c.isClosed {
		return
	}
	c.timer = c.host.AfterFunc(tickInterval, c.runTick)
	now := c.host.Now()
	c.outbox.ReleaseDeferred()
	c.discoverCluster(now)
	c.tickNodes(now)
	c.oracle.Tick(now)
	c.follower.Tick(now)
	c.continueLateCommits(now)
	c.tried.expire(now)
	c.observeRoutes(now)
	c.resendFetches(now, false)
}

// observeRoutes continues whatever waited for a change of the routes, if there was a change.
func (c *Client) observeRoutes(now time.Duration) {
	if c.takeRouteChange() {
		c.applyRouteChange(now)
		c.dispatcher.wakeForRouteChange()
	}
}
