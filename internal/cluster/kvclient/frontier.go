package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// frontier implements kv.Frontier, and is immutable. Every key is resolved at the position of the feed, unless it is held.
type frontier struct {
	position kv.Timestamp
	holds    *holdIndex // nil if there are none, as is usual
}

// frontierHold keeps keys resolved at no more than bound.
type frontierHold struct {
	span  kv.Span    // a range
	keys  kv.SpanSet // if not nil, the only ones of span that are held
	bound kv.Timestamp
	// regionID is 0 if no route has covered span.
	regionID     uint64
	isLeaderless bool
}

type holdIndex struct {
	holds   []frontierHold // by start
	maxEnds [][]byte       // the highest end of holds[:index+1]
	minimum kv.Timestamp
}

func newHoldIndex(holds []frontierHold) *holdIndex {
	if len(holds) == 0 {
		return nil
	}
	slices.SortFunc(holds, func(a, b frontierHold) int { return bytes.Compare(a.span.Start, b.span.Start) })
	index := &holdIndex{holds: holds, minimum: holds[0].bound}
	var maxEnd []byte
	for _, held := range holds {
		if bytes.Compare(held.span.End, maxEnd) > 0 {
			maxEnd = held.span.End
		}
		index.maxEnds, index.minimum = append(index.maxEnds, maxEnd), min(index.minimum, held.bound)
	}
	return index
}

// findHolder returns the lowest resolved timestamp in span, and the hold that determines it, if any.
func (f *frontier) findHolder(span kv.Span) (lowest kv.Timestamp, holder *frontierHold) {
	if lowest = f.position; f.holds == nil {
		return lowest, nil
	}
	holds := f.holds.holds
	first := sort.Search(len(holds), func(index int) bool { return bytes.Compare(f.holds.maxEnds[index], span.Start) > 0 })
	for index := first; index < len(holds); index++ {
		held := &holds[index]
		if !span.Overlaps(held.span) && bytes.Compare(held.span.Start, span.Start) > 0 {
			break
		}
		if held.bound < lowest && span.Overlaps(held.span) && (held.keys == nil || held.keys.Overlaps(span.Intersect(held.span))) {
			lowest, holder = held.bound, held
		}
	}
	return lowest, holder
}

// Get implements kv.Frontier.
func (f *frontier) Get(span kv.Span) kv.Timestamp {
	timestamp, _ := f.findHolder(span)
	return timestamp
}

// IsResolved implements kv.Frontier.
func (f *frontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return timestamp <= f.GetMinimum() || f.Get(span) >= timestamp
}

// GetMinimum implements kv.Frontier.
func (f *frontier) GetMinimum() kv.Timestamp {
	if f.holds == nil {
		return f.position
	}
	return min(f.position, f.holds.minimum)
}

// DescribeHolder implements kv.Frontier.
func (f *frontier) DescribeHolder(span kv.Span) string {
	switch _, held := f.findHolder(span); {
	case held == nil:
		return "the oracle's feed of intents"
	case held.regionID == 0:
		return "a region whose leader is unknown"
	case held.isLeaderless:
		return fmt.Sprintf("region %d, which has no leader with a quorum", held.regionID)
	case held.keys != nil:
		return fmt.Sprintf("a transaction in region %d", held.regionID)
	default:
		return fmt.Sprintf("region %d, which is being asked for its changes", held.regionID)
	}
}

// DescribeFrontierHold names the region or transaction behind a hold.
func DescribeFrontierHold(hold *wire.FrontierHold) string {
	switch hold.Reason {
	case wire.FrontierHold_LOCK:
		return fmt.Sprintf("transaction %d-%016x in region %d",
			hold.TransactionId.GetSnapshotTimestamp(), hold.TransactionId.GetNonce(), hold.RegionId)
	case wire.FrontierHold_SPLIT:
		return fmt.Sprintf("region %d, which is splitting", hold.RegionId)
	case wire.FrontierHold_MERGE:
		return fmt.Sprintf("region %d, which is merging", hold.RegionId)
	default:
		return fmt.Sprintf("region %d, whose leader has no quorum", hold.RegionId)
	}
}
