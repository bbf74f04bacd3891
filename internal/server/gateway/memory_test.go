package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
)

// The tests of this file measure the process's heap, so none is parallel.
const (
	testBudgetBytes = 32 << 20 // a connection gets 8 MiB
	testValueBytes  = 256 << 10
)

// startSmallServer has a value of testValueBytes at the key "a".
func startSmallServer(t *testing.T) *testServer {
	s := startServer(t, newStore(), func(g *Gateway) { g.config.Memory = budget.New(testBudgetBytes) })
	s.write("a", formatLargeValue(0))
	return s
}

// formatCopy returns the fields of a call whose result is a copy of the key "a", shared by the calls of
// the same variant.
func formatCopy(variant int) string {
	return fmt.Sprintf(`"function":"keys:copy","args":{"key":"a","variant":%d}`, variant)
}

func formatCopySubscribe(id, variant int) string {
	return fmt.Sprintf(`{"type":"subscribe","id":%d,%s}`, id, formatCopy(variant))
}

func formatGroup(members ...string) string {
	return fmt.Sprintf(`{"type":"subscribe","id":1,"group":[{%s}]}`, strings.Join(members, "},{"))
}

func formatCopies(firstVariant, count int) (members []string) {
	for index := range count {
		members = append(members, formatCopy(firstVariant+index))
	}
	return members
}

// subscribeUntilRefused opens subscriptions with distinct results.
func (r *rawSocket) subscribeUntilRefused(firstVariant int) (openCount int, refusal *protocol.Error) {
	for ; openCount < 2*testBudgetBytes/testValueBytes; openCount++ {
		r.send(formatCopySubscribe(openCount+1, firstVariant+openCount))
		response, err := r.receive()
		require.NoError(r.t, err)
		if response.Error != nil {
			require.True(r.t, response.IsEnded)
			return openCount, response.Error
		}
	}
	require.FailNow(r.t, "no subscription was refused")
	return 0, nil
}

func (s *testServer) waitForMemoryBelow(byteCount int) {
	s.t.Helper()
	waitUntil(s.t, func() bool { return s.config.Memory.GetUsedBytes() < byteCount })
}

func getAllocatedBytes() int {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.TotalAlloc)
}

