package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// startServerInRounds returns a server that works in rounds for the next hour.
func startServerInRounds(t *testing.T, adjust func(*Gateway)) *testServer {
	s := startServer(t, newStore(), adjust, func(g *Gateway) {
		g.sockets.getBatchDelay = func() time.Duration { return 5 * time.Millisecond }
		g.sockets.windowStart, g.rounds.hasSporadicCallers = time.Now().Add(time.Hour), true
	})
	waitUntil(t, s.sockets.isBatching.Load)
	return s
}

func forEachTransport(t *testing.T, test func(t *testing.T, adjust func(*Gateway))) {
	t.Run("plain", func(t *testing.T) { test(t, func(*Gateway) {}) })
	t.Run("TLS", func(t *testing.T) { test(t, enableTLS) })
}

func TestRoundsCarryLargeRequestsAndResults(t *testing.T) {
	forEachTransport(t, func(t *testing.T, adjust func(*Gateway)) {
		s := startServerInRounds(t, adjust)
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
		require.Equal(t, len(large), len(socket.expect(protocol.TypeResult).Value))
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

func TestEndOfInputInTheRoundOfARequestClosesTheConnection(t *testing.T) {
	s := startServerInRounds(t, func(*Gateway) {})
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:get", "a"))
	require.NoError(t, socket.Conn.(*net.TCPConn).CloseWrite())
	s.waitForUsage(usage{})
}

func TestSlowFlushDelaysNoOtherConnection(t *testing.T) {
	s := startServerInRounds(t, func(*Gateway) {})
	slow := s.dial()
	held := s.registry.listConnections()[0]
	other := s.dial()
	slow.send(formatMutation(1, "a"))
	slow.expect(protocol.TypeReply)
	held.mutex.Lock() // as while a large value is encoded
	defer held.mutex.Unlock()
	s.sockets.requestFlush(held)
	other.send(formatMutation(1, "a"))
	other.expect(protocol.TypeReply)
}

func TestPingsOfOneTurnAreAnsweredInOneWrite(t *testing.T) {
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

func TestRefusalsOfOneMessageShareAWrite(t *testing.T) {
	released := make(chan *connection, 1)
	s := startServerInRounds(t, func(g *Gateway) {
		g.sockets.flushes.release = func(connections ...*connection) { released <- connections[0] }
	})
	socket := s.dial()
	socket.send(formatSubscribe(1, "keys:missing", ""), formatSubscribe(2, "keys:missing", ""))
	pending := receiveFrom(t, released)
	s.waitForUsage(usage{resourceConnections: 1})
	s.sockets.startFlushes(pending)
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

func TestOnlySporadicRequestsStartRounds(t *testing.T) {
	r := rounds{getBatchDelay: func() time.Duration { return time.Millisecond }}
	chooseDelayAfter := func(requestCount int, silence time.Duration) time.Duration {
		r.windowStart = time.Now().Add(-sporadicWindow)
		for range requestCount {
			r.recordRequest(silence)
		}
		return r.chooseDelay()
	}
	require.Zero(t, chooseDelayAfter(100*minSporadicCount, sporadicSilence/2))
	require.Positive(t, chooseDelayAfter(100*minSporadicCount, sporadicSilence))
	require.Zero(t, chooseDelayAfter(minSporadicCount-1, sporadicSilence))
}
