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
}

// intentChunk holds the intents from the previous chunk up to last, which have one catalog version. It only grows,
// so a frame shares its memory.
type intentChunk struct {
	last       kv.Stamp
	intents    kv.PackedIntents
	timestamps []kv.Timestamp
	offsets    []int32     // in intents, parallel to timestamps
	indexes    kv.IndexSet // that have an intent
}

type follower struct {
	to     wire.Requester
	from   kv.Timestamp
	unread kv.IndexSet
}

func newFollower(to wire.Requester, request *wire.FollowIntents) follower {
	return follower{to, request.GetFrom(), kv.DecodeIndexSet(request.GetUnreadIndexes())}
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
	chunk.timestamps, chunk.offsets = append(chunk.timestamps, l.last.Timestamp), append(chunk.offsets, int32(offset))
	chunk.intents = chunk.intents.Append(l.last.Timestamp, spans)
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
	if index, _ := slices.BinarySearch(chunk.timestamps, from+1); index < len(chunk.offsets) {
		frame.Intents = slices.Clip(chunk.intents[chunk.offsets[index]:])
	}
	if chunk.indexes.Overlaps(&f.unread) {
		omitIndexes(frame, &f.unread)
	}
	return frame
}

// omitIndexes replaces the intents of frame by a copy without the spans of unread.
func omitIndexes(frame *wire.IntentFrame, unread *kv.IndexSet) {
	var omitted kv.IndexSet
	var kept kv.PackedIntents
	var keptSpans kv.PackedSpans
	for timestamp, spans := range kv.PackedIntents(frame.Intents).All() {
		keptSpans = keptSpans[:0]
		for span := range spans.All() {
			if slot, isFound := kv.FindIndexSlot(span); isFound && unread.Contains(slot) {
				omitted.Add(slot)
			} else {
				keptSpans = keptSpans.Append(span)
			}
		}
		if len(keptSpans) > 0 {
			kept = kept.Append(timestamp, keptSpans)
		}
	}
	frame.Intents, frame.OmittedIndexes = kept, omitted.Encode()
}
