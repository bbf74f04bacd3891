package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/scheduler"
)

func TestQueryOutlivesOnlyASocketWithoutACloseFrame(t *testing.T) {
	s := startServer(t, newStore())
	subscribeToKey := func(key string) *rawSocket {
		socket := s.dial()
		socket.send(formatSubscribe(1, "keys:get", key))
		socket.expect(protocol.TypeResult)
		return socket
	}
	hasQuery := func(key string) bool {
		queries := s.config.Scheduler.GetStatistics().CostliestQueries
		return slices.ContainsFunc(queries, func(query scheduler.QueryStatistics) bool { return strings.Contains(query.Arguments, key) })
	}
	// A query ends with its socket if its run has not ended, which may be so just after its result. The test then starts again.
	for attempt, isKept := 0, false; !isKept; attempt++ {
		require.Less(t, attempt, 1000)
		lost, closed := subscribeToKey("lost"), subscribeToKey("closed")
		require.NoError(t, lost.Close())
		s.waitForUsage(usage{resourceConnections: 1, resourceSubscriptions: 1})
		require.NoError(t, wsutil.WriteClientMessage(closed, ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
		s.waitForUsage(usage{})
		waitUntil(t, func() bool { return !hasQuery("closed") }) // subscriptions leave their queries in order
		isKept = hasQuery("lost")
	}
}
