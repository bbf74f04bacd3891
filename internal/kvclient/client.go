// Package kvclient is the client of the storage tier: it implements kv.Store, and administers the
// cluster.
//
// One mutex guards all state. Answers and feed frames are processed on the task that received them,
// and a blocked caller is woken only when it has something to decide: all its answers have arrived,
// one is bad news, a route has changed, or a retry is due. Messages are queued under the mutex and
// sent after it, in one envelope per node.
package kvclient

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/mesh"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/wire"
)

const (
	tickInterval     = 25 * time.Millisecond
	slowObserverTime = time.Millisecond
	// maxPendingStampCount bounds the requests that pile up while the oracle has no majority.
	maxPendingStampCount = 1 << 18
)

// Options configures a Client.
type Options struct {
	// Seeds are addresses of storage nodes. The client learns the others from any one that answers.
	Seeds      []string
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Client implements kv.Store. It opens feed streams when it first needs routes, so a client that
// only administers the cluster receives no commits.
type Client struct {
	host    host.Host
	mesh    *mesh.Mesh
	seeds   []string
	logger  *slog.Logger
	metrics *metrics
	// describeSeeds explains why no seed has answered; it may be nil.
	describeSeeds func() error

	mutex         sync.Mutex
	isClosed      bool
	timer         host.Timer
	lastRequestID uint64
	outbox        []outgoingMessage
	batch         batch

	info              *wire.ClusterInfo // nil until a member of a cluster has answered
	nextDiscoveryTime time.Duration
	discoveryCount    int

	oracle          *oracle.Client
	follower        *follower
	needsRoutes     bool
	observer        func(*kv.FeedUpdate)
	isDelivering    bool
	wasObserverSlow bool // in its last call

	requests        map[uint64]*request // by request id
	operations      []*operation        // in progress
	idleOperations  []*operation
	finishedCommits []*startedCommit // their callers are told once the mutex is released
}

var _ kv.Store = (*Client)(nil)

type outgoingMessage struct {
	address string
	message *wire.Message
}

// New returns a Client that listens on network and owns it.
func New(h host.Host, network *mesh.Mesh, options Options) *Client {
	c := &Client{
		host:          h,
		mesh:          network,
		seeds:         options.Seeds,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		metrics:       newMetrics(options.Registerer),
		lastRequestID: h.Uint64() >> 16,
		requests:      map[uint64]*request{},
	}
	c.oracle = oracle.NewClient(c.queueMessage, c.newRequestID)
	c.oracle.CanWait = true
	c.follower = newFollower(c.queueMessage, c.newRequestID, c.metrics)
	network.Listen(c.receiveMessages)
	c.runTick()
	return c
}

// Close fails the calls in progress, and closes the mesh.
func (c *Client) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.timer.Stop()
	c.wakeOperations()
	c.mutex.Unlock()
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
	c.oracle.Request(func(issued kv.Stamp) {
		stamp = issued
		c.follower.observeStamp(issued)
		signal.Notify()
	})
	c.flushOracle(operation.now)
	for stamp.Timestamp == 0 {
		if !operation.waitUntil(host.Forever) {
			return kv.Stamp{}, operation.newTimeoutError("the timestamp oracle did not answer")
		}
	}
	return stamp, nil
}

// GetNewestStamp implements kv.Store.
func (c *Client) GetNewestStamp() kv.Stamp { return *c.follower.newestStamp.Load() }

// Follow implements kv.Store. The observer runs on a task that receives from the network, so it
// must not wait for another call of the Client.
func (c *Client) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.observer != nil {
		panic("kvclient: Follow was called twice")
	}
	c.observer = observer
	c.requireRoutes()
	c.follower.startFollowing(from, c.host.Now())
}

// RequestProgress implements kv.Store.
func (c *Client) RequestProgress(span kv.Span, to kv.Stamp) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.follower.requestProgress(span, to, c.host.Now())
}

func (c *Client) newRequestID() uint64 {
	c.lastRequestID++
	return c.lastRequestID
}

// queueMessage may be called again with the same message, while an earlier copy is being marshaled.
func (c *Client) queueMessage(address string, message *wire.Message) {
	if clusterID := c.info.GetClusterId(); message.ClusterId != clusterID {
		message = &wire.Message{RequestId: message.RequestId, ClusterId: clusterID, Body: message.Body}
	}
	if outgoing := (outgoingMessage{address: address, message: message}); !c.deferMessage(outgoing) {
		c.outbox = append(c.outbox, outgoing)
	}
}

