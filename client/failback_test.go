package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/servertest"
)

func TestClientReturnsToItsPreferredServerOnceThatAccepts(t *testing.T) {
	defer func(minDelay, maxDelay time.Duration) { minFailbackDelay, maxFailbackDelay = minDelay, maxDelay }(minFailbackDelay, maxFailbackDelay)
	minFailbackDelay, maxFailbackDelay = 5*time.Millisecond, 10*time.Millisecond
	type change struct {
		serverURL string
		err       error
	}
	changes, sockets := make(chan change, 10), make(chan net.Conn, 10)
	var refusedAddress atomic.Value
	var refusalCount, tokenFailureCount atomic.Int32
	var isTokenFailing atomic.Bool
	client, err := New(Options{
		URLs:               []string{servertest.Start(t, servertest.NewConfig()).GetURL(), servertest.Start(t, servertest.NewConfig()).GetURL()},
		OnConnectionChange: func(serverURL string, err error) { changes <- change{serverURL, err} },
		GetToken: func(context.Context) (string, error) {
			if isTokenFailing.Load() {
				tokenFailureCount.Add(1)
				return "", errors.New("unavailable")
			}
			return "", nil
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if refusedAddress.Load() == address {
				refusalCount.Add(1)
				return nil, errors.New("refused")
			}
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			sockets <- socket
			return socket, err
		},
	})
	require.NoError(t, err)
	defer client.Close()
	receiveChange := func() change {
		require.Eventually(t, func() bool { return len(changes) > 0 }, 20*time.Second, time.Millisecond)
		return <-changes
	}

	preferredURL := receiveChange().serverURL
	refusedAddress.Store(strings.TrimPrefix(preferredURL, "http://"))
	require.NoError(t, (<-sockets).Close())
	require.NotErrorIs(t, receiveChange().err, ErrFailback)
	otherURL := receiveChange().serverURL
	require.NotEqual(t, preferredURL, otherURL)
	require.Eventually(t, func() bool { return refusalCount.Load() >= 3 }, 20*time.Second, time.Millisecond)
	require.Empty(t, changes, "a failed probe must not end the connection")

	isTokenFailing.Store(true)
	require.Eventually(t, func() bool { return tokenFailureCount.Swap(0) > 0 }, 20*time.Second, time.Millisecond)
	refusedAddress.Store("")
	require.Eventually(t, func() bool { return tokenFailureCount.Load() >= 3 }, 20*time.Second, time.Millisecond)
	require.Empty(t, changes, "a client without a token must keep its connection")

	isTokenFailing.Store(false)
	require.Equal(t, change{otherURL, ErrFailback}, receiveChange())
	require.Equal(t, change{preferredURL, nil}, receiveChange())
	time.Sleep(5 * maxFailbackDelay)
	require.Len(t, sockets, 2, "the probe becomes the connection, and no other follows")
}
