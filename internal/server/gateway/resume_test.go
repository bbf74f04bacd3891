package gateway

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/scheduler"
)

func TestQueryOutlivesOnlyASocketWithoutACloseFrame(t *testing.T) {
	s := startServer(t, newStore())
	subscribeToKey := func(key string) *rawSocket {
		socket := s.dial()
		socket.send(formatSubscribe(1, "keys:get", key))
		socket.expect(protocol.TypeResult)
		return socket
	}
	hasQuery := func(key string) bool {
		queries := s.config.Scheduler.GetStatistics().CostliestQueries
		return slices.ContainsFunc(queries, func(query scheduler.QueryStatistics) bool { return strings.Contains(query.Arguments, key) })
	}
	// A query ends with its socket if its run has not ended, which may be so just after its result. The test then starts again.
	for attempt, isKept := 0, false; !isKept; attempt++ {
		require.Less(t, attempt, 1000)
		lost, closed := subscribeToKey("lost"), subscribeToKey("closed")
		require.NoError(t, lost.Close())
		s.waitForUsage(usage{resourceConnections: 1, resourceSubscriptions: 1})
		require.NoError(t, wsutil.WriteClientMessage(closed, ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
		s.waitForUsage(usage{})
		waitUntil(t, func() bool { return !hasQuery("closed") }) // subscriptions leave their queries in order
		isKept = hasQuery("lost")
	}
}

// countingListener counts the writes to its connections before they are detached.
type countingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type countingConn struct {
	*net.TCPConn
	writeCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{conn.(*net.TCPConn), &l.writeCount}, nil
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.TCPConn.Write(data)
}

func TestHandshakeResponseSharesTheWriteOfHello(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	counting := &countingListener{Listener: listener}
	s := startServerOn(t, newStore(), counting, func(*testServer) {})
	s.dial()
	require.Zero(t, counting.writeCount.Load())

	refusal := s.sendHTTP(http.MethodGet, protocol.SyncPath, "", "Upgrade", "websocket", "Connection", "Upgrade", "Sec-WebSocket-Version", "13", "Sec-WebSocket-Key", "short")
	require.Equal(t, http.StatusBadRequest, refusal.status)
}
