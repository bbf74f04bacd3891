package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShutdownWaitsForAnHTTPResponseThatIsBeingWritten(t *testing.T) {
	listenerClosed := make(chan struct{})
	s := startServer(t, newStore(), func(g *Gateway) {
		g.httpServer.RegisterOnShutdown(func() { close(listenerClosed) })
		g.routes.HandleFunc("/late", func(writer http.ResponseWriter, request *http.Request) {
			go g.Shutdown(context.Background(), testTimeout)
			select {
			case <-listenerClosed:
				writer.WriteHeader(http.StatusNoContent)
			case <-request.Context().Done():
			}
		})
	})
	response, err := http.DefaultClient.Do(s.newRequest(http.MethodPost, "/late", ""))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNoContent, response.StatusCode)
	<-s.closed
}

func TestShutdownWaitsForASlowReaderOfAnHTTPResponse(t *testing.T) {
	t.Parallel()
	const valueBytes = 16 << 20 // more than the buffers of the sockets
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.DrainGrace = 0 })
	s.write("a", `"`+strings.Repeat("x", valueBytes)+`"`)
	response, err := http.DefaultClient.Do(s.newRequest(http.MethodPost, "/v1/query", `{"function":"keys:get","args":{"key":"a"}}`))
	require.NoError(t, err)
	defer response.Body.Close()
	go s.Shutdown(context.Background(), time.Hour)
	time.Sleep(2 * closeTimeout) // the reader's pause
	byteCount, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.Greater(t, byteCount, int64(valueBytes))
	<-s.closed
}
