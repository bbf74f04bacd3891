package cache

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	readAheadPairCount = 32
	maxFillPairCount   = 8192
	// minUncachedExpiredCount is the number of expired pairs from which a scan is worth a new read of storage.
	minUncachedExpiredCount = 256
)

// scan is the progress of one Snapshot.Scan.
type scan struct {
	remaining     kv.Span
	reverse       bool
	expectedCount int
	visitedCount  int
	expiredCount  int
	// firstExpiredKey is set if expiredCount is above 0.
	firstExpiredKey []byte
}

// Scan implements function.Snapshot.
func (s *Snapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	span = toRange(span)
	if s.CheckAssumptions() != nil || !s.checkBounds(span) || bytes.Compare(span.Start, span.End) >= 0 {
		return s.err
	}
	// visit may reuse the memory of span, so the scan works on a copy.
	outerLength := len(s.openScans)
	s.openScans = s.openScans.appendSpan(span)
	span, _ = s.openScans[outerLength:].SplitFirst()
	progress := scan{remaining: span, reverse: reverse, expectedCount: expectedCount}
	var lastKey []byte
	isComplete := false
	// The span is recorded also if visit panics, since a recovered panic can be a thrown result.
	defer func() {
		if !isComplete && lastKey != nil {
			span = s.trimToVisited(span, lastKey, reverse)
		}
		s.recordSpan(span)
		if progress.expiredCount >= max(minUncachedExpiredCount, progress.visitedCount) {
			s.cache.uncacheExpired(span, progress.firstExpiredKey, reverse)
		}
		s.openScans = s.openScans[:outerLength]
	}()
	visitPair := func(key, value []byte) bool {
		lastKey = key
		value = s.readValue(key, value)
		if value == nil {
			if progress.expiredCount == 0 {
				progress.firstExpiredKey = key
			}
			progress.expiredCount++
			return s.err == nil
		}
		progress.visitedCount++
		return s.countPair(key, value) && visit(key, value)
	}
	s.countPair(span.Start, span.End)
	for bytes.Compare(progress.remaining.Start, progress.remaining.End) < 0 {
		part, e := s.loadLeadingPart(&progress)
		if e != nil {
			s.prefetchRowsInDoubt(&progress, part, e)
		}
		if e == nil || s.err != nil || !e.visitPairs(part, reverse, s.options.At.Timestamp, visitPair) {
			return s.err
		}
		if reverse {
			progress.remaining.End = part.Start
		} else {
			progress.remaining.Start = part.End
		}
	}
	isComplete = true
	return s.err
}

// uncacheExpired drops the part of a scanned span from firstExpiredKey on. No write removes an expired pair from the cache, but a read of
// storage omits it. The part before that key stays, since storage would have to skip every row that has expired in it.
func (c *Cache) uncacheExpired(span kv.Span, firstExpiredKey []byte, reverse bool) {
	boundary := firstExpiredKey
	if reverse {
		boundary = kv.GetSuccessor(firstExpiredKey)
	}
	c.uncacheRange(getLeadingPart(span, boundary, !reverse))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if kept := c.segments.findSegment(boundary, !reverse); kept != nil {
		c.draft.loadEntry(kept.entry.load())
		c.segments.replaceRange(c.mergeEmptyNeighbors(kept.span), &c.draft, usedByTransaction)
	}
}

// trimToVisited returns the part of span up to and including lastKey, valid until the next call.
func (s *Snapshot) trimToVisited(span kv.Span, lastKey []byte, reverse bool) kv.Span {
	if !reverse {
		s.successor = append(append(s.successor[:0], lastKey...), 0)
		lastKey = s.successor
	}
	return getLeadingPart(span, lastKey, reverse)
}

