package raftlog

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

const regionID, firstIndex = 2, 5

// logVersion is what a log holds after some record. An entry's index is its position.
type logVersion struct {
	term, vote uint64
	entries    []*raftpb.Entry
}

func (v logVersion) getLastIndex() uint64 { return uint64(len(v.entries) - 1) }

// checkpointImage is the engine after a checkpoint, with what that promises.
type checkpointImage struct {
	*engine.Image
	sequence, appliedIndex, keptFloor uint64
}

// logModel checks a Log against slices. The write-ahead log and the engine lose their unsynced ends independently.
type logModel struct {
	engine                    *engine.Memory
	disk                      *disk.Disk
	log                       *Log
	commitIndex, appliedIndex uint64
	// keptFloor is the highest index that the log may have dropped.
	keptFloor uint64

	versions []logVersion // by sequence
	// records is the write-ahead log, which is durable up to durableSequence.
	records         []*format.LogRecord
	durableSequence uint64
	checkpoints     []checkpointImage // the first is durable
}

func newEntry(index, term uint64) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: new(raftpb.EntryType(index % 2)), Data: fmt.Append(nil, index, term)}
}

func describeEntries(entries []*raftpb.Entry) (descriptions []string) {
	for _, entry := range entries {
		descriptions = append(descriptions, fmt.Sprint(entry.GetIndex(), entry.GetTerm(), int(entry.GetType()), string(entry.Data)))
	}
	return descriptions
}

func newLogModel() *logModel {
	m := &logModel{engine: engine.NewMemory(host.NewSystem(), nil), commitIndex: firstIndex, appliedIndex: firstIndex, keptFloor: firstIndex}
	m.disk = disk.New(m.engine)
	m.log = New(m.disk, regionID, &format.LogState{ReplicaId: 1, Term: 1, TruncatedIndex: firstIndex, TruncatedTerm: 1})
	m.versions = []logVersion{{term: 1, entries: append(make([]*raftpb.Entry, firstIndex), newEntry(firstIndex, 1))}}
	m.writeCheckpoint(true)
	return m
}

func (m *logModel) getCurrent() logVersion { return m.versions[len(m.versions)-1] }

func (m *logModel) append(t *rapid.T) {
	previous, message := m.getCurrent(), &raftpb.Message{}
	next, keptIndex := previous, previous.getLastIndex()
	if rapid.IntRange(0, 2).Draw(t, "election") == 0 {
		next.term, next.vote = next.term+rapid.Uint64Range(0, 1).Draw(t, "termStep"), rapid.Uint64Range(0, 2).Draw(t, "vote")
	}
	entryCount := rapid.SampledFrom([]uint64{0, 1, 1, 2, 5, maxPointDeleteCount + 2}).Draw(t, "entryCount")
	if next.term > previous.term && entryCount > 0 {
		keptIndex = rapid.Uint64Range(m.commitIndex, keptIndex).Draw(t, "keptIndex")
	}
	for offset := range entryCount {
		message.Entries = append(message.Entries, newEntry(keptIndex+1+offset, next.term))
	}
	next.entries = slices.Concat(previous.entries[:keptIndex+1], message.Entries)
	hasNewVote := next.term != previous.term || next.vote != previous.vote
	if commitIndex := rapid.Uint64Range(m.commitIndex, next.getLastIndex()).Draw(t, "commitIndex"); hasNewVote || commitIndex > m.commitIndex {
		m.commitIndex, message.Term, message.Vote, message.Commit = commitIndex, &next.term, &next.vote, &commitIndex
	}
	held, err := m.log.Entries(m.appliedIndex+1, previous.getLastIndex()+1, math.MaxUint64)
	require.NoError(t, err)
	record := m.log.Append(message)
	require.Equal(t, describeEntries(previous.entries[m.appliedIndex+1:]), describeEntries(held), "Raft may still hold these")
	if require.Equal(t, hasNewVote || entryCount > 0, record != nil); record != nil {
		m.versions, m.records = append(m.versions, next), append(m.records, record.CloneVT())
	}
}

func (m *logModel) syncAndApply(t *rapid.T) {
	m.durableSequence, m.appliedIndex = uint64(len(m.versions)-1), rapid.Uint64Range(m.appliedIndex, m.commitIndex).Draw(t, "appliedIndex")
}

func (m *logModel) truncate(t *rapid.T) {
	index := rapid.Uint64Range(0, m.appliedIndex).Draw(t, "index")
	m.log.Truncate(index)
	m.keptFloor = max(m.keptFloor, index)
	require.Greater(t, m.log.State.TruncatedIndex+1, index)
}

