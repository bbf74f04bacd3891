package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const planKeyCount = 40

// formatPlanKey returns ascending keys, of which the first are routing keys.
func formatPlanKey(index int) []byte {
	if index < 8 {
		return []byte{kv.RequestPrefix, byte(index)}
	}
	return fmt.Appendf(nil, "k%02d", index)
}

func drawIndexes(t *rapid.T, label string, first, maxCount int) []int {
	return slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(first, planKeyCount-1), 0, maxCount, rapid.ID).Draw(t, label)))
}

func drawTransaction(t *rapid.T) *kv.Transaction {
	transaction := &kv.Transaction{}
	for _, index := range drawIndexes(t, "writes", 8, 25) {
		write := kv.Pair{Key: formatPlanKey(index), Value: make([]byte, rapid.SampledFrom([]int{0, 1, 1, maxPartBytes / 2}).Draw(t, "size"))}
		if transaction.Writes = append(transaction.Writes, write); rapid.Bool().Draw(t, "isAbsent") {
			transaction.AbsentKeys = append(transaction.AbsentKeys, write.Key)
		}
	}
	for _, index := range drawIndexes(t, "reads", 0, 12) {
		end := rapid.SampledFrom([][]byte{nil, nil, formatPlanKey(index + 1), formatPlanKey(index + 7), {0xff, 0xff}}).Draw(t, "end")
		transaction.Reads = append(transaction.Reads, kv.Span{Start: formatPlanKey(index), End: end})
	}
	transaction.Reads = kv.NewSpanSet(transaction.Reads)
	for index := range rapid.IntRange(0, 6).Draw(t, "requestCount") {
		transaction.Requests = append(transaction.Requests, kv.Request{Hash: [16]byte{rapid.ByteMax(7).Draw(t, "hash"), byte(index)}, TimeMillis: uint64(index), Reply: []byte{byte(index)}})
	}
	return transaction
}

func requireSpanSet(t *rapid.T, spans kv.SpanSet) {
	for index, span := range spans {
		require.False(t, span.IsEmpty() || index > 0 && bytes.Compare(spans[index-1].GetEnd(), span.Start) > 0, "spans %v", spans)
	}
}

func TestPartsHoldTheWholeTransaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &committer{dispatcher: newDispatcher(&router{table: newRouteTable()}), maxPartItemCount: rapid.SampledFrom([]int{1, 3, defaultMaxPartItemCount}).Draw(t, "maxPartItemCount")}
		boundaries := [][]byte{kv.KeySpace.Start}
		for _, index := range drawIndexes(t, "splits", 0, 20) {
			boundaries = append(boundaries, formatPlanKey(index))
		}
		for index, start := range boundaries {
			region := &wire.Region{Id: uint64(index + 2), Start: start, End: append(boundaries, kv.KeySpace.End)[index+1]}
			c.router.table.addRoute(&route{Route: &wire.Route{Region: region, Term: region.Id + 100}, node: &node{isReachable: true}})
		}
		expected, actual := drawTransaction(t), &kv.Transaction{}
		planned := c.planTransaction(expected, listOwnRoutingKey)
		require.Empty(t, planned.problem)
		require.NotEmpty(t, planned.participants)
		slices.SortFunc(planned.participants, func(a, b *participant) int { return bytes.Compare(a.leader.Region.Start, b.leader.Region.Start) })
		actual.Requests = make([]kv.Request, len(expected.Requests))
		for index, member := range planned.participants {
			require.True(t, index == 0 || planned.participants[index-1].leader != member.leader, "a region takes part twice")
			checkParts(t, member, c.maxPartItemCount, actual)
		}
		require.Equal(t, expected.Writes, actual.Writes)
		require.Equal(t, expected.AbsentKeys, actual.AbsentKeys)
		require.Equal(t, expected.Requests, append([]kv.Request(nil), actual.Requests...))
		requireSpanSet(t, actual.Reads)
		for index := range planKeyCount + 8 {
			for _, key := range [][]byte{formatPlanKey(index), kv.GetSuccessor(formatPlanKey(index))} {
				require.Equal(t, expected.Reads.Contains(key), actual.Reads.Contains(key), "key %q", key)
			}
		}

		down := rapid.SampledFrom(planned.participants).Draw(t, "down").leader
		down.node.isReachable = false
		require.Equal(t, describeLeaderless(down), c.planTransaction(expected, listOwnRoutingKey).problem)
	})
}

