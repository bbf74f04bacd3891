package client

import (
	"context"
	"encoding/json"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func TestSlowCallbackGetsStaleAndThenOnlyTheNewestValue(t *testing.T) {
	const valueCount = 250
	for _, callbackTime := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connectWithDefaultInterval()
			m.silenceServers(testURLs) // pings wait behind the burst
			var mutex sync.Mutex
			var lateUpdates []Update
			startTime := time.Now()
			subscription, err := m.client.Subscribe("m:slow", nil, func(update Update) {
				mutex.Lock()
				if lateUpdates != nil || update.Kind == Stale || time.Since(startTime) > 1950*time.Millisecond {
					lateUpdates = append(lateUpdates, update)
				}
				mutex.Unlock()
				if update.Kind == Changed {
					time.Sleep(callbackTime)
				}
			})
			require.NoError(m.t, err)
			var burst []byte
			for label := uint64(1); label <= valueCount+1; label++ {
				response := protocol.Response{Type: protocol.TypeResult, ID: subscription.id, Timestamp: label, Value: strconv.AppendUint(nil, label, 10)}
				if label > valueCount {
					response.Type, response.Value = protocol.TypeUnchanged, nil
				}
				line, _ := json.Marshal(response)
				burst = append(burst, ws.MustCompileFrame(ws.NewTextFrame(line))...)
			}
			for socket := range m.servers[testURLs[0]].sockets {
				go func() { _, _ = socket.Write(burst) }()
			}
			m.advanceTime(2*time.Second + 2*callbackTime)

			mutex.Lock()
			defer mutex.Unlock()
			require.Len(m.t, lateUpdates, 3, callbackTime)
			newest := Update{Kind: Changed, Timestamp: valueCount + 1, Value: json.RawMessage(strconv.Itoa(valueCount))}
			require.Equal(m.t, []any{Stale, newest, Stale}, []any{lateUpdates[0].Kind, lateUpdates[1], lateUpdates[2].Kind})
			require.NoError(m.t, subscription.WaitForTimestamp(context.Background(), newest.Timestamp))
		})
	}
}

func TestCallbacksThatEndAStaleStateDoNotStartAnother(t *testing.T) {
	for subscriptionCount, callbackTime := range map[int]time.Duration{1: 3 * time.Second, 100: 30 * time.Millisecond} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connectWithDefaultInterval()
			server := m.servers[testURLs[0]]
			server.requests = nil
			var staleCount, unchangedCount atomic.Int64
			for range subscriptionCount {
				_, err := m.client.Subscribe("m:slow", nil, func(update Update) {
					switch update.Kind {
					case Stale:
						staleCount.Add(1)
					case Unchanged:
						unchangedCount.Add(1)
					}
					time.Sleep(callbackTime)
				})
				require.NoError(m.t, err)
			}
			serveRequests := func(duration time.Duration) {
				for endTime := time.Now().Add(duration); time.Now().Before(endTime); m.advanceTime(50 * time.Millisecond) {
					var burst []byte
					for _, request := range server.requests {
						response := protocol.Response{Type: protocol.TypeUnchanged, ID: request.ID, Timestamp: request.Timestamp}
						if request.Type == protocol.TypeSubscribe {
							response.Type, response.Timestamp, response.Value = protocol.TypeResult, 1, []byte("1")
						}
						line, _ := json.Marshal(response)
						burst = append(burst, ws.MustCompileFrame(ws.NewTextFrame(line))...)
					}
					for socket := range server.sockets {
						if burst != nil {
							go func() { _, _ = socket.Write(burst) }()
						}
					}
					server.requests = nil
				}
			}
			serveRequests(time.Minute)
			require.Empty(m.t, m.disconnects)
			require.EqualValues(m.t, subscriptionCount, unchangedCount.Load(), "each subscription recovers once")
			require.Positive(m.t, staleCount.Swap(0))
			serveRequests(20 * time.Second)
			require.Zero(m.t, staleCount.Load())
		})
	}
}
