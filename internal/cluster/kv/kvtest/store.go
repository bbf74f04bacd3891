// Package kvtest is an in-memory kv.Store for unit tests. It keeps every version, validates
// transactions, records requests and delivers a change feed. Tests can stall spans, delay the feed
// and drop events.
package kvtest

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

// maxReplyPairCount is small so that callers have to handle kv.ReadResult.ResumeKey.
const maxReplyPairCount = 500

type version struct {
	timestamp kv.Timestamp
	value     []byte
}

// Store implements kv.Store. Unlike the real store, it may have several followers.
type Store struct {
	host host.Host

	mutex          sync.Mutex
	newest         kv.Stamp
	versions       btree.Map[string, []version] // in ascending timestamp order
	requests       map[[16]byte]kv.CommittedRequest
	readCount      int
	clusterVersion clusterversion.Version
	feed           feed

	unconfirmedTime atomic.Uint64
}

// NewStore returns an empty store.
func NewStore(h host.Host) *Store {
	return &Store{
		host:           h,
		newest:         kv.Stamp{Timestamp: kv.Timestamp(h.WallClock().UnixMicro())},
		requests:       map[[16]byte]kv.CommittedRequest{},
		clusterVersion: clusterversion.Latest,
	}
}

// Write commits writes unconditionally and returns the commit timestamp.
func (s *Store) Write(writes ...kv.Pair) kv.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.applyWrites(writes)
}

// GetReadCount returns the number of ranges that Read has served.
func (s *Store) GetReadCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readCount
}

// SetClusterVersion replaces the default, which is clusterversion.Latest.
func (s *Store) SetClusterVersion(version clusterversion.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clusterVersion = version
}

// GetClusterVersion implements kv.Store.
func (s *Store) GetClusterVersion() clusterversion.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clusterVersion
}

// SetUnconfirmedTime replaces the default, which is 0.
func (s *Store) SetUnconfirmedTime(timestamp kv.Timestamp) { s.unconfirmedTime.Store(timestamp) }

// EstimateTime implements kv.Store. It has no estimate, since the clock of a test may stand still.
func (s *Store) EstimateTime() kv.Timestamp { return 0 }

// GetUnconfirmedTime implements kv.Store.
func (s *Store) GetUnconfirmedTime() kv.Timestamp { return s.unconfirmedTime.Load() }

// GetFreshStamp implements kv.Store.
func (s *Store) GetFreshStamp(time.Duration) (kv.Stamp, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishUpdate(&kv.FeedUpdate{})
	return s.issueStamp(), nil
}

// GetNewestStamp implements kv.Store.
func (s *Store) GetNewestStamp() kv.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newest
}

// Read implements kv.Store. It fails after timeout if a span stays stalled. A stalled point stands for a lock, and a stalled
// range for a region.
func (s *Store) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	deadline := s.host.Now() + timeout
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slices.ContainsFunc(ranges, func(r kv.ReadRange) bool { return s.feed.blocksRead(s.feed.clipRange(r)) }) {
		if s.host.Now() >= deadline {
			return nil, kv.ErrUnavailable
		}
		resumed := s.host.NewSignal()
		s.feed.stalledReads = append(s.feed.stalledReads, resumed)
		s.mutex.Unlock()
		resumed.Wait(deadline - s.host.Now())
		s.mutex.Lock()
	}
	if at.Timestamp > s.newest.Timestamp {
		return nil, fmt.Errorf("%w: timestamp %d was not issued", kv.ErrInvalid, at.Timestamp)
	}
	s.readCount += len(ranges)
	results := make([]kv.ReadResult, len(ranges))
	resultBytes := 0
	for index, readRange := range ranges {
		if readRange.CanSkip && resultBytes >= kv.MinBytesBeforeSkip {
			results[index].IsSkipped = true
			continue
		}
		clipped := s.feed.clipRange(readRange)
		if results[index] = s.readRange(at.Timestamp, clipped); results[index].ResumeKey == nil && !bytes.Equal(clipped.Span.End, readRange.Span.End) {
			results[index].ResumeKey = clipped.Span.End
		}
		results[index].LockedKeys = s.feed.listIgnoredLocks(clipped, results[index].ResumeKey)
		for _, pair := range results[index].Pairs {
			resultBytes += len(pair.Key) + len(pair.Value)
		}
	}
	return results, nil
}

