package gateway

import (
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/protocol"
)

func TestClientWithAMinIntervalGetsOnlyTheChangesThatItWaitsFor(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	connection := newClient(t, client.Options{URLs: []string{s.url}})
	_, err := connection.Subscribe("keys:get", nil, func(client.Update) {}, client.WithMinInterval(2*time.Hour))
	require.ErrorContains(t, err, "from 0 to 1h0m0s, got 2h0m0s")

	var changeCount atomic.Int32
	throttled, err := connection.Subscribe("keys:get", keyArguments{"a"}, func(update client.Update) {
		if update.Kind == client.Changed {
			changeCount.Add(1)
		}
	}, client.WithMinInterval(time.Hour))
	require.NoError(t, err)
	require.NoError(t, throttled.WaitForTimestamp(t.Context(), s.write("a", "0")))
	initialCount, plain := changeCount.Load(), subscribe(t, connection, "keys:get", "a")
	for _, value := range []string{"1", "2", "3"} {
		s.write("a", value)
		plain.waitForValue(value)
	}
	require.NoError(t, throttled.WaitForTimestamp(t.Context(), s.write("a", "4")))
	require.Equal(t, initialCount+1, changeCount.Load())
}

func TestEventsOfAMinIntervalAreThatFarApart(t *testing.T) {
	t.Parallel()
	s, startTime := startServer(t, newStore()), time.Now()
	readEvent := s.openEventsAt("/v1/subscribe?function=keys:get&minIntervalMs=500&args=" + url.QueryEscape(string(encodeJSON(keyArguments{"a"}))))
	require.Equal(t, protocol.TypeResult, readEvent().Type)
	s.write("a", "1")
	require.Equal(t, "1", string(readEvent().Value))
	require.GreaterOrEqual(t, time.Since(startTime), 500*time.Millisecond)
}
