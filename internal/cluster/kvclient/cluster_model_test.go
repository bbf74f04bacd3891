package kvclient

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/stretchr/testify/assert"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// modelCluster is a transport with three storage nodes behind it, which follow wire/feed.proto. Messages stay in
// flight until the test delivers them.
type modelCluster struct {
	t       assert.TestingT
	handler func(string, *wire.Envelope)

	mutex    sync.Mutex // guards inFlight and modelNode.isDown
	inFlight []packet
	parked   []packet // requests that wait at their node

	clock, lastID uint64
	nodes         []*modelNode
	regions       []*modelRegion
	writes        []*modelWrite

	oracle      *modelNode
	oracleTerm  uint64
	intents     []modelIntent
	intentFloor kv.Timestamp
	fences      []kv.Timestamp
	deploys     []kv.Timestamp // the last timestamp of each earlier catalog version
}

type packet struct {
	node                *modelNode
	message             *wire.Message
	isAnswer, hasWaited bool
}

type modelNode struct {
	address         string
	bootID, version uint64
	isDown          bool
}

type modelRegion struct {
	*wire.Route
	leader       *modelNode // or nil
	historyFloor kv.Timestamp
	isSplitting  bool
}

// modelWrite is one key of a transaction, from its lock on.
type modelWrite struct {
	kv.Pair
	timestamp, lowerBound  kv.Timestamp // 0 without a grant
	isLocked, hasCommitted bool
}

type modelIntent struct {
	timestamp kv.Timestamp
	spans     kv.PackedSpans
}

func newModelCluster(t assert.TestingT) *modelCluster {
	c := &modelCluster{t: t, clock: 100, lastID: 1, oracleTerm: 1, fences: []kv.Timestamp{1}}
	for index := range 3 {
		c.nodes = append(c.nodes, &modelNode{address: fmt.Sprint("n", index), bootID: c.newID()})
	}
	c.oracle = c.nodes[0]
	c.regions = []*modelRegion{{Route: &wire.Route{Region: &wire.Region{Id: c.newID(), Start: kv.KeySpace.Start, End: kv.KeySpace.End}}}}
	c.moveLeader(c.regions[0], c.nodes[0])
	return c
}

func (c *modelCluster) Listen(handler func(string, *wire.Envelope)) { c.handler = handler }
func (*modelCluster) IsReceiving(string) bool                       { return false }
func (*modelCluster) Reset(string)                                  {}
func (*modelCluster) Close() error                                  { return nil }

func (c *modelCluster) Send(address string, envelope *wire.Envelope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.nodes, func(n *modelNode) bool { return n.address == address })
	if index < 0 || c.nodes[index].isDown {
		return
	}
	go c.handler(address, &wire.Envelope{Echo: envelope.Sequence})
	for _, message := range envelope.CloneVT().Messages {
		c.inFlight = append(c.inFlight, packet{node: c.nodes[index], message: message})
	}
}

func (c *modelCluster) editPackets(edit func(packets []packet) []packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inFlight = edit(c.inFlight)
}

func (c *modelCluster) wakeRequests() {
	c.editPackets(func(packets []packet) []packet { return append(packets, c.parked...) })
	c.parked = nil
}

func (c *modelCluster) deliver(delivered packet) {
	if delivered.isAnswer {
		c.handler(delivered.node.address, &wire.Envelope{Messages: []*wire.Message{delivered.message.CloneVT()}})
	} else if delivered.node.isDown {
		return
	} else if answer := c.answerRequest(delivered); answer != nil {
		answer.RequestId = delivered.message.RequestId
		c.editPackets(func(packets []packet) []packet {
			return append(packets, packet{node: delivered.node, message: answer, isAnswer: true})
		})
	} else { // a node keeps one request for routes, and one for intents
		delivered.hasWaited = true
		c.parked = append(slices.DeleteFunc(c.parked, func(old packet) bool {
			return old.node == delivered.node && !isChanges(old.message) && reflect.TypeOf(old.message.Body) == reflect.TypeOf(delivered.message.Body)
		}), delivered)
	}
}

