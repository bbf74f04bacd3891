package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func newSpan(start, end string) *wire.Span { return &wire.Span{Start: []byte(start), End: []byte(end)} }

// commitInDoubt commits value to key, and to "a" in another region. The region of key hears nothing of the outcome before resolve.
func (c *testCluster) commitInDoubt(value, key string) (timestamp kv.Timestamp, resolve func()) {
	c.moveRegion(c.findRegion("a").Region.Id, 3, 1, 2)
	resolve = c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
		return packet.To == "node0" && (message.GetResolve() != nil || message.GetRecoveryAnswer() != nil)
	})
	c.sleep(3 * time.Second) // until node 0 has no replica that could answer
	result, err := c.client.Commit(c.newTransaction(value, "a", key), timeout)
	require.NoError(c.t, err)
	return result.Timestamp, resolve
}

func TestReadStopsBeforeALockAndWaitsOnlyAtItsFirstKey(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		c.write("old", "n", "o", "p")
		regionID := c.findRegion("n").Region.Id
		timestamp, resolve := c.commitInDoubt("new", "o")
		read := func(timestamp kv.Timestamp, ranges ...*wire.ReadRange) (description string) {
			answer := c.call(0, newMessage(&wire.Read{RegionId: regionID, Stamp: &wire.Stamp{Timestamp: timestamp}, Ranges: ranges}))
			for _, result := range answer.GetReadReply().GetResults() {
				description += fmt.Sprintf("%s %q;", slices.Collect(kv.PackedPairs(result.Pairs).All()), result.ResumeKey)
			}
			return description + answer.GetFailure().GetMessage()
		}
		all, locked := &wire.ReadRange{Span: newSpan("m", "y")}, &wire.ReadRange{Span: newSpan("o", "")}
		require.Equal(t, `[{n old} {o old} {p old}] "";`, read(timestamp-1, all))
		require.Equal(t, `[{n old}] "o";[{p old}] "o\x00";`, read(timestamp, all, &wire.ReadRange{Span: all.Span, Reverse: true}, locked, all))
		require.Contains(t, read(timestamp, locked), "waited 1s for a lock")

		c.waitUntil("the lock is reported", 2*time.Second, func() bool { return len(c.getStatus().Stores[0].Report.Holds) > 0 })
		hold := c.getStatus().Stores[0].Report.Holds[0]
		require.Equal(t, []any{wire.FrontierHold_LOCK, regionID, timestamp - 1}, []any{hold.Reason, hold.RegionId, hold.Bound})
		resolve()
		require.Equal(t, `[{o new}] "";`, read(timestamp, locked))
	})
}

func TestReadThatIgnoresLocksNamesThem(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		c.write("old", "n", "o", "p")
		c.commitInDoubt("new", "p")
		all := newSpan("m", "y").ToKV()
		results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: all, IgnoresLocks: true}, {Span: all, IgnoresLocks: true, Limit: 1}}, timeout)
		require.NoError(t, err)
		require.Equal(t, "[{n old} {o old} {p old}] [p]", fmt.Sprintf("%s %s", results[0].Pairs, results[0].LockedKeys))
		require.Empty(t, results[1].LockedKeys)
	})
}

func TestChangesListCommitsAndLockedKeys(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		regionID, from := c.findRegion("n").Region.Id, c.getStamp().Timestamp
		c.write("first", "n", "p")
		timestamp, resolve := c.commitInDoubt("second", "o")
		getChanges := func(span *wire.Span, from, to kv.Timestamp, canWait bool) (description string) {
			reply := c.call(0, newMessage(&wire.Changes{RegionId: regionID, Span: span, From: from, To: to, CanWait: canWait})).GetChangesReply()
			for _, commit := range reply.Commits {
				description += fmt.Sprintf("%s;", slices.Collect(kv.PackedPairs(commit.Writes).All()))
			}
			return fmt.Sprint(description, slices.Collect(kv.PackedSpans(reply.LockedSpans).All()), reply.IsReset)
		}
		require.Equal(t, `[{n first} {p first}];[] false`, getChanges(newSpan("m", "y"), from, timestamp-1, true))
		require.Equal(t, `[{n first}];["o"] false`, getChanges(newSpan("m", "p"), from, timestamp, false))
		require.Equal(t, `["o"] false`, getChanges(newSpan("o", ""), timestamp-1, timestamp, true))
		resolve()
		require.Equal(t, `[{o second}];[] false`, getChanges(newSpan("o", ""), timestamp-1, timestamp, true))
		require.Equal(t, `[] false`, getChanges(newSpan("n", ""), timestamp-1, timestamp, true))

		c.sleep(15 * time.Second)
		require.Equal(t, `[] true`, getChanges(newSpan("o", ""), timestamp-1, timestamp, true), "the history is trimmed")
		from = c.getStamp().Timestamp
		c.write(strings.Repeat("v", kv.MaxValueBytes), "n", "o", "p")
		require.Equal(t, `[] true`, getChanges(newSpan("m", "y"), from, c.getStamp().Timestamp, true), "the commits exceed a reply")
	})
}

func TestChangesListALockThatIsOlderThanTheHistory(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		timestamp, resolve := c.commitInDoubt("locked", "o")
		defer resolve()
		later := c.newTransaction("later", "n")
		later.Requests = nil // so that it has one participant, and needs no resolve
		_, err := c.client.Commit(later, timeout)
		require.NoError(t, err)
		c.sleep(15 * time.Second)
		for _, span := range []*wire.Span{newSpan("o", ""), newSpan("m", "y")} {
			reply := c.call(0, newMessage(&wire.Changes{RegionId: c.findRegion("o").Region.Id, Span: span, From: timestamp - 1, To: timestamp})).GetChangesReply()
			require.Equal(t, `["o"] true`, fmt.Sprint(slices.Collect(kv.PackedSpans(reply.LockedSpans).All()), reply.IsReset))
		}
	})
}

