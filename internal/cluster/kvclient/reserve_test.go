package kvclient

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

func (n *scriptedNode) listReceived() []*wire.Message {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.received)
}

func TestReservationHasExactlyTheKeysOfItsTransaction(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, transaction := rand.New(rand.NewPCG(seed, 0)), &kv.Transaction{}
			var expectedReads, expectedWrites []kv.Span
			for _, prefix := range "az" {
				for index := range 1 + random.IntN(4*defaultMaxPartItemCount) {
					point := kv.Span{Start: fmt.Appendf(nil, "%c%05d", prefix, index)}
					isWritten := random.IntN(2) == 0
					if isWritten {
						transaction.Writes, expectedWrites = append(transaction.Writes, kv.Pair{Key: point.Start}), append(expectedWrites, point)
					}
					if read := []kv.Span{{}, point, {Start: point.Start, End: fmt.Appendf(nil, "%s.", point.Start)}}[random.IntN(3)]; read.Start != nil {
						if transaction.Reads = append(transaction.Reads, read); !isWritten || !read.IsPoint() {
							expectedReads = append(expectedReads, read)
						}
					}
				}
			}
			node := &scriptedNode{answer: func(*wire.Message) *wire.Message { return wire.NewDone(7, nil) }}
			timestamp, err := startScriptedClient(t, node).Reserve(transaction, time.Second, testTimeout)
			require.NoError(t, err)
			require.EqualValues(t, 7, timestamp)
			var reads, writes []kv.Span
			for _, regionID := range []uint64{leftRegionID, rightRegionID} {
				partCount := 0
				for _, message := range node.listReceived() {
					if reserve := message.GetReserve(); reserve.RegionId == regionID {
						require.Equal(t, partCount > 0, reserve.IsExtension)
						partReads, partWrites := slices.Collect(kv.PackedSpans(reserve.Reads).All()), slices.Collect(kv.PackedSpans(reserve.WrittenKeys).All())
						require.LessOrEqual(t, len(partReads)+len(partWrites), defaultMaxPartItemCount)
						reads, writes, partCount = append(reads, partReads...), append(writes, partWrites...), partCount+1
					}
				}
			}
			require.Equal(t, fmt.Sprint(expectedReads), fmt.Sprint(reads))
			require.Equal(t, fmt.Sprint(expectedWrites), fmt.Sprint(writes))
		})
	}
}

func TestReservedRangeIsCutAtRegionBoundaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRange := func(start, end string) kv.Span { return kv.Span{Start: []byte(start), End: []byte(end)} }
		node := &scriptedNode{answer: func(*wire.Message) *wire.Message { return wire.NewDone(7, nil) }}
		transaction := &kv.Transaction{Reads: kv.SpanSet{newRange("a", "b"), newRange("k", "p"), newRange("x", "y")}}
		_, err := startScriptedClient(t, node).Reserve(transaction, time.Second, testTimeout)
		require.NoError(t, err)
		reads := map[uint64][]kv.Span{}
		for _, message := range node.listReceived() {
			reserve := message.GetReserve()
			reads[reserve.RegionId] = slices.AppendSeq(reads[reserve.RegionId], kv.PackedSpans(reserve.Reads).All())
		}
		require.Equal(t, map[uint64][]kv.Span{
			leftRegionID:  {newRange("a", "b"), newRange("k", "m")},
			rightRegionID: {newRange("m", "p"), newRange("x", "y")},
		}, reads)
	})
}

func TestReservationFailsAtOnceAtALockInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startScriptedClient(t, &scriptedNode{answer: func(message *wire.Message) *wire.Message {
			if message.GetReserve().RegionId == leftRegionID {
				return nil
			}
			return (&wire.Failure{Code: wire.Failure_CONFLICT, LockedKey: []byte("z")}).ToMessage()
		}})
		startTime := time.Now()
		_, err := client.Reserve(newTransaction("a", "z"), time.Second, testTimeout)
		require.Equal(t, &kv.LockedError{Key: []byte("z")}, err)
		require.Less(t, time.Since(startTime), prepareTimeout)
	})
}

func TestLongClaimsHaveLeasesThatAreRenewedUntilTheyEnd(t *testing.T) {
	const duration = 1500 * time.Millisecond
	var keys []string
	for index := range 60_000 {
		keys = append(keys, fmt.Sprintf("a%05d", index))
	}
	for name, claimKeys := range map[string]func(*Client){
		"reservation": func(c *Client) { _, _ = c.Reserve(newTransaction("a", "z"), duration, testTimeout) },
		"locks":       func(c *Client) { _, _ = c.Commit(newTransaction(append(keys, "z")...), duration) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := &scriptedNode{answer: func(message *wire.Message) *wire.Message {
					if message.GetReserve() == nil {
						return nil
					}
					return wire.NewDone(7, nil)
				}}
				claimKeys(startScriptedClient(t, node))
				time.Sleep(testTimeout)
				renewalCounts := map[uint64]int{}
				for _, message := range node.listReceived() {
					if renewal := message.GetRenewLease(); renewal != nil {
						renewalCounts[renewal.RegionId]++
					} else {
						require.InDelta(t, 1000, message.GetReserve().GetLeaseMillis()+message.GetPrepare().GetLeaseMillis(), 50)
					}
				}
				expectedCount := int(duration / leaseRenewalInterval)
				require.Equal(t, map[uint64]int{leftRegionID: expectedCount, rightRegionID: expectedCount}, renewalCounts)
			})
		})
	}
}
