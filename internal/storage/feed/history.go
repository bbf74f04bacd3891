// Package feed produces a node's change feed: the frames that it sends to subscription servers, and
// the recent commits from which a server catches up.
package feed

import (
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// commitOverhead approximates the memory that a commit, and each of its writes, occupies besides
// keys and values.
const commitOverhead = 128

// History holds the recent commits of one replica, in log order.
type History struct {
	// floor is at or above every commit of the region that is not in commits.
	floor   kv.Timestamp
	commits []*wire.Commit
	// maxTimestamps holds, for each commit, the highest timestamp up to it in the log.
	maxTimestamps []kv.Timestamp
	byteCount     int
}

// NewHistory starts the history of a replica whose state includes commits up to maxCommitTimestamp.
func NewHistory(maxCommitTimestamp kv.Timestamp) *History {
	return &History{floor: maxCommitTimestamp}
}

func getMemorySize(commit *wire.Commit) int {
	size := commitOverhead
	for _, write := range commit.Writes {
		size += commitOverhead + len(write.Key) + len(write.Value)
	}
	return size
}

// Append records an applied commit.
func (h *History) Append(commit *wire.Commit) {
	maxTimestamp := commit.Stamp.Timestamp
	if count := len(h.commits); count > 0 {
		maxTimestamp = max(maxTimestamp, h.maxTimestamps[count-1])
	}
	h.commits, h.maxTimestamps = append(h.commits, commit), append(h.maxTimestamps, maxTimestamp)
	h.byteCount += getMemorySize(commit)
}

// GetByteCount estimates the memory that the history occupies.
func (h *History) GetByteCount() int { return h.byteCount }

// Trim drops the oldest commits while they are below timestamp or exceed maxBytes.
func (h *History) Trim(timestamp kv.Timestamp, maxBytes int) {
	for len(h.commits) > 0 && (h.commits[0].Stamp.Timestamp < timestamp || h.byteCount > maxBytes) {
		h.floor = max(h.floor, h.commits[0].Stamp.Timestamp)
		h.byteCount -= getMemorySize(h.commits[0])
		h.commits[0], h.commits, h.maxTimestamps = nil, h.commits[1:], h.maxTimestamps[1:]
	}
}

// CatchUp returns the commits above from, or only a reset if some are no longer held.
func (h *History) CatchUp(from kv.Timestamp) *wire.CatchUpReply {
	if from < h.floor {
		return &wire.CatchUpReply{IsReset: true}
	}
	reply := &wire.CatchUpReply{}
	for _, commit := range h.commits {
		if commit.Stamp.Timestamp > from {
			reply.Commits = append(reply.Commits, commit)
		}
	}
	return reply
}

// FindWriteAfter reports whether a commit above timestamp wrote a key that isMatch accepts. isKnown is
// false if the history does not reach back that far, or has more than maxWriteCount such writes to check.
func (h *History) FindWriteAfter(timestamp kv.Timestamp, maxWriteCount int, isMatch func(key []byte) bool) (isFound, isKnown bool) {
	for index := len(h.commits) - 1; index >= 0 && h.maxTimestamps[index] > timestamp; index-- {
		commit := h.commits[index]
		if maxWriteCount -= len(commit.Writes); maxWriteCount < 0 {
			return false, false
		}
		if commit.Stamp.Timestamp > timestamp && slices.ContainsFunc(commit.Writes, func(write *wire.Pair) bool { return isMatch(write.Key) }) {
			return true, true
		}
	}
	return false, timestamp >= h.floor
}

// Restrict returns the history of a part of the region, for a split.
func (h *History) Restrict(span kv.Span) *History {
	part := NewHistory(h.floor)
	isOutside := func(write *wire.Pair) bool { return !span.Contains(write.Key) }
	for _, commit := range h.commits {
		if writes := slices.DeleteFunc(slices.Clone(commit.Writes), isOutside); len(writes) > 0 {
			part.Append(&wire.Commit{Stamp: commit.Stamp, Writes: writes})
		}
	}
	return part
}
