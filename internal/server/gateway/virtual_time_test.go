package gateway

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

// runOnVirtualTime runs test with one server that has the default timeouts. A Go client needs its dialNetwork.
func runOnVirtualTime(t *testing.T, test func(t *testing.T, s *testServer)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := &simulation{t: t, store: newStore()}
		cluster.startServer()
		s := cluster.servers[0]
		s.store, s.url = cluster.store, "http://127.0.0.1:1"
		s.dialNetwork = func(ctx context.Context, _, _ string) (net.Conn, error) { return s.listener.dial(ctx) }
		test(t, s.testServer)
	})
}
