package gateway

import (
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// A limit of 16 open files has two reserves of 2.
func limitOpenFiles(g *Gateway) { g.descriptors = newDescriptorQuota(16) }

func (s *testServer) waitForSocketCount(expected int) {
	waitUntil(s.t, func() bool { return len(s.descriptors.semaphore) == expected+1 }) // Accept holds one element
}

func TestServerRefusesSubscribersBeforeItsDescriptorsRunOut(t *testing.T) {
	s := startServer(t, newStore(), limitOpenFiles)
	var sockets []*rawSocket
	for range s.descriptors.maxPersistentCount - 1 {
		sockets = append(sockets, s.dial())
	}
	idle, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	s.waitForSocketCount(len(sockets) + 1)

	for _, path := range []string{protocol.SyncPath, "/v1/subscribe?function=keys:get"} {
		reply := s.sendHTTP(http.MethodGet, path, "",
			"Upgrade", "websocket", "Connection", "Upgrade", "Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ==", "Sec-WebSocket-Version", "13")
		require.NotNil(t, reply.Error, "%s has status %d", path, reply.status)
		require.Equal(t, errorcode.Overloaded, reply.Error.Code, reply.Error.Message)
		require.Contains(t, reply.Error.Message, "limit of 16 open files")
	}
	require.Equal(t, http.StatusOK, s.sendHTTP(http.MethodGet, "/healthz", "").status)
	s.waitForSocketCount(len(sockets) + 1) // none of these requests has kept its socket

	require.NoError(t, idle.Close())
	require.NoError(t, sockets[0].Close())
	s.waitForSocketCount(len(sockets) - 1)
	s.dial()
}

func TestSocketsWithoutARequestDoNotKeepOthersOut(t *testing.T) {
	s := startServer(t, newStore(), limitOpenFiles, func(g *Gateway) { g.httpServer.ReadHeaderTimeout = time.Hour })
	subscriber := s.dial()
	for index := range 2 * cap(s.descriptors.semaphore) {
		idle, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = idle.Close() })
		_, err = idle.Write([]byte("GET /"[:index%5]))
		require.NoError(t, err)
	}
	response, err := (&http.Client{Timeout: testTimeout}).Get(s.url + "/readyz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	subscriber.send(formatSubscribe(1, "keys:get", "a"))
	subscriber.expect(protocol.TypeResult)
}

func TestListenerAcceptsOnlyWithAFreeDescriptor(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	listener := &socketListener{isDeferred: new(atomic.Bool), Listener: inner, semaphore: make(chan struct{}, 1), idle: new(idleSockets), closed: make(chan struct{})}
	for range 3 {
		conn, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
	}
	first, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, first.Close())
	second, err := listener.Accept()
	require.NoError(t, err)
	defer second.Close()

	require.Error(t, first.Close()) // a repeated Close releases nothing
	require.Len(t, listener.semaphore, 1)
	close(listener.closed) // inner stays open, with the third connection in its queue
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestDeferredListenerAcceptsOnlyOnceThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &socketListener{isDeferred: new(atomic.Bool), semaphore: make(chan struct{}, 1)}
		l.isDeferred.Store(true)
		time.AfterFunc(time.Second, func() { l.isDeferred.Store(false) })
		startTime := time.Now()
		require.True(t, l.acquireDescriptor())
		require.GreaterOrEqual(t, time.Since(startTime), time.Second)
	})
}
