package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
)

func TestEventSourceGetsARetryableRefusalAsAnEvent(t *testing.T) {
	s := startServer(t, newStore())
	require.Equal(t, http.StatusNotFound, s.sendHTTP(http.MethodGet, "/v1/subscribe?function=keys:absent", "", "Accept", "text/event-stream").status)
	s.isRefusing.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, s.sendHTTP(http.MethodGet, "/v1/subscribe?function=keys:get", "").status)
	readEvent := s.openEvents("a", "Accept", "text/event-stream")
	refusal := readEvent()
	require.Equal(t, errorcode.Unavailable, refusal.Error.Code)
	require.True(t, refusal.IsEnded)
	require.Zero(t, readEvent())
}
