package cache

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// loadTimeout bounds the wait of a load, whose message may be held up by a lock on the key of another. A shorter timeout
	// would double the reads of storage that is already slow.
	loadTimeout = time.Second
	// A run is repeated at most maxLoadCount times, and only while its attempts have taken less than maxRepeatedTime in all.
	maxLoadCount    = 8
	maxRepeatedTime = batch.LongJobTime
	// minInstallCount results, if so many have arrived, share one hold of Cache.mutex and of the pool's mutex. Each wait for the
	// feed or for a worker also costs the loader a wait for a processor.
	minInstallCount = 256
)

// ErrNeedsLoad means that a run has missed the cache, and is to be repeated after Loader.Start with its Options.Load.
var ErrNeedsLoad = errors.New("the run ended at a cache miss")

// Load follows a run that ends at each cache miss and is then repeated, and so holds no task, stack or VM while storage answers.
// A load only fills the cache, and may fail. A run that gets no further than its last attempt waits for storage instead.
type Load struct {
	// Continuation is added to the pool once for each Loader.Start.
	Continuation batch.RoutedJob

	at           kv.Stamp
	ranges       []kv.ReadRange // that the last attempt missed
	singleMisses []kv.ReadRange // of the attempts that missed one range
	pendingCount int            // of ranges
	startCount   int
	position     int           // of the last miss in the run
	repeatedTime time.Duration // of the attempts that have ended at a miss
}

// canRequestLoad reports whether the run may end at a miss at its current position.
func (s *Snapshot) canRequestLoad() bool {
	load := s.options.Load
	return load != nil && s.getPosition() > load.position && load.startCount < maxLoadCount &&
		load.repeatedTime+s.cache.host.Now()-s.startTime < maxRepeatedTime
}

// PreventRepetition makes the run wait for storage at its further misses.
func (s *Snapshot) PreventRepetition() { s.options.Load = nil }

// getPosition rises from one miss of a run to the next.
func (s *Snapshot) getPosition() int { return 1 + s.keyCount + s.spanCount }

// requestLoad ends the run, and retains ranges.
func (s *Snapshot) requestLoad(ranges []kv.ReadRange) {
	if s.err = s.checkStalls(ranges); s.err != nil {
		return
	}
	load := s.options.Load
	load.at, load.ranges, load.position = s.options.At, ranges, s.getPosition()
	load.repeatedTime += s.cache.host.Now() - s.startTime
	if s.err = ErrNeedsLoad; len(ranges) == 1 {
		load.singleMisses = append(load.singleMisses, ranges[0])
	}
}

// GetSingleMisses returns the range of each attempt that missed only one.
func (l *Load) GetSingleMisses() []kv.ReadRange { return l.singleMisses }

// newPointRanges copies keys.
func newPointRanges(keys [][]byte) []kv.ReadRange {
	ranges, copied := make([]kv.ReadRange, len(keys)), bytes.Join(keys, nil)
	for index, key := range keys {
		ranges[index].Span.Start, copied = copied[:len(key):len(key)], copied[len(key):]
	}
	return ranges
}

// Loader reads the misses of many runs in a few messages, and caches the answers. One job at a time sends, and another installs, so
// those runs wait for no mutex. See journal/first-runs.md and journal/resume-steps.md.
type Loader struct {
	cache                 *Cache
	pool                  *batch.Pool
	loads                 *batch.Mailbox[*Load]
	answers               *batch.Mailbox[loadAnswer]
	sendFlow, installFlow batch.Flow

	// mutex guards reads, their otherLoads and the pendingCount of each Load.
	mutex sync.Mutex
	// reads holds the newest read of each key by a hash, whose collision only makes a load fail.
	reads map[uint64]*sharedRead

	// The scratch space of handleAnswers.
	points        []entry
	continuations []batch.RoutedJob
}

// loadAnswer is an answer of storage, as in kv.ReadCallback.
type loadAnswer struct {
	request *loadRequest
	indexes []int
	results []kv.ReadResult
	time    time.Duration // of its arrival
}

// loadRequest is one call of Store.TryRead.
type loadRequest struct {
	at     kv.Stamp
	ranges []kv.ReadRange
	reads  []sharedRead // parallel to ranges
}

// sharedRead is the read of one range.
type sharedRead struct {
	hash       uint64
	timestamp  kv.Timestamp
	firstLoad  *Load
	otherLoads []*Load
}

// NewLoader returns a Loader that works on pool, whose flush must include that of the store.
func (c *Cache) NewLoader(pool *batch.Pool) *Loader {
	l := &Loader{cache: c, pool: pool, reads: map[uint64]*sharedRead{}}
	l.loads, l.answers = batch.NewMailbox(pool, l.handleLoads), batch.NewMailbox(pool, l.handleAnswers)
	l.loads.Route = batch.Route{Class: batch.Continuation, Cause: &l.sendFlow}
	l.answers.Route = batch.Route{Class: batch.Continuation, Cause: &l.installFlow}
	return l
}

