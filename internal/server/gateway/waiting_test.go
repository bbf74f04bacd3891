package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/membership"
)

func TestRefusedClientMovesInsteadOfWaitingForALongRetryDelay(t *testing.T) {
	store := newStore()
	other, _ := startLateServer(t, store)
	refusing, _ := startLateServer(t, store, membership.Lease{URL: other.url})
	other.SetAccepting(false)
	connection := newClient(t, client.Options{URLs: []string{refusing.url, other.url}, MaxStaleness: time.Hour})
	refusing.dial() // a bystander
	waitUntil(t, func() bool { return refusing.CountConnections() == 2 })
	other.SetAccepting(true)
	refusing.isOverloaded.Store(true)
	pacer := &refusing.requestRetries
	pacer.mutex.Lock()
	pacer.windowStart, pacer.lastTime = time.Hour+refusing.getTime(), time.Hour+refusing.getTime() // every time is taken
	pacer.mutex.Unlock()
	values := make(chan string, 1)
	connection.MutateAsync(t.Context(), "keys:increment", keyArguments{"a"}, func(result client.Result, _ error) { values <- string(result.Value) })
	require.Equal(t, "1", receiveFrom(t, values))
	waitUntil(t, func() bool { return refusing.CountConnections() == 1 })
	require.False(t, refusing.registry.listConnections()[0].hasSentMove)
}

func listWaitingConnections(g *Gateway, now time.Duration, delays Delays) []*connection {
	return g.findWaitingConnections(now, delays, math.MaxInt, func(*connection) bool { return true })
}

// Each sample of an overloaded server asks, so a list of all its connections would cost goodput.
func TestSampleOfWaitingClientsDoesNotListAllConnections(t *testing.T) {
	g := &Gateway{registry: registry{connections: map[*connection]struct{}{}}}
	g.longWaitEndTime.Store(int64(time.Hour))
	for range 10_000 {
		c := &connection{}
		c.longWaitEndTime.Store(int64(time.Hour))
		g.registry.connections[c] = struct{}{}
	}
	visitedCount := 0
	waiting := g.findWaitingConnections(time.Minute, Delays{}, 1, func(*connection) bool {
		visitedCount++
		return true
	})
	require.Len(t, waiting, 1)
	require.Equal(t, 1, visitedCount)
	require.Len(t, g.pickWaitingForMove(time.Minute, Delays{}, 9_000), 9_000)
	require.Len(t, g.pickWaitingForMove(time.Minute, Delays{}, 9_000), 1_000)
}

func TestClientWithoutAFirstResultWaitsOnlyDuringABacklogOfAdmission(t *testing.T) {
	s := startServer(t, newStore())
	defer s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})()
	s.write("other", "1") // moves the snapshot past the frontier of the span
	served, waiting := s.dial().skipStaleNotices(), s.dial()
	served.send(formatSubscribe(1, "keys:get", "c"))
	served.expect(protocol.TypeResult)
	startTime := s.getTime()
	waiting.send(formatSubscribe(1, "keys:get", "a"))
	s.waitForUsage(usage{resourceConnections: 2, resourceSubscriptions: 2})
	backlog := Delays{Admission: time.Second}
	waitUntil(t, func() bool { return len(listWaitingConnections(s.Gateway, startTime+time.Hour, backlog)) == 1 })
	require.Empty(t, listWaitingConnections(s.Gateway, startTime+maxClientWait, backlog))
	require.Empty(t, listWaitingConnections(s.Gateway, startTime+time.Hour, Delays{}))
}

func TestOnlyARefusalForOverloadMakesAClientWait(t *testing.T) {
	s := startServer(t, newStore())
	s.dial()
	for expectedCount, code := range []errorcode.Code{errorcode.RateLimited, errorcode.Overloaded} {
		s.registry.listConnections()[0].recordRetryDelay(&protocol.Error{Code: code, RetryAfterMillis: time.Hour.Milliseconds()})
		require.Len(t, listWaitingConnections(s.Gateway, s.getTime(), Delays{}), expectedCount, code)
	}
}
