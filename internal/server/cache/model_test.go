package cache

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

const modelKeyCount = 24

func formatKey(index int) []byte { return fmt.Appendf(nil, "k%03d", index) }

// The values of model.updateStep.
const (
	updateFinished = iota
	intentsObserved
	frontierPublished
)

// scriptedHost starts no task, and has a clock that only the test advances, so that a seed determines a run.
type scriptedHost struct {
	host.Host
	now    time.Duration
	onWait func() // stands for the other tasks
}

func (*scriptedHost) Go(func())                {}
func (*scriptedHost) Uint64() uint64           { return 1 }
func (h *scriptedHost) Now() time.Duration     { return h.now }
func (h *scriptedHost) WallClock() time.Time   { return time.Unix(1000, 0).Add(h.now) }
func (h *scriptedHost) NewSignal() host.Signal { return &scriptedSignal{host: h} }

type scriptedSignal struct {
	host       *scriptedHost
	isNotified bool
}

func (s *scriptedSignal) Notify() { s.isNotified = true }

func (s *scriptedSignal) Wait(timeout time.Duration) (isNotified bool) {
	if s.host.onWait(); !s.isNotified {
		s.host.now += timeout
	}
	isNotified, s.isNotified = s.isNotified, false
	return isNotified
}

// scriptedStore serves reads from a kvtest.Store, and leaves the feed to the test.
type scriptedStore struct {
	*kvtest.Store
	host    *scriptedHost
	fetches []kv.Intent // unanswered
}

func newScriptedCache(maxBytes int) (*Cache, *scriptedStore) {
	h := &scriptedHost{onWait: func() {}}
	store := &scriptedStore{Store: kvtest.NewStore(h), host: h}
	c := New(Config{Host: h, Store: store, MaxBytes: maxBytes})
	c.startFollowing()
	return c, store
}

func (*scriptedStore) Follow(kv.Timestamp, func(*kv.FeedUpdate)) {}

func (s *scriptedStore) fetchValue(intent kv.Intent) { s.fetches = append(s.fetches, intent) }

func (s *scriptedStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	defer s.host.onWait()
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

// model drives a cache with intents that commit or abort, and whose values come late, in any order or not at all. Other
// transactions fall into gaps, whose commits the feed reorders, repeats and loses.
type model struct {
	updateStep int
	t          *rapid.T
	store      *scriptedStore
	cache      *Cache
	stamps     []kv.Stamp
	resetSpans []kv.Span // of the active reset, until they are uncached
	waitDepth  int

	position               kv.Timestamp // of the intents
	intents                []kv.Intent  // above position
	undelivered, delivered []kv.Commit  // of gaps
	values                 map[writeID][]byte
	// unreported holds the committed writes that the Listener has not heard of.
	unreported map[writeID]bool
}

type writeID struct {
	key       string
	timestamp kv.Timestamp
}

func (m *model) issueStamp() kv.Stamp {
	stamp, err := m.store.GetFreshStamp(0)
	require.NoError(m.t, err)
	m.stamps = append(m.stamps, stamp)
	return stamp
}

func (m *model) write(t *rapid.T) {
	var commit kv.Commit
	for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, modelKeyCount-1), 1, 4, rapid.ID).Draw(t, "keys") {
		size := rapid.SampledFrom([]int{0, 1, 1, 900, 3000}).Draw(t, "valueSize")
		commit.Writes = append(commit.Writes, kv.Pair{Key: formatKey(index), Value: bytes.Repeat([]byte{byte(len(m.stamps))}, size)})
	}
	kind := rapid.SampledFrom([]string{"committed", "committed", "in a gap", "aborted"}).Draw(t, "kind")
	if kind == "aborted" {
		commit.Stamp = m.issueStamp()
	} else {
		commit.Stamp.Timestamp = m.store.Write(commit.Writes...)
		m.stamps = append(m.stamps, commit.Stamp)
	}
	if kind == "in a gap" {
		m.undelivered = append(m.undelivered, commit)
	}
	for _, write := range commit.Writes {
		if id := (writeID{string(write.Key), commit.Stamp.Timestamp}); kind != "aborted" {
			m.values[id], m.unreported[id] = write.Value, true
		}
		if kind != "in a gap" {
			m.intents = append(m.intents, kv.Intent{Stamp: commit.Stamp, Key: write.Key})
		}
	}
}