// checkParts adds their contents to whole.
func checkParts(t *rapid.T, member *participant, maxItemCount int, whole *kv.Transaction) {
	region := member.leader.Region
	for index, planned := range member.parts {
		require.Nil(t, planned.Writes, "a plan copies no value")
		part := planned.packPrepare()
		require.Equal(t, [3]uint64{region.Id, member.leader.Term, uint64(index)}, [3]uint64{part.RegionId, part.Term, uint64(part.PartIndex)})
		items := slices.Collect(kv.PackedSpans(part.Reads).All())
		whole.Reads = append(whole.Reads, items...)
		for write := range kv.PackedPairs(part.Writes).All() {
			whole.Writes, items = append(whole.Writes, write), append(items, kv.Span{Start: write.Key})
			if kv.SpanSet(slices.Collect(kv.PackedSpans(part.AbsentKeys).All())).Contains(write.Key) {
				whole.AbsentKeys = append(whole.AbsentKeys, write.Key)
			}
		}
		for _, record := range part.Records {
			require.Equal(t, []byte{kv.RequestPrefix, record.Hash[0]}, record.RoutingKey)
			whole.Requests[len(whole.Requests)-1-int(record.TimestampOffset)] = kv.Request{Hash: [16]byte(record.Hash), TimeMillis: record.TimeMillis, Reply: record.Reply}
			items = append(items, kv.Span{Start: record.RoutingKey})
		}
		require.LessOrEqual(t, len(items), maxItemCount)
		require.Less(t, part.SizeVT(), maxPartBytes*3/2+2000, "only its last item may exceed the limit")
		for _, item := range items {
			require.True(t, region.GetSpan().Covers(item), "%v is outside %v", item, region.GetSpan())
		}
	}
}

func TestPartsLeaveAsTheLeaderLocksEarlierOnes(t *testing.T) {
	const partCount = 3 * partWindow
	for name, lostIndex := range map[string]uint32{"all arrive": partCount, "one is lost": 5} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lockedCount, countsByTime := uint32(0), map[time.Time]int{}
				node := &scriptedNode{answer: func(message *wire.Message) *wire.Message {
					part := message.GetPrepare()
					if part == nil {
						return newState(wire.TransactionState_ABORTED, 0)
					}
					if countsByTime[time.Now()]++; part.PartIndex == lockedCount && lockedCount != lostIndex {
						lockedCount++
					}
					if lockedCount == part.PartCount {
						return newState(wire.TransactionState_PREPARED, 7)
					}
					answer := newState(wire.TransactionState_RECEIVING, 0)
					answer.GetTransactionState().LockedPartCount = lockedCount
					return answer
				}}
				var keys []string
				for index := range partCount * defaultMaxPartItemCount {
					keys = append(keys, fmt.Sprintf("a%05d", index))
				}
				result, err := commitKeys(startScriptedClient(t, node), keys...)
				sentCount := 0
				for _, count := range countsByTime {
					require.LessOrEqual(t, count, partWindow)
					sentCount += count
				}
				if require.Equal(t, min(partCount, int(lostIndex)+partWindow), sentCount); lostIndex < partCount {
					require.ErrorIs(t, err, kv.ErrConflict)
					return
				}
				require.Len(t, countsByTime, partCount/partWindow)
				require.Equal(t, kv.CommitResult{Timestamp: 7}, result)
				require.Equal(t, map[uint64]kv.Timestamp{leftRegionID: 7}, node.listResolves())
			})
		})
	}
}

func TestSegmentsOfMergedRegionsAreJoinedUnlessAFrontierWouldFall(t *testing.T) {
	table, leader := newRouteTable(), &node{isReachable: true}
	addRoute := func(generation uint64, start, end []byte) {
		table.addRoute(&route{Route: &wire.Route{Region: &wire.Region{Start: start, End: end, Generation: generation}}, node: leader})
		table.summarize()
	}
	addRoute(1, kv.KeySpace.Start, []byte("m"))
	table.updateHolds(5)
	leader.isReachable = false
	addRoute(2, kv.KeySpace.Start, kv.KeySpace.End)
	table.updateHolds(9)
	require.Equal(t, []kv.Timestamp{9, 5}, []kv.Timestamp{table.segments[0].heldAt, table.segments[1].heldAt})
	leader.isReachable = true
	table.updateHolds(12)
	require.Len(t, table.segments, 1)
}