// loadLeadingPart returns a non-empty leading part of the remaining span with its content, or a nil
// entry if it failed the snapshot.
func (s *Snapshot) loadLeadingPart(progress *scan) (kv.Span, entry) {
	for canWait := true; s.err == nil; canWait = false {
		frontier := s.cache.GetFrontier()
		part, e := s.cache.findLeadingPart(progress.remaining, progress.reverse, s.options.At.Timestamp, s.level)
		var isResolved bool
		if e != nil {
			if part, isResolved = s.trimToResolved(frontier, part, e, progress.reverse); isResolved {
				return part, e
			}
			if s.awaitResolved(part) {
				continue
			}
		} else {
			part = getLeadingKey(progress.remaining, progress.reverse)
			isResolved = s.isResolved(frontier, part)
		}
		if !isResolved && s.options.IsQuery {
			s.err = &UnresolvedError{cloneSpan(part)}
			break
		}
		request := kv.ReadRange{
			Span:    cloneSpan(progress.remaining),
			Reverse: progress.reverse,
			Limit:   progress.chooseLimit(!s.options.IsQuery || s.isResolved(frontier, progress.remaining)),
		}
		if s.canRequestLoad() {
			s.requestLoad([]kv.ReadRange{request})
		} else if part, e = s.fetchWithGaps(request, isResolved, canWait); e != nil {
			return part, e
		}
	}
	return kv.Span{}, nil
}

// findLeadingPart returns the cached leading part of span, or a nil entry.
func (c *Cache) findLeadingPart(span kv.Span, reverse bool, at kv.Timestamp, level usageLevel) (kv.Span, entry) {
	var found *segment
	if reverse {
		found = c.segments.findSegment(span.End, true)
	} else {
		found = c.segments.findSegment(span.Start, false)
	}
	if found == nil {
		return kv.Span{}, nil
	}
	e := found.entry.load()
	if !e.isValidAt(at) {
		return kv.Span{}, nil
	}
	found.usage.raise(level)
	if bytes.Compare(found.span.Start, span.Start) > 0 {
		span.Start = found.span.Start
	}
	if bytes.Compare(found.span.End, span.End) < 0 {
		span.End = found.span.End
	}
	return span, e
}

// trimToResolved returns part, or else its leading part up to the first pair, and whether that is
// resolved. A scan that stops early thus never waits for a lock beyond its last pair.
func (s *Snapshot) trimToResolved(frontier kv.Frontier, part kv.Span, e entry, reverse bool) (kv.Span, bool) {
	if s.isResolved(frontier, part) {
		return part, true
	}
	e.visitPairs(part, reverse, s.options.At.Timestamp, func(key, _ []byte) bool {
		if !reverse {
			key = kv.GetSuccessor(key)
		}
		part = getLeadingPart(part, key, reverse)
		return false
	})
	return part, s.isResolved(frontier, part)
}

// chooseLimit sizes a storage read. Reading ahead lets a limited range lose rows without another
// read, but may wait for locks on keys that the run never reaches.
func (p *scan) chooseLimit(canReadAhead bool) int {
	limit := p.expectedCount - p.visitedCount
	if limit <= 0 {
		limit = max(p.visitedCount, 1)
	}
	if canReadAhead && p.expectedCount != 1 {
		limit += readAheadPairCount
	}
	return min(limit, maxFillPairCount)
}

// getLeadingPart returns the part of span that a scan passes before it reaches boundary.
func getLeadingPart(span kv.Span, boundary []byte, reverse bool) kv.Span {
	if reverse {
		return kv.Span{Start: boundary, End: span.End}
	}
	return kv.Span{Start: span.Start, End: boundary}
}

// getLeadingKey returns a key of span at or, in reverse, close to where a scan begins. Its frontier
// predicts whether a storage read would wait. Correctness does not depend on the choice.
func getLeadingKey(span kv.Span, reverse bool) kv.Span {
	if reverse {
		key, last := bytes.Clone(span.End), len(span.End)-1
		if key[last] == 0 {
			key = key[:last]
		} else {
			key[last]--
			key = append(key, 0xff)
		}
		if bytes.Compare(key, span.Start) > 0 {
			return kv.Span{Start: key}
		}
	}
	return kv.Span{Start: span.Start}
}