func (m *logModel) writeCheckpoint(keepsApplied bool) {
	hasOnlyMemory := m.log.getTailFloor() == m.log.State.TruncatedIndex
	m.log.WriteCheckpoint(m.appliedIndex, keepsApplied)
	m.disk.Flush()
	storedFloor := m.keptFloor
	if !keepsApplied {
		if storedFloor = m.appliedIndex; !hasOnlyMemory {
			m.keptFloor = m.appliedIndex
		}
	}
	m.checkpoints = append(m.checkpoints, checkpointImage{m.engine.GetImage(), uint64(len(m.versions) - 1), m.appliedIndex, storedFloor})
}

// syncEngine may remove the records that the checkpoint includes.
func (m *logModel) syncEngine(t *rapid.T) {
	m.checkpoints = m.checkpoints[len(m.checkpoints)-1:]
	lastRemoved := rapid.Uint64Range(0, m.checkpoints[0].sequence).Draw(t, "lastRemoved")
	m.records = slices.DeleteFunc(m.records, func(record *format.LogRecord) bool { return record.Sequence <= lastRemoved })
}

func (m *logModel) crash(t *rapid.T) {
	checkpoint := m.checkpoints[rapid.IntRange(0, len(m.checkpoints)-1).Draw(t, "checkpoint")]
	lastSequence := rapid.Uint64Range(m.durableSequence, uint64(len(m.versions)-1)).Draw(t, "lastSequence")
	m.records = slices.DeleteFunc(m.records, func(record *format.LogRecord) bool { return record.Sequence > lastSequence })
	m.durableSequence = max(lastSequence, checkpoint.sequence)
	m.versions, m.checkpoints = m.versions[:m.durableSequence+1], []checkpointImage{checkpoint}
	m.engine, m.appliedIndex, m.keptFloor = engine.NewMemory(host.NewSystem(), checkpoint.Image), checkpoint.appliedIndex, checkpoint.keptFloor
	m.disk = disk.New(m.engine)
	m.log = openLog(m.disk, m.appliedIndex)
	for _, record := range m.records {
		m.log.Replay(record.CloneVT())
	}
	require.LessOrEqual(t, m.log.State.Commit, min(m.commitIndex, m.log.GetLastIndex()))
	m.commitIndex = max(m.log.State.Commit, m.appliedIndex)
}

func openLog(d *disk.Disk, appliedIndex uint64) *Log {
	state := &format.LogState{}
	d.Load(keys.GetLogState(regionID), state)
	return Open(d, regionID, state, appliedIndex)
}

func (m *logModel) check(t *rapid.T) {
	expected := m.getCurrent()
	first, _ := m.log.FirstIndex()
	last, _ := m.log.LastIndex()
	require.Equal(t, []uint64{expected.term, expected.vote, expected.getLastIndex()}, []uint64{m.log.State.Term, m.log.State.Vote, last})
	require.LessOrEqual(t, first-1, m.keptFloor)
	for index := first - 1; index <= last; index++ {
		if term, err := m.log.Term(index); err != nil || term != expected.entries[index].GetTerm() {
			t.Fatalf("Term(%d) = %d, %v; expected %d", index, term, err, expected.entries[index].GetTerm())
		}
	}
	_, err := m.log.Term(first - 2)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = m.log.Entries(first-1, last+1, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = m.log.Term(last + 1)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	var entries []*raftpb.Entry
	for index := first; index <= last; index = first + uint64(len(entries)) {
		entries = append(entries, m.readEntries(index, last+1, math.MaxUint64)...)
	}
	require.Equal(t, describeEntries(expected.entries[first:]), describeEntries(entries))
	require.Equal(t, first <= last, m.log.GetByteCount() > 0)
	if first > last {
		return
	}
	low := rapid.Uint64Range(first, last).Draw(t, "low")
	high, maxBytes := rapid.Uint64Range(low+1, last+1).Draw(t, "high"), rapid.IntRange(0, 200).Draw(t, "maxBytes")
	end, sourceEnd := low+1, high
	if floor := m.log.getTailFloor(); low <= floor { // a result ends with the stored entries
		sourceEnd = min(high, floor+1)
	}
	m.log.fetches.runs = nil
	for byteCount := len(expected.entries[low].Data) + entryOverhead; end < sourceEnd; end++ {
		if byteCount += len(expected.entries[end].Data) + entryOverhead; byteCount > maxBytes {
			break
		}
	}
	require.Equal(t, describeEntries(expected.entries[low:end]), describeEntries(m.readEntries(low, high, uint64(maxBytes))))
}

// readEntries is Entries, with the fetch that it may need.
func (m *logModel) readEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	entries, err := m.log.Entries(low, high, maxBytes)
	disk.Check(err)
	if len(entries) == 0 {
		read, finish := m.log.StartFetch()
		disk.Check(read())
		finish()
		entries, err = m.log.Entries(low, high, maxBytes)
		disk.Check(err)
	}
	return entries
}

