package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/gateway"
	"github.com/readset/readset/internal/testing/knownissue"
)

const zoneSize = 4

// listZoneURLs returns the servers of three zones, in the order of testKey.
func listZoneURLs(t *testing.T) (urls []string) {
	for index := range 3 * zoneSize {
		urls = append(urls, fmt.Sprintf("http://server-%d:1", index))
	}
	list, err := newServerList(Options{URLs: urls, AffinityKey: testKey})
	require.NoError(t, err)
	for index, ordered := range list.getOrder() {
		urls[index] = ordered.url
	}
	return urls
}

func (m *mockCluster) silenceServers(urls []string) {
	for _, serverURL := range urls {
		m.servers[serverURL].delay = time.Minute
	}
}

func TestClientPassesAZoneOfSilentServers(t *testing.T) {
	urls := listZoneURLs(t)
	for _, isConnected := range []bool{true, false} {
		runWithMocks(t, urls, func(m *mockCluster) {
			if isConnected {
				m.connect(Options{URLs: urls})
			}
			if m.silenceServers(urls[:zoneSize]); !isConnected {
				m.connect(Options{URLs: urls})
			}
			m.advanceTime(1600 * time.Millisecond) // connect has taken a second
			require.Equal(m.t, urls[zoneSize], m.currentURL)
		})
	}
}

// resumeDeadline leaves 400 ms of the push deadline for the first runs on the new server.
const resumeDeadline = 1600 * time.Millisecond

// checkResume silences the client's server and the next ones, just after a result. All have the default heartbeat interval.
func (m *mockCluster) checkResume(urls []string, silentCount int, deadline time.Duration) error {
	for _, server := range m.servers {
		server.hello.HeartbeatIntervalMillis = gateway.DefaultHeartbeatInterval.Milliseconds()
	}
	m.connect(Options{URLs: urls})
	m.silenceServers(urls[:silentCount])
	m.subscribeWithResult()
	m.advanceTime(deadline)
	if !slices.Contains(urls[silentCount:], m.currentURL) || m.listRequestTypes(m.currentURL) != protocol.TypeSubscribe {
		return fmt.Errorf("the client is on %q after %v, and has not resumed its subscription", m.currentURL, deadline)
	}
	return nil
}

func TestClientResumesWithinThePushDeadlineAfterSilentServers(t *testing.T) {
	urls := listZoneURLs(t)
	for silentCount := 1; silentCount <= zoneSize; silentCount++ {
		runWithMocks(t, urls, func(m *mockCluster) {
			require.NoError(m.t, m.checkResume(urls, silentCount, resumeDeadline))
		})
	}
}

func TestKnownIssueResumeOnASlowPathTakesOverTwoSeconds(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 120 * time.Millisecond
		knownissue.ExpectFailure(m.t, m.checkResume(testURLs, 1, 2*time.Second))
	})
}

// subscribeWithResult returns the kind of the last update of a subscription that has a result at label 5.
func (m *mockCluster) subscribeWithResult() (getLastKind func() UpdateKind) {
	var lastKind atomic.Uint32
	_, err := m.client.Subscribe("m:q", nil, func(update Update) { lastKind.Store(uint32(update.Kind)) })
	require.NoError(m.t, err)
	m.send(protocol.Response{Type: protocol.TypeResult, ID: 1, Timestamp: 5, Value: []byte("1")})
	return func() UpdateKind { return UpdateKind(lastKind.Load()) }
}

func TestResultsOnASlowPathAreStaleBeforeTheClientLeaves(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 220 * time.Millisecond
		m.connect(Options{URLs: testURLs})
		first := m.servers[testURLs[0]]
		first.delay = time.Minute
		m.send(protocol.Response{Type: protocol.TypeHeartbeat}) // the silence since the hello is no delay
		getLastKind := m.subscribeWithResult()
		m.advanceTime(1400 * time.Millisecond)
		require.Equal(m.t, Changed, getLastKind())
		m.advanceTime(100 * time.Millisecond)
		require.Equal(m.t, Stale, getLastKind())

		m.send(protocol.Response{Type: protocol.TypeHeartbeat})
		require.Equal(m.t, []protocol.Request{{Type: protocol.TypeAdvance, ID: 1, Timestamp: 6}}, first.requests[1:])
		require.Empty(m.t, m.disconnects)
	})
}

