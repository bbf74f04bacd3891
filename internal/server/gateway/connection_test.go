package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/scheduler"
)

func formatLongValue(suffix string) string { return `"` + strings.Repeat("row ", 100) + suffix + `"` }

func formatMutation(id int, key string) string {
	return fmt.Sprintf(`{"type":"mutation","id":%d,"function":"keys:increment","args":{"key":%q},"requestId":"%s"}`, id, key, uuid.Must(uuid.NewV7()))
}

func TestSubscriptionGetsFullThenDeltaThenUnchanged(t *testing.T) {
	s := startServer(t, newStore())
	s.write("a", formatLongValue("1"))
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	require.Equal(t, formatLongValue("1"), string(socket.expect(protocol.TypeResult).Value))

	commit := s.write("a", formatLongValue("2"))
	delta := socket.expect(protocol.TypeDelta)
	require.Equal(t, `[401,1,"2"]`, string(delta.Splices))
	require.GreaterOrEqual(t, delta.Timestamp, commit)

	commit = s.write("a", formatLongValue("2"))
	require.GreaterOrEqual(t, socket.expect(protocol.TypeUnchanged).Timestamp, commit)

	commit = s.write("a", `"throw"`)
	thrown := socket.expectError(errorcode.FunctionError, "thrown")
	require.GreaterOrEqual(t, thrown.Timestamp, commit)
	require.Equal(t, "7", string(thrown.Error.Data))
	require.Empty(t, thrown.Error.Detail)

	s.write("a", formatLongValue("2"))
	socket.expect(protocol.TypeResult)

	socket.send(`{"type":"unsubscribe","id":1}`)
	s.waitForUsage(usage{resourceConnections: 1})
}

func TestValueWithWhiteSpaceOrInvalidUTF8StaysOneLine(t *testing.T) {
	s := startServer(t, newStore())
	s.write("a", "[\n\t\"\xff\"\r\n]")
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	require.Equal(t, "[\"\uFFFD\"]", string(socket.expect(protocol.TypeResult).Value))
}

func TestResume(t *testing.T) {
	store := newStore()
	first := startServer(t, store)
	first.write("a", "1")
	socket := first.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	label, hash := socket.expect(protocol.TypeResult).Timestamp, protocol.HashValue([]byte("1"))

	second := startServer(t, store)
	resume := func(timestamp uint64, hash string) *rawSocket {
		socket := second.dial()
		socket.send(fmt.Sprintf(`{"type":"subscribe","id":1,"function":"keys:get","args":{"key":"a"},"resume":{"timestamp":%d,"hash":%q}}`, timestamp, hash))
		return socket
	}
	require.Greater(t, resume(label, hash).expect(protocol.TypeUnchanged).Timestamp, label)
	require.Greater(t, resume(1, hash).expect(protocol.TypeUnchanged).Timestamp, label, "a token older than any version")
	for _, otherHash := range []string{"", "damaged", hash[1:], protocol.HashValue([]byte("2"))} {
		response := resume(label, otherHash).expect(protocol.TypeResult)
		require.Equal(t, "1", string(response.Value))
		require.Greater(t, response.Timestamp, label)
	}
	require.True(t, resume(protocol.MaxInteger, hash).expectError(errorcode.InvalidRequest, "resume timestamp").IsEnded)

	// The second server's feed is behind the label that the client already holds.
	store.PauseFeed()
	commit := first.write("a", "2")
	lagging := resume(commit, protocol.HashValue([]byte("2")))
	time.AfterFunc(50*time.Millisecond, store.ResumeFeed)
	require.Greater(t, lagging.expect(protocol.TypeUnchanged).Timestamp, commit)
}

func TestOnlyASubscriptionWithALabelIsResumed(t *testing.T) {
	for _, resume := range []*protocol.Resume{nil, {Timestamp: 1}} {
		s := subscription{slot: newSlot(resume), memory: &budget.Account{}}
		s.memory.Open(budget.New(budget.MinLimitBytes), budget.CallerKey{})
		s.rebind(nil, auth.Principal{})
		request := s.binding.newRequest(protocol.Call{}, auth.Principal{})
		require.Equal(t, resume != nil, request.IsResumed)
		require.Same(t, s.memory.GetFlow(), request.Flow)
	}
}

func TestAdvanceIncludesACommitThatTheQueryDidNotRead(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Tick = time.Hour })
	connection := newClient(t, client.Options{URLs: []string{s.url}})
	log := subscribe(t, connection, "keys:get", "a")
	log.expect(client.Changed, "null")
	result, err := connection.Mutate(t.Context(), "keys:increment", keyArguments{"b"})
	require.NoError(t, err)
	require.NoError(t, log.WaitForTimestamp(t.Context(), result.Timestamp))
	require.Len(t, log.updates, 1)
	require.GreaterOrEqual(t, log.expect(client.Unchanged, "null").Timestamp, result.Timestamp)
}