func (s *Store) readRange(at kv.Timestamp, readRange kv.ReadRange) kv.ReadResult {
	if readRange.PartBytes != 0 {
		return s.divideSpan(readRange.Span, readRange.PartBytes)
	}
	limit := readRange.Limit
	if limit == 0 || limit > maxReplyPairCount {
		limit = maxReplyPairCount
	}
	var result kv.ReadResult
	s.visitSpan(readRange.Span, readRange.Reverse, func(key []byte, versions []version) bool {
		if len(result.Pairs) == limit {
			result.ResumeKey = result.Pairs[limit-1].Key
			if !readRange.Reverse {
				result.ResumeKey = kv.GetSuccessor(result.ResumeKey)
			}
			return false
		}
		if value := findValue(versions, at); len(value) > 0 && !kv.IsExpired(key, value, readRange.GetExpiryCutoff(at)) {
			result.Pairs = append(result.Pairs, kv.Pair{Key: key, Value: value})
		}
		return true
	})
	return result
}

func (s *Store) divideSpan(span kv.Span, partBytes int64) (result kv.ReadResult) {
	start, byteCount := span.Start, int64(0)
	s.visitSpan(span, false, func(key []byte, versions []version) bool {
		if byteCount >= partBytes {
			result.Pairs, start, byteCount = append(result.Pairs, kv.NewPartPair(start, byteCount)), key, 0
		}
		byteCount += int64(len(key) + len(versions[len(versions)-1].value))
		return true
	})
	result.Pairs = append(result.Pairs, kv.NewPartPair(start, byteCount))
	return result
}

func findValue(versions []version, at kv.Timestamp) []byte {
	for _, candidate := range slices.Backward(versions) {
		if candidate.timestamp <= at {
			return candidate.value
		}
	}
	return nil
}

func (s *Store) visitSpan(span kv.Span, reverse bool, visit func(key []byte, versions []version) bool) {
	start, end := string(span.Start), string(span.End)
	if span.IsPoint() {
		end = start + "\x00"
	}
	if reverse {
		s.versions.Descend(end, func(key string, versions []version) bool {
			return key == end || key >= start && visit([]byte(key), versions)
		})
		return
	}
	s.versions.Ascend(start, func(key string, versions []version) bool {
		return key < end && visit([]byte(key), versions)
	})
}

// Commit implements kv.Store.
func (s *Store) Commit(transaction *kv.Transaction, _ time.Duration) (kv.CommitResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var result kv.CommitResult
	for _, request := range transaction.Requests {
		if recorded, ok := s.requests[request.Hash]; ok {
			result.Duplicates = append(result.Duplicates, recorded)
		}
	}
	if len(result.Duplicates) > 0 {
		return result, nil
	}
	if transaction.Snapshot.CatalogVersion != s.newest.CatalogVersion {
		return kv.CommitResult{}, kv.ErrCatalogChanged
	}
	for _, write := range transaction.Writes {
		if s.feed.isStalled(kv.Span{Start: write.Key}) {
			return kv.CommitResult{}, kv.ErrUnavailable
		}
	}
	for _, span := range transaction.Reads {
		if s.feed.isStalled(span) {
			return kv.CommitResult{}, kv.ErrUnavailable
		}
		if s.isChanged(span, transaction.Snapshot.Timestamp) {
			return kv.CommitResult{}, kv.ErrConflict
		}
	}
	for _, key := range transaction.AbsentKeys {
		if versions, _ := s.versions.Get(string(key)); len(findValue(versions, s.newest.Timestamp)) > 0 {
			return kv.CommitResult{}, kv.ErrKeyExists
		}
	}
	s.newest.Timestamp += kv.Timestamp(len(transaction.Requests))
	if transaction.ValidUntil != 0 && max(s.issueStamp().Timestamp+1, s.GetUnconfirmedTime()) >= transaction.ValidUntil {
		return kv.CommitResult{}, kv.ErrTooLate
	}
	result.Timestamp = s.applyWrites(transaction.Writes)
	for index, request := range transaction.Requests {
		timestamp := result.Timestamp - kv.Timestamp(len(transaction.Requests)-1-index)
		s.requests[request.Hash] = kv.CommittedRequest{Hash: request.Hash, TimeMillis: request.TimeMillis, Timestamp: timestamp, Reply: bytes.Clone(request.Reply)}
	}
	return result, nil
}

