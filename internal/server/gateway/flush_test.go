package gateway

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
)

func forEachTransport(t *testing.T, test func(t *testing.T, adjust func(*Gateway))) {
	t.Run("plain", func(t *testing.T) { test(t, func(*Gateway) {}) })
	t.Run("TLS", func(t *testing.T) { test(t, enableTLS) })
}

func TestLargeRequestsAndResults(t *testing.T) {
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		startTime := time.Now() // the server may date a change earlier than its commit, but not before its own start
		s := startServer(t, newStore(), adjust)
		socket := s.dial()
		socket.send(formatSubscribe(1, "keys:get", "a"), strings.Repeat(" ", 8<<20), formatMutation(2, "b"))
		types := map[string]bool{}
		for range 2 {
			response, err := socket.receive()
			require.NoError(t, err)
			types[response.Type] = true
		}
		require.Equal(t, map[string]bool{protocol.TypeResult: true, protocol.TypeReply: true}, types)
		large := `"` + strings.Repeat("x", 8<<20) + `"`
		s.write("a", large)
		response, err := socket.receive()
		if response.Type == protocol.TypeStale { // under the race detector, so large a result can take seconds
			require.Greater(t, time.Since(startTime), time.Second, "a stale notice before the result could be late")
			response, err = socket.receive()
		}
		require.NoError(t, err)
		require.Equal(t, protocol.TypeResult, response.Type)
		require.Equal(t, len(large), len(response.Value))
	})
}

func TestRequestThatArrivesByteByByte(t *testing.T) {
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		socket := startServer(t, newStore(), adjust).dial()
		for _, next := range ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame([]byte(formatMutation(1, "a"))))) {
			_, err := socket.Write([]byte{next})
			require.NoError(t, err)
			time.Sleep(100 * time.Microsecond)
		}
		require.Equal(t, "1", string(socket.expect(protocol.TypeReply).Value))
	})
}

func TestEndOfInputInTheJobOfARequestClosesTheConnection(t *testing.T) {
	s := startServer(t, newStore())
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	require.NoError(t, socket.Conn.(*net.TCPConn).CloseWrite())
	s.waitForUsage(usage{})
}

func TestSlowFlushDelaysNoOtherConnection(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Tick = time.Hour })
	slow := s.dial()
	locked := s.registry.listConnections()[0]
	other := s.dial()
	slow.send(formatMutation(1, "a"))
	slow.expect(protocol.TypeReply)
	locked.mutex.Lock() // as while a large value is encoded
	defer locked.mutex.Unlock()
	queue := &flushQueue{pool: s.config.Pool, waitSeconds: s.promptFlushes.waitSeconds}
	queue.connections.Push(locked)
	for _, c := range s.registry.listConnections() {
		if c != locked { // both are in the chunk of one job
			c.mutex.Lock()
			c.queueResponse(&protocol.Response{Type: protocol.TypeDrain})
			c.mutex.Unlock()
			queue.connections.Push(c)
		}
	}
	s.config.Pool.Add(queue)
	other.expect(protocol.TypeDrain)
}

func TestHeartbeatsDoNotWaitBehindAHerd(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.timeouts.Tick, g.timeouts.Heartbeat = 10*time.Millisecond, 50*time.Millisecond
		g.lowPriorityFlushes.jobCount = 1 << 20 // as if its jobs never started
	})
	socket := s.dial()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	message, err := wsutil.ReadServerText(socket.reader)
	require.NoError(t, err)
	require.Contains(t, string(message), `{"type":"heartbeat"}`)
}

