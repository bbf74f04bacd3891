package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientKeepsAnAvoidedServerWhileTheOthersAreSilent(t *testing.T) {
	for _, isAvoided := range []bool{false, true} {
		runWithMocks(t, testURLs, func(m *mockCluster) {
			m.connect(Options{URLs: testURLs})
			m.subscribeWithResult()
			m.servers[testURLs[1]].hello.IsAvoided = isAvoided
			m.silenceServers([]string{testURLs[0], testURLs[2]})
			m.advanceTime(10 * time.Second)
			require.Equal(m.t, []error{errSilent}, m.disconnects, "isAvoided is %t", isAvoided)
			require.Equal(m.t, testURLs[1], m.currentURL)
		})
	}
}

func TestClientWhoseRacesTimeOutEndsUpWithTwoDialsInEach(t *testing.T) {
	urls := listZoneURLs(t)
	runWithMocks(t, urls, func(m *mockCluster) {
		countDials := func() (count int) {
			for _, server := range m.servers {
				count += server.dialCount
			}
			return count
		}
		m.connect(Options{URLs: urls})
		m.silenceServers(urls)
		m.advanceTime(time.Minute)
		dialCount := countDials()
		m.advanceTime(10 * dialTimeout)
		require.LessOrEqual(m.t, countDials()-dialCount, 20)
		require.Greater(m.t, countDials(), dialCount)
	})
}
