package cache

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/readset/readset/internal/kv"
)

const (
	logRetention       = 3 * time.Second
	maxLogBytes        = 64 << 20
	writeOverheadBytes = 128
	keyFilterSize      = 1 << 16
)

// commitLog buffers recent feed events. It closes the gap between reading a span at a timestamp
// and starting to follow it, for both cache fills and read sets. It is guarded by Cache.mutex.
type commitLog struct {
	// floor bounds what is missing: the log holds every delivered commit above it.
	floor     kv.Stamp
	commits   []loggedCommit // in arrival order
	byteCount int
	// newestWrites holds, by key hash, an upper bound of the timestamps of logged writes.
	newestWrites [keyFilterSize]kv.Timestamp
}

type loggedCommit struct {
	kv.Commit
	newestSoFar kv.Timestamp // of this and all earlier commits
	arrivalTime time.Duration
}

// beforeFollowing is the floor until the feed starts.
var beforeFollowing = kv.Stamp{Timestamp: math.MaxUint64}

func getCommitBytes(commit kv.Commit) int {
	size := 0
	for _, write := range commit.Writes {
		size += writeOverheadBytes + len(write.Key) + len(write.Value)
	}
	return size
}

func (l *commitLog) appendCommit(commit kv.Commit, now time.Duration) {
	newest := commit.Stamp.Timestamp
	if len(l.commits) > 0 {
		newest = max(newest, l.commits[len(l.commits)-1].newestSoFar)
	}
	l.commits = append(l.commits, loggedCommit{commit, newest, now})
	l.byteCount += getCommitBytes(commit)
}

func (l *commitLog) recordKey(hash uint64, timestamp kv.Timestamp) {
	newest := &l.newestWrites[hash%keyFilterSize]
	*newest = max(*newest, timestamp)
}

func (l *commitLog) raiseFloor(stamp kv.Stamp) {
	if stamp.Timestamp > l.floor.Timestamp {
		l.floor = stamp
	}
}

func (l *commitLog) discardOldCommits(now time.Duration) {
	for len(l.commits) > 0 && (l.byteCount > maxLogBytes || now-l.commits[0].arrivalTime > logRetention) {
		l.raiseFloor(l.commits[0].Stamp)
		l.byteCount -= getCommitBytes(l.commits[0].Commit)
		l.commits[0] = loggedCommit{}
		l.commits = l.commits[1:]
	}
}

// mayHaveWrite reports false only if no logged write of the key with this hash is above since.
func (l *commitLog) mayHaveWrite(hash uint64, since kv.Timestamp) bool {
	return l.newestWrites[hash%keyFilterSize] > since
}

// visitWrites visits the logged writes above since whose keys are in spans, which it reorders.
func (l *commitLog) visitWrites(spans []kv.Span, since kv.Timestamp, visit func(kv.Stamp, kv.Pair)) {
	if len(spans) == 0 {
		return
	}
	spans = MergeSpans(spans)
	for index := len(l.commits) - 1; index >= 0 && l.commits[index].newestSoFar > since; index-- {
		commit := &l.commits[index]
		if commit.Stamp.Timestamp <= since {
			continue
		}
		for _, write := range commit.Writes {
			if containsKey(spans, write.Key) {
				visit(commit.Stamp, write)
			}
		}
	}
}

// containsKey requires sorted, disjoint spans.
func containsKey(spans []kv.Span, key []byte) bool {
	next := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].Start, key) > 0 })
	return next > 0 && spans[next-1].Contains(key)
}

// MergeSpans returns sorted, disjoint spans with the same keys as spans, whose memory it reuses.
func MergeSpans(spans []kv.Span) []kv.Span {
	slices.SortFunc(spans, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	merged := spans[:0]
	for _, span := range spans {
		if len(merged) == 0 || !merged[len(merged)-1].Contains(span.Start) {
			merged = append(merged, span)
		} else if last := &merged[len(merged)-1]; bytes.Compare(span.End, last.End) > 0 {
			last.End = span.End
		}
	}
	return merged
}
