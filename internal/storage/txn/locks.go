package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

// lock is the claim of one part of a transaction, or of a reservation, on a region's keys. Until it is held it
// excludes only younger transactions, so that a stream of them cannot starve it.
type lock struct {
	owner   *transaction
	prepare *format.Prepare // nil for a reservation
	reads   kv.SpanSet      // shared
	writes  [][]byte        // exclusive, as are the hashes of the prepare's records
	// maxGroupOffset is how far the oldest version of writes is below the commit timestamp.
	maxGroupOffset uint64
	// absentKeys are to be validated along with reads.
	absentKeys kv.PackedSpans
	lookup     *region.Lookup // of absentKeys and the prepare's records, until they are validated
	serial     uint64         // 0 while it is not in the table
	rangeIndex int            // in lockTable.rangeLocks
	isHeld     bool
	// waiters are called when it is released, or its transaction gets a timestamp.
	waiters []func()
}

func newLock(owner *transaction, prepare *format.Prepare, reads kv.PackedSpans) *lock {
	l := &lock{owner: owner, prepare: prepare, reads: slices.Collect(reads.All()), maxGroupOffset: kv.GetMaxGroupOffset(prepare.GetGroupVersions())}
	for write := range kv.PackedPairs(prepare.GetWrites()).All() {
		l.writes = append(l.writes, write.Key)
	}
	return l
}

// getByteCount counts as kv.Transaction.GetByteCount does.
func (l *lock) getByteCount() (byteCount int) {
	for write := range kv.PackedPairs(l.prepare.Writes).All() {
		byteCount += len(write.Key) + len(write.Value)
	}
	for versions := range kv.PackedPairs(l.prepare.GroupVersions).All() {
		byteCount += len(versions.Value)
	}
	for _, span := range l.reads {
		byteCount += len(span.Start) + len(span.End)
	}
	for _, record := range l.prepare.Records {
		byteCount += len(record.Reply)
	}
	return byteCount
}

func (l *lock) isWrittenKey(span kv.Span) bool {
	_, isFound := slices.BinarySearchFunc(l.writes, span.Start, bytes.Compare)
	return isFound && span.IsPoint()
}

// blocks reports whether the lock's writes might still commit at or below timestamp.
func (l *lock) blocks(timestamp kv.Timestamp) bool {
	if l.owner.phase >= phaseProposed { // the bound is then just below the last timestamp of a group
		timestamp += l.maxGroupOffset
	}
	return l.isHeld && l.owner.lowerBound < timestamp
}

// lockTable finds the locks on a key in logarithmic time, so that a backlog does not slow its own processing.
type lockTable struct {
	keys, records *btree.BTreeG[lockedKey]
	rangeLocks    []*lock // that read a range
	lastSerial    uint64
}

// lockedKey is ordered by key, by mode, and from the oldest lock to the youngest. A group is the entries of one key and mode.
type lockedKey struct {
	key  []byte
	mode lockMode
	lock *lock // nil in a search for the start of a group
}

type lockMode uint8

const (
	heldWrite lockMode = iota
	queuedWrite
	heldRead
	queuedRead
)

func (k lockedKey) isLess(other lockedKey) bool {
	if order := cmp.Or(bytes.Compare(k.key, other.key), cmp.Compare(k.mode, other.mode)); order != 0 || k.lock == nil || other.lock == nil {
		return order < 0 || order == 0 && other.lock != nil
	}
	return cmp.Or(k.lock.owner.priority.Compare(other.lock.owner.priority), cmp.Compare(k.lock.serial, other.lock.serial)) < 0
}

func (k lockedKey) isInGroup(other lockedKey) bool {
	return k.mode == other.mode && bytes.Equal(k.key, other.key)
}

func newLockTable() lockTable {
	options := btree.Options{NoLocks: true, Degree: 16}
	return lockTable{keys: btree.NewBTreeGOptions(lockedKey.isLess, options), records: btree.NewBTreeGOptions(lockedKey.isLess, options)}
}

