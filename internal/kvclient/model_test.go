package kvclient

import (
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// modelCluster produces the feeds of a small cluster, by the rules of wire/feed.proto.
type modelCluster struct {
	clock   kv.Timestamp
	lastID  uint64
	nodes   []*modelNode
	regions []*modelRegion
	locks   []*modelLock
	history []*wire.Commit
}

type modelNode struct {
	address  string
	bootID   uint64
	sequence uint64
	next     wire.FeedFrame
	frames   []*wire.FeedFrame // of this boot
}

type modelRegion struct {
	leader       *modelNode
	announcement *wire.Announcement
}

// modelLock is a write that has its timestamp, but has not committed.
type modelLock struct {
	key       []byte
	timestamp kv.Timestamp
	hold      *wire.Hold
}

func newModelCluster(addresses ...string) *modelCluster {
	c := &modelCluster{clock: 100}
	for _, address := range addresses {
		c.nodes = append(c.nodes, &modelNode{address: address, bootID: c.newID()})
	}
	c.regions = []*modelRegion{{}}
	c.announce(c.regions[0], c.nodes[0], &wire.Region{Id: c.newID(), Start: kv.KeySpace.Start, End: kv.KeySpace.End}, 1)
	return c
}

func (c *modelCluster) newID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *modelCluster) findRegion(key []byte) *modelRegion {
	return c.regions[slices.IndexFunc(c.regions, func(r *modelRegion) bool { return r.announcement.Region.GetSpan().Contains(key) })]
}

func (c *modelCluster) findLock(key []byte) *modelLock {
	for _, lock := range c.locks {
		if slices.Equal(lock.key, key) {
			return lock
		}
	}
	return nil
}

func (c *modelCluster) announce(region *modelRegion, leader *modelNode, descriptor *wire.Region, term uint64) {
	region.leader, region.announcement = leader, &wire.Announcement{Id: c.newID(), Region: descriptor, Term: term}
	leader.next.Announcements = append(leader.next.Announcements, region.announcement)
	for _, lock := range c.locks {
		if descriptor.GetSpan().Contains(lock.key) {
			c.addHold(lock, lock.hold.Spans[0].ToKV(), lock.hold.Bound)
		}
	}
}

func (c *modelCluster) withdraw(region *modelRegion) {
	next := &region.leader.next
	next.Announcements = slices.DeleteFunc(next.Announcements, func(a *wire.Announcement) bool { return a == region.announcement })
	next.WithdrawnRegionIds = append(next.WithdrawnRegionIds, region.announcement.Region.Id)
	for _, lock := range c.locks {
		if c.findRegion(lock.key) == region {
			c.releaseHold(lock)
		}
	}
}

func (c *modelCluster) addHold(lock *modelLock, span kv.Span, bound kv.Timestamp) {
	region := c.findRegion(lock.key)
	span = span.Intersect(region.announcement.Region.GetSpan())
	lock.hold = &wire.Hold{
		Id: c.newID(), Bound: bound, Spans: []*wire.Span{wire.NewSpan(span)}, Reason: wire.Hold_LOCK, RegionId: region.announcement.Region.Id,
	}
	region.leader.next.Holds = append(region.leader.next.Holds, lock.hold)
}

func (c *modelCluster) releaseHold(lock *modelLock) {
	next := &c.findRegion(lock.key).leader.next
	next.Holds = slices.DeleteFunc(next.Holds, func(hold *wire.Hold) bool { return hold == lock.hold })
	next.ReleasedHoldIds = append(next.ReleasedHoldIds, lock.hold.Id)
}

// lockKey holds span, which contains key, at a bound that may be below what was resolved before.
func (c *modelCluster) lockKey(key []byte, span kv.Span, boundAge uint64) {
	lock := &modelLock{key: key, timestamp: c.clock + 1}
	c.addHold(lock, span, c.clock-boundAge)
	c.clock++
	c.locks = append(c.locks, lock)
}

func (c *modelCluster) commitLock(lock *modelLock) {
	c.releaseHold(lock)
	c.locks = slices.DeleteFunc(c.locks, func(other *modelLock) bool { return other == lock })
	commit := &wire.Commit{Stamp: &wire.Stamp{Timestamp: lock.timestamp}, Writes: []*wire.Pair{{Key: lock.key, Value: []byte("v")}}}
	next := &c.findRegion(lock.key).leader.next
	c.history, next.Commits = append(c.history, commit), append(next.Commits, commit)
}

func (c *modelCluster) moveLeader(region *modelRegion, leader *modelNode) {
	c.withdraw(region)
	c.announce(region, leader, region.announcement.Region, region.announcement.Term+1)
}

func (c *modelCluster) splitRegion(key []byte, rightLeader *modelNode) {
	left, right := c.findRegion(key), &modelRegion{}
	whole := left.announcement.Region
	if slices.Equal(whole.Start, key) {
		return
	}
	c.withdraw(left)
	c.regions = append(c.regions, right)
	c.announce(left, left.leader,
		&wire.Region{Id: whole.Id, Start: whole.Start, End: key, Generation: whole.Generation + 1}, left.announcement.Term)
	c.announce(right, rightLeader, &wire.Region{Id: c.newID(), Start: key, End: whole.End, Generation: whole.Generation + 1}, 1)
}

// restartNode loses the node's unsent frame, and elects it again in all its regions.
func (c *modelCluster) restartNode(node *modelNode) {
	node.bootID, node.sequence, node.frames = c.newID(), 0, nil
	node.next.Reset()
	for _, region := range c.regions {
		if region.leader == node {
			c.announce(region, node, region.announcement.Region, region.announcement.Term+1)
		}
	}
}

func (c *modelCluster) emitFrame(node *modelNode) *wire.FeedFrame {
	c.clock++
	node.sequence++
	frame := node.next.CloneVT()
	frame.BootId, frame.Sequence, frame.Stamp = node.bootID, node.sequence, &wire.Stamp{Timestamp: c.clock}
	node.next.Reset()
	node.frames = append(node.frames, frame)
	return frame
}

// restateFrame returns the initial frame that corresponds to a frame just emitted.
func (c *modelCluster) restateFrame(node *modelNode, last *wire.FeedFrame) *wire.FeedFrame {
	frame := &wire.FeedFrame{BootId: last.BootId, Sequence: last.Sequence, Stamp: last.Stamp, IsInitial: true}
	for _, region := range c.regions {
		if region.leader == node {
			frame.Announcements = append(frame.Announcements, region.announcement)
		}
	}
	for _, lock := range c.locks {
		if c.findRegion(lock.key).leader == node {
			frame.Holds = append(frame.Holds, lock.hold)
		}
	}
	return frame
}

// answerCatchUp returns nil if the announcement is no longer current.
func (c *modelCluster) answerCatchUp(request *wire.CatchUp, isReset bool) *wire.CatchUpReply {
	for _, region := range c.regions {
		if region.announcement.Id != request.AnnouncementId {
			continue
		}
		reply := &wire.CatchUpReply{IsReset: isReset}
		for _, commit := range c.history {
			if !isReset && commit.Stamp.Timestamp > request.From && c.findRegion(commit.Writes[0].Key) == region {
				reply.Commits = append(reply.Commits, commit)
			}
		}
		return reply
	}
	return nil
}
