// Package raftlog holds the Raft log and the vote of one replica.
//
// Changes become durable through the store's write-ahead log, and recent entries are served from memory. A
// checkpoint copies to the engine what the write-ahead log is about to lose. That is normally the vote and a few
// unapplied entries, and the others only while some replica needs them.
package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

const (
	// entryOverhead approximates the bytes that an entry occupies besides its data.
	entryOverhead = 32
	// maxPointDeleteCount is the number of stored entries above which a range tombstone is cheaper.
	maxPointDeleteCount = 64
)

// Log implements the log methods of raft.Storage.
type Log struct {
	disk     *disk.Disk
	regionID uint64
	// State.Commit is saved only with entries, a vote or RecordCommit, and otherwise recovered from the applied index.
	State *format.LogState

	lastIndex uint64
	terms     []termRun // ascending; covers [State.TruncatedIndex, lastIndex]
	byteCount int       // estimated
	// tail ends at lastIndex, and includes every entry that is unapplied or not in the engine.
	tail []*raftpb.Entry
	// The engine has keys for the indexes in (storedFloor, storedLast]. Those above validLast are outdated.
	storedFloor, validLast, storedLast uint64
	fetches                            fetches
}

type termRun struct {
	firstIndex, term uint64
}

// New returns a log without entries. It writes nothing.
func New(d *disk.Disk, regionID uint64, state *format.LogState) *Log {
	index := state.TruncatedIndex
	return &Log{
		disk: d, regionID: regionID, State: state, lastIndex: index, terms: []termRun{{index, state.TruncatedTerm}},
		storedFloor: index, validLast: index, storedLast: index,
	}
}

// Open reads the checkpoint that state describes.
func Open(d *disk.Disk, regionID uint64, state *format.LogState, appliedIndex uint64) *Log {
	l := New(d, regionID, state)
	d.Scan(keys.GetLogSpan(regionID), func(key, value []byte) bool {
		entry := decodeEntry(key, value, l.lastIndex+1)
		if l.recordEntry(entry); l.lastIndex > appliedIndex {
			l.tail = append(l.tail, entry)
		}
		return true
	})
	l.validLast, l.storedLast = l.lastIndex, l.lastIndex
	return l
}

func decodeEntry(key, value []byte, index uint64) *raftpb.Entry {
	if expected := keys.GetLogEntry(keys.GetRegionID(key), index); string(key) != string(expected) {
		disk.Check(fmt.Errorf("corrupt Raft log: found engine key %q, expected %q", key, expected))
	}
	var stored format.LogEntry
	disk.Decode(key, value, &stored)
	return toRaftEntry(&stored, index)
}