// answerRequest returns nil if the request waits.
func (c *modelCluster) answerRequest(request packet) *wire.Message {
	node := request.node
	switch body := request.message.Body.(type) {
	case *wire.Message_ClusterInfoRequest:
		info := &wire.ClusterInfo{ClusterId: 1, IsFormed: true, SystemTerm: c.oracleTerm, SystemLeaderAddress: c.oracle.address, SystemRegion: &wire.Region{}}
		for index, member := range c.nodes {
			info.Stores = append(info.Stores, &wire.StoreRecord{Id: uint64(index + 1), Address: member.address})
			info.SystemRegion.Replicas = append(info.SystemRegion.Replicas, &wire.Replica{StoreId: uint64(index + 1)})
		}
		return &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: info}}
	case *wire.Message_WatchRoutes:
		if body.WatchRoutes.BootId != node.bootID || body.WatchRoutes.Version != node.version {
			return &wire.Message{Body: &wire.Message_Routes{Routes: c.listRoutes(node)}}
		}
	case *wire.Message_FollowIntents:
		if node != c.oracle {
			return &wire.Message{Body: &wire.Message_Timestamps{Timestamps: &wire.Timestamps{Term: c.oracleTerm, LeaderAddress: c.oracle.address}}}
		} else if body.FollowIntents.From < c.clock {
			return &wire.Message{Body: &wire.Message_IntentFrame{IntentFrame: c.newFrame(body.FollowIntents.From)}}
		}
	case *wire.Message_Changes:
		return c.answerChanges(node, body.Changes, body.Changes.CanWait && !request.hasWaited)
	}
	return nil
}

func (c *modelCluster) listRoutes(node *modelNode) *wire.Routes {
	routes := &wire.Routes{BootId: node.bootID, Version: node.version}
	for _, region := range c.regions {
		if region.leader == node {
			routes.Routes = append(routes.Routes, region.CloneVT())
		}
	}
	return routes
}

func (c *modelCluster) getStamp(timestamp kv.Timestamp) kv.Stamp {
	version, _ := slices.BinarySearch(c.deploys, timestamp)
	return kv.Stamp{Timestamp: timestamp, CatalogVersion: uint64(version)}
}

func (c *modelCluster) newFrame(from kv.Timestamp) *wire.IntentFrame {
	from = max(from, c.intentFloor)
	to := kv.Stamp{Timestamp: c.clock, CatalogVersion: c.getStamp(from + 1).CatalogVersion}
	if int(to.CatalogVersion) < len(c.deploys) {
		to.Timestamp = c.deploys[to.CatalogVersion]
	}
	frame := &wire.IntentFrame{From: from, To: &wire.FencedStamp{Timestamp: to.Timestamp, CatalogVersion: to.CatalogVersion, Fence: c.fences[len(c.fences)-1]}}
	for _, intent := range c.intents {
		if from < intent.timestamp && intent.timestamp <= to.Timestamp {
			frame.Intents = kv.PackedIntents(frame.Intents).Append(intent.timestamp, intent.spans)
		}
	}
	return frame
}

func (c *modelCluster) answerChanges(node *modelNode, request *wire.Changes, canWait bool) *wire.Message {
	fenceCount, _ := slices.BinarySearch(c.fences, request.To+1)
	assert.GreaterOrEqual(c.t, request.RequiredConfirmation, c.fences[fenceCount-1], "a deposed leader could answer")
	region := c.regions[slices.IndexFunc(c.regions, func(r *modelRegion) bool { return r.Region.Id == request.RegionId })]
	span, reply := request.Span.ToKV(), &wire.ChangesReply{IsReset: request.From < region.historyFloor}
	if region.leader != node {
		return newFailure(wire.Failure_NOT_LEADER, false)
	} else if !region.Region.GetSpan().Covers(span) {
		return newFailure(wire.Failure_WRONG_REGION, false)
	}
	var lockedKeys []kv.Span
	for _, write := range c.writes {
		switch {
		case !span.Contains(write.Key):
		case write.isLocked && write.lowerBound < request.To:
			lockedKeys = append(lockedKeys, kv.Span{Start: write.Key})
		case !reply.IsReset && write.hasCommitted && request.From < write.timestamp && write.timestamp <= request.To:
			reply.Commits = append(reply.Commits, &wire.Commit{Stamp: wire.NewStamp(c.getStamp(write.timestamp)), Writes: kv.PackPairs([]kv.Pair{write.Pair})})
		}
	}
	if region.isSplitting {
		lockedKeys = append(lockedKeys, span)
	}
	for _, locked := range kv.NewSpanSet(lockedKeys) {
		reply.LockedSpans = kv.PackedSpans(reply.LockedSpans).Append(locked)
	}
	if canWait && len(lockedKeys) > 0 {
		return nil
	}
	return &wire.Message{Body: &wire.Message_ChangesReply{ChangesReply: reply}}
}

