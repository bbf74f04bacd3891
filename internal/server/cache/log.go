package cache

import (
	"bytes"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	logRetention       = 3 * time.Second
	maxLogBytes        = 64 << 20
	writeOverheadBytes = 144
	chainCount         = 1 << 16
	maxChunkWriteCount = 512
	maxChunkBytes      = 1 << 20
	maxChunkAge        = 250 * time.Millisecond
)

// commitLog buffers recent feed events. It closes the gap between reading a span at a timestamp
// and starting to follow it, for both cache fills and read sets. It is guarded by Cache.mutex.
type commitLog struct {
	// floor bounds what is missing: the log holds every delivered intent and commit above it.
	floor      kv.Stamp
	chunks     []*logChunk // in arrival order; only the last one grows
	byteCount  int
	writeCount uint64                 // ever appended, which is also the number of the last write
	chains     [chainCount]writeChain // by key hash
}

// writeChain links the writes whose keys have the same hash, so that checking a key costs the same however old a run is.
type writeChain struct {
	maxTimestamp kv.Timestamp
	lastNumber   uint64
}

// logChunk holds consecutive writes. A full chunk is sorted by key when it is first searched, so
// checking a span against half a second of the fleet's writes takes a hundred binary searches.
type logChunk struct {
	writes          []loggedWrite
	previousNumbers []uint64 // in the chain of each write
	firstNumber     uint64
	newest          kv.Stamp // of this and all earlier chunks
	byteCount       int
	startTime       time.Duration
	next            *logChunk // nil while the chunk grows; afterwards the fields above never change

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
		added := &logChunk{startTime: now, firstNumber: l.writeCount + 1}
		if last != nil {
			added.writes, added.newest = make([]loggedWrite, 0, len(last.writes)), last.newest
			added.previousNumbers, last.next = make([]uint64, 0, len(last.writes)), added
		}
		last, l.chunks = added, append(l.chunks, added)
	}
	last.writes = append(last.writes, write)
	if write.stamp.Timestamp > last.newest.Timestamp {
		last.newest = write.stamp
	}
	last.byteCount += getWriteBytes(write.Pair)
	l.byteCount += getWriteBytes(write.Pair)
	l.writeCount++
	chain := &l.chains[hash%chainCount]
	last.previousNumbers = append(last.previousNumbers, chain.lastNumber)
	*chain = writeChain{max(chain.maxTimestamp, write.stamp.Timestamp), l.writeCount}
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

// visitKeyWrites visits the logged writes above since to key, whose hash is hash.
func (l *commitLog) visitKeyWrites(key []byte, hash uint64, since kv.Timestamp, visit func(*loggedWrite)) {
	chain := l.chains[hash%chainCount]
	if chain.maxTimestamp <= since {
		return
	}
	for number, chunks := chain.lastNumber, l.chunks; ; {
		chunks = chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].firstNumber > number })]
		if len(chunks) == 0 || chunks[len(chunks)-1].newest.Timestamp <= since {
			return
		}
		chunk := chunks[len(chunks)-1]
		index := number - chunk.firstNumber
		if write := &chunk.writes[index]; write.stamp.Timestamp > since && bytes.Equal(write.Key, key) {
			visit(write)
		}
		number = chunk.previousNumbers[index]
	}
}
