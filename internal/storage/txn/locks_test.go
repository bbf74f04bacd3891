package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

func TestLockTableMatchesPairwiseComparison(t *testing.T) {
	const keyCount = 12
	type footprint struct{ reads, writes, records uint16 } // a bit for each key
	rapid.Check(t, func(t *rapid.T) {
		table, footprints := newLockTable(), map[*lock]footprint{}
		var owners []*transaction
		for _, timestamp := range []kv.Timestamp{1, 2, 2, 3, 4} {
			owners = append(owners, &transaction{priority: kv.Priority{Timestamp: timestamp}})
		}
		var locks []*lock
		for range 20 {
			f, prepare := footprint{}, &format.Prepare{}
			for key := byte(0); key < keyCount; key++ {
				switch choice := rapid.IntRange(0, 15).Draw(t, "access"); choice {
				case 1, 2:
					prepare.Writes, f.writes = kv.PackedPairs(prepare.Writes).Append(kv.Pair{Key: []byte{key}}), f.writes|1<<key
				case 3:
					prepare.Records, f.records = append(prepare.Records, &format.RequestRecord{Hash: []byte{key}}), f.records|1<<key
				}
			}
			for key := rapid.ByteRange(0, keyCount).Draw(t, "start"); key < keyCount; key += rapid.ByteRange(3, keyCount).Draw(t, "step") {
				span, length := kv.Span{Start: []byte{key}}, rapid.ByteRange(0, 3).Draw(t, "length")
				if length > 0 {
					span.End = []byte{key + length}
				}
				prepare.Reads, f.reads = kv.PackedSpans(prepare.Reads).Append(span), f.reads|(1<<max(length, 1)-1)<<key
			}
			added := newLock(owners[rapid.IntRange(0, len(owners)-1).Draw(t, "owner")], prepare, prepare.Reads)
			table.put(added, false)
			table.put(added, rapid.Bool().Draw(t, "isHeld"))
			expected, actual := map[*lock]bool{}, map[*lock]bool{}
			for other, o := range footprints {
				if other.owner != added.owner && f.writes&(o.reads|o.writes)|f.reads&o.writes|f.records&o.records != 0 {
					expected[other] = true
				}
			}
			table.visitConflicts(added, func(other *lock) bool { actual[other] = true; return true })
			// Wait-die depends on whether an older lock conflicts, and on whether a held one does.
			type class struct{ isOlder, isHeld bool }
			listClasses := func(locks map[*lock]bool) map[class]bool {
				classes := map[class]bool{}
				for other := range locks {
					require.True(t, expected[other])
					classes[class{isHeld: other.isHeld}] = true
					classes[class{other.owner.priority.IsOlder(added.owner.priority), other.isHeld}] = true
				}
				return classes
			}
			require.Equal(t, listClasses(expected), listClasses(actual))

			footprints[added], locks = f, append(locks, added)
			removed := locks[rapid.IntRange(0, len(locks)-1).Draw(t, "removed")]
			if rapid.Bool().Draw(t, "isRemoved") {
				table.remove(removed)
				delete(footprints, removed)
			}
		}
		for _, l := range locks {
			table.remove(l)
		}
		require.Zero(t, table.keys.Len()+table.records.Len()+len(table.rangeLocks))
	})
}

func TestBacklogOfAKeyCostsLogarithmicTimeForEachLock(t *testing.T) {
	const backlog, maxComparisonsPerLock = 4000, 300
	for name, add := range map[string]func(l *testLeader, number uint64){
		"readers":      func(l *testLeader, number uint64) { l.send(newPrepare(number, withRead("c", ""))) },
		"writers":      func(l *testLeader, number uint64) { l.send(newPrepare(number, withWrites("b"))) },
		"reservations": func(l *testLeader, number uint64) { l.reserve(newPrepare(backlog-number), "b", time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			l, holder, comparisonCount := newLeftLeader(t), newPrepare(backlog, withWrites("b")), 0
			l.locks.keys = btree.NewBTreeG(func(a, b lockedKey) bool { comparisonCount++; return a.isLess(b) })
			l.send(holder)
			for number := uint64(backlog - 1); number > 0; number-- {
				add(l, number)
			}
			require.Equal(t, backlog, l.GetTransactionCount())
			visitCount := 0
			visitGroups(l.locks.keys, kv.KeySpace, func(lockedKey) bool { visitCount++; return true })
			require.Equal(t, 2, visitCount)
			l.resolve(holder, 0)
			for number := range uint64(backlog) {
				l.reserve(newPrepare(number), "b", 0)
			}
			require.Less(t, comparisonCount, backlog*maxComparisonsPerLock)
		})
	}
}

