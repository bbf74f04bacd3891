package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/testing/knownissue"
)

// startLateServer returns a server whose local delay the test sets.
func startLateServer(t *testing.T, store *kvtest.Store) (*testServer, *atomic.Int64) {
	delay := new(atomic.Int64)
	return startServer(t, store, func(g *Gateway) {
		g.config.MeasureDelays = func() Delays { return Delays{Local: time.Duration(delay.Load())} }
	}), delay
}

func (s *testServer) countMoveRequests(reason string) int {
	return int(testutil.ToFloat64(s.metrics.moveRequests.WithLabelValues(reason)))
}

func TestLateServerShedsItsClientsOnlyOnceAnotherIsBetter(t *testing.T) {
	store := newStore()
	late, ownDelay := startLateServer(t, store)
	other, otherDelay := startLateServer(t, store)
	late.write("a", "1")
	other.LimitLoad(true, 0)
	var logs []*updateLog
	for range 5 {
		logs = append(logs, subscribe(t, newClient(t, client.Options{URLs: []string{late.url, other.url}}), "keys:get", "a"))
		logs[len(logs)-1].waitForValue("1")
	}
	waitUntil(t, func() bool { return other.CountConnections() == 0 })

	otherDelay.Store(int64(2 * time.Second))
	waitUntil(t, func() bool { return other.shedder.getReportedDelay() == 2*time.Second })
	ownDelay.Store(int64(3 * time.Second))
	waitUntil(t, func() bool {
		late.shedder.mutex.Lock()
		defer late.shedder.mutex.Unlock()
		return !slices.Contains(late.shedder.verdicts[:], verdict{})
	})
	require.Zero(t, late.countMoveRequests("late"))
	require.False(t, late.IsImpaired())

	otherDelay.Store(0)
	waitUntil(t, func() bool { return late.CountConnections() == 0 })
	require.True(t, late.IsImpaired())
	other.write("a", "2")
	for _, log := range logs {
		log.waitForValue("2")
	}
}

func TestServerWhosePingsGoUnansweredIsLate(t *testing.T) {
	s, _ := startLateServer(t, newStore())
	for index := range 4 * minPingedCount {
		socket := s.dial() // it answers pings only while it receives
		socket.send(fmt.Sprintf(`{"type":"authenticate","token":%q}`, signToken(t, fmt.Sprint("user-", index), time.Hour)))
		socket.expect(protocol.TypeAuthenticated)
	}
	waitUntil(t, func() bool { return s.shedder.getReportedDelay() >= lateDelay })
}

func TestServerWhoseOnlyCallerAnswersNoPingIsLate(t *testing.T) {
	for _, token := range []string{"", signToken(t, "service", time.Hour)} { // anonymous sockets of one address are one caller too
		s, _ := startLateServer(t, newStore())
		for range 4 * minPingedCount {
			socket := s.dial()
			socket.send(fmt.Sprintf(`{"type":"authenticate","token":%q}`, token))
			socket.expect(protocol.TypeAuthenticated)
		}
		waitUntil(t, func() bool { return s.shedder.getReportedDelay() >= lateDelay })
	}
}

func TestSocketsOfOneCallerThatIgnorePingsDoNotMakeAServerLate(t *testing.T) {
	s := startServer(t, newStore())
	for range 2 * minPingedCount {
		s.dial()
	}
	waitUntil(t, func() bool { return s.registry.countConnections() == 2*minPingedCount })
	var pings pingLog
	now := s.getTime()
	for range 2 * minPingedCount {
		now += shedInterval
		pings.add(s.pingClient(now, 2*minPingedCount))
	}
	other := s.dial() // a single other caller, which has not been pinged
	other.send(fmt.Sprintf(`{"type":"authenticate","token":%q}`, signToken(t, "other", time.Hour)))
	other.expect(protocol.TypeAuthenticated)
	require.Less(t, pings.measureDelay(now, s.config.Memory.CountCallers()), lateDelay)
}

func TestProbeResultCountsOnlyIfItWasRequested(t *testing.T) {
	s, delay := startLateServer(t, newStore())
	socket := s.dial()
	socket.send(`{"type":"probed","delayMs":0}`, `{"type":"authenticate"}`)
	socket.expect(protocol.TypeAuthenticated)
	require.Zero(t, s.shedder.verdicts)
	delay.Store(int64(2 * time.Second))
	socket.expect(protocol.TypeProbe)
	socket.send(`{"type":"probed","delayMs":1000}`)
	response := protocol.Response{Type: protocol.TypeProbe}
	for response.Type == protocol.TypeProbe {
		response, _ = socket.receive()
	}
	require.Equal(t, protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 1000}, response)
}

