package client

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/knownissue"
	"github.com/readset/readset/internal/protocol"
)

const zoneSize = 4

// listZoneURLs returns the servers of three zones, in the order of testKey.
func listZoneURLs(t *testing.T) (urls []string) {
	for index := range 3 * zoneSize {
		urls = append(urls, fmt.Sprintf("http://server-%d:1", index))
	}
	list, err := newServerList(Options{URLs: urls, AffinityKey: testKey})
	require.NoError(t, err)
	for index, ordered := range list.getOrder() {
		urls[index] = ordered.url
	}
	return urls
}

func (m *mockCluster) silenceServers(urls []string) {
	for _, serverURL := range urls {
		m.servers[serverURL].delay = time.Minute
	}
}

func TestClientPassesAZoneOfSilentServers(t *testing.T) {
	urls := listZoneURLs(t)
	for _, isConnected := range []bool{true, false} {
		runWithMocks(t, urls, func(m *mockCluster) {
			if isConnected {
				m.connect(Options{URLs: urls})
			}
			if m.silenceServers(urls[:zoneSize]); !isConnected {
				m.connect(Options{URLs: urls})
			}
			m.advanceTime(1600 * time.Millisecond) // connect has taken a second
			require.Equal(m.t, urls[zoneSize], m.currentURL)
		})
	}
}

func TestKnownIssueResumeAfterSilentServersTakesOverTwoSeconds(t *testing.T) {
	urls := listZoneURLs(t)
	runWithMocks(t, urls, func(m *mockCluster) {
		m.connect(Options{URLs: urls})
		getLastKind := m.subscribeWithResult()
		m.silenceServers(urls[:zoneSize])
		m.advanceTime(2 * time.Second)
		require.Equal(m.t, Stale, getLastKind())
		var violation error
		if m.currentURL != urls[zoneSize] {
			violation = fmt.Errorf("the client is still on %s after 2 s, so it has no new result", m.currentURL)
		}
		knownissue.ExpectFailure(m.t, violation)
	})
}

// subscribeWithResult returns the kind of the last update of a subscription that has a result at label 5.
func (m *mockCluster) subscribeWithResult() (getLastKind func() UpdateKind) {
	var lastKind atomic.Uint32
	_, err := m.client.Subscribe("m:q", nil, func(update Update) { lastKind.Store(uint32(update.Kind)) })
	require.NoError(m.t, err)
	m.send(protocol.Response{Type: protocol.TypeResult, ID: 1, Timestamp: 5, Value: []byte("1")})
	return func() UpdateKind { return UpdateKind(lastKind.Load()) }
}

func TestResultsOnASlowPathAreStaleBeforeTheClientLeaves(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.roundTrip = 220 * time.Millisecond
		m.connect(Options{URLs: testURLs})
		first := m.servers[testURLs[0]]
		first.delay = time.Minute
		getLastKind := m.subscribeWithResult()
		m.advanceTime(1400 * time.Millisecond)
		require.Equal(m.t, Changed, getLastKind())
		m.advanceTime(100 * time.Millisecond)
		require.Equal(m.t, Stale, getLastKind())

		m.send(protocol.Response{Type: protocol.TypeHeartbeat})
		require.Equal(m.t, []protocol.Request{{Type: protocol.TypeAdvance, ID: 1, Timestamp: 6}}, first.requests[1:])
		require.Empty(m.t, m.disconnects)
	})
}

func TestClientPingsAndMarksResultsStaleDuringALongDownload(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		first := m.servers[testURLs[0]]
		first.delay = 10 * time.Minute
		getLastKind := m.subscribeWithResult()
		frame := ws.MustCompileFrame(ws.NewTextFrame([]byte(strings.Repeat(" ", 100))))
		for index := range 35 {
			for socket := range first.sockets {
				go func() { _, _ = socket.Write(frame[index : index+1]) }()
			}
			m.advanceTime(time.Second)
		}
		require.Equal(m.t, 3, first.pingCount)
		require.Equal(m.t, Stale, getLastKind())
		require.Empty(m.t, m.disconnects)
	})
}
