package client

import (
	"context"
	"encoding/json"
	"strconv"
	"sync"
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
