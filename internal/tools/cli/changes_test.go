package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/bulk"
)

// Behind a partition, the server keeps sending while the command waits for a line and then reconnects.
func TestStorageKeepsChangesForAsLongAsTheCommandReconnects(t *testing.T) {
	require.Greater(t, bulk.ResumeMargin, transferIdleTimeout+reconnectTimeout)
}

func TestSilentChangeStreamIsResumedWithAGrowingTimeout(t *testing.T) {
	defer func(original time.Duration) { minStreamIdleTimeout = original }(minStreamIdleTimeout)
	minStreamIdleTimeout = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // below transferIdleTimeout
	defer cancel()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			_, _ = fmt.Fprintln(writer, `{"resolved":5,"cluster":"c"}`)
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
			return
		}
		select { // storage is slow
		case <-time.After(10 * minStreamIdleTimeout):
			_, _ = fmt.Fprintf(writer, `{"error":{"code":"invalid_request","message":"from %s"}}`+"\n", request.FormValue("from"))
		case <-request.Context().Done():
		}
	}))
	defer server.Close()
	follower := changeFollower{target: &serverTarget{url: server.URL}, parameters: url.Values{}, output: io.Discard, onRetry: func(error) {}}
	require.ErrorContains(t, follower.follow(ctx), "from 5")
}

func TestChangeStreamKeepsItsClusterIDAcrossAServerThatNamesNone(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("from") == "4" {
			_, _ = fmt.Fprintln(writer, `{"resolved":5}`)
			return
		}
		_, _ = fmt.Fprintf(writer, `{"error":{"code":"invalid_request","message":"cluster %s."}}`+"\n", request.FormValue("cluster"))
	}))
	defer server.Close()
	parameters := url.Values{"from": {"4"}, "cluster": {"id-term"}}
	follower := changeFollower{target: &serverTarget{url: server.URL}, parameters: parameters, output: io.Discard, onRetry: func(error) {}}
	require.ErrorContains(t, follower.follow(t.Context()), "cluster id.")
}
