package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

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
