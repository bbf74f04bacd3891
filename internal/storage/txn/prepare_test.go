package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

func TestSingleRegionTransactionCommitsWithOneEntry(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withRead("c", "d"))
	l.send(prepare, prepare)
	require.Len(t, l.grants, 1)
	require.Empty(t, l.proposals)
	l.grant(prepare, 200)
	l.resolve(prepare, 0) // its entry decides
	require.Empty(t, l.replies)
	require.Equal(t, lockedValue, l.read("b", 200))
	l.applyAll()
	require.Len(t, l.replies, 1)
	l.requireState(prepare, wire.TransactionState_COMMITTED, 200)
	require.Equal(t, []string{"", "value"}, []string{l.read("b", 199), l.read("b", 200)})
	require.Len(t, l.log, 1)
	require.Zero(t, l.GetTransactionCount())

	l.send(prepare)
	l.requireState(prepare, wire.TransactionState_COMMITTED, 200)
}

func TestCommittedRequestIsReportedBeforeAnyRefusal(t *testing.T) {
	l, first := newLeftLeader(t), newPrepare(5, withWrites("b"), withRecord(1))
	waiting := newPrepare(4, withWrites("c"), withRecord(1))
	l.send(first, waiting)
	l.grant(first, 200)
	l.applyAll()
	l.send(newPrepare(1, withWrites("b")))
	l.hasQuorum = false
	retry := newPrepare(6, withWrites("b", "x"), withRead("b", ""), withRecord(2), withRecord(1))
	l.send(first, retry)
	l.finishScans()
	for _, prepare := range []*wire.Prepare{first, waiting, retry} {
		state := l.takeAnswer(prepare).GetTransactionState()
		require.Equal(t, wire.TransactionState_DUPLICATE, state.GetState())
		expected := &wire.CommittedRequest{Hash: first.Records[0].Hash, TimeMillis: 50, Timestamp: 200, Reply: []byte("reply")}
		require.Equal(t, []*wire.CommittedRequest{expected}, state.Duplicates)
	}
}

func TestCopyOfACommitWhoseRecordIsGoneIsNotRefusedFinally(t *testing.T) {
	for expected, command := range map[wire.Failure_Code]*format.Command{
		wire.Failure_REQUEST_EXPIRED: {Body: &format.Command_Collect{Collect: &format.Collect{Floors: &format.Floors{RequestMillis: 51}}}},
		wire.Failure_WRONG_REGION:    {Body: &format.Command_Split{Split: &format.Split{Generation: 1, Keys: [][]byte{[]byte("k")}, FirstRegionId: 9}}},
	} {
		l := newLeftLeader(t)
		_, failure := l.State.ApplyCommand(command)
		require.Nil(t, failure)
		alone, shared := newPrepare(1, withWrites("b"), withRecord(1)), newPrepare(2, withWrites("b"), withRecord(1), withTwoRegions)
		l.send(alone, shared)
		l.requireFailure(alone, expected, false)
		l.requireFailure(shared, expected, true) // that would have left a prepare or an outcome
	}
}

func TestValidationFindsEveryChangeAfterTheSnapshot(t *testing.T) {
	for _, isHistoryTrimmed := range []bool{false, true} {
		for name, test := range map[string]struct {
			prepare *wire.Prepare
			isStale bool
		}{
			"point":          {newPrepare(3, withRead("c", "")), true},
			"phantom":        {newPrepare(3, withRead("b", "d")), true},
			"delete":         {newPrepare(3, withRead("a", ""), withRead("e", "f")), true},
			"before commit":  {newPrepare(3, withRead("c", ""), withSnapshot(199)), true},
			"at commit":      {newPrepare(3, withRead("c", ""), withSnapshot(200)), false},
			"adjacent spans": {newPrepare(3, withRead("b", "c"), withRead("c\x00", "e")), false},
		} {
			t.Run(fmt.Sprint(name, " trimmed=", isHistoryTrimmed), func(t *testing.T) {
				l, deletion := newLeftLeader(t), newPrepare(2)
				deletion.Writes = kv.PackPairs([]kv.Pair{{Key: []byte("e")}})
				l.prepare(200, newPrepare(1, withWrites("c")))
				if l.prepare(210, deletion); isHistoryTrimmed {
					l.State.History.Trim(1000, 0)
				}
				l.send(test.prepare)
				if require.Equal(t, isHistoryTrimmed, len(l.scans) == 1); isHistoryTrimmed {
					require.Empty(t, l.grants, "the timestamp must follow validation")
					l.scans[0]()
				}
				if require.Equal(t, test.isStale, len(l.grants) == 0); test.isStale {
					l.requireFailure(test.prepare, wire.Failure_CONFLICT, true)
				}
			})
		}
	}
}