func TestClientPingsAndMarksResultsStaleDuringALongDownload(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		first := m.servers[testURLs[0]]
		first.delay = 10 * time.Minute
		m.send(protocol.Response{Type: protocol.TypeHeartbeat}) // the silence since the hello is no delay
		getLastKind := m.subscribeWithResult()
		frame := ws.MustCompileFrame(ws.NewTextFrame([]byte(strings.Repeat(" ", 100))))
		for index := range 35 {
			for socket := range first.sockets {
				go func() { _, _ = socket.Write(frame[index : index+1]) }()
			}
			m.advanceTime(time.Second)
		}
		require.Equal(m.t, 3, first.pingCount)
		require.Equal(m.t, Stale, getLastKind())
		require.Empty(m.t, m.disconnects)
	})
}

func TestResultsAreStaleWhileTheyWaitInABufferOfTheNetwork(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		first := m.servers[testURLs[0]]
		getLastKind := m.subscribeWithResult()
		label, value := uint64(5), []byte(strings.Repeat("1", 2<<10))
		sendResults := func(duration time.Duration) {
			for range duration / (100 * time.Millisecond) {
				label++
				m.send(protocol.Response{Type: protocol.TypeResult, ID: 1, Timestamp: label, Value: value})
				m.advanceTime(99 * time.Millisecond)
			}
		}
		sendResults(10 * time.Second)
		require.Equal(m.t, Changed, getLastKind())
		require.LessOrEqual(m.t, first.pingCount, 25)

		first.delay = 5 * time.Second // a ping waits behind the results, which still arrive steadily
		sendResults(1900 * time.Millisecond)
		for range 20 {
			require.Equal(m.t, Stale, getLastKind())
			sendResults(500 * time.Millisecond)
		}
		require.Equal(m.t, protocol.TypeSubscribe, m.listRequestTypes(testURLs[0]))

		first.delay = 0
		sendResults(6 * time.Second)
		require.Equal(m.t, Changed, getLastKind())
		require.Equal(m.t, "subscribe advance", m.listRequestTypes(testURLs[0]))
		require.Empty(m.t, m.disconnects)
	})
}

func TestResultsAreStaleOnceTheDelayOfAQuietSocketHasGrown(t *testing.T) {
	const interval = 1200 * time.Millisecond
	for lineType, gap := range map[string]time.Duration{protocol.TypeHeartbeat: interval + 90*time.Millisecond, protocol.TypeUnchanged: interval / 4} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connect(Options{URLs: testURLs})
			first := m.servers[testURLs[0]]
			m.send(protocol.Response{Type: protocol.TypeHeartbeat}) // the silence since the hello is no delay
			getLastKind := m.subscribeWithResult()
			m.send(protocol.Response{Type: protocol.TypeHeartbeat, ID: 1}) // the server repeats the ids of pings
			for range 20 {
				m.advanceTime(interval - time.Millisecond) // send takes the rest
				m.send(protocol.Response{Type: protocol.TypeHeartbeat})
			}
			require.Zero(m.t, first.pingCount)

			first.delay = time.Minute
			for index := range uint64(20) {
				m.advanceTime(gap)
				line := protocol.Response{Type: lineType}
				if lineType == protocol.TypeUnchanged {
					line.ID, line.Timestamp = 1, 6+index
				}
				m.send(line)
			}
			require.Equal(m.t, Stale, getLastKind(), lineType)
			require.Empty(m.t, m.disconnects)
		})
	}
}