func TestConflictsFollowWaitDie(t *testing.T) {
	const proceeds, waits, dies = "proceeds", "waits", "dies"
	withEqualPriority := func(prepare *wire.Prepare) { prepare.Priority.Timestamp = 5 }
	for name, test := range map[string]struct {
		other    *wire.Prepare
		isQueued bool
		expected string
	}{
		"older range reader":    {newPrepare(4, withRead("a", "c")), false, dies},
		"older point reader":    {newPrepare(4, withRead("b", "")), false, dies},
		"older writer":          {newPrepare(4, withWrites("b")), false, dies},
		"older phantom writer":  {newPrepare(4, withWrites("ee")), false, dies},
		"older same request":    {newPrepare(4, withRecord(1)), false, dies},
		"older queued writer":   {newPrepare(4, withWrites("b", "k")), true, dies},
		"earlier attempt":       {newPrepare(4, withWrites("b"), withEqualPriority), false, waits},
		"younger writer":        {newPrepare(6, withWrites("b")), false, waits},
		"younger same request":  {newPrepare(6, withRecord(1)), false, waits},
		"younger queued writer": {newPrepare(6, withWrites("b", "k")), true, proceeds},
		"shared read":           {newPrepare(4, withRead("d", "h")), false, proceeds},
		"other keys":            {newPrepare(4, withWrites("c", "f"), withRecord(2)), false, proceeds},
	} {
		t.Run(name, func(t *testing.T) {
			l, requester := newLeftLeader(t), newPrepare(5, withWrites("b"), withRead("e", "f"), withRecord(1))
			l.send(newPrepare(9, withWrites("k")), test.other, requester)
			require.Equal(t, test.isQueued, l.findGrantRequest(test.other) == nil)
			require.Equal(t, test.expected == proceeds, l.findGrantRequest(requester) != nil)
			if test.expected == dies {
				l.requireFailure(requester, wire.Failure_CONFLICT, true)
				return
			}
			require.Nil(t, l.takeAnswer(requester))
			l.resolve(test.other, 0)
			require.NotNil(t, l.findGrantRequest(requester))
		})
	}
}

func TestClipReadStopsBeforeTheFirstLockedKey(t *testing.T) {
	l := newLeftLeader(t)
	l.send(newPrepare(1, withWrites("c", "e"), withRead("b", ""), withRead("f", "h")))
	clipRead := func(start, end string, isReverse bool) string {
		read := kv.ReadRange{Span: kv.Span{Start: []byte(start), End: []byte(end)}, Reverse: isReverse}
		if _, isBlocked := l.ClipRead(&read, testSnapshot+1); isBlocked {
			return lockedValue
		}
		return string(read.Span.Start) + ".." + string(read.Span.End)
	}
	require.Equal(t, "a..c", clipRead("a", "m", false))
	require.Equal(t, "e\x00..m", clipRead("a", "m", true))
	require.Equal(t, "d..e", clipRead("d", "e", true))
	require.Equal(t, "b..", clipRead("b", "", false))
	require.Equal(t, lockedValue, clipRead("c", "d", false))
	require.Equal(t, lockedValue, clipRead("d", "e\x00", true))
	require.Equal(t, lockedValue, clipRead("e", "", false))
}

func TestLockBlocksExactlyTheReadsThatItsCommitMayPrecede(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withRecord(1), withTwoRegions)
	requireLowerBound := func(expected kv.Timestamp) {
		t.Helper()
		for timestamp, isExpected := range map[kv.Timestamp]bool{expected: false, expected + 1: true, expected + 1000: true} {
			_, isRecordLocked := l.FindRecordLock(timestamp)
			require.Equal(t, isExpected, isRecordLocked, "at %d", timestamp)
			require.Equal(t, isExpected, l.read("b", timestamp) == lockedValue, "at %d", timestamp)
		}
	}
	wakeCount := 0
	awaitLock := func() {
		blocker, _ := l.ClipRead(&kv.ReadRange{Span: kv.Span{Start: []byte("b")}}, 1000)
		blocker.Await(func() { wakeCount++ })
	}
	l.newest = 150
	l.send(prepare)
	requireLowerBound(150)
	awaitLock()
	l.grant(prepare, 200)
	require.Equal(t, 1, wakeCount, "a grant may end the wait of a lower read")
	l.applyAll()
	requireLowerBound(199) // another participant may have a higher grant
	awaitLock()
	l.resolve(prepare, 300)
	require.Equal(t, 2, wakeCount)
	require.Equal(t, []string{"", "value"}, []string{l.read("b", 299), l.read("b", 300)})
}

// A prepare stays in doubt for as long as another participant is down, and each read that it blocks times out.
func TestPrepareInDoubtDoesNotAccumulateWaiters(t *testing.T) {
	l := newLeftLeader(t)
	l.prepare(200, newPrepare(1000, withWrites("b"), withTwoRegions))
	blocker, _ := l.ClipRead(&kv.ReadRange{Span: kv.Span{Start: []byte("b")}}, 300)
	for number := range uint64(100) {
		blocker.Await(func() {})
		l.send(newPrepare(number, withWrites("b")))
		l.advanceTime(testTimeout)
	}
	require.Equal(t, lockedValue, l.read("b", 300))
	require.Less(t, len(blocker.lock.waiters), 10)
}
