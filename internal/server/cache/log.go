package cache

import (
	"math"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	logRetention       = 3 * time.Second
	maxLogBytes        = 64 << 20
	writeOverheadBytes = 136
	keyFilterSize      = 1 << 16
	maxChunkWriteCount = 512
	maxChunkBytes      = 1 << 20
	maxChunkAge        = 250 * time.Millisecond
)

// commitLog buffers recent feed events. It closes the gap between reading a span at a timestamp
// and starting to follow it, for both cache fills and read sets. It is guarded by Cache.mutex.
type commitLog struct {
	// floor bounds what is missing: the log holds every delivered intent and commit above it.
	floor     kv.Stamp
	chunks    []*logChunk // in arrival order; only the last one grows
	byteCount int
	// newestWrites holds, by key hash, an upper bound of the timestamps of logged writes.
	newestWrites [keyFilterSize]kv.Timestamp
}

// logChunk holds consecutive writes. A full chunk is sorted by key when it is first searched, so
// checking a span against half a second of the fleet's writes takes a hundred binary searches.
type logChunk struct {
	writes    []loggedWrite
	newest    kv.Stamp // of this and all earlier chunks
	byteCount int
	startTime time.Duration
	next      *logChunk // nil while the chunk grows; afterwards the fields above never change

	sortOnce sync.Once
	sorted   sortedWrites
}

type loggedWrite struct {
	kv.Pair
	stamp kv.Stamp
	state valueState
}

type valueState uint8

const (
	valueKnown valueState = iota
	// valueRequested is an intent whose value follows later, if it commits.
	valueRequested
	// valueSkipped is an intent whose value the server will not get.
	valueSkipped
)

// beforeFollowing is the floor until the feed starts.
var beforeFollowing = kv.Stamp{Timestamp: math.MaxUint64}

func getWriteBytes(write kv.Pair) int { return writeOverheadBytes + len(write.Key) + len(write.Value) }

func (l *commitLog) appendWrite(write loggedWrite, hash uint64, now time.Duration) {
	var last *logChunk
	if len(l.chunks) > 0 {
		last = l.chunks[len(l.chunks)-1]
	}
	if last == nil || len(last.writes) == maxChunkWriteCount || last.byteCount > maxChunkBytes || now-last.startTime > maxChunkAge {
		added := &logChunk{startTime: now}
		if last != nil {
			added.writes, added.newest = make([]loggedWrite, 0, len(last.writes)), last.newest
			last.next = added
		}
		last, l.chunks = added, append(l.chunks, added)
	}
	last.writes = append(last.writes, write)
	if write.stamp.Timestamp > last.newest.Timestamp {
		last.newest = write.stamp
	}
	last.byteCount += getWriteBytes(write.Pair)
	l.byteCount += getWriteBytes(write.Pair)
	newest := &l.newestWrites[hash%keyFilterSize]
	*newest = max(*newest, write.stamp.Timestamp)
}

func (l *commitLog) raiseFloor(stamp kv.Stamp) {
	if stamp.Timestamp > l.floor.Timestamp {
		l.floor = stamp
	}
}

func (l *commitLog) discardOldCommits(now time.Duration) {
	for len(l.chunks) > 0 && (l.byteCount > maxLogBytes || now-l.chunks[0].startTime > logRetention) {
		l.raiseFloor(l.chunks[0].newest)
		l.byteCount -= l.chunks[0].byteCount
		l.chunks[0] = nil
		l.chunks = l.chunks[1:]
	}
}

// mayHaveWrite reports false only if no logged write of the key with this hash is above since.
func (l *commitLog) mayHaveWrite(hash uint64, since kv.Timestamp) bool {
	return l.newestWrites[hash%keyFilterSize] > since
}