func TestStalledSpanIsReportedAndCatchesUp(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	connection := newClient(t, client.Options{URLs: []string{s.url}})
	resume := s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})
	stalled := subscribe(t, connection, "keys:get", "a")
	subscribe(t, connection, "keys:get", "b").expect(client.Changed, "null")
	stalled.expect(client.Stale, "")
	resume()
	stalled.waitForValue("null")
}

func TestMalformedCallIsRefusedAlone(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial()
	for _, test := range []struct {
		line    string
		code    errorcode.Code
		message string
	}{
		{`{"type":"subscribe","id":1}`, errorcode.InvalidRequest, "function is required"},
		{`{"type":"subscribe","function":5,"id":1}`, errorcode.InvalidRequest, "function must be a string"},
		{`{"type":"subscribe","arguments":{},"id":1}`, errorcode.InvalidRequest, `unknown field "arguments"`},
		{`{"type":"subscribe","id":1,"function":"keys:get","args":[]}`, errorcode.InvalidRequest, "args must be a JSON object"},
		{`{"type":"subscribe","id":1,"function":"keys:get","resume":{"timestamp":-1}}`, errorcode.InvalidRequest, "resume.timestamp must be a non-negative integer"},
		{`{"type":"subscribe","id":1,"function":"keys:missing"}`, errorcode.NotFound, "keys:missing"},
		{`{"type":"subscribe","id":1,"group":[]}`, errorcode.InvalidRequest, "group is empty"},
		{`{"type":"subscribe","id":1,"group":[{"function":"keys:get"},{"function":"keys:missing"}]}`, errorcode.NotFound, "keys:missing"},
		{`{"type":"subscribe","id":1,"group":[` + strings.Repeat("{},", scheduler.MaxGroupSize) + `{}]}`, errorcode.LimitExceeded, "the limit is 256"},
		{formatSubscribe(1, "keys:get", strings.Repeat("a", maxSubscriptionBytes)), errorcode.LimitExceeded, "65536"},
		{formatSubscribe(1, strings.Repeat("a", 257), ""), errorcode.LimitExceeded, "function has 257 bytes; the limit is 256"},
		{"{\"type\":\"query\",\"id\":1,\"function\":\"keys:get\",\"args\":{\"key\":\"\xff\"}}", errorcode.InvalidRequest, "UTF-8"},
		{`{"args":{"key":"\ud83d"},"type":"query","id":1}`, errorcode.InvalidRequest, "args.key is not valid JSON: invalid surrogate"},
		{`{"type":"query","id":1,"args":` + strings.Repeat("[", 20_000), errorcode.InvalidRequest, "max depth"},
		{`{"type":"query","id":1,"function":"a:b","function":"c:d"}`, errorcode.InvalidRequest, "duplicate"},
		{`{"type":"mutation","id":1,"function":"keys:increment"}`, errorcode.InvalidRequest, "requestId must be a UUIDv7"},
		{`{"type":"mutation","id":1,"function":"keys:increment","home":2}`, errorcode.InvalidRequest, `unknown field "home"`},
	} {
		socket.send(test.line)
		response := socket.expectError(test.code, test.message)
		require.Equal(t, uint64(1), response.ID)
		require.Equal(t, strings.Contains(test.line, "subscribe"), response.IsEnded)
	}
	s.waitForUsage(usage{resourceConnections: 1})
}

