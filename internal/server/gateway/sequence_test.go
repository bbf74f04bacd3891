package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

func addSequence(line string, sequence int) string {
	return fmt.Sprintf(`%s,"sequence":%d}`, strings.TrimSuffix(line, "}"), sequence)
}

// formatSequence returns count increments of the key "a" in sequence 1, with ids from 1.
func formatSequence(count int) []string {
	lines := make([]string, count)
	for index := range lines {
		lines[index] = addSequence(formatMutation(index+1, "a"), 1)
	}
	return lines
}

func (r *rawSocket) expectReply(id int, value string) {
	r.t.Helper()
	response := r.expect(protocol.TypeReply)
	require.EqualValues(r.t, id, response.ID)
	require.Equal(r.t, value, string(response.Value))
}

// stallKeyA blocks the reads of the key "a" until resume is called.
func (s *testServer) stallKeyA() (resume func()) {
	return s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})
}

func (s *testServer) readKey(key string) string {
	return string(s.sendHTTP(http.MethodPost, "/v1/query", fmt.Sprintf(`{"function":"keys:get","args":{"key":%q}}`, key)).Value)
}

func TestSequenceRunsInArrivalOrder(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	socket.send(formatSequence(500)...)
	for id := 1; id <= 500; id++ {
		socket.expectReply(id, strconv.Itoa(id))
	}
}

func TestSequenceDelaysOnlyItsOwnMutations(t *testing.T) {
	s := startServer(t, newStore())
	socket, resume := s.dial(), s.stallKeyA()
	socket.send(addSequence(formatMutation(1, "a"), 1), addSequence(formatMutation(2, "b"), 1), addSequence(formatMutation(3, "b"), 2))
	socket.expectReply(3, "1")
	socket.send(formatMutation(4, "b"))
	socket.expectReply(4, "2")
	resume()
	socket.expectReply(1, "1")
	socket.expectReply(2, "3")
}

func TestFinalErrorWithoutATimestampAbortsItsSequence(t *testing.T) {
	for name, test := range map[string]struct {
		original, replacement string
		expectedCode          errorcode.Code
	}{
		"after its run":  {"keys:increment", "keys:missing", errorcode.NotFound},
		"on its arrival": {`"args"`, `"arguments"`, errorcode.InvalidRequest},
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, newStore())
			socket, lines := s.dial(), formatSequence(3)
			lines[1] = strings.Replace(lines[1], test.original, test.replacement, 1)
			socket.send(lines...)
			socket.expectReply(1, "1")
			require.EqualValues(t, 2, socket.expectError(test.expectedCode, "").ID)
			require.EqualValues(t, 3, socket.expectError(errorcode.SequenceAborted, "").ID)
			require.Equal(t, "1", s.readKey("a"))
		})
	}
}

func TestRetryableErrorAbortsTheRestOfItsSequence(t *testing.T) {
	s := startServer(t, newStore())
	socket, resume := s.dial(), s.stallKeyA()
	lines := []string{formatMutation(1, "a"), formatMutation(2, "a"), formatMutation(3, "a"), formatMutation(4, "a")}
	socket.send(addSequence(lines[0], 7), addSequence(lines[1], 7), addSequence(lines[2], 7))
	waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceRequests] == 3 && s.programLoadCount.Load() > 0 })
	s.isOverloaded.Store(true)
	resume()
	socket.expectReply(1, "1")
	require.EqualValues(t, 2, socket.expectError(errorcode.Overloaded, "").ID)
	require.True(t, socket.expectError(errorcode.SequenceAborted, "").Error.IsRetryable)
	s.isOverloaded.Store(false)
	socket.send(addSequence(lines[3], 7))
	require.EqualValues(t, 4, socket.expectError(errorcode.SequenceAborted, "").ID)

	socket.send(addSequence(formatMutation(5, "b"), 6))
	socket.expectReply(5, "1")
	socket.send(addSequence(lines[1], 8), addSequence(lines[2], 8), addSequence(lines[3], 8))
	for id := 2; id <= 4; id++ {
		socket.expectReply(id, strconv.Itoa(id))
	}
}

func TestRefusalAtArrivalIsAnsweredInOrder(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.limits.quotas.connection[resourceRequests] = 2 })
	socket, resume := s.dial(), s.stallKeyA()
	socket.send(append(formatSequence(4), formatAuthenticate(signToken(t, "alice", time.Hour)))...)
	socket.expect(protocol.TypeAuthenticated)
	resume()
	socket.expectReply(1, "1")
	socket.expectReply(2, "2")
	require.EqualValues(t, 3, socket.expectError(errorcode.Overloaded, "requests in flight").ID)
	require.EqualValues(t, 4, socket.expectError(errorcode.SequenceAborted, "").ID)
}

func TestClosedConnectionDropsItsQueuedMutations(t *testing.T) {
	s := startServer(t, newStore(), func(g *Gateway) { g.timeouts.Request = time.Hour })
	socket, resume := s.dial(), s.stallKeyA()
	socket.send(formatSequence(1)...)
	waitUntil(t, func() bool { return s.programLoadCount.Load() > 0 }) // or it might wait for the parsing of the others, and be refused
	socket.send(slices.Repeat(formatSequence(1), maxSequencedCount-1)...)
	socket.send(formatSequence(1)...)
	require.Zero(t, socket.expectError(errorcode.LimitExceeded, "16384 unanswered mutations").ID)

	other := s.dial()
	other.send(addSequence(formatMutation(1, "a"), 1), addSequence(formatMutation(2, "b"), 1))
	require.NoError(t, socket.Close())
	require.NoError(t, other.Close())
	waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceConnections] == 0 })
	resume()
	s.waitForUsage(usage{})
	require.Equal(t, "2", s.readKey("a"))
	require.Equal(t, "null", s.readKey("b"))
}

func TestAbortedSequencesStayAbortedInBoundedMemory(t *testing.T) {
	s := sequences{queues: map[uint64][]sequencedMutation{}}
	const count = 10 * maxAbortedCount
	for index := range uint64(count) {
		number := 2 + 2*(index*7%count)
		s.queues[number] = make([]sequencedMutation, 1)
		s.removeFirst(number, true)
	}
	for index := range uint64(count) {
		require.True(t, s.isAborted(2+2*index))
	}
	require.False(t, s.isAborted(2*count-1))
	require.False(t, s.isAborted(2*count+1))
	require.Len(t, s.abortedNumbers, maxAbortedCount)
	require.Empty(t, s.queues)
}

func TestInvalidSequenceIsRefused(t *testing.T) {
	socket := startServer(t, newStore()).dial()
	for _, line := range []string{addSequence(formatMutation(1, "a"), 0), addSequence(formatMutation(1, "a"), -1), addSequence(formatSubscribe(1, "keys:get", "a"), 1)} {
		socket.send(line)
		require.EqualValues(t, 1, socket.expectError(errorcode.InvalidRequest, "sequence must be").ID)
	}
}