// takeSome removes random elements, or else all.
func takeSome[T any](t *rapid.T, elements *[]T, takesAll bool) (taken []T) {
	for len(*elements) > 0 && (takesAll || rapid.IntRange(0, 4).Draw(t, "takesMore") > 0) {
		index := rapid.IntRange(0, len(*elements)-1).Draw(t, "index")
		taken = append(taken, (*elements)[index])
		*elements = slices.Delete(*elements, index, index+1)
	}
	return taken
}

func (m *model) deliver(t *rapid.T) {
	m.deliverUpdate(t, rapid.IntRange(0, 3).Draw(t, "deliversAll") == 3)
}

func (m *model) deliverUpdate(t *rapid.T, deliversAll bool) {
	update := &kv.FeedUpdate{Commits: takeSome(t, &m.undelivered, deliversAll)}
	if m.delivered = append(m.delivered, update.Commits...); len(m.delivered) > 0 && rapid.Bool().Draw(t, "repeat") {
		update.Commits = append(update.Commits, rapid.SampledFrom(m.delivered).Draw(t, "repeated"))
	}
	for _, intent := range takeSome(t, &m.store.fetches, deliversAll) {
		fetched := kv.FetchedValue{Intent: intent, Outcome: kv.IntentAborted}
		if value, hasCommitted := m.values[writeID{string(intent.Key), intent.Stamp.Timestamp}]; rapid.IntRange(0, 7).Draw(t, "isUnknown") == 7 {
			fetched.Outcome = kv.IntentUnknown
		} else if hasCommitted {
			fetched.Outcome, fetched.Value = kv.IntentCommitted, value
		}
		update.Values = append(update.Values, fetched)
	}
	if m.position = max(m.position, m.drawStamp(t).Timestamp); deliversAll {
		m.position = m.store.GetNewestStamp().Timestamp
	}
	for len(m.intents) > 0 && m.intents[0].Stamp.Timestamp <= m.position {
		update.Intents, m.intents = append(update.Intents, m.intents[0]), m.intents[1:]
	}
	m.applyUpdate(update)
}

func (m *model) applyUpdate(update *kv.FeedUpdate) {
	update.Frontier = lockedFrontier{m.position, slices.Clone(m.undelivered)}
	update.FetchValue = m.store.fetchValue
	m.cache.applyUpdate(update)
}

