package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const loadSampleSize = 32

// loadSample describes the commits of a region during one loadWindow.
type loadSample struct {
	startTime   time.Duration
	commitCount uint64
	commits     []sampledCommit // a uniform sample

	// From the previous window.
	writesPerSecond float64
	previousCommits []sampledCommit // by firstKey
}

// sampledCommit holds the lowest and the highest key that a commit wrote in the region.
type sampledCommit struct {
	firstKey, lastKey []byte
}

// countCommit returns where to store the commit's keys, or nil if it is not sampled.
func (s *loadSample) countCommit(h host.Host) *sampledCommit {
	s.commitCount++
	if len(s.commits) < loadSampleSize {
		s.commits = append(s.commits, sampledCommit{})
		return &s.commits[len(s.commits)-1]
	}
	if index := h.Uint64() % s.commitCount; index < loadSampleSize {
		return &s.commits[index]
	}
	return nil
}

func (s *loadSample) record(key []byte, h host.Host) {
	if commit := s.countCommit(h); commit != nil {
		*commit = sampledCommit{key, key}
	}
}

func (s *loadSample) recordWrites(writes []*wire.Pair, h host.Host) {
	if commit := s.countCommit(h); commit != nil {
		compareKeys := func(a, b *wire.Pair) int { return bytes.Compare(a.Key, b.Key) }
		*commit = sampledCommit{slices.MinFunc(writes, compareKeys).Key, slices.MaxFunc(writes, compareKeys).Key}
	}
}

// startWindow makes the current window the previous one.
func (s *loadSample) startWindow(now time.Duration) {
	slices.SortFunc(s.commits, func(a, b sampledCommit) int { return bytes.Compare(a.firstKey, b.firstKey) })
	*s = loadSample{startTime: now, writesPerSecond: float64(s.commitCount) / (now - s.startTime).Seconds(), previousCommits: s.commits}
}

// restrictTo returns the first sample of a part of a split region, with its share of the previous window.
func (s *loadSample) restrictTo(span kv.Span, now time.Duration) loadSample {
	commits := s.previousCommits[countCommitsBelow(s.previousCommits, span.Start):countCommitsBelow(s.previousCommits, span.End)]
	share := float64(len(commits)) / float64(max(1, len(s.previousCommits)))
	return loadSample{startTime: now, writesPerSecond: s.writesPerSecond * share, previousCommits: commits}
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
