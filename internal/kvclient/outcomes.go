package kvclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

// outcomeRetention is how long a transaction's prepare notices are kept, at least. Forgetting one only
// leaves its commit to the resolve.
const outcomeRetention = 500 * time.Millisecond

// outcomeTable derives commits from the notices of their prepares. A transaction is committed exactly
// when all its participants have prepared it, so a follower that has heard from each need not wait a
// batch for the resolves, nor respect the transaction's holds.
type outcomeTable struct {
	current, previous map[txn.ID]*outcome
	rotationTime      time.Duration
}

type outcome struct {
	notices     []*wire.PrepareNotice // of distinct regions
	streams     []*stream             // that sent them
	isCommitted bool
}

func (t *outcomeTable) find(id *wire.TransactionID) *outcome {
	key := txn.NewID(id)
	if found := t.current[key]; found != nil {
		return found
	}
	return t.previous[key]
}

// isObsolete reports whether the commit for which hold keeps its keys back has been queued.
func (t *outcomeTable) isObsolete(hold *wire.Hold) bool {
	if hold.Reason != wire.Hold_LOCK || hold.TransactionId == nil {
		return false
	}
	found := t.find(hold.TransactionId)
	return found != nil && found.isCommitted
}

// add returns the transaction's outcome if notice completes it.
func (t *outcomeTable) add(sender *stream, notice *wire.PrepareNotice, now time.Duration) *outcome {
	if t.current == nil || now >= t.rotationTime {
		t.current, t.previous, t.rotationTime = make(map[txn.ID]*outcome, len(t.current)), t.current, now+outcomeRetention
	}
	found := t.find(notice.Id)
	if found == nil {
		found = &outcome{}
		t.current[txn.NewID(notice.Id)] = found
	}
	if found.isCommitted || slices.ContainsFunc(found.notices, func(other *wire.PrepareNotice) bool { return other.RegionId == notice.RegionId }) {
		return nil
	}
	found.notices, found.streams = append(found.notices, notice), append(found.streams, sender)
	if len(found.notices) != int(notice.ParticipantCount) {
		return nil
	}
	found.isCommitted = true
	return found
}

// receivePrepareNotices queues the commits that a frame's notices complete, and then drops their holds.
func (f *follower) receivePrepareNotices(sender *stream, notices []*wire.PrepareNotice, now time.Duration) {
	if !f.isFollowing {
		return
	}
	var affected []*stream
	for _, notice := range notices {
		committed := f.outcomes.add(sender, notice, now)
		if committed == nil {
			continue
		}
		var stamp kv.Stamp
		for _, prepared := range committed.notices {
			if prepared.Stamp.GetTimestamp() > stamp.Timestamp {
				stamp = prepared.Stamp.ToKV()
			}
		}
		for index, prepared := range committed.notices {
			f.queueCommit(stamp, prepared.Writes)
			if stream := committed.streams[index]; len(prepared.Writes) > 0 && !slices.Contains(affected, stream) {
				affected = append(affected, stream)
			}
		}
		committed.notices, committed.streams = nil, nil
	}
	for _, stream := range affected {
		holdCount := len(stream.holds)
		if stream.holds = slices.DeleteFunc(stream.holds, f.outcomes.isObsolete); len(stream.holds) < holdCount {
			f.table.sources[stream.index] = &source{timestamp: f.table.sources[stream.index].timestamp, holds: newHoldIndex(stream.holds)}
		}
	}
}