func TestScanOfATransactionThatHasTimedOutIsIgnored(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(2, withRead("d", ""))
	l.prepare(200, newPrepare(1, withWrites("c")))
	l.State.History.Trim(1000, 0)
	l.send(prepare)
	l.advanceTime(testTimeout)
	l.scans[0]()
	l.requireFailure(prepare, wire.Failure_CONFLICT, true)
	require.Empty(t, l.grants)
}

func TestAbsentKeysMustHaveNoValue(t *testing.T) {
	l, deletion := newLeftLeader(t), newPrepare(2)
	deletion.Writes = kv.PackPairs([]kv.Pair{{Key: []byte("c")}})
	l.prepare(200, newPrepare(1, withWrites("c", "d", "ee")))
	l.prepare(210, deletion)
	for index, key := range []string{"c", "d", "e"} {
		insert := newPrepare(uint64(3+index), withWrites(key))
		insert.AbsentKeys = kv.PackedSpans(nil).Append(kv.Span{Start: []byte(key)})
		l.send(insert)
		l.finishScans()
		if require.Equal(t, key == "d", l.findGrantRequest(insert) == nil); key == "d" {
			l.requireFailure(insert, wire.Failure_KEY_EXISTS, true)
		}
	}
}

func TestInsertThatWaitedForALockSeesTheValueOfItsHolder(t *testing.T) {
	l, holder, insert := newLeftLeader(t), newPrepare(5, withWrites("c")), newPrepare(4, withWrites("c"))
	insert.AbsentKeys = kv.PackedSpans(nil).Append(kv.Span{Start: []byte("c")})
	l.send(holder, insert)
	l.finishScans()
	l.grant(holder, 200)
	l.applyAll()
	l.finishScans()
	l.requireFailure(insert, wire.Failure_KEY_EXISTS, true)
}

func TestCopyOfACommitIsNotRefusedFinallyBeforeItsRecordIsRead(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withRecord(1))
	l.prepare(200, prepare)
	l.send(prepare)
	l.resolve(prepare, 200)
	l.advanceTime(testTimeout)
	l.requireFailure(prepare, wire.Failure_CONFLICT, false)
}

