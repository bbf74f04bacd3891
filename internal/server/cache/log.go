package cache

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keygroup"
)

const (
	logRetention       = 3 * time.Second
	maxLogBytes        = 64 << 20
	writeOverheadBytes = 96
	chainCount         = 1 << 17
	chunkLength        = 512
	maxChunkBytes      = 1 << 20
	maxChunkAge        = 250 * time.Millisecond

	// A write is in the chain of each of its groups, and in that of its key.
	keyLevel        = keygroup.LevelCount
	chainLevelCount = keyLevel + 1
)

// commitLog buffers recent feed events. It closes the gap between reading a span at a timestamp
// and starting to follow it, for both cache fills and read sets. Cache.mutex serializes its changes, and a search takes no lock.
//
// It has the writes of the whole cluster. So that a search does not pay for those, each write links to the previous write of its key,
// and to that of each of its groups.
type commitLog struct {
	state     atomic.Pointer[logState]
	byteCount int
	// heads has the number of the last write of each chain, by level and hash. Write n is at n%chunkLength in chunk n/chunkLength.
	heads [chainLevelCount][]atomic.Uint64
}

// logState is immutable, but its last chunk grows.
type logState struct {
	// floor bounds what is missing: the log holds every delivered intent and commit above it.
	floor       kv.Stamp
	chunks      []*logChunk // in arrival order
	firstNumber uint64      // of chunks[0], and above 0
}

// logChunk holds consecutive writes.
type logChunk struct {
	writes *[chunkLength]loggedWrite
	length atomic.Int32
	// earlierNewest is at or above the timestamps of all earlier chunks.
	earlierNewest kv.Timestamp

	// Cache.mutex guards these three.
	newest    kv.Stamp // of this and all earlier chunks
	byteCount int
	startTime time.Duration

	sortOnce sync.Once
	sorted   []*loggedWrite
}

type loggedWrite struct {
	kv.Pair
	stamp kv.Stamp
	state valueState
	// distances is how many numbers back the previous write of each chain is, or 0 if there is none.
	distances [chainLevelCount]uint32
}

type valueState uint8

const (
	valueKnown valueState = iota
	// valueRequested is an intent whose value follows later, if it commits.
	valueRequested
	// valueSkipped is an intent whose value the server will not get.
	valueSkipped
)

// keyHashes has the hash of each chain of a key.
type keyHashes struct {
	groups keygroup.Hashes
	key    uint64
}

// beforeFollowing is the floor until the feed starts.
var beforeFollowing = kv.Stamp{Timestamp: math.MaxUint64}

func getWriteBytes(write kv.Pair) int { return writeOverheadBytes + len(write.Key) + len(write.Value) }

func newCommitLog() *commitLog {
	l := &commitLog{}
	for level := range l.heads {
		l.heads[level] = make([]atomic.Uint64, chainCount)
	}
	l.start(beforeFollowing)
	return l
}

// start sets the floor of an empty log.
func (l *commitLog) start(floor kv.Stamp) {
	l.state.Store(&logState{floor: floor, firstNumber: chunkLength})
}

// getFloor returns a stamp above which the searches before the call have missed nothing.
func (l *commitLog) getFloor() kv.Stamp { return l.state.Load().floor }

func (l *commitLog) getHead(level keygroup.Level, hash uint64) *atomic.Uint64 {
	return &l.heads[level][hash%chainCount]
}

// prefetchHeads starts to load what appendWrite changes.
func (l *commitLog) prefetchHeads(hashes keyHashes) {
	memory.Prefetch(l.getHead(keygroup.ComponentLevel, hashes.groups[keygroup.ComponentLevel]))
	memory.Prefetch(l.getHead(keyLevel, hashes.key))
}

func (l *commitLog) appendWrite(write loggedWrite, hashes keyHashes, now time.Duration) {
	state := l.state.Load()
	if count := len(state.chunks); count == 0 || state.chunks[count-1].isFull(now) {
		state = l.addChunk(now)
	}
	chunk := state.chunks[len(state.chunks)-1]
	index := chunk.length.Load()
	number := state.getEndNumber() - chunkLength + uint64(index)
	heads := [...]*atomic.Uint64{
		l.getHead(keygroup.IndexLevel, hashes.groups[keygroup.IndexLevel]),
		l.getHead(keygroup.ComponentLevel, hashes.groups[keygroup.ComponentLevel]),
		l.getHead(keyLevel, hashes.key),
	}
	for level, head := range heads {
		if previous := head.Load(); previous >= state.firstNumber {
			write.distances[level] = uint32(number - previous)
		}
	}
	chunk.writes[index] = write
	chunk.length.Store(index + 1)
	for _, head := range heads {
		head.Store(number)
	}
	if write.stamp.Timestamp > chunk.newest.Timestamp {
		chunk.newest = write.stamp
	}
	chunk.byteCount += getWriteBytes(write.Pair)
	l.byteCount += getWriteBytes(write.Pair)
}

func (c *logChunk) isFull(now time.Duration) bool {
	return c.length.Load() == chunkLength || c.byteCount > maxChunkBytes || now-c.startTime > maxChunkAge
}

func (s *logState) getEndNumber() uint64 { return s.firstNumber + uint64(len(s.chunks))*chunkLength }

func (l *commitLog) addChunk(now time.Duration) *logState {
	state, added := *l.state.Load(), &logChunk{writes: new([chunkLength]loggedWrite), startTime: now}
	if count := len(state.chunks); count > 0 {
		added.newest = state.chunks[count-1].newest
		added.earlierNewest = added.newest.Timestamp
	}
	state.chunks = append(state.chunks, added) // earlier states do not reach the added element
	l.state.Store(&state)
	return &state
}

func (l *commitLog) raiseFloor(stamp kv.Stamp) {
	if state := *l.state.Load(); stamp.Timestamp > state.floor.Timestamp {
		state.floor = stamp
		l.state.Store(&state)
	}
}

func (l *commitLog) discardOldCommits(now time.Duration) {
	state, count := l.state.Load(), 0
	for ; count < len(state.chunks) && (l.byteCount > maxLogBytes || now-state.chunks[count].startTime > logRetention); count++ {
		l.byteCount -= state.chunks[count].byteCount
	}
	if count > 0 {
		l.raiseFloor(state.chunks[count-1].newest)
		// The copy lets the collector free the discarded chunks.
		l.state.Store(&logState{l.getFloor(), append([]*logChunk(nil), state.chunks[count:]...), state.firstNumber + uint64(count)*chunkLength})
	}
}
