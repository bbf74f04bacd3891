// Package raftlog stores the Raft log and vote of one replica in the store's shared engine.
package raftlog

import (
	"fmt"
	"math"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

// entryOverhead approximates the bytes that an entry occupies besides its data.
const entryOverhead = 32

// Log implements the log methods of raft.Storage. It writes to the disk's batch; the caller syncs.
type Log struct {
	disk     *disk.Disk
	regionID uint64
	// State.Commit is saved only with a vote or a membership change, and otherwise recovered from
	// the applied index. Raft needs no more: it must only never forget that one membership change
	// was committed while its log holds the next.
	State *wire.LogState

	lastIndex uint64
	terms     []termRun       // ascending; covers [State.TruncatedIndex, lastIndex]
	tail      []*raftpb.Entry // the entries not yet applied; ends at lastIndex
	byteCount int             // estimated
}

type termRun struct {
	firstIndex, term uint64
}

// Open reads the log that state describes.
func Open(d *disk.Disk, regionID uint64, state *wire.LogState) *Log {
	log := New(d, regionID, state)
	d.Scan(keys.GetLogSpan(regionID), func(key, value []byte) bool {
		log.recordEntry(decodeEntry(key, value, log.lastIndex+1))
		return true
	})
	return log
}

// New returns a log without entries. It writes nothing.
func New(d *disk.Disk, regionID uint64, state *wire.LogState) *Log {
	return &Log{
		disk: d, regionID: regionID, State: state, lastIndex: state.TruncatedIndex,
		terms: []termRun{{state.TruncatedIndex, state.TruncatedTerm}},
	}
}

func decodeEntry(key, value []byte, index uint64) *raftpb.Entry {
	if expected := keys.GetLogEntry(keys.GetRegionID(key), index); string(key) != string(expected) {
		disk.Check(fmt.Errorf("corrupt Raft log: found engine key %q, expected %q", key, expected))
	}
	var stored wire.LogEntry
	disk.Decode(key, value, &stored)
	return ToRaftEntry(&stored, index)
}

// ToRaftEntry converts an entry from its stored and transmitted form.
func ToRaftEntry(entry *wire.LogEntry, index uint64) *raftpb.Entry {
	return &raftpb.Entry{Term: &entry.Term, Index: &index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
}

// ToWireEntry converts an entry to its stored and transmitted form.
func ToWireEntry(entry *raftpb.Entry) *wire.LogEntry {
	return &wire.LogEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data}
}

func (l *Log) recordEntry(entry *raftpb.Entry) {
	l.lastIndex = entry.GetIndex()
	l.byteCount += len(entry.Data) + entryOverhead
	if l.terms[len(l.terms)-1].term != entry.GetTerm() {
		l.terms = append(l.terms, termRun{entry.GetIndex(), entry.GetTerm()})
	}
}

// SaveState writes State.
func (l *Log) SaveState() { l.disk.Put(keys.GetLogState(l.regionID), l.State) }

// Append writes a MsgStorageAppend, and reports whether its responses must wait for a sync.
func (l *Log) Append(message *raftpb.Message) bool {
	mustSaveState := false
	if message.Term != nil {
		mustSaveState = message.GetTerm() != l.State.Term || message.GetVote() != l.State.Vote
		l.State.Term, l.State.Vote, l.State.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if len(message.Entries) > 0 {
		l.removeSuffix(message.Entries[0].GetIndex())
	}
	for _, entry := range message.Entries {
		l.disk.Put(keys.GetLogEntry(l.regionID, entry.GetIndex()), ToWireEntry(entry))
		l.recordEntry(entry)
		mustSaveState = mustSaveState || entry.GetType() != raftpb.EntryNormal
	}
	l.tail = append(l.tail, message.Entries...)
	if mustSaveState {
		l.SaveState()
	}
	return mustSaveState || len(message.Entries) > 0
}

// removeSuffix drops the entries from index on, which a new leader has overwritten.
func (l *Log) removeSuffix(index uint64) {
	if index > l.lastIndex {
		return
	}
	l.disk.DeleteRange(keys.GetLogEntry(l.regionID, index), keys.GetLogEntry(l.regionID, math.MaxUint64))
	keptCount := max(0, len(l.tail)-int(l.lastIndex+1-index))
	l.tail = l.tail[:keptCount:keptCount] // Raft may still hold a slice of the old suffix
	l.terms = l.terms[:l.findTermRun(index-1)+1]
	l.lastIndex = index - 1
}

// ReleaseApplied drops the entries up to appliedIndex from memory.
func (l *Log) ReleaseApplied(appliedIndex uint64) {
	if keptCount := int(l.lastIndex - appliedIndex); keptCount == 0 {
		l.tail = nil
	} else if keptCount < len(l.tail) {
		l.tail = l.tail[len(l.tail)-keptCount:]
	}
}

// GetByteCount estimates the size of the log.
func (l *Log) GetByteCount() int { return l.byteCount }

// Truncate deletes the entries up to index, which must be applied.
func (l *Log) Truncate(index uint64) {
	if index <= l.State.TruncatedIndex {
		return
	}
	l.byteCount = int(float64(l.byteCount) * float64(l.lastIndex-index) / float64(l.lastIndex-l.State.TruncatedIndex))
	l.disk.DeleteRange(keys.GetLogEntry(l.regionID, l.State.TruncatedIndex), keys.GetLogEntry(l.regionID, index+1))
	l.terms = l.terms[l.findTermRun(index):]
	l.State.TruncatedIndex, l.State.TruncatedTerm = index, l.terms[0].term
	l.SaveState()
}

func (l *Log) findTermRun(index uint64) int {
	return sort.Search(len(l.terms), func(i int) bool { return l.terms[i].firstIndex > index }) - 1
}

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

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.State.TruncatedIndex {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	addEntry := func(entry *raftpb.Entry) bool {
		byteCount += uint64(len(entry.Data) + entryOverhead)
		if len(entries) > 0 && byteCount > maxBytes {
			return false
		}
		entries = append(entries, entry)
		return true
	}
	if tailIndex := l.lastIndex + 1 - uint64(len(l.tail)); low >= tailIndex {
		for index := low; index < high && addEntry(l.tail[index-tailIndex]); {
			index++
		}
		return entries, nil
	}
	span := kv.Span{Start: keys.GetLogEntry(l.regionID, low), End: keys.GetLogEntry(l.regionID, high)}
	l.disk.Scan(span, func(key, value []byte) bool {
		return addEntry(decodeEntry(key, value, low+uint64(len(entries))))
	})
	if len(entries) == 0 {
		disk.Check(fmt.Errorf("corrupt Raft log: region %d lacks entry %d", l.regionID, low))
	}
	return entries, nil
}
