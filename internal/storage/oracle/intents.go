package oracle

import (
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// maxChunkBytes also bounds a frame, which is part of one chunk. A follower gets one frame per round trip, and 50,000 commits take 2.5 MB.
	maxChunkBytes = 1 << 20
	// minChunkCount makes the chunks of a small log smaller, since the log discards whole chunks.
	minChunkCount = 8
	// maxFollowerCount bounds the requests that wait for a frame. Each process has one.
	maxFollowerCount = 1 << 12
	// maxViewCount bounds the filtered copies of a chunk. The servers of an app read the same indexes, and further followers get all intents.
	maxViewCount = 4
)

// intentLog holds every intent in (floor, last].
type intentLog struct {
	floor     kv.Timestamp
	last      kv.Stamp
	chunks    []*intentChunk
	byteCount int
	// A follower that is further behind than maxBytes asks the leaders for what it has missed.
	maxBytes  int
	followers []follower
	terms     wire.OracleTerms // up to the term that issued last
}

// intentChunk holds the intents from the previous chunk up to last, which have one catalog version. It only grows,
// so a frame shares its memory.
type intentChunk struct {
	last kv.Stamp
	intentList
	indexes kv.IndexSet // that have an intent
	views   []*chunkView
}

// intentList is in timestamp order.
type intentList struct {
	intents    kv.PackedIntents
	timestamps []kv.Timestamp
	offsets    []int32 // in intents, parallel to timestamps
}

func (l *intentList) append(timestamp kv.Timestamp, spans kv.PackedSpans) {
	l.timestamps, l.offsets = append(l.timestamps, timestamp), append(l.offsets, int32(len(l.intents)))
	l.intents = l.intents.Append(timestamp, spans)
}

// findAbove returns the intents above timestamp, which share the memory of the list.
func (l *intentList) findAbove(timestamp kv.Timestamp) kv.PackedIntents {
	if index, _ := slices.BinarySearch(l.timestamps, timestamp+1); index < len(l.offsets) {
		return slices.Clip(l.intents[l.offsets[index]:])
	}
	return nil
}

type follower struct {
	to     wire.Requester
	from   kv.Timestamp
	unread kv.IndexSet
	termID uint64
}

func newFollower(to wire.Requester, request *wire.FollowIntents) follower {
	return follower{to, request.GetFrom(), kv.DecodeIndexSet(request.GetUnreadIndexes()), request.GetOracleTermId()}
}

// advance follows each issue of timestamps.
func (l *intentLog) advance(timestamp kv.Timestamp, catalogVersion uint64) {
	l.last = kv.Stamp{Timestamp: timestamp, CatalogVersion: catalogVersion}
	if count := len(l.chunks); count == 0 || l.chunks[count-1].last.CatalogVersion != catalogVersion || len(l.chunks[count-1].intents) >= min(maxChunkBytes, l.maxBytes/minChunkCount) {
		l.addChunk()
		for ; l.byteCount > l.maxBytes; l.chunks[0], l.chunks = nil, l.chunks[1:] {
			l.floor, l.byteCount = l.chunks[0].last.Timestamp, l.byteCount-len(l.chunks[0].intents)
		}
	}
	l.chunks[len(l.chunks)-1].last = l.last
}

// addChunk expects the new chunk to grow slightly larger than the previous chunk.
func (l *intentLog) addChunk() {
	added := &intentChunk{}
	if count := len(l.chunks); count > 0 {
		previous := l.chunks[count-1]
		if count > 1 {
			l.chunks[count-2].views = nil // most followers have passed that chunk
		}
		byteCount, intentCount := len(previous.intents)*9/8, len(previous.offsets)*9/8
		added.intents, added.timestamps, added.offsets = make(kv.PackedIntents, 0, byteCount), make([]kv.Timestamp, 0, intentCount), make([]int32, 0, intentCount)
	}
	l.chunks = append(l.chunks, added)
}

// append adds an intent at the last timestamp.
func (l *intentLog) append(spans kv.PackedSpans) {
	if len(spans) == 0 {
		return
	}
	chunk := l.chunks[len(l.chunks)-1]
	offset := len(chunk.intents)
	chunk.append(l.last.Timestamp, spans)
	l.byteCount += len(chunk.intents) - offset
	for span := range spans.All() {
		if slot, isFound := kv.FindIndexSlot(span); isFound {
			chunk.indexes.Add(slot)
		}
	}
}

func (l *intentLog) addFollower(f follower) {
	switch index := slices.IndexFunc(l.followers, func(old follower) bool { return old.to.Address == f.to.Address }); {
	case index < 0 && len(l.followers) < maxFollowerCount:
		l.followers = append(l.followers, f)
	case index >= 0 && f.from >= l.followers[index].from: // a lower from is a delayed copy of an earlier request
		l.followers[index] = f
	}
}

func (l *intentLog) sendFrames(fence kv.Timestamp, send func(address string, message *wire.Message)) {
	l.followers = slices.DeleteFunc(l.followers, func(f follower) bool {
		if f.from >= l.last.Timestamp {
			return false
		}
		send(f.to.Address, &wire.Message{RequestId: f.to.RequestID, Body: &wire.Message_IntentFrame{IntentFrame: l.newFrame(f, fence)}})
		return true
	})
}

// newFrame returns the intents that follow the position of f, up to the end of their chunk.
func (l *intentLog) newFrame(f follower, fence kv.Timestamp) *wire.IntentFrame {
	from := max(f.from, l.floor)
	chunk := l.chunks[sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].last.Timestamp > from })]
	frame := &wire.IntentFrame{From: from, To: &wire.FencedStamp{Timestamp: chunk.last.Timestamp, CatalogVersion: chunk.last.CatalogVersion, Fence: fence}}
	if f.termID != l.terms.GetLastID() {
		frame.OracleTerms = l.terms
	}
	if view := chunk.getView(&f.unread); view != nil {
		frame.Intents, frame.OmittedIndexes = view.findAbove(from), view.omitted.Encode()
	} else {
		frame.Intents = chunk.findAbove(from)
	}
	return frame
}

// chunkView is a chunk without the spans of some indexes. The followers that read the same indexes share it.
type chunkView struct {
	intentList
	unread, omitted kv.IndexSet
	// scannedBytes is how much of the chunk it covers.
	scannedBytes int
}

// getView returns the current view of the chunk without unread, or nil if a follower gets the chunk itself.
func (c *intentChunk) getView(unread *kv.IndexSet) *chunkView {
	index := slices.IndexFunc(c.views, func(view *chunkView) bool { return view.unread == *unread })
	if index < 0 {
		if !c.indexes.Overlaps(unread) || len(c.views) == maxViewCount {
			return nil
		}
		index, c.views = len(c.views), append(c.views, &chunkView{unread: *unread})
	}
	view := c.views[index]
	var kept kv.PackedSpans
	for timestamp, spans := range c.intents[view.scannedBytes:].All() {
		kept = kept[:0]
		for span := range spans.All() {
			if slot, isFound := kv.FindIndexSlot(span); isFound && unread.Contains(slot) {
				view.omitted.Add(slot)
			} else {
				kept = kept.Append(span)
			}
		}
		if len(kept) > 0 {
			view.append(timestamp, kept)
		}
	}
	view.scannedBytes = len(c.intents)
	return view
}
