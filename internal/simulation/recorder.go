package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/simulation/history"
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
	w := r.world
	results, err := r.Store.Read(at, ranges, timeout)
	for index, result := range results {
		readRange := ranges[index]
		readRange.Span = kv.Span{Start: slices.Clone(readRange.Span.Start), End: slices.Clone(readRange.Span.End)}
		result.Pairs = slices.Clone(result.Pairs)
		w.history.Reads = append(w.history.Reads, history.Read{Time: w.Now(), Stamp: at, Range: readRange, Result: result})
	}
	return results, err
}

func (r *recordingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	groups, requests := &r.world.groups, transaction.Requests
	if len(requests) > 1 {
		groups.attempts = append(groups.attempts, requests)
	}
	r.Store.StartCommit(transaction, timeout, func(result kv.CommitResult, err error) {
		for _, duplicate := range result.Duplicates {
			groups.timestamps[duplicate.Hash] = duplicate.Timestamp
		}
		for index := 0; index < len(requests) && result.Timestamp != 0; index++ {
			groups.timestamps[requests[len(requests)-1-index].Hash] = result.Timestamp - kv.Timestamp(index)
		}
		done(result, err)
	})
}

func (r *recordingStore) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	w, feed := r.world, &history.Feed{Name: r.name, From: from}
	w.history.Feeds = append(w.history.Feeds, feed)
	r.Store.Follow(from, func(update *kv.FeedUpdate) {
		feed.Updates = append(feed.Updates, history.FeedUpdate{Time: w.Now(), FeedUpdate: kv.FeedUpdate{
			Resets: slices.Clone(update.Resets), Intents: slices.Clone(update.Intents), Commits: slices.Clone(update.Commits),
			Values: slices.Clone(update.Values), Frontier: update.Frontier,
		}})
		observer(update)
	})
}

// groupLog finds the mutations that committed together, also if their server never learned so.
type groupLog struct {
	attempts   [][]kv.Request
	timestamps map[[16]byte]kv.Timestamp // by the hash of the request
}

func (g *groupLog) listCommitted() (groups []history.CommitGroup) {
	for _, requests := range g.attempts {
		first, count := g.timestamps[requests[0].Hash], 1
		for count < len(requests) && g.timestamps[requests[count].Hash] == first+kv.Timestamp(count) {
			count++
		}
		if count == len(requests) {
			groups = append(groups, history.CommitGroup{First: first, Last: first + kv.Timestamp(count-1)})
		}
	}
	return groups
}