func TestMalformedPrepareIsRefused(t *testing.T) {
	for name, option := range map[string]prepareOption{
		"no parts":          func(p *wire.Prepare) { p.PartCount = 0 },
		"too many parts":    func(p *wire.Prepare) { p.PartCount = maxPartCount + 1 },
		"part index":        func(p *wire.Prepare) { p.PartIndex = 1 },
		"no participant":    func(p *wire.Prepare) { p.Participants = nil },
		"other participant": func(p *wire.Prepare) { p.Participants = []*wire.Participant{{RegionId: 8}, {RegionId: 9}} },
		"truncated writes":  func(p *wire.Prepare) { p.Writes = []byte{1, 'b', 9} },
		"truncated reads":   func(p *wire.Prepare) { p.Reads = []byte{1, 'b'} },
		"short hash":        func(p *wire.Prepare) { p.Records = []*wire.RequestRecord{{RoutingKey: []byte("b"), Hash: []byte{1}}} },
		"request time":      func(p *wire.Prepare) { withRecord(1)(p); p.Records[0].TimeMillis = 1 << 48 },
		"large value": func(p *wire.Prepare) {
			p.Writes = kv.PackPairs([]kv.Pair{{Key: []byte("b"), Value: make([]byte, kv.MaxValueBytes+1)}})
		},
		"truncated absent keys": func(p *wire.Prepare) { withWrites("b")(p); p.AbsentKeys = []byte{1, 'b'} },
		"unwritten absent key":  func(p *wire.Prepare) { withWrites("b")(p); p.AbsentKeys = []byte{1, 'c', 0} },
		"absent range":          func(p *wire.Prepare) { withWrites("b")(p); p.AbsentKeys = []byte{1, 'b', 1, 'c'} },
		"large key":             withWrites(strings.Repeat("b", kv.MaxKeyBytes+1)),
		"empty key":             withWrites(""),
		"repeated key":          withWrites("b", "b"),
		"descending keys":       withWrites("c", "b"),
		"empty range":           withRead("c", "c"),
		"overlapping reads":     func(p *wire.Prepare) { withRead("b", "d")(p); withRead("c", "")(p) },
		"descending reads":      func(p *wire.Prepare) { withRead("c", "")(p); withRead("b", "")(p) },
	} {
		t.Run(name, func(t *testing.T) {
			l, prepare := newLeftLeader(t), newPrepare(1, option)
			l.send(prepare)
			l.requireFailure(prepare, wire.Failure_INVALID, true)
			require.Zero(t, l.GetTransactionCount())
		})
	}
}

func TestPartsTogetherAreLimitedToMaxTransactionBytes(t *testing.T) {
	const maxPartCount = kv.MaxTransactionBytes / kv.MaxValueBytes
	for partCount, isRefused := range map[int]bool{maxPartCount: false, maxPartCount + 1: true} {
		l, parts := newLeftLeader(t), newParts(1, "abcdefghijkl"[:partCount])
		for index, part := range parts {
			part.Writes = kv.PackPairs([]kv.Pair{{Key: []byte{'a' + byte(index)}, Value: make([]byte, kv.MaxValueBytes-1)}})
			l.send(part, part) // a copy does not count
		}
		if require.Equal(t, isRefused, l.findGrantRequest(parts[0]) == nil); isRefused {
			l.requireFailure(parts[0], wire.Failure_INVALID, true)
			require.Zero(t, l.GetTransactionCount())
		}
	}
}

func TestRefusalIsFinalAndRemembered(t *testing.T) {
	for name, test := range map[string]struct {
		before, after func(*testLeader, *wire.Prepare)
		expected      wire.Failure_Code
	}{
		"no quorum":     {before: func(l *testLeader, _ *wire.Prepare) { l.hasQuorum = false }, expected: wire.Failure_NOT_LEADER},
		"foreign write": {before: func(_ *testLeader, p *wire.Prepare) { withWrites("m")(p) }, expected: wire.Failure_WRONG_REGION},
		"foreign read":  {before: func(_ *testLeader, p *wire.Prepare) { withRead("l", "n")(p) }, expected: wire.Failure_WRONG_REGION},
		"no grant":      {after: func(l *testLeader, _ *wire.Prepare) { l.advanceTime(testTimeout) }, expected: wire.Failure_UNAVAILABLE},
		"longest timeout": {
			func(_ *testLeader, p *wire.Prepare) { p.TimeoutMillis = 1 << 31 },
			func(l *testLeader, _ *wire.Prepare) { l.advanceTime(maxTimeout) }, wire.Failure_UNAVAILABLE,
		},
		"grant from before the locks": {after: func(l *testLeader, p *wire.Prepare) { l.grant(p, testSnapshot) }, expected: wire.Failure_UNAVAILABLE},
		"new catalog": {
			func(_ *testLeader, p *wire.Prepare) { p.CatalogVersion = 7 },
			func(l *testLeader, p *wire.Prepare) { l.grant(p, 200) }, wire.Failure_CATALOG_CHANGED,
		},
		"floor ahead in the log": {
			func(l *testLeader, _ *wire.Prepare) { l.proposeFloors(&format.Floors{Version: testSnapshot + 1}) },
			func(l *testLeader, p *wire.Prepare) { l.grant(p, 200); l.applyAll() }, wire.Failure_SNAPSHOT_TOO_OLD,
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
			if test.before != nil {
				test.before(l, prepare)
			}
			if l.send(prepare); test.after != nil {
				test.after(l, prepare)
			}
			l.requireFailure(prepare, test.expected, true)
			l.hasQuorum = true
			l.ForgetAnswers()
			l.send(prepare)
			l.requireFailure(prepare, test.expected, true)
			require.Empty(t, l.grants)
			require.Empty(t, l.read("b", 1000))
			require.Zero(t, l.GetTransactionCount())
		})
	}
}

