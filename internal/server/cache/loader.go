package cache

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// loadTimeout bounds the wait of a load, whose message may be held up by a lock on the key of another. A shorter timeout
	// would double the reads of storage that is already slow.
	loadTimeout = time.Second
	// A run is repeated at most maxLoadCount times, and only while its attempts have taken less than maxRepeatedTime in all.
	maxLoadCount    = 8
	maxRepeatedTime = batch.LongJobTime
)

// ErrNeedsLoad means that a run has missed the cache, and is to be repeated after Loader.Start with its Options.Load.
var ErrNeedsLoad = errors.New("the run ended at a cache miss")

// Load follows a run that ends at each cache miss and is then repeated, and so holds no task, stack or VM while storage answers.
// A load only fills the cache, and may fail. A run that gets no further than its last attempt waits for storage instead.
type Load struct {
	// Done is called once for each Loader.Start. It must not block.
	Done func()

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

// Loader reads the misses of many runs in a few messages, and caches the answers. It works in one job at a time, so those runs
// wait for no mutex. See journal/first-runs.md.
type Loader struct {
	cache   *Cache
	mailbox *batch.Mailbox[loaderEvent]
	flow    batch.Flow
	// reads holds the newest read of each key by a hash, whose collision only makes a load fail.
	reads map[uint64]*sharedRead
}

// loaderEvent is a new load, or an answer of storage as in kv.ReadCallback.
type loaderEvent struct {
	load    *Load
	request *loadRequest
	indexes []int
	results []kv.ReadResult
}

// loadRequest is one call of Store.TryRead.
type loadRequest struct {
	at     kv.Stamp
	ranges []kv.ReadRange
	reads  []*sharedRead // parallel to ranges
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
	l := &Loader{cache: c, reads: map[uint64]*sharedRead{}}
	l.mailbox = batch.NewMailbox(pool, l.handleEvents)
	l.mailbox.Route = batch.Route{Class: batch.Continuation, Cause: &l.flow}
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
	l.mailbox.Post(loaderEvent{load: load})
}

func (l *Loader) handleEvents(events []loaderEvent) {
	var requests []*loadRequest
	for _, event := range events {
		if event.load != nil {
			requests = l.addLoad(requests, event.load)
		}
	}
	for _, request := range requests {
		l.cache.metrics.storageRequests.Inc()
		l.cache.metrics.storageReads.Add(float64(len(request.ranges)))
		l.cache.store.TryRead(request.at, request.ranges, loadTimeout, func(indexes []int, results []kv.ReadResult) {
			l.mailbox.Post(loaderEvent{request: request, indexes: indexes, results: results})
		})
	}
	for _, event := range events {
		if event.request != nil {
			l.installResults(event)
			for _, index := range event.indexes {
				l.finishRead(event.request.reads[index])
			}
		}
	}
}

// addLoad adds the ranges of load that nobody is reading to the request for its stamp.
func (l *Loader) addLoad(requests []*loadRequest, load *Load) []*loadRequest {
	requestIndex := slices.IndexFunc(requests, func(request *loadRequest) bool { return request.at == load.at })
	reads := make([]sharedRead, len(load.ranges))
	for index, missed := range load.ranges {
		hash := l.cache.hashKey(missed.Span.Start)
		if !missed.Span.IsPoint() {
			hash += l.cache.hashKey(missed.Span.End) * 3
		}
		if other := l.reads[hash]; other != nil && other.timestamp <= load.at.Timestamp {
			other.otherLoads = append(other.otherLoads, load)
			continue
		}
		if requestIndex < 0 {
			requestIndex, requests = len(requests), append(requests, &loadRequest{at: load.at})
		}
		request, read := requests[requestIndex], &reads[index]
		*read, l.reads[hash] = sharedRead{hash: hash, timestamp: load.at.Timestamp, firstLoad: load}, read
		request.ranges, request.reads = append(request.ranges, missed), append(request.reads, read)
	}
	load.pendingCount, load.ranges = len(load.ranges), nil
	return requests
}

func (l *Loader) installResults(answer loaderEvent) {
	c, timestamp := l.cache, answer.request.at.Timestamp
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, result := range answer.results {
		request := answer.request.ranges[answer.indexes[index]]
		if request.Span.IsPoint() {
			c.installPoint(newPointEntry(request.Span.Start, result, timestamp), usedByQuery)
		} else {
			covered, e := packRange(request, result, timestamp)
			c.installRange(e, covered, usedByQuery)
		}
	}
	c.enforceMemoryLimit()
}

func (l *Loader) finishRead(read *sharedRead) {
	if l.reads[read.hash] == read {
		delete(l.reads, read.hash)
	}
	read.firstLoad.finishRange()
	for _, load := range read.otherLoads {
		load.finishRange()
	}
}

func (l *Load) finishRange() {
	if l.pendingCount--; l.pendingCount == 0 {
		l.Done()
	}
}
