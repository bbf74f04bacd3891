package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// faultyNetwork dials connections whose incoming bytes a test can discard.
type faultyNetwork struct {
	current                    atomic.Pointer[faultyConn]
	dialCount, blackHoledCount atomic.Int32
}

func (n *faultyNetwork) blackHoleOpenConnections() { n.blackHoledCount.Store(n.dialCount.Load()) }

type faultyConn struct {
	net.Conn
	network *faultyNetwork
	number  int32
}

func (n *faultyNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	faulty := &faultyConn{conn, n, n.dialCount.Add(1)}
	n.current.Store(faulty)
	return faulty, nil
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || c.number > c.network.blackHoledCount.Load() {
			return count, err
		}
	}
}

func shortenHeartbeat(g *Gateway) { g.timeouts.Heartbeat = 400 * time.Millisecond }

func TestClientResumesOnAnotherServer(t *testing.T) {
	store := newStore()
	first, second := startServer(t, store), startServer(t, store)
	connected := make(chan string, 10)
	connection := newClient(t, client.Options{URLs: []string{first.url, second.url}, OnConnectionChange: func(serverURL string, err error) {
		if err == nil {
			connected <- serverURL
		}
	}})
	first.write("a", formatLongValue("1"))
	log := subscribe(t, connection, "keys:get", "a")
	log.expect(client.Changed, formatLongValue("1"))
	if receiveFrom(t, connected) == second.url {
		first, second = second, first
	}
	first.kill()
	log.expect(client.Stale, formatLongValue("1"))
	log.expect(client.Unchanged, formatLongValue("1"))
	second.write("a", formatLongValue("2"))
	log.expect(client.Changed, formatLongValue("2"))
}

func TestClientRetriesOnceAfterItsReplyIsBlackHoled(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore(), shortenHeartbeat)
	var network faultyNetwork
	connection := newClient(t, client.Options{URLs: []string{s.url}, Dial: network.dial})
	for expected := 1; expected <= 3; expected++ {
		result, err := connection.Mutate(t.Context(), "keys:increment", keyArguments{"a"})
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(expected), string(result.Value))
		network.blackHoleOpenConnections()
	}
}

func TestClientKeepsASlowServerThatSendsHeartbeats(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore(), shortenHeartbeat)
	var lossCount atomic.Int32
	connection := newClient(t, client.Options{URLs: []string{s.url}, OnConnectionChange: func(_ string, err error) {
		if err != nil {
			lossCount.Add(1)
		}
	}})
	time.AfterFunc(2*time.Second, s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")}))
	_, err := connection.Query(t.Context(), "keys:get", keyArguments{"a"})
	require.NoError(t, err)
	require.Zero(t, lossCount.Load())
}

func TestClientReportsAnUnknownOutcome(t *testing.T) {
	s := startServer(t, newStore(), shortenHeartbeat)
	var network faultyNetwork
	connection := newClient(t, client.Options{URLs: []string{s.url}, Dial: network.dial})
	_, err := connection.Query(t.Context(), "keys:get", nil)
	require.NoError(t, err)
	network.blackHoleOpenConnections()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = connection.Mutate(ctx, "keys:increment", keyArguments{"a"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, errorcode.OutcomeUnknown, failure.Code)

	result, err := connection.MutateWithRequestID(t.Context(), "keys:increment", keyArguments{"a"}, failure.RequestID)
	require.NoError(t, err)
	require.Equal(t, "1", string(result.Value))
}

// A request id is scoped to its caller, so the server would run the retry as a new request.
func TestClientDoesNotRetryAMutationAsAnotherUser(t *testing.T) {
	s := startServer(t, newStore(), shortenHeartbeat)
	var network faultyNetwork
	var callCount atomic.Int32
	connection := newClient(t, client.Options{URLs: []string{s.url}, Dial: network.dial, GetToken: func(context.Context) (string, error) {
		count := callCount.Add(1)
		return signToken(t, []string{"alice", "bob"}[count/3%2], time.Duration(count)*time.Hour), nil
	}})
	incrementWithoutReply := func() (client.Result, error) {
		_, err := connection.Query(t.Context(), "keys:get", nil)
		require.NoError(t, err)
		network.blackHoleOpenConnections()
		return connection.Mutate(t.Context(), "keys:increment", keyArguments{"a"})
	}
	result, err := incrementWithoutReply() // retried with another token of alice
	require.NoError(t, err)
	require.Equal(t, "1", string(result.Value))

	_, err = incrementWithoutReply()
	result, queryErr := connection.Query(t.Context(), "keys:get", keyArguments{"a"})
	require.NoError(t, queryErr)
	require.Equal(t, "2", string(result.Value))
	require.ErrorContains(t, err, string(errorcode.OutcomeUnknown))
}

func TestClientRetriesRefusalsUnlessToldNotTo(t *testing.T) {
	s := startServer(t, newStore())
	s.isOverloaded.Store(true)
	shedding := newClient(t, client.Options{URLs: []string{s.url}, ShouldRetry: func(string, *client.Error) bool { return false }})
	_, err := shedding.Mutate(t.Context(), "keys:increment", nil)
	require.ErrorContains(t, err, "overloaded")

	retrying := newClient(t, client.Options{URLs: []string{s.url}, OnRetry: func(string, *client.Error) { s.isOverloaded.Store(false) }})
	result, err := retrying.Mutate(t.Context(), "keys:increment", nil)
	require.NoError(t, err)
	require.Equal(t, "1", string(result.Value))
}

func TestClientResubscribesAfterARetryableRefusal(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.limits.quotas.server[resourceSubscriptions] = 1 })
	connection := newClient(t, client.Options{URLs: []string{s.url}})
	first, second := subscribe(t, connection, "keys:get", "a"), subscribe(t, connection, "keys:get", "b")
	first.expect(client.Changed, "null")
	require.Equal(t, errorcode.Overloaded, second.expect(client.Stale, "").Err.Code)
	first.Close()
	second.waitForValue("null")
	second.Close()
	require.Equal(t, errorcode.NotFound, subscribe(t, connection, "keys:missing", "").expect(client.Ended, "").Err.Code)
}