func TestPrepareThatMayHaveBeenAcceptedBeforeIsOnlyInDoubt(t *testing.T) {
	l, refused := newLeftLeader(t), newPrepare(1, withWrites("x"))
	for _, term := range []uint64{0, 2} {
		prepare := newPrepare(2, withWrites("b"), withTerm(term))
		l.send(prepare)
		l.requireFailure(prepare, wire.Failure_NOT_LEADER, false)
	}
	l.send(refused)
	l.newest = testSnapshot + kv.Timestamp(testRetention.Microseconds())
	require.True(t, l.ForgetAnswers())
	l.newest++
	require.False(t, l.ForgetAnswers())
	l.send(refused)
	l.requireFailure(refused, wire.Failure_SNAPSHOT_TOO_OLD, false)

	l, belowFloor := newLeftLeader(t), newPrepare(3, withWrites("b"), withTwoRegions)
	l.proposeFloors(&format.Floors{Transaction: testSnapshot + 1})
	l.applyAll()
	l.send(belowFloor)
	l.requireFailure(belowFloor, wire.Failure_SNAPSHOT_TOO_OLD, false)
}

func TestEndOfTermRefusesOnlyWhatIsNotProposed(t *testing.T) {
	l := newLeftLeader(t)
	proposed, locked, waiting := newPrepare(3, withWrites("b")), newPrepare(2, withWrites("c")), newPrepare(1, withWrites("b"))
	l.send(proposed, locked, waiting)
	l.grant(proposed, 200)
	l.advanceTime(0)
	l.Stop(wire.NewFailure(wire.Failure_NOT_LEADER, "the term has ended"))
	l.requireFailure(proposed, wire.Failure_NOT_LEADER, false)
	l.requireFailure(locked, wire.Failure_NOT_LEADER, true)
	l.requireFailure(waiting, wire.Failure_NOT_LEADER, true)
	require.Empty(t, l.grants)
}

func TestProposedTransactionNeverTimesOut(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"))
	l.send(prepare)
	l.grant(prepare, 200)
	l.advanceTime(time.Hour)
	require.Empty(t, l.replies)
	require.Equal(t, lockedValue, l.read("b", 200))
}

func TestTransactionsInProgressAreBounded(t *testing.T) {
	l := newLeftLeader(t)
	for number := range uint64(maxTransactionCount) {
		l.send(newPrepare(number, withWrites(fmt.Sprint("b", number))))
	}
	require.Empty(t, l.replies)
	for _, prepare := range []*wire.Prepare{newPrepare(1<<20, withWrites("c")), newParts(1<<21, "cd")[1]} {
		l.send(prepare)
		l.requireFailure(prepare, wire.Failure_OVERLOADED, true)
	}
	require.Equal(t, maxTransactionCount, l.GetTransactionCount())
}

