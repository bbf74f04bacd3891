package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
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

func TestEventStreamStartsWithAShortRetryDelay(t *testing.T) {
	var delayMillis int
	_, err := fmt.Fscanf(startServer(t, newStore()).openEventStream(), "retry: %d\n", &delayMillis)
	require.NoError(t, err)
	require.GreaterOrEqual(t, delayMillis, 250)
	require.Less(t, delayMillis, 1000)
}

func TestUnavailableServerEndsStreamsWithLongLeases(t *testing.T) {
	for name, makeUnavailable := range map[string]func(*testServer){
		"refusing": func(s *testServer) { s.SetAccepting(false) },
		"isolated": func(s *testServer) { s.SetIsolated(true) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, newStore())
			readEvent := s.openEventsAt("/v1/subscribe?function=keys:get&maxStalenessMs=3600000")
			require.Equal(t, protocol.TypeResult, readEvent().Type)
			makeUnavailable(s)
			var lastType string
			for event := readEvent(); event.Type != ""; event = readEvent() {
				lastType = event.Type
			}
			require.Equal(t, protocol.TypeStale, lastType)
			s.waitForUsage(usage{})
		})
	}
}
