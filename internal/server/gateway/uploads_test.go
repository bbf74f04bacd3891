package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAdminBodiesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{adminMemory: newUploadMemory(2 * 1000 * adminBodyCopyCount * uploadMemoryDivisor)}
		var startedCount atomic.Int32
		finish := make(chan struct{})
		handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			<-finish
		})
		for _, bodyBytes := range []int{1000, 1000, 1000, 50_000, 0} {
			go g.serveWithinMemory(handler, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", bodyBytes))))
			synctest.Wait()
		}
		require.EqualValues(t, 3, startedCount.Load())
		close(finish)
		synctest.Wait()
		require.EqualValues(t, 5, startedCount.Load())
	})
}

func TestCompressedAdminBodyGetsAllTheMemory(t *testing.T) {
	g := &Gateway{adminMemory: newUploadMemory(1 << 20)}
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("x"))
	request.Header.Set("Content-Encoding", "zstd")
	hasFreeMemory := true
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { hasFreeMemory = g.adminMemory.semaphore.TryAcquire(1) })
	g.serveWithinMemory(handler, httptest.NewRecorder(), request)
	require.False(t, hasFreeMemory)
}

func TestLargeHeadersWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{headerMemory: newUploadMemory(maxRawHeaderBytes * uploadMemoryDivisor)}
		readHeader := func(byteCount int) (*socket, error) {
			client, server := net.Pipe()
			defer server.Close()
			s := &socket{Conn: server}
			g.observeConnectionState(s, http.StateNew)
			go func() { _, _ = client.Write(make([]byte, byteCount)) }()
			_, err := io.CopyN(io.Discard, s, int64(byteCount))
			return s, err
		}
		unfinished, err := readHeader(100 << 10)
		require.NoError(t, err)
		_, err = readHeader(100 << 10)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = readHeader(maxSmallHeaderBytes)
		require.NoError(t, err)
		g.observeConnectionState(unfinished, http.StateClosed)
		_, err = readHeader(100 << 10)
		require.NoError(t, err)
	})
}
