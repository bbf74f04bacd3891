package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// stepDelay is the time between the dials of a race that is not urgent, with a margin for the round trip.
const stepDelay = 2*hedgeDelay + 20*time.Millisecond

func getTestToken(context.Context) (string, error) { return "token", nil }

func TestClientReturnsToItsFirstServerOnceThatHasRoom(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		first := m.servers[testURLs[0]]
		first.isDown = true
		var isTokenFailing atomic.Bool
		m.connect(Options{URLs: testURLs, GetToken: func(context.Context) (string, error) {
			if isTokenFailing.Load() {
				return "", errors.New("unavailable")
			}
			return "", nil
		}})
		for _, obstacle := range []func(){
			func() {},
			func() { first.isDown, first.hello.IsAvoided = false, true },
			func() { first.hello.IsAvoided, first.hello.DelayMillis = false, 201 },
			func() { first.hello.DelayMillis = 0; isTokenFailing.Store(true) },
		} {
			obstacle()
			m.advanceTime(3 * maxFailbackDelay)
			require.Equal(t, testURLs[1], m.currentURL)
			require.Empty(t, m.disconnects)
		}
		dialCount := first.dialCount
		isTokenFailing.Store(false)
		m.advanceTime(3 * maxFailbackDelay)
		require.Equal(t, testURLs[0], m.currentURL)
		require.Equal(t, []error{ErrFailback}, m.disconnects)
		require.Equal(t, dialCount+1, first.dialCount, "the dial becomes the connection, and no other follows")
	})
}

func TestClientMovesOnlyToABetterServer(t *testing.T) {
	for name, test := range map[string]struct {
		move          protocol.Response
		worse, better protocol.Response
	}{
		"late":       {protocol.Response{MaxDelayMillis: 700}, protocol.Response{DelayMillis: 701}, protocol.Response{DelayMillis: 700, IsAvoided: true}},
		"overloaded": {protocol.Response{}, protocol.Response{IsAvoided: true}, protocol.Response{}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMocks(t, testURLs, func(m *mockCluster) {
				for index, state := range []protocol.Response{test.worse, test.better} {
					hello := &m.servers[testURLs[1+index]].hello
					hello.DelayMillis, hello.IsAvoided = state.DelayMillis, state.IsAvoided
				}
				m.connect(Options{URLs: testURLs, GetToken: getTestToken})
				_, err := m.client.Subscribe("loads:board", nil, func(Update) {})
				require.NoError(t, err)
				test.move.Type = protocol.TypeMove
				m.servers[testURLs[2]].isDown = true
				m.send(test.move)
				require.Empty(t, m.disconnects)
				m.servers[testURLs[2]].isDown = false
				m.send(test.move)
				require.Equal(t, []error{ErrMoved}, m.disconnects)
				require.Equal(t, testURLs[2], m.currentURL)
				require.Empty(t, m.listRequestTypes(testURLs[1]))
				require.Equal(t, "authenticate subscribe", m.listRequestTypes(testURLs[2]))
			})
		})
	}
}

func TestMoveResendsAnUnansweredMutationWithItsRequestID(t *testing.T) {
	for maxDelayMillis, drainTimeout := range map[int64]time.Duration{0: hedgeDelay, 700: 0} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connect(Options{URLs: testURLs})
			go func() { _, _ = m.client.Mutate(context.Background(), "loads:claim", nil) }()
			m.advanceTime(0)
			m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: maxDelayMillis})
			require.Equal(t, drainTimeout == 0, m.currentURL == testURLs[1])
			m.advanceTime(drainTimeout)
			require.Equal(t, "mutation", m.listRequestTypes(testURLs[1]))
			require.Equal(t, m.servers[testURLs[0]].requests, m.servers[testURLs[1]].requests)
		})
	}
}

func TestNewConnectionAvoidsAServerOnlyIfItHasAChoice(t *testing.T) {
	for avoidedCount, expectedURL := range append(testURLs[:3:3], testURLs[0]) {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			for _, serverURL := range testURLs[:avoidedCount] {
				m.servers[serverURL].hello.IsAvoided = true
			}
			m.connect(Options{URLs: testURLs})
			require.Equal(t, expectedURL, m.currentURL)
			require.Empty(t, m.disconnects)
		})
	}
}

func TestCloseEndsTheWaitForAHello(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.servers[testURLs[0]].delay = time.Minute
		m.connect(Options{URLs: testURLs[:1]})
		time.AfterFunc(time.Millisecond, m.client.Close)
		startTime := time.Now()
		_, err := m.client.Mutate(context.Background(), "loads:claim", nil)
		require.ErrorIs(t, err, ErrClosed)
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}

