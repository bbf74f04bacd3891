package cache

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kv/kvtest"
)

const modelKeyCount = 24

func formatKey(index int) []byte { return fmt.Appendf(nil, "k%03d", index) }

// scriptedStore serves reads from a kvtest.Store, and leaves the feed to the test.
type scriptedStore struct {
	*kvtest.Store
	isFollowed chan struct{}
	afterRead  func()
}

func (s *scriptedStore) Follow(kv.Timestamp, func(*kv.FeedUpdate)) { close(s.isFollowed) }

func (s *scriptedStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	defer s.afterRead()
	return s.Store.Read(at, ranges, timeout)
}

// lockedFrontier is resolved at timestamp, but below each undelivered commit on its keys.
type lockedFrontier struct {
	timestamp   kv.Timestamp
	undelivered []kv.Commit
}

func (f lockedFrontier) Get(span kv.Span) kv.Timestamp {
	lowest := f.timestamp
	for _, commit := range f.undelivered {
		if slices.ContainsFunc(commit.Writes, func(write kv.Pair) bool { return span.Contains(write.Key) }) {
			lowest = min(lowest, commit.Stamp.Timestamp-1)
		}
	}
	return lowest
}

func (f lockedFrontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return f.Get(span) >= timestamp
}

func (f lockedFrontier) GetMinimum() kv.Timestamp    { return f.Get(kv.KeySpace) }
func (lockedFrontier) DescribeHolder(kv.Span) string { return "test" }

// model drives a cache with a feed that reorders, repeats and loses commits.
type model struct {
	store                  *scriptedStore
	cache                  *Cache
	stamps                 []kv.Stamp
	resetSpans             []kv.Span // of the active reset, until they are uncached
	undelivered, delivered []kv.Commit
}

func (m *model) write(t *rapid.T) {
	var commit kv.Commit
	for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, modelKeyCount-1), 1, 4, rapid.ID).Draw(t, "keys") {
		size := rapid.SampledFrom([]int{0, 1, 1, 900, 3000}).Draw(t, "valueSize")
		commit.Writes = append(commit.Writes, kv.Pair{Key: formatKey(index), Value: bytes.Repeat([]byte{byte(len(m.stamps))}, size)})
	}
	commit.Stamp.Timestamp = m.store.Write(commit.Writes...)
	m.stamps, m.undelivered = append(m.stamps, commit.Stamp), append(m.undelivered, commit)
}

func (m *model) getFrontier() kv.Frontier {
	return lockedFrontier{m.store.GetNewestStamp().Timestamp, slices.Clone(m.undelivered)}
}

func (m *model) deliver(t *rapid.T) {
	var commits []kv.Commit
	for len(m.undelivered) > 0 && rapid.IntRange(0, 4).Draw(t, "deliverMore") > 0 {
		index := rapid.IntRange(0, len(m.undelivered)-1).Draw(t, "commitIndex")
		commits = append(commits, m.undelivered[index])
		m.undelivered = slices.Delete(m.undelivered, index, index+1)
	}
	if m.delivered = append(m.delivered, commits...); len(m.delivered) > 0 && rapid.Bool().Draw(t, "repeat") {
		commits = append(commits, rapid.SampledFrom(m.delivered).Draw(t, "repeated"))
	}
	m.cache.applyUpdate(&kv.FeedUpdate{Commits: commits, Frontier: m.getFrontier()})
}

func (m *model) reset(t *rapid.T) {
	span := drawRange(t)
	for index := range m.undelivered {
		commit := &m.undelivered[index]
		commit.Writes = slices.DeleteFunc(slices.Clone(commit.Writes), func(write kv.Pair) bool { return span.Contains(write.Key) })
	}
	m.cache.applyUpdate(&kv.FeedUpdate{Resets: []kv.Span{span}, Frontier: m.getFrontier()})
}

// advanceReset takes one step of Cache.applyResets, so that reads and writes happen between them.
func (m *model) advanceReset(t *rapid.T) {
	if m.resetSpans == nil {
		m.resetSpans = m.cache.advanceReset()
		return
	}
	stamp, err := m.store.GetFreshStamp(time.Second)
	require.NoError(t, err)
	m.stamps = append(m.stamps, stamp)
	m.cache.removeSpans(m.resetSpans, stamp)
	m.resetSpans = nil
}

