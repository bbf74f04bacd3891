package client

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func listNames(t *testing.T, options Options, advertisedURLs ...string) (names []string) {
	list, err := newServerList(options)
	require.NoError(t, err)
	list.adoptURLs(list.configured[0], advertisedURLs)
	for _, server := range list.getOrder() {
		names = append(names, server.name)
	}
	return names
}

func TestAffinityKeyOrdersServersWhateverTheirSpelling(t *testing.T) {
	require.Equal(t, testURLs, listNames(t, Options{URLs: []string{"http://B:1/", "http://a:1", "http://c:1", "http://b:1"}, AffinityKey: testKey}))
}

func TestKeysSpreadEvenlyAndSoDoThoseOfAFailedServer(t *testing.T) {
	keyCounts := map[[2]string]int{} // by the first server and its successor
	for index := range 6000 {
		keyCounts[[2]string(listNames(t, Options{URLs: testURLs, AffinityKey: fmt.Sprint("depot-", index)}))]++
	}
	require.Len(t, keyCounts, 6)
	for _, count := range keyCounts {
		require.InEpsilon(t, 1000, count, 0.1)
	}
}

func TestOnlyTrustedAndWellFormedURLsAreAdopted(t *testing.T) {
	options := Options{URLs: []string{"https://a.db.test"}}
	advertisedURLs := []string{
		"https://a.db.test", "https://b.db.test", "https://other.test", "http://c.db.test", "ftp://c.db.test", "https://user@c.db.test",
		"https://c.db.test?query", "https://other.test#.db.test", `https://other.test\.db.test`, "https://", "",
	}
	require.Equal(t, options.URLs, listNames(t, options, advertisedURLs...))
	options.IsTrustedServer = func(serverURL *url.URL) bool { return strings.HasSuffix(serverURL.Hostname(), ".db.test") }
	require.ElementsMatch(t, advertisedURLs[:2], listNames(t, options, advertisedURLs...))
}

func TestClientFollowsAdvertisedURLsOnlyToTrustedServers(t *testing.T) {
	const proxyURL = "http://proxy:1"
	for expectedURL, isTrusted := range map[string]func(*url.URL) bool{
		proxyURL:    nil,
		testURLs[0]: func(*url.URL) bool { return true },
		testURLs[2]: func(serverURL *url.URL) bool { return serverURL.String() == testURLs[2] },
	} {
		runWithMocks(t, slices.Concat(testURLs, []string{proxyURL}), func(m *mockCluster) {
			m.servers[proxyURL].hello.ServerURLs = testURLs
			m.connect(Options{URLs: []string{proxyURL}, GetToken: getTestToken, IsTrustedServer: isTrusted})
			m.advanceTime(maxFailbackDelay)
			require.Equal(t, expectedURL, m.currentURL)
			for serverURL, server := range m.servers {
				require.Equal(t, serverURL == expectedURL, len(server.requests) > 0, serverURL)
				require.Equal(t, serverURL == expectedURL || serverURL == proxyURL, server.dialCount > 0, serverURL)
			}
		})
	}
}

func TestClientMovesToANewServerThatItsKeyPrefers(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[1:], IsTrustedServer: func(*url.URL) bool { return true }})
		m.send(protocol.Response{Type: protocol.TypeServers, ServerURLs: testURLs})
		require.Equal(t, testURLs[1], m.currentURL)
		m.advanceTime(maxFailbackDelay)
		require.Equal(t, testURLs[0], m.currentURL)
	})
}