func TestClientSurvivesAFailingTokenCallback(t *testing.T) {
	s := startServer(t, newStore())
	var callCount atomic.Int32
	connection := newClient(t, client.Options{URLs: []string{s.url}, GetToken: func(context.Context) (string, error) {
		switch callCount.Add(1) {
		case 1:
			panic("no session")
		case 2:
			return "", errors.New("offline")
		case 3:
			return signToken(t, "alice", -time.Minute), nil // as after a suspend
		}
		return signToken(t, "alice", time.Hour), nil
	}})
	result, err := connection.Query(t.Context(), "users:getSubject", nil)
	require.NoError(t, err)
	require.Equal(t, `["alice","null"]`, string(result.Value))
}

func TestClientRefreshesItsTokenWithoutReconnecting(t *testing.T) {
	runOnVirtualTime(t, func(t *testing.T, s *testServer) {
		var callCount atomic.Int32
		connection := newClient(t, client.Options{URLs: []string{s.url}, Dial: s.dialNetwork, GetToken: func(context.Context) (string, error) {
			return signToken(t, "alice", time.Duration(callCount.Add(1))*2*time.Second), nil
		}})
		log := subscribe(t, connection, "users:getSubject", "a")
		log.expect(client.Changed, `["alice","null"]`)
		log.expect(client.Unchanged, `["alice","null"]`)
		require.EqualValues(t, 2, callCount.Load())
	})
}

func TestClientReconnectsWhileATokenRefreshHangs(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	var callCount atomic.Int32
	connection := newClient(t, client.Options{URLs: []string{s.url}, GetToken: func(context.Context) (string, error) {
		if callCount.Add(1) == 2 {
			<-t.Context().Done()
		}
		return signToken(t, "alice", 2*time.Second), nil
	}})
	log := subscribe(t, connection, "keys:get", "a")
	log.expect(client.Changed, "null")
	log.expect(client.Stale, "null")
	log.expect(client.Unchanged, "null")
}

func TestGroupMovesToOneLabelTogether(t *testing.T) {
	const commitCount = 300
	s := startServer(t, newStore())
	s.write("thrower", `"throw"`)
	connection := newClient(t, client.Options{URLs: []string{s.url}})
	values := make(chan json.RawMessage, 10*commitCount)
	_, err := connection.SubscribeGroup([]client.Query{
		{Function: "keys:get", Arguments: keyArguments{"a"}},
		{Function: "keys:get", Arguments: keyArguments{"b"}},
		{Function: "keys:get", Arguments: keyArguments{"thrower"}},
	}, func(update client.Update) { values <- update.Value })
	require.NoError(t, err)
	go func() {
		for count := 1; count <= commitCount; count++ {
			value := []byte(strconv.Itoa(count))
			s.store.Write(kv.Pair{Key: getStorageKey("a"), Value: value}, kv.Pair{Key: getStorageKey("b"), Value: value})
			time.Sleep(100 * time.Microsecond)
		}
	}()
	for isDone := false; !isDone; {
		var members []client.MemberResult
		require.NoError(t, json.Unmarshal(receiveFrom(t, values), &members))
		require.Equal(t, members[0], members[1])
		require.Equal(t, "thrown", members[2].Err.Message)
		isDone = string(members[0].Value) == strconv.Itoa(commitCount)
	}
}

