package raftlog

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
)

const (
	// maxFetchBytes is half of what Raft keeps in flight to a follower, so the next fetch overlaps the sending of the last.
	maxFetchBytes = 4 << 20
	// maxRunCount allows a run for each follower that may lag beside a quorum, and for a learner.
	maxRunCount = 4
)

// fetches holds the entries that were read from the engine for followers that lag. They are all applied, and so never change.
type fetches struct {
	runs        [][]*raftpb.Entry // each is consecutive and not empty; oldest first
	missedIndex uint64            // that Entries last lacked, or 0
	isReading   bool
}

// takeFetched drops a run once it has returned its last entry.
func (l *Log) takeFetched(low, high, maxBytes uint64) []*raftpb.Entry {
	f := &l.fetches
	for index, run := range f.runs {
		first, end := run[0].GetIndex(), run[0].GetIndex()+uint64(len(run))
		if low < first || low >= end {
			continue
		}
		entries := limitEntries(run[low-first:min(high, end)-first], maxBytes)
		if low+uint64(len(entries)) == end {
			f.runs = slices.Delete(f.runs, index, index+1)
		}
		return entries
	}
	f.missedIndex = low
	return nil
}

// StartFetch returns nil twice unless Entries has lacked an entry, and no other fetch is in progress. read may run on any task, and
// finish must follow on the task of the log.
func (l *Log) StartFetch() (read func() error, finish func()) {
	f, low := &l.fetches, l.fetches.missedIndex
	if f.isReading || low <= l.State.TruncatedIndex {
		return nil, nil
	}
	f.isReading, f.missedIndex = true, 0
	reader, span := l.disk.Flush(), kv.Span{Start: keys.GetLogEntry(l.regionID, low), End: keys.GetLogEntry(l.regionID, l.getTailFloor()+1)}
	var pairs []kv.Pair
	read = func() (err error) {
		defer disk.Recover(&err)
		byteCount := 0
		disk.ScanReader(reader, span, func(key, value []byte) bool {
			pairs, byteCount = append(pairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)}), byteCount+len(value)+entryOverhead
			return byteCount < maxFetchBytes
		})
		return nil
	}
	return read, func() {
		f.isReading = false
		if low > l.State.TruncatedIndex { // otherwise a checkpoint may have deleted the entries before the read
			l.addRun(low, pairs)
		}
	}
}

func (l *Log) addRun(low uint64, pairs []kv.Pair) {
	if len(pairs) == 0 {
		disk.Check(fmt.Errorf("corrupt Raft log: region %d lacks entry %d", l.regionID, low))
	}
	f, run := &l.fetches, make([]*raftpb.Entry, len(pairs))
	for offset, pair := range pairs {
		run[offset] = decodeEntry(pair.Key, pair.Value, low+uint64(offset))
	}
	f.runs, f.missedIndex = append(slices.Delete(f.runs, 0, max(0, len(f.runs)+1-maxRunCount)), run), 0
}
