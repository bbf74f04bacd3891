package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/dashboard"
)

func TestAdvertisedURLMustBeOneThatClientsCanDial(t *testing.T) {
	normalized, err := parseAdvertisedURL("https://A.db.test:443/")
	require.NoError(t, err)
	require.Equal(t, "https://a.db.test", normalized)
	for _, text := range []string{"a:1", "ws://a", "http://:1", "http://0.0.0.0:1", "http://[::]:1", "http://user@a", "http://a?", "http://" + strings.Repeat("a", maxURLBytes)} {
		_, err := parseAdvertisedURL(text)
		require.ErrorContains(t, err, "--advertise-url", text)
	}
}

func TestListedURLsOutlastAStallButNotAFailure(t *testing.T) {
	peers := []dashboard.Peer{{URL: "c", ReportAge: maxListedAge}, {URL: "d", ReportAge: maxListedAge + 1}, {URL: "b"}, {URL: "a"}}
	require.Equal(t, []string{"a", "b", "c"}, listServerURLs("b", peers))
}

func TestExcessIsRelativeToTheServersThatCanTakeClients(t *testing.T) {
	for name, test := range map[string]struct {
		ownCount          int
		peer              dashboard.Peer
		isFull            bool
		expectedMoveCount int
	}{
		"even":             {1000, dashboard.Peer{URL: "b", ConnectionCount: 1000, IsAvailable: true}, false, 0},
		"few clients":      {100, dashboard.Peer{URL: "b", IsAvailable: true}, false, 0},
		"full":             {1250, dashboard.Peer{URL: "b", ConnectionCount: 750, IsAvailable: true}, true, 0},
		"excess":           {2000, dashboard.Peer{URL: "b", IsAvailable: true}, true, 175},
		"impaired peer":    {2000, dashboard.Peer{URL: "b"}, false, 0},
		"one URL for both": {2000, dashboard.Peer{URL: "a", IsAvailable: true}, false, 0},
	} {
		isFull, moveCount := computeExcess("a", test.ownCount, []dashboard.Peer{test.peer})
		require.Equal(t, test.isFull, isFull, name)
		require.Equal(t, test.expectedMoveCount, moveCount, name)
	}
}
