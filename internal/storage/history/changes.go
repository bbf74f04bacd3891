package history

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// CountAbove returns the number of commits above timestamp.
func (h *History) CountAbove(timestamp kv.Timestamp) int { return len(h.findAbove(timestamp)) }

// ReadChanges answers the longest prefix of ranges that ask for whole changes up to timestamp, and have at most maxBytes of them.
// The history must be complete above their ChangesAfter.
func (h *History) ReadChanges(timestamp kv.Timestamp, ranges []kv.ReadRange, maxBytes int) (results []kv.ReadResult) {
	type version struct {
		kv.Pair
		timestamp kv.Timestamp
	}
	compareVersions := func(a, b version) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.timestamp, a.timestamp))
	}
	lastTimestamp := timestamp
	if later := h.findAbove(timestamp); len(later) > 0 { // timestamp may be among those of its group
		lastTimestamp = later[0].Stamp.Timestamp
	}
	for _, readRange := range ranges {
		if readRange.ChangesAfter == 0 || readRange.ResumeTimestamp != 0 {
			break
		}
		commits, isWithinLimit := h.Find(readRange.Span, readRange.ChangesAfter, lastTimestamp, maxBytes)
		for _, commit := range commits {
			maxBytes -= len(commit.Writes) + len(commit.GroupVersions)
		}
		if !isWithinLimit || maxBytes < 0 {
			break
		}
		var versions []version
		for _, commit := range commits {
			for write, writeTimestamp := range commit.ListVersions() {
				if readRange.ChangesAfter < writeTimestamp && writeTimestamp <= timestamp {
					versions = append(versions, version{write, writeTimestamp})
				}
			}
		}
		slices.SortFunc(versions, compareVersions)
		var result kv.ReadResult
		// A leader may record a commit both when it learns the outcome and when it applies that.
		for _, found := range slices.CompactFunc(versions, func(a, b version) bool { return compareVersions(a, b) == 0 }) {
			result.Pairs, result.Timestamps = append(result.Pairs, found.Pair), append(result.Timestamps, found.timestamp)
		}
		results = append(results, result)
	}
	return results
}
