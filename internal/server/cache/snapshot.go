package cache

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

const (
	// maxReadKeyCount and maxReadBytes bound the memory of any run. Functions reach the lower limits
	// of package table first, which do not count index entries or keys.
	maxReadKeyCount = 4_000_000
	maxReadBytes    = 512 << 20
	// maxFetchedBytes bounds what a run retains of its storage reads, which include rows that it never asks for.
	maxFetchedBytes = 512 << 20

	// maxBoundBytes leaves room for the successor of the longest key.
	maxBoundBytes = kv.MaxKeyBytes + 1
	// resolveTimeout bounds the wait for a frontier, after which storage is asked instead.
	resolveTimeout = 50 * time.Millisecond
	// maxRetainedBytes bounds the read set buffer that a Snapshot keeps between runs.
	maxRetainedBytes = 1 << 20
)

// Options describes one run.
type Options struct {
	At      kv.Stamp
	Timeout time.Duration // of all waits for storage, from Begin
	// IsAbandoned, if set, makes each answer of storage restart Timeout, until it is true.
	IsAbandoned *atomic.Bool
	// IsQuery selects what a read does while its span's frontier is below At. A query fails with
	// *UnresolvedError, so that it holds nothing while it waits. Any other run waits briefly if the span is cached, and
	// then reads storage.
	IsQuery bool
	// Previous is the read set of the last run. A miss also loads the keys that follow in it.
	Previous ReadSet
	// IsPreviousResolved means that the frontiers of Previous have reached At.
	IsPreviousResolved bool
	// CanAssumeAbsence requires a call of Snapshot.CheckAssumptions before the outcome of the run is used.
	CanAssumeAbsence bool
	// ReadsGaps lets a scan that misses the cache also load the keys that follow it, in an index whose scans find nothing.
	ReadsGaps bool
	// Load, if set, lets a query fail with ErrNeedsLoad at a miss.
	Load *Load
	// ShedsLoad is for the mutation of a client, which can repeat it. The run waits for memory for at most half of Timeout, so that
	// its commit has the other half, and not at all behind maxOlderWaiterCount such runs.
	ShedsLoad bool
	// Blocker, if set, is told of each wait for storage.
	Blocker Blocker
	// IsStalled, if set, reports whether the frontier of a key has stopped advancing. The run then fails
	// with *StalledError instead of waiting for storage to return that key.
	IsStalled func(key kv.Span) bool
}

// Blocker brackets the waits of a run.
type Blocker interface {
	BeginBlocking()
	EndBlocking()
}

// UnresolvedError means that the run can be repeated once the frontier of Span reaches its stamp.
type UnresolvedError struct {
	Span kv.Span
}

func (e *UnresolvedError) Error() string {
	return "the frontier of " + e.Span.String() + " is below the snapshot timestamp"
}

// Snapshot implements function.Snapshot for one run at a time.
type Snapshot struct {
	cache  *Cache
	signal host.Signal
	runState
	replay      replay
	reservation reservation
	// absences has the index in absentEntries of each key that deferAbsence has taken since the last End.
	absences      map[string]int
	absentEntries []entry

	readSet ReadSet
	added   ReadSet // the spans that the replay did not match
	// prefetched holds the cache hits of the last Prefetch, which Get normally asks for in order.
	// They were looked up after prefetchFrontier was loaded.
	prefetched    []kv.Pair
	prefetchIndex int
	prefetchKeys  []byte  // backs the keys of prefetched
	openScans     ReadSet // the spans of the calls of Scan in progress
	successor     []byte  // scratch space
}

// runState is the part of a Snapshot that has no memory to reuse.
type runState struct {
	options Options
	clock   function.Clock
	level   usageLevel
	schema  *schema.Schema // at options.At, or nil until its first use
	// startTime is set only with Options.Timeout.
	startTime, deadline time.Duration
	// isFullyResolved caches that the whole key space has reached the snapshot.
	isFullyResolved  bool
	prefetchFrontier kv.Frontier
	err              error
	readAhead        readAhead
	hasWaitTimedOut  bool
	isAssuming       bool // during GetBeforeWrite
	assumedKeys      [][]byte
	// fetched holds what this run read from storage, which the cache may refuse or evict.
	fetched                           map[string][]byte
	keyCount, byteCount, fetchedBytes int
	spanCount                         int
	writeBytes                        int           // the sum of the calls of ReserveMemory
	reservedBytes                     int           // the estimate of its memory up to which the run may continue
	memoryWaitTime                    time.Duration // the sum of the waits for runMemory
	hasDiscardedFetched               bool
}

