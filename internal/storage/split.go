package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	maxSplitKeyCount = 1000
	// splitAllocationTimeout ends the wait for region ids, during which the region works as usual.
	splitAllocationTimeout = time.Second
	// splitDrainTimeout ends the wait for the transactions on the keys that leave. New ones wait
	// meanwhile, so a transaction in doubt must not prolong it.
	splitDrainTimeout = 100 * time.Millisecond
)

// pendingSplit acts like a lock on the keys that leave the region. Once the split is proposed, a
// follower may apply it first and commit in the new regions, unknown to this leader; so the keys are
// held back in the feed from then on.
type pendingSplit struct {
	to            requester
	keys          [][]byte
	stayingSpan   kv.Span
	leavingSpan   kv.Span
	firstRegionID uint64 // 0 until allocated
	isProposed    bool
	lowerBound    kv.Timestamp
	deadline      time.Duration
	holdID        uint64
}

// excludes reports whether a prepare must wait for the split, which may be nil.
func (s *pendingSplit) excludes(prepare *wire.Prepare) bool {
	return s != nil && s.firstRegionID != 0 && !txn.IsInside(prepare, s.stayingSpan)
}

// blocks reports whether leavingSpan may have commits at or below timestamp elsewhere. s may be nil.
func (s *pendingSplit) blocks(timestamp kv.Timestamp) bool {
	return s != nil && s.isProposed && s.lowerBound < timestamp
}

func (l *leader) startSplit(to requester, keys [][]byte) {
	n, span := l.node, l.state.Region.GetSpan()
	if len(keys) > 0 && bytes.Equal(keys[0], span.Start) {
		keys = keys[1:]
	}
	if failure := l.checkSplitKeys(keys); failure != nil || len(keys) == 0 {
		n.replyDone(to, 0, failure)
		return
	}
	split := &pendingSplit{
		to: to, keys: keys, deadline: n.now + splitAllocationTimeout,
		stayingSpan: kv.Span{Start: span.Start, End: keys[0]}, leavingSpan: kv.Span{Start: keys[0], End: span.End},
	}
	l.split = split
	l.keepTicking()
	n.callSystem(&wire.SystemRequest{Change: &wire.SystemRequest_AllocateRegionIds{AllocateRegionIds: uint32(len(keys))}}, func(firstID uint64) {
		if l.split == split {
			split.firstRegionID, split.deadline = firstID, n.now+splitDrainTimeout
			l.advanceSplit()
		}
	})
}

func (l *leader) checkSplitKeys(keys [][]byte) *wire.Failure {
	if len(keys) > maxSplitKeyCount {
		return wire.NewFailure(wire.Failure_INVALID, "a split has %d keys; the limit is %d", len(keys), maxSplitKeyCount)
	}
	previous := l.state.Region.Start
	for _, key := range keys {
		switch {
		case !l.state.Region.GetSpan().Contains(key):
			return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d does not contain split key %q", l.regionID, key)
		case bytes.Compare(key, previous) <= 0 || len(key) > kv.MaxKeyBytes:
			return wire.NewFailure(wire.Failure_INVALID, "split keys must ascend and have at most %d bytes", kv.MaxKeyBytes)
		}
		previous = key
	}
	// A learner would have to be copied into every part, from a snapshot that predates them.
	if len(keys) > 0 && (l.split != nil || l.operation != nil) {
		return wire.NewFailure(wire.Failure_CONFLICT, "region %d is already splitting or moving", l.regionID)
	}
	return nil
}

// advanceSplit proposes the split once no transaction holds a lock on a key that leaves.
func (l *leader) advanceSplit() {
	split := l.split
	isHolding := func(t *transaction) bool { return t.Mode == txn.Held && split.excludes(t.prepare) }
	if split == nil || split.firstRegionID == 0 || split.isProposed || slices.ContainsFunc(l.transactions, isHolding) {
		return
	}
	split.isProposed, split.lowerBound = true, l.node.newest.Timestamp
	command := &wire.SplitCommand{Generation: l.state.Region.Generation, Keys: split.keys, FirstRegionId: split.firstRegionID, LeaderStoreId: l.node.getStoreID()}
	l.propose(&wire.Command{Body: &wire.Command_Split{Split: command}}, func(_ uint64, failure *wire.Failure) { l.endSplit(failure) })
}

func (l *leader) tickSplit() {
	if l.split != nil && !l.split.isProposed && l.node.now > l.split.deadline {
		l.endSplit(wire.NewFailure(wire.Failure_CONFLICT, "the split of region %d timed out waiting for region ids or transactions", l.regionID))
	}
}

func (l *leader) endSplit(failure *wire.Failure) {
	l.node.releaseHold(&l.split.holdID)
	l.node.replyDone(l.split.to, 0, failure)
	l.split, l.hasNewRoom = nil, true
	l.markChanged()
}

func (r *replica) applySplit(command *wire.SplitCommand) *wire.Failure {
	n, needsMeasurement := r.node, r.needsMeasurement || !r.isSmall()
	created, failure := r.state.ApplySplit(command)
	if failure != nil {
		return failure
	}
	r.updateMembers()
	for _, stored := range created {
		part := n.createRegion(stored, r.state.Applied, nil)
		if part == nil {
			continue
		}
		part.history = r.history.Restrict(stored.Region.GetSpan())
		part.load, part.needsMeasurement = r.load.restrictTo(stored.Region.GetSpan(), n.now), needsMeasurement
		if command.LeaderStoreId == n.getStoreID() && r.leader != nil {
			part.campaign()
		} else {
			part.postponeCampaign()
		}
	}
	r.history = r.history.Restrict(r.state.Region.GetSpan())
	r.load, r.needsMeasurement = r.load.restrictTo(r.state.Region.GetSpan(), n.now), needsMeasurement
	if r.leader != nil {
		n.logger.Info("region split", "region", r.regionID, "first_new_region", command.FirstRegionId, "new_region_count", len(created))
	}
	return nil
}
