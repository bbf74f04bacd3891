package client

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func TestRequestIDFollowsAStepOfTheServersClock(t *testing.T) {
	for _, clockError := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		runWithMocks(t, testURLs[:1], func(m *mockCluster) {
			server := m.servers[testURLs[0]]
			server.hello.WallClockMillis = time.Now().Add(clockError).UnixMilli()
			m.connect(Options{URLs: testURLs[:1]})
			m.advanceTime(time.Minute)
			m.send(protocol.Response{Type: protocol.TypeClock, WallClockMillis: time.Now().UnixMilli()})
			m.advanceTime(time.Minute)
			expectedTime := time.Now()
			m.client.MutateAsync(context.Background(), "m:m", nil, func(Result, error) {})
			m.advanceTime(time.Second)
			requestID := uuid.MustParse(server.requests[0].RequestID)
			require.WithinDuration(m.t, expectedTime, time.Unix(requestID.Time().UnixTime()), time.Second)
		})
	}
}
