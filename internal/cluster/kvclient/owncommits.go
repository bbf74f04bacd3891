package kvclient

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/cluster/kv"
)

// A client mostly reads what it writes, so many intents that a server needs the values of are those of its own commits. It takes
// these values from the Prepare that it sent, once the answer shows that this committed at the intent's timestamp. That saves a
// request and its answer. See journal/unread-commits.md.

const (
	// maxOwnCommitWait bounds how long a fetch waits for an own commit of its key, since the intent may be another transaction's.
	maxOwnCommitWait = 100 * time.Millisecond
	// maxOwnCommitBytes excludes the commits whose keys would take long to index.
	maxOwnCommitBytes = 8 << 10
	// maxFinishedOwnCommitCount bounds the memory while the feed lags.
	maxFinishedOwnCommitCount = 4096
)

// ownCommit is an attempt with one participant.
type ownCommit struct {
	writes  kv.PackedPairs
	waiting []*fetch
}

type ownCommitTable struct {
	byKeyHash map[uint64]*ownCommit // in progress
	// finished has the commits whose intents the observers have not seen yet, and timestamps has its keys in the order of arrival.
	finished   map[kv.Timestamp]kv.PackedPairs
	timestamps fifo.Queue[kv.Timestamp]
	// observedPosition is how far the observers have seen the intents.
	observedPosition kv.Timestamp
}

// beginOwnCommit returns nil if the feed will not use writes, which must never change.
func (f *feed) beginOwnCommit(writes kv.PackedPairs) *ownCommit {
	if !f.isStarted() || len(writes) == 0 || len(writes) > maxOwnCommitBytes {
		return nil
	}
	own := &ownCommit{writes: writes}
	for write := range writes.All() {
		f.ownCommits.byKeyHash[xxh3.Hash(write.Key)] = own
	}
	return own
}

// endOwnCommit takes a timestamp of 0 unless the attempt is known to have committed. own may be nil.
func (f *feed) endOwnCommit(own *ownCommit, timestamp kv.Timestamp, now time.Duration) {
	if own == nil {
		return
	}
	table := &f.ownCommits
	for write := range own.writes.All() {
		if hash := xxh3.Hash(write.Key); table.byKeyHash[hash] == own {
			delete(table.byKeyHash, hash)
		}
	}
	if timestamp > table.observedPosition && len(table.finished) < maxFinishedOwnCommitCount {
		table.finished[timestamp] = own.writes
		table.timestamps.Push(timestamp)
	}
	for _, current := range own.waiting {
		switch {
		case !f.fetches.contains(current):
		case current.to == timestamp && f.takeOwnValue(current, own.writes):
		case current.requestID == 0:
			f.sendFetch(current, now)
		}
	}
}

// awaitOwnCommit reports whether an own commit has ended the fetch of a point, or is likely to.
func (f *feed) awaitOwnCommit(current *fetch, now time.Duration) bool {
	if f.takeOwnValue(current, f.ownCommits.finished[current.to]) {
		return true
	}
	own := f.ownCommits.byKeyHash[xxh3.Hash(current.span.Start)]
	if own != nil {
		own.waiting, current.sendTime = append(own.waiting, current), now+maxOwnCommitWait
	}
	return own != nil
}

// takeOwnValue ends current if writes, which committed at its timestamp, have its key.
func (f *feed) takeOwnValue(current *fetch, writes kv.PackedPairs) bool {
	for write := range writes.All() {
		if bytes.Equal(write.Key, current.span.Start) {
			f.metrics.ownValues.Inc()
			f.endFetch(current)
			f.markUpdated()
			current.requester.values = append(current.requester.values, kv.FetchedValue{Intent: current.getIntent(), Outcome: kv.IntentCommitted, Value: write.Value})
			return true
		}
	}
	return false
}

// forgetObserved follows an update that ended at position.
func (t *ownCommitTable) forgetObserved(position kv.Timestamp) {
	for t.observedPosition = position; t.timestamps.GetLength() > 0 && t.timestamps.GetFirst() <= position; {
		delete(t.finished, t.timestamps.Pop())
	}
}