func TestResultOfAHerdIsWrittenWhenItsTimeHasRunOut(t *testing.T) {
	const herdSize = 256
	s := startServer(t, newStore(), func(g *Gateway) {
		g.timeouts.Heartbeat, g.timeouts.Silence = time.Hour, time.Hour
		g.lowPriorityFlushes.jobCount = 1 << 20 // as if its jobs never started
	})
	socket := s.dial()
	for id := 1; id <= herdSize; id++ {
		socket.send(fmt.Sprintf(`{"type":"subscribe","id":%d,"function":"keys:get","args":{"key":"hot","reader":%[1]d}}`, id))
		socket.expect(protocol.TypeResult)
	}
	s.write("hot", "1")
	for resultCount := 0; resultCount < herdSize; {
		response, err := socket.receive()
		require.NoError(t, err)
		if string(response.Value) == "1" {
			resultCount++
		}
	}
}

func TestPingsOfOneJobAreAnsweredInOneWrite(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	socket.send(`{"type":"ping"}`, `{"type":"ping"}`)
	message, err := wsutil.ReadServerText(socket.reader)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat(`{"type":"heartbeat"}`+"\n", 2), string(message))

	require.NoError(t, ws.WriteFrame(socket, ws.MaskFrame(ws.NewPingFrame([]byte("a")))))
	pong, err := ws.ReadFrame(socket.reader) //nolint:staticcheck // deprecated for untrusted peers; this one is the gateway under test
	require.NoError(t, err)
	require.Equal(t, ws.NewPongFrame([]byte("a")), pong)
}

func (q *flushQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.connections.GetLength()
}

func TestRefusalsOfOneMessageShareAWrite(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) {
		g.promptFlushes.pool = batch.NewPool(host.NewSystem(), 1, func() {})
		g.timeouts.Heartbeat = time.Hour // a heartbeat would flush the refusals
	})
	socket := s.dial()
	s.promptFlushes.pool.Close() // it drops the job of the first refusal
	socket.send(formatSubscribe(1, "keys:missing", ""), formatSubscribe(2, "keys:missing", ""))
	s.waitForConnection(func(c *connection) bool { return c.lines != nil && strings.Count(string(*c.lines), `"not_found"`) == 2 })
	waitUntil(t, func() bool { return s.promptFlushes.getLength() > 0 })
	s.waitForUsage(usage{resourceConnections: 1})
	s.config.Pool.Add(&s.promptFlushes)
	message, err := wsutil.ReadServerText(socket.reader)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(message), `"not_found"`))
}

func TestLabelThatOnlyEndsStalenessWaitsForTheTick(t *testing.T) {
	value := &encodedValue{}
	s := slot{sent: value, sentLabel: 1, latestLabel: 1, isStaleSent: true}
	when, _ := s.setResult(value, 2)
	require.Equal(t, atNextTick, when)
	when, _ = s.setResult(&encodedValue{}, 3)
	require.Equal(t, promptly, when)
}

func TestWritesOfAHerdTakeProcessorsOneByOne(t *testing.T) {
	pool := batch.NewPool(host.NewSystem(), 8, func() {})
	pool.Close() // so that every job stays counted
	now := time.Hour
	queue := flushQueue{pool: pool, rampInterval: lowPriorityRampInterval, getTime: func() time.Duration { return now }}
	for expectedCount := 1; expectedCount <= 4; expectedCount++ {
		for range 10 * flushChunkSize {
			queue.addConnection(&connection{})
		}
		require.Equal(t, expectedCount, queue.jobCount)
		now += lowPriorityRampInterval
	}
}

func TestReadsOfSocketsDelayNoPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := batch.NewPool(host.NewSystem(), 0, func() {}) // which starts no job
		defer pool.Close()
		g := &Gateway{config: Config{Pool: pool}}
		(&connection{gateway: g}).requestJob()
		time.Sleep(time.Second)
		require.Equal(t, time.Second, pool.GetClassDelay(batch.Opening))
		require.Zero(t, pool.GetDelay())

		(&connection{gateway: g, input: input{hasCalled: true}}).requestJob()
		time.Sleep(time.Second)
		require.Equal(t, time.Second, pool.GetAdmission().Delay)
		require.Zero(t, pool.GetDelay())
	})
}
