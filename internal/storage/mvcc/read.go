package mvcc

import (
	"bytes"
	"math"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

const (
	// maxSkippedKeyCount bounds the keys without a live value that one call scans over.
	maxSkippedKeyCount = 10_000
	// Returned pairs share buffers, whose size doubles from the first limit to the second.
	minBufferBytes = 256
	maxBufferBytes = 64 << 10
)

// ReadAll returns the live pairs of ranges at timestamp. A range ends early at its Limit. The call ends
// after the pair that reaches maxBytes of keys and values, or after many keys without a live value, and
// then has results for only a prefix of ranges. It always covers at least one key.
func ReadAll(reader engine.Reader, timestamp kv.Timestamp, ranges []kv.ReadRange, maxBytes int) ([]kv.ReadResult, error) {
	if len(ranges) > 0 && ranges[0].PartBytes != 0 {
		result, err := divideSpan(reader, ranges[0].Span, ranges[0].PartBytes)
		return []kv.ReadResult{result}, err
	}
	results := make([]kv.ReadResult, 0, len(ranges))
	later := newPrefetcher(reader, timestamp, ranges)
	defer later.stop()
	err := runWithCursor(restrictToChanges(reader, timestamp, ranges), func(c *cursor) {
		s := scan{cursor: c, timestamp: timestamp, remainingBytes: maxBytes}
		for index, readRange := range ranges {
			later.beginRange(index)
			if results = append(results, s.read(readRange)); s.isExhausted() {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// scan holds the limits and output buffers of one call.
type scan struct {
	cursor          *cursor
	timestamp       kv.Timestamp
	expiryCutoff    kv.Timestamp // of the current range
	remainingBytes  int
	skippedKeyCount int
	buffer          []byte
	pairs           []kv.Pair // of the current range; the capacity is shared with later ranges
}

func (s *scan) isExhausted() bool {
	return s.remainingBytes <= 0 || s.skippedKeyCount >= maxSkippedKeyCount
}

func (s *scan) read(readRange kv.ReadRange) kv.ReadResult {
	var result kv.ReadResult
	s.expiryCutoff = readRange.GetExpiryCutoff(s.timestamp)
	switch {
	case !s.cursor.setSpan(readRange.Span):
	case readRange.ChangesAfter != 0:
		s.readChanges(readRange, &result)
	case readRange.Span.IsPoint():
		s.readPoint()
	case readRange.Reverse:
		result.ResumeKey = s.readBackward(readRange)
	default:
		result.ResumeKey = s.readForward(readRange)
	}
	if count := len(s.pairs); count > 0 {
		result.Pairs, s.pairs = s.pairs[:count:count], s.pairs[count:]
	}
	return result
}

func (s *scan) readPoint() {
	c := s.cursor
	c.seekPoint(s.timestamp)
	if c.isOnKey {
		s.addPair(c.iterator.Value())
	}
}

func (s *scan) readForward(readRange kv.ReadRange) (resumeKey []byte) {
	c := s.cursor
	for c.recordPosition(c.iterator.First()); c.enterKey(); c.skipKey() {
		var value []byte
		if c.skipNewerVersions(s.timestamp) {
			value = c.iterator.Value()
		}
		if s.addPair(value); s.shouldStop(readRange.Limit) {
			return getResumeKey(append(c.copyKey(), 0), readRange.Span.End)
		}
	}
	return nil
}

func (s *scan) readBackward(readRange kv.ReadRange) (resumeKey []byte) {
	c := s.cursor
	for c.recordPosition(c.iterator.SeekLT(c.engineSpan.End)); c.enterKey(); {
		if s.addPair(c.readKeyBackward(s.timestamp)); s.shouldStop(readRange.Limit) {
			return getResumeKey(c.copyKey(), readRange.Span.Start)
		}
	}
	return nil
}

// getResumeKey returns position, or nil if it is finalPosition and so nothing is left to read.
func getResumeKey(position, finalPosition []byte) []byte {
	if bytes.Equal(position, finalPosition) {
		return nil
	}
	return position
}

func (s *scan) shouldStop(limit int) bool {
	return s.isExhausted() || limit > 0 && len(s.pairs) >= limit
}

// addPair adds the cursor's current key with value, unless value is empty or has expired.
func (s *scan) addPair(value []byte) {
	if len(value) == 0 || s.cursor.isExpired(value, s.expiryCutoff) {
		s.skippedKeyCount++
	} else {
		s.appendPair(value)
	}
}

func (s *scan) appendPair(value []byte) {
	if byteCount := len(s.cursor.bound) + len(value); byteCount > cap(s.buffer)-len(s.buffer) {
		s.buffer = make([]byte, 0, max(byteCount, minBufferBytes, min(2*cap(s.buffer), maxBufferBytes)))
	}
	keyStart := len(s.buffer)
	s.buffer = s.cursor.appendKey(s.buffer)
	keyEnd := len(s.buffer)
	s.buffer = append(s.buffer, value...)
	valueEnd := len(s.buffer)
	s.pairs = append(s.pairs, kv.Pair{Key: s.buffer[keyStart:keyEnd:keyEnd], Value: s.buffer[keyEnd:valueEnd:valueEnd]})
	s.remainingBytes -= valueEnd - keyStart
}

// HasVersionAfter reports whether any key in spans has a version above timestamp, be it a tombstone.
func HasVersionAfter(reader engine.Reader, spans []kv.Span, timestamp kv.Timestamp) (bool, error) {
	if len(spans) == 0 {
		return false, nil
	}
	isFound := false
	err := runWithCursor(restrictTimestamps(reader, timestamp, math.MaxUint64-1), func(c *cursor) {
		for _, span := range spans {
			for c.seekFirst(span); c.enterKey(); c.skipKey() {
				if isFound = c.timestamp > timestamp; isFound {
					return
				}
				if span.IsPoint() {
					break
				}
			}
		}
	})
	return isFound, err
}

// HasValue reports whether the newest version of any of keys, which are points, is not a tombstone.
func HasValue(reader engine.Reader, keys kv.PackedSpans) (bool, error) {
	isFound := false
	err := runWithCursor(reader, func(c *cursor) {
		for key := range keys.All() {
			c.seekFirst(key)
			if isFound = c.isValid && len(c.iterator.Value()) > 0; isFound {
				return
			}
		}
	})
	return isFound, err
}
