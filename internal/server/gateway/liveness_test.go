package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func TestSimulatedHeartbeatWaitsForNearlyItsWholeInterval(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		countHeartbeats := func() (count int) {
			for _, server := range s.servers {
				count += int(testutil.ToFloat64(server.metrics.heartbeats))
			}
			return count
		}
		const precision = 30 * time.Millisecond
		for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 13 * time.Millisecond {
			time.Sleep(phase)
			s.measurePushDelay(writeInterval) // one push, at its start
			previousCount := countHeartbeats()
			time.Sleep(defaultTimeouts.Heartbeat - writeInterval - precision)
			require.Equal(t, previousCount, countHeartbeats())
			time.Sleep(2 * precision)
			require.Equal(t, previousCount+simulatedClientCount, countHeartbeats())
		}
	})
}

func TestClientLearnsOfEachStepOfTheServersClock(t *testing.T) {
	var clockError atomic.Int64
	getWallClock := func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) }
	s := startServer(t, newStore(), func(g *Gateway) { g.clock.getWallClock = getWallClock })
	raw := s.dial()
	for _, nextError := range []time.Duration{-48 * time.Hour, 0, time.Hour} {
		clockError.Store(int64(nextError))
		earliestMillis := getWallClock().UnixMilli()
		line := raw.expect(protocol.TypeClock)
		require.GreaterOrEqual(t, line.WallClockMillis, earliestMillis)
		require.LessOrEqual(t, line.WallClockMillis, getWallClock().UnixMilli())
	}
}

func TestPingOfAClientThatSendsNothingSharesTheNextWrite(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.timeouts.Tick = time.Hour
		g.heartbeatFlushes.jobCount = 1 << 20 // as if its jobs never started
	})
	s.dial()
	c := s.registry.listConnections()[0]
	now := s.getTime() + s.timeouts.Silence*3/4
	c.mutex.Lock()
	c.lastWriteTime = now
	c.mutex.Unlock()
	c.checkLiveness(now, 0, time.Now())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(t, now, c.lastPingTime)
	require.False(t, c.isHeartbeatQueued)
}
