package integration

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

var lagPattern = regexp.MustCompile(`(?s)\nreadset_frontier_holder_info\{holder="(.*?)"\}.*\nreadset_frontier_lag_seconds (\S+)`)

func scrapeLag(t *testing.T, serverURL string) (seconds float64, holder string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, serverURL+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := lagPattern.FindSubmatch(body)
	require.NotNil(t, match)
	seconds, err = strconv.ParseFloat(string(match[2]), 64)
	require.NoError(t, err)
	return seconds, string(match[1])
}

func TestSystemRegionWithoutAMajorityShowsInMetricsAndStatus(t *testing.T) {
	t.Parallel()
	const alertSeconds = 2 // of ReadsetFrontierStalled
	c := startCluster(t, localcluster.Options{ServerCount: 1})
	serverURL, killed, paused := c.Servers[0].URL, c.StorageNodes[0], c.StorageNodes[1]
	killed.Kill()
	paused.Pause()
	waitUntil(t, "the lag exceeds the alert's threshold", func() bool {
		seconds, _ := scrapeLag(t, serverURL)
		return seconds > alertSeconds
	})
	earlierSeconds, holder := scrapeLag(t, serverURL)
	require.Equal(t, "the timestamp oracle, which does not answer", holder)

	var status health
	require.NoError(t, json.Unmarshal([]byte(c.requireAdminCommand("status", "--json", "--timeout", "2s")), &status))
	require.False(t, status.Healthy)
	require.Empty(t, status.OracleLeader)
	require.ElementsMatch(t, []string{
		"the system region has no majority, so nothing can be read or committed: 1 of its 3 voters answer",
		"node " + killed.Address + " does not answer",
		"node " + paused.Address + " does not answer",
	}, status.Problems)
	require.Regexp(t, regexp.QuoteMeta(killed.Address)+` .* false +- +-\n`, c.requireAdminCommand("status", "--timeout", "2s"))
	_, err := c.runAdminCommand("region", "list", "--timeout", "1s")
	require.ErrorContains(t, err, "no leader of the system region answered")
	laterSeconds, _ := scrapeLag(t, serverURL)
	require.Greater(t, laterSeconds, earlierSeconds+4)

	paused.Resume()
	waitUntil(t, "the lag is gone", func() bool {
		seconds, holder := scrapeLag(t, serverURL)
		return seconds < alertSeconds && holder == "none"
	})
}
