package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

func TestQueuedMutationIsNotSentAsAnotherCaller(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		var token atomic.Value
		token.Store("ann")
		m.servers[testURLs[0]].isDown = true
		m.connect(Options{URLs: testURLs[:1], GetToken: func(context.Context) (string, error) { return token.Load().(string), nil }})
		done := make(chan error, 1)
		m.client.MutateAsync(context.Background(), "m:m", nil, func(_ Result, err error) { done <- err })
		token.Store("bob")
		m.servers[testURLs[0]].isDown = false
		m.advanceTime(time.Minute)
		require.Equal(m.t, "authenticate", m.listRequestTypes(testURLs[0]))
		var failure *Error
		require.ErrorAs(m.t, <-done, &failure)
		require.Equal(m.t, errorcode.Unauthenticated, failure.Code)
	})
}

// The clock of a synctest bubble is years behind the real one.
func TestRequestIDHasTheTimeOfACorrectedClock(t *testing.T) {
	uuid.Must(uuid.NewV7())
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		m.client.MutateAsync(context.Background(), "m:m", nil, func(Result, error) {})
		m.advanceTime(0)
		requestID := uuid.MustParse(m.servers[testURLs[0]].requests[0].RequestID)
		require.WithinDuration(m.t, time.Now(), time.Unix(requestID.Time().UnixTime()), time.Millisecond)
		require.EqualValues(m.t, 7, requestID.Version())
	})
}

func TestRequestIDHasTheServersTimeOfTheFirstAttempt(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		server, serverTime := m.servers[testURLs[0]], time.Now().Add(72*time.Hour)
		server.isDown, server.hello.WallClockMillis = true, serverTime.UnixMilli()
		m.connect(Options{URLs: testURLs[:1]})
		m.client.MutateAsync(context.Background(), "m:m", nil, func(Result, error) {})
		m.advanceTime(time.Minute)
		server.isDown = false
		m.advanceTime(time.Minute)
		requestID := uuid.MustParse(server.requests[0].RequestID)
		require.WithinDuration(m.t, serverTime, time.Unix(requestID.Time().UnixTime()), time.Second)
	})
}

func TestAnswerDoesNotReachAnotherCaller(t *testing.T) {
	for requestType, expectedCode := range map[string]errorcode.Code{protocol.TypeQuery: errorcode.Unauthenticated, protocol.TypeMutation: errorcode.OutcomeUnknown} {
		runWithMocks(t, testURLs[:1], func(m *mockCluster) {
			var token atomic.Value
			token.Store("ann")
			m.connect(Options{URLs: testURLs[:1], GetToken: func(context.Context) (string, error) { return token.Load().(string), nil }})
			done := make(chan error, 1)
			pending := &request{line: protocol.Request{Type: requestType}, ctx: context.Background(), onDone: func(_ Result, err error) { done <- err }}
			require.NoError(m.t, m.client.startRequest(pending, "m:f", nil))
			token.Store("bob")
			m.send(protocol.Response{Type: protocol.TypeAuthenticated, ExpiresInMillis: 1000})
			m.advanceTime(time.Second)
			m.send(protocol.Response{Type: protocol.TypeReply, ID: m.servers[testURLs[0]].requests[1].ID, Timestamp: 1, Value: []byte(`"private"`)})
			var failure *Error
			require.ErrorAs(m.t, <-done, &failure)
			require.Equal(m.t, expectedCode, failure.Code)
		})
	}
}

func TestActionResultDoesNotReachAnotherCaller(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		var token atomic.Value
		token.Store("ann")
		m.connect(Options{URLs: testURLs[:1], GetToken: func(context.Context) (string, error) { return token.Load().(string), nil }})
		local, remote := net.Pipe()
		m.client.actionTransport.DialContext = func(context.Context, string, string) (net.Conn, error) { return local, nil }
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		done := make(chan error, 1)
		go func() {
			_, err := m.client.RunAction(context.Background(), "m:a", nil)
			done <- err
		}()
		token.Store("bob")
		m.send(protocol.Response{Type: protocol.TypeAuthenticated, ExpiresInMillis: 1000})
		m.advanceTime(time.Second)
		_, err := io.WriteString(remote, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 11\r\n\r\n{\"value\":1}")
		require.NoError(m.t, err)
		var failure *Error
		require.ErrorAs(m.t, <-done, &failure)
		require.Equal(m.t, errorcode.OutcomeUnknown, failure.Code)
	})
}

