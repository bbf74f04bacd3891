package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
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
		server.hello.HeartbeatIntervalMillis = defaultHeartbeatInterval.Milliseconds()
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

func TestClientOnASlowPathResumesWithinThePushDeadline(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 120 * time.Millisecond
		require.NoError(m.t, m.checkResume(testURLs, 1, 2*time.Second-m.roundTrip))
	})
}

func TestKnownIssueResumeOnASlowPathTakesOverTwoSeconds(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 220 * time.Millisecond
		knownissue.ExpectFailure(m.t, m.checkResume(testURLs, 1, 2*time.Second-m.roundTrip))
	})
}

func TestBusyNextServerDoesNotDelayAFailover(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		for _, serverURL := range testURLs[1:] {
			m.servers[serverURL].delay = 200 * time.Millisecond
		}
		require.NoError(m.t, m.checkResume(testURLs, 1, resumeDeadline))
	})
}

func TestClientPassesASilentServerBehindOneURL(t *testing.T) {
	const proxyURL, silentDialCount = "http://proxy:1", 9
	runWithMocks(t, []string{proxyURL, testURLs[0]}, func(m *mockCluster) {
		m.connect(Options{URLs: []string{proxyURL}})
		m.subscribeWithResult()
		m.silenceServers([]string{proxyURL})
		m.servers[proxyURL].replacement, m.servers[proxyURL].maxDialCount = m.servers[testURLs[0]], 1+silentDialCount
		m.advanceTime(resumeDeadline)
		require.Equal(m.t, protocol.TypeSubscribe, m.listRequestTypes(testURLs[0]))
		require.Equal(m.t, 1, m.servers[testURLs[0]].dialCount, "the winner becomes the next connection")
	})
}

func TestClientStaysIfItsServerAnswersFirst(t *testing.T) {
	for _, delays := range [][2]time.Duration{{hedgeDelay - time.Millisecond, 0}, {time.Second, time.Second + time.Millisecond}} {
		runWithMocks(t, testURLs[:2], func(m *mockCluster) {
			m.connect(Options{URLs: testURLs[:2]})
			m.servers[testURLs[0]].delay, m.servers[testURLs[1]].delay = delays[0], delays[1]
			m.servers[testURLs[0]].sendsHeartbeats = false
			m.advanceTime(time.Minute)
			require.Positive(m.t, m.servers[testURLs[1]].dialCount)
			require.Empty(m.t, m.disconnects)
		})
	}
}

// delayedSocket delivers nothing to the server before retransmissionTime, as TCP does while it backs off.
type delayedSocket struct {
	net.Conn
	retransmissionTime *atomic.Int64 // in Unix nanoseconds
}

func (s delayedSocket) Write(buffer []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, s.retransmissionTime.Load())))
	return s.Conn.Write(buffer)
}

// SetWriteDeadline precedes only the close frame, which would time out.
func (s delayedSocket) SetWriteDeadline(time.Time) error { return s.Close() }

func TestClientLeavesASocketThatDeliversNothingAfterAnOutage(t *testing.T) {
	// A heartbeat follows the end of the outage before the next dial does.
	const outageTime = 6500 * time.Millisecond
	for backoffTime, expected := range map[time.Duration][]error{13 * time.Second: {errUplinkStalled}, outageTime + hedgeDelay/2: nil} {
		runWithMocks(t, testURLs[:1], func(m *mockCluster) {
			var retransmissionTime atomic.Int64
			m.wrapSocket = func(socket net.Conn) net.Conn { return delayedSocket{socket, &retransmissionTime} }
			m.connect(Options{URLs: testURLs[:1]})
			m.wrapSocket = nil // a new socket has no backoff
			retransmissionTime.Store(time.Now().Add(backoffTime).UnixNano())
			server := m.servers[testURLs[0]]
			server.delay = outageTime
			_, err := m.client.Subscribe("tasks:list", nil, func(Update) {})
			require.NoError(m.t, err)
			m.advanceTime(outageTime)
			server.delay = 0
			m.advanceTime(2 * time.Second)
			require.Equal(m.t, expected, m.disconnects)
			require.Equal(m.t, protocol.TypeSubscribe, m.listRequestTypes(testURLs[0]))
		})
	}
}

// The server sends heartbeats before it has read the pings of all its clients.
func TestClientStaysIfItsPingWaitsAfterAPauseOfAllServers(t *testing.T) {
	const pauseTime, backlogTime = 3 * time.Second, 3 * time.Second
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		var readTime atomic.Int64
		m.wrapSocket = func(socket net.Conn) net.Conn { return delayedSocket{socket, &readTime} }
		m.connect(Options{URLs: testURLs[:1]})
		m.wrapSocket = nil
		readTime.Store(time.Now().Add(pauseTime + backlogTime).UnixNano())
		server := m.servers[testURLs[0]]
		server.delay = 10 * time.Minute // what it would send meanwhile never arrives
		m.advanceTime(pauseTime)
		server.delay, server.handshakeDelay = 0, time.Second
		m.advanceTime(defaultHeartbeatInterval)
		dialCount := server.dialCount
		m.advanceTime(2 * backlogTime)
		require.Empty(m.t, m.disconnects)
		require.Equal(m.t, dialCount, server.dialCount)
	})
}