func TestMalformedLineClosesTheConnectionAndSkipsLaterLines(t *testing.T) {
	s := startServer(t, newStore())
	for _, test := range []struct {
		line    string
		code    errorcode.Code
		message string
	}{
		{`{"type":`, errorcode.InvalidRequest, "not valid JSON"},
		{`[]`, errorcode.InvalidRequest, "the request must be an object"},
		{`{"type":"ping"} x`, errorcode.InvalidRequest, "after top-level value"},
		{`{"type":"shout"}`, errorcode.InvalidRequest, `got "shout"`},
		{`{"type":"query","id":"1"}`, errorcode.InvalidRequest, "id must be a non-negative integer"},
		{`{"type":"query","id":9007199254740992}`, errorcode.InvalidRequest, "id must be an integer from 1"},
		{`{"type":"authenticate","token":"invalid"}`, errorcode.Unauthenticated, "malformed"},
		{strings.Repeat(" ", protocol.MaxRequestBytes), errorcode.LimitExceeded, "16777216 bytes"},
	} {
		socket := s.dial()
		socket.send(test.line, formatMutation(1, "a"))
		require.Zero(t, socket.expectError(test.code, test.message).ID)
		if test.code == errorcode.LimitExceeded {
			socket.expectClose(ws.StatusMessageTooBig)
		} else {
			socket.expectClose(ws.StatusPolicyViolation)
		}
		require.NoError(t, socket.Close())
	}
	s.waitForUsage(usage{})
	require.Equal(t, "null", string(s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get","args":{"key":"a"}}`).Value))
}

func TestDuplicateSubscriptionIDClosesTheConnection(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	socket.expect(protocol.TypeResult)
	socket.send(formatSubscribe(1, "keys:get", "b"))
	socket.expectError(errorcode.InvalidRequest, "id 1")
	socket.expectClose(ws.StatusPolicyViolation)
}

func formatAuthenticate(token string) string {
	return fmt.Sprintf(`{"type":"authenticate","token":%q}`, token)
}

func TestNoResultCrossesAChangeOfIdentity(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial().skipStaleNotices()
	socket.send(formatSubscribe(1, "users:getSubject", "a"))
	var lastLabel uint64
	var value []byte
	for iteration := range 50 {
		subject := fmt.Sprint("user-", iteration%3)
		s.write("a", fmt.Sprint(iteration)) // a push for the previous identity races with the change
		socket.send(formatAuthenticate(signToken(t, subject, time.Hour)))
		for isAuthenticated, isCurrent := false, false; !isCurrent; {
			response, err := socket.receive()
			require.NoError(t, err)
			if response.Type == protocol.TypeAuthenticated {
				isAuthenticated = true
				continue
			}
			require.Greater(t, response.Timestamp, lastLabel)
			if lastLabel = response.Timestamp; response.Splices != nil {
				value, err = protocol.ApplyDelta(nil, value, response.Splices)
				require.NoError(t, err)
			} else if response.Value != nil {
				value = response.Value
			}
			if isCurrent = isAuthenticated; isCurrent {
				require.Equal(t, fmt.Sprintf(`[%q,"%d"]`, subject, iteration), string(value))
			}
		}
	}
}

func TestExpiredTokenEndsTheConnection(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	socket := s.dial()
	socket.send(formatAuthenticate(signToken(t, "alice", 2*time.Second)), formatSubscribe(1, "keys:get", "a"))
	require.InDelta(t, 1000, socket.expect(protocol.TypeAuthenticated).ExpiresInMillis, 1000)
	socket.expect(protocol.TypeResult)
	socket.expectError(errorcode.Unauthenticated, "expired")
	socket.expectClose(ws.StatusPolicyViolation)
	s.waitForUsage(usage{})
}

func TestQuotas(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.limits.quotas.connection[resourceSubscriptions] = 2
		g.limits.quotas.identity[resourceSubscriptions] = 3
		g.limits.quotas.identity[resourceConnections] = 2
	})
	dialAs := func(subject string) *rawSocket {
		socket := s.dial()
		socket.send(formatAuthenticate(signToken(t, subject, time.Hour)))
		return socket
	}
	first, second, other := dialAs("alice"), dialAs("alice"), dialAs("bob")
	for id, socket := range []*rawSocket{first, second, other} {
		socket.expect(protocol.TypeAuthenticated)
		socket.send(formatSubscribe(id+1, "keys:get", "a"))
		socket.expect(protocol.TypeResult)
	}
	first.send(formatSubscribe(4, "keys:get", "a"))
	first.expect(protocol.TypeResult)
	first.send(formatSubscribe(5, "keys:get", "a"))
	first.expectError(errorcode.LimitExceeded, "this connection has reached its limit of 2 subscriptions")
	second.send(formatSubscribe(6, "keys:get", "a"))
	refusal := second.expectError(errorcode.Overloaded, "this identity has reached its limit of 3 subscriptions").Error
	require.True(t, refusal.IsRetryable)
	require.Positive(t, refusal.RetryAfterMillis)
	dialAs("alice").expectError(errorcode.Overloaded, "limit of 2 connections")
	other.send(formatSubscribe(7, "keys:get", "a"))
	other.expect(protocol.TypeResult)

	require.NoError(t, first.Close())
	waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceSubscriptions] == 3 })
	second.send(formatSubscribe(6, "keys:get", "a"))
	second.expect(protocol.TypeResult)
}

// formatLargeValue returns 256 KiB that have no delta from the value of another iteration.
func formatLargeValue(iteration int) string {
	return `"` + strings.Repeat(fmt.Sprintf("%08d", iteration), 32<<10) + `"`
}