// Flush implements kv.Store.
func (*Store) Flush() {}

// TryRead implements kv.Store.
func (s *Store) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	TryRead(s.host, s, at, ranges, timeout, done)
}

// TryRead implements kv.Store.TryRead by store.Read, for a store that replaces the Read of another. Each range is a group by itself.
func TryRead(h host.Host, store kv.Store, at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	for index := range ranges {
		h.Go(func() {
			results, _ := store.Read(at, ranges[index:index+1], timeout) // a failure has no results
			done([]int{index}, results)
		})
	}
}

// StartCommit implements kv.Store.
func (s *Store) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	s.host.Go(func() { done(s.Commit(transaction, timeout)) })
}

// FindRequest implements kv.Store.
func (s *Store) FindRequest(request kv.Request, _ time.Duration) (*kv.CommittedRequest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if recorded, ok := s.requests[request.Hash]; ok {
		return &recorded, nil
	}
	return nil, nil //nolint:nilnil // as kv.Store specifies
}

func (s *Store) isChanged(span kv.Span, since kv.Timestamp) bool {
	isChanged := false
	s.visitSpan(span, false, func(_ []byte, versions []version) bool {
		isChanged = versions[len(versions)-1].timestamp > since
		return !isChanged
	})
	return isChanged
}

// Reserve implements kv.Store. It reserves nothing.
func (*Store) Reserve(*kv.Transaction, time.Duration, time.Duration) (kv.Timestamp, error) {
	return 0, nil
}

// ActivateCatalog implements kv.Store.
func (s *Store) ActivateCatalog(expectedVersion, catalogVersion uint64, _ kv.Timestamp, _ time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.activateCatalog(expectedVersion, catalogVersion)
}

// ActivateCatalogExactly implements kv.Store.
func (s *Store) ActivateCatalogExactly(expectedVersion, catalogVersion uint64, _ kv.Timestamp, _ time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.newest.CatalogVersion == expectedVersion {
		if s.newest.Timestamp > catalogVersion {
			return kv.ErrTooLate
		}
		s.newest.Timestamp = catalogVersion
	}
	return s.activateCatalog(expectedVersion, catalogVersion)
}

func (s *Store) activateCatalog(expectedVersion, catalogVersion uint64) error {
	if s.newest.CatalogVersion != expectedVersion && s.newest.CatalogVersion != catalogVersion {
		return kv.ErrCatalogChanged
	}
	s.newest.CatalogVersion = catalogVersion
	s.issueStamp()
	s.publishUpdate(&kv.FeedUpdate{})
	return nil
}

func (s *Store) issueStamp() kv.Stamp {
	s.newest.Timestamp = max(s.newest.Timestamp+1, kv.Timestamp(s.host.WallClock().UnixMicro()))
	return s.newest
}

func (s *Store) applyWrites(writes []kv.Pair) kv.Timestamp {
	commit, update := kv.Commit{Stamp: s.issueStamp()}, &kv.FeedUpdate{}
	for _, write := range writes {
		write = kv.Pair{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)}
		versions, _ := s.versions.Get(string(write.Key))
		s.versions.Set(string(write.Key), append(versions, version{commit.Stamp.Timestamp, write.Value}))
		commit.Writes, update.Intents = append(commit.Writes, write), append(update.Intents, kv.Intent{Stamp: commit.Stamp, Key: write.Key})
	}
	s.feed.commits = append(s.feed.commits, commit)
	s.publishUpdate(update)
	return commit.Stamp.Timestamp
}
