package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestResumedSubscriptionWaitsForItsRemovedFunction(t *testing.T) {
	s := startServer(t, newStore())
	deployProgram := func(version uint64, deployed functiontest.Program) {
		s.catalog.SetProgram(version, deployed)
		require.NoError(t, s.store.ActivateCatalog(version-1, version, 0, testTimeout))
	}
	// skipUntil requires that no subscription ends meanwhile.
	skipUntil := func(socket *rawSocket, responseType string) protocol.Response {
		for {
			response, err := socket.receive()
			require.NoError(t, err)
			require.False(t, response.IsEnded)
			if response.Type == responseType {
				return response
			}
		}
	}
	refreshing, resuming, resumingGroup := s.dial(), s.dial(), s.dial()
	refreshing.send(formatSubscribe(1, "keys:get", "a"))
	label := skipUntil(refreshing, protocol.TypeResult).Timestamp
	deployProgram(1, nil)
	refreshing.send(formatAuthenticate(signToken(t, "alice", time.Hour)))
	const call = `"function":"keys:get","args":{"key":"a"}`
	resuming.send(fmt.Sprintf(`{"type":"subscribe","id":1,%s,"resume":{"timestamp":%d}}`, call, label))
	resumingGroup.send(fmt.Sprintf(`{"type":"subscribe","id":1,"group":[{%s},{%[1]s}],"resume":{"timestamp":%d}}`, call, label))
	skipUntil(refreshing, protocol.TypeAuthenticated)
	sockets := []*rawSocket{refreshing, resuming, resumingGroup}
	for _, socket := range sockets {
		require.Equal(t, errorcode.NotFound, skipUntil(socket, protocol.TypeError).Error.Code)
	}
	s.write("a", "7")
	deployProgram(2, program)
	for _, socket := range sockets {
		require.Contains(t, string(skipUntil(socket, protocol.TypeResult).Value), "7")
	}
}
