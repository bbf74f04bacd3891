// Package servertest runs a complete subscription server on an in-memory store, for tests.
package servertest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/auth"
)

// The credentials of NewConfig.
const (
	AdminToken = "admin-token-of-the-tests"
	JWTSecret  = "jwt-secret-of-the-tests-32-bytes-long"
)

// NewConfig returns the configuration of a server on a free loopback port and an empty store.
func NewConfig() server.Config {
	return server.Config{
		Store:         kvtest.NewStore(host.NewSystem()),
		ListenAddress: "127.0.0.1:0",
		Auth:          auth.Config{AdminToken: AdminToken, JWTSecret: JWTSecret},
		Registry:      prometheus.NewRegistry(),
		Logger:        slog.New(slog.DiscardHandler),
	}
}

// Start runs a server until the test ends.
func Start(t testing.TB, config server.Config) *server.Server {
	ctx, cancel := context.WithCancel(t.Context())
	running, err := server.New(ctx, config)
	var stopped sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		stopped.Wait()
		require.NoError(t, err)
	})
	require.NoError(t, err)
	stopped.Go(func() { err = running.Run(ctx) })
	return running
}