// visitEntries reports whether l reads a range, which has no entry.
func (t *lockTable) visitEntries(l *lock, visit func(*btree.BTreeG[lockedKey], lockedKey) (lockedKey, bool)) (hasRange bool) {
	readMode, writeMode := queuedRead, queuedWrite
	if l.isHeld {
		readMode, writeMode = heldRead, heldWrite
	}
	for _, span := range l.reads {
		if span.IsPoint() {
			visit(t.keys, lockedKey{span.Start, readMode, l})
		} else {
			hasRange = true
		}
	}
	for _, key := range l.writes {
		visit(t.keys, lockedKey{key, writeMode, l})
	}
	for _, record := range l.prepare.GetRecords() {
		visit(t.records, lockedKey{record.Hash, writeMode, l})
	}
	return hasRange
}

// put adds l as held or as queued, or changes it to that.
func (t *lockTable) put(l *lock, isHeld bool) {
	if l.serial != 0 && l.isHeld == isHeld {
		return
	}
	t.remove(l)
	t.lastSerial++
	if l.serial, l.isHeld = t.lastSerial, isHeld; t.visitEntries(l, (*btree.BTreeG[lockedKey]).Set) {
		l.rangeIndex, t.rangeLocks = len(t.rangeLocks), append(t.rangeLocks, l)
	}
}

func (t *lockTable) remove(l *lock) {
	if l.serial != 0 && t.visitEntries(l, (*btree.BTreeG[lockedKey]).Delete) {
		lastIndex := len(t.rangeLocks) - 1
		last := t.rangeLocks[lastIndex]
		t.rangeLocks[l.rangeIndex], last.rangeIndex = last, l.rangeIndex
		t.rangeLocks[lastIndex], t.rangeLocks = nil, t.rangeLocks[:lastIndex]
	}
	l.serial, l.isHeld = 0, false
}

// visitGroups visits the first entry of each group of span in order until visit returns false, and reports whether it
// visited all. It seeks past the other entries, except held writes, of which a key rarely has two.
func visitGroups(tree *btree.BTreeG[lockedKey], span kv.Span, visit func(first lockedKey) bool) (isComplete bool) {
	isComplete = true
	for pivot, mustSeek := (lockedKey{key: span.Start}), true; mustSeek; pivot.mode, pivot.lock = pivot.mode+1, nil {
		mustSeek = false
		tree.Ascend(pivot, func(entry lockedKey) bool {
			if mustSeek = pivot.lock != nil && entry.mode != heldWrite && entry.isInGroup(pivot); mustSeek || !span.Contains(entry.key) {
				return false
			}
			pivot, isComplete = entry, visit(entry)
			return isComplete
		})
	}
	return isComplete
}

// findNearest returns the youngest lock in the group of first that is older than l, or else the oldest. It skips those of
// the owner of l, and returns nil if there is no other.
func findNearest(tree *btree.BTreeG[lockedKey], first lockedKey, l *lock) (nearest *lock) {
	isSkipped := func(entry lockedKey) bool {
		if entry.isInGroup(first) && entry.lock.owner != l.owner {
			nearest = entry.lock
		}
		return nearest == nil && entry.isInGroup(first)
	}
	if first.lock.owner.priority.IsOlder(l.owner.priority) {
		tree.Descend(lockedKey{first.key, first.mode, &lock{owner: l.owner}}, isSkipped)
	} else {
		tree.Ascend(first, isSkipped)
	}
	return nearest
}