func (c *modelCluster) newID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *modelCluster) findRegion(key []byte) *modelRegion {
	return c.regions[slices.IndexFunc(c.regions, func(r *modelRegion) bool { return r.Region.GetSpan().Contains(key) })]
}

func (c *modelCluster) findLock(key []byte) *modelWrite {
	for _, write := range c.writes {
		if write.isLocked && slices.Equal(write.Key, key) {
			return write
		}
	}
	return nil
}

// lockKey takes a lower bound that is boundAge behind the clock, as a leader does that has not heard of the oracle lately.
func (c *modelCluster) lockKey(key []byte, boundAge uint64) *modelWrite {
	c.writes = append(c.writes, &modelWrite{Pair: kv.Pair{Key: key, Value: fmt.Append(nil, c.newID())}, lowerBound: c.clock - boundAge, isLocked: true})
	return c.writes[len(c.writes)-1]
}

// grant gives writes a timestamp, or a higher one as after a failover. The intent of a large transaction names one range.
func (c *modelCluster) grant(isLarge bool, writes ...*modelWrite) {
	c.clock++
	var spans []kv.Span
	for _, write := range writes {
		write.timestamp, spans = c.clock, append(spans, kv.Span{Start: write.Key})
	}
	if spans = kv.NewSpanSet(spans); isLarge {
		spans = []kv.Span{{Start: spans[0].Start, End: spans[len(spans)-1].GetEnd()}}
	}
	intent := modelIntent{timestamp: c.clock}
	for _, span := range spans {
		intent.spans = intent.spans.Append(span)
	}
	c.intents = append(c.intents, intent)
	c.wakeRequests()
}

func (c *modelCluster) resolve(write *modelWrite, commits bool) {
	write.isLocked, write.hasCommitted = false, commits && write.timestamp != 0
	c.wakeRequests()
}

// moveLeader leaves the region without one if leader is nil.
func (c *modelCluster) moveLeader(region *modelRegion, leader *modelNode) {
	for _, node := range []*modelNode{region.leader, leader} {
		if node != nil {
			node.version++
		}
	}
	region.leader, region.isSplitting = leader, false
	region.Term++
	c.clock++
	c.fences = append(c.fences, c.clock)
	c.wakeRequests()
}

func (c *modelCluster) splitRegion(key []byte, rightLeader *modelNode) {
	left := c.findRegion(key)
	if slices.Equal(left.Region.Start, key) || left.leader == nil {
		return
	}
	right := &modelRegion{Route: &wire.Route{Region: left.Region.CloneVT()}, historyFloor: left.historyFloor}
	right.Region.Id, right.Region.Start, left.Region.End, left.isSplitting = c.newID(), key, key, false
	left.Region.Generation++
	right.Region.Generation++
	left.leader.version++
	c.regions = append(c.regions, right)
	c.moveLeader(right, rightLeader)
}

// moveOracle loses the intents.
func (c *modelCluster) moveOracle(node *modelNode) {
	c.oracle, c.intentFloor = node, c.clock+5
	c.oracleTerm++
	c.clock, c.fences = c.intentFloor+1, append(c.fences, c.intentFloor)
	c.wakeRequests()
}

// setDown stops a node, or starts it again with no leadership.
func (c *modelCluster) setDown(node *modelNode, isDown bool) {
	for _, region := range c.regions {
		if region.leader == node {
			c.moveLeader(region, nil)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.isDown, node.bootID, node.version = isDown, c.newID(), 0
}
