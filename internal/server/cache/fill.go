package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	maxBatchKeyCount = 1024
	// flightTimeout bounds the wait for another run's read, whose batch may include a failed node.
	flightTimeout = 250 * time.Millisecond
)

// The first byte of a key of Cache.flights. The key that the read starts from follows.
const (
	pointFlight   = "p"
	forwardFlight = "f"
	reverseFlight = "r"
)

// flight is a storage read in progress. Runs that miss the same keys wait for it to fill the cache.
type flight struct {
	timestamp kv.Timestamp
	names     []string
	waiters   []host.Signal
	isDone    atomic.Bool
}

// joinFlight returns a flight that will cache name for this snapshot. If there is none, it adds
// name to own and returns nil. It requires Cache.mutex.
func (s *Snapshot) joinFlight(name string, own *flight) *flight {
	other := s.cache.flights[name]
	if other == nil || other == own || other.timestamp > own.timestamp {
		s.cache.flights[name] = own
		own.names = append(own.names, name)
		return nil
	}
	if count := len(other.waiters); count == 0 || other.waiters[count-1] != s.signal {
		other.waiters = append(other.waiters, s.signal)
	}
	return other
}

// finishFlight requires c.mutex.
func (c *Cache) finishFlight(own *flight) {
	for _, name := range own.names {
		if c.flights[name] == own {
			delete(c.flights, name)
		}
	}
	own.isDone.Store(true)
	for _, waiter := range own.waiters {
		waiter.Notify()
	}
}

func (s *Snapshot) awaitFlights(flights ...*flight) {
	deadline := min(s.deadline, s.cache.host.Now()+flightTimeout)
	for _, other := range flights {
		for !other.isDone.Load() {
			if remaining := deadline - s.cache.host.Now(); remaining <= 0 || !s.signal.Wait(remaining) {
				return
			}
		}
	}
}

// fetchKeys puts the values of keys in s.fetched, or fails the snapshot.
func (s *Snapshot) fetchKeys(keys [][]byte) {
	if s.fetched == nil {
		s.fetched = map[string][]byte{}
	}
	for batch := range slices.Chunk(keys, maxBatchKeyCount) {
		for canWait := true; len(batch) > 0; canWait = false {
			var flights []*flight
			batch, flights = s.fetchBatch(batch, canWait)
			if s.err != nil || !s.reserveMemory() {
				return
			}
			if len(flights) > 0 {
				s.runBlocking(func() { s.awaitFlights(flights...) })
			}
		}
	}
}