func TestSlowReadExecutesOnceHoweverOftenItIsResent(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.write("v", "n")
		copyCount, replyCount := 0, 0
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			if message.GetRead() != nil {
				copyCount++
			} else if message.GetReadReply() != nil {
				replyCount++
			}
		})
		c.nodes[0].engine.stallEndTime = c.nodes[0].Now() + 2*time.Second
		require.Equal(t, "v", c.read("n"))
		c.sleep(time.Second)
		require.Greater(t, copyCount, 2)
		require.Equal(t, 1, replyCount)
	})
}

// The sweep deletes the version that the read needs, after the read has passed the check of the floor.
func TestReadThatOverlapsASweepFails(t *testing.T) {
	runCluster(t, 3, storage.Tuning{VersionRetention: 5 * time.Second}, func(c *testCluster) {
		regionID := c.findRegion("a").Region.Id
		c.moveRegion(regionID, 0, 1, 2)
		c.write("old", "a")
		stamp := c.getStamp()
		c.write("new", "a")
		disk, isStalled := c.nodes[0].engine, false
		disk.beforeRead = func() {
			if !isStalled {
				isStalled = true
				c.waitUntil("the version is swept", time.Minute, func() bool { return c.countKeys(0, 'd') == 1 })
			}
		}
		var answer *wire.Message
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if packet.To == "caller" {
				answer = message
			}
		})
		c.call(0, newMessage(&wire.Read{RegionId: regionID, Stamp: wire.NewStamp(stamp), Ranges: []*wire.ReadRange{{Span: newSpan("a", "")}}}))
		c.waitUntil("the read is answered", time.Minute, func() bool { return answer != nil })
		require.Equal(t, wire.Failure_UNAVAILABLE, answer.GetFailure().GetCode(), "%v", answer)
	})
}

func TestRequestRecordsAreListedAndExpired(t *testing.T) {
	const requestCount = 40
	runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
		c.waitUntil("the request records are split", timeout, func() bool { return c.countRecordSplits() > 0 })
		var hashes [][16]byte
		var transaction *kv.Transaction
		for range requestCount {
			transaction = c.newTransaction("v", "a")
			transaction.Requests[0].Reply = make([]byte, 32<<10) // several pages in each region
			c.commit(transaction)
			hashes = append(hashes, transaction.Requests[0].Hash)
		}
		stamp := c.getStamp()
		c.write("later", "a")
		requests, err := c.client.ReadRequests(kv.KeySpace, stamp.Timestamp, 0, timeout)
		require.NoError(t, err)
		require.Len(t, requests.Records, requestCount)
		for _, record := range requests.Records {
			require.Contains(t, hashes, record.Hash)
		}

		require.NoError(t, c.client.ExpireRequests(kvclient.RequestFloors{ExpiredMillis: transaction.Requests[0].TimeMillis + 1}, timeout))
		transaction.Requests[0].Hash[1]++
		transaction.Writes = nil
		_, err = c.client.Commit(transaction, timeout)
		require.ErrorIs(t, err, kv.ErrRequestExpired)
	})
}

func TestClientKnowsTheEndOfALeaderlessRegion(t *testing.T) {
	runOnOneLeader(t, 6, func(c *testCluster) {
		region := c.findRegion("n").Region
		c.moveRegion(region.Id, 3, 4, 5)
		c.write("v", "n")
		require.Nil(t, c.client.FindLeaderlessEnd([]byte("n")))
		c.nodes[4].Kill()
		c.nodes[5].Kill()
		c.sleep(5 * time.Second)
		require.Equal(t, region.End, c.client.FindLeaderlessEnd([]byte("n")))
		require.Nil(t, c.client.FindLeaderlessEnd(region.End))
	})
}

func TestConcurrentReadsDivideTheMemoryOfReplies(t *testing.T) {
	const rowBytes, rowCount, memoryBytes = 32 << 10, 16, 384 << 10
	runCluster(t, 3, storage.Tuning{ReadReplyMemoryBytes: memoryBytes, WorkerCount: 4}, func(c *testCluster) {
		for index := range rowCount {
			c.write(strings.Repeat("x", rowBytes), fmt.Sprint("n", index))
		}
		report := c.findRegion("n")
		c.moveRegion(report.Region.Id, 0, 1, 2)
		request := &wire.Read{RegionId: report.Region.Id, Stamp: wire.NewStamp(c.getStamp()), Ranges: []*wire.ReadRange{{Span: newSpan("n", "o")}}}
		e := c.nodes[0].engine
		e.slowSpan, e.stallEndTime = mvcc.GetEngineSpan(newSpan("n", "o").ToKV()), c.nodes[0].Now()+100*time.Millisecond
		var rowCounts []int
		c.runConcurrently(3, func(int) {
			result := c.call(0, newMessage(request)).GetReadReply().GetResults()[0]
			require.NotEmpty(t, result.ResumeKey)
			rowCounts = append(rowCounts, len(kv.PackedPairs(result.Pairs).Unpack()))
		})
		require.ElementsMatch(t, []int{12, 6, 4}, rowCounts)
	})
}