func TestRequestsAreMarkedUntilTheTermsFirstGrant(t *testing.T) {
	l := newLeftLeader(t)
	isMarked := func(number uint64) bool {
		prepare := newPrepare(number, withTerm(l.Term))
		l.send(prepare)
		return l.findGrantRequest(prepare).IsNewLeader
	}
	require.True(t, isMarked(1))
	l.advanceTime(testTimeout)
	require.True(t, isMarked(2))
	require.True(t, isMarked(3))
	l.grant(newPrepare(2), 200)
	require.True(t, l.findGrantRequest(newPrepare(3)).IsNewLeader, "a resend must keep its mark")
	require.False(t, isMarked(4))
	l.reelect()
	require.True(t, isMarked(5))
}

func TestIntentCoversEveryWrittenKey(t *testing.T) {
	for _, keyCount := range []int{0, 1, 2, maxIntentKeyCount, maxIntentKeyCount + 1} {
		for partCount := uint32(1); partCount <= 2; partCount++ {
			l, prepare := newLeftLeader(t), newPrepare(1, withRead("a", ""), withTwoRegions)
			for index := range keyCount {
				withWrites(fmt.Sprintf("b%03d", index))(prepare)
			}
			prepare.PartCount, prepare.TimestampCount = partCount, 7
			if l.send(prepare); partCount == 2 {
				l.send(newParts(1, "cd", withTwoRegions)[1])
			}
			request := l.grants[0]
			spans := kv.NewSpanSet(slices.Collect(kv.PackedSpans(request.WrittenSpans).All()))
			for write := range kv.PackedPairs(prepare.Writes).All() {
				require.True(t, spans.Contains(write.Key), "%q is not in %v", write.Key, spans)
			}
			require.Equal(t, partCount == 2, spans.Contains([]byte("d")))
			require.False(t, spans.Contains([]byte("a")))
			require.LessOrEqual(t, len(spans), maxIntentKeyCount)
			require.Equal(t, []uint32{2, 7}, []uint32{request.ParticipantCount, request.TimestampCount})
		}
	}
}

func TestPartsAreLockedInOrderAndLoggedInWindows(t *testing.T) {
	l, parts := newLeftLeader(t), newParts(1, "abcdef")
	requireLockedPartCount := func(expected uint32) {
		t.Helper()
		state := l.takeAnswer(parts[0]).GetTransactionState()
		require.Equal(t, wire.TransactionState_RECEIVING, state.GetState())
		require.Equal(t, expected, state.LockedPartCount)
	}
	younger := newPrepare(2, withWrites("c"))
	l.send(younger, parts[1], parts[1])
	require.Empty(t, l.replies)
	l.send(parts[0])
	requireLockedPartCount(2)
	l.send(parts[2], parts[3])
	require.Empty(t, l.replies)
	l.resolve(younger, 0)
	requireLockedPartCount(4)
	require.Empty(t, l.read("a", 1000), "its timestamp will follow the read")
	l.send(parts[5], parts[4])
	l.grant(parts[0], 200)
	require.Len(t, l.proposals, partWindow)
	for range 5 {
		l.applyNext()
		require.Nil(t, l.State.FindTransaction(parts[0].Id.ToKV()))
	}
	l.applyNext()
	l.requireState(parts[0], wire.TransactionState_PREPARED, 200)

	l.resolve(parts[0], 200)
	require.Equal(t, []string{"value", lockedValue}, []string{l.read("abcdef"[partWindow-1:partWindow], 200), l.read("abcdef"[partWindow:partWindow+1], 200)})
	l.applyAll()
	require.Equal(t, "value", l.read("f", 200))
	require.Empty(t, l.State.Prepares)
	require.Zero(t, l.GetTransactionCount())
}

func TestFailedPartLeavesNothingOfTheTransaction(t *testing.T) {
	l, parts := newLeftLeader(t), newParts(1, "abcdef")
	withRecord(1)(parts[4])
	l.send(parts...)
	l.grant(parts[0], 200)
	l.proposeFloors(&format.Floors{RequestMillis: 51})
	l.applyAll()
	l.requireFailure(parts[0], wire.Failure_REQUEST_EXPIRED, true)
	require.Empty(t, l.State.Prepares)
	require.Empty(t, l.read("a", 200))
}

