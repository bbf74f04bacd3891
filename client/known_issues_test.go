package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

func TestKnownIssueBalancerReturnsClientsToAStarvedServer(t *testing.T) {
	const proxyURL = "http://proxy:1"
	runWithMocks(t, []string{proxyURL, testURLs[0]}, func(m *mockCluster) {
		m.connect(Options{URLs: []string{proxyURL}})
		// The starved server has the fewest connections, so it gets every dial until enough of them wait there.
		starved, timely := m.servers[proxyURL], m.servers[testURLs[0]]
		starved.handshakeDelay, starved.replacement, starved.maxDialCount = time.Minute, timely, 1+6
		m.send(protocol.Response{Type: protocol.TypeMove, MaxDelayMillis: 200})
		m.advanceTime(protocol.DefaultMaxStaleness)
		var violation error
		if len(timely.sockets) == 0 {
			violation = fmt.Errorf("all %d dials of 2 s went to the starved server", starved.dialCount-1)
		}
		knownissue.ExpectFailure(m.t, violation)
	})
}