func TestArgumentsAreRefusedByTheirParsedSizeBeforeParsing(t *testing.T) {
	s := startSmallServer(t)
	socket := s.dial()
	objects := `"args":{"rows":[` + strings.Repeat(`{"a":0},`, 1<<16) + `{}]}` // 512 KiB, and 25 MiB as maps
	text := `"args":{"padding":"` + strings.Repeat(`{a:0},[]`, 1<<16) + `"}`
	startBytes := getAllocatedBytes()
	reply := s.sendHTTP(http.MethodPost, "/v1/mutation", `{"function":"keys:missing",`+objects+`}`)
	require.Equal(t, http.StatusRequestEntityTooLarge, reply.status)
	require.Contains(t, reply.Error.Message, "the limit of a connection is 8.0 MiB")
	socket.send(`{` + objects + `,"type":"query","function":"keys:get","id":7}`)
	require.EqualValues(t, 7, socket.expectError(errorcode.LimitExceeded, "MiB of memory").ID)
	socket.send(`{"type":"subscribe","id":8,"group":[` + strings.Repeat("{},", 1<<17) + `{}]}`)
	require.True(t, socket.expectError(errorcode.LimitExceeded, "MiB of memory").IsEnded)
	require.Less(t, getAllocatedBytes()-startBytes, 20<<20)

	require.Equal(t, http.StatusOK, s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get",`+text+`}`).status)
	socket.send(`{"type":"query","function":"keys:get","id":9,` + text + `}`)
	socket.expectReply(9, "null")
}

func TestLineRefusedBeforeDecodingAbortsItsSequence(t *testing.T) {
	s := startSmallServer(t)
	socket, resume := s.dial(), s.stallKeyA()
	pad := func(line string) string {
		return strings.Replace(line, `{"key"`, `{"padding":"`+strings.Repeat("x", 1<<20)+`","key"`, 1)
	}
	lines := formatSequence(3)
	socket.send(pad(lines[0]))
	socket.send(pad(lines[1]), lines[2], formatAuthenticate(""))
	socket.expect(protocol.TypeAuthenticated)
	resume()
	socket.expectReply(1, "1")
	socket.expectError(errorcode.Overloaded, "limit of 8.0 MiB of memory")
	socket.expectError(errorcode.SequenceAborted, "")
}

func TestIncompleteRequestsShareTheirCallersMemory(t *testing.T) {
	s := startSmallServer(t)
	start := `{"function":"keys:get","args":{"padding":"` + strings.Repeat("x", 3<<20)
	holder := s.dial()
	require.NoError(t, ws.WriteFrame(holder, ws.MaskFrame(ws.NewFrame(ws.OpText, false, []byte(start)))))
	waitUntil(t, func() bool { return s.config.Memory.GetUsedBytes() > inputGrowthFactor*len(start) })
	other := s.dial()
	other.send(start)
	require.Zero(t, other.expectError(errorcode.Overloaded, "its share").ID)
	large := start[:1<<20] + `"}}`
	require.Contains(t, s.sendHTTP(http.MethodPost, "/v1/query", large).Error.Message, "its share")
	require.Equal(t, http.StatusOK, s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get"}`).status)
	require.NoError(t, holder.Close())
	s.waitForMemoryBelow(1 << 20)
	require.Equal(t, http.StatusOK, s.sendHTTP(http.MethodPost, "/v1/query", large).status)
}

func TestResultsCountTowardTheConnectionsLimit(t *testing.T) {
	s := startSmallServer(t)
	socket := s.dial().skipStaleNotices()
	openCount, refusal := socket.subscribeUntilRefused(0)
	require.Equal(t, errorcode.LimitExceeded, refusal.Code)
	require.InDelta(t, 30, openCount, 2)

	s.write("a", formatLargeValue(1))
	for range openCount {
		require.Equal(t, formatLargeValue(1), string(socket.expect(protocol.TypeResult).Value), "a full connection still gets its updates")
	}
	socket.send(`{"type":"unsubscribe","id":1}`, `{"type":"unsubscribe","id":2}`, formatCopySubscribe(1, 1000))
	socket.expect(protocol.TypeResult)
}

// dialFullConnection returns a connection whose subscriptions have reached its limit, and their number.
func (s *testServer) dialFullConnection() (socket *rawSocket, openCount int) {
	socket = s.dial().skipStaleNotices()
	openCount, refusal := socket.subscribeUntilRefused(0)
	require.Equal(s.t, errorcode.LimitExceeded, refusal.Code)
	return socket, openCount
}

func TestLargeCallFitsBesideLargeSubscriptions(t *testing.T) {
	s := startSmallServer(t)
	socket, openCount := s.dialFullConnection()
	start := `{"type":"query","function":"keys:get","id":1000,"args":{"padding":"` + strings.Repeat("x", testBudgetBytes/22)
	socket.send(start + `"}}`)
	socket.expectReply(1000, "null")

	require.NoError(t, ws.WriteFrame(socket, ws.MaskFrame(ws.NewFrame(ws.OpText, false, []byte(start)))))
	waitUntil(t, func() bool {
		return s.config.Memory.GetUsedBytes() > openCount*testValueBytes+inputGrowthFactor*len(start)
	})
	s.write("a", formatLargeValue(1))
	for range openCount {
		require.Equal(t, formatLargeValue(1), string(socket.expect(protocol.TypeResult).Value), "updates continue during the upload")
	}
	require.NoError(t, ws.WriteFrame(socket, ws.MaskFrame(ws.NewFrame(ws.OpContinuation, true, []byte(`"}}`)))))
	socket.expectReply(1000, "null")
}

func TestLargeReplyBesideLargeSubscriptionsIsSentOrRefusedForGood(t *testing.T) {
	s := startSmallServer(t)
	fitting := `"` + strings.Repeat("x", testBudgetBytes/10) + `"`
	s.write("b", fitting)
	s.write("c", `"`+strings.Repeat("x", testBudgetBytes/7)+`"`)
	socket, _ := s.dialFullConnection()
	socket.send(`{"type":"query","function":"keys:get","id":1000,"args":{"key":"b"}}`)
	require.Len(t, socket.expect(protocol.TypeReply).Value, len(fitting))
	socket.send(`{"type":"query","function":"keys:get","id":1001,"args":{"key":"c"}}`)
	require.EqualValues(t, 1001, socket.expectError(errorcode.LimitExceeded, "the subscriptions of its connection").ID)
}

func TestOneCallerLeavesMemoryForTheOthers(t *testing.T) {
	for name, token := range map[string]string{"anonymous": "", "identified": signToken(t, "alice", time.Hour)} {
		t.Run(name, func(t *testing.T) {
			s := startSmallServer(t)
			startBytes := getLiveBytes()
			dialAs := func(token string) *rawSocket {
				socket := s.dial().skipStaleNotices()
				socket.send(formatAuthenticate(token))
				socket.expect(protocol.TypeAuthenticated)
				return socket
			}
			var refusal *protocol.Error
			for index := range 20 {
				_, refusal = dialAs(token).subscribeUntilRefused(1000 * index)
			}
			require.Equal(t, errorcode.Overloaded, refusal.Code)
			require.Less(t, s.config.Memory.GetUsedBytes(), testBudgetBytes/2)
			require.Less(t, getLiveBytes()-startBytes, float64(testBudgetBytes*3/4)) // the sockets of the test keep their last messages

			openCount, _ := dialAs(signToken(t, "bob", time.Hour)).subscribeUntilRefused(-1000)
			require.Greater(t, openCount, 15)
		})
	}
}

func TestSharedResultIsChargedOnceAndUntilItsLastSubscriberLeaves(t *testing.T) {
	s := startSmallServer(t)
	sockets := make([]*rawSocket, 2*testBudgetBytes/testValueBytes)
	for index := range sockets {
		sockets[index] = s.dial()
		sockets[index].send(formatCopySubscribe(1, 0))
		sockets[index].expect(protocol.TypeResult)
	}
	s.waitForMemoryBelow(2 << 20)
	for _, socket := range sockets[:len(sockets)-1] {
		require.NoError(t, socket.Close())
	}
	s.waitForUsage(usage{resourceConnections: 1, resourceSubscriptions: 1})
	require.Greater(t, s.config.Memory.GetUsedBytes(), testValueBytes)
}

func TestGroupIsRefusedBeforeItsValueIsJoined(t *testing.T) {
	s := startSmallServer(t)
	socket, startBytes := s.dial(), getAllocatedBytes()
	for _, memberCount := range []int{256, 25} { // the members of the second fit, but not also its value
		socket.send(formatGroup(slices.Repeat([]string{formatCopy(0)}, memberCount)...))
		require.True(t, socket.expectError(errorcode.LimitExceeded, "of memory").IsEnded)
	}
	require.Less(t, getAllocatedBytes()-startBytes, 20*testValueBytes)
	socket.send(formatGroup(formatCopies(0, 10)...))
	require.Greater(t, len(socket.expect(protocol.TypeResult).Value), 10*testValueBytes)
}

func TestGroupThatNeverDeliversIsChargedForItsMembers(t *testing.T) {
	socket := startSmallServer(t).dial()
	socket.send(formatGroup(append(formatCopies(0, 100), `"function":"keys:fail"`)...))
	response := socket.expect(protocol.TypeError)
	for !response.IsEnded {
		response = socket.expect(protocol.TypeError)
	}
	require.Equal(t, errorcode.LimitExceeded, response.Error.Code)
}

func TestReadSetIsChargedAsItGrows(t *testing.T) {
	s := startSmallServer(t)
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:getMany", "count"))
	socket.expect(protocol.TypeResult)
	s.write("count", "500")
	socket.expect(protocol.TypeUnchanged)
	require.Greater(t, s.config.Memory.GetUsedBytes(), 500*1000)
}

// A query lists closed subscriptions until they outnumber its open ones.
func TestClosedSubscriptionsOfASharedQueryRetainNothing(t *testing.T) {
	const iterationCount = 30
	s := startSmallServer(t)
	socket := s.dial().skipStaleNotices()
	for id := range 3 * iterationCount {
		socket.send(formatSubscribe(id+2, "keys:get", "b"))
		socket.expect(protocol.TypeResult)
	}
	padded := `"function":"keys:get","args":{"key":"c","padding":"` + strings.Repeat("x", 60<<10) + `"}`
	startBytes := getLiveBytes()
	for iteration := range iterationCount {
		socket.send(formatGroup(`"function":"keys:get","args":{"key":"b"}`, formatCopy(iteration), padded, padded, padded))
		socket.expect(protocol.TypeResult)
		socket.send(`{"type":"unsubscribe","id":1}`)
	}
	waitUntil(t, func() bool { return getLiveBytes()-startBytes < 2<<20 })
}

func TestHTTPResultsAreCharged(t *testing.T) {
	s := startSmallServer(t)
	path := "/v1/subscribe?function=keys:copy&args=" + url.QueryEscape(`{"key":"a"}`)
	s.write("a", "1")
	readEvent := s.openEventsAt(path)
	readEvent()
	s.write("a", `"`+strings.Repeat("x", 9<<20)+`"`)
	last := readEvent()
	require.True(t, last.IsEnded)
	require.Contains(t, last.Error.Message, "of memory")
	// A heartbeat before the result would start the stream, and the refusal would be an event.
	require.Contains(t, s.sendHTTP(http.MethodGet, path+"&maxStalenessMs=120000", "").Error.Message, "of memory")
	require.Contains(t, s.sendHTTP(http.MethodPost, "/v1/query", "{"+formatCopy(0)+"}").Error.Message, "of memory")
}

func TestAnonymousCallersAreNamedByTheirNetwork(t *testing.T) {
	getKey := func(address string) budget.CallerKey { return getCallerKey(auth.Principal{}, address) }
	require.Equal(t, getKey("192.0.2.1:1"), getKey("192.0.2.1:2"))
	require.NotEqual(t, getKey("192.0.2.1:1"), getKey("192.0.2.2:1"))
	require.Equal(t, getKey("[2001:db8::1]:1"), getKey("[2001:db8::2]:1"))
	require.NotEqual(t, getKey("[2001:db8::1]:1"), getKey("[2001:db8:0:1::1]:1"))
}

func TestEventStreamIsChargedForItsHeader(t *testing.T) {
	const paddingBytes = 200 << 10
	s := startSmallServer(t)
	s.openEventsAt("/v1/subscribe?function=keys:get", "Cookie", strings.Repeat("x", paddingBytes))()
	require.Greater(t, s.config.Memory.GetUsedBytes(), paddingBytes)
}

// dialWithSubscriptions returns the flow of the new work of another anonymous connection, which has subscriptionCount open.
func (s *testServer) dialWithSubscriptions(subscriptionCount int) *batch.Flow {
	previous, socket := s.registry.listConnections(), s.dial()
	for id := 1; id <= subscriptionCount; id++ {
		socket.send(formatSubscribe(id, "keys:get", "a"))
		socket.expect(protocol.TypeResult)
	}
	added := slices.DeleteFunc(s.registry.listConnections(), func(c *connection) bool { return slices.Contains(previous, c) })
	require.Len(s.t, added, 1)
	return added[0].memory.GetFlow()
}

func TestAnonymousClientsOfOneAddressTakeTurnsWithinOneShare(t *testing.T) {
	s := startServer(t, newStore())
	first, second := s.dialWithSubscriptions(200), s.dialWithSubscriptions(200)
	require.NotSame(t, first, second, "the queries of one connection would wait behind all subscriptions of the other")
	require.NotNil(t, first.Parent)
	require.Same(t, first.Parent, second.Parent, "each connection would add a share of the processors")
}
