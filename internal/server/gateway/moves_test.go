package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/base/poller"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/membership"
)

func (s *testServer) countMoveRequests(reason string) int {
	return int(testutil.ToFloat64(s.metrics.moveRequests.WithLabelValues(reason)))
}

// dialCongested returns once the client's window is full, so that TCP acknowledges no ping.
func (s *testServer) dialCongested(token string) {
	socket := s.dial()
	socket.send(fmt.Sprintf(`{"type":"authenticate","token":%q}`, token))
	socket.expect(protocol.TypeAuthenticated)
	socket.send(formatSubscribe(1, "keys:get", "large"))
	waitUntil(s.t, func() bool {
		return !slices.ContainsFunc(s.registry.listConnections(), func(c *connection) bool { return !c.socket.hasBacklog() })
	})
}

func newStoreWithLargeValue() *kvtest.Store {
	store := newStore()
	store.Write(kv.Pair{Key: getStorageKey("large"), Value: []byte(`"` + strings.Repeat("x", 512<<10) + `"`)})
	return store
}

func TestServerWhosePingsAreNotAcknowledgedIsLate(t *testing.T) {
	t.Parallel()
	for name, getToken := range map[string]func(index int) string{
		"many users":  func(index int) string { return signToken(t, fmt.Sprint("user-", index), time.Hour) },
		"one user":    func(int) string { return signToken(t, "service", time.Hour) },
		"one address": func(int) string { return "" },
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := startLateServer(t, newStoreWithLargeValue())
			for index := range 4 * minPingedCount {
				s.dialCongested(getToken(index))
			}
			waitUntil(t, func() bool { return s.plan.Load().Delay >= membership.LateDelay })
		})
	}
}

// pingAll returns the log of one ping to each of clientCount clients, and the time of the last.
func (s *testServer) pingAll(clientCount int) (pings *pingLog, now time.Duration) {
	pings, now = new(pingLog), s.getTime()
	for range clientCount {
		now += membership.SampleInterval
		pings.add(s.pingClient(now))
	}
	return pings, now
}

func TestClientsWhoseProcessesAreStalledDoNotMakeAServerLate(t *testing.T) {
	s := startServer(t, newStore())
	for range 2 * minPingedCount {
		s.dial() // it reads nothing more, and so sends no pong
	}
	pings, now := s.pingAll(2 * minPingedCount)
	waitUntil(t, func() bool { return pings.measureDelay(now, 1) == 0 })
}

func TestCongestedSocketsOfOneCallerDoNotMakeAServerLate(t *testing.T) {
	s := startServer(t, newStoreWithLargeValue())
	for range 2 * minPingedCount {
		s.dialCongested("")
	}
	pings, now := s.pingAll(2 * minPingedCount)
	require.GreaterOrEqual(t, pings.measureDelay(now, s.config.Memory.CountCallers()), membership.LateDelay)
	other := s.dial() // a single other caller, which has not been pinged
	other.send(fmt.Sprintf(`{"type":"authenticate","token":%q}`, signToken(t, "other", time.Hour)))
	other.expect(protocol.TypeAuthenticated)
	require.Less(t, pings.measureDelay(now, s.config.Memory.CountCallers()), membership.LateDelay)
}

// openEventStream returns a stream that has had its first event.
func (s *testServer) openEventStream() *bufio.Reader {
	response, err := (&http.Client{Timeout: testTimeout}).Get(s.url + "/v1/subscribe?function=keys:get")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(s.t, http.StatusOK, response.StatusCode)
	return bufio.NewReader(response.Body)
}

// startLateServer returns a server whose delay the test sets. It keeps reading the leases of peers.
func startLateServer(t *testing.T, store *kvtest.Store, peers ...membership.Lease) (*testServer, *atomic.Int64) {
	delay := new(atomic.Int64)
	return startServer(t, store, func(g *Gateway) {
		g.config.MeasureDelays = func() Delays { return Delays{Feed: time.Duration(delay.Load())} }
		g.config.GetView = func() *membership.View { return &membership.View{Leases: peers, ReadTime: g.getTime()} }
	}), delay
}

