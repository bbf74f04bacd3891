package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

const testRetryDelay = 2 * time.Second

// answerRequests answers the requests that the current server has got since the last call, and returns their number.
func (m *mockCluster) answerRequests(isRefused func(protocol.Request) bool) int {
	server := m.servers[m.currentURL]
	requests := server.requests
	server.requests = nil
	for _, request := range requests {
		answer := protocol.Response{Type: protocol.TypeReply, ID: request.ID, Timestamp: 1, Value: []byte("null")}
		if isRefused(request) {
			answer = protocol.Response{Type: protocol.TypeError, ID: request.ID, Error: protocol.NewError(errorcode.Overloaded, "refused")}
			answer.Error.RetryAfterMillis = testRetryDelay.Milliseconds()
		}
		m.send(answer)
	}
	return len(requests)
}

func refuseAll(protocol.Request) bool  { return true }
func refuseNone(protocol.Request) bool { return false }

// startMutations returns a channel of their errors.
func (m *mockCluster) startMutations(ctx context.Context, functionName string, count int) chan error {
	outcomes := make(chan error, count)
	for range count {
		m.client.MutateAsync(ctx, functionName, nil, func(_ Result, err error) { outcomes <- err })
	}
	m.advanceTime(0)
	return outcomes
}

func TestRetriesDoNotGrowWithTheBacklog(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:2]})
		first := m.startMutations(context.Background(), "m:m", 200)
		require.Equal(m.t, 200, m.answerRequests(refuseAll))
		later := m.startMutations(context.Background(), "m:m", 200)
		require.Zero(m.t, m.answerRequests(refuseAll), "attempts before retryAfterMs")
		for range 5 {
			m.advanceTime(testRetryDelay + retryGrid)
			require.Equal(m.t, minWindowSize, m.answerRequests(refuseAll))
		}

		m.send(protocol.Response{Type: protocol.TypeDrain})
		m.advanceTime(time.Second)
		require.Equal(m.t, testURLs[1], m.currentURL)
		require.Equal(m.t, minWindowSize, m.answerRequests(refuseNone), "attempts after a reconnect")

		for range 25 { // round trips
			m.answerRequests(refuseNone)
		}
		require.Equal(m.t, 400, len(first)+len(later))
		m.startMutations(context.Background(), "m:m", 1000)
		require.Equal(m.t, 1000, m.answerRequests(refuseNone), "the window ends with the backlog")
	})
}

func TestRefusedMutationsBlockNoQueryAndNoOtherMutationForEver(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		isLarge := func(request protocol.Request) bool { return request.Function == "m:large" }
		m.startMutations(context.Background(), "m:large", 1)
		m.answerRequests(isLarge)
		m.startMutations(context.Background(), "m:small", 1)
		require.Equal(m.t, 1, m.answerRequests(isLarge), "one refusal delays no other call")

		m.startMutations(context.Background(), "m:large", 3)
		m.answerRequests(isLarge)
		small := m.startMutations(context.Background(), "m:small", 1)
		go func() { _, _ = m.client.Query(context.Background(), "q:q", nil) }()
		m.advanceTime(0)
		require.Equal(m.t, protocol.TypeQuery, m.listRequestTypes(testURLs[0]))
		m.advanceTime(testRetryDelay + retryGrid)
		m.answerRequests(isLarge)
		require.Len(m.t, small, 1)
	})
}

func TestCallsThatEndWhileTheyWaitForASlotWereNotSent(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		var sheds atomic.Bool
		m.connect(Options{URLs: testURLs[:1], ShouldRetry: func(string, *Error) bool { return !sheds.Load() }})
		ctx, cancel := context.WithCancel(context.Background())
		m.startMutations(ctx, "m:m", minWindowSize)
		m.answerRequests(refuseAll)
		waiting := m.startMutations(ctx, "m:m", 100)

		sheds.Store(true)
		var failure *Error
		require.ErrorAs(m.t, <-m.startMutations(ctx, "m:m", 1), &failure)
		require.Equal(m.t, errorcode.Overloaded, failure.Code)

		cancel()
		m.advanceTime(0)
		for range 100 {
			require.Equal(m.t, context.Canceled, <-waiting)
		}
		require.Zero(m.t, m.answerRequests(refuseAll))
		require.Zero(m.t, m.client.mutationWindow.usedCount+m.client.mutationWindow.waiting.Len())
	})
}

// startSlowAttemptsAfterRefusal leaves a window of minWindowSize whose attempts have just started and get no answer.
func (m *mockCluster) startSlowAttemptsAfterRefusal(backlogCount int) {
	m.connect(Options{URLs: testURLs[:1]})
	m.startMutations(context.Background(), "m:slow", backlogCount)
	m.answerRequests(refuseAll)
	m.advanceTime(testRetryDelay + retryGrid)
	require.Equal(m.t, minWindowSize, m.discardRequests())
}

// discardRequests returns the number of requests that the current server has got since the last call, and answers none.
func (m *mockCluster) discardRequests() int {
	server := m.servers[m.currentURL]
	count := len(server.requests)
	server.requests = nil
	return count
}

func TestSlowAttemptsBlockNoOtherCallOnceRefusalsStop(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.startSlowAttemptsAfterRefusal(16)
		m.advanceTime(maxAdmissionWait - windowDoublingInterval)
		require.Zero(m.t, m.discardRequests(), "attempts while the server may still refuse")
		for _, expectedCount := range []int{2, 4, 8, 0} {
			m.advanceTime(windowDoublingInterval)
			require.Equal(m.t, expectedCount, m.discardRequests())
		}
		healthy := m.startMutations(context.Background(), "m:healthy", 100)
		require.Equal(m.t, 100, m.answerRequests(refuseNone))
		require.Len(m.t, healthy, 100)
	})
}

func TestLateRefusalsKeepTheWindowBounded(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		m.startMutations(context.Background(), "m:m", 200)
		m.answerRequests(refuseAll)
		for range 5 {
			m.advanceTime(testRetryDelay + retryGrid + maxAdmissionWait)
			require.Equal(m.t, 2*minWindowSize, m.answerRequests(refuseAll))
		}
	})
}

func TestWindowDoesNotGrowWithoutAConnection(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.startSlowAttemptsAfterRefusal(200)
		server := m.servers[m.currentURL]
		server.isDown = true
		for socket := range server.sockets {
			require.NoError(m.t, socket.Close())
		}
		m.advanceTime(time.Minute)
		server.isDown = false
		for m.currentURL == "" {
			m.advanceTime(retryGrid)
		}
		require.Contains(m.t, []int{minWindowSize, 2 * minWindowSize}, m.discardRequests(), "a doubling may follow the reconnect at once")
	})
}
