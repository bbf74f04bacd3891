package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/testing/knownissue"
)

// idleServer is a mock server without writes. Its heartbeats, pongs and labels share one ordered path.
type idleServer struct {
	roundTrip, labelDelay time.Duration
	// faults makes the open connection pause for the given time, or close if that is 0.
	faults chan time.Duration
}

func (s *idleServer) dial(context.Context, string, string) (net.Conn, error) {
	local, remote := net.Pipe()
	go s.serveSocket(remote)
	return local, nil
}

func (s *idleServer) serveSocket(socket net.Conn) {
	const heartbeatInterval = 800 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	_, err := ws.Upgrade(socket)
	responses, buffered := make(chan protocol.Response, 1000), make(chan protocol.Response, 1000)
	sendAfter := func(delay time.Duration, response protocol.Response) {
		time.AfterFunc(delay, func() { responses <- response })
	}
	go func() {
		for response := range buffered {
			writeLine(socket, response)
		}
	}()
	go func() {
		defer close(buffered)
		time.Sleep(2 * s.roundTrip)
		buffered <- protocol.Response{Type: protocol.TypeHello, HeartbeatIntervalMillis: 800}
		for ctx.Err() == nil {
			select {
			case response := <-responses:
				buffered <- response
			case <-time.After(heartbeatInterval):
				buffered <- protocol.Response{Type: protocol.TypeHeartbeat}
			case pauseTime := <-s.faults:
				if time.Sleep(pauseTime); pauseTime == 0 {
					_ = socket.Close()
				}
			}
		}
	}()
	for err == nil {
		var message []byte
		message, err = wsutil.ReadClientText(socket)
		for line := range bytes.Lines(message) {
			var request protocol.Request
			_ = json.Unmarshal(line, &request)
			if request.Type == protocol.TypePing {
				sendAfter(s.roundTrip, protocol.Response{Type: protocol.TypeHeartbeat, ID: request.ID})
				continue
			}
			response := protocol.Response{Type: protocol.TypeUnchanged, ID: request.ID, Timestamp: uint64(time.Now().UnixMicro())}
			if request.Type == protocol.TypeSubscribe && request.Resume == nil {
				response.Type, response.Value = protocol.TypeResult, []byte("1")
			}
			sendAfter(s.roundTrip+s.labelDelay, response)
		}
	}
}

// checkRecovery returns an error unless all subscriptions become current after one fault, and stay so.
func (s *idleServer) checkRecovery(t *testing.T, subscriptionCount int, pauseTime time.Duration, getCallbackTime func(index int, kind UpdateKind) time.Duration) error {
	s.faults = make(chan time.Duration)
	client, err := New(Options{URLs: testURLs[:1], Dial: s.dial})
	require.NoError(t, err)
	defer time.Sleep(time.Hour)
	defer client.Close()
	var staleCount, currentCount atomic.Int64
	recoveryTimeout := 10 * time.Second
	for index := range subscriptionCount {
		recoveryTimeout += 3 * (getCallbackTime(index, Stale) + getCallbackTime(index, Unchanged) + s.roundTrip + s.labelDelay)
		isCurrent := false
		_, err = client.Subscribe("m:slow", nil, func(update Update) {
			if isCurrent {
				currentCount.Add(-1)
			}
			if isCurrent = update.Kind != Stale; isCurrent {
				currentCount.Add(1)
			} else {
				staleCount.Add(1)
			}
			time.Sleep(getCallbackTime(index, update.Kind))
		})
		require.NoError(t, err)
	}
	time.Sleep(10 * time.Second)
	s.faults <- pauseTime
	time.Sleep(recoveryTimeout)
	require.GreaterOrEqual(t, staleCount.Swap(0), int64(subscriptionCount))
	if count := currentCount.Load(); count != int64(subscriptionCount) {
		return fmt.Errorf("%d of %d subscriptions are current after %v", count, subscriptionCount, recoveryTimeout)
	}
	if time.Sleep(30 * time.Second); staleCount.Load() != 0 {
		return fmt.Errorf("%d Stale updates followed the recovery", staleCount.Load())
	}
	return nil
}

func TestRecoveryWithoutWritesEnds(t *testing.T) {
	slowCallbacks := map[string]func(index int, kind UpdateKind) bool{
		"all":       func(int, UpdateKind) bool { return true },
		"Unchanged": func(_ int, kind UpdateKind) bool { return kind == Unchanged },
		"mixed":     func(index int, _ UpdateKind) bool { return index%2 == 0 },
	}
	for _, roundTripMillis := range []int{1, 200, 600, 660, 900} {
		for _, labelMillis := range []int{2, 300} {
			for _, callbackMillis := range []int{0, 30, 350, 450, 1200, 3000} {
				for _, subscriptionCount := range []int{2, 12} {
					for fault, pauseTime := range map[string]time.Duration{"reset": 0, "pause": 1500 * time.Millisecond} {
						for name, isSlow := range slowCallbacks {
							server := idleServer{roundTrip: time.Duration(roundTripMillis) * time.Millisecond, labelDelay: time.Duration(labelMillis) * time.Millisecond}
							getCallbackTime := func(index int, kind UpdateKind) time.Duration {
								if isSlow(index, kind) {
									return time.Duration(callbackMillis) * time.Millisecond
								}
								return 0
							}
							t.Run(fmt.Sprintf("roundTrip=%d,label=%d,callback=%d,count=%d,%s,%s", roundTripMillis, labelMillis, callbackMillis, subscriptionCount, fault, name), func(t *testing.T) {
								synctest.Test(t, func(t *testing.T) {
									require.NoError(t, server.checkRecovery(t, subscriptionCount, pauseTime, getCallbackTime))
								})
							})
						}
					}
				}
			}
		}
	}
}

func TestKnownIssueRecoveryOnAVerySlowPathDoesNotEnd(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		server := idleServer{roundTrip: time.Second, labelDelay: time.Millisecond}
		violation = server.checkRecovery(t, 1, 0, func(int, UpdateKind) time.Duration { return 0 })
	})
	knownissue.ExpectFailure(t, violation)
}