func TestLateServerLosesItsClientsOnlyOnceAnotherIsBetter(t *testing.T) {
	store := newStore()
	other, otherDelay := startLateServer(t, store)
	late, ownDelay := startLateServer(t, store, membership.Lease{URL: other.url})
	late.write("a", "1")
	other.SetAccepting(false)
	var logs []*updateLog
	for range 5 {
		options := client.Options{URLs: []string{late.url, other.url}, MaxStaleness: time.Hour}
		logs = append(logs, subscribe(t, newClient(t, options), "keys:get", "a"))
		logs[len(logs)-1].waitForValue("1")
	}
	otherDelay.Store(int64(2 * time.Second))
	waitUntil(t, func() bool { return other.plan.Load().Delay == 2*time.Second && late.CountConnections() == len(logs) })
	other.SetAccepting(true)
	ownDelay.Store(int64(3 * time.Second))
	waitUntil(t, func() bool { return late.countMoveRequests("late") > 2*len(logs) })
	require.False(t, late.IsImpaired())

	otherDelay.Store(0)
	waitUntil(t, func() bool { return late.CountConnections() == 0 })
	require.True(t, late.IsImpaired())
	other.write("a", "2")
	for _, log := range logs {
		log.waitForValue("2")
	}
}

func TestServerInAMinorityIsLateAlthoughItsFeedIsCurrent(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.config.MeasureDelays = func() Delays { return Delays{IsInMinority: true} }
		g.config.GetView = func() *membership.View { return &membership.View{} }
	})
	waitUntil(t, func() bool { return s.plan.Load().Delay >= membership.LateDelay })
}

func TestMoveAndDrainNameTheAvailableServers(t *testing.T) {
	s, delay := startLateServer(t, newStore(), membership.Lease{URL: "http://a"}, membership.Lease{URL: "http://b", IsUnavailable: true})
	moved, drained := s.dial(), s.dial()
	delay.Store(int64(2 * time.Second))
	require.Equal(t, protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 200, ServerURLs: []string{"http://a"}}, moved.expect(protocol.TypeMove))
	s.SetAccepting(false)
	var line protocol.Response
	for line.Type != protocol.TypeDrain {
		var err error
		line, err = drained.receive()
		require.NoError(t, err)
	}
	require.Equal(t, []string{"http://a"}, line.ServerURLs)
}

func TestLateServerWithoutWebSocketsEndsItsEventStreams(t *testing.T) {
	s, delay := startLateServer(t, newStore(), membership.Lease{})
	stream := s.openEventStream()
	delay.Store(int64(membership.MaxDelay))
	events, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(events), "\n\nretry: 250\n\n"), "%s", events)
}

func TestClientsWithLongLeasesGetNoPingsOfTheLink(t *testing.T) {
	s := startServer(t, newStore())
	for range 2 * minPingedCount {
		newClient(t, client.Options{URLs: []string{s.url}, MaxStaleness: time.Minute})
	}
	waitUntil(t, func() bool { return s.registry.countConnections() == 2*minPingedCount })
	require.Nil(t, s.pingClient(s.getTime()).connection)
}

func TestHeartbeatIntervalAppliesOnlyWithoutALease(t *testing.T) {
	g := &Gateway{config: Config{HeartbeatInterval: 5 * time.Minute}, timeouts: defaultTimeouts}
	require.Equal(t, 5*time.Minute, g.getHeartbeatInterval(&lease{}))
	require.Equal(t, 800*time.Millisecond, g.getHeartbeatInterval(&lease{maxStaleness: 2 * time.Second}))
}

func TestFailingServerRetainsTheSocketsOfLeavingAndRefusedClientsUntilItRecovers(t *testing.T) {
	s := startServer(t, newStore())
	countRetained := func() int {
		s.retained.mutex.Lock()
		defer s.retained.mutex.Unlock()
		return s.retained.sockets.GetLength()
	}
	leaving := newClient(t, client.Options{URLs: []string{s.url}, MaxStaleness: time.Hour})
	subscribe(t, leaving, "keys:get", "a").waitForValue("null")
	s.plan.Store(&membership.Plan{MaxTargetDelay: time.Second})
	leaving.Close()
	waitUntil(t, func() bool { return countRetained() == 1 && s.CountConnections() == 0 })

	s.SetIsolated(true)
	s.plan.Store(&membership.Plan{})
	_, _, _, err := ws.Dial(t.Context(), strings.Replace(s.url, "http", "ws", 1)+protocol.SyncPath)
	require.Equal(t, ws.StatusError(http.StatusServiceUnavailable), err)
	waitUntil(t, func() bool { return countRetained() == 2 })
	s.SetIsolated(false)
	waitUntil(t, func() bool { return len(s.descriptors.semaphore) <= 1 }) // a pending Accept holds one
}

