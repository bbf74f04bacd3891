package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/format"
)

// lock is the claim of one part of a transaction, or of a reservation, on a region's keys. Until it is held it
// excludes only younger transactions, so that a stream of them cannot starve it.
type lock struct {
	owner   *transaction
	prepare *format.Prepare // nil for a reservation
	reads   kv.SpanSet      // shared
	writes  [][]byte        // exclusive, as are the hashes of the prepare's records
	// absentKeys are to be validated along with reads.
	absentKeys kv.PackedSpans
	serial     uint64 // 0 while it is not in the table
	isHeld     bool
	// waiters are called when it is released, or its transaction gets a timestamp.
	waiters []func()
}

func newLock(owner *transaction, prepare *format.Prepare, reads kv.PackedSpans) *lock {
	l := &lock{owner: owner, prepare: prepare, reads: slices.Collect(reads.All())}
	for write := range kv.PackedPairs(prepare.GetWrites()).All() {
		l.writes = append(l.writes, write.Key)
	}
	return l
}

// blocks reports whether the lock's writes might still commit at or below timestamp.
func (l *lock) blocks(timestamp kv.Timestamp) bool { return l.isHeld && l.owner.lowerBound < timestamp }

// lockTable finds the locks on a key in logarithmic time, so that a backlog does not slow its own processing.
type lockTable struct {
	keys, records *btree.BTreeG[lockedKey]
	rangeLocks    []*lock // that read a range
	lastSerial    uint64
}

type lockedKey struct {
	key []byte
	// order is twice the lock's serial, plus 1 for a write.
	order uint64
	lock  *lock
}

func (k lockedKey) isWrite() bool { return k.order&1 == 1 }

func newLockTable() lockTable {
	isLess := func(a, b lockedKey) bool {
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.order, b.order)) < 0
	}
	options := btree.Options{NoLocks: true, Degree: 16}
	return lockTable{keys: btree.NewBTreeGOptions(isLess, options), records: btree.NewBTreeGOptions(isLess, options)}
}

// visitEntries reports whether l reads a range, which has no entry.
func (t *lockTable) visitEntries(l *lock, visit func(*btree.BTreeG[lockedKey], lockedKey) (lockedKey, bool)) (hasRange bool) {
	for _, span := range l.reads {
		if span.IsPoint() {
			visit(t.keys, lockedKey{span.Start, 2 * l.serial, l})
		} else {
			hasRange = true
		}
	}
	for _, key := range l.writes {
		visit(t.keys, lockedKey{key, 2*l.serial + 1, l})
	}
	for _, record := range l.prepare.GetRecords() {
		visit(t.records, lockedKey{record.Hash, 2*l.serial + 1, l})
	}
	return hasRange
}

func (t *lockTable) add(l *lock) {
	if l.serial != 0 {
		return
	}
	t.lastSerial++
	if l.serial = t.lastSerial; t.visitEntries(l, (*btree.BTreeG[lockedKey]).Set) {
		t.rangeLocks = append(t.rangeLocks, l)
	}
}

func (t *lockTable) remove(l *lock) {
	if l.serial != 0 && t.visitEntries(l, (*btree.BTreeG[lockedKey]).Delete) {
		t.rangeLocks = slices.DeleteFunc(t.rangeLocks, func(other *lock) bool { return other == l })
	}
	l.serial, l.isHeld = 0, false
}

// visitSpan visits the entries of span in order until visit returns false, and reports whether it visited all.
func visitSpan(tree *btree.BTreeG[lockedKey], span kv.Span, visit func(lockedKey) bool) bool {
	isComplete := true
	tree.Ascend(lockedKey{key: span.Start}, func(entry lockedKey) bool {
		if !span.Contains(entry.key) {
			return false
		}
		isComplete = visit(entry)
		return isComplete
	})
	return isComplete
}

// visitConflicts visits the locks of other transactions that cannot be held along with l, some of them several
// times, until visit returns false.
func (t *lockTable) visitConflicts(l *lock, visit func(other *lock) bool) {
	visitAny := func(entry lockedKey) bool { return entry.lock.owner == l.owner || visit(entry.lock) }
	for _, record := range l.prepare.GetRecords() {
		if !visitSpan(t.records, kv.Span{Start: record.Hash}, visitAny) {
			return
		}
	}
	for _, key := range l.writes {
		if !visitSpan(t.keys, kv.Span{Start: key}, visitAny) {
			return
		}
	}
	for _, span := range l.reads {
		if !visitSpan(t.keys, span, func(entry lockedKey) bool { return !entry.isWrite() || visitAny(entry) }) {
			return
		}
	}
	for _, other := range t.rangeLocks {
		if other.owner != l.owner && slices.ContainsFunc(l.writes, other.reads.Contains) && !visit(other) {
			return
		}
	}
}

// Blocker is a lock that a read has to wait for.
type Blocker struct {
	lock *lock
}

// Await calls resume once the lock has ended or may no longer block. It is never called after Manager.Stop.
func (b Blocker) Await(resume func()) { b.lock.waiters = append(b.lock.waiters, resume) }

// VisitLockedKeys visits in order the keys of span that might still get a commit at or below timestamp, until visit
// returns false.
func (m *Manager) VisitLockedKeys(span kv.Span, timestamp kv.Timestamp, visit func(key []byte, blocker Blocker) bool) {
	visitSpan(m.locks.keys, span, func(entry lockedKey) bool {
		return !entry.isWrite() || !entry.lock.blocks(timestamp) || visit(entry.key, Blocker{entry.lock})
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
		blocker, isFound = Blocker{entry.lock}, entry.lock.blocks(timestamp)
		return !isFound
	})
	return blocker, isFound
}
