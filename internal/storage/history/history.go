// Package history holds the recent commits of one replica in memory. They answer the questions that would otherwise
// take a scan: what an intent wrote, what a server has missed, and whether a read is still valid.
package history

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
)

// commitOverhead approximates the memory that a commit occupies besides its writes.
const commitOverhead = 96

// History is ordered by timestamp, which is nearly the order of the log.
type History struct {
	// floor is at or above every commit of the region that is not in commits.
	floor     kv.Timestamp
	commits   []Commit
	byteCount int
}

// Commit is the writes of one part of a transaction.
type Commit struct {
	Stamp  kv.Stamp
	Writes kv.PackedPairs // sorted
	// GroupVersions is the field of kv.Transaction, and may have further keys.
	GroupVersions kv.PackedPairs
	// The lowest and the highest key of Writes.
	FirstKey, LastKey []byte
}

// ListVersions iterates over the stored versions of the commit.
func (c Commit) ListVersions() iter.Seq2[kv.Pair, kv.Timestamp] {
	return kv.ListVersions(c.Writes, c.GroupVersions, c.Stamp.Timestamp)
}

func (c Commit) getByteCount() int { return commitOverhead + len(c.Writes) + len(c.GroupVersions) }

// New starts the history of a replica whose state includes commits up to maxCommitTimestamp.
func New(maxCommitTimestamp kv.Timestamp) *History { return &History{floor: maxCommitTimestamp} }

// Add records a commit.
func (h *History) Add(commit Commit) {
	index := len(h.commits)
	for index > 0 && h.commits[index-1].Stamp.Timestamp > commit.Stamp.Timestamp {
		index--
	}
	h.commits = slices.Insert(h.commits, index, commit)
	h.byteCount += commit.getByteCount()
}

// OmitCommit records that the region has writes at timestamp which the history lacks.
func (h *History) OmitCommit(timestamp kv.Timestamp) { h.floor = max(h.floor, timestamp) }

// GetByteCount estimates the memory that the history occupies.
func (h *History) GetByteCount() int { return h.byteCount }

// Trim drops the oldest commits while they are below timestamp or exceed maxBytes.
func (h *History) Trim(timestamp kv.Timestamp, maxBytes int) {
	for len(h.commits) > 0 && (h.commits[0].Stamp.Timestamp < timestamp || h.byteCount > maxBytes) {
		h.floor = max(h.floor, h.commits[0].Stamp.Timestamp)
		h.byteCount -= h.commits[0].getByteCount()
		h.commits[0], h.commits = Commit{}, h.commits[1:]
	}
	if len(h.commits) == 0 {
		h.commits = nil
	}
}

// IsComplete reports whether the history has every commit above timestamp.
func (h *History) IsComplete(timestamp kv.Timestamp) bool { return timestamp >= h.floor }

func (h *History) findAbove(timestamp kv.Timestamp) []Commit {
	return h.commits[sort.Search(len(h.commits), func(index int) bool { return h.commits[index].Stamp.Timestamp > timestamp }):]
}

// Find returns the writes to span that the history has in (from, to]. It reports false if they exceed maxBytes.
func (h *History) Find(span kv.Span, from, to kv.Timestamp, maxBytes int) (found []Commit, isWithinLimit bool) {
	for _, commit := range h.findAbove(from) {
		if commit.Stamp.Timestamp > to {
			break
		}
		if commit = commit.restrict(span); len(commit.Writes) > 0 {
			if maxBytes -= len(commit.Writes); maxBytes < 0 {
				return nil, false
			}
			found = append(found, commit)
		}
	}
	return found, true
}

// restrict returns the part of the commit that lies in span.
func (c Commit) restrict(span kv.Span) Commit {
	switch {
	case span.Contains(c.FirstKey) && span.Contains(c.LastKey):
		return c
	case bytes.Compare(c.LastKey, span.Start) < 0 || bytes.Compare(c.FirstKey, span.Start) > 0 && !span.Contains(c.FirstKey):
		return Commit{}
	}
	part := Commit{Stamp: c.Stamp, GroupVersions: c.GroupVersions}
	for write := range c.Writes.All() {
		if span.Contains(write.Key) {
			if part.Writes, part.LastKey = part.Writes.Append(write), write.Key; part.FirstKey == nil {
				part.FirstKey = write.Key
			}
		}
	}
	return part
}

// FindWriteAfter reports whether a commit above timestamp wrote a key of spans. isKnown is false if the history does
// not reach back that far, or has more than maxWriteCount such writes to check.
func (h *History) FindWriteAfter(timestamp kv.Timestamp, spans kv.SpanSet, maxWriteCount int) (isFound, isKnown bool) {
	for _, commit := range h.findAbove(timestamp) {
		for write := range commit.Writes.All() {
			if maxWriteCount--; maxWriteCount < 0 {
				return false, false
			}
			if spans.Contains(write.Key) {
				return true, true
			}
		}
	}
	return false, h.IsComplete(timestamp)
}

// CloneAbove returns the history above timestamp, for use by another task.
func (h *History) CloneAbove(timestamp kv.Timestamp) *History {
	clone := New(max(h.floor, timestamp))
	for _, commit := range h.findAbove(timestamp) {
		clone.Add(commit)
	}
	return clone
}

// Restrict returns the history of a part of the region, for a split.
func (h *History) Restrict(span kv.Span) *History {
	part := New(h.floor)
	for _, commit := range h.commits {
		if commit = commit.restrict(span); len(commit.Writes) > 0 {
			part.Add(commit)
		}
	}
	return part
}

// Absorb adds the history of a neighboring region, for a merge.
func (h *History) Absorb(other *History) {
	h.floor, h.byteCount, h.commits = max(h.floor, other.floor), h.byteCount+other.byteCount, append(h.commits, other.commits...)
	slices.SortStableFunc(h.commits, func(a, b Commit) int { return cmp.Compare(a.Stamp.Timestamp, b.Stamp.Timestamp) })
}
