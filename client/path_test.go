package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeToLeaveASilentServerFollowsThePath(t *testing.T) {
	const good, mobile = 5 * time.Millisecond, 220 * time.Millisecond
	// A mock sends no heartbeat, so its silence starts up to 1.3 s before the test's pause.
	for name, test := range map[string]struct {
		firstRoundTrip, laterRoundTrip time.Duration
		handshakeDelay                 time.Duration // of the other servers
		minWait, maxWait               time.Duration
	}{
		"good path":                {good, good, 0, 100 * time.Millisecond, 1500 * time.Millisecond},
		"mobile path":              {mobile, mobile, 0, 6 * time.Second, 8500 * time.Millisecond},
		"path that became mobile":  {good, mobile, 0, 6 * time.Second, 8500 * time.Millisecond},
		"path that became good":    {mobile, good, 0, 100 * time.Millisecond, 1500 * time.Millisecond},
		"next server that is busy": {good, good, 400 * time.Millisecond, 500 * time.Millisecond, 1950 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMocks(t, testURLs, func(m *mockCluster) {
				m.roundTrip = test.firstRoundTrip
				m.connect(Options{URLs: testURLs})
				m.advanceTime(time.Minute)
				if test.laterRoundTrip < test.firstRoundTrip {
					m.roundTrip = test.laterRoundTrip
					m.advanceTime(maxPingInterval)
				}
				m.roundTrip, m.servers[testURLs[0]].delay, m.servers[testURLs[1]].handshakeDelay = test.laterRoundTrip, time.Minute, test.handshakeDelay
				m.servers[testURLs[2]].handshakeDelay = test.handshakeDelay
				m.advanceTime(test.minWait)
				require.Empty(t, m.disconnects)
				m.advanceTime(test.maxWait - test.minWait)
				require.Equal(t, testURLs[1], m.currentURL)
			})
		})
	}
}

func TestClientConnectsOverAPathThatOutlastsTheFirstDialTimeout(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = dialTimeout
		m.connect(Options{URLs: testURLs})
		m.advanceTime(time.Minute)
		require.NotEmpty(t, m.currentURL)
		require.Len(t, m.disconnects, maxFailedDialCount)
	})
}