func TestDialsOfASilenceWaitForABusyServer(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:2]})
		m.subscribeWithResult()
		m.silenceServers(testURLs[:1])
		m.servers[testURLs[1]].handshakeDelay = 4 * time.Second
		m.advanceTime(5100 * time.Millisecond)
		require.Equal(m.t, []error{errSilent}, m.disconnects)
		require.Equal(m.t, testURLs[1], m.currentURL)
		require.Equal(m.t, quickStepCount/2, m.servers[testURLs[1]].dialCount)
	})
}

func TestShortSilenceOnASlowPathCostsNoDial(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 200 * time.Millisecond
		m.connect(Options{URLs: testURLs})
		m.servers[testURLs[0]].sendsHeartbeats = false
		dialCount := m.servers[testURLs[1]].dialCount
		m.advanceTime(time.Minute)
		require.Equal(m.t, dialCount, m.servers[testURLs[1]].dialCount)
	})
}

func TestRepeatedSilencesOfABusyProxyCostOneRaceInTenSeconds(t *testing.T) {
	const proxyURL = "http://proxy:1"
	runWithMocks(t, []string{proxyURL}, func(m *mockCluster) {
		m.connect(Options{URLs: []string{proxyURL}})
		proxy := m.servers[proxyURL]
		proxy.delay, proxy.handshakeDelay, proxy.sendsHeartbeats = 1500*time.Millisecond, time.Second, false // only pings are answered
		m.advanceTime(4 * time.Second)
		dialCount := proxy.dialCount
		require.Greater(m.t, dialCount, 1)
		m.advanceTime(8 * time.Second)
		require.Equal(m.t, dialCount, proxy.dialCount)
		require.Empty(m.t, m.disconnects)
	})
}

func TestClientDisconnectsIfNoServerAnswers(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		m.subscribeWithResult()
		m.silenceServers(testURLs)
		m.advanceTime(dialTimeout + time.Second - time.Millisecond)
		require.Empty(m.t, m.disconnects)
		m.advanceTime(250 * time.Millisecond)
		require.Equal(m.t, []error{errSilent}, m.disconnects)
	})
}

func TestClientDisconnectsSoonerIfAllDialsFail(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		m.subscribeWithResult()
		m.silenceServers(testURLs)
		for _, server := range m.servers {
			server.isDown = true
		}
		m.advanceTime(3 * time.Second)
		require.Empty(m.t, m.disconnects)
		m.advanceTime(250 * time.Millisecond)
		require.Equal(m.t, errSilent, m.disconnects[0])
	})
}

// stallingSocket returns from its first read that times out only after stallTime more.
type stallingSocket struct {
	net.Conn
	stallTime time.Duration
}

func (s *stallingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		time.Sleep(s.stallTime)
		s.stallTime = 0
	}
	return count, err
}

func TestStallOfTheClientsProcessIsNoSilence(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.wrapSocket = func(socket net.Conn) net.Conn { return &stallingSocket{socket, time.Second} }
		m.connect(Options{URLs: testURLs})
		m.silenceServers(testURLs[:1])
		m.subscribeWithResult()
		m.advanceTime(2900 * time.Millisecond)
		require.Zero(m.t, m.servers[testURLs[1]].dialCount)
		m.advanceTime(400 * time.Millisecond)
		require.Equal(m.t, testURLs[1], m.currentURL)
	})
}

// unpolledSocket models a runtime that runs timers before it polls sockets. While isBusy is set, a read that has to wait gets no bytes,
// and the next read gets them.
type unpolledSocket struct {
	net.Conn
	isBusy *atomic.Bool
	unread []byte
}

func (s *unpolledSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) > 0 {
		count := copy(buffer, s.unread)
		s.unread = s.unread[count:]
		return count, nil
	}
	for {
		count, err := s.Conn.Read(buffer)
		if err != nil || !s.isBusy.Load() {
			return count, err
		}
		s.unread = append(s.unread, buffer[:count]...)
	}
}

func TestClientDoesNotLeaveAServerWhoseBytesLieUnread(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		var isBusy atomic.Bool
		m.wrapSocket = func(socket net.Conn) net.Conn { return &unpolledSocket{Conn: socket, isBusy: &isBusy} }
		m.connect(Options{URLs: testURLs})
		m.wrapSocket = nil
		first := m.servers[testURLs[0]]
		first.delay, first.sendsHeartbeats = hedgeDelay/2, false // it answers the ping after the next server's hello
		m.subscribeWithResult()
		isBusy.Store(true)
		m.advanceTime(2 * time.Second)
		require.Equal(m.t, 1, m.servers[testURLs[1]].dialCount)
		require.Empty(m.t, m.disconnects)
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
		require.Equal(m.t, 1+3, first.pingCount)
		require.Equal(m.t, Stale, getLastKind())
		require.Empty(m.t, m.disconnects)
	})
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

func TestClientConnectsAndStaysAtARoundTripOfThreeSeconds(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 3 * time.Second
		m.connect(Options{URLs: testURLs})
		m.advanceTime(time.Minute)
		require.Equal(t, testURLs[0], m.currentURL)
		require.Empty(t, m.disconnects)
	})
}