// Every client increments its own key while its connection is cut repeatedly, and all follow one
// shared value.
func TestManyClientsStayExactAcrossReconnects(t *testing.T) {
	const clientCount, mutationCount = 40, 25
	store := newStore()
	first, second := startServer(t, store), startServer(t, store)
	var clients sync.WaitGroup
	logs := make([]*updateLog, clientCount)
	for index := range logs {
		var network faultyNetwork
		connection := newClient(t, client.Options{URLs: []string{first.url, second.url}, Dial: network.dial})
		logs[index] = subscribe(t, connection, "keys:get", "shared")
		clients.Go(func() {
			for count := 1; count <= mutationCount; count++ {
				if count%10 == 0 {
					time.AfterFunc(time.Duration(index)*10*time.Microsecond, func() { _ = network.current.Load().Close() })
				}
				result, err := connection.Mutate(t.Context(), "keys:increment", keyArguments{strconv.Itoa(index)})
				assert.NoError(t, err)
				assert.Equal(t, strconv.Itoa(count), string(result.Value))
			}
		})
	}
	var commits []kv.Timestamp
	for iteration := range 200 {
		commits = append(commits, first.write("shared", formatLongValue(fmt.Sprint(iteration))))
		time.Sleep(time.Millisecond)
	}
	clients.Wait()
	for _, log := range logs {
		for iteration := -1; iteration < len(commits)-1; {
			update := receiveFrom(t, log.updates)
			for iteration+1 < len(commits) && commits[iteration+1] <= update.Timestamp {
				iteration++
			}
			if iteration >= 0 {
				require.Equal(t, formatLongValue(fmt.Sprint(iteration)), string(update.Value))
			}
		}
	}
}

func TestShutdownMovesClientsToAnotherServer(t *testing.T) {
	const clientCount = 30
	store := newStore()
	first, second := startServer(t, store, func(g *Gateway) { g.timeouts.DrainGrace = testTimeout }), startServer(t, store)
	for range clientCount {
		subscribe(t, newClient(t, client.Options{URLs: []string{first.url, second.url}}), "keys:get", "a").expect(client.Changed, "null")
	}
	remaining := first.dial()
	var shutdown sync.WaitGroup
	shutdown.Go(func() { first.Shutdown(t.Context(), time.Second) })
	remaining.expect("drain")
	require.Equal(t, http.StatusServiceUnavailable, first.sendHTTP(http.MethodGet, "/readyz", "").status)
	require.Equal(t, http.StatusOK, first.sendHTTP(http.MethodGet, "/healthz", "").status)
	remaining.send(formatMutation(1, "a"))
	remaining.expect("reply")
	waitUntil(t, func() bool { return second.limits.getServerUsage()[resourceSubscriptions] == clientCount })
	require.NoError(t, remaining.Close())
	shutdown.Wait()
}

func TestClientsLeaveAnIsolatedServerWithARequestInFlight(t *testing.T) {
	isolated, healthy := startServer(t, newStore()), startServer(t, newStore())
	healthy.SetIsolated(true) // until the client has chosen the other
	connection := newClient(t, client.Options{URLs: []string{isolated.url, healthy.url}})
	defer isolated.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})()
	values := make(chan string, 1)
	connection.MutateAsync(t.Context(), "keys:increment", keyArguments{"a"}, func(result client.Result, _ error) { values <- string(result.Value) })
	waitUntil(t, func() bool { return isolated.limits.getServerUsage()[resourceRequests] == 1 })
	healthy.SetIsolated(false)
	isolated.SetIsolated(true)
	require.Equal(t, "1", receiveFrom(t, values))
	require.Equal(t, 1, isolated.limits.getServerUsage()[resourceRequests], "the client waited for the first attempt")
}

func TestIsolatedServerClosesOnlyWaitingConnectionsAtOnce(t *testing.T) {
	server := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Tick = time.Hour })
	defer server.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})()
	waiting, idle := server.dial(), server.dial()
	waiting.send(formatMutation(1, "a"))
	waitUntil(t, func() bool { return server.limits.getServerUsage()[resourceRequests] == 1 })
	server.SetIsolated(true)
	waiting.expectClose(ws.StatusGoingAway)
	idle.expect("drain")
}
