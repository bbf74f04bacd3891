package gateway

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
)

// waitForConnection polls the server's only connection under its mutex.
func (s *testServer) waitForConnection(condition func(*connection) bool) {
	s.t.Helper()
	c := s.registry.listConnections()[0]
	waitUntil(s.t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return condition(c)
	})
}

// queueReplies leaves a socket with a subscription to the key "b", and with about replyCount large replies that are not written.
func queueReplies(s *testServer, replyCount int) *rawSocket {
	socket := s.dial()
	require.NoError(s.t, socket.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
	s.write("a", formatLargeValue(0))
	socket.send(formatSubscribe(1, "users:getSubject", "b"))
	socket.expect(protocol.TypeResult)
	for id := range replyCount {
		socket.send(fmt.Sprintf(`{"type":"query","id":%d,%s}`, id+2, formatCopy(0)))
	}
	s.waitForConnection(func(c *connection) bool { return c.isBlocked })
	for id := range replyCount {
		socket.send(fmt.Sprintf(`{"type":"query","id":%d,%s}`, replyCount+id+2, formatCopy(0)))
	}
	s.waitForConnection(func(c *connection) bool { return c.lines != nil && len(*c.lines) >= replyCount*testValueBytes })
	return socket
}

// countRepliesBefore returns the first line that is no reply.
func (r *rawSocket) countRepliesBefore() (replyCount int, next protocol.Response) {
	for ; ; replyCount++ {
		response, err := r.receive()
		if require.NoError(r.t, err); response.Type != protocol.TypeReply {
			return replyCount, response
		}
	}
}

func TestUpdateOvertakesABacklogOfReplies(t *testing.T) {
	s := startServer(t, newStore())
	socket := queueReplies(s, 10)
	s.write("b", "1")
	s.waitForConnection(func(c *connection) bool { return c.firstDirty != nil })
	replyCount, update := socket.countRepliesBefore()
	require.EqualValues(t, 1, update.ID)
	require.Less(t, replyCount, 10)
}

func TestUpdateDoesNotOvertakeAChangeOfIdentity(t *testing.T) {
	s := startServer(t, newStore())
	socket := queueReplies(s, 10)
	socket.send(formatAuthenticate(signToken(t, "alice", time.Hour)))
	s.waitForConnection(func(c *connection) bool { return c.firstDirty != nil })
	_, next := socket.countRepliesBefore()
	require.Equal(t, protocol.TypeAuthenticated, next.Type)
}

func TestUpdateThatWaitsBehindOthersIsPrecededByAStaleNotice(t *testing.T) {
	t.Run("after its wait for the socket", func(t *testing.T) { testStaleNoticeOvertakesUpdates(t, 0) })
	t.Run("after the time that the scheduler left", func(t *testing.T) { testStaleNoticeOvertakesUpdates(t, time.Hour) })
}

func testStaleNoticeOvertakesUpdates(t *testing.T, unsentTimeout time.Duration) {
	const largeCount, claimID, currentID = 16, 100, 101
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Unsent = unsentTimeout })
	socket := s.dial()
	require.NoError(t, socket.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
	keys := map[int]string{claimID: "claim", currentID: "current"}
	for id := 1; id <= largeCount; id++ {
		keys[id] = "large"
	}
	for id, key := range keys {
		socket.send(formatSubscribe(id, "keys:get", key))
		socket.expect(protocol.TypeResult)
	}
	waitForLabel := func(id uint64, label kv.Timestamp) {
		s.waitForConnection(func(c *connection) bool { return c.subscriptions[id].latestLabel >= label })
	}
	large := s.write("large", formatLargeValue(0))
	for id := range uint64(largeCount) {
		waitForLabel(id+1, large)
	}
	s.waitForConnection(func(c *connection) bool { return c.isBlocked })
	s.write("claim", "1")
	socket.send(fmt.Sprintf(`{"type":"advance","id":%d,"timestamp":1}`, currentID))
	s.waitForConnection(func(c *connection) bool {
		return c.subscriptions[claimID].isDirty && c.subscriptions[currentID].isDirty
	})
	s.waitForConnection(func(c *connection) bool {
		c.nextStaleCheckTime = 0 // it is a fraction of unsentTimeout ahead
		return s.getTime() >= c.subscriptions[claimID].staleTime
	})

	var claimEvents []string
	resultsBeforeNotice := 0
	for !slices.Contains(claimEvents, protocol.TypeResult) {
		response, err := socket.receive()
		require.NoError(t, err)
		require.NotEqualValues(t, currentID, response.ID, "no label would end its staleness")
		if response.ID == claimID {
			claimEvents = append(claimEvents, response.Type)
		} else if response.Type == protocol.TypeResult && claimEvents == nil {
			resultsBeforeNotice++
		}
	}
	require.Equal(t, []string{protocol.TypeStale, protocol.TypeResult}, claimEvents)
	require.Less(t, resultsBeforeNotice, largeCount/2)
}

