package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// maxMutationOutage is the bound of docs/guarantees.md.
const maxMutationOutage = 3 * time.Second

// countLateCommits writes 100 rows a second for 5 s, while decide judges the packets between the writer and the rows' leader. It
// returns how many rows were not committed within maxMutationOutage.
func countLateCommits(t *testing.T, decide func(packet network.Packet, now time.Duration) network.Verdict) (lateCount int) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "a")
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		writer, writerProcess := c.newClient("writer")
		c.sleep(time.Second)
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			if link := [2]string{packet.From, packet.To}; link != [2]string{"writer", getAddress(0)} && link != [2]string{getAddress(0), "writer"} {
				return network.Verdict{}
			}
			return decide(packet, c.host.Now())
		})
		for index := range 500 {
			transaction, deadline := c.newTransaction(strings.Repeat("v", 200), fmt.Sprint("a", index)), c.host.Now()+maxMutationOutage
			lateCount++
			writerProcess.Go(func() {
				for ; c.host.Now() < deadline; host.Sleep(writerProcess, time.Second) {
					if _, err := writer.Commit(transaction, deadline-c.host.Now()); err == nil {
						lateCount--
						return
					}
				}
			})
			c.sleep(10 * time.Millisecond)
		}
		c.sleep(maxMutationOutage + time.Second)
	})
	return lateCount
}

func TestCommitsTakeARelayAroundABrokenLink(t *testing.T) {
	lateCount := countLateCommits(t, func(network.Packet, time.Duration) network.Verdict { return network.Verdict{IsDropped: true} })
	require.Zero(t, lateCount)
}

func TestCommitsTakeARelayAroundASlowLink(t *testing.T) {
	const timePerByte = time.Second / 16_000
	idleTimes := map[string]time.Duration{} // by sender
	lateCount := countLateCommits(t, func(packet network.Packet, now time.Duration) network.Verdict {
		idleTimes[packet.From] = max(idleTimes[packet.From], now) + time.Duration(packet.Envelope.SizeVT())*timePerByte
		return network.Verdict{Delay: idleTimes[packet.From] - now}
	})
	require.Zero(t, lateCount)
}

// limitLinks lets the packets for which isLimited holds use 1 MB/s of their link. Unlike after a delay, the recipient sees that an
// envelope is under way, as with TCP.
func (c *testCluster) limitLinks(isLimited func(network.Packet) bool) {
	c.network.AddRule(func(packet network.Packet) network.Verdict {
		if c.network.TimePerByte = 0; isLimited(packet) {
			c.network.TimePerByte = time.Microsecond
		}
		return network.Verdict{}
	})
}

// newSlowWriter returns a function that starts a commit through limited links. The result of that function awaits the outcome.
func (c *testCluster) newSlowWriter() func(valueBytes int, keys ...string) (awaitOutcome func() error) {
	writer, process := c.newClient("writer")
	startCommit := func(valueBytes int, keys ...string) func() error {
		var err error
		transaction, isDone := c.newTransaction(strings.Repeat("v", valueBytes), keys...), false
		process.Go(func() {
			_, err = writer.Commit(transaction, 15*time.Second)
			isDone = true
		})
		return func() error {
			c.waitUntil("the commit has ended", time.Minute, func() bool { return isDone })
			return err
		}
	}
	require.NoError(c.t, startCommit(1, "a")()) // which finds the routes
	c.sleep(time.Second)
	c.limitLinks(func(packet network.Packet) bool { return packet.From == "writer" })
	return startCommit
}

func listRowKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("a%02d", index))
	}
	return keys
}

// The timeout of a first attempt assumes 4 MB/s.
func TestLargeCommitOnSlowLinksSucceedsOnItsRetry(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount, rowBytes int
		splitKeys          []string
	}{
		"many parts":                 {30, 100_000, nil},
		"many parts in two regions":  {30, 100_000, []string{"a01"}},
		"large parts in two regions": {6, 500_000, []string{"a01"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.write("v", "a")
				c.splitAt(test.splitKeys...)
				startCommit, keys := c.newSlowWriter(), listRowKeys(test.rowCount)
				if err := startCommit(test.rowBytes, keys...)(); err != nil {
					require.ErrorIs(t, err, kv.ErrConflict)
				}
				for range 2 {
					require.NoError(t, startCommit(test.rowBytes, keys...)())
				}
			})
		})
	}
}