// Prepare gives load the uncached ranges that a run at the stamp is likely to read, and reports whether there are any. It leaves out
// those for which storage might make the run wait, and retains ranges.
func (l *Loader) Prepare(load *Load, at kv.Stamp, ranges []kv.ReadRange) bool {
	c, frontier := l.cache, l.cache.GetFrontier()
	load.at, load.ranges = at, slices.DeleteFunc(ranges, func(r kv.ReadRange) bool {
		if !frontier.IsResolved(r.Span, at.Timestamp) || max(len(r.Span.Start), len(r.Span.End)) > maxBoundBytes {
			return true
		}
		var isCached bool
		if r.Span.IsPoint() {
			isCached = c.findPair(r.Span.Start, c.hashKey(r.Span.Start), at.Timestamp, usedByQuery).Key != nil
		} else {
			_, e := c.findLeadingPart(r.Span, r.Reverse, at.Timestamp, usedByQuery)
			isCached = e != nil
		}
		return isCached || r.Span.IsEmpty() || c.IsStalled(getLeadingKey(r.Span, r.Reverse))
	})
	return len(load.ranges) > 0
}

// Start follows Prepare, or a run that has failed with ErrNeedsLoad. It does not block.
func (l *Loader) Start(load *Load) {
	load.startCount++
	l.loads.Post(load)
}

func (l *Loader) handleLoads(loads []*Load) {
	slices.SortStableFunc(loads, func(a, b *Load) int { return cmp.Compare(a.at.Timestamp, b.at.Timestamp) })
	for len(loads) > 0 {
		count := 1
		for count < len(loads) && loads[count].at == loads[0].at {
			count++
		}
		l.sendRequest(loads[:count])
		loads = loads[count:]
	}
}

func (l *Loader) handleAnswers(answers []loadAnswer) {
	for len(answers) > 0 {
		count := 0
		for resultCount := 0; count < len(answers) && resultCount < minInstallCount; count++ {
			resultCount += len(answers[count].results)
		}
		l.installResults(answers[:count])
		l.finishReads(answers[:count])
		answers = answers[count:]
	}
}

// sendRequest reads the ranges of loads, which have one stamp, that nobody is reading.
func (l *Loader) sendRequest(loads []*Load) {
	c, rangeCount := l.cache, 0
	loaded := c.findSchema(loads[0].at)
	if loaded == nil { // the runs read for themselves
		for _, load := range loads {
			load.ranges = nil
			l.pool.AddTo(load.Continuation.Route, load.Continuation.Job)
		}
		return
	}
	for _, load := range loads {
		rangeCount += len(load.ranges)
	}
	request := &loadRequest{at: loads[0].at, ranges: make([]kv.ReadRange, 0, rangeCount), reads: make([]sharedRead, 0, rangeCount)}
	l.mutex.Lock()
	for _, load := range loads {
		for _, missed := range load.ranges {
			hash := c.hashKey(missed.Span.Start)
			if !missed.Span.IsPoint() {
				hash = xxh3.HashSeed(missed.Span.End, hash)
			}
			if other := l.reads[hash]; other != nil && other.timestamp <= load.at.Timestamp {
				other.otherLoads = append(other.otherLoads, load)
				continue
			}
			request.ranges, request.reads = append(request.ranges, missed), append(request.reads, sharedRead{hash: hash, timestamp: load.at.Timestamp, firstLoad: load})
			l.reads[hash] = &request.reads[len(request.reads)-1]
		}
		load.pendingCount, load.ranges = len(load.ranges), nil
	}
	l.mutex.Unlock()
	if len(request.ranges) == 0 {
		return
	}
	includeDoubts(request.ranges, loaded.FindExtendedIndex)
	c.metrics.storageRequests.Inc()
	c.metrics.storageReads.Add(float64(len(request.ranges)))
	startTime := c.host.Now()
	c.store.TryRead(request.at, request.ranges, loadTimeout, func(indexes []int, results []kv.ReadResult) {
		now := c.host.Now()
		c.metrics.loadSeconds.Observe((now - startTime).Seconds())
		l.answers.Post(loadAnswer{request, indexes, results, now})
	})
}

func (l *Loader) installResults(answers []loadAnswer) {
	c := l.cache
	for _, answer := range answers {
		for index, result := range answer.results {
			if span := answer.request.ranges[answer.indexes[index]].Span; span.IsPoint() {
				hash := answer.request.reads[answer.indexes[index]].hash
				memory.Prefetch(c.points.getInitialSlot(hash))
				memory.Prefetch(c.log.getHead(keyLevel, hash))
				l.points = append(l.points, newPointEntry(span.Start, result, answer.request.at.Timestamp))
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range l.points {
		c.installPoint(e, usedByQuery)
	}
	clear(l.points)
	l.points = l.points[:0]
	for _, answer := range answers {
		for index, result := range answer.results {
			if request := answer.request.ranges[answer.indexes[index]]; !request.Span.IsPoint() {
				c.installRange(c.draft.loadResult(request, result, answer.request.at.Timestamp), usedByQuery)
			}
		}
	}
	c.enforceMemoryLimit()
}

// finishReads continues the runs whose loads have no other read left.
func (l *Loader) finishReads(answers []loadAnswer) {
	now := l.cache.host.Now()
	l.mutex.Lock()
	for _, answer := range answers {
		l.cache.metrics.installSeconds.Observe((now - answer.time).Seconds())
		for _, index := range answer.indexes {
			read := &answer.request.reads[index]
			if l.reads[read.hash] == read {
				delete(l.reads, read.hash)
			}
			l.finishRange(read.firstLoad)
			for _, load := range read.otherLoads {
				l.finishRange(load)
			}
		}
	}
	l.mutex.Unlock()
	l.pool.AddAll(l.continuations)
	clear(l.continuations)
	l.continuations = l.continuations[:0]
}

func (l *Loader) finishRange(load *Load) {
	load.pendingCount--
	if load.pendingCount == 0 {
		l.continuations = append(l.continuations, load.Continuation)
	}
}
