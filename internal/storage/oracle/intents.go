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
	offsets    []int32 // in intents, parallel to timestamps
}

type follower struct {
	to   wire.Requester
	from kv.Timestamp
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
}

func (l *intentLog) addFollower(to wire.Requester, from kv.Timestamp) {
	switch index := slices.IndexFunc(l.followers, func(old follower) bool { return old.to.Address == to.Address }); {
	case index < 0 && len(l.followers) < maxFollowerCount:
		l.followers = append(l.followers, follower{to, from})
	case index >= 0 && from >= l.followers[index].from: // a lower from is a delayed copy of an earlier request
		l.followers[index] = follower{to, from}
	}
}

func (l *intentLog) sendFrames(fence kv.Timestamp, send func(address string, message *wire.Message)) {
	l.followers = slices.DeleteFunc(l.followers, func(f follower) bool {
		if f.from >= l.last.Timestamp {
			return false
		}
		send(f.to.Address, &wire.Message{RequestId: f.to.RequestID, Body: &wire.Message_IntentFrame{IntentFrame: l.newFrame(f.from, fence)}})
		return true
	})
}

// newFrame returns the intents that follow from, up to the end of their chunk.
func (l *intentLog) newFrame(from, fence kv.Timestamp) *wire.IntentFrame {
	from = max(from, l.floor)
	chunk := l.chunks[sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].last.Timestamp > from })]
	frame := &wire.IntentFrame{From: from, To: &wire.FencedStamp{Timestamp: chunk.last.Timestamp, CatalogVersion: chunk.last.CatalogVersion, Fence: fence}}
	if index, _ := slices.BinarySearch(chunk.timestamps, from+1); index < len(chunk.offsets) {
		frame.Intents = slices.Clip(chunk.intents[chunk.offsets[index]:])
	}
	return frame
}
