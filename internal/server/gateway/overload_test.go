package gateway

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// addBacklog queues jobs that keep all processors of the server busy for duration.
func (s *testServer) addBacklog(route batch.Route, duration time.Duration) {
	const jobTime = batch.LongJobTime - time.Millisecond
	for range runtime.GOMAXPROCS(0) * int(duration/jobTime) {
		s.config.Pool.AddTo(route, batch.JobFunc(func(*batch.Worker) { time.Sleep(jobTime) }))
	}
}

// Pushes and the answers to pings wait for twice the time after which a client leaves a silent server, and handshakes do not wait.
func TestSimulatedBusyServerKeepsItsClients(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		server := s.findBusiestServer()
		server.addBacklog(batch.Route{}, 1500*time.Millisecond)
		server.addBacklog(batch.Route{Class: batch.Input}, 1500*time.Millisecond)
		pushDelay := s.measurePushDelay(4 * time.Second)
		require.Zero(t, s.disconnectCount.Load())
		require.Less(t, pushDelay, pushDeadline)
	})
}

func TestRefusalsAreWrittenWithoutTheQueueOfPushes(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.timeouts.Heartbeat, g.timeouts.Silence = time.Hour, time.Hour
		g.promptFlushes.jobCount = 1 << 20 // as if its jobs never started
	})
	s.isOverloaded.Store(true)
	socket := s.dial()
	socket.send(formatMutation(1, "a"))
	socket.expectError(errorcode.Overloaded, "the test refuses mutations")
	socket.send(`{"type":"subscribe","id":2}`)
	socket.expectError(errorcode.InvalidRequest, "function is required")
	require.Zero(t, s.promptFlushes.getLength())
}
