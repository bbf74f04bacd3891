package gateway

import (
	"context"
	"net/http"
	"testing"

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