func TestRetriesOfALargeCommitOnSlowLinksBlockNoOtherClientForLong(t *testing.T) {
	commit := func(c *testCluster, key string) error {
		_, err := c.client.Commit(c.newTransaction("v", key), timeout)
		return err
	}
	read := func(c *testCluster, key string) error {
		c.read(key)
		return nil
	}
	for name, access := range map[string]func(*testCluster, string) error{"commit": commit, "read": read} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.write("v", "a")
				c.splitAt("a01")
				startCommit, keys := c.newSlowWriter(), listRowKeys(60)
				for range 3 {
					awaitLarge := startCommit(100_000, keys...)
					c.sleep(600 * time.Millisecond) // in which its first key is locked
					startTime := c.host.Now()
					for access(c, keys[0]) != nil && c.host.Now()-startTime < time.Minute {
						c.sleep(10 * time.Millisecond)
					}
					require.Less(t, c.host.Now()-startTime, maxMutationOutage)
					_ = awaitLarge()
					c.sleep(time.Second)
				}
			})
		})
	}
}

func TestLargeValuesCrossASlowLinkOnce(t *testing.T) {
	const rowCount, rowBytes = 5, 400_000
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		client, process := c.newClient("server")
		server, keys := cache.New(cache.Config{Host: process, Store: client}), listIndexKeys(1, 0, rowCount)
		c.waitUntil("the feed has started", 5*time.Second, server.IsReady)
		for _, key := range slices.Concat(keys, keys) { // the first read of an index only makes the feed follow it
			stamp := c.getStamp()
			c.sleep(time.Second) // a read ahead of the feed is not cached
			require.NoError(t, server.View(stamp, time.Second, func(snapshot function.Snapshot) error {
				_, err := snapshot.Get([]byte(key))
				return err
			}))
		}
		valueCount := 0
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if packet.To == "server" {
				valueCount += message.SizeVT() / rowBytes
			}
		})
		c.limitLinks(func(packet network.Packet) bool { return packet.To == "server" })
		c.writeWithoutRecord(strings.Repeat("v", rowBytes), keys...)
		c.sleep(20 * time.Second)
		require.Equal(t, rowCount, valueCount)
	})
}

// A link carries its messages in order, and four parts of a transaction are in flight, whatever their size.
func TestKnownIssueLargeCommitOnSlowLinksDelaysOthers(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "a")
		startCommit := c.newSlowWriter()
		awaitLarge := startCommit(2_000_000, listRowKeys(4)...)
		c.sleep(100 * time.Millisecond)
		startTime := c.host.Now()
		for startCommit(1, "b")() != nil {
			require.Less(t, c.host.Now()-startTime, time.Minute)
		}
		var violation error
		if duration := c.host.Now() - startTime; duration > maxMutationOutage {
			violation = fmt.Errorf("a small commit took %v, expected at most %v", duration, maxMutationOutage)
		}
		_ = awaitLarge()
		knownissue.ExpectFailure(t, violation)
	})
}

func TestLargeReadReplyCrossesASlowLinkOnce(t *testing.T) {
	const rowBytes = 900_000
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write(strings.Repeat("v", rowBytes), "a")
		stamp, replyCount := c.getStamp(), 0
		c.sleep(time.Second)
		c.observeMessages(func(_ network.Packet, message *wire.Message) { replyCount += message.SizeVT() / rowBytes })
		c.limitLinks(func(packet network.Packet) bool { return packet.To == "client" })
		_, err := c.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: []byte("a")}}}, timeout)
		require.NoError(t, err)
		c.sleep(5 * time.Second)
		require.Equal(t, 1, replyCount)
	})
}

// A run abandons its first read after 400 ms, and sends another. See journal/bugs/large-commit-on-slow-link.md.
func TestKnownIssueRunRepeatsALargeReadOnASlowLink(t *testing.T) {
	const rowBytes = 900_000
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		key := listIndexKeys(1, 0, 1)[0]
		c.write(strings.Repeat("v", rowBytes), key)
		client, process := c.newClient("server")
		server := cache.New(cache.Config{Host: process, Store: client})
		c.waitUntil("the feed has started", 5*time.Second, server.IsReady)
		stamp, replyCount := c.getStamp(), 0
		c.sleep(time.Second)
		c.observeMessages(func(_ network.Packet, message *wire.Message) { replyCount += message.SizeVT() / rowBytes })
		c.limitLinks(func(packet network.Packet) bool { return packet.To == "server" })
		snapshot := server.NewSnapshot()
		snapshot.Begin(cache.Options{At: stamp, Timeout: timeout, IsStalled: server.IsHeld})
		value, err := snapshot.Get([]byte(key))
		snapshot.End()
		require.NoError(t, err)
		require.Len(t, value, rowBytes)
		var violation error
		if replyCount > 1 {
			violation = fmt.Errorf("the row was sent %d times, expected once", replyCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