func TestFullServerSendsClientsToAnAdvertisedOne(t *testing.T) {
	store := newStore()
	full, other := startServer(t, store), startServer(t, store)
	socket, urls := full.dial(), []string{full.url, other.url}
	full.SetServerURLs(urls)
	require.Equal(t, urls, socket.expect(protocol.TypeServers).ServerURLs)

	other.LimitLoad(true, 0)
	full.write("a", "1")
	connect := func(index int) {
		options := client.Options{URLs: urls[:1], AffinityKey: fmt.Sprint(index), IsTrustedServer: func(*url.URL) bool { return true }}
		subscribe(t, newClient(t, options), "keys:get", "a").waitForValue("1")
	}
	for index := range 4 {
		connect(index)
	}
	require.NoError(t, socket.Close())
	waitUntil(t, func() bool { return full.registry.countConnections() == 4 && other.CountConnections() == 0 })
	other.LimitLoad(false, 0)
	full.LimitLoad(true, 3)
	connect(4)
	waitUntil(t, func() bool { return full.CountConnections() == 1 && other.CountConnections() == 4 })
	require.Equal(t, 3, full.countMoveRequests("load"))
}

// openEventStream returns a stream that has had its first event.
func (s *testServer) openEventStream() *bufio.Reader {
	response, err := (&http.Client{Timeout: testTimeout}).Get(s.url + "/v1/subscribe?function=keys:get")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(s.t, http.StatusOK, response.StatusCode)
	return bufio.NewReader(response.Body)
}

func TestLateServerEndsItsEventStreamsOnceAnotherIsBetter(t *testing.T) {
	s, delay := startLateServer(t, newStore())
	stream := s.openEventStream()
	delay.Store(int64(maxDelay))
	waitUntil(t, func() bool {
		s.shedder.addVerdict(s.getTime(), true)
		return s.CountConnections() == 0
	})
	events, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(events), "\n\nretry: 250\n\n"), "%s", events)
}

// Only WebSocket clients can probe other servers. Without that evidence, an overloaded cluster would end all its streams.
func TestKnownIssueEventStreamStaysOnASlowServerWithoutWebSockets(t *testing.T) {
	s, delay := startLateServer(t, newStore())
	delay.Store(int64(maxDelay))
	waitUntil(t, func() bool { return s.shedder.getReportedDelay() == maxDelay })
	var violation error
	scanner := bufio.NewScanner(s.openEventStream())
	for violation == nil && scanner.Scan() {
		if scanner.Text() == ": heartbeat" {
			violation = errors.New("the event stream continues on a server that is 10 s late")
		}
	}
	require.NoError(t, scanner.Err())
	knownissue.ExpectFailure(t, violation)
}

// The first three probes of the server's only client reach servers that are in the minority too.
func TestKnownIssueProbesOfIsolatedServersMissThePushDeadline(t *testing.T) {
	const pushDeadline = 2 * time.Second
	var isInMinority atomic.Bool
	s := startServer(t, newStore(), func(g *Gateway) {
		g.config.MeasureDelays = func() Delays { return Delays{IsInMinority: isInMinority.Load()} }
	})
	socket := s.dial()
	socket.send(`{"type":"authenticate"}`)
	socket.expect(protocol.TypeAuthenticated)
	startTime := time.Now()
	isInMinority.Store(true)
	for _, otherDelay := range []time.Duration{maxDelay, maxDelay, maxDelay, 0} {
		socket.expect(protocol.TypeProbe)
		socket.send(fmt.Sprintf(`{"type":"probed","delayMs":%d}`, otherDelay.Milliseconds()))
	}
	for hasMove := false; !hasMove; {
		response, err := socket.receive()
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), testTimeout)
		hasMove = response.Type == protocol.TypeMove
	}
	var violation error
	if moveDelay := time.Since(startTime); moveDelay > pushDeadline {
		violation = fmt.Errorf("the client was asked to move after %v, expected at most %v", moveDelay, pushDeadline)
	}
	knownissue.ExpectFailure(t, violation)
}