// connectPastFirstServer leaves the client on a stable connection to its second server, before its first failback.
func (m *mockCluster) connectPastFirstServer() {
	first := m.servers[testURLs[0]]
	first.isDown = true
	m.connect(Options{URLs: testURLs})
	m.advanceTime(maxBackoff)
	require.Equal(m.t, testURLs[1], m.currentURL)
	first.isDown = false
}

func TestFailoverPrefersARecoveredServerOfHigherRank(t *testing.T) {
	for name, failServer := range map[string]func(*mockCluster){
		"drain": func(m *mockCluster) { m.send(protocol.Response{Type: protocol.TypeDrain}) },
		"move":  func(m *mockCluster) { m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 700}) },
		"silence": func(m *mockCluster) {
			m.silenceServers(testURLs[1:2])
			m.send(protocol.Response{Type: protocol.TypeHeartbeat})
			m.advanceTime(1500 * time.Millisecond)
		},
	} {
		for state, expectedURL := range map[string]string{"recovered": testURLs[0], "down": testURLs[2], "silent": testURLs[2]} {
			t.Run(name+"/"+state, func(t *testing.T) {
				runWithMocks(t, testURLs, func(m *mockCluster) {
					m.connectPastFirstServer()
					if m.servers[testURLs[0]].isDown = state == "down"; state == "silent" {
						m.silenceServers(testURLs[:1])
					}
					failServer(m)
					m.advanceTime(stepDelay + minBackoff)
					require.Equal(m.t, expectedURL, m.currentURL)
				})
			})
		}
	}
}

func TestMovePassesAServerThatIsSilentOrRefuses(t *testing.T) {
	for _, isDown := range []bool{true, false} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connect(Options{URLs: testURLs})
			m.silenceServers(testURLs[1:2])
			m.servers[testURLs[1]].isDown = isDown
			m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 700})
			if !isDown {
				m.advanceTime(stepDelay)
			}
			require.Equal(m.t, testURLs[2], m.currentURL)
		})
	}
}

func TestMoveDialsFewOfManyBusyServers(t *testing.T) {
	urls := listZoneURLs(t)
	for handshakeDelay, dialCount := range map[time.Duration]int{350 * time.Millisecond: 1, 900 * time.Millisecond: 3} {
		runWithMocks(t, urls, func(m *mockCluster) {
			m.connect(Options{URLs: urls})
			for _, server := range m.servers {
				server.handshakeDelay = handshakeDelay
			}
			m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 700})
			m.advanceTime(handshakeDelay)
			require.Equal(m.t, urls[1], m.currentURL)
			for _, serverURL := range urls[1+dialCount:] {
				require.Zero(m.t, m.servers[serverURL].dialCount, serverURL)
			}
		})
	}
}

func TestClientDialsOnlyTheServerThatItsOwnNames(t *testing.T) {
	for _, lineType := range []string{protocol.TypeMove, protocol.TypeDrain} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connect(Options{URLs: testURLs})
			m.send(protocol.Response{Type: lineType, ServerURLs: []string{"http://untrusted:1", testURLs[2]}})
			m.advanceTime(minBackoff)
			require.Equal(m.t, testURLs[2], m.currentURL)
			require.Zero(m.t, m.servers[testURLs[1]].dialCount)
		})
	}
}

// The rest of the push deadline is for the server to notice its isolation, and for the resume.
func TestMovePassesTwoSilentServersWithinASecond(t *testing.T) {
	urls := listZoneURLs(t)
	runWithMocks(t, urls, func(m *mockCluster) {
		m.connect(Options{URLs: urls})
		m.silenceServers(urls[1:3])
		m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 700})
		m.advanceTime(time.Second)
		require.Equal(m.t, urls[3], m.currentURL)
	})
}

func TestFailoverReturnsToTheLostServerIfNoOtherAnswers(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connectPastFirstServer()
		m.silenceServers([]string{testURLs[0], testURLs[2]})
		m.resetSockets(testURLs[1])
		m.advanceTime(minBackoff + 2*stepDelay)
		require.Len(m.t, m.disconnects, 1)
		require.Equal(m.t, testURLs[1], m.currentURL)
	})
}

func (m *mockCluster) resetSockets(serverURL string) {
	for socket := range m.servers[serverURL].sockets {
		require.NoError(m.t, socket.Close())
	}
}

func TestResetOfASocketCostsOneResumeOnTheSameServer(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:2]})
		m.advanceTime(maxBackoff)
		m.resetSockets(testURLs[0])
		m.advanceTime(2 * maxFailbackDelay)
		require.Equal(m.t, testURLs[0], m.currentURL)
		require.Len(m.t, m.disconnects, 1)
		require.Zero(m.t, m.servers[testURLs[1]].dialCount)
	})
}