func toRaftEntry(entry *format.LogEntry, index uint64) *raftpb.Entry {
	return &raftpb.Entry{Term: &entry.Term, Index: &index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
}

func toStoredEntry(entry *raftpb.Entry) *format.LogEntry {
	return &format.LogEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
}

func (l *Log) recordEntry(entry *raftpb.Entry) {
	l.lastIndex = entry.GetIndex()
	l.byteCount += len(entry.Data) + entryOverhead
	if l.terms[len(l.terms)-1].term != entry.GetTerm() {
		l.terms = append(l.terms, termRun{entry.GetIndex(), entry.GetTerm()})
	}
}

// Append takes a MsgStorageAppend, and returns what its responses must wait for, or nil.
func (l *Log) Append(message *raftpb.Message) *format.LogRecord {
	hasNewVote := false
	if message.Term != nil {
		hasNewVote = message.GetTerm() != l.State.Term || message.GetVote() != l.State.Vote
		l.State.Term, l.State.Vote, l.State.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if !hasNewVote && len(message.Entries) == 0 {
		return nil
	}
	record := l.RecordCommit()
	record.Entries = make([]*format.LogEntry, len(message.Entries))
	for offset, entry := range message.Entries {
		record.FirstIndex, record.Entries[offset] = message.Entries[0].GetIndex(), toStoredEntry(entry)
		l.appendEntry(entry)
	}
	return record
}

// RecordCommit returns the next record of the write-ahead log, with the vote and the commit index.
func (l *Log) RecordCommit() *format.LogRecord {
	l.State.Sequence++
	return &format.LogRecord{
		RegionId: l.regionID, ReplicaId: l.State.ReplicaId, Sequence: l.State.Sequence, Term: l.State.Term, Vote: l.State.Vote, Commit: l.State.Commit,
	}
}

// Replay takes a record of the write-ahead log, unless the checkpoint includes it.
func (l *Log) Replay(record *format.LogRecord) {
	if record.Sequence <= l.State.Sequence {
		return
	}
	if record.Sequence != l.State.Sequence+1 || len(record.Entries) > 0 && (record.FirstIndex > l.lastIndex+1 || record.FirstIndex <= l.State.TruncatedIndex) {
		disk.Check(fmt.Errorf("corrupt Raft log: record %d of region %d starts at index %d, but follows record %d with the indexes (%d, %d]",
			record.Sequence, l.regionID, record.FirstIndex, l.State.Sequence, l.State.TruncatedIndex, l.lastIndex))
	}
	l.State.Sequence, l.State.Term, l.State.Vote, l.State.Commit = record.Sequence, record.Term, record.Vote, record.Commit
	for offset, entry := range record.Entries {
		l.appendEntry(toRaftEntry(entry, record.FirstIndex+uint64(offset)))
	}
}

// appendEntry first drops the entries from its index on, which a new leader has overwritten.
func (l *Log) appendEntry(entry *raftpb.Entry) {
	if index := entry.GetIndex(); index <= l.lastIndex {
		keptCount := len(l.tail) - int(l.lastIndex+1-index)
		l.tail = l.tail[:keptCount:keptCount] // Raft may still hold a slice of the old suffix
		l.terms, l.validLast = l.terms[:l.findTermRun(index-1)+1], min(l.validLast, index-1)
	}
	l.recordEntry(entry)
	l.tail = append(l.tail, entry)
}

// getTailFloor returns the index before the first entry in memory.
func (l *Log) getTailFloor() uint64 { return l.lastIndex - uint64(len(l.tail)) }

func (l *Log) releaseTail(index uint64) {
	if floor := l.getTailFloor(); index > floor {
		l.tail = slices.Clone(l.tail[index-floor:])
	}
}

// Truncate drops the entries up to index, which must be applied. A checkpoint has to follow.
func (l *Log) Truncate(index uint64) {
	if index <= l.State.TruncatedIndex {
		return
	}
	l.byteCount = int(float64(l.byteCount) * float64(l.lastIndex-index) / float64(l.lastIndex-l.State.TruncatedIndex))
	l.terms = l.terms[l.findTermRun(index):]
	l.State.TruncatedIndex, l.State.TruncatedTerm = index, l.terms[0].term
	l.releaseTail(index)
}

// WriteCheckpoint writes the log to the disk's batch, which must also get the region's state at appliedIndex. With
// keepsApplied, the applied entries move to the engine. Otherwise those in memory stay there, and do not survive
// a restart.
func (l *Log) WriteCheckpoint(appliedIndex uint64, keepsApplied bool) {
	floor := l.State.TruncatedIndex
	if !keepsApplied {
		l.Truncate(min(l.getTailFloor(), appliedIndex))
		floor = max(appliedIndex, l.State.TruncatedIndex)
	}
	l.fetches.runs = nil // their followers may be gone
	l.deleteStored(l.disk, l.storedFloor, min(floor, l.storedLast))
	l.deleteStored(l.disk, l.lastIndex, l.storedLast)
	for _, entry := range l.tail {
		if index := entry.GetIndex(); index > floor && (index <= l.storedFloor || index > l.validLast) {
			l.disk.Put(keys.GetLogEntry(l.regionID, index), toStoredEntry(entry))
		}
	}
	l.storedFloor, l.validLast, l.storedLast = floor, l.lastIndex, l.lastIndex
	stored := l.State.CloneVT()
	stored.TruncatedIndex, stored.TruncatedTerm = floor, l.terms[l.findTermRun(floor)].term
	l.disk.Put(keys.GetLogState(l.regionID), stored)
	if keepsApplied {
		l.releaseTail(appliedIndex)
	}
}

// DeleteEntries adds the deletion of the last checkpoint's entries to the batch of d. The log must not be used afterwards.
func (l *Log) DeleteEntries(d *disk.Disk) { l.deleteStored(d, l.storedFloor, l.storedLast) }

// deleteStored deletes the engine's entries in (floor, last].
func (l *Log) deleteStored(d *disk.Disk, floor, last uint64) {
	if last > floor+maxPointDeleteCount {
		d.DeleteRange(keys.GetLogEntry(l.regionID, floor+1), keys.GetLogEntry(l.regionID, last+1))
		return
	}
	for index := floor + 1; index <= last; index++ {
		d.Delete(keys.GetLogEntry(l.regionID, index))
	}
}

func (l *Log) findTermRun(index uint64) int {
	return sort.Search(len(l.terms), func(i int) bool { return l.terms[i].firstIndex > index }) - 1
}

// GetByteCount estimates the size of the log.
func (l *Log) GetByteCount() int { return l.byteCount }

// GetLastIndex returns the index of the last entry.
func (l *Log) GetLastIndex() uint64 { return l.lastIndex }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.State.TruncatedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.lastIndex, nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.State.TruncatedIndex:
		return 0, raft.ErrCompacted
	case index > l.lastIndex:
		return 0, raft.ErrUnavailable
	}
	return l.terms[l.findTermRun(index)].term, nil
}

// Entries implements raft.Storage, but never waits for the disk. It returns no entry if low is in the engine and has not been fetched;
// Raft then sends a follower nothing, or an empty append. See StartFetch.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.State.TruncatedIndex {
		return nil, raft.ErrCompacted
	}
	if floor := l.getTailFloor(); low > floor {
		return limitEntries(l.tail[low-floor-1:high-floor-1], maxBytes), nil
	}
	return l.takeFetched(low, high, maxBytes), nil
}

// limitEntries returns a copy of the longest prefix within maxBytes, which has at least the first entry.
func limitEntries(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	var byteCount uint64
	for index, entry := range entries {
		if byteCount += uint64(len(entry.Data) + entryOverhead); index > 0 && byteCount > maxBytes {
			return slices.Clone(entries[:index])
		}
	}
	return slices.Clone(entries)
}