// NewSnapshot returns a snapshot on which Begin has yet to be called.
func (c *Cache) NewSnapshot() *Snapshot {
	signal := c.host.NewSignal()
	return &Snapshot{cache: c, signal: signal, reservation: reservation{signal: signal}}
}

// Begin starts a run, and invalidates the read set of the last one. The caller must call End.
func (s *Snapshot) Begin(options Options) {
	if cap(s.readSet) > maxRetainedBytes {
		s.readSet, s.added, s.prefetchKeys = nil, nil, nil
	}
	s.readSet, s.added, s.openScans = s.readSet[:0], s.added[:0], s.openScans[:0]
	s.clearPrefetched()
	s.runState = runState{
		options:         options,
		clock:           function.NewClock(options.At.Timestamp, s.cache.stoppedTime),
		level:           usedByTransaction,
		deadline:        host.Forever,
		reservedBytes:   reservationStepBytes,
		isFullyResolved: s.cache.GetFrontier().GetMinimum() >= options.At.Timestamp,
	}
	if options.Timeout != host.Forever {
		s.startTime = s.cache.host.Now()
		s.deadline = s.startTime + options.Timeout
	}
	if options.IsQuery {
		s.level = usedByQuery
	}
	s.replay.unmatched, s.replay.unrecorded, s.replay.next, s.replay.count = options.Previous, options.Previous, 0, 0
	s.predictReads()
}

// End drops the references to the rows that the run fetched, and its reservation of memory. The read set stays valid.
func (s *Snapshot) End() {
	s.cache.runMemory.release(&s.reservation)
	s.installAbsences()
	s.clearPrefetched()
	clear(s.replay.predictions[:s.replay.count])
	s.replay.count = 0
	s.fetched, s.assumedKeys, s.readAhead, s.options = nil, nil, readAhead{}, Options{}
}

func (s *Snapshot) clearPrefetched() {
	clear(s.prefetched)
	s.prefetched, s.prefetchIndex, s.prefetchKeys = s.prefetched[:0], 0, s.prefetchKeys[:0]
}

// Err returns the error that voided the run, or nil.
func (s *Snapshot) Err() error { return s.err }

// GetClock implements function.Snapshot. The clock is valid until the next Begin.
func (s *Snapshot) GetClock() *function.Clock { return &s.clock }

// GetReadSet returns the spans read so far. It is valid until the next Begin.
func (s *Snapshot) GetReadSet() ReadSet {
	s.readSet = s.replay.appendTaken(s.readSet)
	return s.readSet
}

// CountSpans returns the number of spans in GetReadSet.
func (s *Snapshot) CountSpans() int { return s.spanCount }

// GetAddedSpans returns the spans read that are not in Options.Previous, and perhaps some that are.
func (s *Snapshot) GetAddedSpans() ReadSet { return s.added }

// AddReadSet records the reads of another run at the same stamp, whose outcome this run uses.
func (s *Snapshot) AddReadSet(readSet ReadSet) error {
	for span := range readSet.Spans() {
		s.recordSpan(span)
		s.keyCount++
	}
	s.countPair(readSet, nil)
	return s.err
}

// recordSpan reports whether span is known to be in Options.Previous.
func (s *Snapshot) recordSpan(span kv.Span) bool {
	s.spanCount++
	offset := len(s.GetReadSet())
	s.readSet = s.readSet.appendSpan(span)
	if s.replay.matchSpan(s.readSet[offset:]) {
		return true
	}
	s.added = append(s.added, s.readSet[offset:]...)
	return false
}

// Get implements function.Snapshot.
func (s *Snapshot) Get(key []byte) ([]byte, error) {
	content := s.readValue(key, s.getStoredValue(key))
	return content, s.err
}

// getStoredValue records key, and returns its value with its expiry, or nil if it fails the snapshot.
func (s *Snapshot) getStoredValue(key []byte) []byte {
	value, isTaken := s.replay.takeNext(key)
	if isTaken {
		s.spanCount++
		s.takePrefetched(key)
	} else {
		value = s.findValue(key)
	}
	if !s.countPair(key, value) {
		return nil
	}
	return value
}

