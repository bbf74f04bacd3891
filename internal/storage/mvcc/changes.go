package mvcc

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// restrictToChanges returns a reader that may omit the versions that no range asks for, if all ask for changes.
func restrictToChanges(reader engine.Reader, timestamp kv.Timestamp, ranges []kv.ReadRange) engine.Reader {
	from := timestamp
	for _, readRange := range ranges {
		from = min(from, readRange.ChangesAfter)
	}
	return restrictTimestamps(reader, from, timestamp)
}

// restrictTimestamps returns a reader that may omit the versions outside (from, to], and so need not read their blocks.
func restrictTimestamps(reader engine.Reader, from, to kv.Timestamp) engine.Reader {
	if filter, canFilter := reader.(engine.TimestampFilter); canFilter && from != 0 {
		return filter.RestrictTimestamps(from, to)
	}
	return reader
}

// readChanges adds the pairs that kv.ReadRange.ChangesAfter asks for, and sets the other fields of result.
func (s *scan) readChanges(readRange kv.ReadRange, result *kv.ReadResult) {
	c := s.cursor
	for c.recordPosition(c.iterator.First()); c.enterKey(); c.skipKey() {
		newest := s.timestamp
		if readRange.ResumeTimestamp != 0 && bytes.Equal(c.bound, c.engineSpan.Start) {
			newest = min(newest, readRange.ResumeTimestamp)
		}
		for c.skipNewerVersions(newest); c.isOnKey && c.timestamp > readRange.ChangesAfter; c.stepForward() {
			if s.remainingBytes <= 0 { // one key may have any number of versions
				result.ResumeKey, result.ResumeTimestamp = c.copyKey(), c.timestamp
				return
			}
			s.appendPair(c.iterator.Value())
			s.remainingBytes -= timestampBytes
			result.Timestamps = append(result.Timestamps, c.timestamp)
		}
		s.skippedKeyCount++
		if s.isExhausted() {
			result.ResumeKey = getResumeKey(append(c.copyKey(), 0), readRange.Span.GetEnd())
			return
		}
	}
}
