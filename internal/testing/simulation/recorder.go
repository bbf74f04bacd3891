package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// recordingStore adds what a server learns from storage to the history.
type recordingStore struct {
	kv.Store
	world *world
	name  string
}

func (r *recordingStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	w := r.world
	startTime := w.Now()
	stamp, err := r.Store.GetFreshStamp(timeout)
	if err == nil {
		w.history.Stamps = append(w.history.Stamps, history.FreshStamp{StartTime: startTime, EndTime: w.Now(), Stamp: stamp})
	}
	return stamp, err
}

func (r *recordingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	results, err := r.Store.Read(at, ranges, timeout)
	for index, result := range results {
		r.recordRead(at, ranges[index], result)
	}
	return results, err
}

func (r *recordingStore) TryRead(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration, done kv.ReadCallback) {
	r.Store.TryRead(at, ranges, timeout, func(indexes []int, results []kv.ReadResult) {
		for index, result := range results {
			r.recordRead(at, ranges[indexes[index]], result)
		}
		done(indexes, results)
	})
}

func (r *recordingStore) recordRead(at kv.Stamp, readRange kv.ReadRange, result kv.ReadResult) {
	w := r.world
	readRange.Span = kv.Span{Start: slices.Clone(readRange.Span.Start), End: slices.Clone(readRange.Span.End)}
	result.Pairs = slices.Clone(result.Pairs)
	w.history.Reads = append(w.history.Reads, history.Read{Time: w.Now(), Stamp: at, Range: readRange, Result: result})
}

func (r *recordingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	groups, attempt := &r.world.groups, &commitAttempt{requests: transaction.Requests}
	if len(attempt.requests) > 1 {
		groups.attempts = append(groups.attempts, attempt)
	}
	r.Store.StartCommit(transaction, timeout, func(result kv.CommitResult, err error) {
		attempt.timestamp = result.Timestamp
		for _, duplicate := range result.Duplicates {
			groups.recorded[duplicate.Hash] = duplicate.Timestamp
		}
		for _, request := range attempt.requests {
			groups.acknowledged[request.Hash] = groups.acknowledged[request.Hash] || result.Timestamp != 0
		}
		done(result, err)
	})
}

func (r *recordingStore) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	w, feed := r.world, &history.Feed{Name: r.name, From: from}
	w.history.Feeds = append(w.history.Feeds, feed)
	r.Store.Follow(from, func(update *kv.FeedUpdate) {
		feed.Updates = append(feed.Updates, history.FeedUpdate{Time: w.Now(), FeedUpdate: kv.FeedUpdate{
			Resets: slices.Clone(update.Resets), Intents: slices.Clone(update.Intents), Commits: omitIngestedKeys(update.Commits),
			Values: slices.Clone(update.Values), Frontier: update.Frontier,
		}})
		observer(update)
	})
}

func (r *recordingStore) SetFeedFilter(filter kv.FeedFilter) {
	r.Store.SetFeedFilter(&recordingFilter{FeedFilter: filter, store: r})
}

type recordingFilter struct {
	kv.FeedFilter
	store *recordingStore
}

func (f *recordingFilter) record(span kv.Span, first, last kv.Timestamp) {
	h := &f.store.world.history
	h.SkippedSpans = append(h.SkippedSpans, history.SkippedSpan{FeedName: f.store.name, Span: span, First: first, Last: last})
}

func (f *recordingFilter) SkipSpan(span kv.Span, stamp kv.Stamp) bool {
	isSkipped := f.FeedFilter.SkipSpan(span, stamp)
	if isSkipped {
		f.record(span, stamp.Timestamp, stamp.Timestamp)
	}
	return isSkipped
}

func (f *recordingFilter) SkipIndexes(indexes kv.IndexSet, stamp kv.Stamp) bool {
	isSkipped := f.FeedFilter.SkipIndexes(indexes, stamp)
	for table := range application.TableCount {
		if span := application.GetTableSpan(table); isSkipped && indexes.Contains(span.Start[1]) {
			f.record(span, 0, stamp.Timestamp)
		}
	}
	return isSkipped
}

// groupLog finds the mutations that committed together, also if their server never learned so.
type groupLog struct {
	attempts []*commitAttempt // of several requests
	// By the hash of the request: the timestamps that a retry found in its record, and whether the attempt that committed
	// it learned so.
	recorded     map[[16]byte]kv.Timestamp
	acknowledged map[[16]byte]bool
}

type commitAttempt struct {
	requests  []kv.Request
	timestamp kv.Timestamp // 0 unless it is known to have committed
}

func (g *groupLog) listCommitted() (groups []history.CommitGroup) {
	for _, attempt := range g.attempts {
		count := kv.Timestamp(len(attempt.requests))
		if attempt.timestamp != 0 {
			groups = append(groups, history.CommitGroup{First: attempt.timestamp - count + 1, Last: attempt.timestamp})
			continue
		}
		first, isPossible := g.recorded[attempt.requests[0].Hash], true
		for index, request := range attempt.requests {
			isPossible = isPossible && !g.acknowledged[request.Hash] && g.recorded[request.Hash] == first+kv.Timestamp(index)
		}
		if isPossible {
			groups = append(groups, history.CommitGroup{First: first, Last: first + count - 1, IsInDoubt: true})
		}
	}
	return groups
}
