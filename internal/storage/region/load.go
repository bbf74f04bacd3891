package region

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	loadSampleSize = 32
	// recordsPerWrite is the number of commits with only a request record that count as one write. They share their log entries.
	recordsPerWrite = 4
)

// LoadSample describes the commits of a region in two successive windows. Followers keep it too, so that placement
// sees no change when leadership moves.
type LoadSample struct {
	commitCount uint64
	recordCount int             // of commits with only request records; it outlasts the windows
	commits     []sampledCommit // a uniform sample
	// WritesPerSecond is that of the previous window.
	WritesPerSecond float64
	previousCommits []sampledCommit // by firstKey
}

// sampledCommit holds the lowest and the highest key that a commit wrote in the region.
type sampledCommit struct {
	firstKey, lastKey []byte
}

// recordCommit samples by a hash of the timestamp.
func (s *LoadSample) recordCommit(firstKey, lastKey []byte, timestamp kv.Timestamp) {
	if s.commitCount++; len(s.commits) < loadSampleSize {
		s.commits = append(s.commits, sampledCommit{firstKey, lastKey})
	} else if index := rand.NewPCG(timestamp, s.commitCount).Uint64() % s.commitCount; index < loadSampleSize {
		s.commits[index] = sampledCommit{firstKey, lastKey}
	}
}

// TakeRecordCount returns the number of commits with only request records since the last call.
func (s *LoadSample) TakeRecordCount() (count int) {
	count, s.recordCount = s.recordCount, 0
	return count
}

// IsIdle reports whether neither window has a commit.
func (s *LoadSample) IsIdle() bool { return s.commitCount == 0 && s.WritesPerSecond == 0 }

// EndWindow starts the next window, after one of duration. If both exceed maxRate, it returns a key that divides their
// commits, or else the span of the hot keys.
func (s *LoadSample) EndWindow(duration time.Duration, maxRate float64) (dividingKey []byte, hotSpan *kv.Span) {
	earlier := *s
	slices.SortFunc(s.commits, func(a, b sampledCommit) int { return bytes.Compare(a.firstKey, b.firstKey) })
	*s = LoadSample{WritesPerSecond: float64(s.commitCount) / duration.Seconds(), previousCommits: s.commits, recordCount: s.recordCount}
	if min(earlier.WritesPerSecond, s.WritesPerSecond) <= maxRate {
		return nil, nil
	}
	if key := findDividingKey(earlier.previousCommits, s.previousCommits); key != nil {
		return bytes.Clone(key), nil
	}
	return nil, new(getHotSpan(s.previousCommits))
}

// restrictTo returns the first sample of a part of a split region, with its share of the previous window.
func (s *LoadSample) restrictTo(span kv.Span) LoadSample {
	commits := s.previousCommits[countCommitsBelow(s.previousCommits, span.Start):countCommitsBelow(s.previousCommits, span.End)]
	share := float64(len(commits)) / float64(max(1, len(s.previousCommits)))
	return LoadSample{WritesPerSecond: s.WritesPerSecond * share, previousCommits: commits}
}

// absorb adds the previous window of the right neighbor.
func (s *LoadSample) absorb(right *LoadSample) {
	s.WritesPerSecond, s.previousCommits = s.WritesPerSecond+right.WritesPerSecond, slices.Concat(s.previousCommits, right.previousCommits)
}

func countCommitsBelow(sorted []sampledCommit, key []byte) int {
	count, _ := slices.BinarySearchFunc(sorted, key, func(commit sampledCommit, key []byte) int { return bytes.Compare(commit.firstKey, key) })
	return count
}

// findDividingKey returns the key that divides the sorted commits of two windows most evenly, or nil if
// none has a quarter of each window on each side. One hot key, or one stream of sequential inserts, has none.
func findDividingKey(earlier, later []sampledCommit) (bestKey []byte) {
	getSmallerShare := func(commits []sampledCommit, key []byte) float64 {
		lowerCount := countCommitsBelow(commits, key)
		return float64(min(lowerCount, len(commits)-lowerCount)) / float64(len(commits))
	}
	bestShare := 0.25
	for _, commit := range earlier {
		if share := min(getSmallerShare(earlier, commit.firstKey), getSmallerShare(later, commit.firstKey)); share >= bestShare {
			bestKey, bestShare = commit.firstKey, share
		}
	}
	return bestKey
}

// getHotSpan returns the keys that the sorted commits wrote, without an eighth of them at each end.
func getHotSpan(commits []sampledCommit) kv.Span {
	outlierCount := len(commits) / 8
	byLastKey := slices.SortedFunc(slices.Values(commits), func(a, b sampledCommit) int { return bytes.Compare(b.lastKey, a.lastKey) })
	return kv.Span{Start: commits[outlierCount].firstKey, End: kv.GetSuccessor(byLastKey[outlierCount].lastKey)}
}
