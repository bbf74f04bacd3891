package client

import (
	"errors"
	"testing"
	"time"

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