func TestTokenIsRefreshedWhileItsAnswerWaitsBehindADownload(t *testing.T) {
	const lifetime = 10 * time.Second
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs, GetToken: func(context.Context) (string, error) { return time.Now().String(), nil }})
		first := m.servers[testURLs[0]]
		m.send(protocol.Response{Type: protocol.TypeAuthenticated, ExpiresInMillis: lifetime.Milliseconds()})
		for range 5 {
			requestCount := len(first.requests)
			m.advanceTime(lifetime * 2 / 3)
			require.Greater(m.t, len(first.requests), requestCount)
			require.LessOrEqual(m.t, len(first.requests), requestCount+3)
		}
		m.send(protocol.Response{Type: protocol.TypeAuthenticated}) // a token that does not expire
		requestCount := len(first.requests)
		m.advanceTime(2 * lifetime)
		require.Len(m.t, first.requests, requestCount)
	})
}

func TestCachedTokenIsReplacedBeforeItExpiresDuringADownload(t *testing.T) {
	const lifetime = 24 * time.Second
	runWithMocks(t, testURLs, func(m *mockCluster) {
		expiryTime := time.Now().Add(lifetime)
		var callCount atomic.Int32
		m.connect(Options{URLs: testURLs, GetToken: func(context.Context) (string, error) {
			if callCount.Add(1); time.Until(expiryTime) > 5*time.Second {
				return "cached", nil
			}
			return "new", nil
		}})
		m.send(protocol.Response{Type: protocol.TypeAuthenticated, ExpiresInMillis: time.Until(expiryTime).Milliseconds()})
		m.advanceTime(time.Until(expiryTime) - 3*time.Second)
		requests := m.servers[testURLs[0]].requests
		require.Equal(m.t, "new", requests[len(requests)-1].Token)
		require.LessOrEqual(m.t, int(callCount.Load()), 1+int(lifetime/2/time.Second), "an unchanged token is fetched again once a second")
	})
}

// connectWithDefaultInterval returns right after a result, on a server that repeats the ids of pings.
func (m *mockCluster) connectWithDefaultInterval() (getLastKind func() UpdateKind) {
	m.servers[testURLs[0]].hello.HeartbeatIntervalMillis = gateway.DefaultHeartbeatInterval.Milliseconds()
	m.connect(Options{URLs: testURLs})
	m.send(protocol.Response{Type: protocol.TypeHeartbeat, ID: 1})
	m.advanceTime(m.roundTrip + pingDelay)
	return m.subscribeWithResult()
}

func TestResultsBehindAThrottledLinkAreStaleWithinThePushDeadline(t *testing.T) {
	const staleDeadline = 1950 * time.Millisecond
	for gap := 50 * time.Millisecond; gap <= time.Second; gap += 50 * time.Millisecond {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			getLastKind := m.connectWithDefaultInterval()
			m.silenceServers(testURLs) // all lines below were sent by now, and pings wait behind them
			for index := range uint64(staleDeadline / gap) {
				m.advanceTime(gap - time.Millisecond)
				m.send(protocol.Response{Type: protocol.TypeUnchanged, ID: 1, Timestamp: 6 + index})
			}
			m.advanceTime(staleDeadline % gap)
			require.Equal(m.t, Stale, getLastKind(), gap)
		})
	}
}

func TestIrregularUpdatesOnAMobilePathAreNotStale(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 350 * time.Millisecond
		m.connectWithDefaultInterval()
		random := rand.New(rand.NewPCG(1, 1))
		for index := range uint64(500) {
			m.advanceTime(time.Duration(random.Int64N(int64(gateway.DefaultHeartbeatInterval))))
			m.send(protocol.Response{Type: protocol.TypeUnchanged, ID: 1, Timestamp: 6 + index})
		}
		require.Equal(m.t, protocol.TypeSubscribe, m.listRequestTypes(testURLs[0]), "an advance line ends each stale state")
	})
}