func TestUnsentCallWithTheCallersRequestIDHasAnUnknownOutcome(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.servers[testURLs[0]].isDown = true
		m.connect(Options{URLs: testURLs[:1]})
		requestID := uuid.Must(uuid.NewV7()).String()
		requireUnknown := func(ctx context.Context, cause error) {
			done := make(chan error, 1)
			go func() {
				_, err := m.client.MutateWithRequestID(ctx, "m:m", nil, requestID)
				done <- err
			}()
			m.advanceTime(time.Minute)
			err := <-done
			var failure *Error
			require.ErrorIs(m.t, err, cause)
			require.ErrorAs(m.t, err, &failure)
			require.Equal(m.t, errorcode.OutcomeUnknown, failure.Code)
			require.Equal(m.t, requestID, failure.RequestID)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		requireUnknown(ctx, context.DeadlineExceeded)
		requireUnknown(ctx, context.DeadlineExceeded) // ctx has ended before the call
		m.client.Close()
		requireUnknown(context.Background(), ErrClosed)
	})
}

func TestBlockingCallDoesNotWaitForCallbacks(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		server, unblocked := m.servers[testURLs[0]], make(chan struct{})
		defer close(unblocked)
		m.client.MutateAsync(context.Background(), "m:first", nil, func(Result, error) { <-unblocked })
		done := make(chan error, 1)
		go func() {
			_, err := m.client.Mutate(context.Background(), "m:second", nil)
			done <- err
		}()
		m.advanceTime(time.Millisecond)
		for _, request := range server.requests {
			m.send(protocol.Response{Type: protocol.TypeReply, ID: request.ID, Timestamp: 1, Value: []byte("null")})
		}
		require.Len(m.t, done, 1)
		require.NoError(m.t, <-done)
	})
}

func TestRetryDoesNotWaitForCallbacks(t *testing.T) {
	for _, shouldRetry := range []func(string, *Error) bool{nil, func(string, *Error) bool { return true }} {
		runWithMocks(t, testURLs[:1], func(m *mockCluster) {
			unblocked := make(chan struct{})
			defer close(unblocked)
			m.connect(Options{URLs: testURLs[:1], ShouldRetry: shouldRetry, OnRetry: func(string, *Error) {}})
			m.client.MutateAsync(context.Background(), "m:first", nil, func(Result, error) { <-unblocked })
			m.advanceTime(0)
			m.answerRequests(refuseNone)
			done := make(chan error, 1)
			go func() {
				_, err := m.client.Mutate(context.Background(), "m:second", nil)
				done <- err
			}()
			m.advanceTime(0)
			m.answerRequests(refuseAll)
			m.advanceTime(testRetryDelay + retryGrid)
			require.Equal(m.t, 1, m.answerRequests(refuseNone))
			require.NoError(m.t, <-done)
		})
	}
}

// lateFailingSocket delays the end of the client's reader, as a busy machine does.
type lateFailingSocket struct {
	net.Conn
	mayFail chan struct{}
}

func (s lateFailingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if err != nil {
		<-s.mayFail
	}
	return count, err
}

func TestCallsDirectlyAfterPauseWait(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		mayFail := make(chan struct{})
		defer close(mayFail)
		m.wrapSocket = func(socket net.Conn) net.Conn { return lateFailingSocket{socket, mayFail} }
		m.connect(Options{URLs: testURLs[:1]})
		m.client.Pause()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		done := make(chan error, 2)
		m.client.MutateAsync(ctx, "m:m", nil, func(_ Result, err error) { done <- err })
		go func() {
			_, err := m.client.RunAction(ctx, "m:a", nil)
			done <- err
		}()
		m.advanceTime(2 * time.Second)
		require.Equal(m.t, 1, m.servers[testURLs[0]].dialCount)
		for range 2 {
			err := <-done
			require.ErrorIs(m.t, err, context.DeadlineExceeded)
			require.NotErrorAs(m.t, err, new(*Error), "the outcome of an unsent call is certain")
		}
	})
}
