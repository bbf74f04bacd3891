package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const testMemoryBytes = 1 << 20

func withValue(key string, valueBytes int) prepareOption {
	return func(prepare *wire.Prepare) {
		prepare.Writes = kv.PackedPairs(nil).Append(kv.Pair{Key: []byte(key), Value: make([]byte, valueBytes)})
	}
}

// newLeadersOfOneNode returns the leaders of both regions, which share a Memory of testMemoryBytes.
func newLeadersOfOneNode(t *testing.T) (left, right *testLeader) {
	left, right = newLeftLeader(t), newLeader(t, rightRegionID, 1, nil)
	memory := NewMemory(testMemoryBytes)
	for _, l := range []*testLeader{left, right} {
		l.memory = memory
		l.reelect()
	}
	return left, right
}

func requireEmptyMemory(t *testing.T, memory *Memory) {
	require.Zero(t, memory.smallBytes.Load())
	require.Zero(t, memory.largeBytes)
	require.Empty(t, memory.largeByPriority)
	require.Zero(t, memory.stalledSmallBytes)
	require.Zero(t, memory.stalledLargeBytes)
	require.Empty(t, memory.stalledCountByRegion)
}

func TestFirstPartReservesTheWholeTransaction(t *testing.T) {
	l, _ := newLeadersOfOneNode(t)
	firstPart := newPrepare(1, withTerm(l.Term), withValue("a", testMemoryBytes/8))
	firstPart.PartCount = 16
	l.send(firstPart)
	l.requireState(firstPart, wire.TransactionState_RECEIVING, 0)

	large := newPrepare(2, withTerm(l.Term), withValue("b", 2*maxSmallBytes))
	l.send(large)
	l.requireFailure(large, wire.Failure_OVERLOADED, true)
	l.prepare(200, newPrepare(3, withTerm(l.Term), withWrites("c")))

	l.advanceTime(testTimeout)
	l.prepare(300, newPrepare(4, withTerm(l.Term), withValue("b", 2*testMemoryBytes)))
	requireEmptyMemory(t, l.memory)
}

func TestSmallTransactionsAreBoundedInBytes(t *testing.T) {
	l, _ := newLeadersOfOneNode(t)
	const valueBytes = maxSmallBytes / 2
	for number := range uint64(2 * testMemoryBytes / valueBytes) {
		l.send(newPrepare(number+1, withTerm(l.Term), withValue("a"+string(rune('0'+number)), valueBytes)))
	}
	require.Equal(t, testMemoryBytes/valueBytes, l.GetTransactionCount())
	l.reelect()
	requireEmptyMemory(t, l.memory)
}

func TestParticipantsOnOneNodeDoNotRefuseEachOther(t *testing.T) {
	left, right := newLeadersOfOneNode(t)
	left.prepare(200, newPrepare(1, withTerm(left.Term), withTwoRegions, withValue("a", 2*testMemoryBytes)))
	right.prepare(200, newPrepare(1, withTerm(right.Term), withTwoRegions, withValue("m", 2*testMemoryBytes)))

	left.reelect()
	right.reelect()
	other := newPrepare(2, withTerm(left.Term), withValue("b", 2*maxSmallBytes))
	left.send(other)
	left.requireFailure(other, wire.Failure_OVERLOADED, true) // the prepares of the earlier term are charged
}

func TestCommittedRequestIsNotRefusedForMemory(t *testing.T) {
	l, _ := newLeadersOfOneNode(t)
	l.prepare(200, newPrepare(1, withTerm(l.Term), withRecord(7), withValue("a", 2*maxSmallBytes)))
	l.send(newPrepare(2, withTerm(l.Term), withValue("b", 2*testMemoryBytes)))
	retry := newPrepare(3, withTerm(l.Term), withRecord(7), withValue("a", 2*maxSmallBytes))
	l.send(retry)
	l.finishScans()
	l.requireState(retry, wire.TransactionState_DUPLICATE, 0)
}

func withOtherRegion(regionID uint64) prepareOption {
	return func(prepare *wire.Prepare) {
		prepare.Participants = []*wire.Participant{{RegionId: leftRegionID}, {RegionId: regionID}}
	}
}

func stallRecoveries(l *testLeader) {
	l.advanceTime(maxRecoveryDelay)
	l.advanceTime(maxRecoveryDelay)
}

func TestStalledTransactionsCountOnlyAgainstThoseOfTheirRegions(t *testing.T) {
	const lostRegionID, healthyRegionID = 100, 101
	for _, valueBytes := range []int{maxSmallBytes / 2, 2 * maxSmallBytes} {
		l, _ := newLeadersOfOneNode(t)
		var number uint64
		newNextPrepare := func(otherRegionID uint64) *wire.Prepare {
			number++
			return newPrepare(number, withTerm(l.Term), withOtherRegion(otherRegionID), withValue(fmt.Sprint("a", number), valueBytes))
		}
		var inDoubt []*wire.Prepare
		for range testMemoryBytes / valueBytes {
			inDoubt = append(inDoubt, newNextPrepare(lostRegionID))
			l.prepare(200+number, inDoubt[len(inDoubt)-1])
		}
		early := newNextPrepare(healthyRegionID)
		l.send(early)
		l.requireFailure(early, wire.Failure_OVERLOADED, true)

		stallRecoveries(l)
		blocked, healthy := newNextPrepare(lostRegionID), newNextPrepare(healthyRegionID)
		l.send(blocked)
		l.requireFailure(blocked, wire.Failure_OVERLOADED, true)
		l.prepare(300, healthy)

		for _, prepare := range append(inDoubt, healthy) {
			l.resolve(prepare, 400)
		}
		l.applyAll()
		requireEmptyMemory(t, l.memory)
	}
}

func TestStalledTransactionsOfManyRegionsAreBounded(t *testing.T) {
	l, _ := newLeadersOfOneNode(t)
	newPrepareOfLostRegion := func(number uint64) *wire.Prepare {
		return newPrepare(number, withTerm(l.Term), withOtherRegion(100+number), withValue(fmt.Sprint("a", number), testMemoryBytes))
	}
	for number := range uint64(maxStalledFactor + 1) {
		l.prepare(200+number, newPrepareOfLostRegion(number+1))
		stallRecoveries(l)
	}
	last := newPrepareOfLostRegion(maxStalledFactor + 2)
	l.send(last)
	l.requireFailure(last, wire.Failure_OVERLOADED, true)
}