func TestIsolatedServerDrainsNoClientWhileTheyFollowMoves(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial()
	s.plan.Store(&membership.Plan{IsShedding: true})
	s.SetIsolated(true)
	s.registry.listConnections()[0].checkLiveness(s.getTime(), 0, time.Now())
	socket.send(`{"type":"authenticate","token":""}`)
	socket.expect(protocol.TypeAuthenticated)
	s.plan.Store(&membership.Plan{})
	socket.expect(protocol.TypeDrain)
}

func TestHangUpOfAnEarlierSocketWithTheSameDescriptorIsNoDeparture(t *testing.T) {
	batches := make(chan []poller.Event)
	defer close(batches)
	s := startServer(t, newStore(), func(g *Gateway) {
		g.sockets.waitForEvents = func(sockets *poller.Poller, events []poller.Event) ([]poller.Event, error) {
			if batch, isOpen := <-batches; isOpen {
				return batch, nil
			}
			return sockets.Wait(events)
		}
	})
	s.dial()
	hangUp := []poller.Event{{Descriptor: s.registry.listConnections()[0].socket.descriptor, IsHungUp: true}}
	batches <- hangUp // its collection began before the dial
	batches <- nil    // the previous batch has now been handled
	require.Len(t, s.registry.pickForMove(1, time.Hour), 1)
	batches <- hangUp
	batches <- nil
	require.Empty(t, s.registry.pickForMove(1, 2*time.Hour))
}

func TestNoClientIsAskedToMoveTwiceBeforeAllHaveBeenAsked(t *testing.T) {
	const clientCount = 20
	r := registry{connections: map[*connection]struct{}{}}
	for range clientCount {
		r.connections[new(connection)] = struct{}{}
	}
	r.pickForMove(clientCount/2, time.Hour)
	r.pickForMove(clientCount/2, time.Hour+moveInterval)
	for c := range r.connections {
		require.NotZero(t, c.moveTime.Load())
	}
	require.Len(t, r.pickForMove(clientCount, time.Hour+moveInterval), clientCount/2)
}

func TestFailingServerFailsItsHealthCheckWithoutWaitingForStorage(t *testing.T) {
	var checkCount atomic.Int64
	s := startServer(t, newStore(), func(g *Gateway) {
		g.config.CheckReadiness = func() error { checkCount.Add(1); return nil }
	})
	getStatus := func() int { return s.sendHTTP(http.MethodGet, "/readyz", "").status }
	s.plan.Store(&membership.Plan{IsShedding: true})
	require.Equal(t, http.StatusServiceUnavailable, getStatus())
	s.plan.Store(&membership.Plan{Delay: membership.MaxDelay})
	s.SetIsolated(true)
	require.Equal(t, http.StatusServiceUnavailable, getStatus())
	require.Zero(t, checkCount.Load())
	s.SetIsolated(false)
	require.Equal(t, http.StatusOK, getStatus(), "a late server whose clients find no better one stays ready")
}

func TestMoveLineIsRepeatedOnlyOnAnUncongestedSocket(t *testing.T) {
	line := &protocol.Response{Type: protocol.TypeMove}
	congested, idle := startServer(t, newStoreWithLargeValue()), startServer(t, newStore())
	congested.dialCongested("")
	require.True(t, congested.registry.listConnections()[0].queueMove(line))
	require.False(t, congested.registry.listConnections()[0].queueMove(line))
	idle.dial()
	require.True(t, idle.registry.listConnections()[0].queueMove(line))
	waitUntil(t, func() bool { return idle.registry.listConnections()[0].queueMove(line) })
}
