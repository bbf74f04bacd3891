package client

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/testing/knownissue"
)

func TestKnownIssueRepeatedLossesEndAHealthyConnection(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.roundTrip = 150 * time.Millisecond
		m.connect(Options{URLs: testURLs[:2]})
		m.servers[testURLs[0]].delay = 2 * time.Second // four retransmissions of its next heartbeat
		m.advanceTime(5 * time.Second)
		knownissue.ExpectFailure(m.t, errors.Join(m.disconnects...))
	})
}

// delayedSocket delivers nothing to the server before retransmissionTime, as TCP does while it backs off.
type delayedSocket struct {
	net.Conn
	retransmissionTime *atomic.Int64 // in Unix nanoseconds
}

func (s delayedSocket) Write(buffer []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, s.retransmissionTime.Load())))
	return s.Conn.Write(buffer)
}

// See journal/bugs/calls-wait-for-tcp-backoff.md.
func TestKnownIssueCallsWaitForTheTCPBackoffAfterAnOutage(t *testing.T) {
	// A heartbeat follows the end of the outage before the next dial does.
	const outageTime, backoffTime = 6500 * time.Millisecond, 13 * time.Second
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		var retransmissionTime atomic.Int64
		m.wrapSocket = func(socket net.Conn) net.Conn { return delayedSocket{socket, &retransmissionTime} }
		m.connect(Options{URLs: testURLs[:1]})
		m.wrapSocket = nil // a new socket has no backoff
		retransmissionTime.Store(time.Now().Add(backoffTime).UnixNano())
		server := m.servers[testURLs[0]]
		server.delay = outageTime
		_, err := m.client.Subscribe("tasks:list", nil, func(Update) {})
		require.NoError(m.t, err)
		m.advanceTime(outageTime)
		server.delay = 0
		m.advanceTime(4 * time.Second)
		require.Empty(m.t, m.disconnects)
		var violation error
		if len(server.requests) == 0 {
			violation = errors.New("the server has no request 4 s after the outage")
		}
		knownissue.ExpectFailure(m.t, violation)
		m.advanceTime(backoffTime - outageTime - 4*time.Second)
		require.Equal(m.t, protocol.TypeSubscribe, m.listRequestTypes(testURLs[0]))
	})
}

// See journal/bugs/action-waits-for-silent-server.md.
func TestKnownIssueActionWaitsForAServerThatIsPausedAfterAMove(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:2]})
		requests, done := m.startAction()
		m.send(protocol.Response{Type: protocol.TypeMove})
		m.advanceTime(time.Second)
		require.Equal(m.t, testURLs[1], m.currentURL)
		m.servers[testURLs[0]].isDown = true
		m.advanceTime(time.Hour)
		var violation error
		if len(requests) == 1 && len(done) == 0 {
			violation = errors.New("the action has neither ended nor been repeated after an hour")
		}
		knownissue.ExpectFailure(m.t, violation)
	})
}