// unlockAndFlush releases the mutex, sends the queued messages, and reports the finished commits.
func (c *Client) unlockAndFlush() {
	outbox, finishedCommits := c.outbox, c.finishedCommits
	c.outbox, c.finishedCommits = nil, nil
	c.mutex.Unlock()
	slices.SortStableFunc(outbox, func(a, b outgoingMessage) int { return cmp.Compare(a.address, b.address) })
	var messages []*wire.Message
	for index, outgoing := range outbox {
		messages = append(messages, outgoing.message)
		if index+1 == len(outbox) || outbox[index+1].address != outgoing.address {
			c.mesh.Send(outgoing.address, messages...)
			messages = messages[:0]
		}
	}
	for _, finished := range finishedCommits {
		finished.done(finished.result, nil)
	}
}

func (c *Client) receiveMessages(from string, messages []*wire.Message) {
	c.mutex.Lock()
	now := c.host.Now()
	for _, message := range messages {
		c.receiveMessage(from, message, now)
	}
	c.flushOracle(now)
	c.wakeOnRouteChange()
	if !c.awaitBatchFrames() {
		c.startDelivery()
	}
	c.unlockAndFlush()
}

// startDelivery delivers one update itself, which saves a task switch. The sender's later messages and
// pings wait meanwhile, so a backlog, or an update that is likely to be slow, goes to a task of its own.
func (c *Client) startDelivery() {
	if !c.isDelivering && !c.wasObserverSlow && len(c.follower.pending.Resets) == 0 {
		c.deliverUpdate()
	}
	if !c.isDelivering && c.follower.isFollowing && c.follower.hasUpdate {
		c.isDelivering = true
		c.host.Go(c.deliverBacklog)
	}
}

func (c *Client) receiveMessage(from string, message *wire.Message, now time.Duration) {
	switch body := message.Body.(type) {
	case *wire.Message_FeedFrame:
		c.batch.observeFrame(body.FeedFrame, now)
		c.follower.receiveFrame(from, body.FeedFrame, now)
	case *wire.Message_CatchUpReply:
		c.follower.receiveCatchUp(message.RequestId, body.CatchUpReply, now)
	case *wire.Message_ClusterInfo:
		c.adoptClusterInfo(from, body.ClusterInfo)
	}
	if pending := c.requests[message.RequestId]; pending != nil {
		pending.receiveAnswer(message)
	} else {
		c.oracle.Receive(from, message)
	}
}

// deliverUpdate reports whether there was an update. It releases the mutex while the observer runs.
func (c *Client) deliverUpdate() bool {
	update := c.follower.takeUpdate()
	if update == nil || c.isClosed {
		return false
	}
	c.isDelivering = true
	c.unlockAndFlush()
	startTime := c.host.Now()
	c.observer(update)
	c.mutex.Lock()
	c.isDelivering, c.wasObserverSlow = false, c.host.Now()-startTime > slowObserverTime
	return true
}

func (c *Client) deliverBacklog() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	for hasDelivered := true; hasDelivered; {
		hasDelivered = c.deliverUpdate()
	}
	c.isDelivering = false
}

func (c *Client) runTick() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.isClosed {
		return
	}
	c.timer = c.host.AfterFunc(tickInterval, c.runTick)
	now := c.host.Now()
	c.discoverCluster(now)
	c.checkReachability()
	c.follower.runTimers(now)
	c.flushOracle(now)
	c.continueLateCommits(now)
	c.wakeOnRouteChange()
}

func (c *Client) checkReachability() {
	for _, stream := range c.follower.streams {
		isReachable, pathVersion := c.mesh.IsReachable(stream.address), c.mesh.GetPathVersion(stream.address)
		if pathVersion != stream.pathVersion {
			stream.lossCount++
		}
		if isReachable != stream.isReachable || pathVersion != stream.pathVersion {
			stream.isReachable, stream.pathVersion = isReachable, pathVersion
			stream.requestedTimestamp = 0
			c.follower.haveRoutesChanged = true
		}
	}
	unreachableCount := 0
	for _, store := range c.info.GetStores() {
		isInService := store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING
		if stream := c.follower.streamsByAddress[store.Address]; isInService && stream != nil && !stream.isReachable {
			unreachableCount++
		}
	}
	c.metrics.unreachableNodes.Set(float64(unreachableCount))
}

func (c *Client) wakeOnRouteChange() {
	if c.follower.haveRoutesChanged {
		c.follower.haveRoutesChanged = false
		c.wakeOperations()
	}
}
