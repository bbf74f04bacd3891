package client

import (
	"testing"
	"time"

	"github.com/readset/readset/internal/testing/knownissue"
)

func TestKnownIssueBusyNextServerDelaysAFailover(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		for _, serverURL := range testURLs[1:] {
			m.servers[serverURL].delay = 200 * time.Millisecond
		}
		knownissue.ExpectFailure(m.t, m.checkResume(testURLs, 1, 2*time.Second))
	})
}