func TestFetchOfEntriesThatACheckpointHasDeletedIsDropped(t *testing.T) {
	m := newLogModel()
	m.log.Append(&raftpb.Message{Entries: []*raftpb.Entry{newEntry(6, 1), newEntry(7, 1), newEntry(8, 1)}})
	m.appliedIndex = 8
	m.writeCheckpoint(true)
	entries, err := m.log.Entries(6, 9, 1000)
	require.NoError(t, err)
	require.Empty(t, entries)
	read, finish := m.log.StartFetch()
	m.log.Truncate(7)
	m.writeCheckpoint(true)
	m.disk.Flush()
	require.NoError(t, read())
	finish()
	require.Len(t, m.readEntries(8, 9, 1000), 1)
}

// A stored entry that a checkpoint leaves behind fails the next Open, so the crashes also find leaked keys.
func TestLogMatchesAModelAcrossCheckpointsAndCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newLogModel()
		actions := map[string]func(*rapid.T){
			"": m.check, "append": m.append, "appendAgain": m.append, "apply": m.syncAndApply, "truncate": m.truncate, "syncEngine": m.syncEngine,
			"checkpoint": func(*rapid.T) { m.writeCheckpoint(false) }, "checkpointAll": func(*rapid.T) { m.writeCheckpoint(true) }, "crash": m.crash,
		}
		for range 3 {
			t.Repeat(actions)
		}
	})
}

func TestCheckpointWritesAppliedEntriesOnlyWhileTheyAreNeeded(t *testing.T) {
	m := newLogModel()
	m.log.Append(&raftpb.Message{Entries: []*raftpb.Entry{newEntry(6, 1), newEntry(7, 1), newEntry(8, 1)}})
	m.appliedIndex = 7
	for _, step := range []struct {
		keepsApplied               bool
		storedCount, inMemoryCount int
	}{{false, 1, 3}, {true, 3, 1}, {false, 1, 1}} {
		m.writeCheckpoint(step.keepsApplied)
		storedCount := 0
		m.disk.Scan(keys.GetLogSpan(regionID), func(_, _ []byte) bool { storedCount++; return true })
		require.Equal(t, []int{step.storedCount, step.inMemoryCount}, []int{storedCount, len(m.log.tail)})
	}
}

func TestGapInTheLogStopsTheNode(t *testing.T) {
	replay := func(sequence, index uint64) func(*logModel) {
		return func(m *logModel) {
			m.log.Replay(&format.LogRecord{Sequence: sequence, FirstIndex: index, Entries: []*format.LogEntry{{Term: 1}}})
		}
	}
	for name, damage := range map[string]func(*logModel){
		"lost record":          replay(3, 9),
		"lost entry":           replay(2, 10),
		"truncated entry":      replay(2, firstIndex),
		"lost key at open":     func(m *logModel) { m.disk.Delete(keys.GetLogEntry(regionID, 7)); openLog(m.disk, 8) },
		"lost key at read":     func(m *logModel) { m.disk.Delete(keys.GetLogEntry(regionID, 8)); m.readEntries(8, 9, 1000) },
		"lost key in a run":    func(m *logModel) { m.disk.Delete(keys.GetLogEntry(regionID, 7)); m.readEntries(6, 9, 1000) },
		"undecodable contents": func(m *logModel) { m.disk.Set(keys.GetLogEntry(regionID, 7), []byte{0xff}); openLog(m.disk, 8) },
	} {
		m := newLogModel()
		m.log.Append(&raftpb.Message{Entries: []*raftpb.Entry{newEntry(6, 1), newEntry(7, 1), newEntry(8, 1)}})
		m.appliedIndex = 8
		m.writeCheckpoint(true)
		var err error
		func() {
			defer disk.Recover(&err)
			damage(m)
		}()
		require.ErrorContains(t, err, "corrupt", name)
	}
}