// visitConflicts visits locks of other transactions that cannot be held along with l, some of them several times, until
// visit returns false. Of each group it visits only the result of findNearest.
func (t *lockTable) visitConflicts(l *lock, visit func(other *lock) bool) {
	visitSpan := func(tree *btree.BTreeG[lockedKey], span kv.Span, lastMode lockMode) bool {
		return visitGroups(tree, span, func(first lockedKey) bool {
			if first.mode > lastMode {
				return true
			}
			nearest := findNearest(tree, first, l)
			return nearest == nil || visit(nearest)
		})
	}
	for _, record := range l.prepare.GetRecords() {
		if !visitSpan(t.records, kv.Span{Start: record.Hash}, queuedWrite) {
			return
		}
	}
	for _, key := range l.writes {
		if !visitSpan(t.keys, kv.Span{Start: key}, queuedRead) {
			return
		}
	}
	for _, span := range l.reads {
		if !visitSpan(t.keys, span, queuedWrite) {
			return
		}
	}
	for index := 0; index < len(t.rangeLocks) && len(l.writes) > 0; index++ {
		if other := t.rangeLocks[index]; other.owner != l.owner && slices.ContainsFunc(l.writes, other.reads.Contains) && !visit(other) {
			return
		}
	}
}

// Blocker is a lock that a read has to wait for.
type Blocker struct {
	lock *lock
}

// reportBlocker also ends the grace period of the owner, since a reader that does not wait here waits on its server.
func (m *Manager) reportBlocker(l *lock) Blocker {
	m.endGracePeriod(l.owner)
	return Blocker{l}
}

// GetOwner returns the transaction that holds the lock.
func (b Blocker) GetOwner() kv.TransactionID { return b.lock.owner.id }

// Await calls resume once the lock has ended or may no longer block. It is never called after Manager.Stop.
func (b Blocker) Await(resume func()) { b.lock.waiters = append(b.lock.waiters, resume) }

// VisitLockedKeys visits in order the keys of span that might still get a commit at or below timestamp, until visit
// returns false.
func (m *Manager) VisitLockedKeys(span kv.Span, timestamp kv.Timestamp, visit func(key []byte, blocker Blocker) bool) {
	visitGroups(m.locks.keys, span, func(entry lockedKey) bool {
		return entry.mode != heldWrite || !entry.lock.blocks(timestamp) || visit(entry.key, m.reportBlocker(entry.lock))
	})
}

// ClipRead shortens a scan to end just before its first locked key. If nothing is left, it returns that lock.
func (m *Manager) ClipRead(read *kv.ReadRange, timestamp kv.Timestamp) (blocker Blocker, isBlocked bool) {
	var lockedKey []byte
	m.VisitLockedKeys(read.Span, timestamp, func(key []byte, found Blocker) bool {
		lockedKey, blocker = key, found
		return read.Reverse
	})
	switch {
	case lockedKey == nil:
		return blocker, false
	case read.Span.IsPoint():
		return blocker, true
	case read.Reverse:
		read.Span.Start = kv.GetSuccessor(lockedKey)
	default:
		read.Span.End = lockedKey
	}
	return blocker, read.Span.IsEmpty()
}

// FindRecordLock returns a lock on a request record that might still commit at or below timestamp.
func (m *Manager) FindRecordLock(timestamp kv.Timestamp) (blocker Blocker, isFound bool) {
	m.locks.records.Scan(func(entry lockedKey) bool {
		if isFound = entry.lock.blocks(timestamp); isFound {
			blocker = m.reportBlocker(entry.lock)
		}
		return !isFound
	})
	return blocker, isFound
}

// GetMaxRequestMillis returns the latest time among the requests that might still commit at or below timestamp, or 0.
func (m *Manager) GetMaxRequestMillis(timestamp kv.Timestamp) (maxMillis uint64) {
	var previous *lock
	m.locks.records.Scan(func(entry lockedKey) bool {
		if entry.lock != previous && entry.lock.blocks(timestamp) {
			for _, record := range entry.lock.prepare.GetRecords() {
				maxMillis = max(maxMillis, record.TimeMillis)
			}
		}
		previous = entry.lock
		return true
	})
	return maxMillis
}