func TestSplitWaitsForTheLeavingKeysAndThenRefusesThem(t *testing.T) {
	l := newLeftLeader(t)
	holder := newPrepare(3, withRead("h", ""), withTwoRegions)
	l.prepare(200, holder)
	l.BeginSplit(kv.Span{Start: []byte("a"), End: []byte("g")})
	staying, leaving := newPrepare(4, withWrites("b")), newPrepare(5, withWrites("i"))
	l.send(staying, leaving)
	require.NotNil(t, l.findGrantRequest(staying))
	require.Nil(t, l.findGrantRequest(leaving))
	require.False(t, l.IsReadyForSplit())
	l.resolve(holder, 200)
	require.False(t, l.IsReadyForSplit(), "the state still has the prepare")
	l.applyAll()
	require.True(t, l.IsReadyForSplit())

	_, failure := l.State.ApplySplit(&format.Split{Generation: 1, Keys: [][]byte{[]byte("g")}, FirstRegionId: 9})
	require.Nil(t, failure)
	l.EndSplit()
	l.resumeAllWaiters()
	l.requireFailure(leaving, wire.Failure_WRONG_REGION, true)
}

func TestSplitLetsATransactionThatItAwaitsLockItsOtherParts(t *testing.T) {
	l, parts := newLeftLeader(t), newParts(1, "hi", withTwoRegions)
	l.send(parts[0])
	l.BeginSplit(kv.Span{Start: []byte("a"), End: []byte("g")})
	l.prepare(200, parts[1])
	require.False(t, l.IsReadyForSplit())
	require.False(t, l.IsSplitStalled())
	l.resolve(parts[0], 200)
	l.applyAll()
	require.True(t, l.IsReadyForSplit())
}

func TestSplitDividesOnlyPreparesThatAreLongInDoubt(t *testing.T) {
	l, parts := newLeftLeader(t), newParts(1, "bi", withTwoRegions)
	l.send(parts[0])
	l.prepare(200, parts[1])
	l.BeginSplit(kv.Span{Start: []byte("a"), End: []byte("g")})
	require.False(t, l.IsReadyForSplit())
	l.advanceTime(maxSplitDoubtTime)
	require.True(t, l.IsReadyForSplit())
	require.True(t, l.HasLeavingLocks())
	require.False(t, l.IsSplitStalled())

	// The outcome arrives between the proposal of the split and its application.
	l.resolve(parts[0], 200)
	require.False(t, l.IsReadyForSplit())
	split := &format.Split{Generation: 1, Keys: [][]byte{[]byte("g")}, FirstRegionId: 9}
	created, failure := l.State.ApplyCommand(&format.Command{Body: &format.Command_SplitWithPrepares{SplitWithPrepares: split}})
	require.Nil(t, failure)
	l.applyAll()
	require.Zero(t, l.GetTransactionCount())
	id := parts[0].Id.ToKV()
	require.Equal(t, wire.TransactionState_PREPARED, created[0].FindTransaction(id).State)
	for partIndex := range uint32(len(parts)) {
		created[0].ApplyResolve(&format.Resolve{Id: format.NewTransactionID(id), CommitTimestamp: 200, PartIndex: partIndex})
	}
	for expectedKey, state := range map[string]*region.State{"b": l.State, "i": created[0]} {
		require.Empty(t, state.Prepares)
		commits, _ := state.History.Find(kv.KeySpace, 0, 200, 1<<10)
		require.Len(t, commits, 1)
		require.Equal(t, expectedKey, string(commits[0].FirstKey))
	}
}

func TestSplitIsStalledByAWaitCycle(t *testing.T) {
	l, younger, older := newLeftLeader(t), newParts(2, "bi"), newParts(1, "hb")
	l.send(younger[0], older[0])
	l.BeginSplit(kv.Span{Start: []byte("a"), End: []byte("g")})
	l.send(younger[1])
	require.False(t, l.IsSplitStalled())
	l.send(older[1])
	require.True(t, l.IsSplitStalled())
}