func drawRange(t *rapid.T) kv.Span {
	start := rapid.IntRange(0, modelKeyCount-1).Draw(t, "start")
	return kv.Span{Start: formatKey(start), End: formatKey(rapid.IntRange(start+1, modelKeyCount).Draw(t, "end"))}
}

// read compares one run with storage. The feed keeps moving while the run waits for a fill.
func (m *model) read(t *rapid.T) {
	at := m.stamps[max(0, len(m.stamps)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
	request := kv.ReadRange{Span: drawRange(t), Reverse: rapid.Bool().Draw(t, "reverse"), Limit: rapid.IntRange(1, modelKeyCount).Draw(t, "limit")}
	isPoint := rapid.Bool().Draw(t, "isPoint")
	if isPoint {
		request.Span.End = nil
	}
	expected, err := m.store.Store.Read(at, []kv.ReadRange{request}, time.Second)
	require.NoError(t, err)
	m.store.afterRead = func() {
		if rapid.Bool().Draw(t, "writeDuringFill") {
			m.write(t)
			m.deliver(t)
		}
	}

	snapshot := m.cache.NewSnapshot()
	snapshot.Begin(Options{At: at, Timeout: time.Second, IsQuery: rapid.Bool().Draw(t, "isQuery")})
	var actual []kv.Pair
	if isPoint {
		if rapid.Bool().Draw(t, "prefetch") {
			require.NoError(t, snapshot.Prefetch([][]byte{formatKey(0), request.Span.Start, formatKey(0)}))
		}
		var value []byte
		if value, err = snapshot.Get(request.Span.Start); value != nil {
			actual = []kv.Pair{{Key: request.Span.Start, Value: value}}
		}
	} else {
		err = snapshot.Scan(request.Span, request.Reverse, rapid.IntRange(0, 3).Draw(t, "expectedCount"), func(key, value []byte) bool {
			actual = append(actual, kv.Pair{Key: key, Value: value})
			return len(actual) < request.Limit
		})
	}
	if unresolved, ok := errors.AsType[*UnresolvedError](err); ok {
		require.Less(t, m.cache.GetFrontier().Get(unresolved.Span), at.Timestamp)
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected[0].Pairs, actual)

	visited := request.Span
	if !isPoint && len(actual) == request.Limit && request.Reverse {
		visited.Start = actual[len(actual)-1].Key
	} else if !isPoint && len(actual) == request.Limit {
		visited.End = kv.GetSuccessor(actual[len(actual)-1].Key)
	}
	require.Equal(t, NewReadSet(visited), snapshot.GetReadSet())
}

// replayRun reads points with a previous read set that mostly, but not quite, predicts them.
func (m *model) replayRun(t *rapid.T) {
	m.store.afterRead = func() {}
	at := m.stamps[max(0, len(m.stamps)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	var previous, expected ReadSet
	var keys [][]byte
	for range random.IntN(3 * maxLookupCount) {
		key, choice := formatKey(random.IntN(modelKeyCount)), random.IntN(40)
		if choice != 0 {
			previous = previous.appendSpan(kv.Span{Start: key})
		}
		if choice != 1 {
			keys, expected = append(keys, key), expected.appendSpan(kv.Span{Start: key})
		}
		if choice == 2 {
			previous = previous.appendSpan(kv.Span{Start: key, End: kv.GetSuccessor(key)})
		}
	}
	snapshot := m.cache.NewSnapshot()
	isResolved := len(previous.SkipResolved(m.cache.GetFrontier(), at.Timestamp)) == 0
	snapshot.Begin(Options{At: at, Timeout: time.Second, Previous: previous, IsPreviousResolved: isResolved})
	for index, key := range keys {
		if random.IntN(20) == 0 {
			require.NoError(t, snapshot.Prefetch(keys[index:index+random.IntN(len(keys)-index)]))
		}
		value, err := snapshot.Get(key)
		require.NoError(t, err)
		stored, err := m.store.Store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: key}}}, time.Second)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(stored[0].Pairs, kv.Pair{})[0].Value, value), "key %s", key)
	}
	snapshot.End()
	require.Equal(t, string(expected), string(snapshot.GetReadSet()))
	known := slices.AppendSeq(slices.Collect(previous.Spans()), snapshot.GetAddedSpans().Spans())
	for _, key := range keys {
		require.True(t, slices.ContainsFunc(known, func(span kv.Span) bool { return span.Contains(key) }), "key %s is neither old nor added", key)
	}
}