func TestClientLeavesAServerThatHasFailedWithItsSocket(t *testing.T) {
	for name, test := range map[string]struct {
		failServer func(*mockCluster)
		maxDelay   time.Duration // after the backoff
	}{
		"refuses dials": {func(m *mockCluster) {
			m.servers[testURLs[0]].isDown = true
			m.resetSockets(testURLs[0])
		}, time.Millisecond},
		"ignores dials": {func(m *mockCluster) {
			m.silenceServers(testURLs[:1])
			m.resetSockets(testURLs[0])
		}, stepDelay},
		"resets the next socket too": {func(m *mockCluster) {
			m.resetSockets(testURLs[0])
			m.advanceTime(time.Second)
			m.resetSockets(testURLs[0])
		}, minBackoff},
		"sends a close frame": {func(m *mockCluster) {
			for socket := range m.servers[testURLs[0]].sockets {
				_, err := socket.Write(ws.MustCompileFrame(protocol.NewCloseFrame(ws.StatusGoingAway, "")))
				require.NoError(m.t, err)
			}
		}, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMocks(t, testURLs[:2], func(m *mockCluster) {
				m.connect(Options{URLs: testURLs[:2]})
				m.advanceTime(maxBackoff)
				test.failServer(m)
				m.advanceTime(minBackoff + test.maxDelay)
				require.Equal(m.t, testURLs[1], m.currentURL)
			})
		})
	}
}

func TestClientDialsASingleURLAgainAtOnceAfterABadAnswer(t *testing.T) {
	const proxyURL = "http://proxy:1"
	for _, line := range []protocol.Response{{Type: protocol.TypeMove, MaxDelayMillis: 700}, {Type: protocol.TypeDrain}} {
		runWithMocks(t, []string{proxyURL, testURLs[0]}, func(m *mockCluster) {
			m.connect(Options{URLs: []string{proxyURL}})
			late, timely := m.servers[proxyURL], m.servers[testURLs[0]]
			late.hello.DelayMillis, late.isDown = 1400, line.Type == protocol.TypeDrain
			late.replacement, late.maxDialCount = timely, quickStepCount
			m.send(line)
			m.advanceTime(2 * minBackoff)
			require.Len(t, timely.sockets, 1)
			require.Len(t, m.disconnects, 1)
		})
	}
}

func TestPausedClientHasNoSocketAndSendsItsRequestsOnceItResumes(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		first, getLastKind := m.servers[testURLs[0]], m.subscribeWithResult()
		m.client.Pause()
		m.client.Pause()
		go func() { _, _ = m.client.Mutate(context.Background(), "loads:claim", nil) }()
		m.advanceTime(time.Hour)
		require.Equal(t, []error{ErrPaused}, m.disconnects)
		require.Equal(t, Stale, getLastKind())
		require.Empty(t, first.sockets)
		m.client.Resume()
		m.client.Resume()
		m.advanceTime(time.Millisecond)
		require.Equal(t, "subscribe mutation subscribe", m.listRequestTypes(testURLs[0]))
		require.Equal(t, 2, first.dialCount)
		m.client.Pause()
	})
}

func TestMoveDoesNotWaitForAHangingDialOnceAnotherServerHasRecovered(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		m.silenceServers(testURLs[1:2])
		busy := &m.servers[testURLs[2]].hello
		busy.DelayMillis = 2000
		askRepeatedly := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime) && m.currentURL == testURLs[0]; m.advanceTime(200 * time.Millisecond) {
				m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 700})
			}
		}
		askRepeatedly(2 * time.Second)
		require.Empty(t, m.disconnects)
		busy.DelayMillis = 0
		askRepeatedly(time.Second)
		require.Equal(t, testURLs[2], m.currentURL)
	})
}

func TestMovePassesAStarvedServerToWhichABalancerReturnsItsDials(t *testing.T) {
	const proxyURL = "http://proxy:1"
	runWithMocks(t, []string{proxyURL, testURLs[0]}, func(m *mockCluster) {
		m.connect(Options{URLs: []string{proxyURL}})
		// The starved server has the fewest connections, so it gets every dial until enough of them wait there.
		starved, timely := m.servers[proxyURL], m.servers[testURLs[0]]
		starved.handshakeDelay, starved.replacement, starved.maxDialCount = time.Minute, timely, 1+6
		m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 200})
		m.advanceTime(protocol.DefaultMaxStaleness)
		require.Len(m.t, timely.sockets, 1)
		require.Equal(m.t, []error{ErrMoved}, m.disconnects)
	})
}
