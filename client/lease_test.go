package client

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
)

func TestLeaseMatchesTheVectors(t *testing.T) {
	var vectors []struct {
		Name                        string
		MaxStalenessMs, FirstPingMs int64
		Steps                       []struct {
			NowMs     int64
			Heartbeat protocol.Response
			ExpiryMs  *int64
			Ping      *protocol.Request
		}
	}
	text, err := os.ReadFile("../docs/vectors/lease.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		l := lease{maxStaleness: vector.MaxStalenessMs}
		l.newPing(vector.FirstPingMs, 0)
		for index, step := range vector.Steps {
			if step.Ping != nil {
				step.Ping.Type = protocol.TypePing
			}
			if step.ExpiryMs == nil {
				step.ExpiryMs = new(int64(expired))
			}
			require.Equal(t, step.Ping, l.recordHeartbeat(step.NowMs, &step.Heartbeat), "%s: step %d", vector.Name, index)
			require.Equal(t, *step.ExpiryMs, l.getExpiry(), "%s: step %d", vector.Name, index)
		}
	}
}

func TestMaxStalenessOutsideItsRangeIsRefused(t *testing.T) {
	for _, maxStaleness := range []time.Duration{-time.Second, 2000, 2 * time.Hour} {
		_, err := New(Options{URLs: testURLs, MaxStaleness: maxStaleness})
		require.ErrorContains(t, err, "MaxStaleness must be from 1s to 1h0m0s")
	}
}

// runWithLease runs test with a client of one server that sends heartbeats.
func runWithLease(t *testing.T, test func(m *mockCluster, server *mockServer)) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		server := m.servers[testURLs[0]]
		m.connect(Options{URLs: testURLs[:1]})
		test(m, server)
	})
}

func (m *mockCluster) getFirstSubscription() *Subscription {
	m.client.mutex.Lock()
	defer m.client.mutex.Unlock()
	return m.client.subscriptions[1]
}

func TestHealthyClientPingsOnceAMinuteAtMost(t *testing.T) {
	runWithLease(t, func(m *mockCluster, server *mockServer) {
		getLastKind := m.subscribeWithResult()
		m.advanceTime(10 * time.Minute)
		require.Equal(m.t, Changed, getLastKind())
		require.LessOrEqual(m.t, server.pingCount, 10)
	})
}

func TestDelaysOfAServerAndOfItsSilenceDoNotAddUp(t *testing.T) {
	runWithLease(t, func(m *mockCluster, server *mockServer) {
		getLastKind := m.subscribeWithResult()
		server.lag = 1100 * time.Millisecond
		m.advanceTime(defaultHeartbeatInterval)
		require.False(m.t, m.getFirstSubscription().IsStale())
		server.delay = time.Minute
		m.advanceTime(protocol.DefaultMaxStaleness - server.lag)
		require.True(m.t, m.getFirstSubscription().IsStale())
		require.Equal(m.t, Stale, getLastKind())
	})
}

func TestResultsAreStaleWhileMessagesArriveSteadilyButLate(t *testing.T) {
	runWithLease(t, func(m *mockCluster, server *mockServer) {
		getLastKind := m.subscribeWithResult()
		for label := uint64(6); server.delay < 4*time.Second; label++ {
			server.delay += 20 * time.Millisecond
			m.advanceTime(400 * time.Millisecond)
			m.send(protocol.Response{Type: protocol.TypeUnchanged, ID: 1, Timestamp: label})
			if server.delay < time.Second {
				require.Equal(m.t, Unchanged, getLastKind())
			} else if server.delay > 2200*time.Millisecond {
				require.Equal(m.t, Stale, getLastKind())
			}
		}
		server.delay, server.requests = 0, nil
		m.advanceTime(10 * time.Second)
		require.False(m.t, m.getFirstSubscription().IsStale())
		require.Contains(m.t, m.listRequestTypes(testURLs[0]), protocol.TypeAdvance)
		require.Empty(m.t, m.disconnects)
	})
}

// steppingHost has a time of day that a test can step.
type steppingHost struct {
	host.Host
	offset atomic.Int64
}

func (h *steppingHost) WallClock() time.Time {
	return h.Host.WallClock().Add(time.Duration(h.offset.Load()))
}

func TestSuspensionEndsTheLeaseBeforeAnyTimerFires(t *testing.T) {
	runWithLease(t, func(m *mockCluster, _ *mockServer) {
		m.subscribeWithResult()
		m.client.mutex.Lock()
		machine := &steppingHost{Host: m.client.clock.host}
		m.client.clock.host = machine
		m.client.mutex.Unlock()
		machine.offset.Add(int64(-time.Hour))
		require.False(m.t, m.getFirstSubscription().IsStale())
		machine.offset.Add(int64(time.Minute))
		require.True(m.t, m.getFirstSubscription().IsStale())
		m.advanceTime(time.Second)
		require.False(m.t, m.getFirstSubscription().IsStale())
	})
}

func TestCallbackIsToldThatASuspensionHasEndedALongLease(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.servers[testURLs[0]].sendsHeartbeats = false
		m.connect(Options{URLs: testURLs[:1], MaxStaleness: time.Minute})
		log := m.subscribeWithCallbackTime(func(UpdateKind) time.Duration { return 0 })
		m.send(protocol.Response{Type: protocol.TypeResult, ID: 1, Timestamp: 5, Value: []byte("1")})
		m.client.mutex.Lock()
		machine := &steppingHost{Host: m.client.clock.host}
		m.client.clock.host = machine
		m.client.mutex.Unlock()
		machine.offset.Add(int64(time.Hour))
		m.advanceTime(maxLeaseCheckDelay)
		require.Equal(m.t, []UpdateKind{Changed, Stale}, log.listKinds())
	})
}

func TestLabelWithAStaleMarkIsNeverCurrent(t *testing.T) {
	runWithLease(t, func(m *mockCluster, _ *mockServer) {
		log := m.subscribeWithCallbackTime(func(UpdateKind) time.Duration { return 0 })
		m.send(protocol.Response{Type: protocol.TypeResult, ID: 1, Timestamp: 5, IsStale: true, Value: []byte("1")})
		require.Equal(m.t, []UpdateKind{Changed, Stale}, log.listKinds())
		require.True(m.t, log.IsStale())
	})
}

func TestIrregularUpdatesOnASlowPathAreNeverStale(t *testing.T) {
	for _, roundTrip := range []time.Duration{350 * time.Millisecond, time.Second} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.roundTrip = roundTrip
			m.connect(Options{URLs: testURLs})
			m.advanceTime(10 * time.Second)
			log, random := m.subscribeMany(1, delayKind(Changed, 0))[0], rand.New(rand.NewPCG(1, 1))
			for range 500 {
				m.advanceTime(time.Duration(random.Int64N(int64(defaultHeartbeatInterval))))
				require.False(m.t, log.IsStale())
				m.sendResult(log.id)
			}
			require.NotContains(m.t, log.listKinds(), Stale)
			require.Empty(m.t, m.disconnects)
		})
	}
}