// fetchBatch reads the uncached keys in one request, and returns those that storage skipped. If canWait, it also defers the keys that
// other runs are reading, with their flights. Keys whose frontier is behind the snapshot are read
// but neither shared nor cached: such a read may wait for a lock or a stalled region.
func (s *Snapshot) fetchBatch(keys [][]byte, canWait bool) (deferred [][]byte, flights []*flight) {
	c, own := s.cache, &flight{timestamp: s.options.At.Timestamp}
	var ranges []kv.ReadRange
	c.mutex.Lock()
	frontier := c.GetFrontier()
	for _, key := range keys {
		span := kv.Span{Start: key}
		if s.isResolved(frontier, span) {
			if pair := s.findPair(key); pair.Key != nil {
				s.fetched[string(key)] = pair.Value
				continue
			}
			if other := s.joinFlight(pointFlight+string(key), own); other != nil && canWait {
				deferred, flights = append(deferred, key), append(flights, other)
				continue
			}
		}
		ranges = append(ranges, kv.ReadRange{Span: span, CanSkip: true})
	}
	c.mutex.Unlock()
	if len(ranges) == 0 {
		return deferred, flights
	}

	var entries []entry
	for index, result := range s.readStorage(ranges) {
		if result.IsSkipped {
			deferred = append(deferred, ranges[index].Span.Start)
			continue
		}
		e := newPointEntry(ranges[index].Span.Start, result, own.timestamp)
		s.fetched[string(e.getKey(0))] = e.getValue(0)
		s.fetchedBytes += len(e.getKey(0)) + len(e.getValue(0))
		if s.isResolved(frontier, ranges[index].Span) && !s.deferAbsence(e) {
			entries = append(entries, e)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range entries {
		c.installPoint(e, s.level)
	}
	c.enforceMemoryLimit()
	c.finishFlight(own)
	return deferred, flights
}

// newPointEntry packs the result of a read of key at timestamp.
func newPointEntry(key []byte, result kv.ReadResult, timestamp kv.Timestamp) entry {
	fetched := version{key: key}
	if len(result.Pairs) > 0 {
		fetched.value = result.Pairs[0].Value
	}
	return newEntry(validity{timestamp, noLimit}, []version{fetched})
}

// installPoint requires c.mutex, and a later call of enforceMemoryLimit.
func (c *Cache) installPoint(e entry, level usageLevel) {
	key, timestamp := e.getKey(0), e.getBase()
	hash := c.hashKey(key)
	if existing, old := c.points.findSlot(key, hash); existing != nil && old.isValidAt(timestamp) || c.log.getFloor().Timestamp > timestamp {
		return
	}
	// Readers must never see the entry without its logged writes.
	writes := c.findWrites(kv.Span{Start: key}, timestamp)
	if len(writes) == 0 {
		c.points.putEntry(e, hash, level)
	} else if c.draft.loadEntry(e); c.draft.addWrites(writes) {
		c.points.putEntry(newEntry(c.draft.validity, c.draft.versions), hash, level)
	}
}

// addWrites adds the logged writes to a fill, and reports whether the result is small enough to cache.
func (d *draft) addWrites(writes []*loggedWrite) bool {
	writeCount, byteCount := 0, 0
	for _, write := range writes {
		switch write.state {
		case valueKnown:
			byteCount += len(write.Value)
			if writeCount++; writeCount < maxEntryVersionCount {
				d.addVersion(version{write.Key, write.Value, write.stamp.Timestamp})
			}
		case valueSkipped:
			d.limit = min(d.limit, write.stamp.Timestamp)
		}
	}
	return writeCount < maxEntryVersionCount && byteCount < maxEntryBytes
}

// fetchRange reads the leading part of a range from storage, and caches it if isShared. It returns
// a nil entry if it failed the snapshot, or waited for another run's read instead. The run needs no key from gapStart on, unless that is nil.
func (s *Snapshot) fetchRange(request kv.ReadRange, gapStart []byte, isShared, canWait bool) (kv.Span, entry) {
	c, own := s.cache, &flight{timestamp: s.options.At.Timestamp}
	if isShared {
		name := forwardFlight + string(request.Span.Start)
		if request.Reverse {
			name = reverseFlight + string(request.Span.End)
		}
		c.mutex.Lock()
		if _, e := s.cache.findLeadingPart(request.Span, request.Reverse, s.options.At.Timestamp, s.level); e != nil && canWait {
			c.mutex.Unlock()
			return kv.Span{}, nil
		}
		other := s.joinFlight(name, own)
		c.mutex.Unlock()
		if other != nil && canWait {
			s.runBlocking(func() { s.awaitFlights(other) })
			return kv.Span{}, nil
		}
	}

	covered := request.Span
	var e entry
	if results := s.readStorage([]kv.ReadRange{request}); results != nil {
		var content draft
		covered = content.loadResult(request, results[0], own.timestamp)
		e = newEntry(content.validity, content.versions)
	}
	if isShared {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if e != nil {
			c.draft.loadEntry(e)
			c.installRange(c.trimGaps(covered, gapStart), s.level)
		}
		c.finishFlight(own)
	}
	return covered, e
}

// installRange caches c.draft, which was just read, as the content of span. It requires c.mutex.
// If span overlaps too many segments for one hold of the mutex, it only removes some, so that a later fill succeeds.
func (c *Cache) installRange(span kv.Span, level usageLevel) {
	if step, isWhole := c.segments.findLastStep(span); !isWhole {
		c.segments.replaceRange(step, nil, 0)
		return
	}
	writes := c.findWrites(span, c.draft.base)
	if c.log.getFloor().Timestamp <= c.draft.base && c.draft.addWrites(writes) {
		c.segments.replaceRange(c.mergeEmptyNeighbors(span), &c.draft, level)
		c.enforceMemoryLimit()
	}
}

// loadResult replaces the content of the draft with result, and returns the part of the request that result covers.
func (d *draft) loadResult(request kv.ReadRange, result kv.ReadResult, timestamp kv.Timestamp) kv.Span {
	d.validity, d.versions = validity{timestamp, noLimit}, slices.Grow(d.versions[:0], len(result.Pairs))
	for _, pair := range result.Pairs {
		d.versions = append(d.versions, version{key: pair.Key, value: pair.Value})
	}
	if request.Reverse {
		slices.Reverse(d.versions)
	}
	if result.ResumeKey != nil {
		return getLeadingPart(request.Span, result.ResumeKey, request.Reverse)
	}
	return request.Span
}

// readStorage returns nil if it failed the snapshot.
func (s *Snapshot) readStorage(ranges []kv.ReadRange) (results []kv.ReadResult) {
	includeDoubts(ranges, s.findExtendedIndex)
	if s.err != nil {
		return nil
	}
	if err := s.checkStalls(ranges); err != nil {
		s.err = err
		return nil
	}
	timeout := s.deadline - s.cache.host.Now()
	if timeout <= 0 {
		s.err = kv.ErrUnavailable
		return nil
	}
	s.cache.metrics.storageRequests.Inc()
	s.cache.metrics.storageReads.Add(float64(len(ranges)))
	s.runBlocking(func() { results, s.err = s.readUnlessStalled(ranges, timeout) })
	if s.err != nil {
		return nil
	}
	if isAbandoned := s.options.IsAbandoned; isAbandoned != nil && !isAbandoned.Load() {
		s.deadline = s.cache.host.Now() + s.options.Timeout
	}
	return results
}
