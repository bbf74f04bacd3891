package client

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogLeavesEarlyOnlyIfAnotherServerAnswers(t *testing.T) {
	const interval, never = time.Second, time.Hour
	const pingTime, probeTime = interval + pingDelay, interval + pingDelay + probeDelay
	tests := []struct {
		name                         string
		arrivalTime, probeAnswerTime time.Duration // from the start of the read
		probeErr, expectedErr        error
		expectedDuration             time.Duration
		expectedPingCount            int
	}{
		{"heartbeat on time", interval, never, nil, nil, interval, 0},
		{"answer to the ping", pingTime + time.Millisecond, never, nil, nil, pingTime + time.Millisecond, 1},
		{"only the next server answers", never, probeTime, nil, os.ErrDeadlineExceeded, probeTime + recheckTimeout, 1},
		{"both servers stall and resume", 2*interval + time.Millisecond, 2 * interval, nil, nil, 2*interval + time.Millisecond, 1},
		{"the next server refuses", 2 * interval, probeTime, errors.New("refused"), nil, 2 * interval, 1},
		{"no server answers", never, never, nil, os.ErrDeadlineExceeded, probeTime + minProbeTimeout + recheckTimeout, 1},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				local, remote := net.Pipe()
				startTime, pingCount := time.Now(), 0
				defer time.AfterFunc(test.arrivalTime, func() { _, _ = remote.Write([]byte{0}) }).Stop()
				w := watchdog{socket: local, path: new(path), heartbeatInterval: interval, sendPing: func() { pingCount++ }, hasLapsed: func() bool { return false }}
				var probe *dialedSocket
				w.probeNextServer = func() (*dialedSocket, error) {
					select {
					case <-time.After(test.probeAnswerTime - time.Since(startTime)):
						if test.probeErr == nil {
							probe = &dialedSocket{}
							probe.socket, _ = net.Pipe()
						}
						return probe, test.probeErr
					case <-t.Context().Done():
						return nil, t.Context().Err()
					}
				}
				_, err := w.Read(make([]byte, 1))
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				require.Equal(t, test.expectedPingCount, pingCount)
				time.Sleep(closeTimeout) // nobody reads the close frame of a discarded probe
				synctest.Wait()
				if err != nil {
					require.Equal(t, probe, w.probe)
				} else if probe != nil {
					require.Nil(t, w.probe)
					require.ErrorIs(t, probe.socket.SetDeadline(time.Time{}), io.ErrClosedPipe)
				}
			})
		})
	}
}