// findValue records key and returns its value, unless it fails the snapshot.
func (s *Snapshot) findValue(key []byte) []byte {
	span := kv.Span{Start: key}
	if !s.checkBounds(span) {
		return nil
	}
	s.predictReads()
	isRepeated := s.recordSpan(span)
	isResolved := isRepeated && s.options.IsPreviousResolved
	value, isFound := s.takePrefetched(key)
	if isResolved && !isFound {
		value, isFound = s.replay.getPrediction()
	}
	if !isFound || !isResolved && !s.isResolved(s.prefetchFrontier, span) {
		value = s.loadValue(key, isRepeated, isResolved || s.isResolved(s.cache.GetFrontier(), span))
	}
	return value
}

func (s *Snapshot) takePrefetched(key []byte) ([]byte, bool) {
	if s.prefetchIndex == len(s.prefetched) || !bytes.Equal(s.prefetched[s.prefetchIndex].Key, key) {
		return nil, false
	}
	s.prefetchIndex++
	return s.prefetched[s.prefetchIndex-1].Value, true
}

func (s *Snapshot) loadValue(key []byte, isRepeated, isResolved bool) []byte {
	if value, isFetched := s.fetched[string(key)]; isFetched {
		return value
	}
	if isResolved || s.isWorthWaitingFor(key) && s.awaitResolved(kv.Span{Start: key}) {
		if pair := s.findPair(key); pair.Key != nil {
			return pair.Value
		}
	} else if s.options.IsQuery {
		s.err = &UnresolvedError{cloneSpan(kv.Span{Start: key})}
		return nil
	}
	if s.assumeAbsent(key) {
		return nil
	}
	if !isRepeated {
		if value, isFound := s.findAhead(key); isFound {
			return value
		}
	}
	s.loadKeys([][]byte{key}, isRepeated)
	return s.fetched[string(key)]
}

// isWorthWaitingFor reports whether key is cached, unless as absent while an insert may assume that.
func (s *Snapshot) isWorthWaitingFor(key []byte) bool {
	cached := s.findPair(key)
	return cached.Key != nil && (len(cached.Value) > 0 || !s.isAssuming)
}

// Prefetch implements function.Snapshot.
func (s *Snapshot) Prefetch(keys [][]byte) error {
	s.clearPrefetched()
	s.prefetchFrontier = s.cache.GetFrontier()
	s.predictReads()
	var missing [][]byte
	for batch := range slices.Chunk(keys[s.replay.countPredicted(keys):], maxLookupCount) {
		var lookups [maxLookupCount]lookup
		for index, key := range batch {
			if !s.checkBounds(kv.Span{Start: key}) {
				return s.err
			}
			lookups[index].key = key
		}
		s.lookUpKeys(lookups[:len(batch)])
		for index, key := range batch {
			if lookups[index].isHit {
				s.prefetchKeys = append(s.prefetchKeys, key...)
				s.prefetched = append(s.prefetched, kv.Pair{Key: s.prefetchKeys[len(s.prefetchKeys)-len(key):], Value: lookups[index].value})
			}
			if s.needsFetch(key, lookups[index].isHit) {
				missing = append(missing, key)
			}
		}
	}
	for batch := range slices.Chunk(missing, maxBatchKeyCount) {
		s.prefetchBatch(batch)
	}
	return s.err
}

// prefetchBatch leaves out stalled keys, since the run may never ask for them.
func (s *Snapshot) prefetchBatch(keys [][]byte) {
	for s.err == nil && s.canPrefetch() {
		if keys = slices.DeleteFunc(keys, s.isStalled); len(keys) == 0 {
			return
		}
		s.loadKeys(slices.Clone(keys), false)
		// An error that ended a wait for memory is not about keys.
		if _, isStalled := errors.AsType[*StalledError](s.err); !isStalled || s.reservation.isWaiting.Load() {
			return
		}
		s.err = nil
	}
}

// canPrefetch reports false once a run has fetched more than it may read, and so has wasted most of it.
func (s *Snapshot) canPrefetch() bool {
	return !s.hasDiscardedFetched && s.fetchedBytes <= maxFetchedBytes
}

// needsFetch reports whether Get would read key from storage.
func (s *Snapshot) needsFetch(key []byte, isCached bool) bool {
	if isCached && s.options.IsQuery {
		return false
	}
	if _, isFetched := s.fetched[string(key)]; isFetched {
		return false
	}
	if s.isResolved(s.cache.GetFrontier(), kv.Span{Start: key}) {
		return !isCached
	}
	return !s.options.IsQuery
}

