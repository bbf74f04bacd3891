package actor

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

const (
	maxSplitKeyCount = 1000
	// splitAllocationTimeout ends the wait for region ids, during which the region works as usual.
	splitAllocationTimeout = time.Second
	// splitDrainTimeout ends the wait for the transactions on the keys that leave. New ones wait meanwhile, so
	// only the attempt after a timeout waits longer, and only for transactions that are about to end.
	splitDrainTimeout = 100 * time.Millisecond
	// splitStepInterval follows a split that has copied as many outcomes as it may. A burst of those would stall the engine.
	splitStepInterval = time.Second
)

// pendingSplit acts like a lock on the keys that leave the region.
type pendingSplit struct {
	to            wire.Requester
	keys          [][]byte
	isPartial     bool // the request had more keys
	isManual      bool
	generation    uint64 // of the region with leavingSpan
	retained      *format.RetainedOutcomes
	leavingSpan   kv.Span
	firstRegionID uint64 // 0 until allocated
	isProposed    bool
	deadline      time.Duration
}

// leavingKeys are those of a proposed split or freeze. Another replica may apply that first, and another region then commits
// there, unknown to this leader. So reads of these keys wait.
type leavingKeys struct {
	span       kv.Span
	lowerBound kv.Timestamp // below the commits of the other region
	reason     wire.FrontierHold_Reason
	waiters    []func()
}

// blocks reports whether span may have commits at or below timestamp elsewhere. k may be nil.
func (k *leavingKeys) blocks(span kv.Span, timestamp kv.Timestamp) bool {
	return k != nil && k.lowerBound < timestamp && k.span.Overlaps(span)
}

// releaseLeavingKeys resumes the transactions and the reads that have waited for a split or a merge.
func (l *leader) releaseLeavingKeys() {
	leaving := l.leaving
	l.leaving, l.isStatusChanged = nil, true
	l.transactions.EndSplit()
	if leaving != nil {
		l.postIfLeading(func() {
			for _, resume := range leaving.waiters {
				resume()
			}
		})
	}
}

// isResizing reports whether the leader is splitting its region, or merging it into another.
func (l *leader) isResizing() bool { return l.split != nil || l.merge != nil }

func (l *leader) splitAutomatically(keys [][]byte) { l.startSplit(wire.Requester{}, keys, false) }

func (l *leader) startSplit(to wire.Requester, keys [][]byte, isManual bool) {
	span := l.state.Region.GetSpan()
	isManual = isManual && l.table.hasMerges() // a replica of an earlier release would not record it
	if len(keys) > 0 && bytes.Equal(keys[0], span.Start) {
		keys = keys[1:]
		if isManual && !l.state.HasManualStart {
			l.proposeCollect(&format.Collect{SetsManualStart: true}, func(*wire.Failure) { l.isStatusChanged = true })
		}
	}
	if failure := l.checkSplitKeys(keys); failure != nil || len(keys) == 0 {
		l.Reply(to, wire.NewDone(0, failure))
		return
	}
	retained := l.state.DescribeRetainedOutcomes(l.table.GetWatermark, l.table.GetSettledWatermark)
	stepKeys := l.state.LimitSplitKeys(keys, retained) // the requester repeats the others
	split := &pendingSplit{
		to: to, keys: stepKeys, retained: retained, isPartial: len(stepKeys) < len(keys), isManual: isManual, generation: l.state.Region.Generation,
		deadline: l.now + splitAllocationTimeout, leavingSpan: kv.Span{Start: stepKeys[0], End: span.End},
	}
	l.split = split
	l.WakeBy(split.deadline)
	l.table.AllocateRegionIDs(len(keys), func(firstID uint64) {
		l.postIfLeading(func() {
			if l.split == split {
				split.firstRegionID, split.deadline = firstID, l.now+splitDrainTimeout
				l.transactions.BeginSplit(kv.Span{Start: span.Start, End: keys[0]})
				l.WakeBy(split.deadline)
			}
		})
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
	// A learner would have to be copied into every part, from a snapshot that predates them. A resumable snapshot would start again.
	if len(keys) > 0 && (l.isResizing() || l.now < l.nextSplitTime || l.replica.HasOperation() || l.findRetainedLogIndex() != 0) {
		return wire.NewFailure(wire.Failure_CONFLICT, "region %d is already splitting, merging or moving", l.regionID)
	}
	return nil
}

// advanceSplit proposes the split once no transaction has a lock on a key that leaves, except those that the split divides.
func (l *leader) advanceSplit() {
	split := l.split
	if split.firstRegionID == 0 || split.isProposed {
		return
	}
	if l.proposalTime = 0; !l.transactions.IsReadyForSplit() { // the resolves that it waits for are urgent now
		return
	}
	split.isProposed, l.hasSplitTimedOut = true, false
	l.leaving = &leavingKeys{span: split.leavingSpan, lowerBound: l.table.Clock.GetTimestamp(), reason: wire.FrontierHold_SPLIT}
	body := &format.Split{Generation: split.generation, Keys: split.keys, FirstRegionId: split.firstRegionID, LeaderStoreId: l.table.Peers.GetStoreID()}
	body.RetainedOutcomes, body.IsManual = split.retained, split.isManual
	command := &format.Command{Body: &format.Command_Split{Split: body}}
	if l.transactions.HasLeavingLocks() {
		command.Body = &format.Command_SplitWithPrepares{SplitWithPrepares: body}
	}
	l.Propose(command, true, l.endSplit)
}

func (l *leader) tickSplit() {
	switch split := l.split; {
	case split == nil || split.isProposed:
	case l.now < split.deadline:
		l.WakeBy(split.deadline)
	case l.hasSplitTimedOut && split.firstRegionID != 0 && l.HasLiveQuorum() && !l.transactions.IsSplitStalled():
		split.deadline = l.now + splitDrainTimeout
		l.WakeBy(split.deadline)
	default:
		l.hasSplitTimedOut = true
		l.table.Logger.Info("region split timed out", "region", l.regionID, "has_region_ids", split.firstRegionID != 0)
		l.endSplit(wire.NewFailure(wire.Failure_CONFLICT, "the split of region %d timed out waiting for region ids or transactions", l.regionID))
	}
}

func (l *leader) endSplit(failure *wire.Failure) {
	if failure == nil && l.split.isPartial {
		l.nextSplitTime = l.now + splitStepInterval
	}
	if failure == nil {
		l.sizing.nextSplitTime = 0
	}
	l.Reply(l.split.to, wire.NewDone(0, failure))
	l.split = nil
	l.releaseLeavingKeys()
}

// finishSplit follows the checkpoint of an entry that has split the region.
func (a *actor) finishSplit(effects *entryEffects) {
	m, state := &a.maintenance, a.replica.State
	isCampaigning := effects.split.LeaderStoreId == a.table.Peers.GetStoreID() && a.leader != nil
	a.observeSpanChange()
	a.cancelResumableTransfers()
	a.replica.UpdateMembers()
	m.loadWindowTime, m.busyTime, a.isStatusChanged = a.now, 0, true
	a.table.createRegions(a.disk, effects.created, func(part *actor) {
		if isCampaigning {
			part.replica.CampaignSoon()
		} else {
			part.replica.PostponeCampaign()
		}
	})
	a.table.setSpan(a.regionID, state.Region)
	if a.leader != nil {
		a.table.Logger.Info("region split", "region", a.regionID, "first_new_region", effects.split.FirstRegionId, "new_region_count", len(effects.created))
	}
}