func (m *model) drawStamp(t *rapid.T) kv.Stamp {
	return m.stamps[max(0, len(m.stamps)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
}

func (m *model) reset(t *rapid.T) {
	span := drawRange(t)
	for index := range m.undelivered {
		commit := &m.undelivered[index]
		commit.Writes = slices.DeleteFunc(slices.Clone(commit.Writes), func(write kv.Pair) bool { return span.Contains(write.Key) })
	}
	m.applyUpdate(&kv.FeedUpdate{Resets: []kv.Span{span}})
}

// advanceTime expires the log and the history of entries.
func (m *model) advanceTime(t *rapid.T) {
	m.store.host.now += rapid.SampledFrom([]time.Duration{maxChunkAge, logRetention / 2, logRetention}).Draw(t, "duration")
}

// evict removes one shard of the points, or one segment.
func (m *model) evict(t *rapid.T) {
	c, key := m.cache, formatKey(rapid.IntRange(0, modelKeyCount-1).Draw(t, "key"))
	c.points.removeMatching(c.hashKey(key)%shardCount, func(*slot) bool { return true })
	c.segments.removeMatching(key, 1, func(*segment) bool { return true })
}

func (m *model) ObserveIntents(intents []kv.Intent) {
	require.Equal(m.t, updateFinished, m.updateStep)
	m.updateStep = intentsObserved
	for _, intent := range intents {
		delete(m.unreported, writeID{string(intent.Key), intent.Stamp.Timestamp})
	}
}

// FinishUpdate requires that the frontier was published after the last ObserveIntents.
func (m *model) FinishUpdate() {
	require.Equal(m.t, frontierPublished, m.updateStep)
	m.updateStep = updateFinished
}

func (*model) ObserveReset([]kv.Span, kv.Stamp) {}

// ObserveFrontier requires that a key is held back exactly while the cache or its Listener lacks something.
func (m *model) ObserveFrontier(frontier kv.Frontier) {
	if m.updateStep == intentsObserved {
		m.updateStep = frontierPublished
	}
	for id := range m.unreported {
		if frontier.IsResolved(kv.Span{Start: []byte(id.key)}, id.timestamp) {
			require.Failf(m.t, "the frontier has passed a write that was not reported", "%v", id)
		}
	}
	expected := lockedFrontier{m.position, slices.Clone(m.undelivered)}
	for _, fetch := range m.store.fetches {
		expected.undelivered = append(expected.undelivered, kv.Commit{Stamp: fetch.Stamp, Writes: []kv.Pair{{Key: fetch.Key}}})
	}
	hasReset, span := m.cache.activeReset != nil || m.cache.nextReset != nil, drawRange(m.t)
	for _, span := range []kv.Span{span, {Start: span.Start}, kv.KeySpace} {
		resolved := frontier.Get(span)
		require.True(m.t, resolved == expected.Get(span) || hasReset && resolved < expected.Get(span), "span %v", span)
		require.True(m.t, frontier.IsResolved(span, resolved) && !frontier.IsResolved(span, resolved+1), "span %v", span)
	}
	require.Equal(m.t, frontier.Get(kv.KeySpace), frontier.GetMinimum())
}

// checkFindChange requires that a query which registers readSet now learns of every write that the Listener has been told.
func (m *model) checkFindChange(readSet ReadSet, label kv.Timestamp) {
	found, _ := m.cache.FindChange(readSet, label)
	span, _ := readSet.SplitFirst()
	for id := range m.values {
		if id.timestamp > max(label, found.Timestamp) && !m.unreported[id] && span.Contains([]byte(id.key)) {
			require.Failf(m.t, "FindChange has missed a write", "%v", id)
		}
	}
}

// runSteps stands for the other tasks, while a run waits for a fill or a frontier.
func (m *model) runSteps() {
	if m.waitDepth++; m.waitDepth <= 2 {
		for range rapid.IntRange(0, 4/m.waitDepth).Draw(m.t, "stepCount") {
			m.runStep(m.t)
		}
	}
	m.waitDepth--
}

func (m *model) runStep(t *rapid.T) {
	actions := []func(*rapid.T){m.read, m.read, m.read, m.write, m.write, m.deliver, m.deliver, m.advanceReset}
	actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
	rareActions := []func(*rapid.T){m.reset, m.replayRun, m.advanceTime, m.evict, m.evict}
	if index := rapid.IntRange(-25, 25).Draw(t, "rareAction") - 15; index >= 0 && index < len(rareActions) {
		rareActions[index](t)
	}
	m.checkAccounting(t)
}

// advanceReset takes one step of Cache.applyResets, so that reads and writes happen between them.
func (m *model) advanceReset(*rapid.T) {
	if m.resetSpans == nil {
		m.resetSpans = m.cache.advanceReset()
		return
	}
	m.cache.removeSpans(m.resetSpans, m.issueStamp())
	maps.DeleteFunc(m.unreported, func(id writeID, _ bool) bool { return kv.SpanSet(m.resetSpans).Contains([]byte(id.key)) })
	m.resetSpans = nil
}

func drawRange(t *rapid.T) kv.Span {
	start := rapid.IntRange(0, modelKeyCount-1).Draw(t, "start")
	return kv.Span{Start: formatKey(start), End: formatKey(rapid.IntRange(start+1, modelKeyCount).Draw(t, "end"))}
}

// read compares one run with storage. The feed keeps moving while the run waits for a fill.
func (m *model) read(t *rapid.T) {
	at := m.drawStamp(t)
	request := kv.ReadRange{Span: drawRange(t), Reverse: rapid.Bool().Draw(t, "reverse"), Limit: rapid.IntRange(1, modelKeyCount).Draw(t, "limit")}
	isPoint := rapid.Bool().Draw(t, "isPoint")
	if isPoint {
		request.Span.End = nil
	}
	expected, err := m.store.Store.Read(at, []kv.ReadRange{request}, time.Second)
	require.NoError(t, err)

	snapshot := m.cache.NewSnapshot()
	snapshot.Begin(Options{At: at, Timeout: host.Forever, IsQuery: rapid.Bool().Draw(t, "isQuery")})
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
	m.checkFindChange(snapshot.GetReadSet(), at.Timestamp)
}

// replayRun reads points with a previous read set that mostly, but not quite, predicts them.
func (m *model) replayRun(t *rapid.T) {
	at := m.drawStamp(t)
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
	snapshot.Begin(Options{At: at, Timeout: host.Forever, Previous: previous, IsPreviousResolved: isResolved})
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
	for cached := c.segments.root.Load().findLast(nextStart, false); cached != nil; cached = c.segments.root.Load().findLast(nextStart, false) {
		require.LessOrEqual(t, string(cached.span.End), string(nextStart), "segments overlap")
		segmentBytes, nextStart = segmentBytes+cached.getMemoryBytes(), cached.span.Start
	}
	require.Equal(t, segmentBytes, c.segments.byteCount)
}

func TestSnapshotsMatchStorage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{t: t, values: map[writeID][]byte{}, unreported: map[writeID]bool{}}
		m.cache, m.store = newScriptedCache(rapid.SampledFrom([]int{1 << 20, 1 << 20, 8000, 1}).Draw(t, "maxBytes"))
		m.cache.SetListener(m)
		m.stamps, m.store.host.onWait = []kv.Stamp{m.store.GetNewestStamp()}, m.runSteps
		for range 200 {
			m.runStep(t)
		}
		for m.cache.activeReset != nil || m.cache.nextReset != nil {
			m.advanceReset(t)
		}
		m.deliverUpdate(t, true)
		m.deliverUpdate(t, true)
		require.Equal(t, m.store.GetNewestStamp().Timestamp, m.cache.GetFrontier().GetMinimum())
		require.Nil(t, m.cache.fetches.published)
	})
}

func TestLogMatchesLinearScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		log := newLoggingCache().log
		hashKey := func(key []byte) uint64 { return uint64(key[len(key)-1] % 3) } // with many collisions
		var writes []loggedWrite
		for now := time.Duration(0); now < 2*logRetention; now += time.Duration(random.IntN(3000)) * time.Microsecond {
			timestamp := kv.Timestamp(len(writes) + 1 + random.IntN(100)) // out of order
			writes = append(writes, loggedWrite{Pair: kv.Pair{Key: formatKey(random.IntN(modelKeyCount))}, stamp: kv.Stamp{Timestamp: timestamp}})
			log.appendWrite(writes[len(writes)-1], keyHashes{key: hashKey(writes[len(writes)-1].Key)}, now)
			log.discardOldCommits(now)
			if random.IntN(500) > 0 {
				continue
			}
			spans := []kv.Span{drawRange(t), {Start: drawRange(t).Start}}
			since := log.getFloor().Timestamp + kv.Timestamp(random.IntN(2)*random.IntN(1000))
			var expected, actual []kv.Timestamp
			for _, write := range writes {
				if write.stamp.Timestamp > since && (spans[0].Contains(write.Key) || spans[1].Contains(write.Key)) {
					expected = append(expected, write.stamp.Timestamp)
				}
			}
			search := log.beginSearch(since)
			found := search.searchChunks(nil, spans[0])
			if key := spans[1].Start; !spans[0].Contains(key) {
				found, _ = search.walkChain(found, spans[1], keyLevel, hashKey(key))
			}
			for _, write := range found {
				actual = append(actual, write.stamp.Timestamp)
			}
			slices.Sort(expected)
			slices.Sort(actual)
			require.Equal(t, expected, actual)
		}
		require.Positive(t, log.getFloor().Timestamp)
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