// loadKeys fetches keys. At the first miss, and at each miss of a key that the previous run read,
// it adds the uncached keys that the previous run read next.
func (s *Snapshot) loadKeys(keys [][]byte, isRepeated bool) {
	if s.fetchedBytes > maxFetchedBytes {
		s.fetched, s.fetchedBytes, s.hasDiscardedFetched = nil, 0, true
	}
	rest := s.replay.unmatched
	for count := 1; len(rest) > 0 && s.canPrefetch() && count < maxBatchKeyCount && (isRepeated || s.fetched == nil); count++ {
		var span kv.Span
		if span, rest = rest.SplitFirst(); span.IsPoint() && s.needsFetch(span.Start, s.findPair(span.Start).Key != nil) && !s.isStalled(span.Start) {
			keys = append(keys, span.Start)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	if s.canRequestLoad() {
		s.requestLoad(newPointRanges(keys))
	} else {
		s.fetchKeys(keys)
	}
}

func (s *Snapshot) findPair(key []byte) kv.Pair {
	return s.cache.findPair(key, s.cache.hashKey(key), s.options.At.Timestamp, s.level)
}

func (s *Snapshot) isResolved(frontier kv.Frontier, span kv.Span) bool {
	return s.isFullyResolved || frontier.IsResolved(span, s.options.At.Timestamp)
}

// awaitResolved reports whether the frontier of a cached span has reached the snapshot of a run that may wait. The value that
// it waits for is on its way, and a read of storage would wait for the same lock.
func (s *Snapshot) awaitResolved(span kv.Span) bool {
	c := s.cache
	for deadline := min(s.deadline, c.host.Now()+resolveTimeout); !s.options.IsQuery && !s.hasWaitTimedOut; {
		c.frontierMutex.Lock()
		isResolved := s.isResolved(c.GetFrontier(), span)
		if !isResolved {
			c.frontierWaiters = append(c.frontierWaiters, s.signal)
		}
		if c.frontierMutex.Unlock(); isResolved {
			return true
		}
		s.runBlocking(func() { s.hasWaitTimedOut = !s.signal.Wait(max(0, deadline-c.host.Now())) || c.host.Now() >= deadline })
	}
	return false
}

// IsUnchangedSince reports whether the feed shows that no key of readSet has changed between since and the snapshot.
func (s *Snapshot) IsUnchangedSince(readSet ReadSet, since kv.Timestamp) bool {
	for span := range readSet.Spans() {
		if !s.awaitResolved(span) {
			return false
		}
	}
	change, _ := s.cache.FindChange(readSet, since)
	return change.Timestamp == 0
}

// SetBlocker replaces Options.Blocker, for a run of which only a part has a worker.
func (s *Snapshot) SetBlocker(blocker Blocker) { s.options.Blocker = blocker }

func (s *Snapshot) runBlocking(wait func()) {
	s.PreventRepetition() // a repetition would have to wait again
	if blocker := s.options.Blocker; blocker != nil {
		blocker.BeginBlocking()
		defer blocker.EndBlocking()
	}
	wait()
}

// checkBounds reports whether the run may read span.
func (s *Snapshot) checkBounds(span kv.Span) bool {
	if size := max(len(span.Start), len(span.End)); size > maxBoundBytes && s.err == nil {
		s.err = function.NewError(errorcode.LimitExceeded, "key of %d bytes exceeds the limit of %d bytes", size, kv.MaxKeyBytes)
	}
	return s.err == nil
}

// countPair reports whether the run may continue after reading the pair.
func (s *Snapshot) countPair(key, value []byte) bool {
	s.keyCount++
	s.byteCount += len(key) + len(value)
	return s.err == nil && (s.keyCount <= maxReadKeyCount && s.byteCount <= maxReadBytes || s.checkLimits()) && s.reserveMemory()
}

func (s *Snapshot) checkLimits() bool {
	switch {
	case s.err != nil:
	case s.keyCount > maxReadKeyCount:
		s.err = function.NewError(errorcode.LimitExceeded, "function read more than the limit of %d rows and index entries", maxReadKeyCount)
	case s.byteCount > maxReadBytes:
		s.err = function.NewError(errorcode.LimitExceeded, "function read more than the limit of %d bytes", maxReadBytes)
	}
	return s.err == nil
}