func enableTLS(g *Gateway) {
	source := httptest.NewUnstartedServer(nil)
	source.StartTLS()
	source.Close()
	g.config.TLSConfig = source.TLS
}

// fillSocket writes more than a socket's buffers hold, while a healthy client gets every value.
func fillSocket(t *testing.T, s *testServer, iterationCount int) {
	healthy := s.dial().skipStaleNotices()
	healthy.send(formatSubscribe(1, "keys:getLength", "a"))
	healthy.expect(protocol.TypeResult)
	for iteration := range iterationCount {
		commit := s.write("a", formatLargeValue(iteration))
		response, err := healthy.receive()
		require.NoError(t, err)
		require.GreaterOrEqual(t, response.Timestamp, commit)
	}
	require.NoError(t, healthy.Close())
}

func TestSlowReaderSkipsToTheNewestValue(t *testing.T) {
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		const iterationCount = 100
		startTime := time.Now() // the server may date a change earlier than its commit, but not before its own start
		s := startServer(t, newStore(), adjust)
		slow := s.dial()
		slow.send(formatSubscribe(1, "keys:get", "a"))
		slow.expect(protocol.TypeResult)
		fillSocket(t, s, iterationCount)
		resultCount := 0
		for value := ""; value != formatLargeValue(iterationCount-1); {
			response, err := slow.receive()
			if require.NoError(t, err); response.Type == protocol.TypeStale {
				require.Greater(t, time.Since(startTime), 1400*time.Millisecond, "a stale notice before any update could be late")
				continue
			}
			require.Equal(t, protocol.TypeResult, response.Type)
			value, resultCount = string(response.Value), resultCount+1
		}
		require.Less(t, resultCount, iterationCount/2)
	})
}

func TestClientThatStopsReadingIsDropped(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Write = 100 * time.Millisecond })
	s.dial().send(formatSubscribe(1, "keys:get", "a"))
	fillSocket(t, s, 100)
	s.waitForUsage(usage{})
	require.Equal(t, 1, s.countDisconnections("slow_reader"))
}

func TestSilentClientIsDroppedAndAnIdleOneIsKept(t *testing.T) {
	runOnVirtualTime(t, func(t *testing.T, s *testServer) {
		idle := subscribe(t, newClient(t, client.Options{URLs: []string{s.url}, Dial: s.dialNetwork}), "keys:get", "")
		idle.expect(client.Changed, "null")
		s.dial().send(formatSubscribe(1, "keys:get", "a")) // it never reads, so it answers no ping
		time.Sleep(s.timeouts.Silence - time.Second)
		require.Zero(t, s.countDisconnections("silent"))
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, s.countDisconnections("silent"))
		s.waitForUsage(usage{resourceConnections: 1, resourceSubscriptions: 1})
		s.write("", "1")
		idle.expect(client.Changed, "1")
	})
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add([]byte(`{"type":"subscribe","id":1,"group":[{"function":"a:b","args":{}}],"resume":{"timestamp":1}}`))
	f.Add([]byte(`{"type":"mutation","id":1,"function":"a:b","args":null,"sequence":2}`))
	var memory budget.Account
	memory.Open(budget.New(budget.MinLimitBytes), budget.CallerKey{})
	f.Fuzz(func(t *testing.T, line []byte) {
		request, failure := decodeRequest(&memory, new(budget.Charge), line)
		if failure == nil {
			_, failure = newSubscription(request)
		}
		if failure != nil {
			require.Less(t, len(failure.Message), 1000)
			require.Contains(t, statusByCode, failure.Code)
		}
	})
}

func TestLowPriorityQueueDeliversToEverySubscriberOnce(t *testing.T) {
	checkFanOut(t, startServer(t, newStore()), 4, maxPromptPushCount/3)
}

// checkFanOut requires that two changes reach every subscription.
func checkFanOut(t *testing.T, s *testServer, socketCount, subscriptionsPerSocket int) {
	sockets := make([]*rawSocket, socketCount)
	for index := range sockets {
		sockets[index] = s.dial()
		for id := range subscriptionsPerSocket {
			sockets[index].send(formatSubscribe(id+1, "keys:get", "a"))
			sockets[index].expect(protocol.TypeResult)
		}
	}
	for _, value := range []string{"1", "2"} {
		s.write("a", value)
		for _, socket := range sockets {
			updatedIDs := map[uint64]bool{}
			for range subscriptionsPerSocket {
				response := socket.expect(protocol.TypeResult)
				require.Equal(t, value, string(response.Value))
				updatedIDs[response.ID] = true
			}
			require.Len(t, updatedIDs, subscriptionsPerSocket)
		}
	}
}
