package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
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

// The handler stands for the write of a large response to a slow reader, which ends within the drain.
func TestKnownIssueShutdownCutsOffASlowResponse(t *testing.T) {
	const drainDuration = time.Minute
	s := startServer(t, newStore(), func(g *Gateway) {
		g.routes.HandleFunc("/slow", func(writer http.ResponseWriter, request *http.Request) {
			go g.Shutdown(context.Background(), drainDuration)
			select {
			case <-time.After(drainDuration / 2):
				writer.WriteHeader(http.StatusNoContent)
			case <-request.Context().Done():
			}
		})
	})
	response, violation := http.DefaultClient.Do(s.newRequest(http.MethodPost, "/slow", ""))
	if violation == nil {
		require.NoError(t, response.Body.Close())
	}
	<-s.closed
	knownissue.ExpectFailure(t, violation)
}