func (m *model) checkAccounting(t *rapid.T) {
	c := m.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.LessOrEqual(t, c.getMemoryBytes(), c.maxBytes)
	segmentBytes, nextStart := 0, kv.MaxKey
	for cached := c.segments.root.findLast(nextStart, false); cached != nil; cached = c.segments.root.findLast(nextStart, false) {
		require.LessOrEqual(t, string(cached.span.End), string(nextStart), "segments overlap")
		segmentBytes, nextStart = segmentBytes+cached.getMemoryBytes(), cached.span.Start
	}
	require.Equal(t, segmentBytes, c.segments.byteCount)
}

func TestSnapshotsMatchStorage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := host.NewSystem()
		m := &model{store: &scriptedStore{Store: kvtest.NewStore(h), isFollowed: make(chan struct{})}}
		m.cache = New(Config{Host: h, Store: m.store, MaxBytes: rapid.SampledFrom([]int{1 << 20, 1 << 20, 8000, 1}).Draw(t, "maxBytes")})
		defer m.cache.Close()
		<-m.store.isFollowed
		m.stamps = []kv.Stamp{m.store.GetNewestStamp()}
		actions := []func(*rapid.T){m.read, m.read, m.read, m.write, m.write, m.deliver, m.deliver, m.advanceReset}
		for range 200 {
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			if rapid.IntRange(0, 50).Draw(t, "reset") == 25 {
				m.reset(t)
			}
			if rapid.IntRange(0, 50).Draw(t, "replay") == 25 {
				m.replayRun(t)
			}
			m.checkAccounting(t)
		}
	})
}

func TestLogMatchesLinearScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		log := &commitLog{}
		var writes []loggedWrite
		for now := time.Duration(0); now < 2*logRetention; now += time.Duration(random.IntN(3000)) * time.Microsecond {
			timestamp := kv.Timestamp(len(writes) + 1 + random.IntN(100)) // out of order
			writes = append(writes, loggedWrite{kv.Pair{Key: formatKey(random.IntN(modelKeyCount))}, kv.Stamp{Timestamp: timestamp}, valueKnown})
			log.appendWrite(writes[len(writes)-1], 0, now)
			log.discardOldCommits(now)
			if random.IntN(500) > 0 {
				continue
			}
			spans := []kv.Span{drawRange(t), {Start: drawRange(t).Start}}
			since := log.floor.Timestamp + kv.Timestamp(random.IntN(2)*random.IntN(1000))
			var expected, actual []kv.Timestamp
			for _, write := range writes {
				if write.stamp.Timestamp > since && (spans[0].Contains(write.Key) || spans[1].Contains(write.Key)) {
					expected = append(expected, write.stamp.Timestamp)
				}
			}
			log.visitWrites(spans, since, func(write *loggedWrite) { actual = append(actual, write.stamp.Timestamp) })
			slices.Sort(expected)
			slices.Sort(actual)
			require.Equal(t, expected, actual)
		}
		require.Positive(t, log.floor.Timestamp)
	})
}

func TestPointTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table pointTable
		expected := map[int]bool{}
		// One shard and few tags, so that probe sequences are long and wrap around.
		hashIndex := func(index int) uint64 { return uint64(index%7*5) << 32 }
		for range 100 {
			index := rapid.IntRange(0, 40).Draw(t, "key")
			if expected[index] = !expected[index]; expected[index] {
				table.putEntry(newEntry(validity{1, noLimit}, []version{{key: formatKey(index)}}), hashIndex(index), usedByQuery)
			} else {
				table.removeKey(formatKey(index), hashIndex(index))
			}
			for other, isPresent := range expected {
				found, _ := table.findSlot(formatKey(other), hashIndex(other))
				require.Equal(t, isPresent, found != nil)
			}
		}
	})
}
