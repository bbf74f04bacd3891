package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// expireTokenInUpload returns a socket of alice whose token has expired, and the unsent rest of a mutation's frame.
func (s *testServer) expireTokenInUpload() (socket *rawSocket, remainder []byte) {
	socket = s.dial()
	socket.send(formatAuthenticate(signToken(s.t, "alice", time.Hour)), formatSubscribe(1, "keys:get", "a"))
	socket.expect(protocol.TypeAuthenticated)
	socket.expect(protocol.TypeResult)
	return socket, s.startUploadAndExpireToken(socket, 0)
}

// startUploadAndExpireToken makes the token of the only connection expire age ago, and returns the unsent rest of a mutation's frame.
func (s *testServer) startUploadAndExpireToken(socket *rawSocket, age time.Duration) []byte {
	line := fmt.Appendf(nil, `{"type":"mutation","id":2,"function":"keys:increment","args":{"key":"a"},"requestId":%q}`, uuid.Must(uuid.NewV7()))
	frame := ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewTextFrame(line)))
	_, err := socket.Write(frame[:20])
	require.NoError(s.t, err)
	c := s.registry.listConnections()[0]
	waitUntil(s.t, func() bool { return c.uploadDeadline.Load() != 0 })
	c.mutex.Lock()
	c.principal.ExpiresAt = time.Now().Add(-age)
	c.requestJob() // orders the change before the next run of the job, which reads principal without the mutex
	c.flushAndUnlock()
	return frame[20:]
}

func TestUploadThatOutlastsItsTokenRunsOnlyWithANewTokenOfItsCaller(t *testing.T) {
	for name, test := range map[string]struct {
		token           string
		isValid, isSame bool
	}{
		"same caller":                     {signToken(t, "alice", time.Hour), true, true},
		"another caller":                  {signToken(t, "bob", time.Hour), true, false},
		"anonymous":                       {"", true, false},
		"expired token of another caller": {signToken(t, "bob", -time.Hour), false, false},
		"invalid signature":               {signToken(t, "alice", time.Hour) + "AAAA", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, newStore())
			socket, remainder := s.expireTokenInUpload()
			require.True(t, socket.expectError(errorcode.Unavailable, "expired during an upload").IsEnded)
			_, err := socket.Write(remainder)
			require.NoError(t, err)
			socket.send(formatAuthenticate(signToken(t, "alice", -time.Hour)), formatAuthenticate(test.token))
			if test.isValid {
				socket.expect(protocol.TypeAuthenticated)
			}
			if test.isSame {
				require.EqualValues(t, 2, socket.expect(protocol.TypeReply).ID)
				return
			}
			socket.expectError(errorcode.Unauthenticated, "token")
			socket.expectClose(ws.StatusPolicyViolation)
			require.Equal(t, "null", string(s.openEvents("a")().Value))
		})
	}
}

func TestStalledUploadDoesNotKeepAnExpiredConnectionOpen(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Write = 2 * time.Second })
	socket, _ := s.expireTokenInUpload()
	failure := socket.expect(protocol.TypeError)
	if failure.IsEnded { // absent if timeouts.Write has passed before the expiry
		failure = socket.expect(protocol.TypeError)
	}
	require.Equal(t, errorcode.Unauthenticated, failure.Error.Code)
	socket.expectClose(ws.StatusPolicyViolation)
}

func TestQueuedMutationDoesNotStartAfterItsTokenHasExpiredInAnUpload(t *testing.T) {
	s := startServer(t, newStore())
	socket, resume := s.dial(), s.stallKeyA()
	socket.send(formatAuthenticate(signToken(t, "alice", time.Hour)))
	socket.expect(protocol.TypeAuthenticated)
	socket.send(addSequence(formatMutation(5, "a"), 1), addSequence(formatMutation(6, "b"), 1), addSequence(formatMutation(7, "b"), 1))
	waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceRequests] == 3 })
	s.startUploadAndExpireToken(socket, 0)
	resume()
	socket.expectReply(5, "1")
	require.EqualValues(t, 6, socket.expectError(errorcode.Unavailable, "expired during an upload").ID)
	require.EqualValues(t, 7, socket.expectError(errorcode.SequenceAborted, "").ID)
	require.Equal(t, "null", s.readKey("b"))
}

func TestUploadKeepsAnExpiredConnectionOpenForALimitedTime(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Write = time.Hour })
	socket := s.dial()
	socket.send(formatAuthenticate(signToken(t, "alice", time.Hour)))
	socket.expect(protocol.TypeAuthenticated)
	s.startUploadAndExpireToken(socket, maxExpiredTime)
	socket.expectError(errorcode.Unauthenticated, "token has expired")
	socket.expectClose(ws.StatusPolicyViolation)
}