func TestKernelQueuesFewOldValuesForASlowReader(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial()
	require.NoError(t, socket.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	socket.send(formatSubscribe(1, "keys:get", "a"))
	socket.expect(protocol.TypeResult)
	for iteration := range 40 {
		commit := s.write("a", `"`+strings.Repeat(fmt.Sprint(iteration%10), 50_000)+`"`)
		s.waitForConnection(func(c *connection) bool { return c.isBlocked || c.subscriptions[1].sentLabel >= commit })
	}
	require.Less(t, testutil.ToFloat64(s.metrics.writtenBytes), 600e3)
}

func TestChangesOfIdentityInOneMessageShareTheirWork(t *testing.T) {
	const subscriptionCount, changeCount = 1000, 1000
	processorCount := runtime.GOMAXPROCS(1) // the size of the pool
	s := startServer(t, newStore())
	runtime.GOMAXPROCS(processorCount)
	socket := s.dial()
	for id := range subscriptionCount {
		socket.send(formatSubscribe(id+1, "keys:get", "a"))
		socket.expect(protocol.TypeResult)
	}
	startBytes := getAllocatedBytes()
	socket.send(slices.Repeat([]string{formatAuthenticate(testAdminToken), formatAuthenticate("")}, changeCount/2)...)
	for answerCount := 0; answerCount < changeCount; {
		response, err := socket.receive()
		if require.NoError(t, err); response.Type == protocol.TypeAuthenticated {
			answerCount++
		}
	}
	require.Less(t, getAllocatedBytes()-startBytes, subscriptionCount*changeCount*100, "each change allocates for each subscription")
	commit := s.write("a", "1")
	s.waitForConnection(func(c *connection) bool { return c.subscriptions[subscriptionCount].latestLabel >= commit })
}

func TestTokenRefreshesDoNotPostponeStale(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Identity = defaultTimeouts.Identity })
	socket := s.dial()
	socket.send(formatSubscribe(1, "users:getSubject", "a"))
	socket.expect(protocol.TypeResult)
	defer s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})()
	// Each identity needs a run of its own, and is replaced before that counts as late.
	for iteration := 0; ; iteration++ {
		require.Less(t, iteration, 100, "no stale line")
		socket.send(formatAuthenticate(signToken(t, fmt.Sprint("user-", iteration), time.Hour)))
		response, err := socket.receive()
		if require.NoError(t, err); response.Type == protocol.TypeStale {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAdvanceWaitsForATimestampThatIsNotIssuedYet(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	awaited := socket.expect(protocol.TypeResult).Timestamp + 500_000
	socket.send(fmt.Sprintf(`{"type":"advance","id":1,"timestamp":%d}`, awaited))
	for label := kv.Timestamp(0); label < awaited; {
		label = socket.expect(protocol.TypeUnchanged).Timestamp
	}
}
